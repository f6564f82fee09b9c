"""What an attacker makes: signed Nostr events and sealed parcels. It is written from the specifications alone."""

import base64
import hashlib
import os
import time

import front
import wire

P = 2**256 - 2**32 - 977  # secp256k1: the field's prime, the group's order and the generator.
N = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
G = (int(front.LIARS_KEY, 16), 0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8)


def add(a, b):
    if a is None:
        return b
    slope = (3 * a[0] ** 2 * pow(2 * a[1], -1, P) if a == b else (b[1] - a[1]) * pow(b[0] - a[0], -1, P)) % P
    x = (slope**2 - a[0] - b[0]) % P
    return x, (slope * (a[0] - x) - a[1]) % P


def public_point(scalar):
    total, power = None, G
    for bit in range(scalar.bit_length()):
        if scalar >> bit & 1:
            total = add(total, power)
        power = add(power, power)
    return total


def sign(secret, event):
    """Signs a Nostr event by BIP-340. The nonce is 1, which gives the key away, so this is for tests only."""
    scalar = int.from_bytes(secret, "big")
    x, y = public_point(scalar)
    event, tag = front.altered(event, pubkey=f"{x:064x}"), hashlib.sha256(b"BIP0340/challenge").digest()
    challenge = int(
        hashlib.sha256(tag * 2 + bytes.fromhex(front.LIARS_KEY + event["pubkey"] + event["id"])).hexdigest(), 16
    )
    return {**event, "sig": front.LIARS_KEY + f"{(1 + challenge * (-scalar if y % 2 else scalar)) % N:064x}"}


def deletion(secret, ids):
    """Asks a relay to delete those of the signer's events (NIP-09)."""
    return sign(secret, {"created_at": int(time.time()), "kind": 5, "tags": [["e", i] for i in ids], "content": ""})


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
