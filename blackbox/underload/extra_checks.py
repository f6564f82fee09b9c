"""The checks of what extras.py adds to a run. Like those in checks.py, each yields nothing or a violation for each case."""

from types import SimpleNamespace

from .checks import DEADLINE, PATIENCE, at, final_logs, missing, some, was_in_reach
from .client import ASIDE
from .extras import SMALL_QUORUM
from .facts import EVER, MAJORITY, SETTLE, meets
from .play import STAFF

CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


# Edits, deletions and reactions


def shown_notes(f):
    """Each real note that a device showed, with all that was done to it."""
    for line in f.lines["notes"]:
        yield from ((line, post, f.notes[post["id"]]) for post in line.posts if post["id"] in f.notes)


def version(ops, post):
    """Which of the steps that changed a note's text was the last to count for it."""
    texts = [op.text if op.op != "delete" else "" for op in ops if op.op != "react"]
    return texts.index(post["text"]) if post["text"] in texts else -1


@check
def edits_as_written(f):
    """A note has a text that its author gave it, is deleted only by its author, and has no reaction that nobody made."""
    for line, post, ops in shown_notes(f):
        done = [op for op in ops if op.t <= line.t]
        fans = {op.who for op in done if op.op == "react" and op.on}
        right = post["author"] == f.end.keys[ops[0].who] and version(done, post) >= 0
        right = right and post["deleted"] == (not post["text"]) and post["reactions"] <= len(fans)
        yield not right and f"{at(line)} showed {ops[0].text} as {post}"


def is_due(f, line, op):
    """Whether an answer must reflect a step: a whole read as in `whole_read`, and a follower's store as in `prompt_delivery`."""
    if (
        op.saved >= line.asked
        or f.near_restriction(op)
        or not f.stands(op)
        or not f.may_read(line.who, op, op.t, line.t)
    ):
        return False
    if line.source == "read":
        in_reach = lambda envelopes, enough: f.can_get(line.dev, envelopes, line.asked, line.t, enough)
        return any(in_reach([e], 3) and in_reach(f.events[e.epoch].envelopes, 4) for e in op.envelopes)
    span = op.t - SETTLE, op.saved + DEADLINE
    follows = any(x.channel == "notes" and x.t < span[0] and x.life == line.life for x in f.of("following", line.dev))
    well = f.is_connected(line.dev, *span) and f.has_steward(*span) and span[1] < line.asked
    return follows and well and bool(f.holders(op.envelopes, op.saved, span[1]) & f.sound(line.dev, *span))


@check
def edits_arrive(f):
    """A whole read, and what a follower has stored, reflect every step that was saved, and every removal by the owner."""
    for line in (line for line in f.lines["notes"] if line.source == "store" or line.source == "read" and line.whole):
        posts, wrong = {post["id"]: post for post in line.posts}, []
        for name, ops in f.notes.items():
            post, changes = posts.get(name), [op for op in ops if op.op != "react"]
            due = max((k for k, op in enumerate(changes) if is_due(f, line, op)), default=-1)
            hidden_by = [e for e in f.events.values() if e.t <= line.t and f.hides(e, name, ops[0].who)]
            if not post:
                gone = hidden_by or any(op.op == "delete" and op.t <= line.t for op in ops)
                wrong += [f"lacks {ops[0].text}"] * (not gone and is_due(f, line, ops[0]))
                continue
            wrong += [f"has {post['text']} after step {due}"] * (version(ops, post) < due)
            wrong += [f"has the removed {post['text']}"] * any(post["text"] and f.knew(line, e) for e in hidden_by)
            fewest = most = 0
            for who in {op.who for op in ops}:
                switches = [op for op in ops if op.op == "react" and op.who == who and op.t <= line.t]
                last = max((k for k, op in enumerate(switches) if is_due(f, line, op)), default=None)
                possible = [op.on for op in switches[last or 0 :]] + [False] * (last is None)
                fewest, most = fewest + all(possible), most + any(possible)
            if not post["deleted"] and not fewest <= post["reactions"] <= most:
                wrong.append(f"counts {post['reactions']} reactions to {ops[0].text}, not {fewest} to {most}")
        yield wrong and f"{at(line)}: its {line.source} of the notes {', '.join(wrong[:3])} ({len(wrong)} in all)"


