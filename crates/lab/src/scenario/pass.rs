//! `[pass]`: what a run must achieve.

use std::collections::BTreeMap;

use folkmoot_check::Limit;
use serde::Deserialize;

use super::{Remark, Who};

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pass {
    /// Always `all`.
    pub promises: Who,
    /// `[from_s, to_s]` pairs. Empty for the whole run.
    pub latency_windows: Vec<(f64, f64)>,
    pub overload: Option<Overload>,
    pub limits: BTreeMap<String, Limit>,
    pub expect: Remark,
    pub note: Remark,
}

/// The time in which the relays cannot keep up. It causes nothing, and only says what the figures of recovery refer to.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Overload {
    pub from_s: f64,
    pub to_s: f64,
    pub recovered_p99_ms: f64,
}
