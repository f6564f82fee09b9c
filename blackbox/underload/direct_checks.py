"""The checks of direct messages. Where a promise is that of a channel, so is its check, which is given `Conversations`."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any

from . import checks
from .checks import DEADLINE, at, some
from .direct import BLOCKED, BLOCKER, MUTED, OLD_PAIRS, SECOND_DEVICE, STRANGER, name_of
from .facts import EVER, SETTLE, Facts


class Conversations(Facts):
    """The same run, with the direct messages in the place of the channels' posts."""

    saved: list[Any]

    def __init__(self, f: Facts) -> None:
        self.__dict__.update(vars(f))
        del self.__dict__["of"]  # It is cached, with the channels' lines.
        self.lines = defaultdict(list, f.lines)
        for kind in ("press", "sent", "shown", "mention", "read", "store", "thread", "lookup"):
            self.lines[kind] = [SimpleNamespace(**vars(line) | {"kind": kind}) for line in f.lines[f"dm_{kind}"]]
        posts = (e for e in f.lines["envelope"] if "text" in getattr(e, "direct", ()))
        self.lines["envelope"] = [SimpleNamespace(**vars(e), message=e.direct) for e in posts]
        self.end = SimpleNamespace(**vars(f.end) | {"channels": {p.name: p.id for p in f.lines["dm_pair"]}})
        self.blocking = min((line.t for line in f.lines["dm_blocking"]), default=EVER)
        self.read_messages()
        deleted = {line.text for line in f.lines["dm_change"] if line.how == "delete"}
        self.saved = [m for m in self.saved if not self.near_block(m) and m.text not in deleted]

    def near_restriction(self, m: Any) -> bool:
        """A restriction excuses nothing in a conversation that the device is sure to have."""
        is_old = m.channel in (name_of(*pair) for pair in OLD_PAIRS) and self.kept_disk(m.dev, 0, m.t)
        return not is_old and bool(super().near_restriction(m))

    def near_block(self, m: Any) -> bool:
        return bool(m.channel == name_of(BLOCKED, BLOCKER) and m.saved + DEADLINE > self.blocking)

    def stands(self, m: Any) -> bool:
        return bool(super().stands(m) and self.is_member(m.to, m.t, m.last_sealed))

    def is_open(self, line: Any, until: float) -> bool:
        """Whether neither of the two had been removed or blocked by then."""
        is_blocked = line.channel == name_of(BLOCKED, BLOCKER) and until > self.blocking
        since = self.phase["faults"]
        return not is_blocked and all(self.is_member(who, since, until) for who in (line.who, line.to))


def direct_as_in_channels(f: Facts) -> Iterator[object]:
    d = Conversations(f)
    yield from checks.saved_at_three(d)
    yield from checks.exactly_once(d)
    yield from checks.as_written(d)
    yield from checks.refused_means_unsent(d)
    yield from checks.no_stale_key(d)


def direct_sends_complete(f: Facts) -> Iterator[object]:
    d = Conversations(f)
    d.messages = {text: m for text, m in d.messages.items() if d.is_open(m, EVER)}
    for text in {line.text for line in f.lines["dm_change"] if line.how == "delete"} & set(d.messages):
        # A deletion cancels a post that still waits, and then no copy may have left.
        if any(line.state == "cancelled" for line in d.messages[text].told):
            yield d.messages.pop(text).envelopes and f"{text} was sent, though its deletion cancelled it"
        elif any("it was cancelled" in str(getattr(line, "reason", "")).lower() for line in d.messages[text].told):
            del d.messages[text]  # It is called unconfirmed if one may have.
    yield from checks.sends_complete(d)


def direct_changes(f: Facts) -> Iterator[object]:
    """A whole read shows each edit, deletion and reaction that was saved before it."""
    d = Conversations(f)
    saves = {line.id: line.t for line in reversed(f.lines["delivery"]) if line.state == "saved"}
    envelopes = defaultdict(list)
    for e in (e for e in f.lines["envelope"] if hasattr(e, "direct")):
        envelopes[e.direct.get("name")].append(SimpleNamespace(**vars(e), **e.direct))
    for change in f.lines["dm_change"]:
        sent = SimpleNamespace(envelopes=envelopes[change.id[:32]])
        for read in (r for r in settled_reads(d) if r.whole and r.asked > saves.get(change.id, EVER)):
            has_post = any(post[0] == change.text for post in read.posts)
            if has_post and d.is_open(read, read.t) and checks.was_in_reach(d, read, sent):
                lacks = read.changes.get(change.text) != change.how
                yield lacks and f"{at(read)} shows {change.text} without the {change.how} of {change.t:.1f} s"


def direct_only_the_two(f: Facts) -> Iterator[object]:
    d = Conversations(f)
    for line, text, *_ in d.sightings():
        m = d.messages.get(text)
        yield not (m and line.who in (m.who, m.to)) and f"{at(line)} showed {text}, which is not its own"
    for line, text, *_ in f.sightings():
        if text in d.messages:
            yield f"{at(line)} showed {text} in a channel"


def direct_leaves_no_mark(f: Facts) -> Iterator[object]:
    for e in (e for e in f.lines["envelope"] if hasattr(e, "direct")):
        yield e.known_signer and f"{at(e)} signed a direct message with a key that it also uses in the open"
    plain = {f.end.keys[line.who] for line in f.lines["dm_press"] if line.who in ("m0", "m3", "m4", "c0", MUTED)}
    for event in (event for event in f.events.values() if event.signer in plain):
        yield f"a member who is not staff added a {event.kind} to the log at {event.t:.1f} s"


