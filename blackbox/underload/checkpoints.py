"""The extra in which new devices begin from an honest checkpoint, and its checks. They are promises K1 to K4.

Every other check judges these devices too, and makes none of the exceptions that docs/security/promises.md allows.
"""

import asyncio
import itertools
from collections.abc import Callable, Iterator
from typing import Any

from .checks import DEADLINE, at
from .client import Client
from .everyday import Extra
from .everyday_devices import Json
from .facts import REMOVALS, SETTLE, Facts

FIRST, NEWCOMER, SECOND_DEVICE = "kit", "kim", "c1-app"
VERIFIES_UNASKED = 70  # Seconds. It begins after a minute.
ACCUSATION = "a false summary"


class Checkpoints(Extra):
    def __init__(self, stage: Any) -> None:
        super().__init__(stage)
        self.bases: dict[tuple[str, int], str] = {}
        self.began: dict[tuple[str, int], float] = {}
        stage.listeners.append(self.take)

    def take(self, client: Client, frame: Json) -> None:
        """Records each change in what a disk goes by."""
        if frame["event"] == "community":
            checkpoint, disk = frame["community"]["checkpoint"], (client.name, client.disk)
            basis = "log" if not checkpoint else "refuted" if checkpoint["refuted"] else "checkpoint"
            if basis != self.bases.get(disk, "log"):
                self.bases[disk] = basis
                self.began.setdefault(disk, self.stage.now())
                client.log("basis", basis=basis)

    def unverified(self) -> list[Client]:
        apps = (client for client in self.stage.devices.values() if client.api and not client.paused)
        return [client for client in apps if self.bases.get((client.name, client.disk)) == "checkpoint"]

    async def set_up(self) -> None:
        assert await self.stage.owner.act("setCheckpoints", on=True)
        await self.stage.join(FIRST, "follower")

    async def arrive(self, name: str, who: str | None) -> None:
        await self.wait(0.1, 0.6)
        await self.interrupt(await self.stage.join(name, "follower", who))

    async def interrupt(self, client: Client) -> None:
        await self.wait(0.1, 0.3)
        await self.stage.hurt_client(client, self.plan.choice(["kill", "term", "pause", "half-open"]), 3)

    async def sample(self, client: Client) -> None:
        asked, life = self.stage.now(), client.life
        trust, roster = await client.ask("trust"), await client.ask("members", offset=0, limit=100)
        facts = dict(members=client.state.get("members"), is_member=client.is_member)
        if trust and roster and life == client.life and client in self.unverified():
            client.log("unverified", asked=asked, fingerprint=trust["fingerprint"], partial=roster["partial"], **facts)

    async def look_on(self) -> None:
        for turn in itertools.count():
            await asyncio.sleep(1)
            for client in self.unverified():
                self.stage.task(self.sample(client))
            if turn % 2:
                await self.say("general", (FIRST, NEWCOMER, SECOND_DEVICE))

    async def play(self) -> None:
        self.looking = self.stage.task(self.look_on())
        arrivals = self.arrive(NEWCOMER, None), self.arrive(SECOND_DEVICE, "c1")
        await asyncio.gather(self.interrupt(self.stage.devices[FIRST]), *arrivals)

    async def conclude(self) -> None:
        """Those who began too late to verify unasked are asked to, so that their last state can be judged."""
        stage = self.stage
        for _ in range(11):
            if stage.keys.get(NEWCOMER) in {
                each["person"]["key"] for each in await stage.owner.ask("applicants") or ()
            }:
                await stage.owner.act("approve", NEWCOMER)
            await asyncio.sleep(3)
        self.looking.cancel()
        for client in self.unverified():
            if stage.now() < self.began[client.name, client.disk] + VERIFIES_UNASKED:
                stage.task(client.call("verify"))


def voucher_is_not_blamed(f: Facts) -> Iterator[object]:
    for line in f.lines["basis"]:
        yield line.basis == "refuted" and f"{at(line)} calls an honest checkpoint false"
    for line in (line for line in f.lines["command"] if ACCUSATION in line.warnings):
        yield f"{at(line)}: `{line.command}` calls an honest checkpoint false"


def checkpoint_is_verified(f: Facts) -> Iterator[object]:
    end = f.phase["last reads"]
    for line in {(line.dev, line.disk): line for line in f.lines["basis"] if line.t < end}.values():
        if f.kept_disk(line.dev, line.t) and f.is_connected(line.dev, end - 2 * DEADLINE, end):
            yield line.basis == "checkpoint" and f"{at(line)} began from a checkpoint, and never verified it"


def unverified_says_so(f: Facts) -> Iterator[object]:
    """The event which says that it has verified may come after the first such answers."""
    for line in f.lines["unverified"]:
        end = line.t + SETTLE
        if not f.is_running(line.dev, line.t, end) or any(line.t <= x.t <= end for x in f.of("basis", line.dev)):
            continue
        yield line.fingerprint and f"{at(line)} gives a fingerprint before it has verified"
        yield not line.partial and f"{at(line)} calls its list of members whole before it has verified"


def may_be_member(f: Facts, who: str, since: float, until: float) -> bool:
    """Whether some admission by then is not in the past of a firm removal that was saved before that time."""
    key = f.end.keys[who]
    removals = [e for e in f.firm_events(*REMOVALS) if key in e.targets and e.saved < since]
    ways_in = (e for e in f.events.values() if e.kind in ("admit", "grant") and key in e.targets and e.t <= until)
    return key == f.all.founder or any(all(e.id not in f.all.past[r.id] for r in removals) for e in ways_in)


def unverified_counts_members(f: Facts) -> Iterator[object]:
    for line in (line for line in f.lines["unverified"] if line.is_member):
        span = line.asked - DEADLINE, line.t
        if f.is_connected(line.dev, span[0] - SETTLE, line.t):
            least = sum(f.is_member(who, *span) for who in f.end.keys)
            most = sum(may_be_member(f, who, *span) for who in f.end.keys)
            yield not least <= line.members <= most and f"{at(line)} counts {line.members}, not {least} to {most}"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [
    voucher_is_not_blamed,
    checkpoint_is_verified,
    unverified_says_so,
    unverified_counts_members,
]
