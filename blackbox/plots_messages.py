"""Plots in which a saved message was lost or hidden. Each returns whether the promise held."""

import asyncio
import hashlib
import itertools
import signal
import time
from asyncio import sleep

import feeds
import front
from device import INCOMPLETE
from steps import (
    PATIENCE,
    first_page,
    new_device,
    page,
    publish,
    read_afresh,
    send,
    send_and_save,
    shown_live,
    stop_all,
)


async def liars_first(w):
    """The sender loses the five honest relays for a moment, as it sends. It stays running, and they come back."""
    ann, honest = w.devices["m1"], [i for i in range(8) if i not in w.liars]
    await send(ann, "before")
    await sleep(1)
    for i in w.liars:
        w.fronts[i].lie(["discard"])
    links = [("m1", i) for i in honest]
    w.cuts.update(dict.fromkeys(links, "stall"))  # What is sent now never arrives...
    told = await send(ann, "lost?")
    await sleep(0.2)
    w.cuts.clear()
    await w.cut(links, "reset", 7)  # ...because the connections break.
    await sleep(25)
    await send(ann, "after")
    await sleep(2)
    texts, warnings = await read_afresh(w, "m2")
    print(
        "the sender was told:",
        told(),
        "\nits outbox:",
        (await ann.cli("outbox"))[1],
        "\nanother member reads:",
        texts,
        repr(warnings),
    )
    return "lost?" in texts


async def old_announcements(w):
    """An admin posts in an announcement-only channel, and is later demoted. No relay lies."""
    await w.owner.cli("channel", "create", "news", "--announcement-only")
    await sleep(3)
    print("send:", (await w.devices["abe"].cli("send", "news", "the rules"))[:2])
    await sleep(3)
    print("before the demotion a new device reads:", await read_afresh(w, "m1", "news"))
    await w.owner.cli("demote", w.keys["abe"])
    await sleep(2)
    print("after it:", after := await read_afresh(w, "m1", "news"))
    return "the rules" in after[0]


async def timeout_eats_the_past(w):
    """A member is timed out just after a message of theirs is saved. No relay lies."""
    await sleep(1.05 - time.time() % 1)
    told = await send(w.devices["m1"], "said before")
    await sleep(0.4)
    print("the sender was told:", told()[-1])
    await w.owner.act("timeout", member=w.keys["m1"], seconds=2)
    await sleep(4)
    print("a new device reads:", found := await read_afresh(w, "m2"))
    return "said before" in found[0]


async def missed_before(w, restrict):
    """A follower is cut off. Someone posts, and staff then restrict them. The follower must be shown the post."""
    offline = w.task(w.cut([("m1", i) for i in range(8)], "reset", 14))
    await sleep(1)
    await send_and_save(w, w.devices["m2"], "before")
    await sleep(8)
    print("staff:", await restrict())
    await offline
    await w.until(lambda: shown_live(w, "m1"), PATIENCE)
    await sleep(2)
    print("a follower who stayed connected was shown:", shown_live(w, "m3"))
    print("the one who was cut off:", shown := shown_live(w, "m1"), "and its history:", await page(w.devices["m1"]))
    return shown == ["before"]


async def missed_before_lockdown(w):
    """The restriction is a lockdown."""
    return await missed_before(w, lambda: w.owner.cli("lockdown", "on"))


async def missed_before_timeout(w):
    """The restriction is a timeout."""
    return await missed_before(w, lambda: w.owner.act("timeout", member=w.keys["m2"], seconds=600))


async def rival_tried_once(w):
    """Both sides of a partition rotate. A reader hears of the losing rotation before it can reach its keys."""
    left, right, honest = (
        ["mia", "m1"],
        [d for d in w.devices if d not in ("mia", "m1")],
        [i for i in range(8) if i not in w.liars],
    )
    for i in w.liars:
        w.fronts[i].lie(["discard"])
    split = w.task(
        w.cut([(d, i) for d in left for i in honest[2:]] + [(d, i) for d in right for i in honest[:2]], "reset", 12)
    )
    await sleep(1)
    for device in ("mia", "mia", "olive"):
        await w.devices[device].act("rotate")
    loser = next(l["event"] for l in reversed(w.record) if l["kind"] == "published" and l["dev"] == "olive")
    await sleep(1)
    told = await send(w.devices["m2"], "under the loser")
    # The liars pass on the rotation, and not its keys.
    heard = {link.device for i in w.liars for link in w.fronts[i].links if link.pass_on(loser)}
    assert "m1" in heard, "the reader must be sent the losing rotation"
    await split
    for i in w.liars:
        w.fronts[i].lie([])
    await sleep(45)
    reader = w.devices["m1"]
    print(
        "the sender was told:", told()[-1], "\nfingerprints:", {d.last["fingerprint"][:8] for d in w.devices.values()}
    )
    print("45 s after the last fault the reader gets:", found := await page(reader))
    await reader.stop()
    await reader.start()
    await sleep(3)
    print("after a restart:", await page(reader))
    return "under the loser" in found["posts"]