def direct_prompt_delivery(f: Facts) -> Iterator[object]:
    d = Conversations(f)
    seen: dict[tuple[str, str], float] = {}
    for line, text, *_ in d.sightings():
        seen[line.dev, text] = min(line.t, seen.get((line.dev, text), EVER))
    for m in d.saved:
        span = m.t - SETTLE, m.saved + DEADLINE
        if not d.is_open(m, span[1]) or not d.may_read(m.to, m, *span):
            continue
        for dev in [m.to] + [SECOND_DEVICE] * (m.to == BLOCKER):
            in_reach = f.holders(m.envelopes, m.saved, span[1]) & f.sound(dev, *span)
            if in_reach and f.is_connected(dev, *span) and f.has_steward(*span):
                took = seen.get((dev, m.text), EVER) - m.saved
                yield took > DEADLINE and f"{dev} took {took:.0f} s to show {m.text}, saved at {m.saved:.1f} s"


def direct_delivery(f: Facts) -> Iterator[object]:
    """A device that never fetches history has stored all that was sent to it, and was told of all in its last life."""
    d = Conversations(f)
    for store in (store for store in d.lines["store"] if d.is_open(store, store.t)):
        has = {post[0] for post in store.posts}
        told = {post[0] for line in d.of("shown", store.dev) for post in line.posts}
        due = (m for m in d.saved if m.channel == store.channel and m.to == store.who and d.survives(m))
        for m in (m for m in due if m.saved < f.phase["last reads"] - DEADLINE and f.kept_disk(store.dev, m.t)):
            yield m.text not in has and f"{store.dev} never got {m.text}, saved at {m.saved:.1f} s"
            if m.t > f.of("following", store.dev)[-1].t:
                yield m.text not in told and f"{store.dev} was never told of {m.text}, saved at {m.saved:.1f} s"


def direct_block(f: Facts) -> Iterator[object]:
    d = Conversations(f)
    for block in f.lines["dm_blocked"]:
        name = name_of(BLOCKED, BLOCKER)
        lists = [line for line in f.lines["dm_list"] if line.who == BLOCKER]
        knows = {(block.dev, block.disk): block.t}
        for line in (line for line in lists if line.states.get(d.end.channels[name]) == "blocked"):
            knows.setdefault((line.dev, line.disk), line.t)
        for line, text, *_ in d.sightings():
            if (m := d.messages.get(text)) and m.who == BLOCKED and line.who == BLOCKER:
                yield m.t > knows.get((line.dev, line.disk), EVER) and f"{at(line)} showed {text} despite its block"
        for m in (m for m in d.messages.values() if m.channel == name and m.t > knows.get((m.dev, m.disk), EVER)):
            yield m.envelopes and f"{at(m)} wrote to a member whom it had blocked"
        if not f.kept_disk(block.dev, block.t):
            continue
        # The block has one deadline to reach a majority, and another to reach the other device.
        starts = (block.t + k for k in range(int(f.phase["last reads"] - block.t)))
        devices = block.dev, SECOND_DEVICE
        well = (t for t in starts if all(f.is_connected(dev, t - SETTLE, t + 2 * DEADLINE) for dev in devices))
        due = next(well, EVER) + 2 * DEADLINE
        yield knows.get((SECOND_DEVICE, 0), EVER) > due and f"{SECOND_DEVICE} lacked the block at {due:.1f} s"
        for line in (line for line in lists if hasattr(line, "final")):
            yield (line.dev, line.disk) not in knows and f"{at(line)}, a new device, lacks the block"


def direct_removal(f: Facts) -> Iterator[object]:
    d = Conversations(f)
    yield from checks.silence(d) if d.messages else ()
    for m in (m for m in d.messages.values() if not m.by_cli):
        pressed = SimpleNamespace(dev=m.dev, life=m.life, asked=m.t)
        for removal in (e for e in f.removals(m.to) if f.knew(pressed, e)):
            if not any(removal.id in f.all.past[a.id] and a.t < m.last_sealed for a in f.admissions(m.to)):
                yield m.envelopes and f"{at(m)} wrote to {m.to}, though it held {f.name(removal)}"


def direct_timeout(f: Facts) -> Iterator[object]:
    d = Conversations(f)
    shown = {text for line, text, *_ in d.sightings() if line.who != MUTED}
    for m in (m for m in d.messages.values() if m.who == MUTED and m.t > f.phase["faults"]):
        if m.to == STRANGER:
            yield (m.envelopes or m.text in shown) and f"{at(m)} began a conversation while timed out"
        else:
            yield any(line.state == "refused" for line in m.told) and f"{at(m)} could not go on with a conversation"


def settled_reads(d: Conversations) -> list[Any]:
    """Those that ended while the first list of relays stood."""
    return [read for read in d.lines["read"] if all(read.t < start for start, *_ in d.moves)]


def direct_whole_read(f: Facts) -> Iterator[object]:
    d = Conversations(f)
    d.lines["read"] = settled_reads(d)
    yield from checks.whole_read(d)


def direct_kept(f: Facts) -> Iterator[object]:
    """A new device reads all that an app which kept its disk has sent, whatever became of the relays."""
    d = Conversations(f)
    for read in (read for read in d.lines["read"] if read.final and d.is_open(read, read.t)):
        lacks = [m.text for m in checks.missing(d, read, d.saved) if f.kept_disk(m.dev, m.t) and not m.by_cli]
        yield lacks and f"{at(read)}: the last read of {read.channel} lacks {some(lacks)} {checks.reasons(read)}"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [
    direct_as_in_channels,
    direct_sends_complete,
    direct_changes,
    direct_only_the_two,
    direct_leaves_no_mark,
    direct_prompt_delivery,
    direct_delivery,
    direct_block,
    direct_removal,
    direct_timeout,
    direct_whole_read,
    direct_kept,
]
