"""Plots in which an outsider floods honest relays. Each returns whether the promise held.

With our relays, a stranger or an account locked out over 15 s ago makes a member download at most 1 KB/s more, and
hides nothing. A reader may first take a fixed amount of junk, by which it notices the flood.
"""

import asyncio
import json
import signal
from asyncio import sleep

import feeds
import forge
import front
import wire
import ws
from check import ADOPTION
from steps import PATIENCE, new_device, newest_rotation, publish, query, send_and_save, shown_live, stop_all

MOST_EXTRA = 1024  # Bytes a second.
MOST_AT_FIRST = 1_000_000  # Bytes, from all eight relays, before a reader has noticed the flood.
CALM, NOTICING, FLOODED = 10, 15, 20  # Seconds for which the download is measured in each phase.
WRITE_KEY_CLOSES = 17  # Seconds after a rotation: the 15 that are promised, and the one more that a relay may take.
JUNK_BYTES, JUNK_INTERVAL = 2000, 0.2  # Each address gets 10 KB a second, on each relay.
HEAP, ADDRESSES_EACH = 600, 16  # A heap is more than a page, and each of its envelopes has many addresses.
EVENTS_MISSED = 20  # More than a returning client is sent unasked, so it must look for their parents.


def addresses_read_by(w, device):
    """All that the device listens to, as any relay's operator can see."""
    links = [link for proxy in w.fronts for link in proxy.links if link.device == device]
    return sorted({a for link in links for feed in link.feeds.open_feeds() for a in feed.filter.addresses})


async def flood(w, device, secrets):
    """Publishes on all eight relays, at whatever addresses the device reads, until it is cancelled."""
    addresses = set()
    while True:
        addresses.update(addresses_read_by(w, device))
        junk = [forge.junk([a], JUNK_BYTES, w.noise.choice(secrets)) for a in addresses]
        frames = [front.dump(["EVENT", event]) for event in junk]
        await asyncio.gather(sleep(JUNK_INTERVAL), *(offer(w, proxy.backend, frames) for proxy in w.fronts))


async def offer(w, url, frames):
    try:
        relay = await ws.connect(url)
        for frame in frames:
            relay.send(frame)
        answers = [json.loads(await relay.receive()) for _ in frames]
        relay.close()
    except ws.GONE:
        return  # The plot is wiping this relay.
    assert all(answer[2] for answer in answers), f"the relay must accept the junk: {answers}"
    w.polluted += len(frames)


async def everywhere(w, events):
    for proxy in w.fronts:
        assert await publish(proxy.backend, events) == len(events), "the relays must accept these"


async def download(w, device, seconds):
    """The bytes a second that the device downloads, apart from the content of one copy of each real mark.

    A member reads up to 30 KB of marks at a random moment after a relay has connected, flood or no flood. Counted, they
    would be blamed on the flood in some runs, and would raise the calm rate that excuses it in others.
    """
    began, w.taps[device] = w.now(), []
    await sleep(seconds)
    messages, took = w.taps.pop(device), w.now() - began
    records = b"".join(message for message in messages if isinstance(message, bytes))
    marks = [mark for mark in wire.marks(w.hoard, w.link) if mark in records]
    return (sum(map(len, messages)) - sum(map(len, marks))) / took


async def newcomer_reads(w, who):
    """What a new device reads, with its exit code, and the bytes that it downloads for that."""
    device = await new_device(w, who)
    await device.cli("recover", w.address)
    code, posts, _ = await device.read("general")
    return code, [post["text"] for post in posts], w.downloaded[device.name]


