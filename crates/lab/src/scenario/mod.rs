//! Scenario files, as `crates/lab/SCENARIOS.md` describes them.

mod hostile;
mod pass;
mod step;
mod validate;
mod values;
mod world;

use std::path::Path;

use anyhow::Context;
use indexmap::IndexMap;
use serde::Deserialize;

pub use hostile::{
    Insider, InsiderBehaviour, RelayBehaviour, RelayFault, Relays, Shortage, StrangerBehaviour,
    Strangers,
};
pub use pass::Pass;
pub use step::{Channel, Side, StaffRank, State, Step, Verb, When};
pub use values::{Curve, Remark, Who};
pub use world::*;

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub duration_s: f64,
    #[serde(default)]
    pub settle_s: f64,
    /// How long `run` gives members to connect and catch up. By default it depends on the scenario's size.
    pub warm_up_s: Option<f64>,
    pub population: Population,
    #[serde(default)]
    pub history: History,
    #[serde(default)]
    pub reading: Reading,
    #[serde(default)]
    pub sending: Sending,
    #[serde(default)]
    pub churn: Churn,
    #[serde(default)]
    pub network: Network,
    #[serde(default)]
    pub relay_limits: RelayLimits,
    #[serde(default)]
    pub groups: IndexMap<String, Group>,
    #[serde(default, rename = "step")]
    pub steps: Vec<Step>,
    #[serde(default, rename = "relay_fault")]
    pub relay_faults: Vec<RelayFault>,
    #[serde(default, rename = "insider")]
    pub insiders: Vec<Insider>,
    #[serde(default)]
    pub strangers: Vec<Strangers>,
    pub shortage: Option<Shortage>,
    #[serde(default)]
    pub pass: Pass,
    #[serde(default)]
    pub schema: Remark,
    #[serde(default)]
    pub summary: Remark,
    #[serde(default)]
    pub scale: Remark,
    #[serde(default)]
    pub budget: Remark,
    #[serde(default)]
    pub catches: Remark,
    #[serde(default)]
    pub note: Remark,
}

impl Scenario {
    /// `seed` replaces the file's own.
    pub fn load(path: &Path, seed: Option<u64>) -> anyhow::Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?);
        let scenario = read().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self { seed: seed.unwrap_or(scenario.seed), ..scenario })
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VILLAGE: &str = include_str!("../../../../scenarios/village.toml");

    #[test]
    fn every_scenario_in_the_repository_loads() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        let folders = [folder.join("overload"), folder];
        for file in folders.iter().flat_map(|folder| std::fs::read_dir(folder).unwrap()) {
            let path = file.unwrap().path();
            if path.is_file() {
                Scenario::load(&path, None).unwrap();
            }
        }
    }

    #[test]
    fn an_unknown_field_is_an_error_in_every_table() {
        for header in VILLAGE.lines().filter(|line| line.starts_with('[')) {
            let text = VILLAGE.replacen(header, &format!("{header}\nsurprise = 1"), 1);
            assert!(Scenario::parse(&text).is_err(), "{header}");
        }
    }
}
