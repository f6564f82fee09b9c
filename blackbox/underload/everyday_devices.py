"""The devices that everyday.py adds to a run. They follow other channels than the rest, and record more."""

import contextlib
import shutil
import signal
import sqlite3
import tempfile
from pathlib import Path
from typing import Any

from .client import ASIDE, ID, NOTES, QUIET, Client, brief

Json = dict[str, Any]


class Returner(Client):
    """A follower of every room, whose unread marks are recorded."""

    def follows(self, channel: str) -> bool:
        return channel not in (ASIDE, QUIET)

    def take(self, frame: Json) -> None:
        if frame["event"] == "unread":
            self.log("unread", channels=[each["channel"][:ID] for each in frame["channels"]])
        super().take(frame)

    async def stop(self, how: int = signal.SIGKILL) -> None:
        """Records which posts she has stored. It reads a copy, so that she finds her files as she left them."""
        stopped = self.stage.now()
        await super().stop(how)
        with tempfile.TemporaryDirectory(dir=self.stage.dir) as copy:
            for path in Path(self.home).rglob("messages.db*"):
                shutil.copy(path, copy)
            with contextlib.closing(sqlite3.connect(f"{copy}/messages.db")) as archive:
                texts = [brief(text) for (text,) in archive.execute("SELECT text FROM posts")]
        self.log("on_disk", stopped=stopped, texts=texts)


class OldReader(Client):
    """It goes straight to old notes. It follows nothing, so only the read itself can bring it their edits."""

    def follows(self, channel: str) -> bool:
        return False

    async def page(self, anchor: str | Json, limit: int) -> Json | None:
        return await self.ask("posts", channel=self.stage.channels[NOTES], anchor=anchor, limit=limit, fetch=True)

    async def read_before(self, cursor: Json) -> None:
        asked = self.stage.now()
        if self.role == "cli":
            code, posts, _ = await self.cli("read", NOTES, "--before", cursor["id"])
            if isinstance(posts, list):
                self.log_notes("old page", posts, asked, whole=code == 0, by_cli=True)
        elif page := await self.page({"before": cursor}, 100):
            self.log_notes("old page", page["posts"], asked, whole=is_whole(page))

    async def read_quote(self, cursor: Json, quoted: str) -> None:
        """Reads a page that has a reply, and not the note that it quotes."""
        asked = self.stage.now()
        if page := await self.page({"from": cursor}, 1):
            for quote in (post["replyTo"] for post in page["posts"] if post["id"] == cursor["id"]):
                self.log("quote", asked=asked, post=quoted, text=quote.get("text"), whole=is_whole(page))


def is_whole(page: Json) -> bool:
    return not page["partial"] and not any(post["unchecked"] for post in page["posts"])