@check
def edits_stay(f):
    """Once a device has shown an edit or a deletion, no later page or search on that disk has the text from before."""
    seen = {}
    for line, post, ops in shown_notes(f):
        earlier = seen.setdefault((line.dev, line.disk, post["id"]), [])
        newest = max((k for t, k in earlier if t < line.asked), default=-1)
        if line.source not in ("new", "changed"):
            yield version(ops, post) < newest and f"{at(line)}: its {line.source} went back to {post['text']}"
        earlier.append((line.t, version(ops, post)))


# Mentions, in a channel that nobody follows


def mentions(f):
    """Each saved post with each account that it names. That account's app runs on the device of the same name."""
    return ((m, who) for m in f.saved if m.channel == ASIDE for who in getattr(m, "mentions", ()))


@check
def prompt_mention(f):
    """A connected app reports a mention in 10 s, on the terms of `prompt_delivery`."""
    for m, who in mentions(f):
        span = m.t - SETTLE, m.saved + DEADLINE
        well = f.is_connected(who, *span) and f.has_steward(*span) and f.may_read(who, m, *span)
        if well and f.holders(m.envelopes, m.saved, span[1]) & f.sound(who, *span):
            told = min((line.t for line in f.of("mention", who) if line.posts[0][0] == m.text), default=EVER)
            yield told > span[1] and f"{who} heard of {m.text}, saved at {m.saved:.1f} s, {told - m.saved:.0f} s later"


@check
def mention_kept(f):
    """In the end an app has stored every mention, also those from while it was away, unless it has lost its disk since."""
    stores = {line.dev: line for line in f.lines["store"] if line.channel == ASIDE}
    for m, who in mentions(f):
        if (store := stores.get(who)) and f.kept_disk(who, m.t - PATIENCE) and m.saved < store.asked - DEADLINE:
            if f.may_read(who, m, m.t - SETTLE, store.t) and f.survives(m):
                yield m.text not in {post[0] for post in store.posts} and f"{who} never got {m.text} of {m.t:.1f} s"


# Timeouts, lockdowns, and what the banned write with their old keys


def has_lifted(f, line, event):
    """Whether the account had itself signed the end of a lockdown, which its proxy may not have let out yet."""
    own = (e for e in f.events.values() if e.sets == ["lockdown", False] and e.signer == f.end.keys.get(line.who))
    lifts = (e for e in own if event.sets == ["lockdown", True] and event.id in f.all.past.get(e.id, ()))
    return line.dev == line.who and any(f.clock(e.at) <= line.t for e in lifts)


@check
def restrictions_hold(f):
    """A device that knows of a restriction shows nothing written under it, and marks what claims to be from before."""
    for forged in f.lines["forged"]:
        for event, lifted in f.restrictions(forged.who):
            if event.saved + 3 > forged.t or forged.t > lifted:
                continue
            for line in (line for line in f.lines["notes"] if forged.t < line.t < lifted and f.knew(line, event)):
                if has_lifted(f, line, event):
                    continue
                post = next((post for post in line.posts if post["text"] == forged.text), None)
                if not forged.backdated:
                    yield post and f"{at(line)}: its {line.source} has {forged.text}, sent under {f.name(event)}"
                elif f.knew(line, event, by=forged.t):
                    unmarked = post and not post["unverified"]
                    yield unmarked and f"{at(line)}: {forged.text}, backdated past {f.name(event)}, has no mark"


def restricted(f):
    """The messages that the other checks pass over, because a lockdown or a timeout came near them."""
    return [m for m in f.messages.values() if f.near_restriction(m)]


@check
def restrictions_hide_nothing(f):
    """A whole read has what was said before a restriction or after it. The last reads have all that no standing one covers."""
    saved = [m for m in restricted(f) if m.saved < EVER]
    spans = lambda m: f.restricted_spans(m.who)
    is_outside = lambda m, span, read: m.saved < span.signed or span.over < min(m.t - 1, read.asked - DEADLINE)
    ends = lambda e: f.clock(e.until) if e.until else EVER if e.sets == ["lockdown", True] else -EVER
    covers = lambda e, m: f.clock(e.at) <= m.last_sealed and m.t < ends(e) + 1
    uncovered = [m for m in saved if not any(covers(e, m) for span in spans(m) for e in span.last)]
    for read in f.lines["read"] if saved else ():
        outside = [m for m in saved if all(is_outside(m, span, read) for span in spans(m))]
        lacks = [m for m in missing(f, read, outside) if read.whole and was_in_reach(f, read, m)]
        lacks = lacks or [m for m in missing(f, read, uncovered) if read.final and f.survives(m)]
        yield lacks and f"{at(read)}: a read of #{read.channel} lacks {some(m.text for m in lacks)}"


