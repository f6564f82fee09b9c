//! The merge step: every promise, over all the records.

mod agreement;
mod case;
mod checkpoints;
mod delivery;
mod epochs;
mod removal;
mod secrecy;

use std::collections::BTreeMap;

use folkmoot_protocol::crypto::SecretKey;

use self::case::Case;
use crate::record::Latencies;
use crate::report::Observed;
use crate::rules::Log;
use crate::{Archive, Record, Report, Stage};

pub struct Evidence<'a> {
    pub stage: &'a Stage,
    pub records: Vec<Record>,
    pub archive: Archive,
    /// An account's identity key, by its number. The attack gets those of the removed.
    pub identity: &'a dyn Fn(u32) -> SecretKey,
    pub measured: Measured,
    pub not_run: Vec<String>,
    pub shared_state: String,
    pub machine: serde_json::Value,
    pub machines: Option<serde_json::Value>,
}

impl std::fmt::Debug for Evidence<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Evidence").field("records", &self.records.len()).finish_non_exhaustive()
    }
}

/// What only the lab can measure.
#[derive(Debug, Clone, Copy, Default)]
pub struct Measured {
    pub relay_cpu_s: Option<f64>,
    pub client_memory_max_mb: Option<f64>,
    pub clock_error_ms: Option<f64>,
}

pub fn judge(evidence: Evidence<'_>) -> Report {
    let Evidence { stage, records, mut archive, identity, measured, mut not_run, .. } = evidence;
    let mut observed = Observed { measured, ..Observed::default() };
    let (mut record, mut bans) = (Record::default(), Vec::new());
    for part in records {
        part.publications.iter().for_each(|publication| archive.add(publication));
        merge_latencies(&mut observed.latencies, &part.latencies);
        bans.extend(part.bans);
        for (key, sample) in part.samples {
            record
                .samples
                .entry(key)
                .and_modify(|kept| kept.count += sample.count)
                .or_insert(sample);
        }
        for (author, shown) in part.last_shown {
            let latest = record.last_shown.entry(author).or_insert(shown);
            *latest = shown.max(*latest);
        }
        observed.deliveries += part.deliveries;
        record.tally.merge(part.tally);
        record.witnesses.extend(part.witnesses);
        record.sent.extend(part.sent);
        record.gaps.extend(part.gaps);
        record.sightings.extend(part.sightings);
    }

    let log = Log::new(archive.events.values().map(|(event, _)| event.clone()));
    let mut tally = std::mem::take(&mut record.tally);
    let case = Case::new(stage, &log, &archive, &record);
    agreement::check(&case, &mut tally);
    checkpoints::check(&case, &mut tally);
    delivery::check(&case, &mut tally, &mut observed, &mut not_run);
    epochs::check(&case, &mut tally, &mut observed);
    removal::check(&case, &bans, &mut tally, &mut observed);
    secrecy::check(&case, identity, &mut tally);

    Report {
        shared_state: evidence.shared_state,
        machine: evidence.machine,
        machines: evidence.machines,
        ..Report::new(stage, &observed, &record.witnesses, tally, not_run)
    }
}

fn merge_latencies<K: Ord + Copy>(all: &mut BTreeMap<K, Latencies>, part: &BTreeMap<K, Latencies>) {
    part.iter().for_each(|(slice, latencies)| all.entry(*slice).or_default().merge(latencies));
}
