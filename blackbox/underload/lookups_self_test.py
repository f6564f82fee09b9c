"""Spoils the record of a calm run with searches, exports and pins, for lookups_checks.py."""

from .everyday_devices import Json
from .self_test import Doctor as Tools

RECORD = "calm-with-lookups.jsonl.xz"


class Doctor(Tools):
    def pins(self) -> list[Json]:
        return self.last("notes", source="pins", whole=True)["posts"]

    def whole_search(self) -> None:
        self.hide(self.all("lookup", how="search"))

    def whole_search__excuses_one_that_says_it_is_partial(self) -> None:
        self.last("lookup", how="search").update(whole=False, posts=[])

    def whole_export(self) -> None:
        self.hide(self.all("lookup", how="export"))

    def whole_pins(self) -> None:
        self.pins().clear()

    def whole_pins__with_texts_as_first_written(self) -> None:
        for post in self.pins():
            post["text"] = self.f.notes[post["id"]][0].text

    lookups_heal = whole_search__excuses_one_that_says_it_is_partial

    def as_written__in_an_export(self) -> None:
        self.last("lookup", how="export")["posts"][0][0] = "<never written>"
