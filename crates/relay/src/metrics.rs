//! Counters and gauges, served in Prometheus's text format.

use std::fmt::Write;
use std::sync::atomic::{AtomicUsize, Ordering};

#[derive(Debug, Default)]
pub struct Metric(AtomicUsize);

impl Metric {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn subtract(&self, amount: usize) {
        self.0.fetch_sub(amount, Ordering::Relaxed);
    }

    pub fn set(&self, value: usize) {
        self.0.store(value, Ordering::Relaxed);
    }

    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

macro_rules! metrics {
    ($($kind:ident $name:ident $help:literal)*) => {
        #[derive(Debug, Default)]
        pub struct Metrics {
            $(#[doc = $help] pub $name: Metric,)*
        }

        impl Metrics {
            pub fn render(&self) -> String {
                let mut text = String::new();
                $(render(&mut text, stringify!($kind), stringify!($name), $help, &self.$name);)*
                text
            }
        }
    };
}

metrics! {
    gauge connections "Open connections."
    gauge subscriptions "Open subscriptions."
    gauge feeds "Open feeds."
    gauge client_memory_bytes "Memory held for clients, the kernel's buffers included."
    gauge line_bytes_per_second "The rate that writes are held to, or 0."
    gauge stored_bytes "Event JSON in the store."
    gauge file_bytes "Files on the disk, as they count against their quota."
    gauge file_quota_bytes "The most that files may take."
    gauge watches "Devices that are sent notifications, each once for each community."
    gauge watch_bytes "Those, as they count against their quota."
    gauge quota_bytes "The most that may be stored, or 0."
    gauge free_disk_bytes "What the disk has free beyond its reserve."
    gauge upkeep_timestamp_seconds "When the writer last looked at the disk."
    gauge refusing_events "1 while the disk, the quota or a community's share is full, or the disk has failed."
    counter accepted_events "New events acknowledged."
    counter duplicate_events "Events acknowledged that were already held."
    counter refused_events "Events refused."
    counter refused_for_address "Of those, the ones from an address that has stored all it may."
    counter refused_passes "Passes for another URL than this relay's."
    counter expired_events "Events removed for their age."
    counter delivered_events "Live events sent in full."
    counter announced_ids "Live events sent as short ids."
    counter refused_subscriptions "Subscriptions refused."
    counter queries "Subscriptions that asked for stored events."
    counter queries_from_memory "Of those, the ones answered without the store."
    counter stored_results "Stored events sent."
    counter feed_requests "Fetches, lists and syncs taken on."
    counter feed_refusals "Feeds, fetches, lists and syncs refused."
    counter author_sets_wanted "Times that a client named a set of authors that the relay did not know."
    counter feed_skips "Times that a feed skipped, and left its reader a gap to list."
    counter listing_visits "Entries of the index that were read for lists. Starting on an address counts as 32."
    counter log_visits "Addresses and entries of the log in memory that feeds and lists searched."
    counter feed_stirs "Times that a new envelope had a feed looked at."
    counter feed_loads "Envelopes that were looked for on the disk, for a fetch or a list."
    counter feed_lookups "Addresses and write keys whose past was read from the disk."
    counter commits "Groups of events synced to disk."
    counter commit_microseconds "Time spent committing."
    counter log_appends "In a cluster, events that the brokers have acknowledged to this process."
    counter log_append_microseconds "The time that those took, together."
    counter storage_failures "Writes that failed."
    counter damaged_reads "Reads that found the store damaged."
    counter slow_turns "Turns of a thread that took over 20 ms, and so made its readers' chat late."
    counter slow_readers "Connections dropped for not reading, or for what they held."
    counter dropped_for_memory "Of those, the ones that held most when memory ran short."
    counter uploaded_files "Files synced to disk."
    counter refused_file_requests "Requests for files that were refused, apart from those for one that is not here."
    counter file_received_bytes "Bytes of files read from clients."
    counter file_sent_bytes "Bytes written to clients that asked for files."
    counter pushes "Notifications that a push service has taken."
    counter failed_pushes "Those that it has refused, or that did not reach it."
    counter received_bytes "Bytes read from clients."
    counter sent_bytes "Bytes written to clients."
    counter socket_writes "System calls that wrote to clients."
}

fn render(text: &mut String, kind: &str, name: &str, help: &str, metric: &Metric) {
    let name = format!("moot_relay_{name}{}", if kind == "counter" { "_total" } else { "" });
    writeln!(text, "# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {}", metric.get())
        .expect("a String takes any write");
}
