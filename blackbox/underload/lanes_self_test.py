"""Spoils the record of a calm run with shared sockets, for the checks of lanes.py."""

from .self_test import Doctor as Tools

RECORD = "calm-with-lanes.jsonl.xz"


class Doctor(Tools):
    def lanes_keep_apart(self) -> None:
        self.last("lane_shown")["community"] = "another"

    def lanes_keep_apart__and_show_a_post_once(self) -> None:
        self.add(self.last("lane_shown"))

    def lanes_keep_apart__on_one_socket(self) -> None:
        self.drop(self.all("lanes"))

    def lanes_deliver(self) -> None:
        self.last("lane_store")["texts"].pop()

    def lanes_deliver__in_time(self) -> None:
        for line in self.all("lane_shown"):
            line["t"] += 11

    def lanes_deliver__and_save_in_time(self) -> None:
        self.drop(self.all("lane_saved"))
