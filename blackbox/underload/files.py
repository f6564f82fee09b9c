"""The extra in which members share files, and its checks. The posts themselves are judged like any others."""

import asyncio
import hashlib
import json
from asyncio import sleep
from collections.abc import Callable, Iterator
from random import Random
from types import SimpleNamespace as Line
from typing import Any

import ws
from front_files import PLAIN

from .client import Client
from .cluster import RELAY as CLUSTER
from .facts import EVER, Facts, meets

Json = dict[str, Any]
FILE_EXTRAS = {"files": 0.6}
FIRST_SEED = 10_000
SHARERS = ("olive", "ada", "m0", "m2", "m3", "m4")  # Nobody who has the right to ever removes them.
SIZES = (0, 900, 70_000, 70_000, 400_000, 3_000_000)
COPIES = 3
GIVE_UP = 120
DEADLINE = 20  # Seconds for a transfer, when it has enough honest servers. Three liars may each cost it five.
NOT_ON_THE_DEVICE = "there is no such file"


def draw(seed: int) -> list[str]:
    return [
        name for name, share in FILE_EXTRAS.items() if seed >= FIRST_SEED and Random(f"files {seed}").random() < share
    ]


async def request(client: Client, query: str, body: bytes | None = None) -> tuple[bool, bytes] | None:
    """Whether it succeeded, and the answer. Nothing if the app went away, or never answered."""
    api, greeting = client.api, client.greeting
    head = (
        f"{'GET' if body is None else 'POST'} /files/{client.stage.community}?{query} HTTP/1.1\r\n"
        f"Host: {greeting['api'].split('/')[2]}\r\nAuthorization: Bearer {greeting['token']}\r\n"
        f"Content-Length: {len(body or b'')}\r\nConnection: close\r\n\r\n"
    )
    if not api:
        return None
    try:
        reader, writer = await ws.open_tcp(greeting["api"].removesuffix("/api"))
        try:
            writer.write(head.encode() + (body or b""))
            top, _, rest = (await asyncio.wait_for(reader.read(), GIVE_UP)).partition(b"\r\n\r\n")
        finally:
            writer.close()
    except TimeoutError:
        return False, b"it hung"
    except ws.GONE:
        return None
    return (top[9:12] == b"200", rest) if client.api is api and f"content-length: {len(rest)}".encode() in top else None


class Sharing:
    def __init__(self, stage: Any) -> None:
        self.stage, self.count = stage, 0
        self.shared: list[tuple[str, str]] = []

    def ready(self) -> Client | None:
        client: Client | None = self.stage.pick(lambda c: c.name in SHARERS and self.stage.can_speak(c))
        return client

    async def share(self, client: Client) -> None:
        stage, asked = self.stage, self.stage.now()
        self.count += 1
        # The first bytes are no picture's or video's, so the file must come back exactly.
        name, contents = f"f{self.count}", PLAIN + stage.noise.randbytes(stage.noise.choice(SIZES))
        if not (answer := await request(client, f"name={name}", contents)):
            return
        if not answer[0]:
            return client.log("upload", asked=asked, hash=None, why=answer[1].decode())
        uploaded = json.loads(answer[1])
        record = bytes.fromhex(uploaded["record"])
        at = 1 + len(name) + 1 + len(uploaded["file"]["type"]) + 32
        file = record[at : at + 32].hex()
        client.log("upload", asked=asked, hash=file, digest=hashlib.sha256(contents).hexdigest())
        stage.said += 1
        if post := await client.say("general", f"<{stage.said} from {client.name}>", files=[uploaded["record"]]):
            self.shared.append((post, file))

    async def fetch(self, client: Client, post: str, file: str) -> None:
        asked = self.stage.now()
        if answer := await request(client, f"post={post}&index=0&part=file"):
            why = None if answer[0] else answer[1].decode()
            if NOT_ON_THE_DEVICE not in (why or ""):
                client.log("download", asked=asked, hash=file, digest=hashlib.sha256(answer[1]).hexdigest(), why=why)

    async def go_on(self) -> None:
        stage = self.stage
        while True:
            await sleep(stage.noise.expovariate(1))
            if not stage.healed and (client := self.ready()):
                stage.task(self.share(client))
            for post, file in stage.noise.sample(self.shared, min(2, len(self.shared))):
                if client := self.ready():
                    stage.task(self.fetch(client, post, file))

    async def fetch_all(self) -> None:
        """Once the old relays of a move are switched off."""
        for at in range(0, len(self.shared), 8):
            await asyncio.gather(*(self.fetch(self.stage.owner, *one) for one in self.shared[at : at + 8]))


def serving(f: Facts, t: float) -> set[int]:
    return set(f.listed(t)) - set(f.end.stock) - ({CLUSTER} if "cluster" in f.end.extras else set())


def is_moving(f: Facts, line: Line) -> bool:
    """A device may then go by the old list, the new one, or both."""
    return any(start <= line.t and line.asked <= end + DEADLINE for start, end, _ in f.moves)


