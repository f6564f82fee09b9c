"""Plots in which the owner moves the community, mostly with one relay in reach. Each returns whether the promise held."""

import asyncio
import signal
from asyncio import sleep

from check import ADOPTION
from steps import PATIENCE, new_device, sealings, send, send_and_save, shown_live, stop_all

SURVIVOR, LOST = 0, range(1, 8)
NEW_RELAYS = 5
# More than a reader takes of one removed author before it looks for junk, and than a copier vouches for.
LONG_HISTORY = (150, 4000)


async def destroy(w, relays):
    for i in relays:
        w.relays[i].kill()
    await asyncio.gather(*(w.relays[i].wait() for i in relays))


async def rescue(w):
    """Moves to new relays, and returns their URLs."""
    urls = [proxy.url for proxy in await asyncio.gather(*(w.add_relay() for _ in range(NEW_RELAYS)))]
    assert (await w.owner.cli("relays", "rescue", *urls))[0] != 0, "the owner must be asked to confirm"
    print("rescue:", moved := await w.owner.cli("relays", "rescue", *urls, "--yes"))
    assert moved[0] == 0, "the move must succeed"
    w.address = (await w.owner.cli("address"))[1]["address"]
    return urls


async def follow_move(w, urls, names, seconds=PATIENCE):
    """Whether these running devices come to use exactly those relays, and can send."""

    def left_behind():
        states = {name: w.devices[name].state for name in names}
        return [name for name, s in states.items() if set(s.get("relays", ())) != set(urls) or s["hold"]]

    await w.until(lambda: not left_behind(), seconds)
    print("left behind:", left_behind())
    return not left_behind()


async def reads(w, who):
    """What a new device reads, given the community's new address."""
    device = await new_device(w, who)
    await device.cli("recover", w.address)
    code, posts, warnings = await device.read("general")
    print(who, "reads:", code, texts := [post["text"] for post in posts], repr(warnings))
    return texts


def sealed_after_the_ban(w, *texts):
    """Whether every copy of these messages is under an epoch that has the ban in its past."""
    return all((copies := sealings(w, text)) and all("ban" in past for past, _ in copies) for text in texts)


async def moved_with_one_survivor(w):
    """Seven relays are destroyed. Members follow the move: at once, on their return, or by the new address."""
    await send_and_save(w, w.devices["m3"], "before the ban")
    await stop_all([w.devices["m4"], w.devices["m5"]])
    await w.owner.cli("ban", w.keys["m2"], "--now")
    await send_and_save(w, w.devices["m3"], "before the move")
    await sleep(1)
    await destroy(w, LOST)
    urls = await rescue(w)
    await w.devices["m4"].start()
    if not await follow_move(w, urls, ["m1", "m3", "m4"]):
        return False
    await destroy(w, [SURVIVOR])
    await send_and_save(w, w.devices["m4"], "back by itself")
    print("recover:", (await w.devices["m5"].cli("recover", w.address))[0])
    print("send:", await w.devices["m5"].cli("send", "general", "back by the address"))
    texts = ["before the ban", "before the move", "back by itself", "back by the address"]
    await w.until(lambda: len(shown_live(w, "m1")) >= len(texts), PATIENCE)
    print("a follower was shown:", live := shown_live(w, "m1"))
    return live == texts and await reads(w, "m6") == texts and sealed_after_the_ban(w, *texts[2:])


async def moved_from_a_liar(w):
    """The survivor discarded a ban of which the owner never heard. One member holds it, and must bring it over."""
    await stop_all(device for name, device in w.devices.items() if name not in ("mia", "m1"))
    w.fronts[SURVIVOR].lie(["discard"])
    epoch = w.devices["m1"].last["epoch"]
    print("ban:", (await w.devices["mia"].cli("ban", w.keys["m2"]))[1])
    assert await w.until(lambda: w.devices["m1"].last["epoch"] != epoch, PATIENCE), "the member must learn of the ban"
    await sleep(1)
    await stop_all(w.devices.values())
    await destroy(w, LOST)
    w.fronts[SURVIVOR].lie([])
    urls = await rescue(w)
    await asyncio.gather(w.devices["m1"].start(), w.owner.start())
    if not await follow_move(w, urls, ["m1"]):
        return False
    await sleep(ADOPTION)
    await w.devices["m1"].stop(signal.SIGTERM)
    print("send:", await w.devices["m3"].cli("send", "general", "after the move", "--timeout", f"{PATIENCE}s"))
    return await reads(w, "m4") == ["after the move"] and sealed_after_the_ban(w, "after the move")


