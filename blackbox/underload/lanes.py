"""The extra in which two members share their sockets between communities, and its checks. They are promises L1 and L2.

Those communities are their own, on the same relays. The proxies cut, stall and slow these sockets, but do not read them.
"""

import asyncio
import itertools
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from .checks import DEADLINE, PATIENCE, at, some
from .client import Client
from .everyday import Extra
from .everyday_devices import Json
from .facts import EVER, Facts

LODGERS = ("lou", "len")
COMMUNITIES = ("red", "green", "blue")
FAULTS = ("kill", "term", "pause", "half-open", "reset", "stall", "apart")
PAGE = 1000


class Lodger(Client):
    """An app with several communities. Its lines have kinds of their own, which the other checks pass over."""

    def __init__(self, stage: Any, name: str) -> None:
        super().__init__(stage, name, name, "follower")
        self.places: dict[str, Json] = {}  # The ids of each community and of its one channel.
        self.followed: set[tuple[int, str]] = set()

    async def watch(self, api: Any) -> None:
        """Only the run's own community is judged by its log."""

    def take(self, frame: Json) -> None:
        if frame["event"] == "layout":
            for channel in (channel for channel in frame["layout"]["channels"] if channel["name"] == "general"):
                if (self.life, frame["community"]) not in self.followed:
                    self.followed.add((self.life, frame["community"]))
                    self.stage.task(self.follow_in(dict(community=frame["community"], channel=channel["id"])))
        elif frame["event"] == "posts" and frame["new"]:
            self.log("lane_shown", community=frame["community"], texts=[post["text"] for post in frame["new"]])
        elif frame["event"] == "delivery" and frame["delivery"]["progress"]["state"] == "saved":
            self.log("lane_saved", id=frame["delivery"]["id"])

    async def follow_in(self, place: Json) -> None:
        if await self.ask_to_follow(**place):
            self.places[place["community"]] = place


class Lanes(Extra):
    def __init__(self, stage: Any) -> None:
        super().__init__(stage)
        stage.replaced, stage.opaque = 0, set(LODGERS)

    async def set_up(self) -> None:
        stage = self.stage
        self.lodgers = founder, guest = [Lodger(stage, name) for name in LODGERS]
        for lodger in self.lodgers:
            await lodger.init()
            await lodger.start()
        for name in COMMUNITIES:
            community = await founder.ask("create", name=name, relays=[f.url for f in stage.fronts])
            terms = dict(community=community, needsApproval=False, withholdsHistory=False)
            await guest.call("join", link=(await founder.ask("createInvite", **terms))["link"])
        is_in = lambda: all(len(lodger.places) == len(COMMUNITIES) for lodger in self.lodgers)  # noqa: E731
        assert await stage.until(is_in, 30), "len was not admitted"

    async def send(self, lodger: Lodger, place: Json, text: str) -> None:
        asked = self.stage.now()
        lodger.log("lane_press", community=place["community"], text=text)
        if name := await lodger.ask("send", text=text, **place):
            lodger.log("lane_sent", community=place["community"], text=text, id=name, asked=asked)

    async def talk(self) -> None:
        for number in itertools.count():
            await asyncio.sleep(self.stage.noise.expovariate(3))
            lodger = self.stage.noise.choice(self.lodgers)
            if lodger.api and not lodger.paused:
                place = self.stage.noise.choice(list(lodger.places.values()))
                self.stage.task(self.send(lodger, place, f"<lane {number}>"))

    async def hurt(self, lodger: Lodger) -> None:
        for how in self.plan.sample(FAULTS, 2):
            await self.wait(0.1, 0.4)
            if how == "apart":
                for on in (True, False):
                    await lodger.call("keepApart", on=on)
                    await asyncio.sleep(3)
            elif how in ("reset", "stall"):
                await self.stage.cut([(lodger.name, i) for i in self.plan.sample(range(8), 5)], how, 5)
            else:
                await self.stage.hurt_client(lodger, how, 3)

    async def play(self) -> None:
        self.talking = self.stage.task(self.talk())
        await asyncio.gather(*map(self.hurt, self.lodgers))

    async def conclude(self) -> None:
        await asyncio.sleep(25)
        self.talking.cancel()
        await asyncio.sleep(PATIENCE + 5)
        for lodger in self.lodgers:
            for place in lodger.places.values():
                page = await lodger.ask("posts", anchor="newest", limit=PAGE, fetch=False, **place) or {"posts": []}
                lodger.log("lane_store", community=place["community"], texts=[post["text"] for post in page["posts"]])


def lanes_keep_apart(f: Facts) -> Iterator[object]:
    """While sockets are shared, a post is shown once, and only in the community that it was written for."""
    places = {line.text: line.community for line in f.lines["lane_press"]}
    for line in f.lines["lane_shown"] + f.lines["lane_store"]:
        astray = [text for text in line.texts if places.get(text) != line.community]
        yield astray and f"{at(line)} has {some(astray)} in another community"
    for (dev, text), count in Counter((x.dev, text) for x in f.lines["lane_shown"] for text in x.texts).items():
        yield count > 1 and f"{dev} was shown {text} {count} times"
    for dev in LODGERS if places and len(f.end.stock) < 8 else ():
        yield not f.of("lanes", dev) and f"{dev} never shared a socket"


def lanes_deliver(f: Facts) -> Iterator[object]:
    """A post is saved in 15 s and shown 10 s later while both are connected, and both have it in the end."""
    saves = {line.id: line.t for line in reversed(f.lines["lane_saved"])}
    shown = {(line.dev, text): line.t for line in f.lines["lane_shown"] for text in line.texts}
    for sent in f.lines["lane_sent"]:
        span, saved = (sent.asked - DEADLINE, sent.asked + PATIENCE + DEADLINE), saves.get(sent.id, EVER)
        if all(f.is_connected(dev, *span) for dev in LODGERS) and not f.all_were_wiped(span[1]):
            (other,) = set(LODGERS) - {sent.dev}
            is_late = saved > sent.asked + PATIENCE or shown.get((other, sent.text), EVER) > saved + DEADLINE
            yield is_late and f"{sent.text}, sent by {at(sent)} and saved at {saved:.1f} s, was late"
    for store in f.lines["lane_store"] if not f.all_were_wiped(EVER) else ():
        if not f.busy_seconds(store.t - PATIENCE, store.t):
            lacks = [
                x.text for x in f.lines["lane_sent"] if x.community == store.community and x.text not in store.texts
            ]
            yield lacks and f"{at(store)} never got {some(lacks)}"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [lanes_keep_apart, lanes_deliver]
