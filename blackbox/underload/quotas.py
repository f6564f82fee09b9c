"""The extra in which the relays carry only this community, and its checks, from docs/reference/passes.md.

A stranger keeps the common share full. Ray, a member, fills what his epoch may take, is banned, and goes on.
"""

import asyncio
import base64
import contextlib
import json
import os
from asyncio import sleep
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import feeds
import forge
import front
import schnorr
import steps
import wire
import ws

from . import rogue
from .checks import PATIENCE, at
from .facts import EVER, Facts, meets

QUOTA_EXTRAS = {"quotas": 1.0}
SHARE, COMMON_SHARE = 64 << 20, 128 << 10
CHAT_PART = SHARE * (1 - 1 / 8 - 1 / 32)
SIZES = (45_000, 2_000, 60)  # Ever smaller junk, so that no room is left for a short message.
BATCH = 4
SENIORS = ("olive", "ada")
REFUSALS = ("has stored as much", "share of this relay is full", "no more room")
KEY_COUNTS_ON = 16  # Seconds for which a replaced write key may still spend.
Json = dict[str, Any]
Cases = Iterator[object]


async def health(url: str) -> int:
    reader, writer = await ws.open_tcp(url)
    with contextlib.closing(writer):
        writer.write(b"GET /health HTTP/1.1\r\nHost: relay\r\nConnection: close\r\n\r\n")
        return int((await reader.readexactly(12))[9:])


class Quotas:
    def __init__(self, stage: Any) -> None:
        self.stage, self.plan = stage, Random(f"quotas {stage.args.seed}")
        self.address = wire.base64url(os.urandom(16))
        self.offers: dict[tuple[Any, str], tuple[Json, bool]] = {}
        self.listings: dict[Any, bytes] = {}  # The last pass of staff that each connection has had confirmed.
        self.unlisted: set[int] = set()
        stage.stock, stage.replay = [], self.lose_listing

    async def prepare(self) -> None:
        """Seven relays carry another community already. The last lists none until the operator adds this one."""
        await asyncio.gather(*(self.stage.add_relay() for _ in range(7)))
        for proxy in self.stage.fronts:
            self.stage.relay_options[proxy.index] = f"--carry={schnorr.public(2)}={SHARE}", f"--url={proxy.url}"
            await self.stage.wipe_relay(proxy.index)

    async def set_up(self) -> None:
        stage = self.stage
        await stage.join("ray", "cli")
        del stage.devices["ray"]
        key = (await stage.owner.cli("relays", "key"))[1]["key"]
        for proxy in stage.fronts:
            options = f"--carry={key}={SHARE}", f"--url={proxy.url}", f"--common-share={COMMON_SHARE}"
            stage.relay_options[proxy.index] = options
            await self.lose_listing(proxy.index)
        await asyncio.gather(*(stage.hurt_relay(i, "kill", 0) for i in range(8)))
        await stage.until(lambda: not self.unlisted, 5)
        await asyncio.gather(*(self.fill(i, "stranger") for i in range(8)))

    async def lose_listing(self, relay: int) -> None:
        if relay < 8 and relay not in self.unlisted:
            self.unlisted.add(relay)
            self.stage.log("unlisted", relay=relay)

    def names(self, proxy: Any, write_key: str) -> list[bool]:
        """Whether each listing by connected staff names the key. It is empty unless one of them is the owner's."""
        links = [link for link in proxy.links if link in self.listings]
        has_owner = any(link.device == "olive" for link in links)
        return [bytes.fromhex(write_key) in self.listings[link] for link in links if has_owner]

    def to_relay(self, link: Any, message: str | bytes) -> None:
        if isinstance(message, bytes):
            events = feeds.copies(message) or []
        else:
            events = json.loads(message)[1:] if message.startswith('["EVENT"') else []
        for event in events:
            key = event["kind"] == feeds.STORED and feeds.write_key(event)
            self.offers[link, event["id"]] = event, bool(key) and set(self.names(link.front, key)) == {True}

    def answered(self, link: Any, name: str, is_taken: bool, reason: str) -> None:
        stage, relay = self.stage, link.front.index
        if (link, name) not in self.offers:
            return
        event, is_named = self.offers.pop((link, name))
        if not is_taken and any(words in reason for words in REFUSALS):
            stage.log("no_room", dev=link.device, relay=relay, id=name, is_named=is_named, reason=reason)
        is_pass = event["kind"] == feeds.EPHEMERAL and not feeds.addresses(event)
        if is_taken and is_pass and event["pubkey"] in stage.keys.values():
            self.listings[link] = base64.b64decode(event["content"])
            if event["pubkey"] == stage.keys["olive"] and relay in self.unlisted:
                self.unlisted.remove(relay)
                stage.log("listed", relay=relay)

    async def fill(self, relay: int, who: str, write_secret: int | None = None, sizes: Any = SIZES) -> None:
        """Publishes junk until the relay has no room for it, and records how much it took."""
        url, taken, reason, asked = self.stage.fronts[relay].backend, 0, "", self.stage.now()
        status = None
        with contextlib.suppress(*ws.GONE):
            with contextlib.closing(await asyncio.wait_for(ws.connect(url), 2)) as socket:
                for size in sizes:
                    reason = ""
                    while not any(words in reason for words in REFUSALS) and taken <= SHARE:
                        batch = [forge.junk([self.address], size, write_secret) for _ in range(BATCH)]
                        for event in batch:
                            socket.send(front.dump(["EVENT", event]))
                        answers = [await asyncio.wait_for(steps.next_ok(socket), 3) for _ in batch]
                        taken += len(front.dump(batch[0])) * sum(answer[2] for answer in answers)
                        reason = max(answer[3] for answer in answers)
            status = await asyncio.wait_for(health(url), 2)
        self.stage.log("filled", who=who, relay=relay, asked=asked, bytes=taken, reason=reason, health=status)

    async def go_on(self) -> None:
        while True:
            await sleep(0.5)
            await self.fill(self.stage.noise.randrange(8), "stranger")

    async def play(self) -> None:
        stage = self.stage
        await sleep(self.plan.uniform(0.05, 0.4) * stage.args.seconds)
        secret = wire.write_secret(rogue.Rogue(stage, "ray").pattern().secret)
        stage.log("raid")
        await asyncio.gather(*(self.fill(i, "raider", secret) for i in range(8)))
        await stage.extras.insist("ban", "ray")
        await stage.extras.insist("rotate")
        stage.log("raid_over")
        for relay in range(8):
            stage.task(self.haunt(relay, secret))

    async def haunt(self, relay: int, secret: int) -> None:
        """He tries his key again, once the relay has been told of a later one."""
        key = feeds.write_key(forge.junk([self.address], 1, secret))
        if await self.stage.until(lambda: set(self.names(self.stage.fronts[relay], key)) == {False}, 90):
            self.stage.log("key_replaced", relay=relay)
            await sleep(KEY_COUNTS_ON)
            await self.fill(relay, "banned", secret, SIZES[1:])


