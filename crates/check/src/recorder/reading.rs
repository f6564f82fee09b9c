//! What a client showed, in two bytes a message, and how that compares with what it should have shown.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashMap;
use folkmoot_protocol::message::{Body, Content};
use serde::{Deserialize, Serialize};

use super::Reach;
use super::knowledge::Knowledge;
use super::pages::Claim;
use super::presence::Spell;
use crate::histogram::Code;
use crate::limits::{CATCH_UP, GRACE};
use crate::promise::{Promise, Tally};
use crate::record::{LastShown, Record, Sighting, Slice, Witness};
use crate::rules::accounts;
use crate::{Short, Stage, Time, seconds, short};

const PAGE: u32 = 64;

/// Set in a cell while the client's store remembers the message. The other bits are the latency's code.
const REMEMBERED: u16 = 1 << 15;

/// Messages of one channel that a reader should have shown, and never did.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Gap {
    pub reader: u32,
    pub channel: u32,
    /// In the channel's timeline.
    pub positions: Range<u32>,
    pub owed: Owed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owed {
    /// To a follower who was listening until then. A `timed` pair is also part of the latencies.
    Follower { until: Time, timed: bool },
    /// To a fetch of history that began then, if it is among the `newest`. Only the judge knows when each was sealed.
    /// If `unverified_too`, it did not even bring the message as a removed author's.
    Fetch { asked: Time, newest: Option<usize>, unverified_too: bool },
    /// To a page that was asked for then and called itself whole, if it was sealed `before` the page's end.
    Page { asked: Time, before: Time },
}

/// It goes on across a restart if the client is asked to make up what it missed.
#[derive(Debug)]
struct Follow {
    channel: u32,
    /// From when the client says that it is following, or from when it should be.
    during: Range<Time>,
}

#[derive(Debug)]
pub struct Reading {
    me: u32,
    /// By channel and position, a cell for each message: 0 until it is shown.
    pages: HashMap<(u32, u32), Box<[u16; PAGE as usize]>>,
    ended: Vec<Follow>,
    following: BTreeMap<u32, Follow>,
    fetches: Vec<(Time, u32, Option<usize>)>,
    pub claims: Vec<Claim>,
    /// When it last showed something by each author who may be removed, and the `written_ms` of that.
    last_shown: HashMap<Short, (Time, u64)>,
    shown: u64,
    /// The channels and positions of the messages that history brought as unverified, if those are recorded.
    pub unverified: Option<BTreeSet<(u32, u32)>>,
}

impl Reading {
    pub fn new(me: u32) -> Self {
        Self {
            me,
            pages: HashMap::default(),
            ended: Vec::new(),
            following: BTreeMap::new(),
            fetches: Vec::new(),
            claims: Vec::new(),
            last_shown: HashMap::default(),
            shown: 0,
            unverified: None,
        }
    }

    pub fn follow(&mut self, now: Time, channel: Option<u32>, resumes: bool) {
        if !resumes {
            self.unfollow(now, channel);
        }
        let Some(channel) = channel else { return };
        let from = if now <= 0 { 0 } else { now + CATCH_UP };
        self.following.entry(channel).or_insert(Follow { channel, during: from..Time::MAX });
    }

    pub fn following(&mut self, now: Time, channel: Option<u32>) {
        if let Some(follow) = channel.and_then(|channel| self.following.get_mut(&channel)) {
            follow.during.start = follow.during.start.min(now.max(0));
        }
    }

    pub fn unfollow(&mut self, now: Time, channel: Option<u32>) {
        if let Some(mut follow) = channel.and_then(|channel| self.following.remove(&channel)) {
            follow.during.end = now;
            self.ended.push(follow);
        }
    }

    /// The client has lost its disk: it follows nothing, and may show everything once more.
    pub fn forget(&mut self, now: Time) {
        while let Some(&channel) = self.following.keys().next() {
            self.unfollow(now, Some(channel));
        }
        self.pages
            .values_mut()
            .flat_map(|page| page.iter_mut())
            .for_each(|cell| *cell &= !REMEMBERED);
    }

    pub fn fetched(&mut self, asked: Time, channel: u32, newest: Option<usize>) {
        self.fetches.push((asked, channel, newest));
    }

