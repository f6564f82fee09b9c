//! Passing on a void key of a private channel that its staff were left out of.
//!
//! Only staff deliver keys, and they may never have this one. So the member who dealt the link to it is its *keeper*, and puts it in
//! the inbox of each later member who gets history.

use std::collections::BTreeSet;

use folkmoot_feeds::Priority;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{EventId, MemberKey, PublicKey, Scope};
use folkmoot_protocol::keys::{self, SignedHeader};
use folkmoot_protocol::publish::Publisher;
use tracing::debug;

use super::Keys;
use super::attester::attestation_key;
use crate::core::Core;
use crate::limits::FILTER_AUTHORS;
use crate::log::fold::Fold;
use crate::log::newcomers::gets_history;

#[derive(Debug, Default)]
pub struct Keeping {
    /// Those who have come into a channel since we last looked whether they need a key of ours.
    unserved: BTreeSet<(Scope, MemberKey)>,
}

struct Kept {
    keeper: MemberKey,
    epoch: EventId,
}

fn kept(authority: &Authority, scope: Scope) -> Vec<Kept> {
    let void = BTreeSet::from_iter(authority.void_rotations(scope).map(|each| each.event.id()));
    if void.is_empty() {
        return Vec::new();
    }
    let dealt =
        authority.rotations(scope).filter(|each| each.verdict.counts()).filter_map(|each| {
            let keeper = each.event.action().dealer()?;
            let links = SignedHeader::of(each.event).ok()?.header.links.into_iter();
            Some(links.map(move |link| Kept { keeper, epoch: link.epoch }))
        });
    dealt.flatten().filter(|each| void.contains(&each.epoch)).collect()
}

/// The keys under which these keepers deliver.
fn signers(core: &Core, all: impl Iterator<Item = Kept>) -> BTreeSet<PublicKey> {
    let tweaked =
        |Kept { keeper, .. }| keeper.tweaked(&core.address.control.attestation_tweak(keeper)).ok();
    all.filter_map(tweaked).collect()
}

/// Whose deliveries are copied with the log, beside the staff's. A copier cannot tell them from junk, so a ban ends that.
pub fn copied_signers(core: &Core, fold: &Fold) -> BTreeSet<PublicKey> {
    let authority = &*fold.authority;
    let all = authority.private_channels().flat_map(|id| kept(authority, Scope::Channel(id)));
    signers(core, all.filter(|each| !authority.is_banned(each.keeper)))
}

/// Whose deliveries we look for in our inbox: anyone's, or in a flood the staff's and those of the keepers in our channels.
pub fn deliverers(core: &Core, fold: &Fold) -> Vec<PublicKey> {
    let staff = core.net.staff();
    if staff.is_empty() {
        return Vec::new();
    }
    let keepers = signers(core, fold.scopes.iter().flat_map(|&scope| kept(&fold.authority, scope)));
    let room = FILTER_AUTHORS.saturating_sub(staff.len());
    staff.iter().copied().chain(keepers.into_iter().take(room)).collect()
}

impl Keeping {
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let (authority, me) = (&*fold.authority, core.key());
        let is_ours = |scope| {
            fold.scopes.contains(&scope)
                && kept(authority, scope).iter().any(|each| each.keeper == me)
        };
        for event in &fold.news.placed {
            match *event.action() {
                Action::Admit { scope: scope @ Scope::Channel(_), ref members, .. }
                    if is_ours(scope) =>
                {
                    self.unserved.extend(members.iter().map(|each| (scope, each.member)))
                }
                Action::Rotate { scope, .. }
                    if event.action().dealer() == Some(me) && is_ours(scope) =>
                {
                    self.unserved.extend(authority.members(scope).map(|member| (scope, member)))
                }
                _ => {}
            }
        }
        if self.unserved.is_empty() || !fold.is_settled() {
            return;
        }
        let (unserved, mut sealed) =
            (Vec::from_iter(std::mem::take(&mut self.unserved)), Vec::new());
        for members in unserved.chunk_by(|a, b| a.0 == b.0) {
            for Kept { epoch, .. } in kept(authority, members[0].0) {
                let Some((secret, audience)) =
                    keys.keyring.secret(epoch).zip(authority.audience(epoch))
                else {
                    continue;
                };
                let is_owed = |&member: &MemberKey| {
                    !audience.contains(member)
                        && keys::may_deliver(
                            authority,
                            &audience,
                            member,
                            gets_history(authority, member),
                        )
                };
                for member in members.iter().map(|&(_, member)| member).filter(is_owed) {
                    let secrets = [(epoch, secret.clone())];
                    match keys::deliver(core.address.community, &member, &secrets, &mut core.io.rng)
                    {
                        Ok(payloads) => {
                            sealed.extend(payloads.into_iter().map(|each| (member, each.into())))
                        }
                        Err(error) => debug!(%member, %error, "cannot deliver a void key"),
                    }
                }
            }
        }
        let Some(key) = attestation_key(core) else { return };
        let publisher =
            Publisher { control: &core.address.control, key: &key, date: core.io.unix_s() };
        for envelope in publisher.deliveries(sealed, false, &mut core.io.rng) {
            core.post(Priority::Admission, envelope);
        }
    }
}