def refusals(f: Facts) -> Iterator[Any]:
    """Those by a relay that knew the community."""
    return (line for line in f.lines["no_room"] if not meets(f.down[line.relay], line.t - 1, line.t))


def listing_comes(f: Facts) -> Cases:
    """A relay that does not know the community learns it within 15 s of the owner's being in its reach."""
    outages = f.spans("relay_down", "relay_up", lambda line: [line.relay])
    for relay, spans in f.spans("unlisted", "listed", lambda line: [line.relay]).items():
        troubles = [*outages[relay], *f.cut["olive", relay], *f.lying[relay], *f.busy]
        for start, end, _ in spans:
            chances = ((t, t + PATIENCE) for t in range(int(start) + 1, int(min(end, f.end.t)) - PATIENCE))
            missed = [span for span in chances if f.is_running("olive", *span) and not meets(troubles, *span)]
            yield missed and f"relay {relay} had no listing from {start:.1f} to {end:.1f} s"


def staff_have_room(f: Facts) -> Cases:
    """No control event of the owner or the admin is refused for room, whatever strangers and raiders have taken."""
    for who in SENIORS if f.lines["unlisted"] else ():
        theirs = {x.id: e for e in f.events.values() if e.signer == f.end.keys[who] for x in e.envelopes}
        yield from (False for _ in theirs)
        for line in (line for line in refusals(f) if line.dev == who and line.id in theirs):
            yield f"{at(line)}: relay {line.relay} refused a {theirs[line.id].kind}: {line.reason}"


def members_have_room(f: Facts) -> Cases:
    """Nothing under the write key that the staff have named is refused for room, except during a raid."""
    raids = f.spans("raid", "raid_over", lambda line: [0])[0]
    replaced = {line.relay: line.t for line in f.lines["key_replaced"]}
    yield from (False for _ in f.saved if raids)
    for line in (line for line in refusals(f) if line.is_named):
        is_raided = raids and raids[0][0] <= line.t <= replaced.get(line.relay, f.phase["last words"]) + 1
        yield not is_raided and f"{at(line)}: relay {line.relay} refused {line.id[:8]}: {line.reason}"


def is_raid(f: Facts, fill: Any) -> bool:
    """A relay that is rolled back to before the raider's key was replaced takes it again, until 15 s after its next listing."""
    if fill.who != "banned":
        return bool(fill.who == "raider")
    replaced = min(line.t for line in f.lines["key_replaced"] if line.relay == fill.relay)
    rollbacks = (died for since, died, _ in f.lost[fill.relay] if 0 < since < replaced < died)
    listings = [line.t for line in f.lines["listed"] if line.relay == fill.relay]
    spans = [(died, min((t for t in listings if t > died), default=EVER) + KEY_COUNTS_ON) for died in rollbacks]
    return bool(meets(spans, fill.asked, fill.t))


def shares_hold(f: Facts) -> Cases:
    """Outsiders get the common share, and a raider 7/8 of the chat part. A crash or a lost disk may renew that."""
    for relay in {line.relay for line in f.lines["filled"]}:
        fills = [line for line in f.lines["filled"] if line.relay == relay]
        deaths = [x for x in f.lines["relay_down"] if x.relay == relay and x.how not in ("pause", "slow")]
        for is_raider, limit in ((False, COMMON_SHARE), (True, CHAT_PART * 7 / 8 + COMMON_SHARE)):
            own = [line for line in fills if is_raid(f, line) == is_raider and line.bytes]
            spans = [(line.asked, line.t + 11) for line in own]
            renewals = sum(x.lost_from is not None or meets(spans, x.t, x.t) for x in deaths)
            taken = sum(line.bytes for line in own)
            yield taken > limit * (1 + renewals) and f"relay {relay} took {taken} bytes from { ({x.who for x in own}) }"


def health_tells(f: Facts) -> Cases:
    """`/health` fails once the community's share has refused something, and not because of strangers."""
    raid = min((line.t for line in f.lines["raid"]), default=0)
    for line in (line for line in f.lines["filled"] if line.health):
        due = 503 if "the community's share" in line.reason else 200 if line.t < raid else line.health
        yield line.health != due and f"relay {line.relay} said {line.health} at {line.t:.1f} s, after `{line.reason}`"


CHECKS: list[Callable[[Facts], Cases]] = [listing_comes, staff_have_room, members_have_room, shares_hold, health_tells]
