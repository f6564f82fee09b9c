//! What one process hands to the judge: histograms for the many deliveries that went well, and the rest in full.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::belief::Belief;
use crate::histogram::{Coarse, Code, Fine};
use crate::limits::{FOLDS_AT_ONCE, WINDOW};
use crate::promise::Tally;
use crate::recorder::{
    Bytes, Epochs, FirstCopies, FirstFolded, Gap, Presence, Publication, Run, Sample, Sent, Trust,
};
use crate::{Planned, Recorder, SECOND, Short, Stage, Time};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// What could be judged on the spot.
    pub(crate) tally: Tally,
    pub(crate) witnesses: Vec<Witness>,
    pub(crate) sent: Vec<(u32, Sent)>,
    pub(crate) publications: Vec<Publication>,
    pub(crate) samples: BTreeMap<Epochs, Sample>,
    pub(crate) deliveries: u64,
    pub(crate) latencies: BTreeMap<Slice, Latencies>,
    pub(crate) gaps: Vec<Gap>,
    pub(crate) bans: BTreeMap<(Short, Slice), Spread>,
    pub(crate) sightings: Vec<Sighting>,
    /// For each author who may be removed.
    pub(crate) last_shown: BTreeMap<Short, LastShown>,
}

impl Record {
    pub fn reduce(stage: &Stage, mut recorders: Vec<Recorder>) -> Self {
        read_folds(stage, &mut recorders);
        let mut first_folded = FirstFolded::default();
        recorders.iter().for_each(|recorder| first_folded.add(stage, recorder.knowledge()));
        let mut record = Self::default();
        for mut recorder in recorders {
            recorder.reduce(&mut record, &first_folded);
        }
        // Stewards pass the same things on, and the first to be saved tells the most.
        let publications = &mut record.publications;
        publications.sort_by(|a, b| {
            (&a.payload, &a.addresses, a.at).cmp(&(&b.payload, &b.addresses, b.at))
        });
        publications.dedup_by(|later, first| {
            let same = (&later.payload, &later.addresses) == (&first.payload, &first.addresses);
            if same {
                first.acks |= later.acks;
                first.saved = first.saved.into_iter().chain(later.saved).min();
            }
            same
        });
        record
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every length in a record is known")
    }

    pub fn from_bytes(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }
}

/// Reads each fold that was left for later, and once only, however many clients share it.
fn read_folds(stage: &Stage, recorders: &mut [Recorder]) {
    let mut folds = BTreeMap::new();
    for (index, recorder) in recorders.iter_mut().enumerate() {
        for (at, life, fold) in std::mem::take(&mut recorder.folds) {
            let (_, holders) = folds.entry(Arc::as_ptr(&fold)).or_insert((fold, Vec::new()));
            holders.push((index, at, life));
        }
    }
    let folds = Vec::from_iter(folds.into_values());
    let batch = folds.len().div_ceil(FOLDS_AT_ONCE);
    let read = |(fold, holders): (Arc<Authority>, _)| {
        (Belief::of(0, 0, &fold, &stage.script().accounts), holders)
    };
    let read: Vec<(_, Vec<_>)> = folds.into_par_iter().with_min_len(batch).map(read).collect();
    let mut beliefs = Vec::from_iter(read.into_iter().flat_map(|(belief, holders)| {
        holders
            .into_iter()
            .map(move |(index, at, life)| (index, Belief { at, life, ..belief.clone() }))
    }));
    beliefs.sort_by_key(|(_, belief)| (belief.at, belief.life));
    beliefs.into_iter().for_each(|(index, belief)| recorders[index].add_belief(belief));
}

/// What is kept of one client.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Witness {
    pub account: u32,
    pub presence: Presence,
    pub trust: Trust,
    pub orders: Vec<(Time, Order)>,
    /// The control events that it reported as saved.
    pub called_saved: Vec<Short>,
    pub adoptions: Vec<Adoption>,
    pub runs: Vec<Run>,
    pub beliefs: Vec<Belief>,
    pub healed: Vec<Option<Time>>,
    /// How long each fetch of a channel's newest messages took.
    pub backlogs: Vec<Time>,
    /// When each page that called itself partial was asked for, and its channel.
    pub partial_pages: Vec<(Time, u32)>,
    pub bytes: Bytes,
    pub first_copies: FirstCopies,
    /// The epoch secrets on its disk, if it may be removed.
    pub secrets: Vec<[u8; 32]>,
}

