"""The extra in which members write to each other directly. Its lines have kinds of their own, which direct_checks.py judges."""

from asyncio import gather, sleep
from random import Random
from typing import Any

from .client import ID, Client, author
from .decode import Conversation

DIRECT_EXTRAS = {"direct": 0.6}
FIRST_SEED = 11_100
MUTED, FRIEND, STRANGER = "dot", "m3", "m0"  # She is timed out all along, and has talked only with her friend.
BLOCKER, BLOCKED = "m4", "m2"
SECOND_DEVICE = "m4-other"
OLD_PAIRS = [("m3", "m4"), ("m0", "m3"), (BLOCKED, BLOCKER), (MUTED, FRIEND), ("m4", "v2"), ("m0", "v0")]
# These begin as requests, during the faults.
NEW_PAIRS = [("m0", "m2"), ("ada", "m2"), ("c0", "m4"), ("m2", "v1"), ("m3", "v3")]
WRITERS = [way for a, b in OLD_PAIRS + NEW_PAIRS for way in ((a, b), (b, a))]
WRITERS += [(MUTED, STRANGER), ("m3", "mia")]  # Neither is ever answered.
RATE = 3
PAGE = 7


def draw(seed: int) -> list[str]:
    plan = Random(f"direct {seed}")
    return [name for name, share in DIRECT_EXTRAS.items() if seed >= FIRST_SEED and plan.random() < share]


def name_of(a: str, b: str) -> str:
    return "+".join(sorted((a, b)))


def peers_of(who: str) -> list[str]:
    return sorted({b if a == who else a for a, b in WRITERS if who in (a, b)})


def marks(post: Any) -> dict[str, object]:
    return dict(edit=post["text"].endswith(" edited"), delete=post["deleted"], react=post["reactions"])


