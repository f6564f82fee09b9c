"""One member's device: a home folder, the `moot app` that runs on it, and the commands given on it."""

import asyncio
import collections
import json
import os
import signal
import subprocess
from asyncio import sleep

import ws

CHANNELS = ["general", "second"]
FAILED, QUEUED, INCOMPLETE = 1, 3, 4  # The exit codes in docs/reference/cli.md.


class Device:
    """Writes all that it is asked and all that it reports into the world's record."""

    def __init__(self, world, name, who):
        self.world, self.name, self.who, self.home = world, name, who, os.path.join(world.dir, name)
        self.process = self.api = self.last = None
        self.state, self.calls, self.busy, self.paused, self.life, self.serial = {}, {}, False, False, 0, 0
        self.roles, self.following = {}, set()

    def log(self, kind, **facts):
        self.world.log(kind, dev=self.name, who=self.who, life=self.life, **facts)

    async def cli(self, *args):
        process = await self.world.spawn(self.name, "--json", "--home", self.home, *args, stderr=subprocess.PIPE)
        out, err = await process.communicate()
        return process.returncode, json.loads(out or "null"), err.decode()

    async def read(self, channel, *options):
        """Runs `moot read`. Returns its exit code, the posts of a whole or partial answer, and its warnings."""
        code, answer, warnings = await self.cli("read", channel, *options)
        return code, answer if code == 0 else answer["partial"] if code == INCOMPLETE else [], warnings

    async def init(self):
        assert (await self.cli("init", "--name", self.who, "--import", self.world.secret(self.who)))[0] == 0

    async def start(self):
        self.life, self.state, self.last, self.following = self.life + 1, {}, None, set()
        self.process = await self.world.spawn(
            self.name, "--json", "--home", self.home, "app", "--no-open", "--port", "0"
        )
        if not (line := await self.process.stdout.readline()):
            return self.log("crash", code=await self.process.wait())
        greeting = json.loads(line)
        self.api = await ws.connect(greeting["api"])
        self.api.send(json.dumps({"token": greeting["token"]}))
        self.log("up")
        self.world.task(self.listen(self.api))
        self.world.task(self.watch(self.api))

    async def stop(self, how=signal.SIGKILL):
        if self.api:
            self.api = None
            self.log("down", how=how.name)
            self.process.send_signal(how)
            await self.process.wait()

    async def listen(self, api):
        try:
            while True:
                self.take(json.loads(await api.receive()))
        except ws.GONE:
            if self.api is api:
                self.api = None
                self.log("crash", code=await self.process.wait())
            for call in [c for c, (on, _) in self.calls.items() if on is api]:
                self.calls.pop(call)[1].set_result({"error": {"message": "harness: the process ended"}})

    def take(self, frame):
        event = frame.get("event")
        if not event:
            self.calls.pop(frame["id"])[1].set_result(frame)
        elif event == "community":
            self.state = frame["community"]
            self.world.community, self.world.keys[self.who] = self.state["id"], self.state["me"]["key"]
        elif event == "layout":
            self.roles = {role["rank"]: role["id"] for role in frame["layout"]["roles"]}
            for channel in frame["layout"]["channels"]:
                self.world.channels[channel["name"]] = channel["id"]
                if channel["id"] not in self.following:
                    self.following.add(channel["id"])
                    self.world.task(self.follow(channel))
        elif event == "posts" and frame["new"]:
            self.log("shown", posts=[brief(post) for post in frame["new"]])
        elif event == "delivery":
            self.log("delivery", id=frame["delivery"]["id"], **frame["delivery"]["progress"])
        elif event == "gap":
            self.log("gap")

    async def follow(self, channel):
        if "result" in await self.call("follow", channel=channel["id"]):
            self.log("following", channel=channel["id"])

    async def watch(self, api):
        while self.api is api:
            if self.state and (trust := (await self.call("trust")).get("result")):
                view = dict(
                    epoch=trust["epoch"],
                    fingerprint=trust["fingerprint"],
                    actions=trust["actions"],
                    membership=self.state.get("membership"),
                    hold=(self.state.get("hold") or {}).get("kind"),
                )
                if view != self.last and self.api is api:
                    self.last = view
                    self.log("view", **view)
            await sleep(0.3)

    async def call(self, method, **facts):
        if not self.api:
            return {"error": {"message": "harness: not running"}}
        self.serial += 1
        answer = asyncio.get_running_loop().create_future()
        self.calls[self.serial] = self.api, answer
        if method not in ("create", "join"):
            facts["community"] = self.world.community
        self.api.send(json.dumps({"id": self.serial, "method": method, **facts}))
        return await answer

    async def act(self, method, target=None, **facts):
        keys, asked = self.world.keys, self.world.now()
        facts.update({"kick": dict(reason="test"), "ban": dict(reason="test", purge=False)}.get(method, {}))
        if target:
            facts.update(dict(member=keys[target]) if method in ("grant", "demote") else dict(members=[keys[target]]))
        answer = await self.call(method, **facts)
        self.log("act", method=method, target=target, asked=asked, answer=answer.get("result") or answer.get("error"))
        return answer.get("result")

    async def say(self, by_cli=False):
        world = self.world
        world.said += 1
        name, text = world.noise.choice(CHANNELS), f"<{world.said} from {self.name}>"
        self.log("press", text=text, channel=world.channels[name], cli=by_cli)
        if by_cli:
            code, out, _ = await self.cli("send", name, text, "--timeout", "4s")
            self.log(
                "sent",
                text=text,
                id=out and out.get("id"),
                code=code,
                error=out if code else None,
                state=out and out.get("state"),
            )
        else:
            answer = await self.call("send", channel=world.channels[name], text=text)
            self.log("sent", text=text, id=answer.get("result"), error=answer.get("error"))

    async def history(self, fetch):
        for channel in self.world.channels.values():
            posts, anchor, flags = [], "newest", collections.Counter()
            for _ in range(200):
                page = (
                    await self.call("posts", channel=channel, anchor=anchor, limit=self.world.page, fetch=fetch)
                ).get("result")
                if not page:
                    flags["failed"] += 1
                    break
                posts += page["posts"]
                flags.update(partial=page["partial"], locked=page["locked"])
                if not page["more"] or not page["posts"]:
                    break
                anchor = {"before": {k: page["posts"][0][k] for k in ("at", "id")}}
            self.log(
                "history",
                source="relays" if fetch else "store",
                channel=channel,
                posts=[brief(p) for p in posts],
                flags=+flags,
            )

    async def final_state(self):
        async def page(method, **facts):
            return (await self.call(method, offset=0, limit=1000, **facts)).get("result")

        trust, members, banned, audit = (
            (await self.call("trust"))["result"],
            await page("members"),
            await page("banned"),
            await page("audit", voidOnly=False),
        )
        self.log(
            "final",
            epoch=trust["epoch"],
            fingerprint=trust["fingerprint"],
            membership=self.state["membership"],
            members={p["key"]: p["rank"] for p in members["people"]},
            banned=[p["key"] for p in banned["people"]],
            audit={entry["id"]: entry["counts"] for entry in audit},
        )


def brief(post):
    author = post["author"]
    return dict(
        id=post["id"],
        text=post["text"],
        channel=post["channel"],
        unverified=post["unverified"],
        author=author["key"] if isinstance(author, dict) else author,
    )
