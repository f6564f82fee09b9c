"""What a member or a moderator can sign and publish with a client of their own making. It follows docs/reference/protocol.md."""

import asyncio
import base64
import contextlib
import os
import time
from types import SimpleNamespace

import forge
import front
import schnorr
import steps
import wire
import ws
from stories.security.insider import Insider, blob, chacha20, encrypt, listed, pad

from . import decode
from .client import ID, NOTES


def ban(key):
    return b"\5" + listed([bytes.fromhex(key)]) + b"\0\0"


def unban(key):
    return b"\6" + listed([bytes.fromhex(key)])


def grant(key, rank):
    return b"\1" + bytes.fromhex(key) + bytes([rank]) + wire.varint(4095) + b"\0" + blob(b"")


def post(text):
    return b"\0" + blob(text.encode()) + b"\0\0"


def edit(name, text):
    return b"\2" + bytes.fromhex(name) + blob(text.encode())


def deletion(name):
    return b"\3" + bytes.fromhex(name)


class Rogue(Insider):
    """It publishes straight to the relays, so no fault of the network delays it."""

    def __init__(self, stage, who, purpose=None):
        self.who, self.events, self.envelopes_read = who, {}, 0
        super().__init__(stage, who, purpose)

    def read_log(self):
        parcel_key, unread = wire.derive(self.control_key, "parcel"), self.w.hoard[self.envelopes_read :]
        self.envelopes_read += len(unread)
        for envelope in (e for e in unread if ["z", self.address(wire.CONTROL)] in e["tags"]):
            if event := decode.open_control(base64.b64decode(envelope["content"]), parcel_key):
                self.events[event.id] = event
        self.fold, offsets = wire.Fold(self.events), {}
        for e in self.fold.events.values():
            offsets[e.id] = e.size + max(map(offsets.get, e.parents), default=0)
        cited = {parent for e in self.fold.events.values() for parent in e.parents}
        self.heads = [SimpleNamespace(id=bytes.fromhex(i), offset=offsets[i]) for i in offsets if i not in cited]

    async def offer(self, envelopes, recorded=True):
        """Publishes on every listed relay that is up. What is `recorded` is judged like a real client's envelope."""

        async def offer_to(i):
            with contextlib.suppress(*ws.GONE, TimeoutError):
                accepted = await asyncio.wait_for(steps.publish(self.w.fronts[i].backend, envelopes), 2)
                for envelope in envelopes if recorded and accepted == len(envelopes) else ():
                    self.w.log("stored", relay=i, id=envelope["id"])
                    self.w.log("ack", dev=self.who, relay=i, id=envelope["id"])

        for envelope in envelopes if recorded else ():
            self.w.published(self.who, envelope)
        await asyncio.gather(*map(offer_to, set(self.w.listed) - self.w.sick))

    async def act(self, actions, parents, at=None):
        """Signs and publishes a chain of control events, and gives the last."""
        events = []
        for action in actions:
            events.append(self.sign(action, events[-1:] or parents, at=at))
        await self.offer([self.as_usual(event) for event in events])
        return events[-1]

    def pattern(self, channel=None):
        """The address and the epoch of the newest real message in a channel, or that of notes, for a forgery to copy."""
        channel = channel or self.w.channels[NOTES]
        self.read_log()
        epochs = {e.id[:ID]: e for e in self.events.values() if e.kind in ("genesis", "rotate")}
        secrets = decode.Secrets(epochs, self.w.identities())
        for envelope in reversed([e for e in self.w.hoard if not decode.conversation_of(self.w, e)]):
            if len(envelope["content"]) < 1000 and any(tag[0] == "w" for tag in envelope["tags"]):
                message = decode.open_message(base64.b64decode(envelope["content"]), self.control_key, secrets)
                if message and message["channel"] == channel[:ID]:
                    epoch = message["epoch"]
                    return SimpleNamespace(envelope=envelope, epoch=epochs[epoch].id, secret=secrets[epoch], channel=channel)

    async def say(self, body, pattern, dated=None, conversation=None):
        """Seals a message as the pattern was sealed, or in a conversation. `dated` is the Unix time that it claims."""
        chat_key, channel, address = wire.derive(pattern.secret, "chat"), pattern.channel, pattern.envelope["tags"][0][1]
        if conversation:
            chat_key = wire.derive(conversation.secret, "direct-chat", chat_key)
            channel, address = conversation.channel, conversation.address
        ms, epoch = wire.varint(int(1000 * (dated or time.time()))), bytes.fromhex(pattern.epoch)
        content = self.key + blob(self.who.encode()) + bytes.fromhex(channel) + ms + os.urandom(8) + body
        sealing, key = content + ms + epoch, epoch[:12] + bytes(12)
        signed = wire.derive(None, "message", self.community, key, bytes.fromhex(front.LIARS_KEY), sealing)
        signature = bytes.fromhex(schnorr.sign(self.secret, signed))
        await self.send(key, forge.seal(chat_key, pad(sealing + signature)), address, pattern)

    async def send(self, key, sealed, address, pattern):
        data = wire.xor(key, wire.derive(self.control_key, "key-mask", sealed[:24])) + sealed
        tags = [["z", address], ["y", wire.derive(None, "bucket", data)[:1].hex()]]
        changes = dict(content=base64.b64encode(data).decode(), created_at=int(time.time()), tags=tags)
        await self.offer([front.signed(pattern.envelope, wire.write_secret(pattern.secret), **changes)], recorded=False)

    async def write_to(self, who, text):
        """Begins a conversation. The note's throwaway key is 1, so the shared point is its recipient's own."""
        pattern, to, throwaway = self.pattern(), bytes.fromhex(self.w.keys[who]), bytes.fromhex(front.LIARS_KEY)
        ms = wire.varint(int(1000 * (now := time.time())))
        await self.say(post(text), pattern, now, decode.Conversation(self.w, self.who, who))
        signed = wire.derive(None, "direct-note", self.community, to, throwaway, ms)
        note = pad(self.key + ms + bytes.fromhex(schnorr.sign(self.secret, signed)))
        stream = chacha20(wire.derive(to, "direct-note", self.community, throwaway, to), 64 + len(note))
        mask = wire.derive(wire.derive(pattern.secret, "text"), "address-pad")
        address_secret = wire.xor(self.events[pattern.epoch].wrapped_address, mask)
        address = wire.base64url(wire.derive(address_secret, "address/mentions", to)[:16])
        key = bytes.fromhex(pattern.epoch)[:12] + b"\xff" * 12
        await self.send(key, throwaway + encrypt(stream, note), address, pattern)
