"""The extra in which members search, export and list pins."""

import asyncio
import json
import tempfile
from pathlib import Path
from random import Random
from typing import Any

from .client import NOTES, Client, posts_of
from .everyday_devices import Json

CHANNELS = ("general", "second", "backroom")
EVERY_POST = 100_000
MAX_PAGE = 1_000  # Of the local API.
COMMON_WORD = "from"  # Every post has it, as in "<12 from ada>".
MOST_PINS = 20  # Of the 50 that are shown.


class Lookups:
    def __init__(self, stage: Any) -> None:
        self.stage, self.noise, self.pinned = stage, Random(f"lookups {stage.args.seed}"), set[str]()

    def record(self, client: Client, how: str, channel: str | None, posts: list[Json], **facts: object) -> None:
        for name in [channel] if channel else CHANNELS:
            own = [post for post in posts if post["channel"] == self.stage.channels[name]]
            client.log("lookup", how=how, channel=name, of_one=bool(channel), posts=posts_of(own), **facts)

    async def search(self, client: Client, channel: str | None) -> None:
        asked, where = self.stage.now(), ["--channel", channel] if channel else []
        code, posts, why = await client.cli("search", COMMON_WORD, "-n", str(EVERY_POST), *where)
        posts = posts if isinstance(posts, list) else []
        self.record(client, "search", channel, posts, asked=asked, whole=code == 0, why=why)

    async def search_in_the_app(self, client: Client, channel: str | None) -> None:
        asked, life, is_member = self.stage.now(), client.life, client.is_member
        where = {"channel": self.stage.channels[channel]} if channel else {}
        gaps = await client.ask("unsearched", fetch=True, **where)
        posts = await client.ask("search", text=COMMON_WORD, limit=MAX_PAGE, **where)
        if gaps is not None and posts is not None and life == client.life:
            whole = is_member and not gaps and len(posts) < MAX_PAGE
            self.record(client, "search", channel, posts, asked=asked, whole=whole, why=str(gaps[:2]))

    async def export(self, client: Client, channel: str | None) -> None:
        asked, where = self.stage.now(), ["--channel", channel] if channel else []
        with tempfile.TemporaryDirectory(dir=self.stage.dir) as folder:
            code, _, why = await client.cli("export-history", f"{folder}/export", "--no-files", *where)
            lines = [line for path in Path(folder).glob("export/*/*.jsonl") for line in path.read_text().splitlines()]
        posts = list(map(json.loads, lines))
        self.record(client, "export", channel, posts, asked=asked, whole=code == 0, why=why)
        if not channel:
            notes = [post | {"deleted": False} for post in posts if post["channel"] == self.stage.channels[NOTES]]
            client.log_notes("read", notes, asked, whole=code == 0, by_cli=True)

    async def list_pins(self, client: Client, _: object) -> None:
        asked = self.stage.now()
        code, posts, _ = await client.cli("pins", NOTES)
        client.log_notes("pins", posts if isinstance(posts, list) else [], asked, whole=code == 0, by_cli=True)

    async def pin(self) -> None:
        ada, channel = self.stage.devices["ada"], self.stage.channels[NOTES]
        page = await ada.ask("posts", channel=channel, anchor="newest", limit=1, fetch=False) or {"posts": []}
        for post in page["posts"]:
            if post["id"] not in self.pinned and len(self.pinned) < MOST_PINS:
                self.pinned.add(post["id"])
                asked = self.stage.now()
                if (await ada.act("pin", channel=channel, post=post["id"], at=post["at"], on=True) or {}).get("saved"):
                    ada.log("pinned", post=post["id"], asked=asked)

    async def go_on(self) -> None:
        while True:
            await asyncio.sleep(self.noise.expovariate(0.6))
            if not self.stage.healed and self.noise.random() < 0.3:
                self.stage.task(self.pin())
            if client := self.stage.pick(is_free, self.noise):
                ways = [self.search, self.export, self.list_pins] + [self.search_in_the_app] * bool(client.api)
                self.stage.task(self.noise.choice(ways)(client, self.noise.choice([None, None, *CHANNELS])))

    async def conclude(self) -> None:
        async def look_up(client: Client) -> None:
            for way in (self.search, self.export, self.list_pins):
                await way(client, "general")

        await asyncio.gather(*(look_up(self.stage.devices[name]) for name in ("m3", "m4", "c0")))


def is_free(client: Client) -> bool:
    return client.role in ("reader", "cli") and not client.busy and len(client.commands) < 2
