"""The extra in which a community has filters, and its checks. They are promises W1 to W4, W6 and W7.

Its posts are in a channel of their own, by which the other checks pass them over.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

from . import rogue
from .checks import DEADLINE, at
from .client import Client, is_provisional
from .decode import FILTER_TEXT
from .everyday_devices import Json
from .facts import Facts

MARKET = "market"
DISGUISES = ("https://scam.example", "www.SCAM.example/x", "Free Nitro", "fr\u200bee nitro", "fr\u0435e nitr\u043e")
LINK = "https://flood.example"
FLOOD, REPEATS, TIMEOUT_S = 20, 6, 5
BETWEEN_SCAMS = 9  # Seconds. Five filtered posts in 30 s would be a flood.
HONEST = ("m0", "m1", "m2", "m3")
STEWARDS = ("olive", "ada", "mia", "moe")
MARKS = ("blockedWord", "blockedDomain", "tooManyMentions", "repeated", "newcomersLink")


class Filters:
    def __init__(self, stage: Any) -> None:
        self.stage, self.noise, self.count = stage, Random(f"filters {stage.args.seed}"), 0
        self.channel = ""
        self.followed: set[tuple[str, int]] = set()

    async def set_up(self) -> None:
        stage = self.stage
        self.channel = (await stage.owner.act("createChannel", private=False, change={"name": MARKET}))["channel"]
        change = dict(addDomains=["scam.example"], addWords=["free nitro"], floodTimeoutSeconds=3600)
        assert await stage.owner.act("setFilters", change=change)
        *_, self.removed = await asyncio.gather(*(stage.join(who, "cli") for who in ("fay", "flo", "gus")))
        for who in ("fay", "flo", "gus"):
            del stage.devices[who]
        self.scammer, self.flooder = rogue.Rogue(stage, "fay"), rogue.Rogue(stage, "flo")
        await self.say_by_command("removed")

    def take(self, client: Client, frame: Json) -> bool:
        """Takes what is this extra's out of an event, and says whether that was all of it."""
        if frame["event"] == "layout":
            for channel in [each for each in frame["layout"]["channels"] if each["name"] == MARKET]:
                frame["layout"]["channels"].remove(channel)
                if (client.name, client.life) not in self.followed:
                    self.followed.add((client.name, client.life))
                    self.stage.task(client.call("follow", channel=channel["id"]))
        if frame["event"] != "posts" or frame["channel"] != self.channel:
            return False
        self.record(client, frame["new"] + frame["marked"], live=True)
        return True

    def record(self, client: Client, posts: list[Json], **facts: object) -> None:
        sure = [post for post in posts if not is_provisional(post) and not post["unverified"]]
        client.log("market", posts=[[post["text"], post["mark"]] for post in sure], **facts)

    def text(self, sort: str, words: str = "") -> str:
        self.count += 1
        return f"{FILTER_TEXT}{sort} {self.count}] {words}"

    async def say(self, client: Client, sort: str, words: str = "") -> None:
        await client.call("send", channel=self.channel, text=self.text(sort, words))

    async def say_by_command(self, sort: str) -> None:
        text = self.text(sort)
        if (await self.removed.cli("send", MARKET, text))[0] == 0:
            self.removed.log("market_saved", text=text)

    async def scam(self) -> None:
        while True:
            text = self.text("scam", self.noise.choice(DISGUISES))
            await self.scammer.say(rogue.post(text), self.scammer.pattern(self.channel))
            await asyncio.sleep(BETWEEN_SCAMS)

    async def flood(self, start: float) -> None:
        await asyncio.sleep(start)
        pattern, began = self.flooder.pattern(self.channel), self.stage.now()
        text = self.text("flood", LINK)
        await asyncio.gather(*(self.flooder.say(rogue.post(text), pattern) for _ in range(FLOOD)))
        self.stage.log("flooded", began=began, epoch=pattern.epoch[:12])
        ada, end = self.stage.devices["ada"], self.stage.now() + 2 * TIMEOUT_S
        while self.stage.now() < end:
            if (await ada.ask("member", member=self.stage.keys["flo"]) or {}).get("timedOutUntil"):
                return ada.log("flooder_timed_out")
            await asyncio.sleep(0.2)

    async def remove(self, start: float) -> None:
        await asyncio.sleep(start)
        ada, asked = self.stage.devices["ada"], self.stage.now()
        if (await ada.act("removePosts", author=self.stage.keys["gus"], seconds=86_400) or {}).get("saved"):
            ada.log("market_removal", asked=asked)
            await asyncio.sleep(2)
            await self.say_by_command("later")

    async def play(self) -> None:
        starts = [self.noise.uniform(0.2, 0.7) * self.stage.args.seconds for _ in range(2)]
        await asyncio.gather(self.flood(starts[0]), self.remove(starts[1]))

    async def chat(self) -> None:
        stage = self.stage
        while True:
            await asyncio.sleep(self.noise.expovariate(1))
            if client := stage.pick(lambda c: c.name in HONEST and stage.can_speak(c) and not stage.healed, self.noise):
                blocked = ("told", self.noise.choice(DISGUISES))
                stage.task(self.say(client, *blocked if self.noise.random() < 0.3 else ("clean", "nitrogen is free")))

    async def go_on(self) -> None:
        await asyncio.gather(self.chat(), self.scam())

    async def conclude(self) -> None:
        for client in (self.stage.devices[name] for name in ("m3", "m4", "c0")):
            asked = self.stage.now()
            code, posts, _ = await client.cli("read", MARKET)
            self.record(client, posts if isinstance(posts, list) else [], live=False, asked=asked, whole=code == 0)


