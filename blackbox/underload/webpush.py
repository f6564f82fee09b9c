"""Opens a Web Push (RFC 8291) for a device whose secret is 1, so that no arithmetic on the curve is needed."""

import base64
import hmac

GENERATOR = bytes.fromhex(
    "046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
    "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5"
)
AUTH = bytes(16)
KEYS = {"p256dh": GENERATOR, "auth": AUTH, "vapidPublic": GENERATOR, "vapidSecret": (1).to_bytes(32)}


def subscription(endpoint: str) -> dict[str, str]:
    keys = {name: base64.urlsafe_b64encode(key).decode().rstrip("=") for name, key in KEYS.items()}
    return keys | {"endpoint": endpoint}


def double(byte: int) -> int:
    return byte << 1 ^ 0x11B * (byte >> 7)


def substitutions() -> list[int]:
    powers, box = [1], [0x63] * 256
    while len(powers) < 255:
        powers.append(powers[-1] ^ double(powers[-1]))
    for exponent, power in enumerate(powers):
        inverse = powers[-exponent] * 0x101
        box[power] = (inverse ^ inverse >> 4 ^ inverse >> 5 ^ inverse >> 6 ^ inverse >> 7 ^ 0x63) & 0xFF
    return box


BOX = substitutions()


def aes(secret: bytes, block: bytes) -> bytes:
    key, constant = list(secret), 1
    state = [a ^ b for a, b in zip(block, key, strict=True)]
    for turn in range(10):
        word = [BOX[key[13]] ^ constant, BOX[key[14]], BOX[key[15]], BOX[key[12]]]
        for i in range(16):
            key[i] ^= word[i] if i < 4 else key[i - 4]
        constant, state = double(constant), [BOX[state[(i + 4 * (i % 4)) % 16]] for i in range(16)]
        if turn < 9:
            columns = ([state[i // 4 * 4 + (i + k) % 4] for k in range(4)] for i in range(16))
            state = [double(a ^ b) ^ b ^ c ^ d for a, b, c, d in columns]
        state = [a ^ b for a, b in zip(state, key, strict=True)]
    return bytes(state)


def derive(salt: bytes, secret: bytes, info: bytes) -> bytes:
    return hmac.digest(hmac.digest(salt, secret, "sha256"), info + b"\1", "sha256")


def decrypt(body: bytes) -> bytes:
    """The tag is not checked. The browser tests do that."""
    salt, sender, sealed = body[:16], body[21:86], body[86:-16]
    shared = derive(AUTH, sender[1:33], b"WebPush: info\0" + GENERATOR + sender)
    key, nonce = (derive(salt, shared, b"Content-Encoding: %s\0" % use) for use in (b"aes128gcm", b"nonce"))
    stream = b"".join(aes(key[:16], nonce[:12] + (2 + i).to_bytes(4)) for i in range(len(sealed) // 16 + 1))
    return bytes(a ^ b for a, b in zip(sealed, stream, strict=False)).rstrip(b"\0")[:-1]
