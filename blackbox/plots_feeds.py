"""Plots about positions, skips and the other things that feeds add. Each returns whether the promise held."""

import asyncio
import os
import shutil
from asyncio import sleep

import check
import front
import world
from steps import PATIENCE, send_and_save, shown_live, stop_all

SHORTEST_ROUND = 2  # Seconds for which each lie is told, at least.


async def every_lie(w):
    """The liars tell each lie in turn, until it has touched real traffic. Every promise must hold."""
    tail = await w.tail("m1")
    chat = w.task(w.chat())
    victims = [proxy for proxy in w.fronts if proxy.index not in w.liars][:2]
    w.log("phase", name="faults")
    for turn, at in enumerate(range(0, len(front.LIES), len(w.liars))):
        lies = dict(zip(w.liars, front.LIES[at:]))
        for i, lie in lies.items():
            w.fronts[i].lie([lie])
        began = w.now()
        wanted = {(lie, "feeds" if lie in front.READING_LIES + front.FEED_LIES else "nostr") for lie in lies.values()}
        # A rotation opens new feeds and a command connects, lists and fetches.
        jobs = asyncio.gather(
            w.owner.act("ban", "m2") if turn == 1 else w.owner.act("rotate"), w.devices["m7"].read("general")
        )
        while wanted - w.told.keys() or not jobs.done() or w.now() - began < SHORTEST_ROUND:
            assert w.now() - began < 2 * PATIENCE, f"these lies touched nothing: {wanted - w.told.keys()}"
            await w.volunteer(victims)
    await w.conclude(chat, tail)
    return not check.report([*w.record, w.summary()])


async def polled_relays(w):
    """No relay has feeds, and chat is busy until a reader polls some with NIP-77. Every promise must hold.

    Messages then go only to the relays that this reader polls, and three of the relays lie in their polls.
    """
    await stop_all(w.devices.values())
    for proxy in w.fronts:
        proxy.stock = True
    await asyncio.gather(*(device.start() for device in w.devices.values()))
    assert await w.until(lambda: all(len(d.following) == 2 for d in w.devices.values()), PATIENCE)
    tail = await w.tail("m1")
    chat = w.task(w.chat())
    w.log("phase", name="faults")

    def polled():
        return {proxy.index for proxy in w.fronts for link in proxy.links if link.device == "m1" and link.polled}

    assert await w.until(lambda: len(polled()) == 5, 4 * PATIENCE), f"the reader must poll five relays: {polled()}"
    for i, lie in zip(w.liars, front.POLL_LIES):
        w.fronts[i].lie([lie])
    print("the reader polls", polled(), "and the liars are", w.liars)
    await w.cut([(who, i) for who in ("m3", "m4", "m5") for i in set(range(8)) - polled()], "reset", 20)
    await w.conclude(chat, tail)
    return not check.report([*w.record, w.summary()])


async def skipped_everywhere(w):
    """Every relay skips some messages and a ban, and says so, as a busy relay may. Readers must list the gaps."""
    for proxy in w.fronts:
        proxy.lie(["skip"])
    texts = [f"skipped {n}" for n in range(3)]
    for text in texts:
        await send_and_save(w, w.devices["m3"], text)
    shown = await w.until(lambda: sorted(shown_live(w, "m1")) == texts, PATIENCE)
    print("shown live:", shown_live(w, "m1"), "\nban:", await w.owner.act("ban", "m2"))
    epoch = w.devices["m1"].last["epoch"]
    banned = await w.until(lambda: w.devices["m2"].state["membership"] == "banned", PATIENCE)
    adopted = await w.until(lambda: epoch != w.devices["m1"].last["epoch"] == w.owner.last["epoch"], PATIENCE)
    print("the banned member knows:", banned, "and the reader has the new epoch:", adopted)
    return shown and banned and adopted


async def relays_restored(w):
    """Every relay goes back to a backup, so that a reader's positions lie beyond the offset of the next message."""
    sender, folders = w.devices["m3"], [os.path.join(w.dir, f"relay{i}") for i in range(8)]

    async def restart_relays(meanwhile):
        for relay in w.relays.values():
            relay.kill()
        await asyncio.gather(*(relay.wait() for relay in w.relays.values()))
        for folder in folders:
            await asyncio.to_thread(meanwhile, folder)
        await asyncio.gather(*map(w.start_relay, range(8)))

    await restart_relays(lambda folder: shutil.copytree(folder, folder + ".old"))
    lost = [f"lost {n}" for n in range(30)]
    await asyncio.gather(*(send_and_save(w, sender, text) for text in lost))
    assert await w.until(lambda: len(shown_live(w, "m1")) == len(lost), PATIENCE), "the reader must see those first"
    await sleep(2)
    w.cuts.update({("m1", i): "reset" for i in range(8)})
    await restart_relays(lambda folder: world.roll_back(folder, folder + ".old"))
    await send_and_save(w, sender, "after the restore")
    await sleep(2)
    w.cuts.clear()
    await w.until(lambda: "after the restore" in shown_live(w, "m1"), 2 * PATIENCE)
    print("the reader was then shown:", since := shown_live(w, "m1")[len(lost) :])
    return since == ["after the restore"]