async def nine_rotations(w, count=9):
    """A reader is cut off from a message's five relays, while staff rotate by hand nine times. No relay lies."""
    split = w.task(w.cut([("m1", i) for i in range(5)] + [("m2", i) for i in range(5, 8)], "reset", 10))
    await sleep(0.5)
    await send(w.devices["m2"], "missed")
    await sleep(1)
    for _ in range(count):
        await w.owner.act("rotate")
        await sleep(0.4)
    await split
    await sleep(40)
    shown = shown_live(w, "m1")
    print(
        "shown live:",
        shown,
        "gaps reported:",
        sum(l["kind"] == "gap" for l in w.record),
        "history:",
        await page(w.devices["m1"]),
    )
    return "missed" in shown


async def eight_rotations(w):
    """The control for `nine_rotations`: the same with one rotation fewer."""
    return await nine_rotations(w, 8)


async def slow_connect(w):
    """Every relay is honest and up, but connecting takes 2.5 s, as it may over Tor."""
    await w.devices["m1"].stop(signal.SIGTERM)
    await send(w.owner, "hello")
    await sleep(1)
    w.task(w.cut([("m1", i) for i in range(8)], "stall", 2.5))
    print("read --timeout 60s:", found := await w.devices["m1"].read("general", "--timeout", "60s"))
    return found[0] == 0 and [post["text"] for post in found[1]] == ["hello"]


async def incomplete_read(w):
    """A reader can reach a quorum, but not the three relays that hold a message. Its answer must not look complete."""
    reader = w.devices["m1"]
    await reader.stop(signal.SIGTERM)
    for i in range(3, 8):
        w.fronts[i].lie(["discard"])
    print("send:", await w.owner.cli("send", "general", "on three relays"))
    await stop_all(w.devices.values())
    w.cuts.update({("m1", i): "reset" for i in range(3)})
    print("without those three:", without := await reader.read("general", "--timeout", "5s"))
    w.cuts.clear()
    print("with them:", whole := await reader.read("general"))
    return without[0] == INCOMPLETE and whole[0] == 0 and [post["text"] for post in whole[1]] == ["on three relays"]


async def removed_while_down(w, lie, relays):
    """A sender is killed, banned and restarted. It must not be told that a message that others saw was refused."""
    ann = w.devices["m1"]
    for i in relays:
        w.fronts[i].lie([lie])
    told = await send(ann, "last words")

    def shown():
        return any(
            l["kind"] == "shown" and l["dev"] == "m3" and l["posts"][0]["text"] == "last words" for l in w.record
        )

    assert await w.until(shown, 30), "another member must be shown the message"
    await sleep(0.5)
    await ann.stop()
    for i in relays:
        w.fronts[i].lie([])
    print("before it is killed, the sender was told:", told(), "\nban:", await w.owner.act("ban", "m1"))
    await sleep(2)
    await ann.start()
    assert await w.until(lambda: ann.state.get("membership") == "banned", 30), "the sender must learn of the ban"
    await sleep(10)
    print("in all, the sender was told:", told())
    states = [line["state"] for line in told()]
    return "refused" not in states and states[-1] in (["saved"] if "saved" in states else ["unconfirmed"])


async def saved_then_refused(w):
    """A message is saved on three relays alone. Its sender is killed, banned and restarted."""
    return await removed_while_down(w, "ignore", range(3, 8))


async def refused_but_shown(w):
    """A message reaches every relay, and no acknowledgement comes back. Its sender is killed, banned and restarted."""
    return await removed_while_down(w, "no_acks", range(8))


async def given_up_unseen(w):
    """A member with queued messages stops, and is banned. A command that is about something else gives them up.

    The outbox must still list their texts, and the app must say what became of each.
    """
    ann, texts = w.devices["m1"], [f"queued {n}" for n in range(3)]
    w.task(w.cut([("m1", i) for i in range(8)], "reset", 3))
    await sleep(1)
    reports = [await send(ann, text) for text in texts]
    await ann.stop(signal.SIGTERM)
    print("ban:", await w.owner.act("ban", "m1"))
    assert await w.until(lambda: not w.cuts, PATIENCE)
    assert (await ann.cli("status"))[1]["membership"] == "banned", "the sender must learn of the ban"
    print("outbox:", outbox := await ann.cli("outbox"))
    await ann.start()
    told = await w.until(lambda: all("unconfirmed" in str(report()[-1:]) for report in reports), PATIENCE)
    print("the app reported:", [report() for report in reports])
    return told and all(text in str(outbox[1]) for text in texts)


