//! May we seal a message, or sign a control event, now?
//!
//! [`Readiness`] gathers every reason to wait, and is the only maker of the [`SendPermit`] that sealing requires. A new
//! reason belongs here. The relays' answers grow old without any event, so neither type is ever stored.

use std::marker::PhantomData;

use folkmoot_protocol::ids::Scope;

use super::first_answers::FirstAnswers;
use crate::Hold;
use crate::log::LogState;

/// What the relays have told us, at one moment.
#[derive(Debug)]
pub struct Readiness {
    /// How many listed relays are connected, and how many a sender needs.
    pub(super) reached: usize,
    pub(super) quorum: usize,
    /// How many relays have lost their data, if too few of the others have answered.
    pub(super) emptied: Option<usize>,
    /// We are the owner, and only her confirmation can make up for those.
    pub(super) awaits_owner: bool,
    pub(super) log: LogState,
    pub(super) first_answers: FirstAnswers,
    /// A quorum has answered within [`FRESH`](crate::limits::FRESH).
    pub(super) is_fresh: bool,
    /// Events of the staff wait for a past that is being fetched.
    pub(super) has_gap: bool,
    /// A gap has been left open, so that a queued command can end a term.
    pub(super) gives_way: bool,
    /// We are looking for a removal or a rotation that nothing cites.
    pub(super) is_digging: bool,
    /// We hold a rotation of the community whose past we cannot get.
    pub(super) has_unjudged_rotation: bool,
    /// We hold such a list of relays, and it keeps no quorum of ours, or the old relays may not know of the newest list.
    /// So rotations may be saved where we do not look.
    pub(super) may_have_moved: bool,
    pub(super) is_member: bool,
    /// The owner has switched on something of a later version, which may change who is in.
    pub(super) is_outdated: bool,
    /// We lack the rotation that our invite link names.
    pub(super) is_behind_link: bool,
    /// We began from a checkpoint, and have found that only the whole log can tell who is in.
    pub(super) needs_whole_log: bool,
}

/// Proof that a message may be sealed in one scope, under its current epochs. It cannot outlive the moment that it is for.
#[derive(Debug)]
pub struct SendPermit<'a> {
    scope: Scope,
    moment: PhantomData<&'a Readiness>,
}

impl SendPermit<'_> {
    pub fn scope(&self) -> Scope {
        self.scope
    }
}

impl Readiness {
    /// Whether a rotation may be hiding in what is being fetched.
    pub fn is_behind(&self) -> bool {
        self.log < LogState::Settled || self.has_gap || self.needs_whole_log
    }

    /// Whether a quorum has been read, and nothing that it showed is still missing.
    pub fn is_caught_up(&self) -> bool {
        !self.is_behind() && !self.gives_way
    }

    /// Whether the slower relays have had their say too, so that the log is good enough to refuse a message by.
    pub fn has_heard_all(&self) -> bool {
        !self.is_behind() && self.first_answers.is_complete()
    }

    /// Whether all that follows a start or a reconnection has been done.
    pub fn has_started(&self) -> bool {
        self.log == LogState::Settled && self.first_answers.is_complete() && !self.is_digging
    }

    /// Whether a person's command may be signed. It may while messages wait, so that whoever holds them up can be removed.
    pub fn may_sign(&self) -> bool {
        self.is_fresh && self.has_heard_all()
    }

    /// The same for a steward's own work. A rotation made ahead of a gap could hand the key to someone who is banned in it.
    pub fn may_sign_unasked(&self) -> bool {
        self.may_sign() && !self.gives_way && !self.is_digging && !self.is_outdated
    }

    /// Whether the request key in our log is the newest, as surely as a sender knows that of an epoch.
    pub fn knows_request_key(&self) -> bool {
        !self.may_lack_rotation() && !self.is_behind_link && !self.is_outdated
    }

    /// Why nothing may be sealed in any channel, short of asking the relays once more. `keys` says the same of a scope's keys.
    pub fn hold(&self, keys: impl FnOnce(Scope) -> Option<Hold>) -> Option<Hold> {
        if self.is_outdated {
            Some(Hold::Outdated)
        } else if self.reached < self.quorum {
            Some(Hold::Offline { reached: self.reached, needed: self.quorum })
        } else if let Some(emptied) = self.emptied.filter(|_| self.log == LogState::Settled) {
            Some(if self.awaits_owner {
                Hold::Unconfirmed
            } else {
                Hold::RelaysEmptied { emptied }
            })
        } else if self.needs_whole_log {
            Some(Hold::Unverified)
        } else if self.may_lack_rotation() {
            Some(Hold::CatchingUp)
        } else if !self.is_member {
            Some(Hold::NotAdmitted)
        } else if self.is_behind_link {
            Some(Hold::BehindLink)
        } else {
            keys(Scope::Community)
        }
    }

