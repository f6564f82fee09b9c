"""The extras in which the owner changes, and their checks. Otto founds the community, and Olive succeeds him."""

from asyncio import sleep
from collections.abc import Callable, Iterator
from random import Random
from types import SimpleNamespace
from typing import Any

import wire
from stories.security.insider import blob, listed

from . import rogue
from .checks import DEADLINE, at, final_logs, some
from .client import ID, Client
from .facts import EVER, SETTLE, Facts, meets

OWNER_EXTRAS = {"stolen-key": 0.6, "lost-key": 0.2, "hand-over": 0.2}
SEEDS = range(11000, 11100)  # Each plays one of them and no other extra, since those take Olive for the founder.
FOUNDER, HEIR, ACCOMPLICE = "otto", "olive", "m4"
PURGED = ("ada", "mia", "moe")
BLOWS = 5


def draw(seed: int) -> list[str]:
    return Random(f"owners {seed}").choices(list(OWNER_EXTRAS), list(OWNER_EXTRAS.values())) * (seed in SEEDS)


class Owners:
    def __init__(self, stage: Any) -> None:
        self.stage, self.plan = stage, Random(f"succession {stage.args.seed}")
        self.how = next((name for name in OWNER_EXTRAS if name in stage.extras.chosen), None)
        if self.how:
            stage.owner_outside, stage.replaced = True, 0

    async def set_up(self) -> None:
        if not self.how:
            return
        stage = self.stage
        self.paper = await stage.owner.ask("recoveryKey")
        await stage.owner.call("forgetRecoveryKey")
        heir = Client(stage, HEIR, HEIR, "follower")
        await heir.init()
        await heir.start()
        assert "result" in await heir.call("join", link=stage.link if self.how == "hand-over" else stage.address)
        assert await stage.until(lambda: heir.is_member or heir.state and self.how != "hand-over", 30)
        stage.devices[HEIR] = heir
        # The ban of a stolen key revokes its invites.
        terms = dict(maxUses=0, needsApproval=False, withholdsHistory=False)
        stage.link = (await stage.devices["ada"].act("createInvite", **terms))["link"]

    async def play(self) -> None:
        if not self.how:
            return
        stage, founder, heir = self.stage, self.stage.owner, self.stage.devices[HEIR]
        await sleep(self.plan.uniform(0.1, 0.4) * stage.args.seconds)
        request = {"recoveryKey": self.paper, "heir": stage.keys[HEIR]}
        if self.how == "lost-key":
            await stage.devices.pop(FOUNDER).stop()
        elif self.how == "stolen-key":
            request["stolenAfter"] = await self.steal()
        asker = founder if self.how == "hand-over" else heir
        # A disk that is lost may take an unsaved succession with it.
        while not await stage.until(self.is_saved, 1):
            trust = await asker.ask("trust")
            if trust and (trust["owner"] or {}).get("key") != stage.keys[HEIR]:
                await asker.act("succeed", **request)
        stage.owner = heir
        stage.log("succeeded")
        if self.how == "stolen-key":
            await self.fight_on()

    def is_saved(self) -> bool:
        stage = self.stage
        address = ["z", wire.address(wire.Link.parse(stage.link).control_key, wire.SUCCESSIONS)]
        envelopes = {envelope["id"] for envelope in stage.hoard if address in envelope["tags"]}
        return len({line["relay"] for line in stage.record if line["kind"] == "ack" and line["id"] in envelopes}) > 4

    async def steal(self) -> str:
        """Purges the staff, and gives the owner's last real entry."""
        stage, thief = self.stage, self.stage.owner
        (last_good,) = await thief.ask("audit", by=stage.keys[FOUNDER], voidOnly=False, offset=0, limit=1)
        stage.log("stolen", after=last_good["id"][:ID])
        await thief.act("grant", ACCOMPLICE, role=thief.roles[50])
        await thief.act("ban", members=[stage.keys[who] for who in PURGED])
        await sleep(self.plan.uniform(3, 12))
        await stage.devices[ACCOMPLICE].act("ban", "cam")
        return str(last_good["id"])

    async def fight_on(self) -> None:
        """He signs both after the succession and as if he had not seen it."""
        stage, keys = self.stage, self.stage.keys
        thief = rogue.Rogue(stage, FOUNDER, ("owner", rogue.Rogue(stage, "ada").fold.genesis.owner_salt))
        seizure = b"\x0c" + wire.varint(99) + bytes.fromhex(keys[ACCOMPLICE]) + listed([]) + blob(b"")
        blows = [rogue.unban(keys[FOUNDER]), rogue.ban(keys[HEIR]), rogue.grant(keys[ACCOMPLICE], 99), seizure]
        unaware = [SimpleNamespace(id=bytes.fromhex(thief.fold.genesis.id), offset=thief.fold.genesis.size)]
        for _ in range(BLOWS):
            thief.read_log()
            await thief.act(blows, thief.heads)
            unaware = [await thief.act(blows, unaware)]
            await sleep(2)


