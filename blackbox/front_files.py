"""Blossom's requests, as they pass a relay's front. A relay that lies about anything lies about files too."""

import asyncio
import base64
import hashlib
import json
import re
from typing import Any

import ws

REQUEST = re.compile(rb"(\w+) /(upload|[0-9a-f]{64}) ")
LIES = ("discard", "lose", "alter", "cut_short", "stall")
SHARE_OF_LIES = 0.7
STALL_SECONDS = 40
PLAIN = b"a plain file"  # How each file of a run begins.


def reply(status: str, body: bytes = b"") -> bytes:
    return f"HTTP/1.1 {status}\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n".encode() + body


def uploader(head: bytes) -> str | None:
    """The key that signed a request's token."""
    token = re.search(rb"(?i)\nauthorization: *Nostr +(\S+)", head)
    return json.loads(base64.urlsafe_b64decode(token[1] + b"=="))["pubkey"] if token else None


async def serve(
    front: Any, device: str, head: bytes, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    world, method = front.world, head.split()[0]
    length = re.search(rb"(?i)\ncontent-length: *(\d+)", head)
    body = await reader.readexactly(int(length[1])) if length else b""
    name = hashlib.sha256(body).hexdigest()
    lie = world.noise.choice(LIES) if front.lies and world.noise.random() < SHARE_OF_LIES else None
    if front.stock or lie == "lose":
        answer = reply("404 Not Found")
    elif lie == "stall":
        await asyncio.sleep(STALL_SECONDS)
        return
    elif lie == "discard" and method == b"PUT":
        answer = reply("201 Created", json.dumps({"sha256": name}).encode())
    else:
        answers, ask = await ws.open_tcp(front.backend)
        try:
            ask.write(head + body)
            answer = await answers.read()
        finally:
            ask.close()
    if method == b"GET" and lie == "alter":
        answer = answer[:-1] + bytes(byte ^ 1 for byte in answer[-1:])
    elif method == b"GET" and lie == "cut_short":
        answer = answer[: len(answer) // 2]
    await asyncio.sleep(front.latency)
    if method == b"PUT" and answer[9:12] in (b"200", b"201"):
        seen = dict(by=uploader(head), in_clear=PLAIN in head + body, size=len(body))
        world.log("file_ack", dev=device, relay=front.index, hash=name, stored=lie != "discard", **seen)
    writer.write(answer)
    await writer.drain()