    /// Checks every condition for sealing a message in `scope`.
    pub fn permit(
        &self,
        scope: Scope,
        keys: impl Fn(Scope) -> Option<Hold>,
    ) -> Result<SendPermit<'_>, Hold> {
        let stale = (!self.is_fresh).then_some(Hold::CatchingUp);
        let of_channel = || Some(scope).filter(|&scope| scope != Scope::Community).and_then(&keys);
        match self.hold(&keys).or(stale).or_else(of_channel) {
            Some(hold) => Err(hold),
            None => Ok(SendPermit { scope, moment: PhantomData }),
        }
    }

    /// Whether there is reason to think that our key is not the newest.
    fn may_lack_rotation(&self) -> bool {
        !self.is_caught_up()
            || self.is_digging
            || self.first_answers.holds_messages()
            || self.has_unjudged_rotation
            || self.may_have_moved
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use folkmoot_protocol::ids::ChannelId;

    use super::*;

    const VAULT: Scope = Scope::Channel(ChannelId([0x80; 16]));
    const ZERO: Duration = Duration::ZERO;

    const READY: Readiness = Readiness {
        reached: 8,
        quorum: 5,
        emptied: None,
        awaits_owner: false,
        log: LogState::Settled,
        first_answers: FirstAnswers::Complete,
        is_fresh: true,
        has_gap: false,
        gives_way: false,
        is_digging: false,
        has_unjudged_rotation: false,
        may_have_moved: false,
        is_member: true,
        is_outdated: false,
        is_behind_link: false,
        needs_whole_log: false,
    };

    /// Why there is no permit for the public channels and for a private one, though both have sound keys.
    fn holds(readiness: &Readiness) -> [Option<Hold>; 2] {
        [Scope::Community, VAULT].map(|scope| readiness.permit(scope, |_| None).err())
    }

    #[test]
    fn a_permit_is_for_the_scope_that_was_checked() {
        assert_eq!(holds(&READY), [None; 2]);
        assert_eq!(READY.permit(VAULT, |_| None).unwrap().scope(), VAULT);
    }

    #[test]
    fn each_reason_by_itself_holds_every_channel() {
        let first_answers = FirstAnswers::AwaitingHolders { since: ZERO, deadline: ZERO };
        for (readiness, hold) in [
            (Readiness { reached: 4, ..READY }, Hold::Offline { reached: 4, needed: 5 }),
            (Readiness { emptied: Some(2), ..READY }, Hold::RelaysEmptied { emptied: 2 }),
            (Readiness { emptied: Some(5), awaits_owner: true, ..READY }, Hold::Unconfirmed),
            (Readiness { log: LogState::Informed, ..READY }, Hold::CatchingUp),
            (Readiness { first_answers, ..READY }, Hold::CatchingUp),
            (Readiness { is_fresh: false, ..READY }, Hold::CatchingUp),
            (Readiness { has_gap: true, ..READY }, Hold::CatchingUp),
            (Readiness { gives_way: true, ..READY }, Hold::CatchingUp),
            (Readiness { is_digging: true, ..READY }, Hold::CatchingUp),
            (Readiness { has_unjudged_rotation: true, ..READY }, Hold::CatchingUp),
            (Readiness { may_have_moved: true, ..READY }, Hold::CatchingUp),
            (Readiness { is_outdated: true, ..READY }, Hold::Outdated),
            (Readiness { is_member: false, ..READY }, Hold::NotAdmitted),
            (Readiness { is_behind_link: true, ..READY }, Hold::BehindLink),
            (Readiness { needs_whole_log: true, ..READY }, Hold::Unverified),
        ] {
            assert_eq!(holds(&readiness), [Some(hold); 2], "{readiness:?}");
        }
    }

    #[test]
    fn a_private_channel_needs_its_own_key_and_the_communitys() {
        let lacking = |lacked| move |scope| (scope == lacked).then_some(Hold::NoKey);
        assert!(READY.permit(Scope::Community, lacking(VAULT)).is_ok());
        assert_eq!(READY.permit(VAULT, lacking(VAULT)).err(), Some(Hold::NoKey));
        assert_eq!(READY.permit(VAULT, lacking(Scope::Community)).err(), Some(Hold::NoKey));
    }

    /// An idle client lets its answers grow old, and asks again when there is something to send.
    #[test]
    fn old_answers_are_not_shown_to_the_member_but_stop_all_signing() {
        let stale = Readiness { is_fresh: false, ..READY };
        assert_eq!(stale.hold(|_| None), None);
        assert!(!stale.may_sign() && !stale.may_sign_unasked());
    }

    #[test]
    fn staff_who_hold_messages_up_can_still_be_removed() {
        for readiness in
            [Readiness { gives_way: true, ..READY }, Readiness { is_digging: true, ..READY }]
        {
            assert!(readiness.may_sign() && !readiness.may_sign_unasked(), "{readiness:?}");
        }
        assert!(Readiness { has_unjudged_rotation: true, ..READY }.may_sign_unasked());
        assert!(!Readiness { has_gap: true, ..READY }.may_sign());
    }
}
