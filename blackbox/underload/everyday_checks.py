"""The checks of what everyday.py adds to a run. Each yields nothing or a violation for each case."""

from collections.abc import Callable, Iterator
from types import SimpleNamespace as Line

from .checks import DEADLINE, at, shown_when, some
from .client import QUIET
from .everyday import SLOW
from .extra_checks import is_due, version
from .facts import EVER, SETTLE, Facts

Cases = Iterator[object]
Check = Callable[[Facts], Cases]
CHECKS: list[Check] = []
RETURNER = "rita"
CATCH_UP = SETTLE + DEADLINE  # As for adopting a rotation after a reconnection.


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


# A follower who was away


def absences(f: Facts) -> Iterator[tuple[Line, list[Line]]]:
    """Each of her returns, with the messages for her that were written and saved while she was away."""
    for down, up in zip(f.of("down", RETURNER), f.of("up", RETURNER)[1:], strict=False):
        meanwhile = (m for m in f.saved if down.t < m.t and m.saved < up.t and f.is_member(m.who, m.t, EVER))
        yield up, [m for m in meanwhile if f.may_read(RETURNER, m, down.t, EVER)]


def followed(f: Facts, up: Line, messages: list[Line]) -> list[Line]:
    channels = {line.channel for line in f.of("following", up.dev) if line.life < up.life}
    return [m for m in messages if m.channel in channels]


def told_of_a_gap(f: Facts, up: Line) -> float:
    return min((line.t for line in f.of("gap", up.dev) if line.t >= up.t), default=EVER)


def first_shown(f: Facts, up: Line) -> dict[str, float]:
    """A post is stored before it is announced. So if she was stopped again, one that her disk then held counts from then."""
    stored = {text: line.stopped for line in reversed(f.of("on_disk", up.dev)) for text in line.texts}
    return stored | {text: t for (dev, _, text), t in reversed(shown_when(f).items()) if dev == up.dev}


@check
def prompt_catch_up(f: Facts) -> Cases:
    """15 s after she is connected again, she has been shown what an honest relay in reach holds, or told of a gap."""
    for up, missed in absences(f):
        shown = first_shown(f, up)
        spans = ((up.t + k, up.t + k + CATCH_UP) for k in range(int(f.phase["last reads"] - up.t - CATCH_UP)))
        if span := next((s for s in spans if f.is_connected(up.dev, *s) and f.has_steward(*s)), None):
            due = [m for m in followed(f, up, missed) if f.holders(m.envelopes, *span) & f.sound(up.dev, *span)]
            late = [m.text for m in due if min(shown.get(m.text, EVER), told_of_a_gap(f, up)) > span[1]]
            yield late and f"{up.dev}, back at {up.t:.1f} s, lacked {some(late)} of {len(due)} at {span[1]:.1f} s"


@check
def catch_up(f: Facts) -> Cases:
    """In the end, however busy the machine was, she has all that she missed, or a gap that her page still admits."""
    for up, missed in absences(f):
        shown, stores = first_shown(f, up), f.of("store", up.dev)
        admitted = {line.channel for line in stores if not line.whole and told_of_a_gap(f, up) < EVER}
        due = [m.text for m in followed(f, up, missed) if f.survives(m) and m.channel not in admitted]
        lacks = [text for text in due if text not in shown]
        yield lacks and f"{up.dev}, back at {up.t:.1f} s, never got {some(lacks)} of {len(due)}"


@check
def unread_marks(f: Facts) -> Cases:
    """A channel that she does not follow, and that got a post while she was away, ends up marked unread."""
    for up, missed in absences(f):
        for m in (m for m in missed if m.channel == QUIET and f.survives(m)):
            is_marked = any(f.end.channels[QUIET] in line.channels for line in f.of("unread", up.dev)[-1:])
            yield not is_marked and f"{up.dev}, back at {up.t:.1f} s, has no unread mark for {m.text}"


# Old posts that have changed


def step_due(f: Facts, line: Line, name: str) -> int:
    """The last change to a note's text that a fetched page must reflect, as in `edits_arrive`."""
    read = Line(**vars(line) | {"source": "read"})
    changes = (op for op in f.notes[name] if op.op != "react")
    return max((k for k, op in enumerate(changes) if is_due(f, read, op)), default=-1)


def faults_of_notes(f: Facts, line: Line, names: list[str]) -> list[str]:
    """How an answer fails to have these notes, with every edit, deletion and removal saved since."""
    posts, wrong = {post["id"]: post for post in line.posts}, []
    for name in names:
        ops, post, due = f.notes[name], posts.get(name), step_due(f, line, name)
        removals = [e for e in f.events.values() if e.t <= line.t and f.hides(e, name, ops[0].who)]
        if not post:
            is_gone = removals or any(op.op == "delete" and op.t <= line.t for op in ops)
            wrong += [f"lacks {ops[0].text}"] * (due >= 0 and not is_gone)
        elif version(ops, post) < due:
            wrong.append(f"has {post['text']} after step {due}")
        elif post["text"] and any(f.knew(line, e) for e in removals):
            wrong.append(f"has the removed {post['text']}")
    return wrong