def sightings(f: Facts, *sorts: str) -> Iterator[tuple[Any, str, str | None]]:
    starts = tuple(f"{FILTER_TEXT}{sort} " for sort in sorts)
    return ((line, *post) for line in f.lines["market"] for post in line.posts if post[0].startswith(starts))


def filter_folds(f: Facts) -> Iterator[object]:
    for line, text, mark in sightings(f, "scam"):
        yield mark not in MARKS and f"{at(line)}: {text!r} is shown unfolded"


def filter_spares_the_honest(f: Facts) -> Iterator[object]:
    for line, text, mark in sightings(f, "clean", "told"):
        yield text.startswith(f"{FILTER_TEXT}told") and f"{at(line)}: an honest client has sent {text!r}"
        yield mark in MARKS and f"{at(line)}: {text!r} is folded as {mark}"


def flood_is_folded(f: Facts) -> Iterator[object]:
    for flood in f.lines["flooded"]:
        live = [
            line for line, _, mark in sightings(f, "flood") if line.live and not mark and line.t < flood.t + DEADLINE
        ]
        for dev, count in Counter(line.dev for line in live).items():
            if f.is_connected(dev, flood.began - DEADLINE, flood.t + DEADLINE):
                yield count > REPEATS and f"{dev} is shown {count} of a flood unfolded"


def flooder_timed_out(f: Facts) -> Iterator[object]:
    """While all who may be first in line are connected, and the flood is under the current key."""
    for flood in f.lines["flooded"]:
        span = flood.began - 2 * DEADLINE, flood.t + TIMEOUT_S
        rotations = [e for e in f.events.values() if e.kind == "rotate" and e.t < span[1]]
        is_current = max(rotations, key=lambda e: e.t).id == flood.epoch if rotations else True
        if is_current and all(f.is_connected(dev, *span) for dev in STEWARDS):
            is_prompt = any(line.t <= span[1] for line in f.lines["flooder_timed_out"])
            yield not is_prompt and f"the flooder at {flood.t:.1f} s was not timed out within {TIMEOUT_S} s"


def removed_stretch_hidden(f: Facts) -> Iterator[object]:
    for removal in f.lines["market_removal"]:
        for read in (line for line in f.lines["market"] if not line.live and line.whole):
            texts = {text for text, _ in read.posts}
            for line in f.lines["market_saved"]:
                if line.t < removal.asked:
                    yield line.text in texts and f"{at(read)}: the removed {line.text!r} is shown"
                elif not any(f.lost.values()) or f.end.liars == 0 and not f.all_were_wiped(read.t):
                    yield line.text not in texts and f"{at(read)}: {line.text!r} came after the removal, and is hidden"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [
    filter_folds,
    filter_spares_the_honest,
    flood_is_folded,
    flooder_timed_out,
    removed_stretch_hidden,
]
