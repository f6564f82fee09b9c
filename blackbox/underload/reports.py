"""The extra in which members report posts, staff decide and keep notes, and the banned appeal. Its checks are promises P1 to P7."""

import asyncio
import base64
import time
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import front
import wire

from .checks import DEADLINE, at, some
from .client import ID, Client, brief
from .decode import is_entry
from .everyday import Extra
from .everyday_devices import Json
from .facts import SETTLE, Facts, meets
from .owners import ACCOMPLICE

REPORTERS = ("m0", "m1", "m2", "m3", "m4")
READERS = ("ada", "mia", "moe")  # Only the admin, ada, is never demoted.
MODERATORS = ("mia", "moe", "cam")
NOTED = "m4"
LISTS = ("waiting", "appeals", "closed")  # Nothing is reopened, so no case slips between them in this order.
MAX_CASES = 200
BAN_REASON = "test"
BYSTANDERS = ("late0", "late1", "tail1")  # Their accounts file nothing, and are never staff.
FLOODER, FLOOD, FLOOD_SECONDS = "m3", 40, 20
JUNK, JUNK_BYTES = 12, 8192  # From 64 KB of junk on, a reader names its authors.
ALL_WITHDRAWALS = 21  # The other place of a report.
LISTING = 1  # Seconds by which the record of a device's log may trail what the device holds.
SPREADS = 2  # Seconds in which an envelope reaches every relay that is well.


def texts(entries: list[Json]) -> list[list[str]]:
    return [[entry["text"], entry["by"]["key"][:ID]] for entry in entries]


def describe(case: Json) -> Json:
    versions = [brief(version["text"]) for version in (case["post"] or {}).get("versions", [])]
    facts = dict(about=case["about"]["key"][:ID], versions=versions, is_appeal=bool(case["ban"]))
    return facts | dict(waiting=case["waiting"], claims=texts(case["claims"]), decisions=texts(case["decisions"]))


