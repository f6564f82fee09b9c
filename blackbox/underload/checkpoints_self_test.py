"""Spoils the record of a calm run with a long log and checkpoints, for the checks of long_log.py and checkpoints.py."""

from .checkpoints import ACCUSATION, FIRST
from .self_test import Doctor as Tools

RECORD = "calm-with-checkpoints.jsonl.xz"


class Doctor(Tools):
    def fold_is_a_cache(self) -> None:
        for start in self.all("saved_fold", fate="damaged"):
            for log in self.all("log", dev=start["dev"], life=start["life"]):
                del log["verdicts"][self.f.all.genesis.id]

    def fold_is_a_cache__and_no_reason_to_stop(self) -> None:
        for start in self.all("saved_fold", fate="deleted"):
            self.drop(self.all("log", dev=start["dev"], life=start["life"]))

    def voucher_is_not_blamed(self) -> None:
        self.last("basis")["basis"] = "refuted"

    def voucher_is_not_blamed__by_a_command(self) -> None:
        self.last("command")["warnings"] = f"warning: olive gave this device {ACCUSATION} of the community's past"

    def checkpoint_is_verified(self) -> None:
        self.drop(self.all("basis", dev=FIRST, basis="log"))

    def unverified_says_so(self) -> None:
        self.all("unverified")[0]["fingerprint"] = "0123"

    def unverified_says_so__of_its_members(self) -> None:
        self.all("unverified")[0]["partial"] = False

    def unverified_counts_members(self) -> None:
        self.last("unverified")["members"] += 1

    def unverified_counts_members__all_of_them(self) -> None:
        self.last("unverified")["members"] -= 1