async def costs_little_and_hides_nothing(w, secrets, meanwhile=None):
    """Floods all that m1 reads. `meanwhile` happens once the flood is on, before the download is measured."""
    reader, texts = w.devices["m1"], ["before", "during", "after a rotation"]
    await send_and_save(w, w.devices["m3"], texts[0])
    await w.devices["m4"].stop(signal.SIGTERM)
    *_, calm_start = await newcomer_reads(w, "m5")
    calm = await download(w, "m1", CALM)
    attack = w.task(flood(w, "m1", secrets))
    at_first = (await download(w, "m1", NOTICING) - calm) * NOTICING
    if meanwhile:
        await meanwhile()
    extra = await download(w, "m1", FLOODED) - calm
    print(f"junk: {w.polluted * JUNK_BYTES / 8e6:.1f} MB on each relay. In calm a member downloads {calm:.0f} B/s")
    print(f"the flood costs {at_first:.0f} B in its first {NOTICING} s, and then {extra:.0f} B/s")

    await send_and_save(w, w.devices["m3"], texts[1])
    epoch = reader.last["epoch"]
    await w.owner.act("rotate")
    adopted = await w.until(lambda: reader.last["epoch"] != epoch and not reader.last["hold"], ADOPTION)
    assert await w.until(lambda: w.devices["m3"].last["epoch"] != epoch, PATIENCE), "the sender must rotate too"
    await send_and_save(w, w.devices["m3"], texts[2])
    await w.until(lambda: len(shown_live(w, "m1")) >= len(texts), PATIENCE)
    print("the member adopted a rotation in time:", adopted, "and was shown:", live := shown_live(w, "m1"))

    before = w.downloaded["m4"]
    code, posts, warnings = await w.devices["m4"].read("general")
    returner = code, [post["text"] for post in posts], w.downloaded["m4"] - before
    print("a member who was away (exit code, posts, bytes):", returner, repr(warnings))
    print("a new device:", newcomer := await newcomer_reads(w, "m5"), f"where calm took {calm_start} bytes")
    attack.cancel()
    whole = live == texts and returner[:2] == newcomer[:2] == (0, texts)
    once = max(at_first, returner[2] - calm_start, newcomer[2] - calm_start)
    return adopted and whole and extra <= MOST_EXTRA and once <= MOST_AT_FIRST


def write_secrets(w):
    """The secrets of the write keys of all epochs so far, oldest first."""
    events, _ = wire.read(w.hoard, w.link, w.identities())
    genesis = next(e for e in events.values() if e.kind == "genesis")
    epochs = [e for e in events.values() if e.kind in ("genesis", "rotate")]
    return [wire.write_secret(wire.epoch_secret(epoch, genesis, w.identities())) for epoch in epochs]


async def write_secrets_of_the_banned(w):
    """Bans m2, and waits until its write keys are closed. Returns the secrets of those."""
    secrets = write_secrets(w)
    assert (await w.owner.cli("ban", w.keys["m2"], "--now"))[1]["locked_out"], "the account must be locked out"
    await sleep(WRITE_KEY_CLOSES)
    return secrets


async def stranger_floods(w):
    """A stranger floods every address that a member reads, with no write key and with one of their own."""
    return await costs_little_and_hides_nothing(w, [None, 7])


async def banned_floods(w):
    """A banned member floods them under the write keys that it had."""
    await w.owner.act("rotate")
    return await costs_little_and_hides_nothing(w, await write_secrets_of_the_banned(w))


async def banned_floods_refilled(w):
    """The same, and a relay loses its disk and is refilled. There the flood comes before the rotation that closes it."""
    await w.owner.act("rotate")
    secrets = await write_secrets_of_the_banned(w)
    rotation = {"ids": [newest_rotation(w)["id"]]}

    async def refill():
        await w.wipe_relay(0)
        for _ in range(2 * PATIENCE):
            if await query(w.fronts[0].backend, rotation):
                return await sleep(WRITE_KEY_CLOSES)
            await sleep(1)
        raise AssertionError("the relay was not refilled")

    return await costs_little_and_hides_nothing(w, secrets, refill)


