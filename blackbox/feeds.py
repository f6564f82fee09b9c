"""Encodes and decodes the binary records of the feeds extension. It is written from docs/reference/feeds.md alone.

A record is a namespace with a `kind` and the fields in the tables below. An envelope becomes the Nostr
event that it stands for, and a short id is 24 hex digits.
"""

import base64
import hashlib
from collections import namedtuple
from functools import lru_cache
from types import SimpleNamespace

import wire

STORED, EPHEMERAL = 4747, 24747
ID_DIGITS = 24
COPIES = b"\x20"
LARGEST = 2**64 - 1
LEFT_OUT = "00" * 32  # No write key has this value.

Type = namedtuple("Type", "read write")


class Malformed(Exception):
    """A binary message does not follow docs/reference/feeds.md."""


def before_content(e):
    """What an event's id is the hash of, up to its content.

    No tag or content in these tests needs escaping, and this is much faster than a JSON encoder.
    """
    tags = ",".join(['["' + '","'.join(tag) + '"]' for tag in e["tags"]])
    return f'[0,"{e["pubkey"]}",{e["created_at"]},{e["kind"]},[{tags}],"'


def event_id(e):
    return hashlib.sha256(f'{before_content(e)}{e["content"]}"]'.encode()).hexdigest()


def from_base64url(text):
    return base64.urlsafe_b64decode(text + "==")


def fixed(size):
    return Type(lambda r: r.take(size).hex(), bytes.fromhex)


def many(item):
    return Type(
        lambda r: r.many(lambda: item.read(r)),
        lambda values: wire.varint(len(values)) + b"".join(map(item.write, values)),
    )


def optional(item):
    return Type(
        lambda r: item.read(r) if FLAG.read(r) else None,
        lambda value: b"\0" if value is None else b"\1" + item.write(value),
    )


def struct(**fields):
    return Type(
        lambda r: SimpleNamespace(**{name: field.read(r) for name, field in fields.items()}),
        lambda value: b"".join(field.write(getattr(value, name)) for name, field in fields.items()),
    )


def choice(**kinds):
    """One byte, which counts the kinds from 0, and then that kind's fields."""
    names = list(kinds)

    def read(r):
        kind = names[BYTE.read(r)]
        return SimpleNamespace(kind=kind, **vars(kinds[kind].read(r)))

    return Type(read, lambda value: bytes([names.index(value.kind)]) + kinds[value.kind].write(value))


BYTE = Type(lambda r: r.take(1)[0], lambda n: bytes([n]))
FLAG = Type(lambda r: (False, True)[BYTE.read(r)], BYTE.write)
NUMBER = Type(wire.Reader.number, wire.varint)
BYTES = Type(wire.Reader.blob, lambda data: wire.varint(len(data)) + data)
TEXT = Type(lambda r: r.blob().decode(), lambda text: BYTES.write(text.encode()))
ADDRESS = Type(lambda r: wire.base64url(r.take(16)), from_base64url)
ID, KEY = fixed(12), fixed(32)
FIELDS = struct(
    ephemeral=FLAG,
    pubkey=KEY,
    created_at=NUMBER,
    addresses=many(ADDRESS),
    permit=optional(struct(key=optional(KEY), proof=fixed(64))),
    bucket=fixed(1),
    content=BYTES,
    sig=optional(fixed(64)),
)


def permit_tags(key, proof):
    return [["w", wire.base64url(bytes.fromhex(key))], ["proof", wire.base64url(bytes.fromhex(proof))]]


def read_envelope(r):
    """An envelope that leaves its write key out gets LEFT_OUT in its place, until `with_write_key` is called."""
    e = FIELDS.read(r)
    permit = permit_tags(e.permit.key or LEFT_OUT, e.permit.proof) if e.permit else []
    event = {
        "pubkey": e.pubkey,
        "created_at": e.created_at,
        "kind": EPHEMERAL if e.ephemeral else STORED,
        "tags": [*(["z", address] for address in e.addresses), *permit, ["y", e.bucket]],
        "content": base64.b64encode(e.content).decode(),
        "sig": e.sig,
    }
    return {**event, "id": event_id(event)}


def write_key(event):
    return next((from_base64url(value).hex() for name, value in event["tags"] if name == "w"), None)


def with_write_key(event, key):
    """Puts back the write key that was left out because the filter named only that one."""
    if write_key(event) != LEFT_OUT:
        return event
    tags = [["w", wire.base64url(bytes.fromhex(key))] if tag[0] == "w" else tag for tag in event["tags"]]
    return {**event, "tags": tags, "id": event_id({**event, "tags": tags})}


