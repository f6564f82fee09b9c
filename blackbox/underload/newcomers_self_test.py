"""Spoils the record of a calm run with newcomers and a flood of reports, for the checks of W5, P6 and P7."""

from typing import Any

from .newcomers import ALTERED, HONEST, MARK, WAIT
from .reports import BYSTANDERS, FLOODER
from .self_test import Doctor as Tools

RECORD = "calm-with-newcomers.jsonl.xz"


class Doctor(Tools):
    def show_link(self, link: Any, mark: str | None) -> None:
        self.add(self.last("market", dev="m0", live=True), posts=[[link["text"], mark]], t=link["t"] + 1)

    def newcomer_waits(self) -> None:
        self.show_link(self.all("newcomers_link", who=ALTERED)[0], None)

    def newcomer_waits__whatever_date_he_claims(self) -> None:
        self.show_link(self.all("newcomers_link", who=ALTERED, ahead=WAIT)[0], None)

    def newcomer_waits__and_is_told_so(self) -> None:
        self.show_link(self.all("newcomers_link", who=HONEST)[0], MARK)

    def newcomer_waits__with_his_request(self) -> None:
        self.add(self.last("newcomers_request"), t=self.f.phase["faults"] + 1)

    def newcomers_wait_ends(self) -> None:
        self.show_link(self.last("newcomers_link", who=HONEST), MARK)

    def newcomers_wait_ends__for_her_own_app(self) -> None:
        self.last("newcomers_link", who=HONEST)["why"] = self.all("newcomers_link", who=HONEST)[0]["why"]

    def newcomers_wait_ends__for_his_request(self) -> None:
        self.last("newcomers_request")["is_shown"] = False

    def reporters_take_turns(self) -> None:
        flooder = self.f.end.keys[FLOODER]
        for read in self.all("cases"):
            read["cases"].sort(key=lambda case: case["claims"][0][1] != flooder)

    def send_entry(self, dev: str) -> None:
        entry = self.last("envelope", entry=True)
        self.add(dict(kind="entries_sent", dev=dev, relay=1, ids=[entry["id"]]), t=self.f.phase["last reads"])

    def reports_cost_others_nothing(self) -> None:
        self.send_entry(BYSTANDERS[0])

    def reports_cost_others_nothing__nor_staff_with_a_quiet_queue(self) -> None:
        self.send_entry("ada")

    def reports_cost_others_nothing__beside_a_stock_relay(self) -> None:
        self.last("end")["stock"] = [0]
        self.send_entry(BYSTANDERS[0])

    def reports_cost_others_nothing__excuses_a_steward_beside_a_stock_relay(self) -> None:
        self.last("end")["stock"] = [0]
        self.send_entry("ada")

    def reports_cost_others_nothing__excuses_a_refill(self) -> None:
        self.send_entry(BYSTANDERS[0])
        self.drop(self.all("stored", id=self.last("envelope", entry=True)["id"], relay=2))
