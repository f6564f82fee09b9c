//! From a scenario's `[[relay_fault]]` to a lie.

use std::time::Duration;

use folkmoot_protocol::ids::MemberKey;

use super::lie::mix;
use super::{Lie, Trick};
use crate::plan::{MemberNo, Plan};
use crate::scenario::RelayBehaviour;
use crate::time::Micros;

/// What the lab tells a liar about the community.
#[derive(Debug, Clone, Copy)]
pub struct Facts<'a> {
    pub start: Duration,
    /// By member number.
    pub members: &'a [MemberKey],
    /// The Unix second at which each epoch of the history began, oldest first.
    pub epoch_times: &'a [u64],
}

/// The lie that the plan's fault number `index` stands for, unless it is an outage.
pub fn lie(plan: &Plan, index: usize, facts: Facts<'_>) -> Option<Lie> {
    use RelayBehaviour::*;
    let (fault, cast) = (&plan.scenario.relay_faults[index], &plan.relay_faults[index]);
    let keys = |who: &[MemberNo]| who.iter().map(|&no| facts.members[no as usize]).collect();
    let unix = |at: Micros| facts.start + Duration::from_micros(at.max(0) as u64);
    let during = unix(cast.during.start)..unix(cast.during.end);
    let share = fault.share.unwrap_or(1.0);
    let max = Duration::try_from_secs_f64(fault.max_s.unwrap_or(5.0)).unwrap_or_default();
    let frozen = during.start.as_secs().saturating_sub(1);

    let trick = match fault.behaviour {
        AckAndDiscard | Censor if !cast.authors.is_empty() => {
            Trick::Censor { authors: keys(&cast.authors) }
        }
        AckAndDiscard | Censor => Trick::Discard { share },
        Delay => Trick::Delay { share, max },
        Reorder => Trick::Reorder { max },
        Replay => Trick::Replay { per_s: fault.per_s.unwrap_or(10.0) },
        FreezeView => Trick::OldView { newest: frozen },
        OldView => {
            // The view ends just before the first of the epochs that it lacks.
            let behind = fault.epochs_behind.unwrap_or(1) as usize;
            let first_hidden =
                facts.epoch_times.get(facts.epoch_times.len().saturating_sub(behind));
            Trick::OldView { newest: first_hidden.map_or(frozen, |at| at.saturating_sub(1)) }
        }
        TruncateAnswers => Trick::Truncate { share: fault.share.unwrap_or(0.5) },
        CorruptFirst => Trick::CorruptFirst { share },
        RepeatAcks => Trick::RepeatAcks,
        Drip => Trick::Drip { bytes_per_s: fault.bytes_per_s.unwrap_or(1000.0) },
        BlackHole => Trick::BlackHole,
        Collude => Trick::Collude { with: keys(&cast.with) },
        AnnounceAndWithhold => {
            Trick::Withhold { share, invented_per_s: fault.per_s.unwrap_or(0.0) }
        }
        WrongDate => Trick::WrongDate { ahead_s: fault.ahead_s.unwrap_or(3600) },
        FalsePositions => Trick::FalsePositions { share },
        FalseIncarnations => Trick::FalseIncarnations,
        InventIds => Trick::Invent { per_s: fault.per_s.unwrap_or(10.0) },
        AnnounceAndStall => Trick::Stall { wait: max },
        ServeRubbish => Trick::Substitute { share },
        PassOn => Trick::PassOn,
        Impersonate => Trick::Impersonate { per_s: fault.per_s.unwrap_or(10.0) },
        PowerLoss | Destroyed | WipeInTurn | RestoreOldDisk | DiskFull | Pause => return None,
    };
    let salt = mix(plan.scenario.seed) ^ index as u64;
    Some(Lie { trick, during, toward: cast.toward.as_deref().map(keys), salt })
}
