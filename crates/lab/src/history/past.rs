//! What a run needs to know of the history.

use anyhow::{Context, ensure};
use folkmoot_protocol::bells::Belfry;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{MemberKey, PublicKey};
use folkmoot_protocol::invite::{Address, Invite};

use super::Folder;
use crate::plan::{MemberNo, Origin, Plan};
use crate::scenario::{Population, Scenario};

#[derive(Debug, Clone)]
pub struct Past {
    /// A hash of all in the plan that decides the history.
    pub basis: [u8; 16],
    /// Admits anyone, for ever. Its relays have names, not addresses, so that one history serves on any hosts.
    pub invite: Invite,
    /// Every account's key, by its number.
    pub members: Vec<MemberKey>,
    /// The Unix time of each rotation, oldest first; the first is that of the last epoch before the scenario's own.
    /// A rotation's pieces and packs bear the same date, and the messages under it come before the next.
    pub epoch_times: Vec<u64>,
    /// For each of those, how many events of the log someone holds who went offline just after it.
    pub log_lengths: Vec<u64>,
    /// The Unix millisecond of each message.
    pub message_times: Vec<u64>,
    /// What a device needs for a watch.
    pub belfry: Belfry,
    pub herald: PublicKey,
    /// The voucher whose checkpoint is false.
    pub liar: Option<MemberNo>,
}

codec_struct!(Past {
    basis,
    invite,
    members,
    epoch_times,
    log_lengths,
    message_times,
    belfry,
    herald,
    liar
});

impl Past {
    pub fn address(&self) -> &Address {
        &self.invite.address
    }

    /// The Unix millisecond up to which a member has read everything.
    pub fn last_online_ms(&self, origin: Origin) -> u64 {
        let began = |back: u32| self.epoch_times[self.epoch_times.len() - 1 - back as usize] * 1000;
        match origin {
            Origin::Online => began(0).max(self.message_times.last().copied().unwrap_or(0)),
            Origin::Offline { missed_epochs } => began(missed_epochs),
            Origin::New | Origin::Gone => 0,
        }
    }

    pub fn basis_of(plan: &Plan) -> [u8; 16] {
        let Scenario { seed, population, history, .. } = &plan.scenario;
        let Population { members, admins, moderators, channels, relays, send_quorum, .. } =
            population;
        let people = (members, admins, moderators, &plan.past_rotators);
        let counts = (channels, relays, history.epochs, history.bans, history.role_changes);
        let counts = (counts, history.leaves, history.admitted_singly, history.checkpoints());
        let messages = &plan.sends[..history.messages as usize];
        let all = format!("{:?}", (seed, people, counts, send_quorum, messages));
        crypto::hash("history", &[all.as_bytes()])
    }

    /// Scenarios that differ only in what happens from the start on can use the same history.
    pub fn load(folder: Folder<'_>, plan: &Plan) -> anyhow::Result<Self> {
        let path = folder.past();
        let read = || anyhow::Ok(Self::from_bytes(&std::fs::read(&path)?)?);
        let mut past = read().with_context(|| {
            format!("cannot read {}; `moot-lab prepare` makes it", path.display())
        })?;
        ensure!(
            past.basis == Self::basis_of(plan),
            "the history was prepared for another scenario or seed"
        );
        past.members.truncate(plan.members.len());
        for newcomer in past.members.len() as MemberNo..plan.members.len() as MemberNo {
            past.members.push(past.address().member_key(&plan.seed().identity(newcomer)).public());
        }
        Ok(past)
    }

    pub fn save(&self, folder: Folder<'_>) -> std::io::Result<()> {
        std::fs::write(folder.past(), self.to_bytes())
    }
}