async def stranger_heaps(w):
    """A stranger leaves a heap of junk at every address that was ever used: the log's, the keys' and the channels'.

    A member who was away meanwhile and a new device must read everything, and the returner must use the new key.
    """
    await w.devices["m4"].stop(signal.SIGTERM)
    await send_and_save(w, w.devices["m3"], "before")
    assert (await w.owner.cli("ban", w.keys["m2"]))[1]["locked_out"], "the account must be locked out"
    for _ in range(EVENTS_MISSED):
        await w.owner.act("createInvite", needsApproval=False, withholdsHistory=False)
    await send_and_save(w, w.devices["m3"], "after")
    *_, calm_start = await newcomer_reads(w, "m5")
    await stop_all(w.devices.values())
    addresses = sorted({address for event in w.hoard for address in feeds.addresses(event)})
    groups = [addresses[at : at + ADDRESSES_EACH] for at in range(0, len(addresses), ADDRESSES_EACH)]
    junk = [forge.junk(group, JUNK_BYTES) for group in groups for _ in range(HEAP)]
    await everywhere(w, junk)
    print(f"junk: {len(junk) * JUNK_BYTES / 1e6:.1f} MB on each relay, at {len(addresses)} addresses")

    before = w.downloaded["m4"]
    sent = await w.devices["m4"].cli("send", "general", "I am back", "--timeout", f"{PATIENCE}s")
    print("a member who was away sends:", sent, "and downloads", returner := w.downloaded["m4"] - before)
    print("a new device:", newcomer := await newcomer_reads(w, "m5"), f"where calm took {calm_start} bytes")
    print("the banned member reads:", banned := [post["text"] for post in (await w.devices["m2"].read("general"))[1]])
    whole = sent[0] == 0 and newcomer[:2] == (0, ["before", "after", "I am back"]) and banned == ["before"]
    return whole and max(returner, newcomer[2]) - calm_start <= MOST_AT_FIRST


async def closed_early(w):
    """A rotation reaches only a liar, who uses its address to close the current write key, and passes it on much later.

    What was said meanwhile is late on every relay. A banned member's junk under that key must not hide it.
    """
    texts = ["in time", "saved on all eight"]
    await stop_all(device for device in w.devices.values() if device.who not in ("olive", "m3"))
    await send_and_save(w, w.devices["m3"], texts[0])
    channel = feeds.addresses(w.hoard[-1])
    for proxy in w.fronts:
        proxy.lie(["ignore_rotations"])
    w.task(w.owner.act("rotate"))
    assert await w.until(lambda: newest_rotation(w), PATIENCE), "the owner must sign a rotation"
    await w.owner.stop()
    for proxy in w.fronts:
        proxy.lie([])
    rotation = newest_rotation(w)
    await everywhere(w, [forge.junk(feeds.addresses(rotation))])
    await sleep(WRITE_KEY_CLOSES)
    await send_and_save(w, w.devices["m3"], texts[1])
    await sleep(1)
    await w.devices["m3"].stop(signal.SIGTERM)
    await everywhere(w, [rotation])
    await w.owner.start()
    first_key, *_ = await write_secrets_of_the_banned(w)
    await everywhere(w, [forge.junk(channel, JUNK_BYTES, first_key) for _ in range(HEAP)])
    print("a new device (exit code, posts, bytes):", found := await newcomer_reads(w, "m5"))
    return found[:2] == (0, texts)


async def heap_on_the_only_holders(w):
    """A message is saved on three relays alone, which then miss a ban. So the banned member's junk is in time there."""
    holders = range(3)
    for i in range(3, 8):
        w.fronts[i].lie(["discard"])
    await send_and_save(w, w.devices["m3"], "on three relays")
    channel, (key,) = feeds.addresses(w.hoard[-1]), write_secrets(w)
    await stop_all(w.devices.values())
    for i in range(3, 8):
        w.fronts[i].lie([])
    for i in holders:
        w.relays[i].kill()
    print("ban:", (await w.owner.cli("ban", w.keys["m2"]))[1])
    await sleep(WRITE_KEY_CLOSES)
    await asyncio.gather(*map(w.start_relay, holders))
    await everywhere(w, [forge.junk(channel, JUNK_BYTES, key) for _ in range(HEAP)])
    print("a new device (exit code, posts, bytes):", found := await newcomer_reads(w, "m5"))
    return found[1] == ["on three relays"]


async def heap_in_one_second(w):
    """No relay has feeds, and one second holds more than a page of junk that no filter can split.

    That must not hide a message from an earlier second.
    """
    await send_and_save(w, w.devices["m3"], "earlier")
    channel, (key,) = feeds.addresses(w.hoard[-1]), write_secrets(w)
    await sleep(2)
    await stop_all(w.devices.values())
    for proxy in w.fronts:
        proxy.stock = True
    junk = [forge.junk(channel, JUNK_BYTES) for _ in range(HEAP)]
    await everywhere(w, [front.signed(event, key, created_at=junk[0]["created_at"]) for event in junk])
    print("a new device (exit code, posts, bytes):", found := await newcomer_reads(w, "m5"))
    return found[1] == ["earlier"]
