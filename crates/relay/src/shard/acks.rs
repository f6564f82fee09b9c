//! Watches TCP's acknowledgements on a shard's connections, and reports them to the line's [`Speed`](crate::line::Speed).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::connection::Connection;
use super::{ConnectionKey, Shard};
use crate::line::{Account, Class, LATE_BY, REVIEW_EVERY, Verdict};
use crate::mailbox::Mailbox;
use crate::tcp::{self, Progress};

/// A shard watches one write in this time, and at most one for each connection between two reviews.
const PROBE_EVERY: Duration = Duration::from_millis(3);

/// A receiver may hold its acknowledgement of less than two full packets for this long, on Linux.
const DELAYED_ACK: Duration = Duration::from_millis(45);
const TWO_PACKETS: u64 = 2_700;

/// A late write that was lost is sent again within this time and two round trips.
const REPAIRED_WITHIN: Duration = Duration::from_millis(250);

/// A write that is being watched.
#[derive(Debug)]
struct Probe {
    connection: ConnectionKey,
    /// The bytes written to the connection before it.
    from: u64,
    /// Just after it.
    before: Progress,
    allowed_for_delayed_ack: bool,
    /// It has been reported as late, and is watched only for whether it was lost.
    was_late: bool,
}

#[derive(Debug)]
struct Measuring {
    /// The connections with unacknowledged bytes, and how many of each one's have been counted as delivered.
    counted: HashMap<ConnectionKey, u64>,
    since: Instant,
}

#[derive(Debug)]
pub struct Acks {
    /// By when each is judged.
    probes: BTreeMap<(Instant, ConnectionKey), Probe>,
    next_probe: Instant,
    measuring: Option<Measuring>,
}

impl Acks {
    pub fn new(now: Instant) -> Self {
        Self { probes: BTreeMap::new(), next_probe: now, measuring: None }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let probe = self.probes.first_key_value().map(|(&(due, _), _)| due);
        probe.into_iter().chain(self.measuring.as_ref().map(|each| each.since + REVIEW_EVERY)).min()
    }
}

impl Shard<'_> {
    /// The connection has just been written to. It had been sent `from` bytes before.
    pub(super) fn watch_write(&mut self, key: ConnectionKey, from: u64) {
        if let Some(measuring) = &mut self.acks.measuring {
            measuring.counted.entry(key).or_insert(from);
        }
        let Connection { output, wire, .. } = &mut self.connections[key];
        if self.acks.next_probe.max(output.next_probe) <= self.now
            && let Some(before) = wire.socket().and_then(tcp::progress)
        {
            // A long turn may have begun well before this write.
            let now = Instant::now();
            (self.acks.next_probe, output.next_probe) = (now + PROBE_EVERY, now + REVIEW_EVERY);
            let probe = Probe {
                connection: key,
                from,
                before,
                allowed_for_delayed_ack: false,
                was_late: false,
            };
            self.acks.probes.insert((now + output.round_trip + LATE_BY, key), probe);
        }
    }

    /// Judges the probes that are due, and lets the line review its speed.
    pub(super) fn watch_acks(&mut self) {
        let mut verdicts = vec![];
        while let Some(first) = self.acks.probes.first_entry().filter(|it| it.key().0 <= self.now) {
            let probe = first.remove();
            self.judge(probe, &mut verdicts);
        }
        let delivered = self.count_delivered();

        let mut line = self.shared.line.lock();
        verdicts.into_iter().for_each(|(to, verdict)| line.speed.report(to, verdict));
        delivered.into_iter().for_each(|rate| line.speed.report_delivered(self.index, rate));
        line.speed.review(self.now);
        let (rate, is_measuring) = (line.rate(), line.speed.is_measuring(self.now));
        drop(line);
        if is_measuring && self.acks.measuring.is_none() {
            // The line needs a count from every shard, even from one that has nothing else to wake it.
            self.shared.mailboxes.iter().for_each(Mailbox::wake);
        }
        self.schedule.takes_turns = rate.is_some();
        self.shared.metrics.line_bytes_per_second.set(rate.unwrap_or(0.0) as usize);
        if is_measuring != self.acks.measuring.is_some() {
            let all = self.connections.iter().filter_map(|(key, connection)| {
                let acknowledged = tcp::progress(connection.wire.socket()?)?.acknowledged_bytes;
                (acknowledged < connection.output.written).then_some((key, acknowledged))
            });
            self.acks.measuring =
                is_measuring.then(|| Measuring { counted: all.collect(), since: self.now });
        }
    }

    fn judge(&mut self, probe: Probe, verdicts: &mut Vec<(Account, Verdict)>) {
        let Some(connection) = self.connections.get_mut(probe.connection) else { return };
        let Some(progress) = connection.wire.socket().and_then(tcp::progress) else { return };
        connection.output.round_trip = progress.least_round_trip;
        let to = Account::new(connection.address, Class::Urgent);
        let unacknowledged = connection.output.written.saturating_sub(progress.acknowledged_bytes);
        let arrived = progress.acknowledged_bytes > probe.from;
        let packets = progress.packets.wrapping_sub(probe.before.packets);
        let packets = packets.saturating_add(probe.before.packets_in_flight);
        // One repeat may be TCP asking for an acknowledgement that the reader holds back.
        let repeats = progress.repeats.wrapping_sub(probe.before.repeats);
        let lost = repeats.saturating_sub((!probe.was_late).into());
        // TCP does not say how many it backs off for.
        let is_backing_off = probe.before.is_backing_off || progress.is_backing_off;
        let lost = lost.max(if is_backing_off { packets.div_ceil(2) } else { 0 });
        let loss = (to, Verdict::Loss { lost, packets });
        if probe.was_late {
            verdicts.push(loss);
        } else if arrived && !probe.allowed_for_delayed_ack {
            verdicts.extend([(to, Verdict::OnTime), loss]);
        } else if arrived || progress.packets_in_flight == 0 {
            verdicts.extend([(to, Verdict::Unclear), loss]);
        } else if unacknowledged < TWO_PACKETS && !probe.allowed_for_delayed_ack {
            let due = (self.now + DELAYED_ACK, probe.connection);
            self.acks.probes.insert(due, Probe { allowed_for_delayed_ack: true, ..probe });
        } else {
            let delay = progress.smoothed_round_trip.saturating_sub(progress.least_round_trip);
            verdicts.push((to, Verdict::Late(delay.max(LATE_BY))));
            let due = self.now + REPAIRED_WITHIN + 2 * progress.least_round_trip;
            self.acks.probes.insert((due, probe.connection), Probe { was_late: true, ..probe });
        }
    }

    /// The bytes a second that were acknowledged since the last count, if it is time for one.
    fn count_delivered(&mut self) -> Option<f64> {
        let measuring = self.acks.measuring.as_mut();
        let measuring = measuring.filter(|measuring| measuring.since + REVIEW_EVERY <= self.now)?;
        let mut delivered = 0;
        measuring.counted.retain(|&key, counted| {
            let Some(connection) = self.connections.get(key) else { return false };
            let Some(progress) = connection.wire.socket().and_then(tcp::progress) else {
                return false;
            };
            delivered += progress.acknowledged_bytes.saturating_sub(*counted);
            *counted = progress.acknowledged_bytes.max(*counted);
            *counted < connection.output.written
        });
        let elapsed = self.now - std::mem::replace(&mut measuring.since, self.now);
        Some(delivered as f64 / elapsed.as_secs_f64())
    }
}
