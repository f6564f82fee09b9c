"""The extra in which the log is long enough for every device to save its fold, and to start from that. It is promise S1."""

import asyncio
from collections.abc import Callable, Iterator
from pathlib import Path

from .checks import DEADLINE, at, some
from .client import Client
from .everyday import Extra
from .facts import Facts, meets

EDITS, AT_ONCE = 520, 20  # A device saves its fold from 512 events on.
RESTARTED = ("m0", "m3", "m4", "moe")
FATES = ("kept", "damaged", "deleted")
PAGE = 4096


class LongLog(Extra):
    async def found(self) -> None:
        stage = self.stage
        assert await stage.until(lambda: "second" in stage.channels, 20)
        channel, self.starts = stage.channels["second"], self.plan.randrange(len(FATES))
        for first in range(0, EDITS, AT_ONCE):
            changes = ({"topic": f"topic {number}"} for number in range(first, first + AT_ONCE))
            edits = (stage.owner.ask("editChannel", channel=channel, change=change) for change in changes)
            assert all(await asyncio.gather(*edits)), "an edit was refused"
        stage.before_start = self.spoil

    def spoil(self, client: Client) -> None:
        """In turn, a start finds its saved fold as it was left, with a bit flipped in every third page, or gone."""
        for path in Path(client.home).glob("communities/*/fold.db") if not client.commands else ():
            self.starts += 1
            fate = FATES[self.starts % len(FATES)]
            if fate == "deleted":
                for each in path.parent.glob("fold.db*"):
                    each.unlink()
            elif fate == "damaged":
                data = bytearray(path.read_bytes())
                for page in range(self.plan.randrange(3), len(data) // PAGE, 3):
                    data[page * PAGE + self.plan.randrange(PAGE)] ^= 1
                path.write_bytes(data)
            client.log("saved_fold", fate=fate)

    async def restart(self, client: Client) -> None:
        for how in ("term", "kill"):
            await self.wait(0.1, 0.45)
            if not client.busy:
                await self.stage.hurt_client(client, how, 1)

    async def play(self) -> None:
        await asyncio.gather(*(self.restart(self.stage.devices[name]) for name in RESTARTED))


def fold_is_a_cache(f: Facts) -> Iterator[object]:
    """Whatever became of its saved fold, an app soon lists the log again, with every firm event that it had shown."""
    for start in (line for line in f.lines["saved_fold"] if f.homes[line.dev].role != "tail"):
        span = start.t + 1, start.t + DEADLINE
        if f.is_running(start.dev, *span) and not meets(f.busy, *span):
            logs = [log for log in f.of("log", start.dev) if log.disk == start.disk and hasattr(log, "fingerprint")]
            had = {i for log in logs if log.life < start.life for i in log.verdicts if f.firm(i)}
            first = next((log for log in logs if log.life == start.life and log.asked < span[1]), None)
            lacks = had - set(first.verdicts if first else ())
            yield lacks and f"{at(start)} began with its fold {start.fate}, and then lacked {some(lacks)}"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [fold_is_a_cache]
