//! What a question about an old epoch costs as a community ages, counted in the events that it goes through.

use std::cell::Cell;
use std::sync::Arc;

use super::Authority;
use crate::control::{Action, Admission, Draft, Permissions, Rank, Unverified};
use crate::crypto;
use crate::ids::{CommunityId, EventId, MemberKey, PublicKey, Scope};

thread_local!(pub(super) static STEPS: Cell<u64> = const { Cell::new(0) });

const YOUNG: usize = 200;
const AGEING: usize = 4;

const OWNER: MemberKey = PublicKey([1; 32]);
const MEG: MemberKey = PublicKey([2; 32]);
const XAN: MemberKey = PublicKey([3; 32]);

/// A community in which many moderators have come and gone, each with an epoch.
struct Aged {
    fold: Authority,
    /// The epoch half way.
    middle: EventId,
    /// Meg's, which she has signed since her demotion as if it were from then.
    backdated: EventId,
}

fn aged(changes: usize) -> Aged {
    let event = |by, draft| Arc::new(Unverified::new(by, draft, [0; 64]).unwrap().checked_before());
    let action = Action::Genesis { salt: [0; 16], request_key: OWNER, keys: [].into() };
    let draft = Draft { community: None, under: None, parents: Vec::new(), at: 0, action };
    let genesis = event(OWNER, draft);
    let (community, mut last) = (CommunityId(genesis.id().0), genesis.id());
    let mut fold = Authority::new(community);
    fold.insert(genesis).unwrap();
    let mut sign = |by, under, parent, action| {
        let draft =
            Draft { community: Some(community), under, parents: vec![parent], at: 0, action };
        let event = event(by, draft);
        fold.insert(event.clone()).unwrap();
        event.id()
    };
    let (rank, permissions, scope) = (Rank::MODERATOR, Permissions::MODERATOR, Scope::Community);
    let grant = |to| Action::Grant { to, rank, permissions, role: None, request_key: [].into() };
    let rotate = || Action::Rotate { scope, keys: [].into() };
    let moderator = |number: usize| PublicKey(crypto::hash("moderator", &[&number.to_le_bytes()]));

    let megs = sign(OWNER, None, last, grant(MEG));
    let members = vec![Admission::new(XAN, None)];
    last = sign(OWNER, None, megs, Action::Admit { scope, invite: None, members, names: None });
    let mut epochs = Vec::new();
    for target in (0..changes).map(moderator).chain([MEG]) {
        for action in [grant(target), Action::Demote { target }, rotate()] {
            last = sign(OWNER, None, last, action);
        }
        epochs.push(last);
    }
    // No later rotation has seen this, and it names one of the staff.
    let kick = Action::Kick { scope, targets: vec![moderator(0)], left: false, reason: None };
    let middle = epochs[changes / 2];
    let unseen = sign(MEG, Some(megs), middle, kick);
    let backdated = sign(MEG, Some(megs), unseen, rotate());
    Aged { fold, middle, backdated }
}

/// The steps that `ask` takes in a young community, and in one that is [`AGEING`] times as old.
fn steps(ask: impl Fn(&Aged) -> bool) -> [u64; 2] {
    [YOUNG, AGEING * YOUNG].map(aged).map(|aged| {
        STEPS.set(0);
        assert!(ask(&aged));
        STEPS.get()
    })
}

#[test]
fn a_backdated_rotation_costs_no_more_with_age() {
    let [young, old] = steps(|aged| aged.fold.was_authorised(aged.backdated));
    assert_eq!(young, old);
}

#[test]
fn an_old_audience_costs_only_as_much_as_the_later_changes_of_staff() {
    let epochs: [fn(&Aged) -> EventId; 2] = [|aged| aged.middle, |aged| aged.backdated];
    for epoch in epochs {
        let [young, old] = steps(|aged| aged.fold.in_audience(epoch(aged), XAN));
        assert!(old <= (AGEING as u64 + 1) * young, "{young} steps, and then {old}");
    }
}

#[test]
fn the_duty_to_rotate_costs_no_more_with_age() {
    let [young, old] = steps(|aged| aged.fold.sendable(Scope::Community).is_ok());
    assert_eq!(young, old);
}
