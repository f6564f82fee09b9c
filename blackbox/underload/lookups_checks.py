"""The checks of the searches, exports and lists of pins that lookups.py adds to a run."""

from collections.abc import Callable, Iterator
from types import SimpleNamespace as Line

from .checks import at, missing, some, was_in_reach
from .everyday_checks import faults_of_notes
from .facts import Facts


def lacking(f: Facts, how: str) -> Iterator[object]:
    for line in (line for line in f.lines["lookup"] if line.how == how and line.whole):
        lacks = [m.text for m in missing(f, line, f.saved) if was_in_reach(f, line, m)]
        yield lacks and f"{at(line)}: a whole {how} lacks {some(lacks)} of #{line.channel}"


def whole_search(f: Facts) -> Iterator[object]:
    """A search that reports no gap has every saved post, on the terms of `whole_read`."""
    return lacking(f, "search")


def whole_export(f: Facts) -> Iterator[object]:
    """So has an export. `edits_arrive` judges its edits, deletions and reactions."""
    return lacking(f, "export")


def lookups_heal(f: Facts) -> Iterator[object]:
    """In the end, a channel that a device reads whole can be searched and exported whole."""
    for line in (line for line in f.lines["lookup"] if line.of_one):
        reads = (read for read in f.of("read", line.dev) if read.final and read.channel == line.channel)
        is_calm = f.sound_for_pages(line.dev, line.asked, line.t) >= 6 and not f.busy
        if is_calm and any(read.whole and read.t < line.asked for read in reads):
            yield not line.whole and f"{at(line)}: the last {line.how} of #{line.channel} is incomplete: {line.why}"


def knew_of(f: Facts, line: Line, pin: Line) -> bool:
    """A pin's event is one of the edits that its signer published while the call lasted."""
    signed = (e for e in f.events.values() if e.kind == "edit" and e.signer == f.end.keys[pin.who])
    edits = [e for e in signed if pin.asked <= e.t <= pin.t]
    return bool(edits) and all(f.knew(line, e) for e in edits)


def whole_pins(f: Facts) -> Iterator[object]:
    """A list of pins that calls itself whole has each pinned note that stands, as it was last edited."""
    for line in (line for line in f.lines["notes"] if line.source == "pins" and line.whole):
        pinned = [pin.post for pin in f.lines["pinned"] if pin.post in f.notes and knew_of(f, line, pin)]
        wrong = faults_of_notes(f, line, pinned)
        yield wrong and f"{at(line)}: a list of pins {', '.join(wrong)}"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [whole_search, whole_export, whole_pins, lookups_heal]