    pub fn brought_unverified(&mut self, stage: &Stage, content: &Content) {
        if let (Some(unverified), Body::Post { text, .. }) = (&mut self.unverified, &content.body)
            && let Some(number) = stage.number_of(text)
            && stage.account(stage.planned(number).sender).key == content.author
        {
            unverified.insert((stage.planned(number).channel, stage.position(number)));
        }
    }

    pub fn shown(&mut self, now: Time, stage: &Stage, content: &Content, tally: &mut Tally) {
        self.shown += 1;
        let me = self.me;
        let number = match &content.body {
            Body::Post { text, .. } => stage.number_of(text),
            _ => None,
        };
        let as_planned = |&number: &u32| {
            let planned = stage.planned(number);
            stage.account(planned.sender).key == content.author
                && stage.script().channels[planned.channel as usize] == content.channel
        };
        let Some(number) = number.filter(as_planned) else {
            self.last_shown.insert(short(&content.author.0), (now, content.written_ms));
            if !stage.is_insider(content.author) {
                tally.violate(Promise::AsWritten, || {
                    let (author, at) = (content.author, seconds(now));
                    format!("account {me} showed at {at} s a message that {author:.8} never wrote")
                });
            }
            return;
        };
        let (planned, position) = (stage.planned(number), stage.position(number));
        if stage.account(planned.sender).removable && planned.sender != me {
            self.last_shown.insert(short(&content.author.0), (now, content.written_ms));
        }
        let page = self.pages.entry((planned.channel, position / PAGE));
        let cell = &mut page.or_insert_with(|| Box::new([0; _]))[(position % PAGE) as usize];
        if *cell & REMEMBERED != 0 {
            tally.violate(Promise::ExactlyOnce, || {
                format!("account {me} showed message {number} again at {} s", seconds(now))
            });
        }
        *cell = REMEMBERED | if *cell == 0 { Code::of(now - planned.at).0 } else { *cell };
    }

    /// Each position, with the latency of its message if that was shown.
    fn cells(
        &self,
        channel: u32,
        positions: Range<u32>,
    ) -> impl Iterator<Item = (u32, Option<Code>)> {
        let mut page = None;
        let first = positions.start;
        positions.map(move |position| {
            if position == first || position % PAGE == 0 {
                page = self.pages.get(&(channel, position / PAGE));
            }
            let cell = page.map_or(0, |page| page[(position % PAGE) as usize] & !REMEMBERED);
            (position, (cell != 0).then_some(Code(cell)))
        })
    }

    pub fn reduce(
        &self,
        stage: &Stage,
        witness: &Witness,
        knowledge: &Knowledge,
        record: &mut Record,
    ) {
        let presence = &witness.presence;
        record.deliveries += self.shown;
        record.tally.count(Promise::AsWritten, self.shown);
        record.tally.count(Promise::ExactlyOnce, self.shown);
        for follow in self.ended.iter().chain(self.following.values()) {
            for from in 0..presence.spells.len() {
                self.reduce_follow(stage, follow, &presence.spells[from..], record);
            }
        }
        for &(asked, channel, newest) in &self.fetches {
            self.reduce_fetch(stage, asked, channel, newest, record);
        }
        for &Claim { asked, channel, ref during, ref held } in &self.claims {
            let positions = stage.positions_in(channel, during.clone());
            record.tally.count(Promise::Retrievable, positions.len() as u64);
            let owed = Owed::Page { asked, before: during.end };
            for position in positions.filter(|position| !held.contains(position)) {
                self.miss(channel, position, owed, &mut record.gaps);
            }
        }
        self.reduce_silence(stage, witness, knowledge, record);
    }