def succession(f: Facts) -> Any:
    return f.events[f.all.line[-1]] if len(f.all.line) > 1 else None


def thiefs_acts(f: Facts) -> set[str]:
    """What the stolen key signed after the owner's last real entry, and all that his accomplice did."""
    good = set().union(*(f.all.past[line.after] | {line.after} for line in f.lines["stolen"]))
    thieves = [f.end.keys[who] for who in (FOUNDER, ACCOMPLICE) if good]
    return {e.id for e in f.events.values() if e.signer in thieves} - good


def owner_changes(f: Facts) -> Iterator[object]:
    """In the end every member has the heir as the only owner, and the admin whom a thief banned as an admin."""
    for line in (line for line in final_logs(f) if hasattr(line, "ranks") and FOUNDER in f.end.keys):
        ranks = [line.ranks.get(f.end.keys[who]) for who in (HEIR, "ada", ACCOMPLICE, FOUNDER)]
        yield ranks != [100, 50, 0, None if f.lines["stolen"] else 0] and f"{at(line)} has the ranks {ranks}"


def succession_spreads(f: Facts) -> Iterator[object]:
    """An app holds it within 10 s of first having five sound relays, of which one has the succession."""
    s = succession(f)

    def can_get(dev: str, start: float) -> bool:
        span = start - SETTLE, start + DEADLINE
        is_connected = len(f.sound(dev, *span)) > 4 and f.is_running(dev, *span) and not meets(f.busy, *span)
        return is_connected and bool(f.holders(s.envelopes, start, span[1]) & f.sound(dev, *span))

    for dev in {line.dev for line in f.lines["view"]} if s and s.saved < EVER else ():
        starts = (s.saved + k for k in range(int(f.end.t - s.saved)))
        if start := next((start for start in starts if can_get(dev, start)), None):
            took = min((log.asked for log in f.of("log", dev) if s.id in log.verdicts), default=EVER) - start
            # An app that had it before then is no case, since it could not have failed.
            if took > 0:
                yield took > DEADLINE + 0.5 and f"{dev} took {took:.1f} s to get the succession"


def thief_falls(f: Facts) -> Iterator[object]:
    s, his = succession(f), thiefs_acts(f)
    for line in (line for line in f.lines["log"] if his and s and s.id in line.verdicts):
        stand = [f.events[i].kind for i in his if line.verdicts.get(i)]
        yield stand and f"{at(line)} has the succession, and counts {some(stand)} of the thief's"


def thief_locked_out(f: Facts) -> Iterator[object]:
    """A sender that has the succession, or has had 10 s to get it, seals only under a later epoch."""
    s = succession(f)
    for m in f.messages.values() if s and s.targets else ():
        logs = (log for log in f.of("log", m.dev) if s.id in log.verdicts and f.kept_disk(m.dev, log.t))
        knew = min((log.t for log in logs if hasattr(log, "fingerprint") and not m.by_cli), default=EVER)
        for e in m.envelopes:
            since = e.sealed - DEADLINE
            if knew + 0.5 < e.sealed or s.saved < since and f.can_get(m.dev, s.envelopes, since, e.sealed, 4):
                yield s.id not in f.all.past[e.epoch] and f"the thief can read {m.text[:24]}, of {e.sealed:.1f} s"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [owner_changes, succession_spreads, thief_falls, thief_locked_out]