@check
def old_pages(f: Facts) -> Cases:
    """An old page that calls itself whole has its notes, with every edit, deletion and removal saved since."""
    for line in (line for line in f.lines["notes"] if line.source == "old page" and line.whole):
        wrong = faults_of_notes(f, line, f.lines["old_notes"][0].ids)
        yield wrong and f"{at(line)}: an old page {', '.join(wrong)}"


@check
def old_quotes(f: Facts) -> Cases:
    """Nor does a reply on a whole page quote text that has since been edited or deleted."""
    for line in (line for line in f.lines["quote"] if line.whole):
        is_stale = line.text and version(f.notes[line.post], vars(line)) < step_due(f, line, line.post)
        yield is_stale and f"{at(line)}: a reply quotes {line.text}, which was changed before"


# One member on two devices


@check
def slow_mode_agrees(f: Facts) -> Cases:
    """The last whole reads of a slow channel have every saved post, marked or not."""
    reads = [read for read in f.lines["read"] if read.channel == SLOW and read.final and read.whole]
    due = [m for m in f.saved if m.channel == SLOW and f.survives(m)]
    for read in reads:
        has = {post[0] for post in read.posts}
        lacks = [m.text for m in due if m.text not in has and f.may_read(read.who, m, read.asked, read.t)]
        yield lacks and f"{at(read)} is not shown {some(lacks)} in #{SLOW}"


# The default invite


def newcomers(f: Facts) -> Iterator[tuple[Line, Line | None, float]]:
    """Each first request by the default invite, with its admission and when the owner set about approving it."""
    firsts = {join.who: join for join in reversed(f.lines["join"])}
    for join in firsts.values() if "default-invite" in getattr(f.end, "extras", ()) else ():
        approvals = (act.asked for act in f.lines["act"] if (act.method, act.target) == ("approve", join.who))
        yield join, min(f.admissions(join.who), key=lambda e: e.t, default=None), min(approvals, default=EVER)


def unbans(f: Facts, ban: Line) -> list[Line]:
    return [e for e in f.events.values() if e.kind == "unban" and set(e.targets) & set(ban.targets)]


@check
def invite_closes(f: Facts) -> Cases:
    """While someone who came by it is banned, no steward who knows of that admits a newcomer unasked."""
    for join, admission, approved in newcomers(f):
        if admission:
            known = (e for e in f.firm_events("ban") if e.t < join.t and e.id in f.all.past[admission.id])
            if ban := next((e for e in known if all(unban.t > admission.t for unban in unbans(f, e))), None):
                yield admission.t < approved and f"{at(join)} asked after {f.name(ban)}, and got in unapproved"


@check
def invite_admits(f: Facts) -> Cases:
    """Otherwise nobody has to wait for approval, but for a lockdown."""
    for join, admission, approved in newcomers(f):
        until = min(approved, admission.t if admission else EVER)
        bans = (e for e in f.events.values() if e.kind == "ban" and e.t < until)
        stand = [e for e in bans if not any(f.firm(u.id) and u.saved < join.t - DEADLINE for u in unbans(f, e))]
        if not stand and not any(e.t < until for e, _ in f.lockdowns()):
            yield approved == until < EVER and f"{at(join)} had to be approved, though nobody was banned"


# Removal from a private channel


def is_sent_after(f: Facts, m: Line, kick: Line) -> bool:
    """Whether its sender had the kick when it was written, or had had 10 s to get it, as in `no_stale_key`."""
    if not m.by_cli and f.knew(Line(dev=m.dev, life=m.life, asked=m.t), kick) and f.kept_disk(m.dev, m.t):
        return True
    spans = [(e.sealed - DEADLINE, e.sealed) for e in m.envelopes]
    return all(kick.saved < span[0] and f.can_get(m.dev, kick.envelopes, *span, 4) for span in spans)


@check
def put_out_reads_nothing(f: Facts) -> Cases:
    """Someone who was taken out of a private channel is shown nothing sent after that, and has no key that opens it."""
    for kick in f.firm_events("channel-kick"):
        for who in (who for who, key in f.end.keys.items() if key in kick.targets):
            if all(a.id in f.all.past[kick.id] for a in f.admissions(who, True)):
                seen = {text for line, text, *_ in f.sightings() if line.who == who}
                sent = (m for m in f.messages.values() if m.private and m.envelopes and m.who != who)
                readable = (m for m in sent if m.text in seen or not all(f.is_locked(who, e) for e in m.envelopes))
                read = [m.text for m in readable if is_sent_after(f, m, kick)]
                yield read and f"{who}, put out at {kick.t:.1f} s, can read on: {some(read)}"
