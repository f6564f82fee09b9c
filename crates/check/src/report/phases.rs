//! How long each kind of wait took for half of its cases, for nine in ten, and for the last.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Figure, Observed};
use crate::histogram::{Coarse, Fine, quantile};
use crate::record::{Slice, Witness};
use crate::recorder::{CatchUp, Start};
use crate::{Stage, seconds};

/// In milliseconds.
#[derive(Debug, Clone, Serialize)]
pub struct Phase {
    pub p50: Figure,
    pub p90: Figure,
    pub p99: Figure,
    pub last: Figure,
}

impl Phase {
    fn of(quantile_ms: impl Fn(f64) -> Option<f64>) -> Option<Self> {
        let at = |share| quantile_ms(share).map(Figure);
        Some(Self { p50: at(0.5)?, p90: at(0.9)?, p99: at(0.99)?, last: at(1.0)? })
    }

    fn of_seconds(cases: impl Iterator<Item = f64>) -> Option<Self> {
        let cases = Vec::from_iter(cases.map(|seconds| seconds * 1000.0));
        Self::of(|share| quantile(cases.iter().copied(), share))
    }
}

pub type Phases = BTreeMap<&'static str, Phase>;

/// Over the members that share nothing. A phase of which the run had no case is left out.
pub fn phases(stage: &Stage, observed: &Observed, witnesses: &[Witness]) -> Phases {
    let (mut deliveries, mut silences) = (Fine::default(), Coarse::default());
    let latencies = observed.latencies(&|slice| slice.independent);
    latencies.windows.iter().for_each(|window| deliveries.merge(window));
    let unshared = observed.silences.iter().filter(|(slice, _)| slice.independent);
    unshared.for_each(|(_, part)| silences.merge(part));
    let adoptions = observed.adoptions.iter().filter(|(slice, _)| slice.independent);
    let is_timed = |witness: &&Witness| {
        !stage.account(witness.account).insider && Slice::of(stage, witness.account).independent
    };
    let catching_up = |kind: fn(&CatchUp) -> bool| {
        let all = witnesses.iter().filter(is_timed).flat_map(|it| &it.presence.catch_ups);
        let took = |it: &CatchUp| it.to.map_or(f64::INFINITY, |to| seconds(to - it.from));
        Phase::of_seconds(all.filter(|it| it.from >= 0 && kind(it)).map(took))
    };
    let phases = [
        ("send_to_read", Phase::of(|share| deliveries.quantile_ms(share))),
        ("silence", Phase::of(|share| silences.quantile_ms(share))),
        ("adoption", Phase::of_seconds(adoptions.map(|(_, took)| *took))),
        ("reconnection", catching_up(|it| it.start == Start::Warm && !it.joining)),
        ("return", catching_up(|it| it.start != Start::Warm && !it.joining)),
        ("join", catching_up(|it| it.joining)),
    ];
    phases.into_iter().filter_map(|(name, phase)| Some((name, phase?))).collect()
}