@check
def restricted_sends_nothing(f):
    """An app that knows of a lockdown, or of its member's timeout, publishes no new post until that ends."""
    for m in (m for m in restricted(f) if not m.by_cli):
        press = SimpleNamespace(dev=m.dev, life=m.life, asked=m.t)
        is_staff = m.who in STAFF
        for span in f.restricted_spans(m.who):
            for e in (e for e in span.edits if e.until or e.sets == ["lockdown", True] and not is_staff):
                replaced = [
                    other.t for other in span.edits if other is not e and other.id not in f.all.past.get(e.id, ())
                ]
                end = min(replaced + [f.clock(e.until) - 1 if e.until else EVER])
                if m.t < end and f.knew(press, e):
                    sent = any(envelope.t < end for envelope in m.envelopes)
                    yield sent and f"{m.text[:24]} was published at {m.envelopes[0].t:.1f} s, under {f.name(e)}"


@check
def restricted_sends_end(f):
    """What an app took just before or under a restriction is saved in the end, or is reported as given up."""
    for m in (m for m in restricted(f) if not m.by_cli and m.t < f.phase["last words"] and f.kept_disk(m.dev, m.t)):
        states = {line.state for line in m.told}
        is_over = all(span.over + DEADLINE < f.phase["last reads"] for span in f.restricted_spans(m.who))
        is_due = is_over and f.is_member(m.who, m.t, EVER, m.private) and "queued" in states
        if is_due and f.is_connected(m.dev, f.phase["last words"], f.phase["last reads"]):
            has_ended = states & {"saved", "refused", "unconfirmed"} or f.acknowledged(m.envelopes, 3) < EVER
            yield not has_ended and f"{m.text[:24]} was neither saved nor reported as given up"


# Hostile and former staff


def bans_of_rex(f):
    return [e for e in f.firm_events("ban") if e.targets == [f.end.keys.get("rex")]]


@check
def hostile_staff_ousted(f):
    """Whatever a moderator has signed, a connected senior's ban of him is saved in 15 s."""
    saved = min((e.saved for e in bans_of_rex(f)), default=EVER)
    for act in (act for act in f.lines["act"] if f.lines["hostile"] and (act.method, act.target) == ("ban", "rex")):
        span = act.asked - DEADLINE, act.asked + PATIENCE
        if f.is_running(act.dev, *span) and f.sound_of_eight(act.dev, *span) >= MAJORITY and not meets(f.busy, *span):
            yield saved > span[1] and f"{act.dev} asked for rex's ban at {act.asked:.1f} s, saved at {saved:.1f} s"


@check
def former_staff_powerless(f):
    """In the end nothing counts that a moderator signed once his ban was saved, whatever past and date it claims."""
    for line in final_logs(f) if f.haunting else ():
        counted = [f.events[i].kind for i in f.haunting if line.verdicts.get(i)]
        yield counted and f"{at(line)} counts what rex signed after his ban: {some(counted)}"


# A small send quorum


@check
def small_quorum_talks(f):
    """Three honest relays in reach are enough to save a message in 15 s, unless its sender waits for a key."""
    for m in (m for m in f.messages.values() if f.small_quorum and m.accepted and not m.by_cli and not m.private):
        span = m.t - DEADLINE, m.t + PATIENCE
        if SMALL_QUORUM <= f.sound_of_eight(m.dev, *span) < MAJORITY and f.is_running(m.dev, *span):
            views = [view for view in f.of("view", m.dev) if view.t <= span[1]]
            holds = {view.hold for view in [v for v in views if v.t < m.t][-1:] + [v for v in views if v.t >= m.t]}
            if f.is_member(m.who, *span) and not meets(f.blind, *span) and not holds & {"noKey", "awaitingRotation"}:
                yield m.saved > span[1] and f"{m.text[:24]} at {m.t:.1f} s took {m.saved - m.t:.0f} s, held by {holds}"
