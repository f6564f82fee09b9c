#!/usr/bin/env python3
"""What earlier releases stored opens whole: homes, relay folders, backups and invites. store.py made the archives."""

import argparse
import asyncio
import json
import os
import shutil
import sqlite3
import tarfile
from contextlib import closing

from release import FILE, HERE, INCOMPLETE, PASSPHRASE, QUEUED, release, until


def assert_kept(then, now, where):
    """An answer may have gained fields, and must be the same otherwise."""
    if isinstance(then, dict) and isinstance(now, dict):
        for key, value in then.items():
            assert key in now, f"{where} has lost `{key}`"
            assert_kept(value, now[key], f"{where} / {key}")
    elif isinstance(then, list) and isinstance(now, list) and len(then) == len(now):
        for number, pair in enumerate(zip(then, now, strict=True)):
            assert_kept(*pair, f"{where} / {number}")
    else:
        assert then == now, f"{where} was {then!r}, and is {now!r}"


def make_original(home):
    """A home tells that it is a copy by a file's inode and change time. Unpacking changes them, unlike an upgrade."""
    for path in home.rglob("origin-*"):
        with closing(sqlite3.connect(path.with_name("state.db"))) as database, database:
            file = path.stat()
            seconds, nanoseconds = divmod(file.st_ctime_ns, 10**9)
            database.execute("UPDATE origin SET birthmark = ?", [f"{file.st_ino} {seconds} {nanoseconds}"])


async def homes_open_without_the_relays(stage, facts):
    async def opens(name):
        now = await stage.shown(stage.member(name), "--timeout", "1s", code=INCOMPLETE)
        assert_kept(facts["shown"][name], now, f"{name}'s home")

    await asyncio.gather(*map(opens, facts["shown"]))


async def a_copied_home_keeps_the_queued_text(stage):
    _, outbox = await stage.member("copy").attempt("outbox", "--timeout", "1s")
    assert QUEUED in json.dumps(outbox), f"the outbox of a copied home is {outbox}"


async def restored(stage, name):
    backup, device = json.loads((stage.path / "backup.json").read_text()), stage.member(name)
    addresses = [community["address"] for community in backup["communities"]]
    api = await device.app()
    reply = await api.call("start", name="meg", key=backup["key"], passphrase=PASSPHRASE, addresses=addresses)
    assert "error" not in reply, reply
    assert await until(lambda: "staff" in api.channels, 60), "the backup's community did not come back"
    await device.stop()
    return device


async def the_backup_restores_everything_from_the_relays(stage, facts):
    """No other device is online, so whatever it shows was in the relays' folders."""
    device = await restored(stage, "restored")
    await stage.shown(device)  # Names are learned by reading.
    then = facts["shown"]["meg"]
    for post in then["read general"] + then["read staff"] + then["search harbour"] + threads(then):
        # This device sent none of them, and has fetched xan's only after his ban.
        post.update(saved=None, unverified=post["name"] == "xan")
    assert_kept(then, await stage.shown(device), "meg's backup")
    await the_file_and_the_conversation_are_there(stage, facts, device)


def threads(shown):
    return [post for question, posts in shown.items() if question.startswith("thread") for post in posts]


async def the_file_and_the_conversation_are_there(stage, facts, meg):
    """Formats 1 and 2 had neither."""
    if "file" in facts:
        await meg.do("download", facts["file"], "--to", str(stage.path / "fetched"), *stage.unlock())
        assert (stage.path / "fetched").read_text() == FILE
        direct = await meg.do("read", "--dm", facts["ana"], *stage.unlock())
        assert_kept(*([post["text"] for post in posts] for posts in (facts["direct"], direct)), "the conversation")


async def the_relays_backups_have_everything(stage, facts):
    """A new device has only the relays to read from. They are no witnesses yet, so it may doubt what it reads."""
    await stage.start_relays("backups")
    device = await restored(stage, "from-backups")
    _, answer = await device.attempt("read", "general", *stage.unlock())
    texts = [post["text"] for post in (answer["partial"] if isinstance(answer, dict) else answer)]
    assert texts == [post["text"] for post in facts["shown"]["meg"]["read general"]], answer
    await device.do("download", facts["file"], "--to", str(stage.path / "fetched"), *stage.unlock())
    assert (stage.path / "fetched").read_text() == FILE
    await stage.stop_relays()


