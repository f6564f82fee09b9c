//! How often each fault and attack really happened. One that never did is reported as not run.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;

const PREFIX: &str = "tally-";

/// Counts by place in the scenario file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub relay_faults: BTreeMap<usize, u64>,
    pub insiders: BTreeMap<usize, u64>,
    /// The bytes that they downloaded.
    pub strangers: BTreeMap<usize, u64>,
    /// The threads that lost cores.
    pub shortage: u64,
}

impl Tally {
    /// Replaces what `writer` saved before, so that a process can be killed at any moment.
    pub fn save(&self, out: &Path, writer: &str) -> anyhow::Result<()> {
        let draft = out.join(format!("draft-{PREFIX}{writer}"));
        std::fs::write(&draft, serde_json::to_vec(self)?)?;
        Ok(std::fs::rename(draft, out.join(format!("{PREFIX}{writer}.json")))?)
    }

    /// Adds up what every writer saved in these folders.
    pub fn gather(folders: &[PathBuf]) -> anyhow::Result<Self> {
        let mut sum = Self::default();
        for folder in folders {
            for entry in std::fs::read_dir(folder)? {
                let entry = entry?;
                if entry.file_name().to_string_lossy().starts_with(PREFIX) {
                    let part: Self = serde_json::from_slice(&std::fs::read(entry.path())?)
                        .with_context(|| format!("cannot read {}", entry.path().display()))?;
                    add(&mut sum.relay_faults, part.relay_faults);
                    add(&mut sum.insiders, part.insiders);
                    add(&mut sum.strangers, part.strangers);
                    sum.shortage += part.shortage;
                }
            }
        }
        Ok(sum)
    }

    pub fn not_run(&self, scenario: &Scenario) -> Vec<String> {
        let idle =
            |counts: &BTreeMap<usize, u64>, index| counts.get(&index).is_none_or(|&n| n == 0);
        let faults = scenario.relay_faults.iter().enumerate();
        let faults = faults.filter(|&(index, _)| idle(&self.relay_faults, index));
        let faults = faults.map(|(index, fault)| {
            format!("relay fault {index} ({:?}) never fired", fault.behaviour)
        });
        let insiders = scenario.insiders.iter().enumerate().filter_map(|(index, insider)| {
            let name = format!("insider {index} ({:?})", insider.behaviour);
            match (self.insiders.get(&index).copied().unwrap_or(0), insider.at_least) {
                (0, _) => Some(format!("{name} never got to attack")),
                (count, Some(least)) if count < least => {
                    Some(format!("{name} got to attack only {count} times of {least}"))
                }
                _ => None,
            }
        });
        let strangers = (0..scenario.strangers.len()).filter(|&index| idle(&self.strangers, index));
        let strangers = strangers.map(|index| format!("strangers {index} never got to attack"));
        let shortage = (scenario.shortage.is_some() && self.shortage == 0)
            .then(|| "the shortage, which needs `moot-lab run` and several cores".to_owned());
        faults.chain(insiders).chain(strangers).chain(shortage).collect()
    }
}

fn add(sum: &mut BTreeMap<usize, u64>, part: BTreeMap<usize, u64>) {
    part.into_iter().for_each(|(index, count)| *sum.entry(index).or_default() += count);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_no_process_counted_is_not_run() {
        let village = Scenario::parse(include_str!("../../../scenarios/village.toml")).unwrap();
        let out = tempfile::tempdir().unwrap();
        for (writer, counts) in
            [("a", [(0, 1), (1, 0)]), ("a", [(0, 4), (1, 0)]), ("b", [(0, 3), (2, 1)])]
        {
            let tally = Tally { relay_faults: counts.into(), ..Tally::default() };
            tally.save(out.path(), writer).unwrap();
        }
        let sum = Tally::gather(&[out.path().into()]).unwrap();
        assert_eq!(sum.relay_faults[&0], 7);
        assert_eq!(sum.not_run(&village), ["relay fault 1 (Delay) never fired"]);
    }
}
