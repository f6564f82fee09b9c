"""Tests the checker: a checker that cannot notice a broken promise proves nothing."""

import copy
from asyncio import sleep

from check import Judge, report


def examine(record):
    """Spoils a copy of the record in one way at a time. The named rule must then report a new violation."""
    base = Judge(record).judge()
    lines = lambda r, kind, **wanted: [
        l for l in r if l["kind"] == kind and all(l.get(k) == v for k, v in wanted.items())
    ]
    last = next(
        p
        for p in reversed(base.of["press"])
        if p["dev"] != "olive" and not p["cli"] and not base.ever_removed(p["who"])
    )
    text, first = (
        last["text"],
        next(p for p in base.of["press"] if p["dev"] != "olive" and base.envelopes[p["text"]])["text"],
    )
    ids = [name for name, inside in base.decoded[1].items() if inside.get("text") == text]
    post = next(p for l in base.of["shown"] for p in l["posts"] if p["text"] == text)
    outcast = next(
        (who for who, key in base.keys.items() if base.fold.removals(key) and not base.fold.member(key)), None
    )

    def hide(r, kind):
        for line in lines(r, kind):
            line["posts"] = [p for p in line["posts"] if p["text"] != text]

    def show(r, dev, **changes):
        r.append({"t": 1e3, "kind": "shown", "dev": dev, "who": base.who[dev], "posts": [{**post, **changes}]})

    def unacknowledge(r):
        r[:] = [l for l in r if not (l["kind"] == "ack" and l["id"] in ids and l["relay"] > 1)]

    def lose(r):
        r[:] = [l for l in r if l.get("id") not in ids and not (l["kind"] == "delivery" and l["id"] == post["id"])]

    def flip(r):
        audit = lines(r, "final", dev="olive")[0]["audit"]
        audit.update({i: not audit[i] for i in list(audit)[:1]})

    def refuse(r, was_saved, t=1e3, state="refused"):
        r[:] = [l for l in r if was_saved or not (l["kind"] == "delivery" and l["id"] == post["id"])]
        r.append({"t": t, "kind": "delivery", "id": post["id"], "state": state})

    def give_up_before_a_restore(r):
        refuse(r, was_saved=True, state="unconfirmed")
        r.append({"t": last["t"], "kind": "down", "dev": last["dev"], "how": "SIGSTOP"})
        r.append({"t": 1e3 + 1, "kind": "restored", "dev": last["dev"]})

    def show_only_at_the_reading(r):
        """The reading comes 20 s later, and followers are shown nothing until just before it."""
        lines(r, "phase", name="reading")[0]["t"] = base.phase["reading"] + 20
        for line in lines(r, "shown"):
            line["t"] = base.phase["reading"] + 19

    def dawdle(r):
        for view in lines(r, "view", dev="olive"):
            view["t"] += 40

    spoilers = [
        ("same_state", lambda r: lines(r, "final", dev="olive")[0].update(fingerprint="00")),
        ("same_state", lambda r: [f["members"].update({base.keys["mia"]: 77}) for f in lines(r, "final")]),
        ("authority", flip),
        ("adoption", dawdle),
        ("saved", unacknowledge),
        ("lost_send", lose),
        ("saved_then_refused", lambda r: refuse(r, was_saved=True)),
        ("saved_then_refused", give_up_before_a_restore),
        ("refused_then_saved", lambda r: refuse(r, was_saved=True, t=last["t"])),
        ("refused_but_shown", lambda r: refuse(r, was_saved=False)),
        ("rollback", lambda r: r.append({**lines(r, "view", dev="olive")[-1], "epoch": base.fold.genesis.id})),
        (
            "stale_key",
            lambda r: [
                l.update(t=base.phase["reading"])
                for l in lines(r, "published")
                if base.decoded[1].get(l["event"]["id"], {}).get("text") == first
            ],
        ),
        ("live", lambda r: hide(r, "shown")),
        ("live", show_only_at_the_reading),
        ("history", lambda r: hide(r, "history")),
        ("exactly_once", lambda r: show(r, last["dev"])),
        ("as_written", lambda r: show(r, "olive", text="forged")),
    ] + [("secrecy", lambda r: show(r, outcast))] * bool(outcast)
    missed = 0
    for rule, spoil in spoilers:
        spoil(spoiled := copy.deepcopy(record))
        caught = {v for v in Judge(spoiled, base.decoded).judge().violations if v[0] == rule} - set(base.violations)
        missed += not caught
        print(f"{rule}: " + (f"caught: {min(caught)[1][:110]}" if caught else "MISSED"))
    print(f"the checker caught {len(spoilers) - missed} of {len(spoilers)} doctored records")
    return int(bool(missed))


async def checker_notices(w):
    """A calm run with a ban and a rotation keeps every promise, and the checker notices each spoiled copy."""
    tail = await w.tail("m1")
    chat = w.task(w.chat())
    w.log("phase", name="faults")
    for action in (("ban", "m2"), ("rotate",)):
        await sleep(3)
        await w.owner.act(*action)
    await w.conclude(chat, tail)
    record = [*w.record, w.summary()]
    return not report(record) and not examine(record)
