//! From what was observed to the figures. `crates/check/README.md` defines each.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Figure, overload};
use crate::histogram::{Coarse, Fine, quantile};
use crate::record::{Latencies, Slice, Witness};
use crate::recorder::{CatchUp, Start};
use crate::{Measured, Reach, SECOND, Stage, Time, seconds};

/// Those that a scenario may limit.
pub const FIGURES: [&str; 30] = [
    "send_to_read_p50_ms",
    "send_to_read_p99_ms",
    "send_to_read_p999_ms",
    "from_unshared_p50_ms",
    "from_unshared_p99_ms",
    "quiet_channels_p99_ms",
    "worst_window_p99_ms",
    "worst_sender_p50_ms",
    "first_send_p99_ms",
    "silence_p99_s",
    "adoption_p99_s",
    "adoption_max_s",
    "lockout_max_s",
    "lockout_isolated_max_s",
    "lockout_bulk_max_s",
    "epochs_max",
    "catch_up_p99_s",
    "catch_up_p99_bytes",
    "cold_start_p99_bytes",
    "join_p99_s",
    "backlog_p99_s",
    "partial_pages",
    "converge_after_heal_s",
    "download_amplification_max",
    "idle_bytes_per_client_s",
    "client_memory_max_mb",
    "overload_factor",
    "drain_s",
    "first_copy_share",
    "recovery_s",
];

pub type Figures = BTreeMap<&'static str, Figure>;

#[derive(Debug, Default)]
pub struct Observed {
    pub latencies: BTreeMap<Slice, Latencies>,
    pub silences: BTreeMap<Slice, Coarse>,
    /// In seconds.
    pub adoptions: Vec<(Slice, f64)>,
    pub lockouts: Vec<Lockout>,
    /// When each was published.
    pub rotations: Vec<Time>,
    /// Those that were saved.
    pub messages: u64,
    pub deliveries: u64,
    pub measured: Measured,
}

#[derive(Debug, Clone, Copy)]
pub struct Lockout {
    pub isolated: bool,
    pub seconds: f64,
}

/// The messages that were due in one second, over all members.
#[derive(Debug, Clone, Serialize)]
pub struct Second {
    pub second: usize,
    pub p50_ms: Option<Figure>,
    pub p99_ms: Option<Figure>,
    /// Over the readers who share nothing.
    pub unshared_p99_ms: Option<Figure>,
    pub deliveries: u64,
    pub rotations: usize,
}

type Chosen<'a> = &'a dyn Fn(Slice) -> bool;

