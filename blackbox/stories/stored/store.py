#!/usr/bin/env python3
"""Has a release of `moot` make a small community, and packs all that it stored as format-NUMBER.tar.xz.

Run it once for each release that changes a format, and never again for that number.
"""

import argparse
import asyncio
import json
import tarfile
from pathlib import Path
from typing import Any

from release import FILE, PASSPHRASE, QUEUED, QUEUED_CODE, RELAYS, Person, Release, need, release


async def found(stage: Release, olive: Person, *others: Person) -> str:
    """Gives the invite by which the others came."""
    for person in olive, *others:
        await person.do("init", "--name", person.name)
    await olive.do("create", "Harbour", "--relay", *stage.urls)
    invite: str = (await olive.do("invite", "--never-expires", "--unlimited-uses"))["link"]
    await olive.steward()
    for person in others:
        person.key = (await person.do("join", invite))["member"]
        await person.do("send", "general", f"{person.name} has come to the harbour")
    await olive.stop()
    return invite


async def live(olive: Person, meg: Person, ana: Person, xan: Person) -> None:
    """A role, a private channel, every kind of message, and a ban with its rotations."""
    await olive.do("grant", meg.key, "moderator")
    await olive.do("channel", "create", "staff", "--private", "--topic", "Behind the scenes")
    await olive.steward()
    await olive.do("channel", "add", "staff", meg.key, ana.key, xan.key)
    await olive.do("role", "create", "Crew")
    await olive.do("role", "give", "Crew", ana.key)
    await meg.do("send", "staff", "before the ban")
    question = (await ana.do("send", "general", "when is high tde?"))["id"]
    await ana.do("edit", question, "when is high tide? 潮 🌊")
    await ana.do("delete", (await ana.do("send", "general", "wrong harbour, sorry"))["id"])
    await meg.do("read", "general")
    await meg.do("reply", question, "at noon, @ana")
    await meg.do("react", question, "👍")
    await olive.do("ban", xan.key, "--reason", "spam", "--now")
    await olive.do("send", "general", "after the ban")
    await olive.do("send", "staff", "after the ban, in private", "--timeout", "90s")


async def share(stage: Release, meg: Person, ana: Person) -> str:
    """A thread, a pin, direct messages and a file. Gives the id of the post that has the file."""
    (stage.path / "tides.txt").write_text(FILE)
    post: str = (await ana.do("send", "general", "the table", "--file", str(stage.path / "tides.txt")))["id"]
    await meg.do("read", "general")
    await meg.do("reply", post, "thank you", "--thread")
    await meg.do("pin", post)
    await ana.do("dm", meg.key, "between us")
    await meg.do("dm", ana.key, "of course")
    stage.questions += [f"thread {post}", "pins general"]
    return post


async def make(stage: Release) -> dict[str, Any]:
    (stage.path / "passphrase").write_text(PASSPHRASE)
    await stage.start_relays()
    olive, meg, ana, xan = map(stage.member, ("olive", "meg", "ana", "xan"))
    invite = await found(stage, olive, meg, ana, xan)
    await live(olive, meg, ana, xan)
    file = await share(stage, meg, ana)
    direct = await meg.do("read", "--dm", ana.key)
    shown = {}
    for person in olive, meg, ana:
        await stage.shown(person)  # Names are learned by reading.
        shown[person.name] = await stage.shown(person)
    await olive.stop()

    api = await meg.app()
    saved = await api.call("backup", passphrase=PASSPHRASE)
    Path(saved["result"]["file"]).rename(stage.path / "backup.json")
    need("error" not in await api.call("protect", passphrase=PASSPHRASE), "meg's home was not protected")
    await meg.stop()

    (stage.path / "backups").mkdir()
    for number in range(RELAYS):
        data, to = (str(stage.path / folder / str(number)) for folder in ("relays", "backups"))
        backup = await stage.spawn("relay", "backup", "--data", data, "--to", to)
        need(await backup.wait() == 0, f"{data} was not backed up")
    await stage.stop_relays()
    for person, command in (
        (ana, ("send", "general", QUEUED)),
        (olive, ("grant", ana.key, "moderator")),
        (meg, ("send", "staff", QUEUED, *stage.unlock())),
    ):
        code, answer = await person.attempt(*command, "--timeout", "2s")
        need(code == QUEUED_CODE, f"`moot {command[0]}` was not queued: {answer}")
    return {"invite": invite, "ana": ana.key, "shown": shown, "file": file, "direct": direct, "locked": QUEUED}


async def store(moot: str, number: int) -> None:
    async with release(moot, number) as stage:
        (stage.path / "facts.json").write_text(json.dumps(await make(stage), indent=1))
        with tarfile.open(stage.archive, "x:xz") as archive:
            for part in sorted(stage.path.iterdir()):
                archive.add(part, part.name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--moot", required=True, help="the release's `moot` program")
    parser.add_argument("number", type=int)
    args = parser.parse_args()
    asyncio.run(store(args.moot, args.number))