class Reports:
    def __init__(self, stage: Any) -> None:
        self.stage, self.noise, self.count = stage, Random(f"reports {stage.args.seed}"), 0
        self.reported: set[str] = set()
        self.filing: set[str] = set()
        self.seen: set[str] = set()
        self.entries: dict[str, Json] = {}
        self.starts: dict[str, tuple[bytes, str]] = {}  # Of each entry's content, as feeds and as NIP-01 have it.

    def published(self, device: str, event: Json) -> None:
        if self.stage.link and len(event["content"]) > 1024 and event["id"] not in self.seen:
            self.seen.add(event["id"])
            data, control_key = base64.b64decode(event["content"]), wire.Link.parse(self.stage.link).control_key
            if is_entry(data, wire.derive(control_key, "parcel")):
                self.entries[event["id"]], self.starts[event["id"]] = event, (data[:24], event["content"][:32])

    def overhear(self, link: Any, message: Any) -> None:
        """Records the entries that a relay sends to a bystander, or to the admin once nobody files any."""
        if len(message) > 1024 and (link.device in BYSTANDERS or link.device == "ada" and self.stage.healed):
            if ids := [name for name, start in self.starts.items() if start[isinstance(message, str)] in message]:
                self.stage.log("entries_sent", dev=link.device, relay=link.front.index, ids=ids)

    async def file(self, client: Client, method: str, field: str, facts: Json, **params: object) -> None:
        """Each has a text of its own, by which it is found again."""
        self.count += 1
        text, asked = f"({self.count} from {client.name})", self.stage.now()
        client.log("filing", method=method, text=text, **facts)
        reply = await client.call(method, **{field: text}, **params)
        if (reply.get("result") or {}).get("saved"):
            client.log("filed", method=method, text=text, asked=asked, **facts)

    async def report(self, client: Client, among: int = 10) -> None:
        stage = self.stage
        channel = stage.channels[self.noise.choice(sorted(client.following & {"general", "backroom"}) or ["general"])]
        page = await client.ask("posts", channel=channel, anchor="newest", limit=among, fetch=False) or {"posts": []}
        others = {key: who for who, key in stage.keys.items() if who in (*REPORTERS, *MODERATORS, "v0", "v1", "c0")}
        posts = (post for post in page["posts"] if others.get(post["author"]["key"], client.who) != client.who)
        if post := next((post for post in posts if post["id"] not in self.reported), None):
            self.reported.add(post["id"])
            facts = dict(about=others[post["author"]["key"]], post=brief(post["text"]))
            await self.file(client, "report", "reason", facts, post=post["id"])

    async def read(self, client: Client, final: bool = False) -> list[Json]:
        asked, life = self.stage.now(), client.life
        cases: list[Json] = []
        doubts: list[str] = []
        for which in LISTS:
            if client.role == "cli":
                code, answer, _ = await client.cli(
                    "reports", "-n", str(MAX_CASES), *[f"--{which}"] * (which != "waiting")
                )
                answer = answer if code in (0, 4) else None
                doubts += ["out of date"] * (code == 4 and not (answer or {}).get("doubts"))
            else:
                answer = await client.ask("reports", list=which, limit=MAX_CASES)
            if not answer or life != client.life:
                return []
            cases, doubts = cases + answer["cases"], doubts + answer["doubts"]
        client.log("cases", asked=asked, whole=not doubts, doubts=doubts, final=final, cases=list(map(describe, cases)))
        return cases

    async def decide(self, client: Client) -> None:
        waiting = [case for case in await self.read(client) if case["waiting"]]
        if waiting and client.who == "ada" and not self.stage.healed:
            case = self.noise.choice(waiting)
            facts = dict(on=case["claims"][0]["text"])
            await self.file(client, "decide", "text", facts, ruling="dismissed", cases=[case["id"]])

    async def note(self, client: Client) -> None:
        asked, member = self.stage.now(), self.stage.keys[NOTED]
        if answer := await client.ask("notes", member=member):
            notes = [[note["text"], note["by"]["key"][:ID]] for note in answer["notes"]]
            client.log("staff_notes", asked=asked, whole=not answer["doubts"], notes=notes)
        if client.who == "ada" and not self.stage.healed:
            await self.file(client, "addNote", "text", {}, member=member)

    async def appeal(self, client: Client) -> None:
        asked = self.stage.now()
        if own := await client.ask("ownBan"):
            facts = {name: (own[name] or {}).get("text") for name in ("appeal", "answer")}
            client.log("own_ban", asked=asked, whole=not own["doubts"], reason=own["ban"]["reason"], **facts)
            await self.file(client, "appeal", "text", dict(ban=own["ban"]["at"]))

    async def in_turn(self, client: Client, work: Callable[[Client], Any]) -> None:
        """A device does one thing at a time, so that the envelopes of each can be told by their time."""
        self.filing.add(client.name)
        await work(client)
        self.filing.discard(client.name)

    async def go_on(self) -> None:
        stage = self.stage
        ways: list[tuple[Callable[[Client], Any], int, Callable[[Client], bool]]] = [
            (self.report, 4, lambda client: client.name in REPORTERS and not stage.healed),
            (self.decide, 3, lambda client: client.name in READERS),
            (self.note, 1, lambda client: client.name in READERS),
            (self.read, 1, lambda client: client.name in REPORTERS),
            (self.appeal, 2, lambda client: client.state.get("membership") == "banned"),
        ]
        while True:
            await asyncio.sleep(self.noise.expovariate(2))
            work, _, fits = self.noise.choices(ways, [weight for _, weight, _ in ways])[0]
            free = (c for c in stage.devices.values() if c.api and not c.paused and c.name not in self.filing)
            if clients := list(filter(fits, free)):
                stage.task(self.in_turn(self.noise.choice(clients), work))

    async def conclude(self) -> None:
        client = Client(self.stage, "ada-reports", "ada", "cli")
        await client.init()
        await client.cli("recover", self.stage.address)
        await self.read(client, final=True)


class ReportFlood(Extra):
    """One member reports every post that he can. Junk is left where reports go, with the write key and without."""

    async def flood(self, client: Client) -> None:
        end = self.stage.now() + FLOOD_SECONDS
        for _ in range(FLOOD):
            if self.stage.now() < end:
                await self.stage.reports.report(client, among=200)

    async def leave_junk(self) -> None:
        stage, rob = self.stage, self.stage.extras.rob
        write_secret, other = wire.write_secret(rob.pattern().secret), rob.address(ALL_WITHDRAWALS)
        places = {tag[1]: e for e in stage.reports.entries.values() for tag in e["tags"] if tag[0] == "z"}
        shared = [address for address in places if address not in (other, rob.address(wire.ARCHIVE))][:2]
        for address, secret in ((address, secret) for address in shared for secret in (None, write_secret)):
            facts = dict(created_at=int(time.time()), tags=[["z", address], ["y", "00"]])
            contents = (base64.b64encode(self.plan.randbytes(JUNK_BYTES)).decode() for _ in range(JUNK))
            await rob.offer([front.signed(places[address], secret, content=c, **facts) for c in contents], False)
        stage.log("report_junk", addresses=len(shared))

    async def play(self) -> None:
        reports = self.stage.reports
        await self.wait(0.3, 0.6)
        await self.leave_junk()
        if await self.stage.until(lambda: FLOODER not in reports.filing, 15):
            await reports.in_turn(self.stage.devices[FLOODER], self.flood)


