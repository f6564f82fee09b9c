"""Extras in which nobody is hostile: the ordinary life of a community. Their checks are in everyday_checks.py."""

import asyncio
import random
import signal
import time
from asyncio import sleep
from collections.abc import Iterable
from typing import Any

from .client import NOTES, QUIET, ROOMS, Client
from .everyday_devices import Json, OldReader, Returner

# How often a seed plays each. They are drawn apart from the older extras, so that earlier seeds keep their plans.
EVERYDAY_EXTRAS = {
    "aged": 0.35,
    "returning": 0.3,
    "old-edits": 0.45,
    "two-devices": 0.45,
    "default-invite": 0.45,
    "two-put-out": 0.45,
}
FIRST_SEED = 9000
AGE = 300  # Rotations. With ten channels that makes more addresses than one request can name.
ROTATIONS_PER_OLD_POST = 12
ROTATIONS_OVER_A_POST = 10  # An unread post is under more epochs than a client would watch just in case.
SLOW = "slow"
SLOW_SECONDS = 4  # Short, so that a post which waits for the next interval still meets the usual deadlines.
PRIVATE = "backroom"
SPEAKERS = ("olive", "ada", "m0", "m2", "m3", "m4")  # Nobody who has the right to ever removes them.
OLD_NOTES = 6
HAS_ENDED = ("saved", "refused", "unconfirmed")


def draw(seed: int) -> list[str]:
    plan = random.Random(f"everyday extras {seed}")
    drawn = {name for name, share in EVERYDAY_EXTRAS.items() if plan.random() < share and seed >= FIRST_SEED}
    drawn |= {"returning"} if "aged" in drawn else set()  # Age matters most to someone who has been away.
    return [name for name in EVERYDAY_EXTRAS if name in drawn]


class Extra:
    """One extra. A run calls these steps in this order."""

    def __init__(self, stage: Any) -> None:
        self.stage, self.plan = stage, random.Random(f"{type(self).__name__} {stage.args.seed}")

    async def found(self) -> None:
        """Only the owner is there yet."""

    async def set_up(self) -> None:
        """Everyone has joined, and no fault has begun."""

    async def play(self) -> None:
        """The faults have begun, and do not count as over until this returns."""

    async def conclude(self) -> None:
        """The faults have ended. In 8 s two or three relays go down, for 17 s."""

    async def wait(self, earliest: float, latest: float) -> None:
        """Sleeps for a share of the time that the faults last."""
        await sleep(self.plan.uniform(earliest, latest) * self.stage.args.seconds)

    async def say(self, channel: str, names: Iterable[str] = SPEAKERS) -> str | None:
        """Has one of these devices post, if any can, and gives the text."""
        stage = self.stage
        if not (client := stage.pick(lambda c: c.name in names and stage.can_speak(c))):
            return None
        stage.said += 1
        text = f"<{stage.said} from {client.name}>"
        await asyncio.wait([stage.task(client.say(channel, text))], timeout=1)  # A fault may pause it meanwhile.
        return text

    def has_ended(self, text: str | None) -> bool:
        """Whether a message has left its outbox."""
        ended = set()
        for line in reversed(self.stage.record) if text else ():
            if line["kind"] == "delivery" and line["state"] in HAS_ENDED:
                ended.add(line["id"])
            elif line["kind"] in ("press", "sent") and line["text"] == text:
                return line.get("state") in HAS_ENDED or line.get("id") in ended
        return True


class DefaultInvite(Extra):
    """Everyone comes by the invite that `moot invite` makes. bert is banned, and asks again under another name."""

    async def found(self) -> None:
        code, answer, why = await self.stage.owner.cli("invite")
        assert code == 0, why
        self.stage.link = answer["link"]

    async def set_up(self) -> None:
        await self.stage.join("bert", "cli")
        del self.stage.devices["bert"]

    async def play(self) -> None:
        await self.wait(0.2, 0.6)
        await self.stage.extras.insist("ban", "bert")
        await self.stage.join("alias", "reader")
        await sleep(10)
        await self.approve()

    async def conclude(self) -> None:
        for _ in range(10):  # A request may reach the owner only now.
            await self.approve()
            await sleep(3)

    async def approve(self) -> None:
        stage = self.stage
        waiting = {each["person"]["key"] for each in await stage.owner.ask("applicants") or ()}
        for who in (who for who in ("late0", "late1", "alias") if stage.keys.get(who) in waiting):
            await stage.owner.act("approve", who)


class Rooms(Extra):
    """More channels, for the extras that need them."""

    async def found(self) -> None:
        for name in (*ROOMS, QUIET):
            assert await self.stage.owner.act("createChannel", private=False, change={"name": name})
        assert await self.stage.until(lambda: QUIET in self.stage.channels, 20)


