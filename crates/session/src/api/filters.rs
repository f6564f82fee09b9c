//! A community's filters.

use folkmoot_protocol::ids::RoleId;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::Id;

/// A number that is 0 is off.
#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Filters {
    pub words: Vec<String>,
    pub domains: Vec<String>,
    /// Some of those are under a key that this device lacks.
    pub partial: bool,
    /// Different members and roles that one member may mention in 30 seconds.
    pub mentions: u64,
    /// In that time, the posts that may have the same links, and the channels that may get the same text.
    pub repeats: u64,
    /// In that time, the posts that may have the same text, even in one channel.
    pub any_repeats: u64,
    /// For so long a newcomer posts no links, and begins conversations only with staff.
    pub newcomer_wait_seconds: u64,
    /// For so long a steward times out a flooder.
    pub flood_timeout_seconds: u64,
    /// At so many joins in a minute a steward locks down.
    pub lockdown_joins: u64,
    /// Member roles whose holders no filter binds. Nor does any bind staff.
    pub exempt_roles: Vec<Id<RoleId>>,
}

#[derive(Debug, Default, PartialEq, Deserialize, TS)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
#[ts(optional_fields)]
pub struct FiltersChange {
    pub add_words: Option<Vec<String>>,
    pub remove_words: Option<Vec<String>>,
    pub add_domains: Option<Vec<String>>,
    pub remove_domains: Option<Vec<String>>,
    pub mentions: Option<u64>,
    pub repeats: Option<u64>,
    pub any_repeats: Option<u64>,
    pub newcomer_wait_seconds: Option<u64>,
    pub flood_timeout_seconds: Option<u64>,
    pub lockdown_joins: Option<u64>,
    pub exempt_roles: Option<Vec<Id<RoleId>>>,
    pub unexempt_roles: Option<Vec<Id<RoleId>>>,
}
