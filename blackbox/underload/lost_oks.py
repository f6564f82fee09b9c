"""The extra in which relays are killed between taking an event and its OK, and its checks."""

import contextlib
import json
from asyncio import sleep
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import feeds
import steps
import ws

from .checks import DEADLINE, some
from .facts import EVER, MAJORITY, Facts, meets

OK_EXTRAS = {"lost-oks": 0.35}
NEWEST = 200  # So many of its newest OKs are checked as soon as a relay is back.
DEFERRED = 0.15  # Seconds. An OK that took longer, on a connection that allows it, is recorded.
Cases = Iterator[object]


class LostOks:
    """It watches every connection, between the proxy and the relay."""

    def __init__(self, stage: Any) -> None:
        self.stage, self.plan = stage, Random(f"lost oks {stage.args.seed}")
        self.unanswered: dict[Any, dict[str, float]] = {}
        self.deferring: set[Any] = set()
        self.confirmed: dict[int, list[str]] = {}

    def to_relay(self, link: Any, message: str | bytes) -> None:
        if link.device in self.stage.opaque:
            return
        if isinstance(message, bytes) and (copies := feeds.copies(message)) is not None:
            for event in copies:
                self.unanswered.setdefault(link, {}).setdefault(event["id"], self.stage.now())
        elif isinstance(message, bytes):
            for record in feeds.decode(feeds.FROM_CLIENT, message):
                if record.kind == "DEFER":
                    (self.deferring.add if record.interval_ms else self.deferring.discard)(link)
        elif message.startswith('["EVENT"'):
            self.unanswered.setdefault(link, {}).setdefault(json.loads(message)[1]["id"], self.stage.now())

    def answered(self, link: Any, name: str, is_taken: bool, reason: str) -> None:
        asked = self.unanswered.get(link, {}).pop(name, None)
        if is_taken:
            self.confirmed.setdefault(link.front.index, []).append(name)
        if asked and link in self.deferring and self.stage.now() - asked > DEFERRED:
            self.stage.log("ok_wait", dev=link.device, relay=link.front.index, id=name, asked=asked)

    def owed(self, relay: int, only_deferred: bool = False) -> list[str]:
        links = [link for link in self.stage.fronts[relay].links if link in self.deferring or not only_deferred]
        latest = self.stage.now() - DEFERRED * only_deferred
        return [name for link in links for name, asked in self.unanswered.get(link, {}).items() if asked <= latest]

    async def play(self) -> None:
        """Every few seconds, kills up to three relays that owe an OK. Every other time it waits for a deferred one."""
        stage, only_deferred = self.stage, False
        while not stage.healed:
            await sleep(self.plan.uniform(2, 8))
            only_deferred, give_up = not only_deferred, stage.now() + 5
            owing: list[int] = []
            while not owing and not stage.healed and stage.now() < give_up:
                await sleep(0.01)
                owing = [i for i in stage.listed if i not in stage.sick and self.owed(i, only_deferred)]
            for relay in stage.noise.sample(owing, len(owing))[: max(0, 3 - len(stage.sick))]:
                stage.sick.add(relay)
                stage.job(self.kill(relay))

    async def kill(self, relay: int) -> None:
        """Asks for the newest that it confirmed before any refill can hide a loss."""
        stage, newest = self.stage, self.confirmed[relay][-NEWEST:]
        stage.log("oks_lost", relay=relay, ids=self.owed(relay), deferred=len(self.owed(relay, True)))
        await stage.hurt_relay(relay, "kill", 0.2)
        with contextlib.suppress(*ws.GONE):
            held = await steps.query(stage.fronts[relay].backend, {"ids": newest, "limit": NEWEST})
            stage.log("after_kill", relay=relay, lacks=sorted(set(newest) - {event["id"] for event in held}))

    def conclude(self) -> None:
        for link in (link for link in self.unanswered if link in link.front.links):
            for name, asked in self.unanswered[link].items():
                self.stage.log("ok_wait", dev=link.device, relay=link.front.index, id=name, asked=asked)


def ok_survives_a_kill(f: Facts) -> Cases:
    envelopes = {e.id: e for e in f.lines["envelope"]}
    for line in f.lines["after_kill"]:
        lacks = [i for i in line.lacks if i in envelopes and line.relay in f.holders([envelopes[i]], line.t, line.t)]
        yield lacks and f"relay {line.relay}, back at {line.t:.1f} s, said OK to, and lacks, {some(lacks)}"


def deferred_ok_comes(f: Facts) -> Cases:
    for line in f.lines["ok_wait"]:
        if f.is_sound(line.dev, line.relay, line.asked, line.t) and not meets(f.busy, line.asked, line.t):
            took = line.t - line.asked
            yield (
                took > DEADLINE and f"relay {line.relay} kept {line.dev}'s OK for {took:.0f} s from {line.asked:.1f} s"
            )


def lost_ok_is_made_good(f: Facts) -> Cases:
    """A member's message that lost an OK still reaches a majority, if its app keeps its disk and no relay refuses it."""
    lost = {name for line in f.lines["oks_lost"] for name in line.ids}
    for m in (m for m in f.messages.values() if m.accepted and any(e.id in lost for e in m.envelopes)):
        is_owed = not m.by_cli and f.kept_disk(m.dev, m.t) and f.is_member(m.who, m.t, EVER, m.private)
        if is_owed and not f.small_quorum and not meets(f.blind, m.t, m.last_sealed):
            liars = sum(meets(spans, m.t, m.last_sealed + DEADLINE) for spans in f.lying.values())
            is_short = liars <= 3 and f.acknowledged(m.envelopes, MAJORITY) == EVER
            yield is_short and f"{m.text[:24]} lost an OK, and never reached five relays"


CHECKS: list[Callable[[Facts], Cases]] = [ok_survives_a_kill, deferred_ok_comes, lost_ok_is_made_good]
