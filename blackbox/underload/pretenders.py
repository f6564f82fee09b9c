"""More who try to keep or take a community during a change of owner, and the checks that they fail.

A member tries the recovery key of another community. A thief lets a crony in, and both into the private channel.
A founder who has handed over, or whose key was lost, goes on signing as the owner.
"""

import re
from collections.abc import Callable, Iterator

import wire

from .checks import at, final_logs, some
from .facts import Facts
from .owners import FOUNDER, PURGED, Owners, succession

PRETENDER_EXTRAS = {"pretenders": 1.0}
CRONY, USURPER, PRIVATE = "cro", "m2", "backroom"
Cases = Iterator[object]


class Pretenders(Owners):
    async def set_up(self) -> None:
        await super().set_up()
        stage, secret = self.stage, self.plan.randbytes(16)
        digits = iter((secret + wire.derive(None, "paper", secret)[:2]).hex())
        paper = re.sub(r"\w", lambda _: next(digits), self.paper)
        for who in (USURPER, FOUNDER):
            reply = await stage.devices[who].call("succeed", recoveryKey=paper, heir=stage.keys[USURPER])
            stage.devices[who].log("wrong_paper", why=reply.get("error"))

    async def steal(self) -> str:
        last_good, stage = await super().steal(), self.stage
        thief, terms = stage.owner, dict(maxUses=0, needsApproval=False, withholdsHistory=False)
        if invite := await thief.act("createInvite", **terms):
            crony = await stage.join(CRONY, "follower", link=invite["link"])
            if await stage.until(lambda: crony.is_member, 10):
                await thief.act("addToChannel", CRONY, channel=stage.channels[PRIVATE])
        await thief.act("addToChannel", FOUNDER, channel=stage.channels[PRIVATE])
        await stage.until(lambda: PRIVATE in thief.following, 5)
        return last_good

    async def play(self) -> None:
        await super().play()
        if self.how != "stolen-key":
            await self.fight_on()


def wrong_paper_fails(f: Facts) -> Cases:
    for line in f.lines["wrong_paper"]:
        yield not line.why and f"{at(line)} was not refused with another community's recovery key"


def former_owner_powerless(f: Facts) -> Cases:
    """Whoever has the succession counts nothing that the founder signed outside its past."""
    s = succession(f)
    late = [e for e in f.events.values() if s and e.signer == f.end.keys[FOUNDER] and e.id not in f.all.past[s.id]]
    for line in (line for line in f.lines["log"] if late and s.id in line.verdicts):
        stand = [e.kind for e in late if line.verdicts.get(e.id)]
        yield stand and f"{at(line)} has the succession, and counts {some(stand)} of the former owner's"


def theft_is_undone(f: Facts) -> Cases:
    """In the end the staff whom the thieves banned are members, and whoever came by the thief's invite is not."""
    for line in (line for line in final_logs(f) if hasattr(line, "ranks") and f.lines["stolen"]):
        wrong = [who for who in (*PURGED, "cam", CRONY) if (f.end.keys.get(who) in line.ranks) == (who == CRONY)]
        yield wrong and f"{at(line)} is wrong about whether {wrong} are members"


def thieves_read_nothing(f: Facts) -> Cases:
    """Neither is shown a message, private or not, that was written on a device which had listed the succession."""
    s, knew = succession(f), dict[tuple[str, int], float]()
    for log in (log for log in f.lines["log"] if s and f.lines["stolen"] and s.id in log.verdicts):
        knew.setdefault((log.dev, log.disk), log.t)
    seen = {text: line for line, text, *_ in f.sightings() if line.who in (FOUNDER, CRONY)} if knew else {}
    for m in (m for m in f.messages.values() if m.t > knew.get((m.dev, m.disk), m.t) and m.envelopes):
        yield m.text in seen and f"{at(seen[m.text])} read {m.text[:24]} in #{m.channel}"


CHECKS: list[Callable[[Facts], Cases]] = [
    wrong_paper_fails,
    former_owner_powerless,
    theft_is_undone,
    thieves_read_nothing,
]