def is_unhindered(f: Facts, line: Line) -> bool:
    return f.is_running(line.dev, line.asked, line.t) and not meets(f.blind, line.asked, line.t)


def keepers(f: Facts, file: str, t: float, until: float) -> set[int]:
    """The relays that had truly stored it by `t`, and had not lost their disks by `until`."""
    losses = [line for line in f.lines["relay_down"] if line.lost_from is not None and line.t <= until]
    acks = (ack for ack in f.lines["file_ack"] if ack.hash == file and ack.stored and ack.t <= t)
    is_lost = lambda ack: any(loss.relay == ack.relay and loss.lost_from <= ack.t <= loss.t + 1 for loss in losses)  # noqa: E731
    return {ack.relay for ack in acks if not is_lost(ack)}


def file_sent_at_three(f: Facts) -> Iterator[object]:
    for line in (line for line in f.lines["upload"] if line.hash):
        acks = {ack.relay for ack in f.lines["file_ack"] if ack.hash == line.hash and ack.t <= line.t}
        lists = [serving(f, line.t)] + [serving(f, 0), serving(f, EVER)] * is_moving(f, line)
        needed = max(1, min(COPIES, *map(len, lists)))
        yield len(acks) < needed and f"{line.t} {line.dev}: an upload ended with {len(acks)} of {needed} servers"


def file_upload(f: Facts) -> Iterator[object]:
    for line in (line for line in f.lines["upload"] if is_unhindered(f, line) and not is_moving(f, line)):
        sound = f.sound(line.dev, line.asked, line.t) & serving(f, line.t)
        if len(sound) >= COPIES and f.is_connected(line.dev, line.asked, line.t):
            took = line.t - line.asked
            yield not line.hash and f"{line.t} {line.dev}: an upload failed, with {len(sound)} sound: {line.why}"
            yield took > DEADLINE and f"{line.t} {line.dev}: an upload took {took:.0f} s"


def file_as_sent(f: Facts) -> Iterator[object]:
    sent = {line.hash: line.digest for line in f.lines["upload"] if line.hash}
    for line in (line for line in f.lines["download"] if not line.why):
        yield line.digest != sent[line.hash] and f"{line.t} {line.dev}: {line.hash[:8]} came back changed"


def file_fetched(f: Facts) -> Iterator[object]:
    for line in (line for line in f.lines["download"] if is_unhindered(f, line) and not is_moving(f, line)):
        if sound := keepers(f, line.hash, line.asked, line.t) & f.sound(line.dev, line.asked, line.t):
            took = line.t - line.asked
            yield line.why and f"{line.t} {line.dev}: {line.hash[:8]} is on {sound}, and was not given: {line.why}"
            yield took > DEADLINE and f"{line.t} {line.dev}: a download took {took:.0f} s"


def file_moved(f: Facts) -> Iterator[object]:
    """A file that the owner could have fetched all through a move has been given to a relay that stays."""
    for start, end, move in (move for move in f.moves if move[1] < EVER):
        posted = {line.hash for line in f.lines["download"]}
        for line in (line for line in f.lines["upload"] if line.hash in posted):
            old = keepers(f, line.hash, line.t, end)
            if any(not meets(f.lying[relay], min(start, line.t), end) for relay in old):
                acks = {ack.relay for ack in f.lines["file_ack"] if ack.hash == line.hash}
                yield not acks & set(move.to) and f"{line.t} {line.dev}: {line.hash[:8]} was left on {old}"


def file_refilled(f: Facts) -> Iterator[object]:
    """A posted file that lost a copy to a wipe has three again by the last reads. A liar may claim copies, or stall the search."""
    end = f.phase["last reads"]
    if f.moves or any(f.lying.values()) or meets(f.blind, f.phase["healed"], end):
        return
    for file in {line.hash for line in f.lines["download"]}:
        had = {ack.relay for ack in f.lines["file_ack"] if ack.hash == file and ack.t <= f.phase["healed"]}
        if (has := keepers(f, file, end, end)) and any(f.lost[relay] for relay in had):
            yield len(has) < min(COPIES, len(serving(f, end))) and f"{file[:8]} was on {had}, and is left on {has}"


def file_privacy(f: Facts) -> Iterator[object]:
    """A server sees no plaintext and no size under 1 KiB, and no key that is a member's or that links two files."""
    files: dict[str, str] = {}
    for ack in (ack for ack in f.lines["file_ack"] if hasattr(ack, "by")):
        yield (ack.in_clear or ack.size < 1024) and f"{ack.t} {ack.dev}: {ack.hash[:8]} was not encrypted and padded"
        is_linked = files.setdefault(ack.by, ack.hash) != ack.hash or ack.by.startswith(tuple(f.end.keys.values()))
        yield is_linked and f"{ack.t} {ack.dev}: the key that uploaded {ack.hash[:8]} is used elsewhere"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [
    file_sent_at_three,
    file_upload,
    file_as_sent,
    file_fetched,
    file_moved,
    file_refilled,
    file_privacy,
]
