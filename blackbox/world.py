"""A community of real processes: eight relays, a proxy in front of each, and the members' devices."""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import traceback
from asyncio import sleep

import feeds
import front
import wire
from device import CHANNELS, Device

STAFF = {"olive": 100, "ada": 50, "abe": 50, "mia": 10, "moe": 10, "max": 10}
MEMBERS = [f"m{i}" for i in range(8)]
SECOND_DEVICES = ["m0", "ada"]


def roll_back(data: str, copy: str) -> None:
    """Puts a stopped relay's folder back as a disk's snapshot would, so that it cannot tell."""
    subprocess.run([os.path.join(os.path.dirname(__file__), "../scripts/roll-back"), data, copy], check=True)


class Unfinished(Exception):
    """The run could not be played to its end, so it shows nothing about the promises."""


class World:
    def __init__(self, args):
        if args.keep:
            os.makedirs(args.keep)
        self.args, self.dir, self.began = args, args.keep or tempfile.mkdtemp(prefix="moot-blackbox-"), time.monotonic()
        # The seed fixes the random choices but not the timing, so it repeats a run only roughly.
        self.rng, self.noise = random.Random(args.seed), random.Random(f"noise {args.seed}")
        self.record, self.owners, self.files, self.tasks, self.cuts, self.devices = [], {}, {}, set(), {}, {}
        self.keys, self.channels, self.hoard, self.first_seen, self.servers, self.others = {}, {}, [], {}, [], []
        self.community, self.said, self.relays, self.sick, self.polluted = None, 0, {}, set(), 0
        self.fronts, self.relay_options, self.link = [], [], None
        self.slowness = collections.defaultdict(list)  # How late each heartbeat was, by ten seconds of the run.
        self.launcher = []  # A command that runs each process in its own place.
        self.spawning = set()  # An event for each process that is starting, and not yet in `owners`.
        self.liars = self.rng.sample(range(8), args.liars)
        self.stock = random.Random(f"stock {args.seed}").sample(range(8), args.stock)
        self.told = collections.Counter()  # How often each (lie, "nostr" or "feeds") changed what a client got.
        self.downloaded = collections.Counter()  # The bytes that each device was sent, by all relays together.
        self.watchers = []  # Each is told of every message that reaches a relay.
        self.taps = {}  # For some devices, a list that is given every message which they are sent.
        self.false_clock, self.page = self.rng.choice([-86400, -600, 600, 86400]), self.rng.choice([37, 100, 1000])

    def now(self):
        return time.monotonic() - self.began

    def log(self, kind, **facts):
        self.record.append({"t": round(self.now(), 3), "kind": kind, **facts})

    def secret(self, who):
        return random.Random(f"{self.args.seed} {who}").randbytes(32).hex()

    def identities(self):
        return {key: self.secret(who) for who, key in self.keys.items()}

    def task(self, job):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.log("harness_error", error=f"{job.__qualname__}: {task.exception()!r}")

        task = asyncio.create_task(job)
        self.tasks.add(task)
        task.add_done_callback(done)
        return task

    @contextlib.contextmanager
    def starting(self):
        self.spawning.add(spawned := asyncio.Event())
        try:
            yield
        finally:
            self.spawning.remove(spawned)
            spawned.set()

    async def spawn(self, name, *args, stderr=None):
        with self.starting(), open(os.path.join(self.dir, f"{name}.log"), "a") as log:
            process = await asyncio.create_subprocess_exec(
                *self.launcher,
                self.args.moot,
                *args,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=stderr or log,
                env={k: v for k, v in os.environ.items() if k == "MOOT_LOG" or not k.startswith("MOOT_")}
                | {"XDG_STATE_HOME": os.path.abspath(os.path.join(self.dir, f"{name}.notes"))},
            )
            self.owners[process] = name
        return process

    def published(self, device, event):
        # A steward who refills a relay copies the liars' junk too, which is not recorded as the steward's own event.
        if feeds.short(event) not in self.first_seen and event["kind"] == 4747 and event["pubkey"] != front.LIARS_KEY:
            self.first_seen[feeds.short(event)] = self.now()
            self.hoard.append(event)
            self.log("published", dev=device, event=event)
            for liar in self.liars:
                for link in list(self.fronts[liar].links):
                    link.overhear(event)

    def is_rotation(self, event):
        return wire.address(wire.Link.parse(self.link).control_key, wire.ROTATIONS) in feeds.addresses(event)

    async def start_relay(self, i):
        self.relays[i] = await self.spawn(
            f"relay{i}",
            "relay",
            "--listen",
            self.fronts[i].backend.removeprefix("ws://"),
            "--threads",
            "1",
            "--data",
            os.path.join(self.dir, f"relay{i}"),
            "--connections-per-client",
            "0",
            *self.relay_options[i],
        )
        self.fronts[i].backend = (await self.relays[i].stdout.readline()).decode().strip()
        assert self.fronts[i].backend, "a relay did not start"
        self.log("relay", relay=i, up=True)

    async def wipe_relay(self, i):
        self.relays[i].kill()
        await self.relays[i].wait()
        shutil.rmtree(os.path.join(self.dir, f"relay{i}"))
        await self.start_relay(i)

    async def until(self, condition, seconds):
        for _ in range(int(seconds * 10)):
            if condition():
                return True
            await sleep(0.1)
        return False

    async def device(self, name, who, link=None):
        device = self.devices[name] = Device(self, name, who)
        device.busy = True
        await device.init()
        await device.start()
        if link:
            device.log("join", answer=await device.call("join", link=link))
        device.busy = False
        return device

    async def add_relay(self, *options):
        """Starts a relay and its proxy, and returns the proxy."""
        proxy = front.Front(self, len(self.fronts))
        self.fronts.append(proxy)
        self.relay_options.append(options)
        self.servers.append(await proxy.listen())
        await self.start_relay(proxy.index)
        return proxy

    async def prepare(self):
        """Starts whatever must run before the community is set up."""

    async def set_up(self):
        await asyncio.gather(*(self.add_relay() for _ in range(8)))
        owner = self.owner = await self.device("olive", "olive")
        created = await owner.call("create", name="Test", relays=[f.url for f in self.fronts])
        assert "result" in created, created
        assert await self.until(lambda: owner.roles and owner.state.get("caughtUp"), 20)
        await owner.act("createChannel", private=False, change={"name": CHANNELS[1]})
        self.link = (await owner.act("createInvite", maxUses=0, needsApproval=False, withholdsHistory=False))["link"]
        await asyncio.gather(*(self.device(who, who, self.link) for who in [*STAFF, *MEMBERS][1:]))
        assert await self.until(lambda: all(len(d.following) == 2 for d in self.devices.values()), 30), (
            "not all were admitted"
        )
        for who, rank in list(STAFF.items())[1:]:
            assert await owner.act("grant", who, role=owner.roles[rank])
        self.address = (await owner.call("trust"))["result"]["address"]
        await asyncio.gather(*(self.device(who + "-b", who, self.address) for who in SECOND_DEVICES))
        await sleep(2)

    async def cut(self, links, how, seconds):
        """Resets or stalls the links, which are (device name, relay index) pairs, and restores them after that time."""
        links = [link for link in links if link not in self.cuts]
        self.cuts.update(dict.fromkeys(links, how))
        self.log("cut", links=links, how=how)
        for f in self.fronts:
            for link in list(f.links):
                if self.cuts.get((link.device, f.index)) == "reset":
                    link.close()
        await sleep(seconds)
        for link in links:
            del self.cuts[link]
        self.log("mend", links=links)

    async def heartbeat(self):
        """Records when the harness itself was short of processor time."""
        while True:
            before = self.now()
            await sleep(0.1)
            if self.now() - before > 0.6:
                self.log("lag", seconds=round(self.now() - before, 2))
            self.slowness[int(before // 10) * 10].append(self.now() - before - 0.1)

    def summary(self):
        """The last line of the record, with what the checker needs to decrypt the rest."""
        return dict(
            t=round(self.now(), 3),
            kind="end",
            seed=self.args.seed,
            liars=self.liars,
            stock=self.stock,
            mean_lag={start: round(sum(late) / len(late), 2) for start, late in self.slowness.items()},
            told={" in ".join(key): count for key, count in sorted(self.told.items())},
            polluted=self.polluted,
            link=self.link,
            keys=self.keys,
            identities=self.identities(),
        )

    def save(self, path):
        with open(path, "w") as file:
            file.writelines(json.dumps(line) + "\n" for line in self.record)

    def run(self, play):
        """Sets the community up, plays, and stops every process. Returns what `play` returned."""
        try:
            return asyncio.run(self.set_up_and(play))
        except (Exception, KeyboardInterrupt, asyncio.CancelledError) as error:
            traceback.print_exc()
            raise Unfinished(repr(error)) from error
        finally:
            if self.args.record:
                self.save(self.args.record)
            if not self.args.keep:
                shutil.rmtree(self.dir, ignore_errors=True)

    async def set_up_and(self, play):
        loop, me = asyncio.get_running_loop(), asyncio.current_task()
        loop.add_signal_handler(signal.SIGTERM, me.cancel)
        try:
            self.task(self.heartbeat())
            await asyncio.wait_for(self.prepare(), 300)
            await asyncio.wait_for(self.set_up(), 90)
            return await asyncio.wait_for(play(), self.args.seconds + 300)
        finally:
            for i, relay in self.relays.items():
                if relay.returncode not in (None, -signal.SIGKILL):
                    self.log("crash", dev=f"relay{i}", code=relay.returncode)
            for server in self.servers:
                server.close()
            for task in list(self.tasks):
                task.cancel()
            for process in self.owners:
                if process.returncode is None:
                    process.kill()
            await asyncio.gather(*(process.wait() for process in self.owners))
            self.record.append(self.summary())


def options(description):
    """The command-line options of everything that starts a world."""
    parser = argparse.ArgumentParser(description=description)
    option = parser.add_argument
    option("--moot", required=True, type=os.path.abspath, help="the `moot` program")
    option("--seed", type=int, default=0)
    option("--liars", type=int, default=3, help="how many of the eight relays may lie")
    option("--stock", type=int, default=0, help="how many of the eight relays offer only NIP-01")
    option("--seconds", type=float, default=45, help="how long random faults last")
    option("--rate", type=float, default=6, help="messages a second")
    option("--record", help="write the record here, for check.py")
    option("--keep", help="work in this new folder, and leave it")
    return parser
