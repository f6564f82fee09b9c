"""Numbered envelopes that go straight to a cluster's processes, beside the members' own, and the checks of them."""

import asyncio
import contextlib
import itertools
import json
import os
from asyncio import sleep
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from types import SimpleNamespace as Record
from typing import Any

import feeds
import forge
import front
import wire
import ws

from .checks import some
from .facts import Facts

OUT_OF_REACH = "error: the relay's log is out of reach"
BATCH = 5
PROBED = 20  # So many of the newest that were confirmed, and as many older ones.
PATIENCE = 120  # Seconds for brokers to start on a busy machine.
Cases = Iterator[object]


class Load:
    def __init__(self, stage: Any, urls: list[str]) -> None:
        self.stage, self.urls, self.address = stage, urls, wire.base64url(os.urandom(16))
        self.numbers: dict[str, int] = {}
        self.confirmed: list[str] = []
        self.start = Record(kind="beginning")

    def numbered(self, names: list[str]) -> list[int]:
        return [self.numbers[name[: feeds.ID_DIGITS]] for name in names]

    async def goes_on(self) -> None:
        count = len(self.confirmed) + 10 * BATCH
        self.stage.log("cluster_back", is_back=await self.stage.until(lambda: len(self.confirmed) > count, PATIENCE))

    async def visit(self, k: int, work: Callable[[int, Any], Awaitable[None]]) -> None:
        with contextlib.suppress(*ws.GONE):
            with contextlib.closing(await asyncio.wait_for(ws.connect(self.urls[k]), 5)) as socket:
                await work(k, socket)

    async def go_on(self) -> None:
        async def keep(processes: list[int], work: Callable[[int, Any], Awaitable[None]]) -> None:
            for k in itertools.cycle(processes):
                await self.visit(k, work)
                await sleep(0.1)

        each = [keep([k], work) for k in range(3) for work in (self.publish, self.probe)]
        await asyncio.gather(*each, keep([0, 1, 2], self.follow))

    async def publish(self, k: int, socket: Any) -> None:
        while True:
            for _ in range(BATCH):
                event = forge.junk([self.address])
                self.numbers[feeds.short(event)] = len(self.numbers)
                socket.send(front.dump(["EVENT", event]))
            answers: list[Any] = []
            try:
                while len(answers) < BATCH:
                    if (frame := json.loads(await socket.receive()))[0] == "OK":
                        answers.append(frame)
            finally:
                self.confirmed += (taken := [answer[1] for answer in answers if answer[2]])
                reasons = sorted({answer[3] for answer in answers if not answer[2]})
                self.stage.log("cluster_write", process=k, taken=self.numbered(taken), reasons=reasons)
            await sleep(0.2)

    async def probe(self, k: int, socket: Any) -> None:
        """It does not wait for an answer, so a paused process wakes to questions about what it has missed."""
        asked: dict[str, set[str]] = {}

        async def ask() -> None:
            for sub in map(str, itertools.count()):
                if self.confirmed and len(asked) < 24:
                    asked[sub] = {*self.confirmed[-PROBED:], *self.stage.noise.choices(self.confirmed, k=PROBED)}
                    socket.send(front.dump(["REQ", sub, {"ids": sorted(asked[sub]), "#z": [self.address]}]))
                await sleep(0.4)

        asking = self.stage.task(ask())
        try:
            while True:
                kind, sub, *rest = json.loads(await socket.receive())
                if kind == "EVENT" and sub in asked:
                    asked[sub].discard(rest[0]["id"])
                elif kind == "EOSE":
                    self.stage.log("cluster_read", process=k, lacks=self.numbered(sorted(asked.pop(sub))))
                    socket.send(front.dump(["CLOSE", sub]))
                elif kind == "CLOSED":
                    asked.pop(sub, None)
        finally:
            asking.cancel()

    async def follow(self, k: int, socket: Any) -> None:
        """Resumes one feed from the position that another process gave, and reads to the present."""
        page = feeds.first_page(self.address, 1)
        feed = feeds.record("OPEN", 1, priority=2, form=page.form, interval_ms=0, start=self.start, filter=page.filter)
        socket.send(feeds.encode(feeds.FROM_CLIENT, [feed, feeds.record("SYNC", 2, priority=2)]))
        names: list[str] = []
        while isinstance(message := await socket.receive(), bytes):
            for record in feeds.decode(feeds.FROM_RELAY, message):
                if record.kind == "OPENED":
                    self.start = Record(kind="position", incarnation=record.incarnation, offset=record.offset)
                elif record.kind == "IDS":
                    names += record.ids
                elif record.kind in ("REACHED", "SKIPPED"):
                    if record.kind == "SKIPPED":
                        names = [*{*names, *await self.list_offsets(k, self.start.offset, record.offset)}]
                    self.stage.log("cluster_feed", process=k, got=self.numbered(names))
                    names, self.start.offset = [], record.offset
                else:
                    return

    async def list_offsets(self, k: int, first: int, end: int | None) -> list[str]:
        page, names = feeds.first_page(self.address, 512), []
        with contextlib.closing(await ws.connect(self.urls[k])) as socket:
            while end is not None:
                page.range, records = Record(kind="offset", first=first, end=end), list[Any]()
                socket.send(feeds.encode(feeds.FROM_CLIENT, [page]))
                while not records or records[-1].kind == "IDS":
                    if isinstance(message := await socket.receive(), bytes):
                        records += feeds.decode(feeds.FROM_RELAY, message)
                if records[-1].kind != "END":
                    raise EOFError
                names += [name for record in records[:-1] for name in record.ids]
                end = records[-1].rest and records[-1].rest.offset
        return names

    async def conclude(self) -> None:
        await self.visit(0, self.follow)
        for k in range(3):
            held = []
            with contextlib.suppress(*ws.GONE):
                held = self.numbered(await self.list_offsets(k, 0, feeds.LARGEST))
            self.stage.log("cluster_stock", process=k, held=held)


def confirmed(f: Facts) -> set[int]:
    return {number for line in f.lines["cluster_write"] for number in line.taken}


def cluster_keeps(f: Facts) -> Cases:
    """In the end each process lists all that any confirmed, once, and in the same order."""
    for line in f.lines["cluster_stock"]:
        yield (lacks := confirmed(f) - set(line.held)) and f"process {line.process} lacks {some(lacks)}"
        is_same = line.held == list(dict.fromkeys(f.lines["cluster_stock"][0].held))
        yield not is_same and f"process {line.process} lists another order than process 0, or something twice"


def cluster_reads_are_current(f: Facts) -> Cases:
    for line in f.lines["cluster_read"]:
        yield line.lacks and f"process {line.process} ended an answer at {line.t:.1f} s without {some(line.lacks)}"


def cluster_positions(f: Facts) -> Cases:
    """A feed that goes from process to process by its position has everything once."""
    got = Counter(number for line in f.lines["cluster_feed"] for number in line.got)
    for number in sorted(confirmed(f)):
        yield got[number] != 1 and f"the feed had envelope {number} {got[number]} times"


def cluster_recovers(f: Facts) -> Cases:
    """A write is refused only with the stated reason, and writes go on after each fault."""
    for line in f.lines["cluster_write"]:
        yield set(line.reasons) - {OUT_OF_REACH} and f"process {line.process} said {line.reasons} at {line.t:.1f} s"
    for line in f.lines["cluster_back"]:
        yield not line.is_back and f"the cluster took no writes for {PATIENCE} s, until {line.t:.1f} s"


CHECKS: list[Callable[[Facts], Cases]] = [cluster_keeps, cluster_reads_are_current, cluster_positions, cluster_recovers]
