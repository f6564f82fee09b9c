"""Three relay processes, and members who give `moot` commands or call the local API of `moot app`."""

import asyncio
import json
import os
import subprocess
import sys
import time
import urllib.parse
from asyncio import sleep

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", ".."))
import ws  # noqa: E402


class CannotPlay(Exception):
    """The story did not get as far as its question."""


def need(condition, what):
    if not condition:
        raise CannotPlay(what)


async def until(condition, seconds=20):
    """Whether the condition, which may be a coroutine function, came true in time."""
    end = time.monotonic() + seconds
    while True:
        holds = condition()
        if await holds if asyncio.iscoroutine(holds) else holds:
            return True
        if time.monotonic() > end:
            return False
        await sleep(0.2)


class Stage:
    def __init__(self, moot, folder):
        self.moot, self.folder = moot, folder
        self.processes, self.servers, self.tasks, self.urls = [], [], [], []
        self.delay = 0  # Seconds that each link takes, each way.
        self.hung_before = 0  # The links that were made before this time carry nothing.

    async def spawn(self, *args, stderr=subprocess.DEVNULL, **variables):
        env = {k: v for k, v in os.environ.items() if not k.startswith("MOOT_")} | {"HOME": self.folder} | variables
        env.pop("XDG_STATE_HOME", None)
        process = await asyncio.create_subprocess_exec(
            self.moot, *args, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=stderr, env=env
        )
        self.processes.append(process)
        return process

    def task(self, job):
        self.tasks.append(asyncio.create_task(job))

    async def pipe(self, reader, writer):
        loop = asyncio.get_running_loop()
        queue, began = asyncio.Queue(), time.monotonic()

        async def deliver():
            while (item := await queue.get())[1]:
                await sleep(max(0, item[0] - loop.time()))
                while began < self.hung_before:
                    await sleep(0.1)
                writer.write(item[1])
            writer.close()

        self.task(deliver())
        try:
            while data := await reader.read(1 << 16):
                queue.put_nowait((loop.time() + self.delay, data))
        except OSError:
            pass
        queue.put_nowait((0, b""))

    async def relay(self, number):
        """An honest relay, behind a link that can be made slow."""
        data = os.path.join(self.folder, f"relay{number}")
        relay = await self.spawn("relay", "--listen", "127.0.0.1:0", "--threads", "1", "--data", data)
        port = urllib.parse.urlsplit((await relay.stdout.readline()).decode().strip()).port
        need(port, "a relay did not start")

        async def link(reader, writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            self.task(self.pipe(reader, far_writer))
            self.task(self.pipe(far_reader, writer))

        self.servers.append(await asyncio.start_server(link, "127.0.0.1", 0))
        return f"ws://127.0.0.1:{self.servers[-1].sockets[0].getsockname()[1]}"

    async def person(self, name):
        person = Person(self, name)
        await person.do("init", "--name", name)
        return person

    async def community(self, *names):
        """The owner, who keeps a steward running, and then the members who have joined."""
        self.urls = await asyncio.gather(*(self.relay(number) for number in range(3)))
        owner = await self.person("olive")
        owner.key = (await owner.do("create", "Test", "--relay", *self.urls))["member"]
        self.link = (await owner.do("invite", "--unlimited-uses"))["link"]
        await owner.steward()
        return [owner, *await asyncio.gather(*(self.join(name, self.link) for name in names))]

    async def join(self, name, link):
        person = await self.person(name)
        person.key = (await person.do("join", link, "--timeout", "60s"))["member"]
        return person

    async def end(self):
        for server in self.servers:
            server.close()
        for task in self.tasks:
            task.cancel()
        for process in self.processes:
            if process.returncode is None:
                process.kill()
        await asyncio.gather(*(process.wait() for process in self.processes))


class Person:
    def __init__(self, stage, name):
        self.stage, self.name, self.home = stage, name, os.path.join(stage.folder, f"{name}-{len(stage.processes)}")
        self.key = self.resident = None

    async def attempt(self, *args):
        """The exit code, and the answer in JSON."""
        process = await self.stage.spawn("--json", "--home", self.home, *args)
        out, _ = await process.communicate()
        return process.returncode, json.loads(out.splitlines()[-1]) if out else None

    async def do(self, *args):
        code, answer = await self.attempt(*args)
        need(code == 0, f"{self.name}: `moot {' '.join(args)[:80]}` gave {code}: {answer}")
        return answer

    async def start(self, *args):
        """A command that goes on, and a list that fills with the lines that it prints."""
        process, lines = await self.stage.spawn("--json", "--home", self.home, *args), []

        async def collect():
            async for line in process.stdout:
                lines.append(json.loads(line))

        self.stage.task(collect())
        return process, lines

    async def steward(self):
        self.resident, lines = await self.start("steward")
        need(await until(lambda: any(line.get("state") == "ready" for line in lines)), "no steward")

    async def stop(self):
        self.resident.terminate()
        await self.resident.wait()

    async def texts(self, channel="general"):
        return [post["text"] for post in await self.do("read", channel)]

    async def keys(self, *options):
        return {member["key"] for member in await self.do("members", *options)}

    async def app(self):
        self.resident, lines = await self.start("app", "--no-open", "--port", "0")
        need(await until(lambda: lines), "the app did not start")
        api = Api(await ws.connect(lines[0]["api"]))
        api.socket.send(json.dumps({"token": lines[0]["token"]}))
        self.stage.task(api.listen())
        need(await until(lambda: api.account), "the app said nothing")
        return api


class Api:
    def __init__(self, socket):
        self.socket, self.replies, self.account, self.state, self.channels = socket, [], None, {}, {}
        self.heard, self.mentions, self.directs, self.unread = [], [], [], set()
        self.changed, self.unread_mentions = [], 0

    async def listen(self):
        try:
            while True:
                frame = json.loads(await self.socket.receive())
                match frame.get("event"):
                    case None:
                        self.replies[frame["id"]].set_result(frame)
                    case "account":
                        self.account = frame["account"]
                    case "community":
                        self.state = frame["community"]
                    case "posts":
                        self.heard += [post["text"] for post in frame["new"]]
                        self.changed += [post["text"] for post in frame["changed"]]
                    case "mention":
                        self.mentions.append(frame["post"]["text"])
                    case "direct":
                        self.directs.append(frame["post"]["text"])
                    case "unread":
                        self.unread = {each["channel"] for each in frame["channels"]}
                        self.unread_mentions = sum(each["mentions"] for each in frame["channels"])
                    case "layout":
                        self.channels = {each["name"]: each["id"] for each in frame["layout"]["channels"]}
        except ws.GONE:
            pass

    async def call(self, method, **facts):
        """The whole reply, with its `result` or its `error`."""
        self.replies.append(asyncio.get_running_loop().create_future())
        call = {"id": len(self.replies) - 1, "community": self.state.get("id"), "method": method}
        self.socket.send(json.dumps(call | facts))
        return await self.replies[-1]
