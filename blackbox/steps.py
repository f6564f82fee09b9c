"""Steps that several plots share. Here and in the plots, `w` is the `world.World`."""

import asyncio
import contextlib
import json
import signal

import feeds
import front
import wire
import ws
from device import Device

BATCH = 500  # Events sent on one connection, which keeps within the relay's default rate limit.
PAGE = 512  # The most that one LIST may ask for.
PATIENCE = 30  # Seconds to wait for something that must happen.


async def new_device(w, who):
    """A new home that holds only the identity key."""
    device = Device(w, f"{who}-{len(w.owners)}", who)
    await device.init()
    return device


async def read_afresh(w, who, channel="general"):
    """What a new home with only the identity key reads, and its warnings."""
    device = await new_device(w, who)
    await device.cli("recover", w.address)
    _, posts, warnings = await device.read(channel)
    return [post["text"] for post in posts], warnings


async def send(device, text, channel="general"):
    """Sends through the app. Returns a function that lists what the app has reported about the message so far."""
    name = (await device.call("send", channel=device.world.channels[channel], text=text))["result"]
    return lambda: [
        {k: l[k] for k in ("t", "state", "acks", "reason") if k in l}
        for l in device.world.record
        if l["kind"] == "delivery" and l["id"] == name
    ]


def shown_live(w, device):
    """The texts that the app of the device with this name has pushed as new."""
    return [post["text"] for l in w.record if l["kind"] == "shown" and l["dev"] == device for post in l["posts"]]


async def send_and_save(w, device, text):
    told = await send(device, text)
    assert await w.until(lambda: any(l["state"] == "saved" for l in told()), PATIENCE), f"{text} was not saved"


def newest_rotation(w):
    """The envelope of the rotation that was published last."""
    return next(filter(w.is_rotation, reversed(w.hoard)), None)


def sealings(w, text):
    """For each envelope with that text: the control events before its epoch, and the relays that acknowledged it."""
    events, held = wire.read(w.hoard, w.link, w.identities())
    fold = wire.Fold(events)
    return [
        (
            {events[i].kind for i in fold.past[inside["epoch"]]},
            {l["relay"] for l in w.record if l["kind"] == "ack" and l["id"] == name},
        )
        for name, inside in held.items()
        if inside.get("text") == text
    ]


async def page(device):
    """The app's newest page of #general, fetched from the relays."""
    found = (
        await device.call("posts", channel=device.world.channels["general"], anchor="newest", limit=100, fetch=True)
    )["result"]
    return {**found, "posts": [post["text"] for post in found["posts"]]}


def outcome(answer):
    """A command's exit code and warnings, without its result."""
    return answer[0], answer[2]


async def stop_all(devices):
    await asyncio.gather(*(device.stop(signal.SIGTERM) for device in devices))


async def next_ok(relay):
    """A relay that has watches also sends notices."""
    while (frame := json.loads(await relay.receive()))[0] == "NOTICE":
        pass
    return frame


async def publish(url, events):
    """Publishes straight to a relay, as anyone may. Returns how many events it accepted."""

    async def batch(events):
        relay = await ws.connect(url)
        for event in events:
            relay.send(front.dump(["EVENT", event]))
        accepted = sum([(await next_ok(relay))[2] for _ in events])
        relay.close()
        return accepted

    return sum(await asyncio.gather(*(batch(events[at : at + BATCH]) for at in range(0, len(events), BATCH))))


async def query(url, wanted):
    """The events that a relay holds for one filter."""
    relay, events = await ws.connect(url), []
    relay.send(front.dump(["REQ", "q", wanted]))
    while (frame := json.loads(await relay.receive()))[0] == "EVENT":
        events.append(frame[2])
    relay.close()
    return events


async def first_page(url, address):
    """The short ids on the first page that a relay lists for an address."""
    relay, records = await ws.connect(url), []
    relay.send(feeds.encode(feeds.FROM_CLIENT, [feeds.first_page(address, PAGE)]))
    while not records or records[-1].kind == "IDS":
        records += feeds.decode(feeds.FROM_RELAY, await relay.receive())
    relay.close()
    return [name for record in records[:-1] for name in record.ids]


@contextlib.asynccontextmanager
async def two_honest_relays_down(w):
    """Stops every device, and has the liars discard from now on. Gives the honest relays, of which the first two are down."""
    honest = [i for i in range(8) if i not in w.liars]
    await stop_all(w.devices.values())
    for i in w.liars:
        w.fronts[i].lie(["discard"])
    for i in honest[:2]:
        w.relays[i].kill()
    yield honest
    await asyncio.gather(*map(w.start_relay, honest[:2]))