async def queued_work_is_done(stage, facts):
    olive, ana = stage.member("olive"), stage.member("ana")
    await olive.steward()
    await ana.app()

    async def is_done():
        roles = {member["key"]: member["role"] for member in await ana.do("members")}
        return roles[facts["ana"]] == "moderator" and QUEUED in await olive.texts()

    assert await until(is_done, 60), "the queued message and grant did not both go out"


async def what_was_queued_under_a_passphrase_is_sent(stage, facts):
    """Formats 1 to 3 had none."""

    async def is_sent():
        await stage.member("meg").attempt("outbox", *stage.unlock())
        return facts["locked"] in [post["text"] for post in await stage.member("olive").do("read", "staff")]

    assert "locked" not in facts or await until(is_sent, 60), "the protected home's queued message did not go out"


async def the_invite_admits_all_but_the_banned(stage, facts):
    newcomer = await stage.join("newcomer", facts["invite"])
    assert await newcomer.texts() == [post["text"] for post in facts["shown"]["olive"]["read general"]] + [QUEUED]
    code, answer = await stage.member("xan").attempt("join", facts["invite"], "--timeout", "60s")
    assert code == 1 and "banned" in answer["error"], f"the banned account's `moot join` gave {code}: {answer}"


async def a_switch_without_the_relays_is_not_called_queued(stage):
    code, answer = await stage.member("olive").attempt("format", "switch", "--timeout", "1s")
    assert code == 1 and "not been switched" in answer["error"], f"`moot format switch` gave {code}: {answer}"


async def the_owner_switches_the_format(stage):
    olive, ana = stage.member("olive"), stage.member("ana")
    before = await ana.texts()
    assert not (await ana.do("format"))["switched"], "it was switched unasked"
    assert (await olive.do("format", "switch", "--timeout", "60s"))["switched"]
    await olive.do("send", "general", "after the switch")
    assert await ana.texts() == [*before, "after the switch"]


async def a_steward_without_the_keys_refills_a_file_whose_author_is_away(stage, facts):
    def copies():
        return len(list(stage.path.glob("relays/0/files/??/*/*")))

    olive, before = stage.member("olive"), copies()
    await stage.start_relays()
    await olive.do("format", "switch", "--timeout", "60s")
    invite = await olive.do("invite", "--no-history")
    await olive.steward()
    ada = await stage.join("ada", invite["link"])
    await olive.stop()
    await olive.do("grant", ada.key, "admin")
    await ada.steward()
    await stage.stop_relays()
    shutil.rmtree(stage.path / "relays" / "0")
    await stage.start_relays()
    assert before and await until(lambda: copies() == before, 90), "the file was not refilled"
    await stage.member("ana").do("delete", facts["file"], "--timeout", "60s")
    await stage.member("ana").app()
    assert await until(lambda: copies() == 0, 60), "the file's author could not delete the copy"


def unpack(stage):
    with tarfile.open(stage.archive) as archive:
        archive.extractall(stage.path)
    homes = stage.path / "homes"
    shutil.copytree(homes / "ana", homes / "copy")
    make_original(homes)
    for journal in stage.path.rglob("*.jnl"):
        journal.touch()  # As if the relays had served from these files. They would take copies for restored ones.
    return json.loads((stage.path / "facts.json").read_text())


async def play(moot, number):
    async with release(moot, number) as stage, asyncio.timeout(300):
        facts = unpack(stage)
        stage.questions = list(facts["shown"]["meg"])

        await homes_open_without_the_relays(stage, facts)
        await a_copied_home_keeps_the_queued_text(stage)
        await a_switch_without_the_relays_is_not_called_queued(stage)
        if (stage.path / "backups").exists():
            await the_relays_backups_have_everything(stage, facts)
        await stage.start_relays()
        await the_backup_restores_everything_from_the_relays(stage, facts)
        await queued_work_is_done(stage, facts)
        await what_was_queued_under_a_passphrase_is_sent(stage, facts)
        await the_invite_admits_all_but_the_banned(stage, facts)
        await the_owner_switches_the_format(stage)
    if "file" in facts:
        async with release(moot, number) as stage, asyncio.timeout(300):
            await a_steward_without_the_keys_refills_a_file_whose_author_is_away(stage, unpack(stage))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--moot", default="bin/moot", type=os.path.abspath)
    parser.add_argument("name", choices=[path.name.removesuffix(".tar.xz") for path in HERE.glob("format-*")])
    args = parser.parse_args()
    asyncio.run(play(args.moot, int(args.name.removeprefix("format-"))))
    print(f"{args.name}: holds")