class Direct:
    def __init__(self, stage: Any) -> None:
        self.stage = stage
        self.texts: dict[str, str] = {}  # As first written, by id.
        self.unchanged: list[tuple[Client, str, str]] = []

    async def converse(self, client: Client, peer: str, **facts: str) -> Any:
        return await client.ask("converse", member=self.stage.keys[peer], **facts)

    async def set_up(self) -> None:
        stage = self.stage
        muted, _ = await gather(stage.join(MUTED, "follower"), stage.join(SECOND_DEVICE, "follower", BLOCKER))
        assert await stage.until(lambda: muted.is_member, 30)
        await sleep(1)
        for name, pair in {name_of(*pair): pair for pair in WRITERS}.items():
            conversation = Conversation(stage, *pair)
            stage.conversations[conversation.address] = conversation
            stage.log("dm_pair", name=name, id=conversation.channel[:ID])
        for pairs in (OLD_PAIRS, [(b, a) for a, b in OLD_PAIRS]):
            await gather(*(self.say(stage.devices[a], b) for a, b in pairs))
            await sleep(3)
        assert len(self.texts) == 2 * len(OLD_PAIRS), "not all conversations began"
        assert await stage.owner.act("timeout", member=stage.keys[MUTED], seconds=3600)

    async def say(self, client: Client, peer: str) -> None:
        stage, by_cli = self.stage, client.role == "cli"
        channel = None if by_cli else await self.converse(client, peer)
        if not by_cli and not channel:
            return
        stage.said += 1
        text = f"<{stage.said} from {client.name}>"
        client.log("dm_press", text=text, channel=name_of(client.who, peer), to=peer, by_cli=by_cli)
        if by_cli:
            code, answer, why = await client.cli("dm", stage.keys[peer], text)
            state = {0: "saved", 1: "refused", 3: "queued", 5: "unconfirmed"}.get(code, "unknown")
            name = (answer or {}).get("id")
        else:
            reply = await client.call("send", channel=channel, text=text, mentions=[])
            state = "queued" if "result" in reply else "refused" if "error" in reply else "unknown"
            name, why = reply.get("result"), reply.get("error")
            if name:
                self.texts[name] = text
                self.unchanged.append((client, peer, name))
        client.log("dm_sent", text=text, id=name, state=state, why=why)

    async def change(self, client: Client, peer: str, post: str) -> None:
        text = self.texts[post]
        ways = [("edit", dict(text=f"{text} edited")), ("delete", {}), ("react", dict(emoji="👍", on=True))]
        how, facts = self.stage.noise.choice(ways)
        channel = await self.converse(client, peer)
        if name := channel and await client.ask(how, channel=channel, post=post, **facts):
            client.log("dm_change", how=how, text=text, id=name)

    def first_text(self, post: Any) -> object:
        return self.texts.get(post["id"]) if post["deleted"] else post["text"].removesuffix(" edited")

    def posts_of(self, posts: list[Any]) -> list[list[object]]:
        return [[self.first_text(p), author(p)[:ID], p["channel"][:ID], p["unverified"]] for p in posts]

    async def read(self, client: Client, peer: str, fetch: bool = True, final: bool = False) -> None:
        asked, life, whole, why = self.stage.now(), client.life, client.is_member, ""
        posts: list[Any] = []
        if client.role == "cli":
            code, answer, why = await client.cli("read", "--dm", self.stage.keys[peer])
            posts, whole = answer if isinstance(answer, list) else [], code == 0
        else:
            request = dict(channel=await self.converse(client, peer), limit=PAGE, fetch=fetch, pager=client.new_pager())
            anchor: object = "newest"
            while anchor:
                page = request["channel"] and await client.ask("posts", anchor=anchor, **request)
                if not page or life != client.life:
                    return
                posts, whole = page["posts"] + posts, whole and not page["partial"]
                oldest = page["posts"][:1] * page["more"]
                anchor = oldest and {"before": {key: oldest[0][key] for key in ("at", "id")}}
            whole = whole and not page["more"]
        changes = {self.texts.get(post["id"]): how for post in posts for how, has in marks(post).items() if has}
        facts = dict(channel=name_of(client.who, peer), to=peer, asked=asked, whole=whole, why=why, final=final)
        facts |= dict(by_cli=client.role == "cli", posts=self.posts_of(posts), changes=changes)
        client.log("dm_read" if fetch else "dm_store", **facts)

    def take(self, client: Client, frame: Any) -> None:
        if frame["event"] == "direct":
            client.log("dm_shown", posts=self.posts_of([frame["post"]]))
        else:
            client.log("dm_list", states={c["channel"][:ID]: c["state"] for c in frame["conversations"]["all"]})

    async def block(self) -> None:
        stage = self.stage
        await sleep(stage.noise.uniform(0.3, 0.8) * stage.args.seconds)
        client = stage.devices[BLOCKER]
        client.log("dm_blocking")
        while not await self.converse(client, BLOCKED, stance="blocked"):
            await sleep(1)
        client.log("dm_blocked")

    def device_of(self, who: str) -> Any:
        return self.stage.pick(lambda c: c.who == who and c.name in (who, SECOND_DEVICE) and self.stage.can_speak(c))

    async def go_on(self) -> None:
        stage = self.stage
        stage.task(self.block())
        while True:
            await sleep(stage.noise.expovariate(RATE))
            (who, peer), how = stage.noise.choice(WRITERS), stage.noise.random()
            if client := self.device_of(who):
                reads = how < 0.3 and client.role != "follower"
                stage.task(self.read(client, peer) if reads else self.say(client, peer))
            if how > 0.85 and self.unchanged:
                stage.task(self.change(*self.unchanged.pop(stage.noise.randrange(len(self.unchanged)))))

    async def read_afresh(self, who: str) -> None:
        client = Client(self.stage, f"{who}-new-direct", who, "cli")
        await client.init()
        await client.cli("recover", self.stage.address)
        code, listed, _ = await client.cli("dms")
        if code == 0:
            client.log("dm_list", states={each["channel"][:ID]: each["state"] for each in listed}, final=True)
        for peer in peers_of(who):
            await self.read(client, peer, final=True)

    async def conclude(self) -> None:
        followers = [c for c in self.stage.devices.values() if c.role == "follower"]
        await gather(*(self.read(c, peer, fetch=False) for c in followers for peer in peers_of(c.who)))
        await gather(*map(self.read_afresh, ("m0", "m2", "m3", "m4", "mia")))
