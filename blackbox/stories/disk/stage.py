"""A small community on the black box's eight relays, with ways to hurt a device's disk and clock."""

import asyncio
import contextlib
import os
import resource
import signal
import struct
import subprocess
import sys
from asyncio import sleep

sys.dont_write_bytecode = True
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", ".."))

import device
import world

PATIENCE = 30


class Device(device.Device):
    """Also keeps every event that its app pushes, and follows channels only if `follows` is set."""

    def __init__(self, *args):
        super().__init__(*args)
        self.pushed, self.follows = [], True

    def take(self, frame):
        self.pushed.append(frame)
        super().take(frame)

    async def follow(self, channel):
        if self.follows:
            await super().follow(channel)

    def events(self, name):
        return [frame for frame in self.pushed if frame.get("event") == name]

    def shown(self):
        return [post["text"] for frame in self.events("posts") for post in frame["new"]]

    async def ask(self, method, **facts):
        answer = await self.call(method, **facts)
        assert "result" in answer, (method, answer)
        return answer["result"]

    async def must(self, *args):
        code, answer, warnings = await self.cli(*args)
        assert code == 0, (args, code, answer, warnings)
        return answer

    async def texts(self, channel="general"):
        return [post["text"] for post in await self.must("read", channel)]

    async def banned(self):
        return [person["name"] for person in (await self.ask("banned", offset=0, limit=99))["people"]]

    async def run(self):
        """Starts the app, and waits until it can send."""
        await self.start()
        ready = lambda: self.state.get("caughtUp") and not self.state.get("hold")
        assert await self.world.until(ready, PATIENCE), f"{self.name} did not catch up: {self.state}"

    async def quit(self):
        await self.stop(signal.SIGTERM)

    def file(self, name, community=None):
        return os.path.join(self.home, "communities", community or self.world.community, name)

    def hurt(self, clock_s=0, fsync_ms=0, stall_ms=0, unreadable_from=-1):
        """From now on this device's wall clock is off by so much, and its syncs and the stalls of shim.c take so long.

        It must first be called before the processes that it is to affect are started. It needs a C compiler.
        """
        w = self.world
        if not os.path.exists(w.shim):
            source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "shim.c")
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", w.shim, source, "-ldl"], check=True)
        with open(os.open(self.home + ".faults", os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.write(struct.pack("=qqqq", int(clock_s * 1000), fsync_ms, stall_ms, unreadable_from))

    @contextlib.contextmanager
    def full_disk(self):
        """The running app can write to no file, as under `ulimit -f 0`, which `moot` treats as a full disk."""
        process, limit = self.process, resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, limit[1]))
        yield
        if process.returncode is None:
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, limit)

    @contextlib.asynccontextmanager
    async def offline(self, relays=range(8)):
        w, links = self.world, [(self.name, i) for i in relays]
        w.cuts.update(dict.fromkeys(links, "reset"))
        for front in w.fronts:
            for link in list(front.links):
                if (link.device, front.index) in links:
                    link.close()
        await sleep(0.5)
        yield
        for link in links:
            del w.cuts[link]


class Stage(world.World):
    """olive is the owner, ada an admin, mia a moderator, and m1, m2 and m3 are members. Only olive's app is running."""

    def __init__(self, args):
        super().__init__(args)
        self.shim, self.control = os.path.join(self.dir, "shim.so"), args.control

    async def spawn(self, name, *args, stderr=None, stdin=subprocess.DEVNULL):
        env = {k: v for k, v in os.environ.items() if k == "MOOT_LOG" or not k.startswith("MOOT_")}
        env.update(HOME=self.dir, XDG_STATE_HOME=os.path.join(self.dir, f"{name}.notes"))
        if os.path.exists(faults := os.path.join(self.dir, name + ".faults")):
            env.update(LD_PRELOAD=self.shim, FAULTS=faults)
        with self.starting(), open(os.path.join(self.dir, f"{name}.log"), "a") as log:
            process = await asyncio.create_subprocess_exec(
                self.args.moot, *args, stdin=stdin, stdout=subprocess.PIPE, stderr=stderr or log, env=env, limit=1 << 20
            )
            self.owners[process] = name
        return process

    async def newcomer(self, who, name=None):
        self.devices[name or who] = new = Device(self, name or who, who)
        await new.init()
        return new

    async def member(self, who):
        new = await self.newcomer(who)
        self.keys[who] = (await new.must("join", self.link))["member"]
        return new

    async def set_up(self):
        await asyncio.gather(*(self.add_relay() for _ in range(8)))
        owner = self.owner = await self.newcomer("olive")
        await owner.must("create", "Test", "--relay", *(front.url for front in self.fronts))
        self.link = (await owner.must("invite"))["link"]
        await owner.run()
        self.ada, self.mia, self.m1, self.m2, self.m3 = await asyncio.gather(
            *map(self.member, ["ada", "mia", "m1", "m2", "m3"])
        )
        assert await self.until(lambda: owner.roles, PATIENCE)
        for who, rank in [("ada", 50), ("mia", 10)]:
            assert (await owner.act("grant", who, role=owner.roles[rank]))["saved"]
        self.address = (await owner.ask("trust"))["address"]
        await asyncio.gather(self.ada.must("status"), self.mia.must("status"))


def main(description, plots):
    parser = world.options(description)
    parser.add_argument("--control", action="store_true", help="play it without the fault; this must always hold")
    parser.add_argument("plot", choices=plots)
    args = parser.parse_args()
    w = Stage(args)
    try:
        held = w.run(lambda: plots[args.plot](w))
    except world.Unfinished as error:
        print(f"{args.plot}: NOT RUN TO THE END ({error})")
        return 2
    print(f"{args.plot}: " + ("held" if held else "BROKEN"))
    return int(not held)