impl Witness {
    /// Its sealings, but for those on a lying voucher's word, which is exception 1.
    pub fn informed_runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|run| !self.trust.was_misled(run.last, run.last))
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Adoption {
    pub at: Time,
    /// As in [`Belief`].
    pub life: u32,
    pub epoch: Short,
}

/// What a member of staff asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Ban(Short),
    Rotate,
}

/// A message shown by a reader who had folded a removal of its author.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub reader: u32,
    pub author: Short,
    pub at: Time,
    pub despite: Short,
}

/// The last time that a client which had long been connected showed a message by some author.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastShown {
    pub at: Time,
    pub reader: u32,
    /// The date that its author gave the message.
    pub written: Time,
    /// When the reader next folded a removal of that author.
    pub removed: Option<Time>,
}

/// When the clients of one process had an event.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spread {
    pub first: Time,
    pub later: Coarse,
}

/// The clients whose figures are kept together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slice {
    pub class: u8,
    pub independent: bool,
}

impl Slice {
    pub fn of(stage: &Stage, account: u32) -> Self {
        let account = stage.account(account);
        Self { class: account.class, independent: account.independent }
    }
}

/// Send-to-read latencies, filed by when the message was due. All but the last three keep to the latency windows.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    pub windows: Vec<Fine>,
    pub quiet: Fine,
    /// Of the messages whose senders share nothing.
    pub from_unshared: Fine,
    pub senders: foldhash::HashMap<u32, Coarse>,
    pub seconds: Vec<Coarse>,
    /// For the messages that were due in the overload, how long after its start they were shown.
    pub overload: Fine,
    /// What was sent [on a return](Planned::on_return), by sender. It is in none of the others.
    pub first_sends: foldhash::HashMap<u32, Fine>,
}

impl Latencies {
    /// Counts one pair of message and reader at each call. `None` never arrived.
    pub fn adder<'a>(&'a mut self, stage: &'a Stage) -> impl FnMut(&Planned, Option<Code>) + 'a {
        let windows = &stage.script().latency_windows;
        let overload = stage.script().overload.as_ref().map_or(0..0, |load| load.during.clone());
        move |planned, latency| {
            if planned.on_return {
                return self.first_sends.entry(planned.sender).or_default().add(latency, 1);
            }
            if overload.contains(&planned.at) {
                let since_start = |code: Code| planned.at - overload.start + code.latency();
                self.overload.add(latency.map(since_start).map(Code::of), 1);
            }
            slot(&mut self.seconds, (planned.at / SECOND) as usize).add(latency, 1);
            if windows.is_empty() || windows.iter().any(|window| window.contains(&planned.at)) {
                slot(&mut self.windows, (planned.at / WINDOW) as usize).add(latency, 1);
                self.senders.entry(planned.sender).or_default().add(latency, 1);
                if stage.is_quiet(planned.channel) {
                    self.quiet.add(latency, 1);
                }
                if stage.account(planned.sender).independent {
                    self.from_unshared.add(latency, 1);
                }
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (index, window) in other.windows.iter().enumerate() {
            slot(&mut self.windows, index).merge(window);
        }
        for (index, second) in other.seconds.iter().enumerate() {
            slot(&mut self.seconds, index).merge(second);
        }
        for (sender, latencies) in &other.senders {
            self.senders.entry(*sender).or_default().merge(latencies);
        }
        for (sender, latencies) in &other.first_sends {
            self.first_sends.entry(*sender).or_default().merge(latencies);
        }
        self.quiet.merge(&other.quiet);
        self.from_unshared.merge(&other.from_unshared);
        self.overload.merge(&other.overload);
    }
}

pub(crate) fn slot<T: Default>(list: &mut Vec<T>, index: usize) -> &mut T {
    if index >= list.len() {
        list.resize_with(index + 1, T::default);
    }
    &mut list[index]
}
