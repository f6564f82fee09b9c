//! Alerts, by which a relay with feeds says that an address has news, and the beat at which a client at rest hears them.
//!
//! A radio spends more on waking than on bytes. So while nothing is on screen, news waits for our syncs, and those go to all the
//! relays together.

use std::time::Duration;

use folkmoot_pool::{Alert, AlertGroup, Alerts, Config};

use super::{Net, RelayId, RelaySet};
use crate::io::Io;
use crate::limits::{BEAT, BEAT_LASTS};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AlertFor {
    Posts,
    Amendments,
}

#[derive(Debug, Default)]
pub struct Alerting {
    /// The relays that have answered an alert, or have connected, since that was last asked.
    pub(super) stirred: RelaySet,
    /// Something has been watched in this run. Until then there is no beat.
    is_used: bool,
    is_resting: bool,
}

impl Net {
    /// Replaces those of this purpose, for as long as the relay's connection lasts.
    pub fn set_alerts(&mut self, relay: RelayId, of: AlertFor, alerts: Vec<Alert>, io: &Io) {
        self.alerting.is_used = true;
        self.pool.set_alerts(io.pool_now(), relay, AlertGroup(of as u8), alerts);
    }

    pub fn alerts(&self, relay: RelayId, of: AlertFor) -> Alerts<'_> {
        self.pool.alerts(relay, AlertGroup(of as u8))
    }

    pub fn take_alerted(&mut self) -> RelaySet {
        std::mem::take(&mut self.alerting.stirred)
    }

    /// `is_resting` says that no channel is on screen.
    pub fn keep_beat(&mut self, is_resting: bool, io: &mut Io) {
        self.alerting.is_resting = is_resting;
        let has_beat = is_resting && self.alerting.is_used;
        self.pool.set_keepalive(if has_beat {
            BEAT + BEAT_LASTS
        } else {
            Config::default().keepalive
        });
        if has_beat && io.due(self.last_sync + BEAT) {
            self.sync(io);
            io.wake_at(io.now + BEAT);
        }
    }

    /// Has the next beat come now, since the radio is about to be woken anyway.
    pub fn bring_beat_forward(&mut self, io: &Io) {
        self.alerting.is_used = true;
        if self.alerting.is_resting && self.last_sync + BEAT_LASTS <= io.now {
            self.sync(io);
        }
    }

    /// How long relays may keep news back. With none, it waits for the beat.
    ///
    /// It ends at an idle member's ticks, so that news does not wake her between them.
    pub fn alert_interval(&self) -> Option<Duration> {
        (!self.alerting.is_resting).then_some(self.idle_batch().whole)
    }

    pub fn is_resting(&self) -> bool {
        self.alerting.is_resting
    }
}
