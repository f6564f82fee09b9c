"""Shows that each check in everyday_checks.py can both fail and hold.

The record is of release 0cd9c06, which really had most of the faults that they look for.
"""

from collections.abc import Callable
from types import SimpleNamespace as Line

from .client import QUIET
from .everyday import SLOW
from .everyday_checks import CATCH_UP, CHECKS, RETURNER, absences
from .everyday_devices import Json
from .facts import Facts
from .self_test import Doctor as Tools
from .self_test import cases

RECORD = "everyday-at-0cd9c06.jsonl.xz"
HELD = {"invite_closes", "invite_admits"}  # The record as it stands must break every other check.


class Doctor(Tools):
    """`CHECK__excuses_how` mends the record, and that check must then hold. Any other `CHECK…` must make it fail."""

    def show_what_was_missed(self, after: float) -> None:
        for up, missed in absences(self.f):
            self.add(self.last("shown", dev=RETURNER, life=up.life), t=up.t + after, posts=[[m.text] for m in missed])

    def tell_of_gaps(self) -> None:
        for up in self.all("up", dev=RETURNER):
            self.add(up, kind="gap", t=up["t"] + 1)

    def prompt_catch_up(self) -> None:
        self.show_what_was_missed(after=CATCH_UP + 1)

    def prompt_catch_up__excuses_what_came_in_time(self) -> None:
        self.show_what_was_missed(after=CATCH_UP - 1)

    def prompt_catch_up__with_what_she_stored_only_later(self) -> None:
        self.prompt_catch_up()
        self.last("store", dev=RETURNER)["posts"] = [[m.text] for _, missed in absences(self.f) for m in missed]

    prompt_catch_up__excuses_a_gap = tell_of_gaps
    catch_up = tell_of_gaps
    catch_up__excuses_what_came_late = prompt_catch_up

    def catch_up__excuses_a_gap_that_pages_admit(self) -> None:
        self.tell_of_gaps()
        for store in self.all("store", dev=RETURNER):
            store["whole"] = False

    def unread_marks__excuses_a_mark(self) -> None:
        self.last("unread")["channels"].append(self.f.end.channels[QUIET])

    def unread_marks(self) -> None:
        self.unread_marks__excuses_a_mark()
        self.add(self.last("unread"), channels=[], t=self.f.end.t - 0.001)

    def old_pages__excuses_right_ones(self) -> None:
        removed = {e.sets[1] for e in self.f.firm_events("edit") if e.sets and e.sets[0] == "removed"}
        for page in self.all("notes", source="old page"):
            for post in page["posts"]:
                post["text"] = "" if post["id"] in removed else self.text_of(post["id"], page["t"])

    def text_of(self, note: str, t: float) -> str:
        last = [op for op in self.f.notes[note] if op.t < t][-1]
        return "" if last.op == "delete" else last.text

    def show_as_first_written(self, number: int | None) -> None:
        """The last old page has that note as it was posted. With no number, it lacks one that never changed."""
        self.old_pages__excuses_right_ones()
        page = self.last("notes", source="old page", whole=True, dev="m4-old")
        name = self.last("old_notes")["ids"][-1 if number is None else number]
        page["posts"] = [post for post in page["posts"] if post["id"] != name]
        page["posts"] += [{"id": name, "text": self.f.notes[name][0].text}] * (number is not None)

    def old_pages(self) -> None:
        self.show_as_first_written(0)

    def old_pages__with_deleted_text(self) -> None:
        self.show_as_first_written(1)

    def old_pages__with_removed_text(self) -> None:
        self.show_as_first_written(2)

    def old_pages__with_a_hole(self) -> None:
        self.show_as_first_written(None)

    def old_quotes__excuses_right_ones(self) -> None:
        for quote in self.all("quote"):
            quote["text"] = self.text_of(quote["post"], quote["t"])

    def old_quotes(self) -> None:
        self.old_quotes__excuses_right_ones()
        quote = self.last("quote", whole=True)
        quote["text"] = self.f.notes[quote["post"]][0].text

    def slow_mode_agrees__excuses_showing_all(self) -> None:
        for read in self.all("read", channel=SLOW):
            read["posts"] = [[m.text] for m in self.f.saved if m.channel == SLOW]

    def slow_mode_agrees(self) -> None:
        self.slow_mode_agrees__excuses_showing_all()
        self.last("read", channel=SLOW, who="m2")["posts"].pop()

    def invite_closes(self) -> None:
        self.drop(self.all("act", method="approve", target="alias"))

    def invite_admits(self) -> None:
        asked = self.last("join", who="m2")["t"]
        self.add(self.last("act", method="approve"), target="m2", asked=asked, t=asked)

    def put_out_reads_nothing__excuses_holding_sends(self) -> None:
        first = min(kick.t for kick in self.f.firm_events("channel-kick"))
        held = {e.id for m in self.f.messages.values() if m.private and m.t > first for e in m.envelopes}
        locked = {e.id for e in self.last_private().envelopes}
        self.drop(line for line in self.all("envelope") if line["id"] in held - locked)

    def last_private(self) -> Line:
        return [m for m in self.f.saved if m.private][-1]

    def put_out_reads_nothing(self) -> None:
        self.put_out_reads_nothing__excuses_holding_sends()
        self.show("pam", self.last_private())


def run(record: list[Json], judge: Callable[..., dict[str, tuple[int, list[str]]]]) -> int:
    facts = Facts(record)

    def is_right(name: str, judged: list[Json], must_hold: bool) -> bool:
        check = name.split("__")[0]
        count, violations = judge(judged, only=check)[check]
        right = count > 0 and must_hold != bool(violations)
        verdict = f"noticed: {violations[0][:100]}" if violations else "let it pass"
        print(f"{name:58} {'' if right else 'WRONG: '}{verdict}")
        return right

    right = [is_right(f"{check.__name__}__as_recorded", record, check.__name__ in HELD) for check in CHECKS]
    for name in cases(Doctor, CHECKS):
        doctor = Doctor(record, facts)
        getattr(doctor, name)()
        right.append(is_right(name, doctor.record, "__excuses_" in name))
    print(f"{sum(right)} of {len(right)} verdicts are right.")
    return int(not all(right))
