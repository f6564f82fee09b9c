"""Plots in which some relays missed a removal, and must be given it. Each returns whether the promise held."""

import asyncio
import signal
from asyncio import sleep

import feeds
import forge
import wire
from steps import PATIENCE, publish, query, stop_all

PASSING_ON = 25  # Seconds for which one device is online to pass a rotation on.


async def missed_by_two(w, online, command, rotation_planted=False):
    """Two honest relays miss a removal, and a stranger fills its addresses there. One device is then online for a while.

    Afterwards m1 reaches only those two and the liars. Returns the epoch that the removal made.
    """
    honest = [i for i in range(8) if i not in w.liars]
    missed, before = [w.fronts[i] for i in honest[:2]], len(w.hoard)
    await stop_all(w.devices.values())
    for i in w.liars:
        w.fronts[i].lie(["discard"])
    for i in honest[:2]:
        w.relays[i].kill()
    print("removal:", removal := (await w.owner.cli(*command))[1])
    real = w.hoard[before:]
    await asyncio.gather(*map(w.start_relay, honest[:2]))
    junk = [forge.junk(feeds.addresses(event)) for event in real]
    for proxy in missed:
        assert await publish(proxy.backend, junk) == len(junk), "the relays must accept the junk"
    for i in honest[:2] + w.liars if rotation_planted else ():
        assert await publish(w.fronts[i].backend, real[-1:]) == 1, "the relays must accept the rotation"
    await online.start()
    await sleep(PASSING_ON)
    print("lockout:", (await online.call("lockout"))["result"])
    await online.stop(signal.SIGTERM)
    held = [len(await query(proxy.backend, {"ids": [event["id"] for event in real]})) for proxy in missed]
    print(f"of the removal's {len(real)} envelopes, the two relays hold:", held)
    w.cuts.update({("m1", i): "reset" for i in honest[2:]})
    for i in w.liars:
        w.fronts[i].lie([])
    return removal["epoch"]


async def ban_missed_by_two(w, online, rotation_planted=False):
    """The removal is a ban. Nothing may then be sent under the key that the banned member holds."""
    await missed_by_two(w, online, ("ban", "m2"), rotation_planted)
    sent = await w.devices["m1"].cli("send", "general", "behind their back", "--timeout", f"{PATIENCE}s")
    print("send:", sent)
    code, posts, warnings = await w.devices["m2"].read("general")
    print("the banned member reads:", texts := [post["text"] for post in posts], repr(warnings))
    return sent[0] == 0 and not texts


async def ban_passed_on_by_owner(w):
    """The device that is online is the owner's, who signed the ban."""
    return await ban_missed_by_two(w, w.owner)


async def ban_passed_on_by_member(w):
    """The device that is online is a plain member's, who has only just learnt of the ban."""
    return await ban_missed_by_two(w, w.devices["m3"])


async def rotation_planted_on_owner(w):
    """The liars keep the rotation alone, and give it to the two relays, so all eight show it. The owner is online."""
    return await ban_missed_by_two(w, w.owner, rotation_planted=True)


async def rotation_planted_on_member(w):
    """The same, with only a plain member online."""
    return await ban_missed_by_two(w, w.devices["m3"], rotation_planted=True)


async def channel_removal_passed_on_by_member(w):
    """The removal is from a private channel, and only one of that channel's members is online."""
    await w.owner.cli("channel", "create", "secret", "--private")
    await w.owner.cli("channel", "add", "secret", "m1", "m2", "m3")
    assert await w.until(lambda: all(len(w.devices[who].following) == 3 for who in ("m1", "m2", "m3")), PATIENCE)
    assert (await w.devices["m1"].cli("send", "secret", "before"))[0] == 0, "the sender must have the channel's key"
    epoch = await missed_by_two(w, w.devices["m3"], ("channel", "remove", "secret", "m2"))
    before = len(w.hoard)
    sent = await w.devices["m1"].cli("send", "secret", "behind their back", "--timeout", f"{PATIENCE}s")
    control_key = wire.Link.parse(w.link).control_key
    used = {wire.channel_epoch(event, control_key) for event in w.hoard[before:] if len(feeds.addresses(event)) == 1}
    print("send:", sent, "under the channel's epochs", used)
    return sent[0] == 0 and used == {epoch[:24]}
