"""Seals parcels as an attacker would. It is written from docs/reference/protocol.md alone."""

import base64
import os
import time

import front
import wire


def seal(key, text):
    """XChaCha20-Poly1305 with a random nonce, which comes first."""
    nonce = os.urandom(24)
    stream = wire.keystream(key, nonce, 64 + len(text))
    sealed = wire.xor(text, stream[64:])
    covered = sealed + bytes(-len(sealed) % 16) + bytes(8) + len(sealed).to_bytes(8, "little")
    r, total = int.from_bytes(stream[:16], "little") & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF, 0
    for at in range(0, len(covered), 16):
        total = (total + int.from_bytes(covered[at : at + 16] + b"\1", "little")) * r % (2**130 - 5)
    return nonce + sealed + ((total + int.from_bytes(stream[16:32], "little")) % 2**128).to_bytes(16, "little")


def junk(addresses, size=60, write_secret=None):
    """An envelope of random bytes at these addresses, dated now."""
    tags = [*(["z", address] for address in addresses), ["y", "00"]]
    content = base64.b64encode(os.urandom(size)).decode()
    return front.signed({"kind": 4747, "created_at": int(time.time()), "tags": tags, "content": content}, write_secret)


def copy_under(new_key, envelopes, old_key, members):
    """Copies the control events, key pieces and deliveries of a small community to another control key's addresses."""
    places = [(wire.CONTROL, b""), (wire.ARCHIVE, b"")] + [(wire.INBOX, bytes.fromhex(key)) for key in members]
    places += [(place, bucket.to_bytes(8, "little")) for place in (wire.LOOSE, wire.PACKS) for bucket in range(4)]
    ours, copies = {wire.address(old_key, *place) for place in places}, []
    for envelope in envelopes:
        tags = {tag[1] for tag in envelope["tags"] if tag[0] == "z"}
        if not tags & ours:
            continue
        padded = wire.unseal(wire.derive(old_key, "parcel"), base64.b64decode(envelope["content"]))
        own = [
            (wire.EVENT, wire.derive(None, "control", padded.rstrip(b"\0")[1:-65])),
            (wire.PIECE, wire.derive(None, "piece", wire.Reader(padded[1:]).blob())[:16]),
        ]
        content = seal(wire.derive(new_key, "parcel"), padded)
        moved = [
            ["z", wire.address(new_key, *place)] for place in places + own if wire.address(old_key, *place) in tags
        ]
        bucket = ["y", wire.derive(None, "bucket", content)[:1].hex()]
        copies.append(front.signed(envelope, content=base64.b64encode(content).decode(), tags=[*moved, bucket]))
    return copies
