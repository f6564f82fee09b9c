"""Spoils the record of a calm run with direct messages, for the checks of direct_checks.py."""

from typing import Any

from .direct import BLOCKED, BLOCKER, FRIEND, MUTED, SECOND_DEVICE, STRANGER
from .direct_checks import Conversations
from .self_test import Doctor as Tools

RECORD = "calm-with-direct-messages.jsonl.xz"


class Doctor(Tools):
    def message(self, who: str = "m3", to: str = "m0") -> Any:
        """Their last, apart from any that was changed or came near the end."""
        changed, end = {line.text for line in self.f.lines["dm_change"]}, self.f.phase["last words"] - 2
        theirs = (m for m in Conversations(self.f).messages.values() if (m.who, m.to) == (who, to))
        return [m for m in theirs if m.t < end and m.text not in changed][-1]

    def reveal(self, dev: str, m: Any) -> None:
        post = [m.text, self.f.end.keys[m.who], self.last("dm_pair", name=m.channel)["id"], False]
        self.add(self.last("dm_shown", dev=dev), posts=[post], t=m.t + 1)

    def conceal(self, lines: list[Any]) -> None:
        self.m = self.message()
        self.hide(lines)

    def publish(self, m: Any) -> None:
        like = self.last("envelope", id=self.message().envelopes[0].id)
        self.add(like, id="other", t=m.t, direct=like["direct"] | {"text": m.text})

    def direct_as_in_channels(self) -> None:
        self.drop(self.acks(self.message().envelopes)[2:])

    def direct_as_in_channels__shown_twice(self) -> None:
        self.reveal("m0", self.message())

    def direct_as_in_channels__by_another_author(self) -> None:
        self.last("dm_shown")["posts"][0][1] = self.f.end.keys["mia"]

    def direct_as_in_channels__refused_and_sent(self) -> None:
        self.last("dm_sent", text=self.message().text)["state"] = "refused"

    def direct_as_in_channels__under_an_old_key(self) -> None:
        self.last("envelope", id=self.message().envelopes[0].id)["direct"]["epoch"] = self.f.firm_events("genesis")[
            0
        ].id

    def direct_sends_complete(self) -> None:
        m = self.message()
        self.drop(self.acks(m.envelopes) + self.all("delivery", id=m.told[0].id))

    def direct_changes(self) -> None:
        for read in self.all("dm_read", final=True):
            read["changes"] = {}

    def direct_only_the_two(self) -> None:
        self.reveal("mia", self.message())

    def direct_leaves_no_mark(self) -> None:
        self.last("envelope", known_signer=False)["known_signer"] = True

    def direct_leaves_no_mark__in_the_log(self) -> None:
        for envelope in self.rotation.envelopes:
            self.last("envelope", id=envelope.id)["control"]["signer"] = self.f.end.keys["m3"]

    def direct_prompt_delivery(self) -> None:
        self.conceal(self.all("dm_shown"))

    def direct_delivery(self) -> None:
        self.conceal(self.all("dm_store"))

    def direct_delivery__untold(self) -> None:
        self.conceal(self.all("dm_shown"))

    def direct_block(self) -> None:
        self.reveal(SECOND_DEVICE, self.message(BLOCKED, BLOCKER))

    def direct_block__written_to(self) -> None:
        self.publish(self.message(BLOCKER, BLOCKED))

    def direct_block__on_the_other_device(self) -> None:
        self.drop(self.all("dm_list", dev=SECOND_DEVICE))

    def direct_block__on_a_new_device(self) -> None:
        self.last("dm_list", who=BLOCKER, final=True)["states"] = {}

    def direct_removal(self) -> None:
        self.reveal("m0", self.message("v0", "m0"))

    def direct_removal__written_to(self) -> None:
        self.publish(self.message("m0", "v0"))

    def direct_timeout(self) -> None:
        self.reveal(STRANGER, self.message(MUTED, STRANGER))

    def direct_timeout__that_ends_a_conversation(self) -> None:
        self.last("dm_sent", text=self.message(MUTED, FRIEND).text)["state"] = "refused"

    def direct_whole_read(self) -> None:
        self.conceal(self.all("dm_read"))

    def direct_whole_read__excuses_a_read_that_says_it_is_partial(self) -> None:
        self.last("dm_read", whole=True).update(whole=False, posts=[])

    def direct_kept(self) -> None:
        self.last("dm_read", final=True, channel="m0+m3").update(whole=False, posts=[])
