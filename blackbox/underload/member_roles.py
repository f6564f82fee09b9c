"""The extra with member roles, and its checks, from docs/reference/roles.md. Its channels and posts are recorded apart.

The crew is open and mentionable, reads the deck and may post in the news. The guild is neither. Nobody follows the yard.
"""

import asyncio
from asyncio import sleep
from collections import Counter
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

from .checks import DEADLINE, PATIENCE, at, some
from .client import ID, Client, posts_of
from .decode import ROLE_TEXT
from .facts import EVER, SETTLE, Facts

ROLE_EXTRAS = {"member-roles": 1.0}
SEEDS = range(11200, 11300)  # They play no other extra, since these checks know of no lockdown or timeout.
DECK, NEWS, YARD = "deck", "news", "yard"
STEADY = ("m0", "m3")  # They hold both roles throughout.
LOSER, PICKER, VICTIM = "m1", "m2", "v0"  # Of the crew: it is taken from one, one picks it, and one is removed.
QUITTER = "m4"  # Never of the crew. He gives the guild up, and then asks for it again.
CREW, GUILD = (*STEADY, LOSER, VICTIM, "ada", "olive"), (*STEADY, QUITTER)
PLAIN = (*STEADY, LOSER, PICKER, QUITTER)
# Who writes it, the mention, and which of the plain members must and must not be notified.
MENTIONS = [
    (QUITTER, "@crew", STEADY, (QUITTER,)),
    ("ada", "@everyone", PLAIN, ()),
    ("ada", "@guild", STEADY, (LOSER, PICKER)),
    (LOSER, "@everyone", (), PLAIN),
    (PICKER, "@guild", (), PLAIN),
]
Cases = Iterator[object]


def draw(seed: int) -> list[str]:
    return list(ROLE_EXTRAS) * (seed in SEEDS)


class MemberRoles:
    def __init__(self, stage: Any) -> None:
        self.stage, self.plan = stage, Random(f"crew {stage.args.seed}")
        self.roles: dict[str, str] = {}
        self.channels: dict[str, str] = {}
        self.followed: set[tuple[str, int, str]] = set()

    async def set_up(self) -> None:
        owner, keys = self.stage.owner, self.stage.keys
        for name, holders in (("crew", CREW), ("guild", GUILD)):
            change = dict(name=name, open=name == "crew", mentionable=name == "crew")
            role = self.roles[name] = (await owner.act("saveMemberRole", change=change))["role"]
            assert await owner.act("giveRole", role=role, members=[keys[who] for who in holders])
        crew = self.roles["crew"]
        assert await owner.act("createChannel", private=True, role=crew, change={"name": DECK})
        for settings in ({"name": NEWS, "announcementOnly": True, "posters": [crew]}, {"name": YARD}):
            assert await owner.act("createChannel", private=False, change=settings)

    def take(self, client: Client, frame: dict[str, Any]) -> bool:
        """Takes what is this extra's out of an event, and says whether that was all of it."""
        if frame["event"] == "layout":
            for channel in (channel for channel in frame["layout"]["channels"] if channel["role"]):
                channel["name"] = DECK  # It has a stand-in until its name is set, and for staff outside it.
            ours = [channel for channel in frame["layout"]["channels"] if channel["name"] in (DECK, NEWS, YARD)]
            for channel in ours:
                frame["layout"]["channels"].remove(channel)
                self.channels[channel["name"]], key = channel["id"], (client.name, client.life, channel["name"])
                if channel["readable"] and channel["name"] != YARD and key not in self.followed:
                    self.followed.add(key)
                    self.stage.task(self.follow(client, channel["name"]))
        post = frame.get("post") if frame["event"] == "mention" else frame if frame["event"] == "posts" else None
        if not post or post["channel"] not in self.channels.values():
            return False
        client.log("role_seen", source=frame["event"], posts=posts_of(frame.get("new", [post])))
        return True

    async def follow(self, client: Client, channel: str) -> None:
        if "result" in await client.call("follow", channel=self.channels[channel]):
            client.log("role_following", channel=channel)

    async def play(self) -> None:
        starts = [self.plan.uniform(0.1, 0.6) * self.stage.args.seconds for _ in range(3)]
        await asyncio.gather(
            self.take_away(starts[0]), self.pick(starts[1], PICKER, "crew", True), self.quit(starts[2])
        )

    async def take_away(self, start: float) -> None:
        await sleep(start)
        seniors = [self.stage.owner, self.stage.devices["ada"]]
        while not (
            await self.stage.noise.choice(seniors).act("takeRole", LOSER, role=self.roles["crew"]) or self.stage.healed
        ):
            await sleep(1)

    async def pick(self, start: float, who: str, role: str, on: bool) -> None:
        await sleep(start)
        client = self.stage.devices[who]
        await self.stage.until(lambda: self.stage.can_speak(client), 30)
        client.log(
            "role_pick", role=role, on=on, taken="result" in await client.call("pickRole", role=self.roles[role], on=on)
        )

    async def quit(self, start: float) -> None:
        await self.pick(start, QUITTER, "guild", False)
        client = self.stage.devices[QUITTER]
        if await self.stage.until(lambda: client.state.get("caughtUp") and not client.state["me"]["roles"], 20):
            await self.pick(0, QUITTER, "guild", True)

    async def say(self, who: str, channel: str, mention: str = "", due: Any = (), undue: Any = ()) -> None:
        stage, client = self.stage, self.stage.devices[who]
        if stage.can_speak(client):
            stage.said += 1
            text, asked = f"{ROLE_TEXT}{stage.said} by {who}] {mention}".strip(), stage.now()
            name = await client.ask("send", channel=self.channels[channel], text=text)
            client.log("role_post", text=text, id=name, channel=channel, asked=asked, due=due, undue=undue)

    async def go_on(self) -> None:
        noise = self.stage.noise
        while True:
            await sleep(noise.expovariate(2))
            who, *mention = noise.choice(MENTIONS)
            if (channel := noise.choice([DECK, DECK, NEWS, YARD])) != YARD:
                who, mention = noise.choice(STEADY + PLAIN), []
            self.stage.task(self.say(who, channel, *mention))

    async def last_reads(self, client: Client) -> None:
        before = await client.ask("trust")
        await sleep(1)  # The lists are sorted in the background.
        members, after = await client.ask("members", offset=0, limit=1000), await client.ask("trust")
        if before and members and after and before["fingerprint"] == after["fingerprint"] and client.is_member:
            holders = {
                name: sorted(person["key"][:ID] for person in members["people"] if role in person["roles"])
                for name, role in self.roles.items()
            }
            client.log("role_holders", fingerprint=after["fingerprint"], holders=holders)
        for name, channel in self.channels.items() if client.who in (*PLAIN, VICTIM) else ():
            page = await client.ask("posts", channel=channel, anchor="newest", limit=1000, fetch=name != YARD)
            client.log("role_seen", source="read", channel=name, posts=posts_of(page["posts"] if page else []))


