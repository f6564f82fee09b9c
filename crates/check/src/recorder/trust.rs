//! When a client went by a checkpoint, on whose word, and whom it blamed afterwards.

use std::ops::Range;

use folkmoot_client::Verification;
use serde::{Deserialize, Serialize};

use crate::{Short, Stage, Time, short};

/// A time in which a client went by one checkpoint.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reliance {
    pub voucher: Short,
    pub base: Short,
    /// It never ends if the client has not verified by the end of the run.
    pub during: Range<Time>,
    /// The scenario has that voucher lie.
    pub is_false: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Trust {
    pub reliances: Vec<Reliance>,
    /// Each time that it went over from a checkpoint to the whole log, or changed its mind, with the voucher whom it then called a liar.
    pub verdicts: Vec<(Time, Option<Short>)>,
}

impl Trust {
    /// Says whether the client now goes by something else.
    pub fn note(&mut self, now: Time, stage: &Stage, verification: Verification) -> bool {
        let before = self.at(now).map(|it| (it.voucher, it.base));
        let named = match verification {
            Verification::Pending { voucher: key, base, .. } => {
                let (voucher, base) = (short(&key.0), short(&base.0));
                let is_new = before != Some((voucher, base));
                if is_new {
                    self.end(now);
                    let is_false = stage.script().lying_vouchers.contains(&key);
                    self.reliances.push(Reliance {
                        voucher,
                        base,
                        during: now..Time::MAX,
                        is_false,
                    });
                }
                return is_new;
            }
            Verification::Verified => None,
            Verification::Refuted { voucher } => Some(short(&voucher.0)),
        };
        if before.is_some() || named.is_some() && self.verdicts.last().map(|it| it.1) != Some(named)
        {
            self.end(now);
            self.verdicts.push((now, named));
        }
        before.is_some()
    }

    /// Also for a client that has lost its disk.
    pub fn end(&mut self, now: Time) {
        if let Some(last) = self.reliances.last_mut() {
            last.during.end = last.during.end.min(now);
        }
    }

    pub fn at(&self, time: Time) -> Option<&Reliance> {
        self.reliances.iter().find(|it| it.during.contains(&time))
    }

    /// Those in force at some time from `from` to `to`.
    pub fn between(&self, from: Time, to: Time) -> impl Iterator<Item = &Reliance> {
        self.reliances.iter().filter(move |it| it.during.start <= to && from <= it.during.end)
    }

    /// Whether it went by a false checkpoint at some time from `from` to `to`.
    pub fn was_misled(&self, from: Time, to: Time) -> bool {
        self.between(from, to).any(|it| it.is_false)
    }
}