async def void_ban(w):
    """A moderator's ban and rotation race their demotion. A command sends under that rotation, and then exits.

    Members must read the message. The one whom the void ban left out is never given that key, because the ban may yet
    come to count (journal/messages-under-a-void-rotation.md), and must be told that something is missing.
    """
    left, right, honest = (
        ["mia", "m1"],
        [d for d in w.devices if d not in ("mia", "m1")],
        [i for i in range(8) if i not in w.liars],
    )
    for i in w.liars:
        w.fronts[i].lie(["frozen", "discard"])
    await w.devices["m1"].stop()
    split = w.task(
        w.cut([(d, i) for d in left for i in honest[2:]] + [(d, i) for d in right for i in honest[:2]], "reset", 25)
    )
    await sleep(1)
    print(
        "demote:",
        await w.owner.act("demote", "mia"),
        "ban:",
        await w.devices["mia"].act("ban", "m2"),
        await w.devices["mia"].act("rotate"),
    )
    print("send:", await w.devices["m1"].cli("send", "general", "meanwhile"))
    await split
    await sleep(15)
    print("another member reads:", other := await read_afresh(w, "m3"))
    membership = (await w.devices["m2"].cli("status"))[1]["membership"]
    left_out = await new_device(w, "m2")
    await left_out.cli("recover", w.address)
    code, posts, warnings = await left_out.read("general")
    print("the one who was left out is a", membership, "and reads:", code, posts, repr(warnings))
    return other[0] == ["meanwhile"] and membership == "member" and not posts and code == INCOMPLETE


def junk_below(event):
    """Endless junk with an event's tags and date, and lower ids.

    One id in a thousand is so low that 5,000 lower ones take millions of tries, so each try must be cheap.
    """
    start, limit = hashlib.sha256(feeds.before_content(front.signed(event)).encode()), bytes.fromhex(event["id"])
    for n in itertools.count():
        attempt = start.copy()
        attempt.update(b'%08x"]' % n)
        if attempt.digest() < limit:
            yield front.signed(event, content=f"{n:08x}")


async def bury(w, event, count=5000):
    """Publishes on all eight relays a page of junk with an event's tags and date, and lower ids. It takes no key."""
    junk = await asyncio.to_thread(list, itertools.islice(junk_below(event), count))
    taken = await asyncio.gather(*(publish(f.backend, junk) for f in w.fronts))
    print(f"junk: {sum(taken) // 8} events on each relay, {len(front.dump(junk)) / 1e6:.1f} MB")
    assert min(taken) == count, "the relays must accept the junk"
    first = await first_page(w.fronts[0].backend, feeds.addresses(event)[0])
    assert len(first) > count // 20 and feeds.short(event) not in first, (
        "the junk must push the event off the first page"
    )


async def buried_message(w):
    """Somebody who has seen one envelope, such as any relay's operator, floods its second. No relay lies."""
    await stop_all(device for device in w.devices.values() if device is not w.owner)
    for text in ("one", "two", "three"):
        told = await send(w.owner, text)
        await sleep(1.5)
        if text == "two":
            target = next(l["event"] for l in reversed(w.record) if l["kind"] == "published")
            print("two:", told()[-1])
    await bury(w, target)
    for _ in range(2):
        code, posts, warnings = await w.devices["m1"].read("general")
        print("a member who was away reads:", code, texts := [post["text"] for post in posts], repr(warnings))
    await w.devices["m3"].start()
    await sleep(3)
    await w.devices["m3"].history(fetch=True)
    in_app = [post["text"] for l in w.record if l["kind"] == "history" for post in l["posts"]]
    print("and in the app, page by page:", in_app)
    return texts == ["one", "two", "three"] and sorted(in_app) == sorted(texts)


async def buried_key(w):
    """The same flood as in `buried_message`, against the keys of a rotation.

    A member who was away returns, first with no steward online and then with one.
    """
    await stop_all(w.devices.values())
    before = len(w.hoard)
    await w.owner.cli("ban", w.keys["m2"])
    ban, *pieces, rotation = w.hoard[before:]
    for piece in pieces:
        await bury(w, piece)

    async def returns(who):
        device, began = w.devices[who], w.now()
        await device.start()
        ready = await w.until(lambda: device.state.get("caughtUp") and not device.state["hold"], 45)
        print(
            who,
            f"could send after {w.now() - began:.1f} s"
            if ready
            else f"is still held after 45 s: {device.state['hold']}",
        )
        await device.stop()
        return ready and w.now() - began < 10

    alone = await returns("m1")
    await w.owner.start()
    await sleep(3)
    return await returns("m3") and alone
