"""Plots about creating a community and getting into one. Each returns whether the promise held."""

import asyncio
import re
import socket
from asyncio import sleep

from steps import new_device, outcome, publish, query, send, stop_all
from world import STAFF

PATIENCE = 30  # Seconds to wait for something that must happen.
WATCH = 10  # Seconds to watch for something that must not.


def staff_devices(w):
    return [device for device in w.devices.values() if device.who in STAFF]


def is_member(device):
    return device.state.get("membership") == "member"


async def wait_for_approval(w, devices):
    """Whether they stay out and in the owner's queue, and approving the first then admits that one alone."""
    await w.until(lambda: w.owner.state.get("applicants") == len(devices) or any(map(is_member, devices)), PATIENCE)
    await sleep(WATCH)
    print("they are:", [device.state["membership"] for device in devices])
    print("the owner's queue:", queue := (await w.owner.call("applicants"))["result"])
    if any(map(is_member, devices)) or not all(w.keys[device.who] in str(queue) for device in devices):
        return False
    print("approve:", await w.owner.act("approve", devices[0].who))
    return await w.until(lambda: is_member(devices[0]), PATIENCE) and not any(map(is_member, devices[1:]))


async def ask_to_join(w, names, link):
    """Starts an app for each name, and returns them once each has sent its request."""
    devices = await asyncio.gather(*(w.device(name, name, link) for name in names))

    def asked():
        return set(names) <= {l["dev"] for l in w.record if l["kind"] == "ack"}

    assert await w.until(asked, PATIENCE), "they did not ask to join"
    return devices


async def lockdown_lifted(w):
    """Raiders ask to join during a lockdown, and keep their apps open while it is lifted."""
    print("lockdown:", (await w.owner.cli("lockdown", "on"))[:2])
    await sleep(2)
    raiders = await ask_to_join(w, ["raider0", "raider1", "raider2"], w.link)
    await sleep(3)
    print("lifted:", (await w.owner.cli("lockdown", "off"))[:2])
    await sleep(2)
    honest = await w.device("newcomer", "newcomer", w.link)
    assert await w.until(lambda: is_member(honest), PATIENCE), "someone who asks after the lockdown must be admitted"
    return await wait_for_approval(w, raiders)


async def lockdown_lifted_offline(w):
    """The same as `lockdown_lifted`, but no steward is online until the lockdown is over."""
    await stop_all(staff_devices(w))
    print("lockdown:", (await w.owner.cli("lockdown", "on"))[:2])
    await sleep(2)
    raiders = await ask_to_join(w, ["raider0", "raider1", "raider2"], w.link)
    await sleep(3)
    print("lifted:", (await w.owner.cli("lockdown", "off"))[:2])
    await w.owner.start()
    return await wait_for_approval(w, raiders)


async def invite_expires_meanwhile(w):
    """Somebody asks to join while no steward is online, and the invite expires before one returns."""
    lifetime = 8
    await stop_all(staff_devices(w))
    newcomer = await w.device("newcomer", "newcomer")
    began = w.now()
    link = (await w.owner.cli("invite", "--expires", f"{lifetime}s"))[1]["link"]
    await newcomer.call("join", link=link)

    def asked():
        return any(l["kind"] == "ack" and l["dev"] == "newcomer" for l in w.record)

    assert await w.until(asked, PATIENCE) and w.now() - began < lifetime, "the request must be made in time"
    await sleep(lifetime + 4)
    await w.owner.start()
    return await wait_for_approval(w, [newcomer])


async def deleted_by_former_staff(w):
    """A demoted moderator has the relays delete her envelopes (NIP-09). A new device starts with no staff online."""
    mia = w.devices["mia"]
    print("she bans and rotates:", await mia.act("ban", "m2"), await mia.act("rotate"))
    await sleep(2)
    print("demote:", await w.owner.act("demote", "mia"))
    await sleep(WATCH)
    told = await send(w.devices["m1"], "after the demotion")
    assert await w.until(lambda: any(l["state"] == "saved" for l in told()), PATIENCE), "the message was not saved"
    fingerprint = (await w.owner.call("trust"))["result"]["fingerprint"]
    await stop_all(w.devices.values())

    # A stock relay would delete them at her request. Ours need not, so each is rebuilt without them.
    hers = [event["id"] for event in w.hoard if event["pubkey"] == w.keys["mia"]]
    for proxy in w.fronts:
        proxy.stock = True  # Or it would announce a new store.
        await w.wipe_relay(proxy.index)
        rest = [event for event in w.hoard if event["id"] not in hers]
        assert await publish(proxy.backend, rest) == len(rest), "the relay must keep everything else"
        assert hers and not await query(proxy.backend, {"ids": hers}), "the relay must lack her envelopes"

    device = await new_device(w, "m3")
    print(f"she deleted {len(hers)} envelopes. A new device recovers:", outcome(await device.cli("recover", w.link)))
    print("its fingerprint is right:", agrees := (await device.cli("status"))[1].get("fingerprint") == fingerprint)
    print("it sends:", sent := await device.cli("send", "general", "hello"))
    print("it reads:", read := await device.read("general"))
    return agrees and sent[0] == 0 and "after the demotion" in str(read[1])


async def bad_relay_at_creation(w):
    """One of a new community's three relays is dead, full, or takes only small events. The founder must be told."""
    await stop_all(w.devices.values())
    good = [proxy.url for proxy in w.fronts[:2]]
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))  # Bound but not listening, so connections are refused.
        faults = {
            f"ws://127.0.0.1:{unused.getsockname()[1]}": "reach|connect",
            (await w.add_relay("--max-storage-bytes", "1")).url: "quota",
            (await w.add_relay("--max-event-bytes", "8000")).url: "large|size|bytes|KB",
        }
        founder, held = await new_device(w, "founder"), True
        for url, reason in faults.items():
            print("create:", answer := await founder.cli("create", "Doomed", "--relay", *good, url))
            held &= answer[0] == 1 and url in str(answer[1]) and bool(re.search(reason, str(answer[1])))
        print("communities:", left := (await founder.cli("communities"))[1])
        await founder.start()
        for url, reason in faults.items():
            print("in the app:", answer := await founder.call("create", name="Doomed", relays=[*good, url]))
            held &= url in str(answer.get("error")) and bool(re.search(reason, str(answer.get("error"))))
        await founder.stop()
    print("on good relays:", created := outcome(await founder.cli("create", "Fine", "--relay", *good, w.fronts[2].url)))
    return held and not left and created[0] == 0