def posts(f: Facts, *channels: str) -> list[Any]:
    """The extra's posts in these channels, each with its envelopes and when it was called saved."""
    saved = {line.id: line.t for line in reversed(f.lines["delivery"]) if line.state == "saved"}
    envelopes = [e for e in f.lines["envelope"] if hasattr(e, "role_post")]
    found = [m for m in f.lines["role_post"] if m.channel in channels]
    for m in found:
        m.saved, m.envelopes = saved.get(m.id, EVER), [e for e in envelopes if e.role_post["text"] == m.text]
    return found


def seen(f: Facts, *sources: str) -> dict[tuple[str, str], float]:
    """When each device first showed each text."""
    lines = (line for line in reversed(f.lines["role_seen"]) if not sources or line.source in sources)
    return {(line.dev, post[0]): line.t for line in lines for post in line.posts}


def losses(f: Facts, who: str) -> list[Any]:
    """The events that surely took the crew from one of its first holders."""
    return [e for e in f.firm_events("role-kick", "kick", "ban") if f.end.keys[who] in e.targets]


def is_sealed_after(f: Facts, m: Any, loss: Any) -> bool:
    """Whether its sender had to know of the loss, on the terms of `no_stale_key`."""
    sealed = min((e.role_post["sealed"] for e in m.envelopes), default=0)
    return bool(loss.saved + DEADLINE < sealed and f.can_get(m.dev, loss.envelopes, sealed - DEADLINE, sealed, 4))


def crew_since(f: Facts) -> dict[str, float]:
    """Those who keep the crew to the end."""
    picked = [e.saved for e in f.firm_events("role-admit") if f.end.keys[PICKER] in e.targets]
    return dict.fromkeys(STEADY, 0.0) | ({PICKER: min(picked)} if picked else {})


def is_in_reach(f: Facts, dev: str, m: Any, deadline: float) -> bool:
    span = m.asked - SETTLE, deadline
    well = deadline < f.phase["last reads"] and f.is_connected(dev, *span) and f.has_steward(*span)
    return bool(well and f.holders(m.envelopes, m.saved, deadline) & f.sound(dev, *span))


def roles_agree(f: Facts) -> Cases:
    first: dict[str, Any] = {}
    for line in f.lines["role_holders"]:
        other = first.setdefault(line.fingerprint, line)
        yield (
            line.holders != other.holders and f"{at(line)} and {at(other)} hold the same events, and list other holders"
        )


def roles_held(f: Facts) -> Cases:
    """In the end each pick has been answered, each loss stands, and nobody has a role in any other way."""
    asked = {(x.who, x.on): x.taken and f.kept_disk(x.dev, x.t - PATIENCE) for x in f.lines["role_pick"]}
    for line in f.lines["role_holders"]:
        must = {"crew": {*STEADY, *[PICKER] * asked.get((PICKER, True), False)}, "guild": {*STEADY}}
        may = {"crew": {PICKER, *(who for who in CREW if not losses(f, who))}}
        may["guild"] = set(STEADY if asked.get((QUITTER, False)) else GUILD)
        for role, keys in line.holders.items():
            has = {who for who, key in f.end.keys.items() if key in keys}
            yield must[role] - has and f"{at(line)}: the {role} lacks {sorted(must[role] - has)}"
            yield has - may[role] and f"{at(line)}: the {role} has {sorted(has - may[role])}"


