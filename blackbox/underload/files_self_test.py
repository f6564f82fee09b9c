"""Spoils the record of a calm run with files and a move, once or more for each check of files.py."""

from typing import Any

from .files import DEADLINE
from .self_test import Doctor as Tools

RECORD = "calm-with-files.jsonl.xz"


class Doctor(Tools):
    def first(self, kind: str) -> dict[str, Any]:
        """One that succeeded, before the move."""
        return next(line for line in self.all(kind) if line["hash"] and not line.get("why"))

    def file_sent_at_three(self) -> None:
        self.drop(self.all("file_ack", hash=self.first("upload")["hash"])[2:])

    def file_upload(self) -> None:
        self.add(self.first("upload"), hash=None, why="it failed")

    def file_as_sent(self) -> None:
        self.first("download")["digest"] = "other"

    def file_fetched(self) -> None:
        self.first("download")["why"] = "no server gave the file"

    def file_fetched__late(self) -> None:
        download = self.last("download")
        self.add(download, asked=download["t"] - DEADLINE - 1, hash=self.first("upload")["hash"])

    def file_fetched__excuses_what_no_server_kept(self) -> None:
        for ack in self.all("file_ack", hash=self.first("download")["hash"]):
            ack["stored"] = False
        self.file_fetched()

    def file_moved(self) -> None:
        self.drop(ack for ack in self.all("file_ack", hash=self.first("download")["hash"]) if ack["relay"] >= 8)


class DoctorOfARefill(Tools):
    """For a record with files, a wiped relay and no move."""

    def file_refilled(self) -> None:
        wiped = self.last("relay_down", how="wipe")["t"]
        old = {line["hash"] for line in self.all("upload") if line["t"] < wiped}
        self.drop(ack for ack in self.all("file_ack") if ack["hash"] in old and ack["t"] > wiped)

    def file_privacy(self) -> None:
        self.last("file_ack")["in_clear"] = True

    def file_privacy__one_key_for_two_files(self) -> None:
        self.add(self.last("file_ack"), hash="other")

    def file_privacy__a_members_key(self) -> None:
        self.last("file_ack")["by"] = self.f.end.keys["m0"] + "00"
