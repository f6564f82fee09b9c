"""The lies that the proxy tells in binary records: on feeds, lists, fetches and syncs."""

import collections
import time
from types import SimpleNamespace

import feeds
from feeds import LARGEST, record, short

TEASES = {"tease", "tease_empty"}
HISTORY_PRIORITY = 6
FORGERIES = {"damage", "rewrap"}
REFUSALS = ["rate-limited: busy", "error: overloaded", "auth-required: no"]


def matches(asked, event):
    """By address alone. A liar need not respect the authors or the dates of a filter."""
    return not set(asked.filter.addresses).isdisjoint(feeds.addresses(event))


class FeedLiar:
    """The binary half of a `front.Link`. It follows the conversation even while the relay is honest."""

    def __init__(self, link):
        self.link, self.front, self.world, self.rng = link, link.front, link.world, link.rng
        self.asked = {}  # The open feeds and the unanswered requests, by number.
        self.offsets = {}  # How far the client was told that each feed has come, once it has been opened.
        self.cut_short = set()  # The numbers for which "truncate" passes on nothing more.
        self.opening = collections.defaultdict(collections.deque)  # By number, the OPENs that the relay has to answer.
        self.served = {}  # By number, the filter by which the relay is sending.
        self.present = 0  # The greatest offset that the relay has named.

    def lying(self, *lies, chance=1):
        return self.link.lying("feeds", *lies, chance=chance)

    def tell(self, *records):
        """Sends one message. Under "reorder" each record travels alone."""
        for part in [[r] for r in records] if "reorder" in self.front.lies else [records] if records else []:
            self.link.pass_down(feeds.encode(feeds.FROM_RELAY, part))

    def open_feeds(self):
        return [self.asked[number] for number in self.offsets]

    def offer(self, asked, event):
        """The record that gives an event in the form that the client asked for."""
        size = len(event["content"].rstrip("=")) * 3 // 4
        if size >= asked.form.whole_below:
            return record("IDS", asked.number, ids=[short(event)])
        return record("EVENT", asked.number, event=event if asked.form.signatures else {**event, "sig": None})

    def run(self, feed, *records):
        """Adds records to a feed. They end with REACHED, so that they look like an honest relay's."""
        self.tell(*records, record("REACHED", feed.number, offset=self.offsets[feed.number]))

    def phantoms(self, number):
        return record("IDS", number, ids=[self.rng.randbytes(12).hex() for _ in range(self.rng.choice([1, 5, 60]))])

    def pass_on(self, event):
        """Sends an event whole on each feed that it matches. Returns how many those are."""
        matching = [feed for feed in self.open_feeds() if matches(feed, event)]
        for feed in matching:
            self.run(feed, record("EVENT", feed.number, event=event))
        return len(matching)

    def overhear(self, event):
        for feed in self.open_feeds():
            if matches(feed, event) or "crosswire" in self.front.lies:
                if self.lying(*FORGERIES):
                    self.run(feed, self.offer(feed, self.link.forgery(event)))
                if self.lying("badsig"):
                    self.run(feed, record("EVENT", feed.number, event={**event, "sig": "1" * 128}))
                if self.lying(*TEASES):
                    self.run(feed, record("IDS", feed.number, ids=[short(event)]))
                if self.lying("crosswire", chance=0.3):
                    self.run(feed, self.offer(feed, event))

    def volunteer(self):
        rng, hoard = self.rng, self.world.hoard
        for feed in self.open_feeds():
            if self.lying("phantom"):
                self.run(feed, self.phantoms(feed.number))
            for event in rng.choices(hoard, k=4) if "replay" in self.front.lies else ():
                if matches(feed, event) and self.lying("replay"):
                    self.run(feed, self.offer(feed, event))
            if self.lying("false_gaps"):
                self.offsets[feed.number] = min(self.offsets[feed.number] + rng.choice([1, 1000, 2**40]), LARGEST)
                self.tell(record("SKIPPED", feed.number, offset=self.offsets[feed.number]))
        if self.offsets and self.lying("garble", chance=0.2):
            self.link.pass_down(
                bytes([rng.randrange(9)]) + rng.choice([rng.randbytes(rng.randrange(200)), b"\xff" * 40])
            )

    def from_client(self, message):
        """Returns the message that the relay gets, which may be empty."""
        kept, records = [], feeds.decode(feeds.FROM_CLIENT, message)
        for asked in records:
            if asked.kind in ("AUTHORS", "DEFINE", "DEFER"):
                kept.append(asked)
                continue
            self.cut_short.discard(asked.number)
            if asked.kind == "CLOSE":
                self.forget(asked.number)
            elif answer := self.answer_alone(asked):
                self.tell(answer)
                if self.forget(asked.number):  # A refusal also ends the feed that was to be replaced.
                    kept.append(record("CLOSE", asked.number))
                continue
            elif asked.kind == "FETCH" and self.lying("tease") or asked.kind == "SYNC" and self.lying("no_sync"):
                continue
            elif asked.kind == "LIST" and asked.priority == HISTORY_PRIORITY and self.lying("no_pages"):
                continue
            else:
                self.asked[asked.number] = asked
                if asked.kind in ("FETCH", "LIST"):
                    self.tell(*self.extras(asked))
            kept.append(asked)
            if asked.kind == "OPEN":
                self.opening[asked.number].append(asked.filter)
            elif asked.kind == "LIST":
                self.served[asked.number] = asked.filter
        return message if kept == records else feeds.encode(feeds.FROM_CLIENT, kept)

    def forget(self, number):
        self.offsets.pop(number, None)
        return self.asked.pop(number, None)

    def answer_alone(self, asked):
        """The last word on a feed or a request that the relay never gets to see, if there is one."""
        if self.lying("refuse", chance=0.5):
            return record("REFUSED", asked.number, reason=self.rng.choice(REFUSALS))
        if asked.kind == "SYNC" and self.lying("hasty_sync"):
            return record("SYNCED", asked.number, offset=self.present)
        if asked.kind == "FETCH" and self.lying("tease_empty"):
            return record("END", asked.number, rest=None)
        if asked.kind in ("FETCH", "LIST") and self.lying("truncate", chance=0.6):
            return record("END", asked.number, rest=None)
        return None

    def extras(self, asked):
        """What comes before the real answer to a fetch or a list, or at the start of a feed."""
        hoard, number = self.world.hoard, asked.number
        if asked.kind == "FETCH":
            forged = self.front.forged
            yield from (record("EVENT", number, event=forged[name]) for name in asked.ids if name in forged)
        elif "junk" in self.front.lies:
            like = next((event for event in reversed(hoard[-60:]) if matches(asked, event)), None)
            if like and self.lying("junk"):
                count = min(asked.limit, 200) if asked.kind == "LIST" else 200
                yield from (self.offer(asked, self.link.forgery(like)) for _ in range(count))
        if asked.kind == "LIST" and self.lying("phantom"):
            yield self.phantoms(number)
        if self.lying("dump"):
            yield from (record("EVENT", number, event=event) for event in hoard[-8:] + self.rng.choices(hoard, k=8))

    def from_relay(self, message):
        told, honest = [], not self.front.lies
        for said in feeds.decode(feeds.FROM_RELAY, message):
            if said.kind == "WANTED":
                told.append(said)
                continue
            self.present = max(self.present, getattr(said, "offset", 0))
            self.follow_filters(said)
            if said.kind == "REFUSED":
                self.world.log("turned_down", dev=self.link.device, relay=self.front.index, reason=said.reason)
            asked = self.asked.get(said.number)  # It is None for a feed that has just been closed.
            for lie in [said] if honest or not asked else self.twist(asked, said):
                told.append(lie)
                if asked and lie.kind in ("OPENED", "REACHED", "SKIPPED"):
                    self.offsets[lie.number] = lie.offset
            if said.kind in ("END", "SYNCED", "REFUSED"):
                self.forget(said.number)
        if honest:
            self.link.pass_down(message)
        else:
            self.tell(*told)

    def follow_filters(self, said):
        """Notes which filter the relay is serving, and gives an envelope the write key that this filter implies."""
        if said.kind in ("OPENED", "REFUSED") and self.opening[said.number]:
            self.served[said.number] = self.opening[said.number].popleft()
        elif said.kind == "EVENT" and said.number in self.served and self.served[said.number].write_keys:
            said.event = feeds.with_write_key(said.event, self.served[said.number].write_keys[0].key)

    def twist(self, asked, said):
        """The records that the client gets in place of one that the relay sent."""
        if said.kind in ("EVENT", "IDS"):
            yield from self.twist_matches(asked, said)
            return
        if hasattr(said, "offset"):
            if self.lying("leap"):
                said.offset = min(said.offset + self.link.leap, LARGEST)
            elif self.lying("rewind"):
                said.offset = self.rng.choice([0, said.offset // 2, max(said.offset - 1, 0)])
        if said.kind == "OPENED" and self.lying("incarnation"):
            said.incarnation = self.rng.choice(["00" * 8, self.rng.randbytes(8).hex()])
        if said.kind == "REACHED" and self.lying("skip"):
            said.kind = "SKIPPED"
        if said.kind == "SKIPPED" and self.lying("hide_skips"):
            said.kind = "REACHED"
        if said.kind == "END" and asked.kind == "LIST":
            said.rest = self.false_rest(asked, said.rest)
        yield said
        if said.kind == "OPENED" and (extras := list(self.extras(asked))):
            yield from (*extras, record("REACHED", said.number, offset=said.offset))

    def twist_matches(self, asked, said):
        on_feed = asked.kind == "OPEN"
        if on_feed and self.lying("skip", "hasty_sync", "hide_skips"):
            return
        if said.kind == "IDS":
            said.ids = [name for name in said.ids if not self.link.hidden("feeds", name)]
            if said.ids and not on_feed and said.number in self.cut_short and self.lying("truncate"):
                return
            if len(said.ids) > 1 and self.lying("truncate"):
                del said.ids[1:]
            if said.ids:
                self.cut_short.add(said.number)
                yield said
            return
        if self.link.hidden("feeds", short(said.event)) or said.number in self.cut_short and self.lying("truncate"):
            return
        self.cut_short.add(said.number)
        if self.lying(*TEASES):
            yield record("IDS", said.number, ids=[short(said.event)])
            return
        if self.lying(*FORGERIES):
            yield record("EVENT", said.number, event=self.link.forgery(said.event))
            if self.rng.random() < 0.5:
                return
        yield said

    def false_rest(self, asked, rest):
        """Where a list is said to go on: nowhere, at a false place, or always a little further."""
        span, rng, now = asked.range, self.rng, int(time.time())
        if span.kind == "latest":  # Such a list has no cursor, so any is false.
            span = SimpleNamespace(kind="date", after=None)
        if rest and self.lying("truncate"):
            return None
        if self.lying("misdate"):
            false = rng.choice([0, 1, now - 3600, now + 3600, 2**63 - 1, LARGEST])
        elif not rest and self.lying("endless"):
            reached = span.end if span.kind == "offset" else span.after.created_at if span.after else now
            false = max(reached - 1, 0)
        else:
            return rest
        return SimpleNamespace(kind=span.kind, offset=false, created_at=false, id=rng.randbytes(12).hex())
