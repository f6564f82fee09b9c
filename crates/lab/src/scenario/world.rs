//! The community and its surroundings, before any step or fault.

use serde::Deserialize;

use super::{Curve, Remark, Who};

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Population {
    pub members: u32,
    pub admins: u32,
    pub moderators: u32,
    pub channels: u32,
    pub relays: usize,
    pub online_fraction: Curve,
    pub active_fraction: f64,
    #[serde(default)]
    pub watched_fraction: f64,
    #[serde(default)]
    pub staff_online: StaffOnline,
    pub send_quorum: Option<Quorum>,
    #[serde(default)]
    pub note: Remark,
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StaffOnline {
    pub owner: bool,
    pub admins: u32,
    pub moderators: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Quorum {
    Majority,
    #[serde(untagged)]
    Relays(usize),
}

impl Population {
    /// How many relays a sender must be caught up with.
    pub fn quorum(&self) -> usize {
        match self.send_quorum {
            Some(Quorum::Relays(relays)) => relays,
            Some(Quorum::Majority) | None => self.relays / 2 + 1,
        }
    }
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct History {
    pub epochs: u32,
    pub bans: u32,
    pub leaves: u32,
    pub admitted_singly: u32,
    pub role_changes: u32,
    pub messages: u32,
    pub past_rotations_by: Who,
    pub missed_epochs: Vec<Missed>,
    checkpoints: Option<Checkpoints>,
    pub note: Remark,
}

impl History {
    /// Unless the scenario says otherwise, the owner of an old community has turned them on.
    pub fn checkpoints(&self) -> Checkpoints {
        const OLD_FROM_EVENTS: u64 = 100_000;
        let events = [self.epochs, self.bans, self.leaves, self.admitted_singly, self.role_changes];
        let is_old = events.into_iter().map(u64::from).sum::<u64>() >= OLD_FROM_EVENTS;
        self.checkpoints.unwrap_or(if is_old { Checkpoints::Honest } else { Checkpoints::Off })
    }
}

/// What newcomers find on the relays. With any but the first, an honest admin has offered a checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Checkpoints {
    Off,
    Honest,
    /// Another voucher has offered a newer one, which is false.
    Lying,
    /// The same, and the owner has since removed him.
    Removed,
    /// The voucher went before he had published all its parts.
    Absent,
    /// A moderator has cited the past of its base.
    Spoiled,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Missed {
    pub share: f64,
    pub epochs: u32,
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reading {
    pub follow_zipf: f64,
    pub follows: Follows,
    pub switch_every_s: Option<f64>,
    pub staff_follows: Option<Follows>,
    pub note: Remark,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "a number, or {min, mean, max}")]
pub enum Follows {
    Exactly(u32),
    Geometric { min: u32, mean: f64, max: u32 },
}

impl Default for Follows {
    fn default() -> Self {
        Self::Exactly(1)
    }
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sending {
    pub rate: Curve,
    pub channel_zipf: f64,
    pub sender_zipf: f64,
    pub sender_cap_per_s: Option<f64>,
    pub arrivals: Arrivals,
    pub sizes: Vec<Size>,
    pub note: Remark,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Arrivals {
    #[default]
    Poisson,
    Bursty,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Size {
    pub share: f64,
    pub median_bytes: f64,
    pub sigma: f64,
    pub max_bytes: u32,
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    pub joins_per_min: f64,
    pub leaves_per_min: f64,
    pub reconnects_per_min: f64,
    pub note: Remark,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub classes: Vec<Class>,
    pub staff_class: Option<String>,
    pub relay_extra_rtt_ms: Vec<f64>,
    /// The speed of each relay's line, which the relay is not told.
    pub relay_line_mbit: Option<f64>,
    pub clock_skew: Vec<ClockSkew>,
    pub note: Remark,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            classes: vec![Class::default()],
            staff_class: None,
            relay_extra_rtt_ms: Vec::new(),
            relay_line_mbit: None,
            clock_skew: Vec::new(),
            note: Remark::default(),
        }
    }
}

#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Class {
    pub name: String,
    pub share: f64,
    pub rtt_ms: f64,
    pub jitter_ms: f64,
    pub loss_percent: f64,
    pub down_mbit: f64,
    pub up_mbit: f64,
}

impl Default for Class {
    fn default() -> Self {
        Self {
            name: "lan".into(),
            share: 1.0,
            rtt_ms: 0.0,
            jitter_ms: 0.0,
            loss_percent: 0.0,
            down_mbit: 1000.0,
            up_mbit: 1000.0,
        }
    }
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClockSkew {
    pub who: Who,
    pub min_s: f64,
    pub max_s: f64,
}

#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayLimits {
    pub max_event_bytes: Option<u64>,
    pub max_results_per_query: Option<u64>,
    pub max_subscriptions: Option<u64>,
    pub connections_per_client: Option<u64>,
    pub events_per_connection_s: Option<f64>,
    pub burst_events: Option<u64>,
    pub idle_close_s: Option<f64>,
    pub egress_mbit: Option<f64>,
    pub note: Remark,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub from: Pool,
    pub count: u32,
    #[serde(default)]
    pub note: Remark,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pool {
    Active,
    Passive,
    Offline,
    New,
    OnlineAdmins,
    OnlineModerators,
    OfflineModerators,
}
