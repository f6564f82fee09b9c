//! No removed account can decrypt anything sent under an epoch after its removal, even with the help of the others.

use std::collections::BTreeSet;

use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::message::EpochRef;

use super::Case;
use crate::attack::{Loot, Pool};
use crate::promise::{Promise, Tally};
use crate::rules::Fold;
use crate::short;

pub fn check(case: &Case<'_>, identity: &dyn Fn(u32) -> SecretKey, tally: &mut Tally) {
    let address = &case.stage.script().address;
    let loot = Loot::new(address, case.archive);
    // Someone put out of a private channel is still a member, so is not pooled with those put out of the community.
    let samples = case.record.samples.iter().flat_map(|(&key, sample)| {
        [Some(key.0), key.1]
            .into_iter()
            .flatten()
            .map(move |epoch| (removed_before(case, epoch), epoch, key, sample))
    });
    let mut samples: Vec<_> = samples.filter(|(removed, ..)| !removed.is_empty()).collect();
    // Then each pool is usually the last one and a few more.
    samples.sort_by_key(|(removed, ..)| removed.len());

    let mut pool = Pool::default();
    for (removed, epoch, key, sample) in samples {
        if !pool.accounts.is_subset(&removed) {
            pool = Pool::default();
        }
        for account in
            (&removed - &pool.accounts).into_iter().filter_map(|key| case.stage.account_of(key))
        {
            let on_disk = case.witness(account).map_or(&[][..], |witness| &witness.secrets);
            pool.add(&loot, &address.member_key(&identity(account)), on_disk);
        }
        tally.count(Promise::Secrecy, sample.count);
        if pool.opens(key, &sample.content) {
            tally.violate(Promise::Secrecy, || {
                let (accounts, messages) = (pool.accounts.len(), sample.count);
                let epoch = short(&epoch) >> 32;
                format!("the {accounts} accounts removed before epoch {epoch:08x} can open its {messages} messages")
            });
        }
    }
}

/// Those outside the epoch's audience by a removal that counted for its rotator, and counts in the end. Sending under
/// an epoch whose rotator took a good ban for void is a breach of rule 8, which `epochs` looks for.
pub fn removed_before(case: &Case<'_>, epoch: EpochRef) -> BTreeSet<MemberKey> {
    let Case { log, whole, .. } = case;
    let Some(epoch) = log.number(short(&epoch)) else { return BTreeSet::new() };
    let Some(scope) = log.rotated(epoch) else { return BTreeSet::new() };
    let then = Fold::before(log, epoch);
    let removed = |&account: &MemberKey| {
        then.standing_removals(scope, account).any(|removal| whole.counts_against(removal, account))
    };
    log.named().filter(removed).collect()
}
