"""Spoils the record of a calm run with threads, for the check of threads.py."""

from .self_test import Doctor as Tools

RECORD = "calm-with-threads.jsonl.xz"


class Doctor(Tools):
    def whole_thread(self) -> None:
        self.last("thread", whole=True)["posts"].pop(0)

    def whole_thread__excuses_a_read_that_says_it_is_partial(self) -> None:
        self.last("thread", whole=True).update(whole=False, posts=[])

    def whole_thread__with_another_post(self) -> None:
        self.last("thread")["posts"].append([self.m.text])

    def whole_thread__with_a_reply_twice(self) -> None:
        self.last("thread")["posts"] *= 2

    def as_written__in_a_thread(self) -> None:
        self.last("thread")["posts"][0][1] = self.f.end.keys["v0"]
