"""Plots in which a banned account got round its ban. Each returns whether the promise held."""

import shutil
import signal
import time
from asyncio import sleep

from steps import two_honest_relays_down


async def stale_on_start(w):
    """Two honest relays are down for a ban. Later all eight are up, but the three that hold it are 100 ms slower."""
    async with two_honest_relays_down(w) as honest:
        print("ban:", (await w.owner.cli("ban", w.keys["m2"]))[:2])
    for i in honest[2:]:
        w.fronts[i].latency = 0.1
    await sleep(20)
    print("20 s later, send:", sent := await w.devices["m1"].cli("send", "general", "behind their back"))
    code, posts, warnings = await w.devices["m2"].read("general")
    print("the banned member reads:", texts := [post["text"] for post in posts], repr(warnings))
    return sent[0] == 0 and not texts


async def restored_unban(w):
    """A backup of the owner's home is made while an unban is queued, and is restored after the member is re-banned."""
    owner, bans = w.owner, lambda: w.devices["m1"].call("banned", offset=0, limit=9)
    await owner.stop(signal.SIGTERM)
    await owner.cli("ban", w.keys["m2"])
    offline = w.task(w.cut([("olive", i) for i in range(8)], "reset", 6))
    print("unban:", (await owner.cli("unban", w.keys["m2"], "--timeout", "1s"))[:2])
    shutil.copytree(owner.home, owner.home + ".old")
    await offline
    await owner.cli("status")
    print("ban again:", (await owner.cli("ban", w.keys["m2"]))[:2])
    await sleep(1)
    print("banned:", len((await bans())["result"]["people"]))
    shutil.rmtree(owner.home)
    shutil.move(owner.home + ".old", owner.home)
    print("`moot status` on the restored home warns:", repr((await owner.cli("status"))[2]))
    await sleep(2)
    print("banned:", left := len((await bans())["result"]["people"]))
    return left == 1


async def rejoin_by_own_invite(w):
    """A banned moderator and a kicked one each come back as a new identity, through an invite that they made."""
    links = {}
    for who in ("mia", "moe"):
        links[who] = (await w.devices[who].cli("invite", "--never-expires"))[1]["link"]
    await sleep(1)
    print("ban:", (await w.owner.cli("ban", w.keys["mia"], "--now"))[:2])
    print("kick:", await w.owner.act("kick", "moe"))
    print("send:", (await w.devices["m1"].cli("send", "general", "glad they are gone"))[:2])
    disguised = [await w.device(who + "-again", who + "-again", link) for who, link in links.items()]
    honest = await w.device("newcomer", "newcomer", w.link)
    assert await w.until(lambda: honest.state.get("membership") == "member", 30), "the owner's invite must still work"
    await sleep(5)
    print("they are:", states := [device.state["membership"] for device in disguised])
    print("and read:", read := [(await device.read("general"))[:2] for device in disguised])
    return "member" not in states and "glad they are gone" not in str(read)


async def rejoin_by_raid_invite(w):
    """Staff ban a raid by the time at which it arrived. A raider comes back as a new identity, by the same invite."""
    leaked = (await w.owner.cli("invite"))[1]["link"]
    await sleep(3)
    began = int(time.time()) - 1
    raider = await w.device("raider", "raider", leaked)
    assert await w.until(lambda: raider.state.get("membership") == "member", 30), "the raider must get in at first"
    print("ban:", (await w.owner.cli("ban", "--joined-after", str(began)))[:2])
    assert await w.until(lambda: raider.state["membership"] == "banned", 30), "the raider must be banned"
    await sleep(2)
    disguised = await w.device("raider-again", "raider-again", leaked)
    honest = await w.device("newcomer", "newcomer", w.link)
    assert await w.until(lambda: honest.state.get("membership") == "member", 30), "the other invite must still work"
    await sleep(5)
    print("the raider's new identity is:", state := disguised.state["membership"])
    return state != "member"