@lru_cache(maxsize=4096)
def write_tags(*tags):
    values = {name: value for name, value in tags}
    permit = b"\1\1" + from_base64url(values["w"]) + from_base64url(values["proof"]) if "w" in values else b"\0"
    return many(ADDRESS).write([value for name, value in tags if name == "z"]) + permit


def write_envelope(event):
    """Writes FIELDS by hand, for speed: the liars forge thousands of envelopes a second. It leaves no write key out."""
    head = bytes([event["kind"] == EPHEMERAL]) + bytes.fromhex(event["pubkey"]) + wire.varint(event["created_at"])
    tags = write_tags(*map(tuple, event["tags"][:-1])) + bytes.fromhex(event["tags"][-1][1])
    sig = b"\1" + bytes.fromhex(event["sig"]) if event["sig"] else b"\0"
    return head + tags + BYTES.write(base64.b64decode(event["content"])) + sig


ENVELOPE = Type(read_envelope, write_envelope)
FORM = struct(whole_below=NUMBER, signatures=FLAG)
FILTER = struct(
    addresses=many(ADDRESS),
    authors=many(KEY),
    write_keys=many(struct(key=KEY, closed_by=optional(ADDRESS))),
    since=NUMBER,
    until=optional(NUMBER),
)
DATED = struct(created_at=NUMBER, id=ID)
START = choice(beginning=struct(), position=struct(incarnation=fixed(8), offset=NUMBER), continuing=struct())
RANGE = choice(offset=struct(first=NUMBER, end=NUMBER), date=struct(after=optional(DATED)), latest=struct())
FROM_CLIENT = choice(
    OPEN=struct(number=NUMBER, priority=BYTE, form=FORM, interval_ms=NUMBER, start=START, filter=FILTER),
    CLOSE=struct(number=NUMBER),
    FETCH=struct(number=NUMBER, priority=BYTE, signatures=FLAG, ids=many(ID)),
    LIST=struct(number=NUMBER, priority=BYTE, form=FORM, limit=NUMBER, range=RANGE, filter=FILTER),
    SYNC=struct(number=NUMBER, priority=BYTE),
    AUTHORS=struct(number=NUMBER, name=fixed(32)),
    DEFINE=struct(authors=many(KEY)),
    DEFER=struct(interval_ms=NUMBER),
    ALERT=struct(
        number=NUMBER,
        addresses=choice(named=struct(name=fixed(32)), listed=struct(addresses=many(ADDRESS))),
        armed=BYTES,
        since=NUMBER,
        first=NUMBER,
        interval_ms=optional(NUMBER),
    ),
)
FROM_RELAY = choice(
    EVENT=struct(number=NUMBER, event=ENVELOPE),
    IDS=struct(number=NUMBER, ids=many(ID)),
    OPENED=struct(number=NUMBER, incarnation=fixed(8), offset=NUMBER),
    REACHED=struct(number=NUMBER, offset=NUMBER),
    SKIPPED=struct(number=NUMBER, offset=NUMBER),
    END=struct(number=NUMBER, rest=optional(choice(offset=struct(offset=NUMBER), date=DATED))),
    SYNCED=struct(number=NUMBER, offset=NUMBER),
    REFUSED=struct(number=NUMBER, reason=TEXT),
    WANTED=struct(name=fixed(32)),
    NEWS=struct(number=NUMBER, offset=NUMBER, places=many(NUMBER)),
)


def record(kind, number, **fields):
    return SimpleNamespace(kind=kind, number=number, **fields)


def decode(direction, message):
    r, records = wire.Reader(message), []
    try:
        while r.at < len(message) or not records:
            records.append(direction.read(r))
    except (IndexError, UnicodeError) as error:
        raise Malformed(message[:200].hex()) from error
    if r.at > len(message):
        raise Malformed(message[:200].hex())
    return records


def copies(message):
    """The events in a message of copies, or None if it is a message of records."""
    return decode(ENVELOPE, message[1:]) if message[:1] == COPIES else None


def message_of_copies(events):
    return COPIES + encode(ENVELOPE, events)


def encode(direction, records):
    return b"".join(map(direction.write, records))


def short(event):
    return event["id"][:ID_DIGITS]


def addresses(event):
    return [tag[1] for tag in event["tags"] if tag[0] == "z"]


def first_page(address, limit):
    """A request for the ids of the newest envelopes at an address, by date."""
    return record(
        "LIST",
        0,
        priority=0,
        form=SimpleNamespace(whole_below=0, signatures=False),
        limit=limit,
        range=SimpleNamespace(kind="date", after=None),
        filter=SimpleNamespace(addresses=[address], authors=[], write_keys=[], since=0, until=None),
    )