def role_secrecy(f: Facts) -> Cases:
    """The deck is shown only to the crew, and after staff have taken that, is sealed only under a later key."""
    shown, deck = seen(f), posts(f, DECK)
    for m in deck:
        outsiders = [dev for dev, text in shown if text == m.text and dev not in (*CREW, PICKER, m.dev)]
        yield outsiders and f"{m.text} was shown to {outsiders}, who were never of the crew"
    for who in (LOSER, VICTIM):
        for loss in (loss for loss in losses(f, who) if not loss.left):
            for m in (m for m in deck if m.who != who and is_sealed_after(f, m, loss)):
                is_stale = any(loss.id not in f.all.past[e.role_post["channel_epoch"]] for e in m.envelopes)
                yield (is_stale or (who, m.text) in shown) and f"{who}, out at {loss.saved:.1f} s, can read {m.text}"


def role_sends(f: Facts) -> Cases:
    """A holder's post is saved in the end, and in 15 s on the terms of `prompt_send`."""
    since = crew_since(f)
    for m in (m for m in posts(f, DECK, NEWS) if since.get(m.who, EVER) + DEADLINE < m.asked):
        span = m.asked - DEADLINE, m.asked + PATIENCE
        if f.is_connected(m.dev, *span) and f.has_steward(*span):
            yield m.saved > span[1] and f"{m.text} in #{m.channel} at {m.asked:.1f} s took {m.saved - m.asked:.0f} s"
        elif (
            m.id and f.kept_disk(m.dev, m.asked) and f.is_connected(m.dev, f.phase["last words"], f.phase["last reads"])
        ):
            yield f.acknowledged(m.envelopes, 3) == EVER and f"{m.text} in #{m.channel} was never saved"


def role_delivery(f: Facts) -> Cases:
    """A holder's saved post is shown in 10 s on the terms of `prompt_delivery`, and is in the last reads."""
    since, live, read = crew_since(f), seen(f, "posts"), seen(f, "read")
    for m in (m for m in posts(f, DECK, NEWS) if m.who in since and m.saved < f.phase["last words"]):
        for who in (who for who in (since if m.channel == DECK else PLAIN) if who != m.who):
            follows = [x.t for x in f.of("role_following", who) if x.channel == m.channel and x.t < m.asked - SETTLE]
            if follows and f.kept_disk(who, follows[-1], m.saved) and is_in_reach(f, who, m, m.saved + DEADLINE):
                took = live.get((who, m.text), EVER) - m.saved
                yield (
                    took > DEADLINE and f"{who} was {took:.0f} s late with {m.text} of {m.saved:.1f} s in #{m.channel}"
                )
            if f.survives(m):
                yield (who, m.text) not in read and f"{who}'s last read of #{m.channel} lacks {m.text}"


def role_posters(f: Facts) -> Cases:
    """Nobody is shown, without a mark, a post in the news or on the deck by someone who is not of the crew."""
    unmarked = {(line.dev, post[0]) for line in f.lines["role_seen"] for post in line.posts if not post[3]}
    for m in posts(f, DECK, NEWS):
        is_out = m.who == LOSER and any(is_sealed_after(f, m, loss) for loss in losses(f, LOSER))
        if is_out or m.who == QUITTER:
            readers = sorted(dev for dev, text in unmarked if text == m.text and dev != m.dev)
            yield readers and f"{m.text} in #{m.channel} was shown to {some(readers)}"


def role_mentions(f: Facts) -> Cases:
    """A mention notifies once, and only those whom it may. One who was away has it stored in the end."""
    told, stored = seen(f, "mention"), seen(f, "read")
    lines = (line for line in f.lines["role_seen"] if line.source == "mention")
    for (dev, _, text), count in Counter((line.dev, line.disk, line.posts[0][0]) for line in lines).items():
        yield count > 1 and f"{dev} was notified of {text} {count} times"
    for m in posts(f, YARD):
        yield from ((who, m.text) in told and f"{who} was notified of {m.text}" for who in m.undue)
        # A moderator's call is a staff action, which is signed once the post is saved.
        is_call = m.who == "ada"
        deadline = m.saved + DEADLINE + PATIENCE * is_call
        for who in m.due if deadline < f.phase["last reads"] and (not is_call or f.kept_disk(m.dev, m.asked)) else ():
            if is_in_reach(f, who, m, deadline) and (not is_call or f.is_connected(m.dev, m.saved, deadline)):
                took = told.get((who, m.text), EVER) - m.saved
                yield (
                    m.saved + took > deadline
                    and f"{who} heard of {m.text}, saved at {m.saved:.1f} s, {took:.0f} s later"
                )
            if f.kept_disk(who, m.asked - PATIENCE) and f.survives(m):
                yield (who, m.text) not in stored and f"{who} never got {m.text} of {m.saved:.1f} s"


CHECKS: list[Callable[[Facts], Cases]] = [roles_agree, roles_held, role_secrecy, role_sends, role_delivery]
CHECKS += [role_posters, role_mentions]
