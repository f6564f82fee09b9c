"""The extra in which newcomers wait before they post links or write to strangers, and its checks. It is promise W5.

nat has the real app, and ned a client of his own. It needs the extra `filters`, whose channel it uses.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from typing import Any

from . import rogue
from .checks import at
from .client import Client
from .everyday import Extra
from .everyday_devices import Json
from .facts import EVER, Facts
from .filters import BETWEEN_SCAMS, sightings

HONEST, ALTERED, STRANGER = "nat", "ned", "m0"
WAIT = 45
SLACK = 2  # An admission is dated in whole seconds, and the relays correct each clock.
AHEAD = 5  # A date further ahead of the reader's clock counts as this far ahead.
MARK = "newcomersLink"


class Newcomers(Extra):
    async def set_up(self) -> None:
        stage = self.stage
        assert await stage.owner.act("setFilters", change=dict(newcomerWaitSeconds=WAIT))
        self.honest, _ = await asyncio.gather(stage.join(HONEST, "follower"), stage.join(ALTERED, "cli"))
        del stage.devices[ALTERED]
        assert await stage.until(lambda: self.honest.is_member, 30), "nat was not admitted"
        self.altered = rogue.Rogue(stage, ALTERED)
        stage.listeners.append(self.take)

    def take(self, client: Client, frame: Json) -> None:
        listed = frame["conversations"]["all"] if frame["event"] == "conversations" else []
        others = [each["with"] for each in listed if each["state"] != "closed"]
        others += [frame["post"]["author"]] if frame["event"] == "direct" else []
        if any(other["key"] == self.stage.keys[ALTERED] for other in others):
            client.log("newcomers_request", is_shown=True)

    def link(self) -> str:
        filters = self.stage.filters
        return str(filters.text("link", f"https://n{filters.count}.example"))

    async def try_links(self) -> None:
        while True:
            text, asked = self.link(), self.stage.now()
            reply = await self.honest.call("send", channel=self.stage.filters.channel, text=text)
            self.honest.log("newcomers_link", text=text, asked=asked, ahead=0, why=reply.get("error"))
            await asyncio.sleep(4)

    async def forge_links(self) -> None:
        """Every other one claims a date after his wait."""
        stage = self.stage
        while True:
            for ahead in (0, WAIT):
                text = self.link()
                stage.log("newcomers_link", who=ALTERED, text=text, asked=stage.now(), ahead=ahead, why=None)
                pattern = self.altered.pattern(stage.filters.channel)
                await self.altered.say(rogue.post(text), pattern, time.time() + ahead)
                await asyncio.sleep(BETWEEN_SCAMS)

    async def play(self) -> None:
        stage = self.stage
        await self.altered.write_to(STRANGER, "hello, stranger")
        self.posting = [stage.task(self.try_links()), stage.task(self.forge_links())]

    async def conclude(self) -> None:
        await asyncio.sleep(20)
        for task in self.posting:
            task.cancel()
        client = Client(self.stage, f"{STRANGER}-new-requests", STRANGER, "cli")
        await asyncio.sleep(15)  # Until the relays are back.
        await client.init()
        await client.cli("recover", self.stage.address)
        code, listed, _ = await client.cli("dms")
        if code == 0:
            client.log("newcomers_request", is_shown=self.stage.keys[ALTERED] in [each["key"] for each in listed])


def wait_ends(f: Facts, who: str) -> tuple[float, float]:
    """The earliest and the latest that it can. Two stewards may each have admitted the account."""
    ends = [f.clock(e.at) + WAIT for e in f.admissions(who)] or [EVER]
    return min(ends) - SLACK, max(ends) + SLACK


def shown_links(f: Facts) -> Iterator[tuple[Any, Any, str | None]]:
    sent = {line.text: line for line in f.lines["newcomers_link"]}
    return ((sent[text], line, mark) for line, text, mark in sightings(f, "link") if text in sent)


def newcomer_waits(f: Facts) -> Iterator[object]:
    for link, line, mark in shown_links(f):
        end, _ = wait_ends(f, link.who)
        if (line.t + AHEAD if link.ahead else link.asked) < end:
            yield link.who == HONEST and f"{at(line)}: an honest newcomer has sent {link.text!r}"
            yield not mark and f"{at(line)}: a newcomer's {link.text!r} is shown unfolded"
    for line in (line for line in f.lines["newcomers_request"] if line.is_shown):
        yield line.t < wait_ends(f, ALTERED)[0] and f"{at(line)} shows a newcomer's request during his wait"


def newcomers_wait_ends(f: Facts) -> Iterator[object]:
    is_late = lambda link: link.asked > wait_ends(f, link.who)[1]  # noqa: E731
    for link, line, mark in (each for each in shown_links(f) if is_late(each[0])):
        yield mark == MARK and f"{at(line)}: {link.text!r} came after the wait, and is folded"
    for link in filter(is_late, f.lines["newcomers_link"]):
        yield "link" in str(link.why) and f"{at(link)} may post no link after her wait: {link.why}"
    # Only its two members can carry a conversation to other relays, and ned's client does not.
    for line in f.lines["newcomers_request"] if not f.moves and not f.all_were_wiped(EVER) else ():
        yield not line.is_shown and f"{at(line)} lacks a request whose author's wait is over"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [newcomer_waits, newcomers_wait_ends]
