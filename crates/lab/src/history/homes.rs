//! What each member has on disk when a run begins: the log up to some epoch, and the keys gathered by then.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use folkmoot_client::{Write, keyring_writes, progress_writes};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Unverified;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::keys::{EpochSecret, Keyring, Opening, Piece, PieceName};
use folkmoot_runtime::lab;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::original::Original;
use super::{Folder, Past};
use crate::plan::{MemberNo, Origin, Plan};

/// The file with every epoch's secret, oldest first, and the bytes of every piece.
pub(super) type KeysFile = (Vec<(EventId, EpochSecret)>, Vec<Box<[u8]>>);

#[derive(Debug)]
pub struct Home {
    /// Folds of one history share nearly all their memory.
    pub log: Arc<Authority>,
    /// The epochs before its last. All who were last online together have the same ones, and share their memory too.
    pub earlier_keys: Keyring,
    /// Its last epoch, its cohorts and any request key, and how far it had read.
    pub records: Vec<Write>,
    /// For a member who shares nothing, a store with the log and the earlier keys.
    original: Option<Arc<Original>>,
}

#[derive(Debug)]
pub struct Homes {
    empty: Home,
    homes: HashMap<MemberNo, Home>,
}

impl Homes {
    /// The stores that homes are copied from are left in `scratch`.
    pub fn load(
        folder: Folder<'_>,
        plan: &Plan,
        past: &Past,
        members: &[MemberNo],
        scratch: &Path,
    ) -> anyhow::Result<Self> {
        lab::use_one_key_for_folds();
        let last_epoch = |member: MemberNo| match plan.members[member as usize].origin {
            Origin::Online => Some(past.log_lengths.len() - 1),
            Origin::Offline { missed_epochs } => {
                Some(past.log_lengths.len() - 1 - missed_epochs as usize)
            }
            Origin::New | Origin::Gone => None,
        };
        let mut by_epoch = BTreeMap::<usize, Vec<MemberNo>>::new();
        for (member, epoch) in members.iter().filter_map(|&it| Some((it, last_epoch(it)?))) {
            by_epoch.entry(epoch).or_default().push(member);
        }
        let logs = logs(folder, past, by_epoch.keys().copied().collect())?;
        let (secrets, pieces) = KeysFile::from_bytes(&std::fs::read(folder.keys())?)?;
        let pieces = pieces.into_par_iter().map(|bytes| Piece::new(&bytes));
        let pieces = pieces.map(|piece| (piece.name(), piece)).collect();

        let homes = by_epoch.into_par_iter().map(|(epoch, members)| {
            let (log, last) = (&logs[&epoch], secrets[epoch].0);
            let mut earlier_keys = earlier_keys(plan, log, &secrets[..epoch])?;
            let writes = keyring_writes(&mut earlier_keys);
            let is_unshared = |&member: &MemberNo| plan.members[member as usize].unshared;
            let folder = scratch.join(format!("epoch-{epoch}"));
            let make = || Original::make(&folder, past.address(), log, writes).map(Arc::new);
            let original = members.iter().any(is_unshared).then(make).transpose()?;
            let home = |member: MemberNo| {
                let me = past.address().member_key(&plan.seed().identity(member));
                let mut records = own_keys(&me, log, earlier_keys.clone(), last, &pieces)
                    .with_context(|| format!("account {member}"))?;
                let origin = plan.members[member as usize].origin;
                records.extend(progress_writes(log, past.last_online_ms(origin) / 1000));
                let (log, earlier_keys) = (log.clone(), earlier_keys.clone());
                let original = original.clone().filter(|_| is_unshared(&member));
                Ok((member, Home { log, earlier_keys, records, original }))
            };
            members.into_par_iter().map(home).collect::<anyhow::Result<Vec<_>>>()
        });
        let homes = homes.collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten().collect();
        let log = Arc::new(Authority::new(past.address().community));
        let (earlier_keys, records, original) = Default::default();
        Ok(Self { empty: Home { log, earlier_keys, records, original }, homes })
    }

    pub fn of(&self, member: MemberNo) -> &Home {
        self.homes.get(&member).unwrap_or(&self.empty)
    }

    pub fn empty(&self) -> &Home {
        &self.empty
    }
}

impl Home {
    /// Fills the community's folder of a member who shares nothing.
    pub fn store(
        &self,
        folder: &Path,
        identity: &SecretKey,
        address: &Address,
    ) -> anyhow::Result<()> {
        let original = self.original.as_ref().context("this member has no store")?;
        original.copy_to((folder, identity), address, &self.records)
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

/// A member has opened those of the epochs during which it was online.
fn earlier_keys(
    plan: &Plan,
    log: &Authority,
    secrets: &[(EventId, EpochSecret)],
) -> anyhow::Result<Keyring> {
    let online = plan.scenario.population.online_fraction.at(0.0);
    let mut rng = plan.seed().rng("epochs online", secrets.len() as u64);
    let mut keyring = Keyring::default();
    for (epoch, secret) in
        secrets.choose_multiple(&mut rng, (online * secrets.len() as f64).round() as usize)
    {
        keyring.accept(log, *epoch, secret)?;
    }
    keyring.survey(log, &[]);
    Ok(keyring)
}

/// It has opened its last epoch through its own cohorts. Staff also have the request key.
fn own_keys(
    me: &SecretKey,
    log: &Authority,
    mut keyring: Keyring,
    last: EventId,
    pieces: &HashMap<PieceName, Piece>,
) -> anyhow::Result<Vec<Write>> {
    let opening = keyring.open(me, log, last, pieces);
    ensure!(matches!(opening, Opening::Opened(_)), "it has no key: {opening:?}");
    if log.has_powers(me.public())
        && let Some((_, renewal)) = log.renewals().next()
        && let Some(key) = pieces.get(&renewal.piece).and_then(|piece| renewal.open(me, piece))
    {
        keyring.learn_request_key(log, key);
    }
    Ok(keyring_writes(&mut keyring))
}
