//! What an operator's monitoring is told: whether the relay is well, and the gauges that are worked out when they are asked for.

use std::fmt::Write;

use crate::cluster::Link;
use crate::error::Refusal;
use crate::event::{to_hex, unix_now};
use crate::quota::{Part, Usage};
use crate::relay::Shared;

/// The writer looks at the disk every second, unless it is stuck in a commit.
const WRITER_STUCK_S: u64 = 30;

/// Why the relay is refusing events that it ought to take or to give, if it is. One address that has had its part does not count.
pub fn trouble(shared: &Shared) -> Option<String> {
    let limits = &shared.config.limits;
    let needed = shared.pending.stored_bytes() + limits.max_event_bytes as u64;
    let upkept_at = shared.metrics.upkeep_timestamp_seconds.get() as u64;
    if shared.is_damaged() {
        Some("error: the store is damaged; stop the relay, and export it to a new folder or restore a backup".into())
    } else if let Some(refusal) = &*shared.storage_trouble.read() {
        Some(refusal.to_string())
    } else if shared.cluster.as_ref().is_some_and(Link::is_out_of_reach) {
        Some(Refusal::LogOutOfReach.to_string())
    } else if limits.max_storage_bytes.is_some_and(|quota| quota < needed) {
        Some("error: the relay's storage quota is full".into())
    } else if shared.quotas.has_a_full_share() {
        Some("error: a community's share is full".into())
    } else {
        (upkept_at + WRITER_STUCK_S < unix_now()).then(|| "error: the disk does not answer".into())
    }
}

/// The page at `/metrics`.
pub fn metrics(shared: &Shared) -> String {
    let Shared { metrics, quotas, config, .. } = shared;
    metrics.stored_bytes.set(shared.pending.stored_bytes() as usize);
    metrics.file_bytes.set(shared.files.stored_bytes() as usize);
    metrics.file_quota_bytes.set(config.files.storage_bytes as usize);
    metrics.quota_bytes.set(config.limits.max_storage_bytes.unwrap_or(0) as usize);
    metrics.refusing_events.set(trouble(shared).is_some().into());
    let mut page = metrics.render();

    let (usage, listed) = (quotas.usage(), quotas.listed());
    let share =
        |value: fn(&Usage) -> u64| usage.iter().map(move |each| (labels(each), value(each)));
    family(&mut page, "share_bytes", "The size of each share.", share(|each| each.size_bytes));
    family(&mut page, "share_used_bytes", "What is stored on it.", share(|each| each.used_bytes));
    let owner = |key: folkmoot_feeds::Key| format!("owner=\"{}\"", to_hex(&key.0));
    let staff = listed.iter().map(|each| (owner(each.owner), each.staff as u64));
    family(&mut page, "listed_staff", "The staff of a community whom the relay knows.", staff);
    let keys = listed.iter().map(|each| (owner(each.owner), each.has_write_key.into()));
    family(&mut page, "listed_members", "1 once staff have named the members' write key.", keys);
    page
}

fn labels(usage: &Usage) -> String {
    let Some((owner, part)) = usage.of else { return "part=\"common\"".into() };
    let part = match part {
        Part::Reserve => "reserve",
        Part::Chat => "chat",
        Part::Joins => "joins",
    };
    format!("owner=\"{}\",part=\"{part}\"", to_hex(&owner.0))
}

fn family(page: &mut String, name: &str, help: &str, values: impl Iterator<Item = (String, u64)>) {
    let name = format!("moot_relay_{name}");
    let lines = values.map(|(labels, value)| format!("{name}{{{labels}}} {value}\n"));
    write!(page, "# HELP {name} {help}\n# TYPE {name} gauge\n{}", String::from_iter(lines))
        .expect("a String takes any write");
}
