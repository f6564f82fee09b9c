"""Spoils the record of a calm run with reports and filters, for the checks of reports.py and filters.py."""

from typing import Any

from .decode import FILTER_TEXT
from .filters import FLOOD
from .owners import ACCOMPLICE
from .self_test import Doctor as Tools

RECORD = "calm-with-moderation.jsonl.xz"


class Doctor(Tools):
    def cases(self, **facts: object) -> list[Any]:
        return [case for case in self.last("cases", final=True)["cases"] if facts.items() <= case.items()]

    def posts(self, sort: str) -> list[Any]:
        return [post for line in self.all("market") for post in line["posts"] if post[0].startswith(FILTER_TEXT + sort)]

    def report_in_queue(self) -> None:
        self.last("cases", final=True)["cases"].remove(self.cases(is_appeal=False)[0])

    def report_in_queue__excuses_an_incomplete_answer(self) -> None:
        self.report_in_queue()
        self.queue_is_whole()

    def queue_is_whole(self) -> None:
        self.last("cases", final=True).update(whole=False, doubts=["too few relays have answered"])

    def report_as_filed(self) -> None:
        self.cases(is_appeal=False)[0]["versions"] = ["never said"]

    def report_as_filed__by_its_author(self) -> None:
        self.cases(is_appeal=False)[0]["about"] = self.f.end.keys["olive"]

    def report_as_filed__by_its_reporter(self) -> None:
        self.cases(is_appeal=False)[0]["claims"][0][1] = self.f.end.keys["olive"]

    def report_is_private(self) -> None:
        self.last("cases")["who"] = "m0"

    def steal(self, undone_at: float) -> None:
        """A thief has appointed m0, whose app lists the succession from that time on."""
        grant = next(line for line in self.all("envelope") if line.get("control", {}).get("kind") == "grant")
        self.add(grant, id="grant", control=grant["control"] | dict(id="grant", targets=[self.f.end.keys["m0"]]))
        self.add(dict(kind="stolen", after=self.f.all.genesis.id), t=grant["t"])
        self.drop(line for line in self.all("log", dev="m0") if line["t"] < undone_at)
        self.all("cases")[0].update(dev="m0", who="m0", disk=0, cases=[])

    def lose_a_report_about_an_appointee(self, is_listed: bool) -> None:
        self.steal(undone_at=0)
        self.last("envelope", id="grant")["control"]["targets"] = [self.f.end.keys[ACCOMPLICE]]
        self.all("cases")[0]["whole"] = False
        case = self.cases(is_appeal=False)[0]
        self.last("cases", final=True)["cases"].remove(case)
        for text, _ in case["claims"]:
            report = self.last("filed", text=text)
            report["about"] = ACCOMPLICE
            logs = self.all("log", dev=report["dev"])
            self.drop(log for log in logs if log["t"] < report["t"])
            if is_listed:
                self.add(logs[0], t=report["asked"], disk=report["disk"], verdicts={"grant": True})

    def report_in_queue__excuses_a_reporter_who_had_a_thiefs_grant(self) -> None:
        self.lose_a_report_about_an_appointee(is_listed=True)

    def report_in_queue__before_she_had_it(self) -> None:
        self.lose_a_report_about_an_appointee(is_listed=False)

    def report_is_private__excuses_a_thiefs_appointee(self) -> None:
        self.steal(undone_at=self.f.phase["healed"])

    def report_is_private__once_he_has_the_succession(self) -> None:
        self.steal(undone_at=0)

    def report_is_private__from_its_subject(self) -> None:
        self.cases()[0]["about"] = self.f.end.keys["ada"]

    def decision_kept(self) -> None:
        for case in self.cases():
            case["decisions"] = []

    def decision_kept__as_is_a_note(self) -> None:
        for line in self.all("staff_notes"):
            line["notes"] = []

    def appeal_heard_once(self) -> None:
        self.last("cases", final=True)["cases"] = self.cases(is_appeal=False)

    def appeal_heard_once__and_not_twice(self) -> None:
        first = self.last("filed", method="appeal")
        self.add(first, asked=first["t"] + 1, t=first["t"] + 2)

    def filter_folds(self) -> None:
        self.posts("scam")[0][1] = None

    def filter_spares_the_honest(self) -> None:
        self.posts("clean")[0][1] = "repeated"

    def filter_spares_the_honest__by_telling_them(self) -> None:
        self.posts("clean")[0][0] = f"{FILTER_TEXT}told 0] free nitro"

    def flood_is_folded(self) -> None:
        posts = [[f"{FILTER_TEXT}flood 0]", None]] * FLOOD
        self.add(self.last("market", dev="m0", live=True), posts=posts, t=self.last("flooded")["t"])

    def flooder_timed_out(self) -> None:
        self.drop(self.all("flooder_timed_out"))

    def removed_stretch_hidden(self) -> None:
        self.last("market", live=False)["posts"].append([self.all("market_saved")[0]["text"], None])

    def removed_stretch_hidden__and_no_more(self) -> None:
        self.last("market", live=False)["posts"] = []
