"""Spoils the records of calm runs with quotas and lost OKs, and with a cluster, for the checks of those extras."""

import pickle
from typing import Any

from . import quotas
from .self_test import Doctor as Tools

RECORD = "calm-with-quotas.jsonl.xz"
RECORD_OF_A_CLUSTER = "calm-with-a-cluster.jsonl.xz"


class Doctor(Tools):
    BROKEN = ["listing_comes"]  # This record is of a program that really had that fault.

    def __init__(self, record: list[dict[str, Any]], facts: Any) -> None:
        self.record, self.f = pickle.loads(pickle.dumps(record)), facts

    def ok_survives_a_kill(self) -> None:
        line = self.last("after_kill")
        line["lacks"] = [ok["id"] for ok in self.all("stored", relay=line["relay"]) if ok["t"] < line["t"]][-20:]

    def deferred_ok_comes(self) -> None:
        end = self.f.phase["last reads"]
        self.add(self.last("ok_wait"), asked=end - 11, t=end)

    def lost_ok_is_made_good(self) -> None:
        self.drop(ack for ack in self.all("ack") if ack["relay"] > 3 and ack["t"] > self.f.phase["faults"])

    def refuse(self, envelope: Any, t: float, is_named: bool = True) -> None:
        refusal = dict(kind="no_room", dev=envelope.dev, id=envelope.id, is_named=is_named, reason="full")
        for relay in range(8):
            self.add(refusal, relay=relay, t=t)

    def listing_comes(self) -> None:
        self.drop(self.all("listed"))

    def staff_have_room(self) -> None:
        ban = next(e for e in self.f.firm_events("ban") if e.targets == [self.f.end.keys["ray"]])
        self.refuse(ban.envelopes[0], ban.t, is_named=False)

    def members_have_room(self) -> None:
        self.refuse(self.f.saved[-1].envelopes[0], self.f.phase["last reads"])

    def members_have_room__excuses_a_raid(self) -> None:
        self.refuse(self.f.saved[-1].envelopes[0], self.last("raid_over")["t"])

    def members_have_room__excuses_a_key_that_no_staff_named(self) -> None:
        self.refuse(self.f.saved[-1].envelopes[0], self.f.phase["last reads"], is_named=False)

    def shares_hold(self) -> None:
        self.last("filled", who="stranger")["bytes"] = 10 * quotas.COMMON_SHARE

    def shares_hold__after_a_ban(self) -> None:
        self.last("filled", who="banned")["bytes"] = 10 * quotas.COMMON_SHARE

    def haunt_after_a_rollback(self, seconds: float) -> None:
        """So long before the banned raider returns, a relay is rolled back to before the raid, and is listed at once."""
        self.shares_hold__after_a_ban()
        fill = self.last("filled", who="banned")
        fill["asked"] += 10
        fill["t"] += 10
        t, relay = fill["asked"] - seconds, fill["relay"]
        self.add({"kind": "relay_down", "how": "restore", "lost_from": 1}, relay=relay, t=t)
        self.add({"kind": "relay_up"}, relay=relay, t=t + 0.1)
        self.add({"kind": "listed"}, relay=relay, t=t + 0.2)

    def shares_hold__excuses_a_key_that_a_rollback_has_revived(self) -> None:
        self.haunt_after_a_rollback(10)

    def shares_hold__long_after_a_rollback(self) -> None:
        self.haunt_after_a_rollback(17)

    def shares_hold__in_a_raid(self) -> None:
        self.last("filled", who="raider")["bytes"] = 3 * quotas.CHAT_PART

    def health_tells(self) -> None:
        self.last("filled", who="raider", health=503)["health"] = 200

    def health_tells__of_strangers(self) -> None:
        self.all("filled", health=200)[0]["health"] = 503


class DoctorOfACluster(Doctor):
    def cluster_keeps(self) -> None:
        for line in self.all("cluster_stock"):
            line["held"].remove(self.all("cluster_write")[0]["taken"][0])

    def cluster_keeps__one_order(self) -> None:
        self.last("cluster_stock")["held"].reverse()

    def cluster_reads_are_current(self) -> None:
        self.last("cluster_read")["lacks"] = [1]

    def cluster_positions(self) -> None:
        self.drop(self.all("cluster_feed")[:30])

    def cluster_positions__once(self) -> None:
        self.last("cluster_feed")["got"] += self.all("cluster_write")[0]["taken"]

    def cluster_recovers(self) -> None:
        self.last("cluster_back")["is_back"] = False

    def cluster_recovers__with_the_reason(self) -> None:
        self.last("cluster_write")["reasons"] = ["error: no"]
