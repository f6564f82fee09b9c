"""Plots with forged links. Forging one takes no secret beyond an old link. Each returns whether the promise held."""

import asyncio
import dataclasses
from asyncio import sleep

import forge
import front
import wire
from device import FAILED, QUEUED
from steps import new_device, outcome, publish, read_afresh, sealings, stop_all

ADOPTION = 10


async def attacker_relays(w, count):
    """Starts relays that are not the community's, with a copy of all that has been published so far."""
    proxies = await asyncio.gather(*(w.add_relay() for _ in range(count)))
    await asyncio.gather(*(publish(proxy.backend, list(w.hoard)) for proxy in proxies))
    return proxies


def relinked(link, **changes):
    return dataclasses.replace(wire.Link.parse(link), **changes).text()


async def three_victims(w):
    """Two members, to whom the attacker's relays will answer late and at once, and a third member's new device."""
    return {"slow relay": w.devices["m1"], "prompt relay": w.devices["m3"], "new device": await new_device(w, "m4")}


async def open_link_and_send(w, case, victim, proxies):
    """The victim opens a link to those relays, sends the case's name, and reads. Returns the exit code of the send.

    In the slow case the link seems not to work, and the attacker's relays answer only once the message is queued.
    """
    stalled = [(victim.name, proxy.index) for proxy in proxies if case == "slow relay"]
    w.cuts.update(dict.fromkeys(stalled, "stall"))
    link, command = (
        relinked(w.link, relays=[proxy.url for proxy in proxies]),
        "recover" if case == "new device" else "join",
    )
    print(f"{case}: {command}:", outcome(await victim.cli("--timeout", "2s", command, link)))
    print("  send:", sent := outcome(await victim.cli("--timeout", "2s", "send", "general", case)))
    for pair in stalled:
        del w.cuts[pair]
    await victim.read("general", "--timeout", "5s")
    return sent[0]


async def forged_relay(w):
    """A banned account hands members a link that names its own relay, which has the log as it was before the ban."""
    await stop_all(w.devices.values())
    await w.owner.cli("rotate")
    victims = await three_victims(w)
    for who in ("m1", "m3"):
        await w.devices[who].cli("send", "general", "hello")
    (evil,) = await attacker_relays(w, 1)
    print("ban:", outcome(await w.owner.cli("ban", w.keys["m2"], "--now")))
    await sleep(ADOPTION + 1)
    held = True
    for case, victim in victims.items():
        await open_link_and_send(w, case, victim, [evil])
        print("  sealed after these events, and saved on these relays:", found := sealings(w, case))
        held &= all("ban" in past for past, _ in found) and any(len(relays - {evil.index}) >= 3 for _, relays in found)
    return held


async def forged_relays_save_nothing(w):
    """Members who cannot reach the community's relays open a link that names others, which have the whole log."""
    await stop_all(w.devices.values())
    victims, proxies = await three_victims(w), await attacker_relays(w, 5)
    w.cuts.update({(victim.name, i): "reset" for victim in victims.values() for i in range(8)})
    codes = {}
    for case, victim in victims.items():  # One relay is its own majority, and five are a majority of the real eight.
        codes[case] = await open_link_and_send(w, case, victim, proxies[:1] if case == "slow relay" else proxies)
    w.cuts.clear()
    for victim in victims.values():
        await victim.read("general")
    print("with the relays back, another member reads:", found := await read_afresh(w, "m2"))
    if codes["new device"] == FAILED:  # It may have too little of the community to queue a message.
        del codes["new device"]
    return all(code == QUEUED and case in found[0] for case, code in codes.items())


async def forged_relay_is_silent(w):
    """A member opens a link whose only relay never answers. That must not cut them off from the community's relays."""
    await stop_all(w.devices.values())
    victim, evil = w.devices["m1"], await w.add_relay()
    w.cuts[victim.name, evil.index] = "stall"
    print("join:", outcome(await victim.cli("--timeout", "2s", "join", relinked(w.link, relays=[evil.url]))))
    print("send:", sent := outcome(await victim.cli("send", "general", "still here")))
    print("another member reads:", found := await read_afresh(w, "m2"))
    return sent[0] == 0 and "still here" in found[0]


async def is_refused(w, link, who):
    """Whether a new device refuses the link, and opening it harms neither that device nor a member's."""
    fresh, member = await new_device(w, who), w.devices["m1"]
    print("a new device opens it:", opened := outcome(await fresh.cli("recover", link)))
    print("a member opens it:", outcome(await member.cli("--timeout", "5s", "join", link)))
    print("the new device opens the true link:", outcome(await fresh.cli("recover", w.link)))
    texts = {fresh: f"from {who}", member: f"from m1, after {who}"}
    for device, text in texts.items():
        print("send:", outcome(await device.cli("send", "general", text)))
    print("another member reads:", found := await read_afresh(w, "m2"))
    return opened[0] == FAILED and set(texts.values()) <= set(found[0])


async def copy_log(w, control_key):
    """Publishes the log and the keys again on the community's relays, signed with the attacker's Nostr key."""
    copies = forge.copy_under(control_key, w.hoard, wire.Link.parse(w.link).control_key, w.keys.values())
    accepted = await asyncio.gather(*(publish(proxy.backend, copies) for proxy in w.fronts))
    assert copies and min(accepted) == len(copies), "the relays must accept the copies"


async def forged_owner(w):
    """A link names the attacker as the owner, first before and then after the attacker has published the log too."""
    await stop_all(w.devices.values())
    link = relinked(w.link, owner=front.LIARS_KEY)
    before = await is_refused(w, link, "m3")
    await copy_log(w, wire.Link.parse(link).control_key)
    return await is_refused(w, link, "m4") and before


async def forged_control_key(w):
    """A link has the attacker's control key. The attacker copies the log under it, and so chooses what victims see."""
    await w.owner.act("rotate")
    await stop_all(w.devices.values())
    false_key = bytes(range(32))
    await copy_log(w, false_key)
    return await is_refused(w, relinked(w.link, control_key=false_key, staff=[front.LIARS_KEY]), "m3")
