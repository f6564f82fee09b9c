//! The report of `crates/lab/SCENARIOS.md`.

mod figures;
mod overload;
mod phases;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize, Serializer};

pub use figures::FIGURES;
pub(crate) use figures::{Lockout, Observed};

use self::figures::{Figures, Second};
use self::phases::{Phases, phases};
use crate::promise::Tally;
use crate::record::Witness;
use crate::{Finding, Promise, Stage};

/// JSON has no infinity, so that is written as the string `"infinite"`.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.is_finite() {
            true => serializer.serialize_f64(self.0),
            false => serializer.serialize_str("infinite"),
        }
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.is_finite() {
            true => f.pad(&((self.0 * 1000.0).ceil() / 1000.0).to_string()),
            false => f.pad("infinite"),
        }
    }
}

/// A bound on a figure. It is an upper one unless it says otherwise.
#[derive(Debug, Clone, Deserialize)]
#[serde(
    untagged,
    expecting = "a number, {at_least = a number}, or a table of numbers by network class"
)]
pub enum Limit {
    Overall(f64),
    AtLeast { at_least: f64 },
    ByClass(BTreeMap<String, f64>),
}

#[derive(Debug, Clone, Serialize)]
pub struct Verdict {
    pub figure: Figure,
    pub limit: f64,
    pub met: bool,
}

/// A figure of which the run had no case is left out.
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    pub seed: u64,
    /// Over the members that share nothing.
    pub figures: Figures,
    /// The same, for each network class.
    pub figures_by_class: BTreeMap<String, Figures>,
    pub figures_all_members: Figures,
    pub phases: Phases,
    pub promises: BTreeMap<Promise, Finding>,
    pub limits: BTreeMap<String, Verdict>,
    pub not_run: Vec<String>,
    pub shared_state: String,
    pub machine: serde_json::Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub machines: Option<serde_json::Value>,
    pub series: Vec<Second>,
}

impl Report {
    pub(crate) fn new(
        stage: &Stage,
        observed: &Observed,
        witnesses: &[Witness],
        tally: Tally,
        not_run: Vec<String>,
    ) -> Self {
        let classes = stage.script().classes.iter().zip(0..);
        let of_class = |class| {
            observed.figures(stage, witnesses, &|slice| slice.independent && slice.class == class)
        };
        Self {
            seed: stage.script().seed,
            figures: observed.figures(stage, witnesses, &|slice| slice.independent),
            figures_by_class: classes
                .map(|(name, class)| (name.clone(), of_class(class)))
                .collect(),
            figures_all_members: observed.figures(stage, witnesses, &|_| true),
            phases: phases(stage, observed, witnesses),
            promises: tally.into_findings(),
            limits: BTreeMap::new(),
            not_run,
            shared_state: String::new(),
            machine: serde_json::Value::Null,
            machines: None,
            series: observed.series(stage),
        }
    }

    /// A limit on a figure that the run did not produce is not run, and so never met.
    pub fn apply_limits(&mut self, limits: &BTreeMap<String, Limit>) {
        for (name, limit) in limits {
            let bounds = match limit {
                Limit::Overall(limit) | Limit::AtLeast { at_least: limit } => {
                    vec![(name.clone(), Some(&self.figures), *limit)]
                }
                Limit::ByClass(limits) => limits
                    .iter()
                    .map(|(class, limit)| {
                        (format!("{name}.{class}"), self.figures_by_class.get(class), *limit)
                    })
                    .collect(),
            };
            let is_minimum = matches!(limit, Limit::AtLeast { .. });
            for (label, figures, limit) in bounds {
                match figures.and_then(|figures| figures.get(name.as_str())) {
                    Some(&figure) => {
                        let met = if is_minimum { figure.0 >= limit } else { figure.0 <= limit };
                        self.limits.insert(label, Verdict { figure, limit, met });
                    }
                    None => self
                        .not_run
                        .push(format!("the limit on {label}: the run had no case of it")),
                }
            }
        }
    }

    /// The promises that did not hold.
    pub fn broken(&self) -> impl Iterator<Item = (Promise, &Finding)> {
        let findings = self.promises.iter().map(|(promise, finding)| (*promise, finding));
        findings.filter(|(_, finding)| finding.violated > 0)
    }

    pub fn passed(&self) -> bool {
        self.broken().next().is_none()
            && self.limits.values().all(|limit| limit.met)
            && self.not_run.is_empty()
    }
}

/// A summary that ends with the p99.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const EXAMPLES: usize = 3;
        writeln!(f, "{:<28}{:>14}{:>14}", "promise", "checked", "violated")?;
        for (promise, Finding { checked, violated, violations }) in &self.promises {
            let name = serde_json::to_string(promise).map_err(|_| fmt::Error)?;
            writeln!(f, "{:<28}{checked:>14}{violated:>14}", name.trim_matches('"'))?;
            violations
                .iter()
                .take(EXAMPLES)
                .try_for_each(|violation| writeln!(f, "    {violation}"))?;
        }
        writeln!(f, "\n{:<28}{:>14}{:>14}", "figure", "unshared", "all members")?;
        for (name, all) in &self.figures_all_members {
            let judged = self.figures.get(name).map(Figure::to_string).unwrap_or_default();
            writeln!(f, "{name:<28}{judged:>14}{all:>14}")?;
        }
        writeln!(f)?;
        for (name, Verdict { figure, limit, met }) in &self.limits {
            writeln!(
                f,
                "{} {name}: {figure}, limit {limit}",
                if *met { "met   " } else { "MISSED" }
            )?;
        }
        self.not_run.iter().try_for_each(|what| writeln!(f, "NOT RUN {what}"))?;
        writeln!(f, "{}", if self.passed() { "passed" } else { "FAILED" })?;
        match self.figures.get("send_to_read_p99_ms") {
            _ if self.broken().next().is_some() => {
                write!(f, "send_to_read_p99_ms none: a promise was broken")
            }
            Some(p99) => write!(f, "send_to_read_p99_ms {p99}"),
            None => write!(f, "send_to_read_p99_ms none: no message had a reader"),
        }
    }
}
