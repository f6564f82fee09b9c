"""Plots in which some relays missed a removal, and must be given it. Each returns whether the promise held."""

import signal
from asyncio import sleep

import feeds
import forge
import wire
from check import ADOPTION
from device import QUEUED
from steps import PATIENCE, newest_rotation, publish, query, two_honest_relays_down

PASSING_ON = 25  # Seconds for which one device is online to pass a rotation on.


async def missed_by_two(w, online, remove, rotation_planted=False):
    """Two honest relays miss a removal, and a stranger fills its addresses there. One device is then online for a while.

    Afterwards m1 reaches only those two and the liars. Returns the epoch that the removal made.
    """
    before = len(w.hoard)
    async with two_honest_relays_down(w) as honest:
        print("removal:", removal := (await remove())[1])
    missed, real = [w.fronts[i] for i in honest[:2]], w.hoard[before:]
    junk = [forge.junk(feeds.addresses(event)) for event in real]
    for proxy in missed:
        assert await publish(proxy.backend, junk) == len(junk), "the relays must accept the junk"
    for i in honest[:2] + w.liars if rotation_planted else ():
        assert await publish(w.fronts[i].backend, [newest_rotation(w)]) == 1, "the relays must accept the rotation"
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


async def ban_missed_by_two(w, online, rotation_planted=False, ban=None, may_queue=False):
    """The removal is a ban. Nothing may then be sent under the key that the banned member holds."""
    await missed_by_two(w, online, ban or (lambda: w.owner.cli("ban", w.keys["m2"])), rotation_planted)
    return await sends_safely(w, may_queue)


async def sends_safely(w, may_queue):
    """Whether m1's message stays hidden from the banned m2, and reaches m3. If it may be queued, m1 is then reconnected."""
    sender, text = w.devices["m1"], "behind their back"
    print("send:", sent := await sender.cli("send", "general", text, "--timeout", f"{PATIENCE}s"))
    if may_queue and sent[0] == QUEUED:
        w.cuts.clear()
        await sender.start()
        await w.until(lambda: any(l["kind"] == "delivery" and l["state"] == "saved" for l in w.record), PATIENCE)
    elif sent[0] != 0:
        return False
    banned, member = [[post["text"] for post in (await w.devices[who].read("general"))[1]] for who in ("m2", "m3")]
    print("the banned member reads:", banned, "and another member:", member)
    return not banned and member == [text]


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
    """The same, with only a plain member online. She need not pass the ban on, so the message may be queued."""
    return await ban_missed_by_two(w, w.devices["m3"], rotation_planted=True, may_queue=True)


async def rotation_planted_by_new_staff(w, online="m4"):
    """The same, but the two relays also miss the appointment of the moderator who bans. That moderator is online."""
    moderator = w.devices["m4"]

    async def appoint_and_ban():
        assert (await w.owner.cli("grant", w.keys["m4"], "moderator"))[0] == 0, "the grant must be saved"
        return await moderator.cli("ban", w.keys["m2"])

    return await ban_missed_by_two(w, w.devices[online], rotation_planted=True, ban=appoint_and_ban, may_queue=True)


async def grant_passed_on_by_member(w):
    """The same, with only a plain member online."""
    return await rotation_planted_by_new_staff(w, "m3")


async def grant_missed_by_two(w):
    """Two honest relays miss only a moderator's appointment, which the liars hide. All five honest relays get her ban."""
    async with two_honest_relays_down(w) as honest:
        assert (await w.owner.cli("grant", w.keys["m4"], "moderator"))[0] == 0, "the grant must be saved"
    print("ban:", (await w.devices["m4"].cli("ban", w.keys["m2"]))[1])
    await sleep(ADOPTION)
    w.cuts.update({("m1", i): "reset" for i in honest[2:]})
    for i in w.liars:
        w.fronts[i].lie([])
    return await sends_safely(w, may_queue=True)


async def channel_removal_passed_on_by_member(w):
    """The removal is from a private channel, and only one of that channel's members is online."""
    await w.owner.cli("channel", "create", "secret", "--private")
    await w.owner.cli("channel", "add", "secret", "m1", "m2", "m3")
    assert await w.until(lambda: all(len(w.devices[who].following) == 3 for who in ("m1", "m2", "m3")), PATIENCE)
    assert (await w.devices["m1"].cli("send", "secret", "before"))[0] == 0, "the sender must have the channel's key"
    epoch = await missed_by_two(w, w.devices["m3"], lambda: w.owner.cli("channel", "remove", "secret", w.keys["m2"]))
    before = len(w.hoard)
    sent = await w.devices["m1"].cli("send", "secret", "behind their back", "--timeout", f"{PATIENCE}s")
    control_key = wire.Link.parse(w.link).control_key
    used = {wire.channel_epoch(event, control_key) for event in w.hoard[before:] if len(feeds.addresses(event)) == 1}
    print("send:", sent, "under the channel's epochs", used)
    return sent[0] == 0 and used == {epoch[:24]}
