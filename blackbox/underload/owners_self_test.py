"""Spoils the record of a calm run with a stolen key, for the checks of owners.py."""

import copy
from typing import Any

from . import owners, pretenders
from .self_test import Doctor as Tools

RECORD = "calm-with-a-theft.jsonl.xz"
RECORD_WITH_PRETENDERS = "calm-with-pretenders.jsonl.xz"


class Doctor(Tools):
    def __init__(self, record: list[dict[str, Any]], facts: Any) -> None:
        self.record, self.f, self.succession = copy.deepcopy(record), facts, owners.succession(facts)

    def owner_changes(self) -> None:
        self.last("log", dev="m2")["ranks"][self.f.end.keys[owners.FOUNDER]] = 100

    def succession_spreads(self) -> None:
        self.drop(line for line in self.all("log", dev="m0") if line["t"] < self.succession.saved + 12)

    def thief_falls(self) -> None:
        self.last("log", dev="m2")["verdicts"][min(owners.thiefs_acts(self.f))] = True

    authority = thief_falls

    def thief_locked_out(self) -> None:
        message = [line["message"] for line in self.all("envelope") if "message" in line][-1]
        message["epoch"] = self.f.all.genesis.id

    def secrecy(self) -> None:
        self.show(owners.FOUNDER, self.f.saved[-1])


class DoctorOfPretenders(Doctor):
    BROKEN = ["recovery"]  # This record is of a program that really had that fault.

    def wrong_paper_fails(self) -> None:
        self.last("wrong_paper")["why"] = None

    def former_owner_powerless(self) -> None:
        *_, last = (e for e in self.f.events.values() if e.signer == self.f.end.keys[owners.FOUNDER])
        self.last("log", dev="m2")["verdicts"][last.id] = True

    def theft_is_undone(self) -> None:
        del self.last("log", dev="m2")["ranks"][self.f.end.keys["cam"]]

    def theft_is_undone__for_a_crony(self) -> None:
        self.last("log", dev="m2")["ranks"][self.f.end.keys[pretenders.CRONY]] = 0

    def thieves_read_nothing(self) -> None:
        self.show(owners.FOUNDER, [m for m in self.f.saved if m.private and not m.by_cli][-1])