class Returning(Extra):
    """rita follows every room. She is away twice, and the second time comes back while relays are down."""

    async def found(self) -> None:
        stage = self.stage
        self.rita = await stage.join("rita", "follower", kind=Returner)
        assert await stage.until(lambda: self.rita.following >= set(ROOMS), 30), "rita was not admitted"

    async def play(self) -> None:
        await self.wait(0.1, 0.4)
        await self.leave()
        await asyncio.gather(self.wait(0.2, 0.5), self.bury_a_post())
        await self.come_back()

    async def conclude(self) -> None:
        await asyncio.gather(sleep(9), self.miss_one_rotation())
        await self.come_back()

    async def leave(self) -> None:
        self.rita.busy = True
        await self.rita.stop(self.plan.choice([signal.SIGTERM, signal.SIGKILL]))
        await self.post_everywhere()

    async def come_back(self) -> None:
        await self.rita.start()
        self.rita.busy = False

    async def post_everywhere(self) -> None:
        texts = [await self.say(room) for room in ROOMS]
        await self.stage.until(lambda: all(map(self.has_ended, texts)), 2)

    async def miss_one_rotation(self) -> None:
        await self.leave()
        await self.stage.staff(50).act("rotate")

    async def bury_a_post(self) -> None:
        stage = self.stage
        await stage.staff(50).act("rotate")
        await self.post_everywhere()
        text = await self.say(QUIET)
        await stage.until(lambda: self.has_ended(text), 5)
        for _ in range(ROTATIONS_OVER_A_POST):
            if not stage.healed:
                await stage.staff(50).act("rotate")


class Aged(Extra):
    """The community has a long past before most of its members join."""

    async def found(self) -> None:
        for number in range(AGE):
            assert (await self.stage.owner.act("rotate"))["saved"], "a rotation was not saved"
            if number % ROTATIONS_PER_OLD_POST == 0:
                await self.say(self.plan.choice(["general", "second", *ROOMS]))


class OldEdits(Extra):
    """Two devices read some notes and go away. The notes are changed, and the devices turn straight back to them."""

    async def set_up(self) -> None:
        stage = self.stage
        self.author = stage.devices["m2"]
        assert await stage.until(lambda: NOTES in self.author.following, 20)
        self.notes = [await self.post() for _ in range(OLD_NOTES)]
        self.replies = {await self.post(replyTo=name): name for name in self.notes[:2]}
        self.last = await self.post()
        stage.log("old_notes", ids=self.notes)
        self.app, self.commands = OldReader(stage, "m3-old", "m3", "reader"), OldReader(stage, "m4-old", "m4", "cli")
        await asyncio.gather(*map(self.recover, (self.app, self.commands)))
        await self.open_app()
        self.cursors: dict[str, Json] = {}
        while not {self.last, *self.replies} <= self.cursors.keys():
            await sleep(0.2)
            page = await self.app.page("newest", 100) or {"posts": []}
            self.cursors = {post["id"]: {"at": post["at"], "id": post["id"]} for post in page["posts"]}
        await asyncio.gather(self.commands.read(NOTES), self.app.stop(signal.SIGTERM))

    async def recover(self, reader: OldReader) -> None:
        await reader.init()
        await reader.cli("recover", self.stage.address)

    async def open_app(self) -> None:
        await self.app.start()
        await self.stage.until(lambda: self.app.state.get("caughtUp"), 5)

    def text(self) -> str:
        return f"<note {next(self.stage.extras.numbers)}>"

    async def post(self, **facts: str) -> str:
        name = await self.stage.extras.note(self.author, "post", text=self.text(), **facts)
        assert name, "a note was refused"
        await sleep(0.05)
        return name

    async def play(self) -> None:
        await self.wait(0.3, 0.5)
        await self.change(*self.notes[:2])
        await self.stage.owner.act("removePost", author=self.stage.keys["m2"], post=self.notes[2])
        await self.wait(0.1, 0.2)
        self.reading = self.stage.task(self.turn_back())

    async def conclude(self) -> None:
        await self.reading
        await self.change(*self.notes[3:5])
        await sleep(self.plan.choice([3, 10]))  # Before the relays go down, or after.
        await self.turn_back()
        await sleep(15)
        await self.turn_back()

    async def change(self, edited: str, deleted: str) -> None:
        await self.stage.until(lambda: self.stage.can_speak(self.author), 10)
        await self.stage.extras.note(self.author, "edit", post=edited, text=self.text())
        await self.stage.extras.note(self.author, "delete", post=deleted)

    async def turn_back(self) -> None:
        await asyncio.gather(self.commands.read_before(self.cursors[self.last]), self.turn_back_in_the_app())

    async def turn_back_in_the_app(self) -> None:
        await self.open_app()
        for reply, quoted in self.replies.items():
            await self.app.read_quote(self.cursors[reply], quoted)
        await self.app.read_before(self.cursors[self.last])
        await self.app.stop(signal.SIGTERM)


