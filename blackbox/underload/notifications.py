"""The extra in which two members' phones sleep through the whole run, and are notified by a mock push service."""

import asyncio
import base64
import contextlib
import hashlib
import itertools
import json
from collections.abc import Callable, Iterator
from random import Random
from types import SimpleNamespace as Line
from typing import Any

import wire
import ws

from . import webpush
from .client import ID
from .everyday_devices import Json
from .facts import EVER, SETTLE, Facts, meets

SLEEPERS = ("m0", "m2")  # Nobody removes them. m0 is in the private channel.
MUTED = "second"
DELAYS = (0, 2, 4, 6)  # Shorter than the app's, so that a run has cases for the last watcher.
DEADLINE = 2
PATIENCE = 3  # For a relay's answer.
SIGNALS = ["z", base64.urlsafe_b64encode(b"folkmoot/1/push\0").decode().rstrip("=")]


class Notifications:
    def __init__(self, stage: Any) -> None:
        self.stage, self.noise = stage, Random(f"notifications {stage.args.seed}")
        self.watches: dict[str, dict[int, Json]] = {who: {} for who in SLEEPERS}
        self.pushes: list[tuple[Json, bytes]] = []
        self.signals: set[str] = set()

    async def start_service(self) -> None:
        server = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        self.stage.servers.append(server)
        self.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(*ws.GONE), contextlib.closing(writer):
            head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            body = await reader.readexactly(int(head.split("content-length:")[1].split()[0]))
            writer.write(b"HTTP/1.1 201 Created\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            _, who, relay = head.split()[1].split("/")
            self.take(who, int(relay), webpush.decrypt(body))

    def take(self, who: str, relay: int, payload: bytes) -> None:
        self.stage.log("push", who=who, relay=relay)
        self.pushes.append((self.stage.record[-1], payload))
        r = wire.Reader(payload)
        r.take(16), r.number(), r.take(16)
        ring = hashlib.sha256(r.take(48) + r.blob()).digest()[:16].hex()
        for watcher in self.watches[who]:
            self.stage.task(self.hush(who, watcher, ring))

    async def call(self, relay: int, call: Json) -> int | None:
        """Gives the answer's status. It goes past the proxy, which knows only WebSockets and files."""
        body = json.dumps(call).encode()
        head = f"POST /push HTTP/1.1\r\nHost: relay\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n"
        with contextlib.suppress(*ws.GONE, TimeoutError, IndexError):
            async with asyncio.timeout(PATIENCE):
                reader, writer = await ws.open_tcp(self.stage.fronts[relay].backend)
                with contextlib.closing(writer):
                    writer.write(head.encode() + body)
                    return int((await reader.readline()).split()[1])
        return None

    async def watch(self, who: str, relay: int, call: Json) -> None:
        asked = self.stage.now()
        if await self.call(relay, call) in (200, 204):
            self.watches[who][relay] = call
            self.stage.log("watch", who=who, relay=relay, delay=call["delay"], asked=asked)

    async def hush(self, who: str, relay: int, ring: str) -> None:
        """As "seen", which starts the allowances afresh. A watcher that has lost the watch is given the old one."""
        watch = self.watches[who][relay]
        if await self.call(relay, dict(call="hush", token=watch["token"], ring=ring, worth="seen")) == 404:
            await self.watch(who, relay, watch)

    def published(self, device: str, event: Json) -> None:
        if SIGNALS in event["tags"] and event["id"] not in self.signals:
            stage, data = self.stage, base64.b64decode(event["content"])
            self.signals.add(event["id"])
            names = [*stage.channels.values(), *stage.keys.values(), stage.community]
            telltales = [b" from ", b"Tidewater", b"backroom", b"olive", *map(bytes.fromhex, names)]
            in_clear = any(word in data for word in telltales) or any(name in json.dumps(event) for name in names)
            stage.log("signal", dev=device, tags=sorted({tag[0] for tag in event["tags"]}), in_clear=in_clear)

    async def set_up(self) -> None:
        """The first sleeper has the liars as her first watchers."""
        stage = self.stage
        for who in SLEEPERS:
            event = (await stage.devices[who].ask("watch", muted=[stage.channels[MUTED]], chosen=[]))["event"]
            self.published(who, json.loads(event))
            relays = self.noise.sample(stage.listed, len(stage.listed))
            relays.sort(key=lambda relay: who == SLEEPERS[0] and relay not in stage.liars)
            for relay in (relay for relay in relays if relay not in stage.stock):
                if (place := len(self.watches[who])) < len(DELAYS):
                    to = webpush.subscription(f"http://{self.address}/{who}/{relay}")
                    call = dict(call="watch", token=self.noise.randbytes(16).hex(), delay=DELAYS[place])
                    await self.watch(who, relay, call | dict(subscription=to, event=event))

    async def go_on(self) -> None:
        stage = self.stage
        for number in itertools.count():
            await asyncio.sleep(self.noise.uniform(0.5, 1.5))
            is_ready = lambda c: c.api and c.who not in SLEEPERS and stage.can_speak(c)  # noqa: E731
            if client := stage.pick(is_ready, self.noise):
                channel = self.noise.choice(["general", "general", MUTED, "backroom"])
                channel = channel if channel in client.following else "general"
                text = f"<ring {number} from {client.name}>"
                stage.task(client.say(channel, text, mentions=[SLEEPERS[number % 2]]))

    async def conclude(self) -> None:
        """The members' apps say what each push was about."""
        for line, payload in self.pushes:
            reply = await self.stage.devices[line["who"]].call("openPush", payload=payload.hex())
            if "result" in reply:
                subject = reply["result"] or {}
                line |= dict(post=subject.get("post", {}).get("id"), channel=subject.get("channel", "")[:ID])


def rings(f: Facts) -> Iterator[Line]:
    return (m for m in f.messages.values() if m.text.startswith("<ring ") and m.told)


def is_sound_watcher(f: Facts, watch: Line, m: Line) -> bool:
    """It stays listed, has kept the watch, has never lied, and is in reach of the sender and of a steward."""
    start, end = m.t - SETTLE, m.saved + watch.delay + DEADLINE
    is_lost = any(watch.asked <= back and died <= end for _, died, back in f.lost[watch.relay])
    is_lost = is_lost or any(began <= end and watch.relay not in line.to for began, _, line in f.moves)
    spans = [(dev, start, end) for dev in (m.dev, "ada")]
    is_reached = all(f.is_connected(*span) and watch.relay in f.sound(*span) for span in spans)
    return watch.t < start and is_reached and not is_lost and not meets(f.lying[watch.relay], 0, end)


def prompt_push(f: Facts) -> Iterator[object]:
    """A saved mention is pushed within 2 s of the turn of the first sound watcher."""
    saved = {m.text for m in f.saved}
    for m in (m for m in rings(f) if m.text in saved and m.channel != MUTED):
        who, pushes = m.mentions[0], [push for push in f.lines["push"] if push.who == m.mentions[0]]
        delays = [watch.delay for watch in f.lines["watch"] if watch.who == who and is_sound_watcher(f, watch, m)]
        is_owed = delays and f.stands(m) and f.may_read(who, m, m.t - SETTLE, m.saved)
        if is_owed and all(hasattr(push, "post") for push in pushes):
            pushed = min((push.t for push in pushes if push.post == m.told[0].id), default=EVER)
            is_late = pushed > m.saved + min(delays) + DEADLINE
            yield is_late and f"{who} was pushed {m.text}, saved at {m.saved:.1f} s, {pushed - m.saved:.0f} s later"


def push_is_wanted(f: Facts) -> Iterator[object]:
    """A push opens, and is not for a muted channel, one that its member is outside, or a mention of someone else."""
    mentioned = {m.told[0].id: m.mentions for m in rings(f)}
    for push in (push for push in f.lines["push"] if hasattr(push, "post")):
        shut = [MUTED] + ["backroom"] * (push.who != SLEEPERS[0])
        is_wanted = push.post and push.channel not in [f.end.channels[name] for name in shut]
        is_wanted = is_wanted and push.who in mentioned.get(push.post, [push.who])
        yield not is_wanted and f"relay {push.relay} pushed {push.who} what was not wanted at {push.t:.1f} s"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [prompt_push, push_is_wanted]
