//! `[pass]`: what a run must achieve.

use indexmap::IndexMap;
use serde::Deserialize;

use super::{Remark, Who};

/// The figures that a scenario may bound.
pub const LIMITS: [&str; 21] = [
    "send_to_read_p50_ms",
    "send_to_read_p99_ms",
    "send_to_read_p999_ms",
    "quiet_channels_p99_ms",
    "worst_window_p99_ms",
    "worst_sender_p50_ms",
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
    "converge_after_heal_s",
    "download_amplification_max",
    "idle_bytes_per_client_s",
    "client_memory_max_mb",
];

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pass {
    /// Always `all`.
    pub promises: Who,
    /// `[from_s, to_s]` pairs. Empty for the whole run.
    pub latency_windows: Vec<(f64, f64)>,
    pub limits: IndexMap<String, Bound>,
    pub expect: Remark,
    pub note: Remark,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(untagged, expecting = "a number, or a table of numbers by network class")]
pub enum Bound {
    Overall(f64),
    ByClass(IndexMap<String, f64>),
}