    /// Judges the messages that were due in the first of `spells`.
    fn reduce_follow(&self, stage: &Stage, follow: &Follow, spells: &[Spell], record: &mut Record) {
        let (spell, channel, script) = (&spells[0], follow.channel, stage.script());
        let end = follow.during.end.min(script.end.max(script.duration + GRACE));
        // The end of its last fair chance to catch up, before anything that cancels the debt.
        let chances = spells.iter().take_while(|spell| spell.reach != Reach::Out);
        let chances = chances.filter(|spell| spell.is_whole());
        let last_chance = chances
            .map(|spell| spell.settled.max(follow.during.start)..spell.during.end.min(end))
            .filter(|chance| chance.start + GRACE <= chance.end || chance.end >= script.end)
            .fold(Time::MIN, |_, chance| chance.end);

        let due = spell.during.start.max(follow.during.start)..spell.during.end.min(end);
        let timeline = stage.timeline(channel);
        let mut latencies =
            record.latencies.entry(Slice::of(stage, self.me)).or_default().adder(stage);
        for (position, shown) in self.cells(channel, stage.positions_in(channel, due)) {
            let planned = stage.planned(timeline[position as usize]);
            let timed = planned.timed
                && spell.reach == Reach::Connected { side: planned.side }
                && spell.attends(planned.at)
                && planned.at + GRACE <= end;
            let until =
                if timed { last_chance.max(spell.during.end.min(end)) } else { last_chance };
            if planned.sender == self.me || until < planned.at + GRACE {
                continue;
            }
            record.tally.count(Promise::Delivery, 1);
            match shown {
                Some(_) if timed => latencies(planned, shown),
                Some(_) => {}
                None => {
                    self.miss(channel, position, Owed::Follower { until, timed }, &mut record.gaps)
                }
            }
        }
    }

    fn reduce_fetch(
        &self,
        stage: &Stage,
        asked: Time,
        channel: u32,
        newest: Option<usize>,
        record: &mut Record,
    ) {
        // The newest are those of when the fetch ends, so any that are sent meanwhile may take a place.
        let before = stage.positions_in(channel, Time::MIN..asked).end;
        let at_most = stage.positions_in(channel, Time::MIN..asked + GRACE).end;
        let first = newest.map_or(0, |count| (at_most as usize).saturating_sub(count) as u32);
        record.tally.count(Promise::Retrievable, before.saturating_sub(first).into());
        for (position, shown) in self.cells(channel, 0..before) {
            if shown.is_none() {
                let unverified_too =
                    self.unverified.as_ref().is_some_and(|all| !all.contains(&(channel, position)));
                let owed = Owed::Fetch { asked, newest, unverified_too };
                self.miss(channel, position, owed, &mut record.gaps);
            }
        }
    }

    fn miss(&self, channel: u32, position: u32, owed: Owed, gaps: &mut Vec<Gap>) {
        let next = (self.me, channel, position, owed);
        match gaps.last_mut() {
            Some(gap) if (gap.reader, gap.channel, gap.positions.end, gap.owed) == next => {
                gap.positions.end += 1;
            }
            _ => {
                gaps.push(Gap { reader: self.me, channel, positions: position..position + 1, owed })
            }
        }
    }

    /// Whether a removal counts is for the judge to say, so this reports whatever would be wrong if it did.
    fn reduce_silence(
        &self,
        stage: &Stage,
        witness: &Witness,
        knowledge: &Knowledge,
        record: &mut Record,
    ) {
        let (reader, Witness { presence, trust, .. }) = (self.me, witness);
        // Exception 1. Left to the judge, her sightings would hide those of other readers.
        let mut last_shown = self.last_shown.clone();
        last_shown.retain(|_, &mut (at, _)| !trust.was_misled(at, at));
        let mut removed_later: HashMap<Short, Time> = HashMap::default();
        for (folded, removal) in knowledge.removals().filter(|_| !last_shown.is_empty()) {
            for author in accounts(removal.action()) {
                let author = short(&author.0);
                let Some(&(at, _)) = last_shown.get(&author) else { continue };
                record.tally.count(Promise::Silence, 1);
                if at <= folded {
                    removed_later.entry(author).or_insert(folded);
                } else if presence.kept_disk(folded, at) {
                    record.sightings.push(Sighting {
                        reader,
                        author,
                        at,
                        despite: short(&removal.id().0),
                    });
                }
            }
        }
        for (&author, &(at, written_ms)) in &last_shown {
            if presence.attending(at - GRACE).is_some_and(|spell| spell.is_whole()) {
                let written = stage.claimed_ms(written_ms);
                let removed = removed_later.get(&author).copied();
                let shown = LastShown { at, reader, written, removed };
                let latest = record.last_shown.entry(author).or_insert(shown);
                *latest = shown.max(*latest);
            }
        }
    }
}
