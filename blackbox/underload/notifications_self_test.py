"""Spoils the record of a calm run with sleeping phones, for the checks of notifications.py."""

from .notifications import MUTED
from .self_test import Doctor as Tools

RECORD = "calm-with-notifications.jsonl.xz"


class Doctor(Tools):
    def prompt_push(self) -> None:
        self.drop(self.all("push", who="m2"))

    def prompt_push__that_is_late(self) -> None:
        for push in self.all("push"):
            push["t"] += 9

    def push_is_wanted(self) -> None:
        self.last("push")["channel"] = self.f.end.channels[MUTED]

    def push_is_wanted__by_its_member(self) -> None:
        self.last("push", who="m2")["who"] = "m0"

    def relay_privacy__in_a_ring(self) -> None:
        self.last("signal")["in_clear"] = True