async def moved_while_cut_off(w):
    """The seven were only out of the owner's reach, and everyone else goes on there. Nothing of either side is lost."""
    others = [name for name in w.devices if name != "olive"]
    links = [("olive", i) for i in LOST] + [(name, SURVIVOR) for name in others]
    split = w.task(w.cut(links, "reset", PATIENCE))
    await sleep(1)
    urls = await rescue(w)
    print("on the new relays:", await w.owner.cli("send", "general", "on the new side"))
    print("on the old ones:", (await w.devices["mia"].cli("ban", w.keys["m2"]))[1])
    await send_and_save(w, w.devices["m3"], "on the old side")
    await split
    if not await follow_move(w, urls, [name for name in w.devices if name != "m2"], 2 * PATIENCE):
        return False
    await sleep(ADOPTION)
    await send_and_save(w, w.devices["m4"], "together again")
    print("retire:", retired := await w.owner.cli("relays", "retire"))
    await destroy(w, range(8))
    agreed = await w.until(
        lambda: len({d.last["fingerprint"] for d in w.devices.values() if d.who != "m2"}) == 1, ADOPTION
    )
    whole = await reads(w, "m6") == ["on the new side", "on the old side", "together again"]
    return retired[0] == 0 and agreed and whole and sealed_after_the_ban(w, "together again")


async def moved_with_everything(w):
    """An ordinary `relays set`. Once it has reported success the old relays are switched off, and nothing may be lost.

    There is a private channel that the owner is not in, long histories by authors who left, were kicked and were banned,
    a member who talks throughout, and a message whose only honest holder is down when the change begins.
    """
    mia, talker, told = w.devices["mia"], w.devices["m1"], {}
    assert await w.owner.act("grant", "mia", role=w.owner.roles[max(w.owner.roles)])
    await sleep(2)
    assert (await mia.cli("channel", "create", "backroom", "--private"))[0] == 0
    assert (await mia.cli("channel", "add", "backroom", "m1", "m6"))[0] == 0
    assert (await talker.cli("send", "backroom", "in private", "--timeout", f"{PATIENCE}s"))[0] == 0

    def saved():
        return {text for text, report in told.items() if any(line["state"] == "saved" for line in report())}

    count, size = LONG_HISTORY
    for who in ("m2", "m3", "m4"):
        for text in (f"{who} {n} ".ljust(size, "x") for n in range(count)):
            told[text] = await send(w.devices[who], text)
        assert await w.until(lambda: len(saved()) == len(told), 2 * PATIENCE), "the history must be saved"
    await stop_all(w.devices[who] for who in ("mia", "m2", "m3", "m4", "m6"))
    assert (await w.devices["m2"].cli("leave"))[0] == 0
    assert await w.owner.act("kick", "m3") and await w.owner.act("ban", "m4")
    assert (await w.owner.cli("rotate"))[0] == 0

    await w.owner.stop(signal.SIGTERM)
    for i in LOST:
        w.fronts[i].lie(["discard" if i < 3 else "ignore"])
    await send_and_save(w, w.devices["m5"], "on one honest relay")
    await stop_all([w.devices["m5"], talker])
    await destroy(w, [SURVIVOR])
    for i in LOST:
        w.fronts[i].lie([])
    await talker.start()

    is_over = asyncio.Event()

    async def talk():
        while not is_over.is_set():
            text = f"meanwhile {len(told)}"
            told[text] = await send(talker, text)
            await sleep(0.25)

    # The limit makes the copy outlast the time for which an old write key stays open, as any long history would.
    slow = ("--events-per-connection-s", "20", "--burst-events", "30")
    urls = [proxy.url for proxy in await asyncio.gather(*(w.add_relay(*slow) for _ in range(NEW_RELAYS)))]
    talking = w.task(talk())
    print("with a relay down:", moved := await w.owner.cli("relays", "set", *urls))
    await w.start_relay(SURVIVOR)
    if moved[0] != 0:
        assert w.fronts[SURVIVOR].url in moved[2], "the command must say what is owed"
        print("with it back:", moved := await w.owner.cli("relays", "set", *urls))
    assert moved[0] == 0, "with every relay well and a member of each channel online, the change must succeed"
    await destroy(w, range(8))
    is_over.set()
    await talking
    await sleep(ADOPTION)
    w.address = (await w.owner.cli("address"))[1]["address"]
    await talker.stop()

    device, whole = await new_device(w, "m6"), True
    await device.cli("recover", w.address)
    for channel, texts in {"general": saved() | {"on one honest relay"}, "backroom": {"in private"}}.items():
        code, posts, warnings = await device.read(channel, "--timeout", "60s")
        lost = sorted(text[:20] for text in texts - {post["text"] for post in posts})
        print(f"#{channel} exits {code} {warnings!r} and lacks {len(lost)} of {len(texts)}: {lost[::25]}")
        whole &= code == 0 and not lost
    return whole
