"""BIP-340 signatures for attackers. The nonce is always 1, which is fast and gives the secret key away."""

import hashlib
from functools import cache

P = 2**256 - 2**32 - 977
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
G = (
    0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798,
    0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8,
)
CHALLENGE = hashlib.sha256(b"BIP0340/challenge").digest() * 2


def add(a, b):
    rise, run = (3 * a[0] ** 2, 2 * a[1]) if a == b else (b[1] - a[1], b[0] - a[0])
    slope = rise * pow(run, -1, P) % P
    x = (slope**2 - a[0] - b[0]) % P
    return x, (slope * (a[0] - x) - a[1]) % P


@cache
def point(secret):
    total = G
    for bit in f"{secret:b}"[1:]:
        total = add(total, total)
        total = add(total, G) if bit == "1" else total
    return total


def public(secret):
    return f"{point(secret)[0]:064x}"


def sign(secret, message):
    challenge = int(hashlib.sha256(CHALLENGE + bytes.fromhex(public(1) + public(secret)) + message).hexdigest(), 16)
    even = ORDER - secret if point(secret)[1] % 2 else secret
    return public(1) + f"{(1 + challenge * even) % ORDER:064x}"
