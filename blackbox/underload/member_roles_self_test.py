"""Spoils the record of a calm run with member roles, for the checks of member_roles.py."""

import copy
from typing import Any

from .facts import EVER
from .member_roles import DECK, LOSER, NEWS, PICKER, QUITTER, YARD, posts
from .self_test import Doctor as Tools

RECORD = "calm-with-roles.jsonl.xz"


class Doctor(Tools):
    def __init__(self, record: list[dict[str, Any]], facts: Any) -> None:
        self.record, self.f = copy.deepcopy(record), facts

    def post(self, channel: str, who: str = "m3") -> Any:
        """A saved one, from after all the changes."""
        return next(
            m for m in posts(self.f, channel) if m.who == who and self.f.phase["healed"] < m.asked < m.saved < EVER
        )

    def see(self, dev: str, text: str, source: str = "posts") -> None:
        self.add(self.last("role_seen", dev=dev), source=source, posts=[[text, "", "", False]])

    def unsee(self, text: str, source: str) -> None:
        for line in self.all("role_seen", dev="m0", source=source):
            line["posts"] = [post if post[0] != text else ["other", *post[1:]] for post in line["posts"]]

    def holders(self, role: str) -> Any:
        return self.last("role_holders")["holders"][role]

    def roles_agree(self) -> None:
        self.holders("crew").remove(self.f.end.keys[PICKER])

    roles_held = roles_agree

    def roles_held__closed(self) -> None:
        self.holders("guild").append(self.f.end.keys[QUITTER])

    def roles_held__taken(self) -> None:
        self.holders("crew").append(self.f.end.keys[LOSER])

    def role_secrecy(self) -> None:
        self.see(QUITTER, self.post(DECK).text)

    def role_secrecy__taken(self) -> None:
        self.see(LOSER, self.post(DECK).text)

    def role_secrecy__old_key(self) -> None:
        sealed = [line["role_post"] for line in self.all("envelope") if line.get("role_post", {}).get("channel_epoch")]
        sealed[-1]["channel_epoch"] = sealed[0]["channel_epoch"]

    def role_sends(self) -> None:
        self.drop(self.all("delivery", id=self.post(DECK).id))

    def role_delivery(self) -> None:
        self.unsee(self.post(NEWS).text, "posts")

    def role_delivery__read(self) -> None:
        self.unsee(self.post(DECK).text, "read")

    def role_posters(self) -> None:
        self.see("m0", self.last("role_post", who=QUITTER, channel=NEWS)["text"])

    def role_mentions(self) -> None:
        self.unsee(self.post(YARD, QUITTER).text, "mention")

    def role_mentions__stored(self) -> None:
        self.unsee(self.post(YARD, "ada").text, "read")

    def role_mentions__twice(self) -> None:
        self.see("m0", self.post(YARD, "ada").text, "mention")

    def role_mentions__not_allowed(self) -> None:
        self.see("m0", self.last("role_post", who=LOSER, channel=YARD)["text"], "mention")