def saved(f: Facts, read: Any, *methods: str) -> list[Any]:
    """What was saved before a whole read, and an honest relay in its reach still had."""

    def is_due(line: Any) -> bool:
        own = [e for e in f.of("envelope", line.dev) if line.asked <= e.t <= line.t and hasattr(e, "entry")]
        return bool(own) and all(f.can_get(read.dev, [e], read.asked, read.t, 3) for e in own)

    return [x for x in f.lines["filed"] if read.whole and x.method in methods and x.t < read.asked and is_due(x)]


def claims(read: Any) -> set[str]:
    return {text for case in read.cases for text, _ in case["claims"]}


def report_in_queue(f: Facts) -> Iterator[object]:
    """One about a thief's appointee is only for his seniors, while its reporter or its reader takes him for staff."""
    for read in f.lines["cases"]:
        due = [x for x in saved(f, read, "report") if read.who == "ada" or x.about not in MODERATORS]
        for line in due:
            is_appointee = line.about == ACCOMPLICE
            if is_appointee and (had_thiefs_grant(f, line) or may_believe_a_thief(f, read, "grant", line.about)):
                continue
            yield line.text not in claims(read) and f"{at(read)}: a whole queue lacks the report {line.text}"


def queue_is_whole(f: Facts) -> Iterator[object]:
    """On a new device at the end, with at most two relays at fault, unless most have lost their disks."""
    for read in (read for read in f.lines["cases"] if read.final):
        is_lost = sum(bool(losses) for losses in f.lost.values()) > 2 and all("lost" in each for each in read.doubts)
        if f.sound_for_pages(read.dev, read.asked - DEADLINE, read.t) >= 6 and not (read.doubts and is_lost):
            yield not read.whole and f"{at(read)}: the queue is incomplete {some(read.doubts)}"


def report_as_filed(f: Facts) -> Iterator[object]:
    filings = {line.text: line for line in f.lines["filing"]}
    for read in f.lines["cases"]:
        for case in read.cases:
            for text, by in case["claims"] + case["decisions"]:
                is_true = text in filings and f.end.keys[filings[text].who] == by
                yield not is_true and f"{at(read)}: {by} never filed {text}"
            for text in case["versions"]:
                is_true = text in f.messages and f.end.keys[f.messages[text].who] == case["about"]
                yield not is_true and f"{at(read)}: {case['about']} never wrote {text}"


def may_believe_a_thief(f: Facts, read: Any, kind: str, who: str) -> bool:
    """Whether the stolen key has signed that of the account, and the reader had yet to list the succession."""
    signed = (e for e in f.events.values() if e.signer == f.all.founder and e.kind == kind and e.t < read.t)
    logs = (log for log in f.of("log", read.dev) if log.disk == read.disk and log.t < read.asked)
    knows = getattr(read, "final", False) or any(f.all.line[-1] in log.verdicts for log in logs)
    is_stolen = any(line.t < read.t for line in f.lines["stolen"])
    return is_stolen and not knows and any(f.end.keys[who] in e.targets for e in signed)


def had_thiefs_grant(f: Facts, report: Any) -> bool:
    """Whether the reporter's device had listed a thief's grant to the report's subject, and not yet the succession."""
    grants = [e for e in f.events.values() if e.signer == f.all.founder and e.kind == "grant"]
    ids = [e.id for e in grants if f.end.keys[report.about] in e.targets]
    logs = (log for log in f.of("log", report.dev) if log.disk == report.disk and log.t <= report.t + LISTING)
    is_listed = any(i in log.verdicts for log in logs for i in ids)
    return is_listed and may_believe_a_thief(f, report, "grant", report.about)