/// A figure's name, and its value if the run had a case of it.
pub type Entry = (&'static str, Option<f64>);

impl Observed {
    pub fn figures(&self, stage: &Stage, witnesses: &[Witness], chosen: Chosen<'_>) -> Figures {
        let overload = (stage.script().overload.as_ref())
            .map(|load| overload::figures(load, &self.latencies(&|_| true), witnesses));
        let witnesses: Vec<&Witness> = witnesses
            .iter()
            .filter(|witness| {
                !stage.account(witness.account).insider && chosen(Slice::of(stage, witness.account))
            })
            .collect();
        let entries = [
            &self.latency(chosen)[..],
            &[self.first_sends(stage, chosen)],
            &self.removal(chosen),
            &catching_up(&witnesses),
            &traffic(stage, &witnesses),
            &self.load(stage),
        ];
        entries
            .concat()
            .into_iter()
            .chain(overload.into_iter().flatten())
            .filter_map(|(name, value)| Some((name, Figure(value?))))
            .collect()
    }

    pub(super) fn latencies(&self, chosen: Chosen<'_>) -> Latencies {
        let mut all = Latencies::default();
        self.latencies
            .iter()
            .filter(|(slice, _)| chosen(**slice))
            .for_each(|(_, part)| all.merge(part));
        all
    }

    fn latency(&self, chosen: Chosen<'_>) -> [Entry; 10] {
        let Latencies { windows, quiet, from_unshared, senders, .. } = self.latencies(chosen);
        let mut all = Fine::default();
        windows.iter().for_each(|window| all.merge(window));
        [
            ("send_to_read_p50_ms", all.quantile_ms(0.5)),
            ("send_to_read_p99_ms", all.quantile_ms(0.99)),
            ("send_to_read_p999_ms", all.quantile_ms(0.999)),
            ("from_unshared_p50_ms", from_unshared.quantile_ms(0.5)),
            ("from_unshared_p99_ms", from_unshared.quantile_ms(0.99)),
            ("quiet_channels_p99_ms", quiet.quantile_ms(0.99)),
            (
                "worst_window_p99_ms",
                most(windows.iter().filter_map(|window| window.quantile_ms(0.99))),
            ),
            (
                "worst_sender_p50_ms",
                most(senders.values().filter_map(|sender| sender.quantile_ms(0.5))),
            ),
            ("pairs_timed", Some((all.finite() + all.infinite()) as f64)),
            ("pairs_infinite", Some(all.infinite() as f64)),
        ]
    }

    /// The wait is the sender's, so here it is the sender who is chosen, and each counts once however many read the message.
    fn first_sends(&self, stage: &Stage, chosen: Chosen<'_>) -> Entry {
        let senders = self.latencies(&|_| true).first_sends.into_iter();
        let senders = senders.filter(|(sender, _)| chosen(Slice::of(stage, *sender)));
        ("first_send_p99_ms", quantile(senders.filter_map(|(_, all)| all.quantile_ms(0.5)), 0.99))
    }

    fn removal(&self, chosen: Chosen<'_>) -> [Entry; 7] {
        let mut silences = Coarse::default();
        self.silences
            .iter()
            .filter(|(slice, _)| chosen(**slice))
            .for_each(|(_, part)| silences.merge(part));
        let adoptions =
            || self.adoptions.iter().filter(|(slice, _)| chosen(*slice)).map(|(_, took)| *took);
        let lockout = |kinds: &[bool]| {
            most(
                self.lockouts
                    .iter()
                    .filter(|ban| kinds.contains(&ban.isolated))
                    .map(|ban| ban.seconds),
            )
        };
        [
            ("silence_p99_s", silences.quantile_ms(0.99).map(|ms| ms / 1000.0)),
            ("adoption_p99_s", quantile(adoptions(), 0.99)),
            ("adoption_max_s", most(adoptions())),
            ("lockout_max_s", lockout(&[true, false])),
            ("lockout_isolated_max_s", lockout(&[true])),
            ("lockout_bulk_max_s", lockout(&[false])),
            ("epochs_max", Some(self.rotations.len() as f64)),
        ]
    }

    fn load(&self, stage: &Stage) -> [Entry; 5] {
        let per_second = |count: u64| Some(count as f64 / seconds(stage.script().duration));
        [
            ("messages_per_s", per_second(self.messages)),
            ("deliveries_per_s", per_second(self.deliveries)),
            ("relay_cpu_s", self.measured.relay_cpu_s),
            ("client_memory_max_mb", self.measured.client_memory_max_mb),
            ("clock_error_ms", self.measured.clock_error_ms),
        ]
    }

    pub fn series(&self, stage: &Stage) -> Vec<Second> {
        let latencies = self.latencies(&|_| true).seconds;
        let unshared = self.latencies(&|slice| slice.independent).seconds;
        let second = |second: usize| {
            let latencies = latencies.get(second);
            let quantile = |share| latencies?.quantile_ms(share).map(Figure);
            Second {
                second,
                p50_ms: quantile(0.5),
                p99_ms: quantile(0.99),
                unshared_p99_ms: unshared
                    .get(second)
                    .and_then(|it| it.quantile_ms(0.99))
                    .map(Figure),
                deliveries: latencies.map_or(0, Coarse::finite),
                rotations: self
                    .rotations
                    .iter()
                    .filter(|&&at| (at / SECOND) as usize == second)
                    .count(),
            }
        };
        (0..(stage.script().end / SECOND) as usize).map(second).collect()
    }
}

fn catching_up(witnesses: &[&Witness]) -> [Entry; 7] {
    let p99 = |kind: fn(&CatchUp) -> bool, measure: fn(&CatchUp, Time) -> f64| {
        let all = witnesses.iter().flat_map(|witness| &witness.presence.catch_ups);
        let timed = all.filter(|catch_up| catch_up.from >= 0 && kind(catch_up));
        quantile(
            timed.map(|catch_up| catch_up.to.map_or(f64::INFINITY, |to| measure(catch_up, to))),
            0.99,
        )
    };
    let time = |catch_up: &CatchUp, to| seconds(to - catch_up.from);
    let bytes = |catch_up: &CatchUp, _| catch_up.bytes as f64;
    let returns = |catch_up: &CatchUp| catch_up.start != Start::Warm && !catch_up.joining;
    let backlogs = witnesses.iter().flat_map(|witness| &witness.backlogs);
    let partial: usize = witnesses.iter().map(|witness| witness.partial_pages.len()).sum();
    let has_paged = partial > 0 || backlogs.clone().next().is_some();
    let heals = witnesses.iter().flat_map(|witness| &witness.healed);
    [
        ("catch_up_p99_s", p99(returns, time)),
        (
            "catch_up_p99_bytes",
            p99(|catch_up| catch_up.start == Start::Return && !catch_up.joining, bytes),
        ),
        ("cold_start_p99_bytes", p99(|catch_up| catch_up.start == Start::Empty, bytes)),
        ("join_p99_s", p99(|catch_up| catch_up.joining, time)),
        ("backlog_p99_s", quantile(backlogs.copied().map(seconds), 0.99)),
        ("partial_pages", has_paged.then_some(partial as f64)),
        ("converge_after_heal_s", most(heals.map(|took| took.map_or(f64::INFINITY, seconds)))),
    ]
}

/// With fewer messages shown, the ratio says more about the few frames of a subscription's start than about reading.
const LEAST_SHOWN: u64 = 100;

fn traffic(stage: &Stage, witnesses: &[&Witness]) -> [Entry; 2] {
    let readers =
        witnesses.iter().map(|witness| witness.bytes).filter(|bytes| bytes.chat_frames > 0);
    let enough = readers.clone().map(|bytes| bytes.shown).max().unwrap_or(0).clamp(1, LEAST_SHOWN);
    let amplification = readers.filter(|bytes| bytes.shown >= enough).map(|bytes| {
        let one_copy = bytes.shown as f64 * bytes.chat as f64 / bytes.chat_frames as f64;
        (bytes.chat + bytes.announcements) as f64 / one_copy
    });
    let duration = stage.script().duration;
    let (mut bytes, mut connected) = (0, 0);
    for witness in witnesses.iter().filter(|witness| stage.account(witness.account).passive) {
        if witness.presence.catch_ups.iter().all(|catch_up| catch_up.from <= 0) {
            let spells = witness.presence.spells.iter().filter(|spell| spell.reach != Reach::Away);
            connected += spells
                .map(|spell| {
                    spell.during.end.clamp(0, duration) - spell.during.start.clamp(0, duration)
                })
                .sum::<Time>();
            bytes += witness.bytes.timed;
        }
    }
    [
        ("download_amplification_max", most(amplification)),
        ("idle_bytes_per_client_s", (connected > 0).then(|| bytes as f64 / seconds(connected))),
    ]
}

fn most(values: impl Iterator<Item = f64>) -> Option<f64> {
    values.reduce(f64::max)
}
