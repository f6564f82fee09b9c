//! What a fold that began from a checkpoint cannot answer, until the whole log has taken its place.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::Warrant;
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};

use super::fold::Fold;
use super::{OWNER, roles};
use crate::io::{Io, Notice};
use crate::limits::EPOCH_DATE_MARGIN;
use crate::{Cause, Gap, Refusal, View};

/// The Unix second in which the list of relays last changed, if the fold lacks the earlier lists.
pub fn unverified_move(authority: &Authority) -> Option<u64> {
    let (_, edit) = authority.edition(Field::Relays).filter(|_| authority.is_provisional())?;
    // The first is signed together with the genesis.
    Some(authority.event(edit)?.at()).filter(|&at| Some(at) > authority.genesis().map(|it| it.at()))
}

/// Whether only the checkpoint says that the account is no member.
pub fn is_out_by_checkpoint(authority: &Authority, account: MemberKey) -> bool {
    authority.is_provisional()
        && !authority.is_member(Scope::Community, account)
        && (authority.removals(Scope::Community, account).iter())
            .all(|removal| authority.is_vouched_for(removal.event.id()))
}

/// Whether the account has a private channel, whose keys only the whole log can judge.
pub fn has_unjudged_scope(authority: &Authority, account: MemberKey) -> bool {
    authority.is_provisional()
        && authority.scopes_of(account).any(|scope| roles::has_keys(authority, scope))
}

/// Whether the account should not wait for a slow verification.
pub fn needs_whole_log(authority: &Authority, account: MemberKey) -> bool {
    authority.is_provisional() && authority.has_powers(account)
        || has_unjudged_scope(authority, account)
}

impl Fold {
    /// Whether our account may have messages, mentions and requests from before the base. A checkpoint leaves out those who had
    /// left by then, so only a request of this device's shows that it has none.
    pub fn predates_base(&self, me: MemberKey) -> bool {
        let is_old = |admission: &&Arc<ControlEvent>| {
            !*self.has_asked_to_join || self.authority.is_vouched_for(admission.id())
        };
        self.authority.is_provisional()
            && self.authority.admissions(Scope::Community, me).iter().any(is_old)
    }

    pub fn note_request_to_join(&mut self, has_asked: bool) {
        *self.has_asked_to_join.edit(OWNER) = has_asked;
    }

    /// The grants that waiting events act under, and that the checkpoint lacks. Each comes with whether sitting staff are
    /// known to have signed it. It has then raced the base, or its term ended before that.
    pub fn unknown_grants(&self) -> impl Iterator<Item = (EventId, bool)> {
        let authority = &*self.authority;
        authority.waiting().take_while(|_| authority.is_provisional()).filter_map(|event| {
            let (signer, grant) = (event.signer(), event.under()?);
            let is_real = self.covered_grants.get(&grant) == Some(&signer);
            let may_count =
                is_real || matches!(event.action(), Action::Rotate { .. } | Action::Grant { .. });
            (may_count && !authority.holds(grant) && !authority.is_banned(signer))
                .then_some((grant, is_real))
        })
    }

    /// For work that takes the whole log. If we lack that, it is read at full speed.
    pub fn require_whole(&self, io: &mut Io) -> Result<(), Refusal> {
        if !self.authority.is_provisional() {
            return Ok(());
        }
        io.notify(Notice::WholeLogWanted);
        Err(Refusal::Unverified)
    }

    /// The Unix second from which chat is worth asking for. What is older would be under rotations that we lack, as junk is.
    pub fn readable_from(&self) -> u64 {
        self.vouched.as_ref().map_or(0, |vouched| vouched.offer.at)
    }

    /// The time in which a channel may have messages that `me` cannot find or open for want of the whole log.
    pub fn unverified(&self, me: MemberKey, channel: ChannelId) -> Option<Gap> {
        self.all_unverified(me, &[channel]).pop().map(|(_, gap)| gap)
    }

    pub fn all_unverified(&self, me: MemberKey, channels: &[ChannelId]) -> Vec<(ChannelId, Gap)> {
        let Some(earlier_until) = self.earlier_epochs_until(me) else { return Vec::new() };
        let has_past = self.predates_base(me);
        let old = channels.iter().filter(|&&it| has_past || !self.conversations.contains(it));
        let gap = |&channel: &ChannelId| {
            let is_private = self.scope_of(channel) != Scope::Community;
            let until = if is_private { u64::MAX } else { earlier_until };
            (channel, Gap { from: 0, until, cause: Cause::Unverified })
        };
        old.map(gap).collect()
    }

    /// The last Unix second in which a message that is owed to `me` can be under an epoch before the base.
    fn earlier_epochs_until(&self, me: MemberKey) -> Option<u64> {
        let (authority, vouched) = (&*self.authority, self.vouched.as_ref()?);
        let base = authority.event(vouched.offer.base)?;
        // Its signer chose its date, so it takes another's to show when it was known.
        let is_believed = |signer| {
            signer != base.signer()
                || signer == vouched.voucher
                || Some(signer) == authority.owner()
        };
        let later =
            authority.events_since(base.at()).filter(|it| !authority.is_vouched_for(it.id()));
        let witnesses = [base].into_iter().chain(later).filter(|event| {
            let admits_us =
                event.action().admitted().is_some_and(|(_, mut all)| all.any(|it| it == me));
            authority.event_rank(event.id()).is_some() && (is_believed(event.signer()) || admits_us)
        });
        let known_by = witnesses.map(|it| it.at()).min();
        Some(known_by.map_or(u64::MAX, |at| at.saturating_add(EPOCH_DATE_MARGIN.as_secs())))
    }
}

impl View {
    /// Whether it began from a checkpoint. Its lists of members, bans and past actions then have only what later events name.
    pub fn is_provisional(&self) -> bool {
        self.authority().is_provisional()
    }

    /// See [`Fold::predates_base`].
    pub fn predates_base(&self) -> bool {
        self.predates_base
    }

    /// See [`needs_whole_log`].
    pub fn needs_whole_log(&self) -> bool {
        needs_whole_log(self.authority(), self.me())
    }

    /// Whether only a false checkpoint can have let an account's posts in.
    pub(super) fn was_invented(&self, author: MemberKey) -> bool {
        let (authority, scope) = (self.authority(), Scope::Community);
        !authority.is_member(scope, author)
            && !authority.is_provisional()
            && authority.edition(Warrant::FIELD).is_some()
            && authority.admissions(scope, author).is_empty()
            && !authority.has_owned(author)
    }
}
