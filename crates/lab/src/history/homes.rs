//! What each member has on disk when a run begins: the log up to some epoch, and the keys gathered by then.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, ensure};
use folkmoot_client::{Write, keyring_writes};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Unverified;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::keys::{EpochSecret, Keyring, Opening, Piece, PieceName};
use rand::Rng;
use rayon::prelude::*;

use super::{Folder, Past};
use crate::plan::{MemberNo, Origin, Plan};

/// The file with every epoch's secret, oldest first, and the bytes of every piece.
pub(super) type KeysFile = (Vec<(EventId, EpochSecret)>, Vec<Box<[u8]>>);

#[derive(Debug)]
pub struct Home {
    /// Folds of one history share nearly all their memory.
    pub log: Arc<Authority>,
    pub keys: Vec<Write>,
}

#[derive(Debug)]
pub struct Homes {
    empty: Home,
    homes: HashMap<MemberNo, Home>,
}

impl Homes {
    pub fn load(
        folder: Folder<'_>,
        plan: &Plan,
        past: &Past,
        members: &[MemberNo],
    ) -> anyhow::Result<Self> {
        let last_epoch = |member: MemberNo| match plan.members[member as usize].origin {
            Origin::Online => Some(past.log_lengths.len() - 1),
            Origin::Offline { missed_epochs } => {
                Some(past.log_lengths.len() - 1 - missed_epochs as usize)
            }
            Origin::New | Origin::Gone => None,
        };
        let members = Vec::from_iter(members.iter().filter_map(|&m| Some((m, last_epoch(m)?))));
        let logs = logs(folder, past, members.iter().map(|&(_, epoch)| epoch).collect())?;
        let (secrets, pieces) = KeysFile::from_bytes(&std::fs::read(folder.keys())?)?;
        let pieces = pieces.into_par_iter().map(|bytes| Piece::new(&bytes));
        let pieces = pieces.map(|piece| (piece.name(), piece)).collect();
        let homes = members.into_par_iter().map(|(member, epoch)| {
            let log = logs[&epoch].clone();
            let mut keyring = keyring(plan, past, member, &log, &secrets[..=epoch], &pieces)?;
            Ok((member, Home { log, keys: keyring_writes(&mut keyring) }))
        });
        let empty = Arc::new(Authority::new(past.address().community));
        Ok(Self {
            empty: Home { log: empty, keys: Vec::new() },
            homes: homes.collect::<anyhow::Result<_>>()?,
        })
    }

    pub fn of(&self, member: MemberNo) -> &Home {
        self.homes.get(&member).unwrap_or(&self.empty)
    }

    pub fn empty(&self) -> &Home {
        &self.empty
    }
}

/// The log as it stood just after each of these epochs began.
fn logs(
    folder: Folder<'_>,
    past: &Past,
    epochs: BTreeSet<usize>,
) -> anyhow::Result<BTreeMap<usize, Arc<Authority>>> {
    let events = Vec::<Unverified>::from_bytes(&std::fs::read(folder.log())?)?;
    let mut events = events.into_iter().map(|event| Arc::new(event.checked_before()));
    let mut authority = Authority::new(past.address().community);
    let fold = |epoch: usize| {
        let more = past.log_lengths[epoch] as usize - authority.events().len();
        authority.restore_all(events.by_ref().take(more));
        (epoch, Arc::new(authority.clone()))
    };
    Ok(epochs.into_iter().map(fold).collect())
}

/// A member has opened the last of `secrets` through its own cohorts, and each earlier one if it was online then. Staff also
/// have the request keys.
fn keyring(
    plan: &Plan,
    past: &Past,
    member: MemberNo,
    log: &Authority,
    secrets: &[(EventId, EpochSecret)],
    pieces: &HashMap<PieceName, Piece>,
) -> anyhow::Result<Keyring> {
    let me = past.address().member_key(&plan.seed().identity(member));
    let ((last, _), earlier) = secrets.split_last().context("the history has no epoch")?;
    let mut keyring = Keyring::default();
    let opening = keyring.open(&me, log, *last, pieces);
    ensure!(matches!(opening, Opening::Opened(_)), "account {member} has no key: {opening:?}");

    let online = plan.scenario.population.online_fraction.at(0.0);
    let mut rng = plan.seed().rng("epochs online", member.into());
    for (epoch, secret) in earlier.iter().filter(|_| rng.random_bool(online)) {
        keyring.accept(log, *epoch, secret)?;
    }
    if log.has_powers(me.public())
        && let Some((_, renewal)) = log.renewals().next()
        && let Some(key) = pieces.get(&renewal.piece).and_then(|piece| renewal.open(&me, piece))
    {
        keyring.learn_request_key(log, key);
    }
    Ok(keyring)
}