def report_is_private(f: Facts) -> Iterator[object]:
    for read in f.lines["cases"]:
        has_no_role = read.who in REPORTERS and not may_believe_a_thief(f, read, "grant", read.who)
        yield has_no_role and f"{at(read)}: a member without a role is given the queue"
        for case in read.cases:
            yield case["about"] == f.end.keys[read.who] and f"{at(read)}: is shown a case about themselves"


def decision_kept(f: Facts) -> Iterator[object]:
    """They are all the admin's, and count only while she is not banned."""
    for read in (read for read in f.lines["cases"] if not may_believe_a_thief(f, read, "ban", "ada")):
        decided = {text for case in read.cases for text, _ in case["decisions"]}
        for line in (line for line in saved(f, read, "decide") if line.on in claims(read)):
            yield line.text not in decided and f"{at(read)}: a whole queue lacks the decision {line.text}"
    for read in (read for read in f.lines["staff_notes"] if not may_believe_a_thief(f, read, "ban", "ada")):
        for line in saved(f, read, "addNote"):
            is_there = [line.text, f.end.keys[line.who]] in read.notes
            yield not is_there and f"{at(read)}: the whole notes lack {line.text}"


def appeal_heard_once(f: Facts) -> Iterator[object]:
    for read in f.lines["cases"]:
        for case in (case for case in read.cases if case["is_appeal"]):
            yield len(case["claims"]) != 1 and f"{at(read)}: one ban has {len(case['claims'])} appeals"
        appellants = {case["about"] for case in read.cases if case["is_appeal"]}
        for line in saved(f, read, "appeal"):
            bans = [e for e in f.events.values() if e.kind == "ban" and f.end.keys[line.who] in e.targets]
            if all(f.firm(ban.id) for ban in bans):
                yield (
                    f.end.keys[line.who] not in appellants and f"{at(read)}: a whole queue lacks the appeal {line.text}"
                )
    for own in f.lines["own_ban"]:
        yield own.reason not in (BAN_REASON, "", None) and f"{at(own)}: the reason of the ban is {own.reason!r}"
    appeals = [line for line in f.lines["filed"] if line.method == "appeal"]
    for line in appeals:
        earlier = [x for x in appeals if x.t < line.asked and (x.dev, x.disk, x.ban) == (line.dev, line.disk, line.ban)]
        yield earlier and f"{at(line)}: a second appeal was taken"


def reporters_take_turns(f: Facts) -> Iterator[object]:
    for read in f.lines["cases"]:
        members = {f.end.keys[who] for who in REPORTERS if f.is_member(who, read.asked - DEADLINE, read.t)}
        waiting = (case["claims"] for case in read.cases if case.get("waiting") and not case["is_appeal"])
        order = [by for (_, by), *_ in waiting if by in members]
        if len(order) > (count := len(set(order))) > 1:
            yield len(set(order[:count])) < count and f"{at(read)}: a first report is behind someone's second"


def reports_cost_others_nothing(f: Facts) -> Iterator[object]:
    """An entry that no relay lacks or denies goes to no bystander, nor to the admin after her last call.

    A move copies every entry, and a steward who compares a stock relay with the others is sent them whole.
    """
    entries = [e for e in f.lines["envelope"] if hasattr(e, "entry") and not hasattr(e, "message")]
    calls = (line.t for line in f.of("cases", "ada") + f.of("staff_notes", "ada"))
    quiet = max([f.phase["last words"], *calls]) + SETTLE
    judged = BYSTANDERS if f.end.stock else (*BYSTANDERS, "ada")
    for dev in judged if not f.moves else ():
        sent = [line for line in f.of("entries_sent", dev) if dev != "ada" or line.t > quiet]
        for e in entries:
            t = min((line.t for line in sent if e.id in line.ids), default=None)
            until = t or e.t + SPREADS
            is_everywhere = f.holders([e], e.t + SPREADS, until) >= set(range(8))
            if is_everywhere and not any(meets(f.lying[relay], e.t, until) for relay in range(8)):
                yield t and f"{dev} at {t:.1f} s was sent what {e.dev} filed at {e.t:.1f} s"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [
    report_in_queue,
    queue_is_whole,
    report_as_filed,
    report_is_private,
    decision_kept,
    appeal_heard_once,
    reporters_take_turns,
    reports_cost_others_nothing,
]