class TwoDevices(Extra):
    """tess runs two apps. Both post within one interval of a slow channel, and each edits what the other wrote."""

    async def set_up(self) -> None:
        stage, change = self.stage, {"name": SLOW, "slowModeSeconds": SLOW_SECONDS}
        assert await stage.owner.act("createChannel", private=False, change=change)
        laptop = await stage.join("tess", "follower")
        assert await stage.until(lambda: laptop.is_member, 30), "tess was not admitted"
        self.devices = [laptop, await stage.join("tess-b", "reader", "tess")]

    async def play(self) -> None:
        self.talking = self.stage.task(self.talk())
        await self.wait(0.2, 0.6)
        name = self.plan.choice(self.devices).name  # It cannot know what the other does meanwhile.
        if not self.stage.args.calm:
            await self.stage.cut([(name, i) for i in range(16)], "reset", 12)

    async def conclude(self) -> None:
        await sleep(20)
        self.talking.cancel()

    async def talk(self) -> None:
        while True:
            await sleep(2 * SLOW_SECONDS - time.time() % SLOW_SECONDS + 0.2)  # Until just after an interval begins.
            await self.post_from_both(*self.plan.sample(self.devices, 2))

    async def post_from_both(self, first: Client, second: Client) -> None:
        extras = self.stage.extras
        note = await extras.note(first, "post", text=f"<note {next(extras.numbers)}>")
        texts = [await self.say(SLOW, [first.name])]
        await sleep(self.plan.choice([0, SLOW_SECONDS / 2]))
        texts.append(await self.say(SLOW, [second.name]))
        await asyncio.gather(*(self.say("general", [device.name]) for device in self.devices))
        await self.stage.until(lambda: all(map(self.has_ended, texts)), 60)  # A backlog would rightly be late.
        if note:
            await extras.note(second, "edit", post=note, text=f"<note {next(extras.numbers)}>")


class TwoPutOut(Extra):
    """Two members are taken out of the private channel within seconds, and keep asking for what is said there."""

    async def set_up(self) -> None:
        stage = self.stage
        self.members = await asyncio.gather(stage.join("pia", "cli"), stage.join("pam", "reader"))
        del stage.devices["pia"]
        assert await stage.until(lambda: stage.devices["pam"].is_member, 30), "pam was not admitted"
        keys = [stage.keys[member.who] for member in self.members]
        while not await stage.devices["ada"].act("addToChannel", channel=stage.channels[PRIVATE], members=keys):
            await sleep(0.5)  # She has not heard of their admission yet.

    async def play(self) -> None:
        stage = self.stage
        await self.wait(0.1, 0.5)
        talking = stage.task(self.talk())
        for member in self.plan.sample(self.members, 2):
            await stage.extras.insist("kick", member.who, channel=stage.channels[PRIVATE])
            await sleep(self.plan.uniform(1, 7))
        for _ in range(3):
            await sleep(4)
            self.read_on()
        talking.cancel()

    async def conclude(self) -> None:
        self.read_on()

    async def talk(self) -> None:
        while True:
            await sleep(0.7)
            await self.say(PRIVATE, ("ada", "m0", "m3"))

    def read_on(self) -> None:
        for member in self.members:
            self.stage.task(member.pages(PRIVATE) if member.api else member.read(PRIVATE))


# In the order of their founding: the invite is needed to join, and rita must see the community age.
PLAYED_FOR: dict[type[Extra], set[str]] = {
    DefaultInvite: {"default-invite"},
    Rooms: {"aged", "returning"},
    Returning: {"returning"},
    Aged: {"aged"},
    OldEdits: {"old-edits"},
    TwoDevices: {"two-devices"},
    TwoPutOut: {"two-put-out"},
}


class Everyday:
    """Takes the chosen extras through the steps of a run."""

    def __init__(self, stage: Any, chosen: list[str]) -> None:
        self.extras = [extra(stage) for extra, names in PLAYED_FOR.items() if names & set(chosen)]

    async def found(self) -> None:
        for extra in self.extras:
            await extra.found()

    async def set_up(self) -> None:
        await asyncio.gather(*(extra.set_up() for extra in self.extras))

    async def play(self) -> None:
        await asyncio.gather(*(extra.play() for extra in self.extras))

    async def conclude(self) -> None:
        await asyncio.gather(*(extra.conclude() for extra in self.extras))
