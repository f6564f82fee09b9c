"""Kinds of request and fault that are added to some runs. Each has checks of its own in extra_checks.py."""

import asyncio
import contextlib
import itertools
import random
import time
from asyncio import sleep

import steps
import wire
import ws
from stories.security.insider import merge, rotate

from . import direct, everyday, files, member_roles, owners, plans, threads, rogue
from .client import ASIDE, NOTES

# How often a seed plays each. Seeds below FIRST_SEED play none unless asked to, so that they keep the plans they had.
EXTRAS = {"edits": 0.6, "restrictions": 0.35, "former-staff": 0.3, "hostile-staff": 0.25, "small-quorum": 0.15}
FIRST_SEED = 2000
# These came later, and are drawn apart for the same reason.
LATER_EXTRAS = {"replays": 0.3, "flooding-staff": 0.2, "mentions": 0.5}
FIRST_LATER_SEED = 6000
LAST_EXTRAS = {"timeouts": 0.4}
FIRST_LAST_SEED = 7020
WRITERS = ["m0", "m2", "m3", "m4"]  # Nobody who has the right to ever removes them.
TIMED_OUT = "m1"  # He writes no notes, whose edits and reactions a timeout would put in doubt.
SMALL_QUORUM = 3


class Extras:
    """rob is a member and rex a moderator. Each joins with the real client, and from then on is a `Rogue`."""

    def __init__(self, stage):
        self.stage, args = stage, stage.args
        self.plan, self.noise = random.Random(f"extras {args.seed}"), stage.noise
        drawn = [name for name, share in EXTRAS.items() if self.plan.random() < share and args.seed >= FIRST_SEED]
        later = self.later_plan = random.Random(f"later extras {args.seed}")
        drawn += [
            name for name, share in LATER_EXTRAS.items() if later.random() < share and args.seed >= FIRST_LATER_SEED
        ]
        last = self.last_plan = random.Random(f"last extras {args.seed}")
        drawn += [name for name, share in LAST_EXTRAS.items() if last.random() < share and args.seed >= FIRST_LAST_SEED]
        drawn += everyday.draw(args.seed) + files.draw(args.seed) + threads.draw(args.seed)
        drawn = plans.choose(args.seed, drawn + direct.draw(args.seed), bool(args.broker))
        self.chosen = owners.draw(args.seed) or member_roles.draw(args.seed) or drawn if args.also is None else args.also
        self.notes, self.numbers = [], itertools.count(1)

    async def set_up(self):
        stage, owner = self.stage, self.stage.owner
        if not self.chosen:
            return
        assert await owner.act("createChannel", private=False, change={"name": NOTES})
        if "mentions" in self.chosen:
            assert await owner.act("createChannel", private=False, change={"name": ASIDE})
        rob, rex = await asyncio.gather(stage.join("rob", "cli"), stage.join("rex", "cli"))
        del stage.devices["rob"], stage.devices["rex"]
        assert await owner.act("grant", "rex", role=owner.roles[10])
        for client in (rob, rex):
            text = f"<note {next(self.numbers)}>"
            client.log("note", op="post", text=text, id=None)
            code, answer, why = await client.cli("send", NOTES, text)
            assert code == 0, why
            client.log("note_id", text=text, id=answer["id"])
            client.log("delivery", id=answer["id"], state="saved")
        self.rob, self.rex = rogue.Rogue(stage, "rob"), rogue.Rogue(stage, "rex")
        if "small-quorum" in self.chosen:
            assert await owner.act("configure", change={"sendQuorum": SMALL_QUORUM})

    def start(self):
        """Starts the jobs, and gives the tasks that go on until the load ends."""
        stage, seconds = self.stage, self.stage.args.seconds
        starts = [self.plan.uniform(3, seconds * 0.4) for _ in range(3)]
        starts = [3, 12, 45] if stage.args.calm else starts  # One after another, so that each check has cases.
        if "restrictions" in self.chosen:
            stage.job(self.restrict(starts[0], purge=self.plan.random() < 0.3 and not stage.args.calm))
        if {"former-staff", "hostile-staff", "flooding-staff"} & set(self.chosen):
            stage.job(self.betray(starts[1], keyless=self.plan.random() < 0.5))
        if "small-quorum" in self.chosen:
            stage.job(self.split(starts[2]))
        if "replays" in self.chosen:
            stage.replay = self.replay
            stage.job(self.lose_a_rotation(self.later_plan.uniform(5, seconds * 0.8)))
        if "timeouts" in self.chosen:
            stage.job(self.time_out(self.last_plan.uniform(3, seconds * 0.6), lift=self.last_plan.random() < 0.5))
        load = [self.write, self.read] * bool(self.chosen) + [self.mention] * ("mentions" in self.chosen)
        return [stage.task(work()) for work in load]

    async def insist(self, method, target=None, **facts):
        """Has the owner or the admin do something, and waits until one of them says that it is saved."""
        for senior in itertools.cycle([self.stage.owner, self.stage.devices["ada"]]):
            if senior.api and not senior.busy and (await senior.act(method, target, **facts) or {}).get("saved"):
                return
            await sleep(0.5)

    # Edits, deletions and reactions

    async def note(self, client, op, **facts):
        """Gives the id of the message, if the app took it."""
        channel, recorded = self.stage.channels[NOTES], dict(facts, text=facts.get("text", f"#{next(self.numbers)}"))
        client.log("note", op=op, id=None, **recorded)
        if name := await client.ask("send" if op == "post" else op, channel=channel, **facts):
            client.log("note_id", text=recorded["text"], id=name)
        return name

    async def write(self):
        stage = self.stage
        while True:
            await sleep(self.noise.expovariate(1.5))
            ready = lambda c: c.name in WRITERS and NOTES in c.following and stage.can_speak(c)
            if not (client := stage.pick(ready)):
                continue
            ops = ["post"] + ["edit", "edit", "react", "react", "delete"] * ("edits" in self.chosen)
            op, own = self.noise.choice(ops), [name for name, who in self.notes[-12:] if who == client.who]
            if op == "post" or not own:
                if name := await self.note(client, "post", text=f"<note {next(self.numbers)}>"):
                    self.notes.append((name, client.who))
            elif op == "edit":
                await self.note(client, op, post=self.noise.choice(own), text=f"<note {next(self.numbers)}>")
            elif op == "react":
                name, on = self.noise.choice(self.notes[-4:])[0], self.noise.random() < 0.7
                await self.note(client, op, post=name, emoji="👍", on=on)
            else:
                self.notes.remove((name := own[0], client.who))
                await self.discard(client, name)

    async def discard(self, author, name):
        """Its author deletes a note, or the owner removes it, or a stranger to it tries to change it."""
        how, stage = self.noise.choice(["delete", "delete", "remove", "forge"]), self.stage
        if how == "delete":
            await self.note(author, "delete", post=name)
        elif how == "remove":
            stage.log("note_removal", post=name)
            stage.task(stage.owner.act("removePost", author=stage.keys[author.who], post=name))
        elif pattern := self.rob.pattern():
            for body in (rogue.edit(name, "<forged edit>"), rogue.deletion(name)):
                await self.rob.say(body, pattern)

    async def read(self):
        while True:
            await sleep(self.noise.expovariate(0.5))
            free = lambda c: c.role in ("reader", "cli") and not c.busy and len(c.commands) < 2
            if client := self.stage.pick(free):
                search = client.api and self.noise.random() < 0.3
                self.stage.task(
                    client.search() if search else client.pages(NOTES) if client.api else client.read(NOTES)
                )

    # Mentions

    async def mention(self):
        stage = self.stage
        while True:
            await sleep(self.noise.expovariate(1))
            if client := stage.pick(lambda c: c.name in WRITERS and stage.can_speak(c)):
                apps = (c for c in stage.devices.values() if c.role in ("follower", "reader"))
                others = [c.who for c in apps if c.who != client.who]
                text = f"<mention {next(self.numbers)} from {client.name}>"
                stage.task(client.say(ASIDE, text, mentions=self.noise.sample(others, 2)))

    # Timeouts and lockdowns

    async def forge_posts(self, author, pattern, since):
        """One post with its true date, and one that claims to be from just before `since`."""
        for dated, under in ((None, author.pattern()), (since - 1, pattern)):
            text = f"<forged {next(self.numbers)}>"
            self.stage.log("forged", who=author.who, text=text, backdated=bool(dated))
            await author.say(rogue.post(text), under if author is self.rob else pattern, dated)

    async def restrict(self, start, purge):
        await sleep(start)
        await self.forge_posts(self.rob, self.rob.pattern(), time.time())  # These may be shown.
        await sleep(3)
        timeout = dict(member=self.stage.keys["rob"], seconds=3600)
        for method, facts in (("configure", dict(change={"lockedDown": True})), ("timeout", timeout)):
            pattern, since = self.rob.pattern(), time.time()
            await self.insist(method, **facts)
            await sleep(4)
            await self.forge_posts(self.rob, pattern, since)
            await sleep(6)
            if method == "configure":
                await self.insist(method, change={"lockedDown": False})
        if purge:
            await self.insist("ban", "rob", purge=True)

    async def time_out(self, start, lift):
        """A member with the real app keeps talking before, under and after a timeout, which runs out or is lifted."""
        stage = self.stage
        member, key = stage.devices[TIMED_OUT], stage.keys[TIMED_OUT]

        async def talk():
            while True:
                await sleep(self.noise.expovariate(2))
                if stage.can_speak(member):
                    stage.say(member)

        await sleep(start)
        talking = stage.task(talk())
        await sleep(4)
        await self.insist("timeout", member=key, seconds=25 if lift else 10)
        await sleep(8)
        if lift:
            await self.insist("timeout", member=key, seconds=0)
        await sleep(8)
        talking.cancel()

    async def conclude(self):
        """Lifts a lockdown that a slow command has put on again, and lets in the newcomers who asked during one."""
        owner = self.stage.owner
        if "restrictions" in self.chosen:
            if owner.state.get("lockedDown"):
                await self.insist("configure", change={"lockedDown": False})
            waiting = {each["person"]["key"] for each in await owner.ask("applicants") or ()}
            for who in (who for who in ("late0", "late1") if self.stage.keys.get(who) in waiting):
                await owner.act("approve", who)

    # Hostile and former staff

    async def betray(self, start, keyless):
        await sleep(start)
        stage, rex = self.stage, self.rex
        pattern, heads, since = rex.pattern(), rex.heads, time.time()
        if "hostile-staff" in self.chosen:
            stage.log("hostile", keyless=keyless)
            await self.disrupt(keyless)
        if "flooding-staff" in self.chosen:
            if "hostile-staff" not in self.chosen:
                stage.log("hostile", keyless=False)
            stage.job(self.flood_the_log())
            await sleep(3)
        await self.insist("ban", "rex")
        stage.log("ousted")
        while "former-staff" in self.chosen:
            await sleep(4)
            await self.haunt(heads, since)
            await self.forge_posts(rex, pattern, since)
            if stage.healed:
                break

    async def disrupt(self, keyless):
        """While he still has his role: acts above his rank, two histories, a withheld parent and a rotation without keys."""
        rex, keys = self.rex, self.stage.keys
        await rex.act([rogue.ban(keys["ada"]), rogue.ban(keys["olive"]), rogue.grant(keys["rob"], 50)], rex.heads)
        for length in (3, 20):
            await rex.act([merge()] * length, rex.heads, at=int(time.time()) - length)
        await rex.act([rotate(bytes(16))], [rex.sign(merge(packed=True), rex.heads)])
        await sleep(2)
        rex.read_log()
        if keyless:
            await rex.act([rotate(rex.header(self.noise.randbytes(32)))], rex.heads)
        place, ahead = (wire.EVENT, bytes.fromhex(rex.fold.epoch())), int(time.time()) + 600
        await rex.offer([rex.envelope(bytes([99, n]), [place], ahead) for n in range(4)], recorded=False)
        await sleep(3)

    async def flood_the_log(self):
        """For ten seconds, before and after his ban, he adds to one chain, withholds some of it, and sends odd envelopes."""
        rex = self.rex
        rex.read_log()
        parents = rex.heads[:32]
        for step in range(20):
            if step == 12:  # Nobody can place what follows.
                parents = [rex.sign(merge(packed=True), parents)]
            parents = [await rex.act([merge()] * 3, parents)]
            odd = rex.envelope(self.noise.randbytes(8000), [(wire.CONTROL,), (wire.ROTATIONS,)])
            await asyncio.gather(rex.offer([odd], recorded=False), sleep(0.5))

    async def haunt(self, heads, since):
        """After his ban he signs as if it had not happened, or on top of it, and buries it under envelopes of his own."""
        rex, keys = self.rex, self.stage.keys
        rex.read_log()
        rotation = rotate(rex.header(self.noise.randbytes(32)))
        actions = [rogue.ban(keys["m4"]), rogue.unban(keys["rex"]), rotation, merge(packed=True)]
        parents, at = self.noise.choice([(heads, int(since)), (heads, None), (rex.heads[:32], None)])
        await rex.act(self.noise.sample(actions, 2), parents, at)
        junk = [rex.envelope(self.noise.randbytes(8), [(wire.CONTROL,), (wire.ROTATIONS,)]) for _ in range(20)]
        await rex.offer(junk, recorded=False)

    # A small send quorum

    async def split(self, start):
        """Half the devices reach three relays and the rest the other five, for long enough that both sides must talk."""
        await sleep(start)
        stage = self.stage
        relays, names = self.plan.sample(range(8), 8), self.plan.sample(sorted(stage.devices), len(stage.devices))
        sides = [(name, relays[SMALL_QUORUM:] if k % 2 else relays[:SMALL_QUORUM]) for k, name in enumerate(names)]
        await stage.cut([(name, i) for name, lost in sides for i in lost], "reset", 35)

    # A stranger who replays

    async def lose_a_rotation(self, start):
        """Two relays lose their disks just after a rotation, while a member is away. No more than two ever lose one."""
        await sleep(start)
        stage = self.stage
        if away := stage.pick(lambda c: c.name in WRITERS and not c.busy):
            stage.job(stage.hurt_client(away, "kill", 6))
        await stage.staff(50).act("rotate")
        well = sorted(set(stage.listed) - stage.sick)
        for i in self.noise.sample(well, min(len(well), max(0, 2 - stage.lost_disks))):
            stage.lost_disks += 1
            stage.sick.add(i)
            stage.job(stage.hurt_relay(i, "wipe", 0))

    async def replay(self, i):
        """He makes a relay that lost its disk look whole, with the log and marks from before the newest rotation, and new chat."""
        stage = self.stage
        newest = max((k for k, e in enumerate(stage.hoard) if stage.is_rotation(e)), default=0)
        has_key = lambda e: any(tag[0] == "w" for tag in e["tags"])
        # The staff's marks have a write key too.
        staff = {e["pubkey"] for e in stage.hoard if not has_key(e)}
        is_chat = lambda e: has_key(e) and e["pubkey"] not in staff
        old = [e for e in stage.hoard[:newest] if not is_chat(e)] + list(filter(is_chat, stage.hoard))[-30:]
        with contextlib.suppress(*ws.GONE, TimeoutError):
            accepted = await asyncio.wait_for(steps.publish(stage.fronts[i].backend, old), 2)
            stage.log("replayed", relay=i, offered=len(old), accepted=accepted)
