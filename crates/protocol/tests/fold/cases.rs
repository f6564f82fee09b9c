//! Worked cases for what `tests/data` leaves out: permissions, batches, private channels and editions.

use folkmoot_protocol::authority::{
    Authority, Forbidden, InsertError, Shield, Unsendable, Verdict, Void,
};
use folkmoot_protocol::control::{Action, Field, Permissions, Rank, Value};

use crate::cast::*;

/// Two admins, a moderator and two members, of whom XAN and ANN share a private channel with an epoch.
fn village() -> (Log, [Actor; 3]) {
    let mut log = Log::new();
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
    let art = log.appoint(ART, Rank::ADMIN, Permissions::ADMIN);
    let meg = log.appoint(MEG, Rank::MODERATOR, Permissions::MODERATOR);
    log.then(meg, admit(ALL, &[XAN, YUL]));
    log.then(ann, admit(VAULT, &[ANN, XAN]));
    log.then(ann, rotate(VAULT));
    (log, [ann, art, meg])
}

#[test]
fn a_batch_is_shielded_target_by_target() {
    let (mut log, [ann, _, meg]) = village();
    let mixed = log.then(meg, ban(&[OWNER, ANN, XAN]));
    let futile = log.then(meg, ban(&[ANN]));
    let fold = log.fold();
    let shield = Shield::Term(ann.1.unwrap());
    assert_eq!(fold.verdict(mixed), Some(Verdict::Counts));
    assert_eq!(
        [OWNER, ANN, XAN].map(|key| fold.shield(mixed, key)),
        [Some(Shield::Owner), Some(shield), None]
    );
    assert_eq!(fold.verdict(futile), Some(Verdict::Shielded(shield)));
    assert!(fold.banned().eq([XAN]));
}

#[test]
fn nobody_grants_a_permission_that_they_lack() {
    let mut log = Log::new();
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::GRANT | Permissions::KICK);
    let action = grant(MEG, Rank::MODERATOR, Permissions::KICK | Permissions::BAN);
    let lacks = Forbidden::Lacks(Permissions::BAN);
    assert_eq!(log.fold().term_for(ANN, &action), Err(lacks));
    let meg = Actor(MEG, Some(log.then(ann, action)));
    let act = log.then(meg, kick(ALL, &[XAN]));
    assert_eq!(log.fold().verdict(meg.1.unwrap()), Some(Verdict::Void(lacks.into())));
    assert_eq!(log.fold().verdict(act), Some(Verdict::Void(Void::GrantIsVoid)));
}

#[test]
fn a_signer_acts_under_the_highest_term_that_permits_the_action() {
    let mut log = Log::new();
    let low = log.appoint(ANN, Rank::MODERATOR, Permissions::MODERATOR);
    let high = log.appoint(ANN, Rank::ADMIN, Permissions::KICK);
    let fold = log.fold();
    assert_eq!(fold.term_for(ANN, &kick(ALL, &[XAN])), Ok(high.1));
    assert_eq!(fold.term_for(ANN, &ban(&[XAN])), Ok(low.1));
    assert_eq!(fold.term_for(ANN, &edit(Field::Relays, 0)), Err(Forbidden::OwnerOnly));
    assert_eq!(fold.term_for(OWNER, &edit(Field::Relays, 0)), Ok(None));
    assert_eq!(fold.term_for(XAN, &Action::Resign), Err(Forbidden::NoTerm));
    assert_eq!(fold.staff(), [(OWNER, Rank::OWNER), (ANN, Rank::ADMIN)]);
}

/// ```text
/// start ─┬─ meg bans xan ── yul, who may only rotate, rotates
///        └─ ann demotes meg
/// ```
#[test]
fn a_rotation_makes_final_only_what_its_signer_could_have_done() {
    let (mut log, [ann, _, meg]) = village();
    let yul = log.appoint(YUL, Rank::ADMIN, Permissions::ROTATE);
    let start = log.last();
    let act = log.then(meg, ban(&[XAN]));
    log.then(yul, rotate(ALL));
    let ending = log.fork(ann, &[start], demote(MEG));
    assert_eq!(log.fold().verdict(act), Some(Verdict::Void(Void::TermEnded(ending))));
}

/// ```text
/// start ─┬─ meg bans xan ────┬─ art rotates
///        └─ ann demotes meg ┴─ the owner rotates, giving xan the key
/// ```
#[test]
fn an_audience_is_what_the_rotator_saw() {
    let (mut log, [ann, art, meg]) = village();
    let start = log.last();
    let removal = log.then(meg, ban(&[XAN]));
    let ending = log.fork(ann, &[start], demote(MEG));
    let leaky = log.fork(BY_OWNER, &[removal, ending], rotate(ALL));
    assert_eq!(log.fold().sendable(ALL), Ok(()));
    let finalising = log.fork(art, &[removal], rotate(ALL));
    let fold = log.fold();
    assert!(fold.is_banned(XAN) && fold.in_audience(leaky, XAN));
    assert!(fold.left_out_by_removal(finalising, XAN));
    assert_eq!(fold.sendable(ALL), Err(Unsendable::RemovedHoldsKey { target: XAN, removal }));
}

#[test]
fn a_removal_from_the_community_outlasts_readmission_in_private_channels() {
    let (mut log, [ann, _, meg]) = village();
    log.then(meg, kick(ALL, &[XAN, YUL]));
    log.then(meg, admit(ALL, &[XAN, YUL]));
    let fold = log.fold();
    assert!(fold.is_member(ALL, XAN) && fold.members(VAULT).eq([ANN]));
    assert!(fold.pending_removals(VAULT).iter().map(|removal| removal.target).eq([XAN]));
    log.then(ann, admit(VAULT, &[XAN]));
    assert!(log.fold().is_member(VAULT, XAN));
}

#[test]
fn a_private_kick_ends_no_term_and_staff_may_kick_themselves() {
    let (mut log, [ann, ..]) = village();
    log.then(ann, admit(VAULT, &[OWNER, MEG]));
    log.then(ann, kick(VAULT, &[OWNER, ANN, MEG]));
    assert!(log.fold().members(VAULT).eq([OWNER, XAN]));
    log.then(BY_OWNER, kick(VAULT, &[OWNER]));
    let fold = log.fold();
    assert!(fold.members(VAULT).eq([XAN]));
    assert_eq!((fold.rank(MEG), fold.sendable(ALL)), (Rank::MODERATOR, Ok(())));
}

#[test]
fn a_moderator_can_neither_make_a_private_channels_key_nor_hold_it_up() {
    let (mut log, [ann, _, meg]) = village();
    let epoch = log.last();
    log.then(meg, rotate(VAULT));
    log.then(ann, demote(MEG));
    let fold = log.fold();
    assert_eq!((fold.epoch(VAULT), fold.sendable(VAULT)), (Some(epoch), Ok(())));
    assert_eq!((fold.epoch(ATTIC), fold.sendable(ATTIC)), (None, Err(Unsendable::NoEpoch)));
    assert!(fold.private_channels().map(|channel| channel.scope()).eq([VAULT]));
    log.then(BY_OWNER, demote(ART));
    assert!(matches!(log.fold().sendable(VAULT), Err(Unsendable::TermEnded { holder: ART, .. })));
}

/// ```text
/// start ─┬─ ann sets 1 ─┬─ meg sets 3
///        └─ meg sets 2 ─┘
/// ```
#[test]
fn a_senior_edition_beats_a_concurrent_one_but_not_a_later_one() {
    let (mut log, [ann, _, meg]) = village();
    let start = log.last();
    let senior = log.then(ann, edit(Field::Lockdown, 1));
    let junior = log.fork(meg, &[start], edit(Field::Lockdown, 2));
    assert_eq!(log.fold().edition(Field::Lockdown), Some((&Value::Number(1), senior)));
    let later = log.fork(meg, &[senior, junior], edit(Field::Lockdown, 3));
    assert_eq!(log.fold().edition(Field::Lockdown), Some((&Value::Number(3), later)));
    log.fork(ann, &[start], demote(MEG));
    assert_eq!(log.fold().edition(Field::Lockdown), Some((&Value::Number(1), senior)));
}

#[test]
fn resigning_changes_nothing_until_a_senior_confirms_it() {
    let (mut log, [ann, _, meg]) = village();
    let before = log.fold();
    log.then(meg, Action::Resign);
    assert_eq!(log.fold().pending_resignations(), [MEG]);
    assert_eq!(log.fold().fingerprint(), before.fingerprint());
    assert_eq!(log.fold().staff_version(), before.staff_version());
    log.then(ann, demote(MEG));
    assert_eq!(log.fold().pending_resignations(), []);
    assert_ne!(log.fold().staff_version(), before.staff_version());
}

#[test]
fn an_event_of_another_community_changes_nothing() {
    let (log, _) = village();
    let mut fold = Authority::new(folkmoot_protocol::ids::CommunityId([9; 32]));
    let before = fold.held();
    for event in log.events {
        assert_eq!(fold.insert(event), Err(InsertError::ForeignCommunity));
    }
    assert_eq!((fold.held(), fold.owner()), (before, None));
}

#[test]
fn a_snapshot_can_be_read_on_another_thread() {
    let fold = village().0.fold();
    assert!(std::thread::scope(|scope| scope.spawn(|| fold.is_member(ALL, XAN)).join().unwrap()));
}

/// This is why no steward may give XAN the key of meg's epoch while the ban is void.
///
/// ```text
/// start ─┬─ meg bans xan ── meg rotates ── the owner's other device rotates (delayed)
///        └─ the owner demotes meg ── the owner rotates
/// ```
#[test]
fn a_ban_that_the_owner_has_voided_can_still_come_to_count() {
    let (mut log, [_, _, meg]) = village();
    let start = log.last();
    let banned = log.then(meg, ban(&[XAN]));
    let epoch = log.then(meg, rotate(ALL));
    log.fork(BY_OWNER, &[start], demote(MEG));
    log.then(BY_OWNER, rotate(ALL));
    let before = log.fold();
    assert!(before.is_member(ALL, XAN) && !before.verdict(banned).unwrap().counts());
    assert!(before.left_out_by_removal(epoch, XAN));

    log.fork(BY_OWNER, &[epoch], rotate(ALL));
    let after = log.fold();
    assert!(after.banned().eq([XAN]));
    assert_eq!([banned, epoch].map(|event| after.verdict(event)), [Some(Verdict::Counts); 2]);
}

/// ```text
/// Ann appoints Meg ── Yul rotates ──┬── Meg rotates
/// Art demotes Ann ──────────────────┴── the owner demotes Meg
/// ```
#[test]
fn a_void_rotation_was_authorised_by_a_grant_that_a_third_party_had_made_final() {
    let mut log = Log::new();
    let [art, yul] = [ART, YUL].map(|key| log.appoint(key, Rank(60), Permissions::ADMIN));
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
    let before = log.last();
    let meg = Actor(MEG, Some(log.then(ann, grant(MEG, Rank::MODERATOR, Permissions::MODERATOR))));
    let both = [log.then(yul, rotate(ALL)), log.fork(art, &[before], demote(ANN))];
    let rotation = log.fork(meg, &both, rotate(ALL));
    log.fork(BY_OWNER, &both, demote(MEG));
    let fold = log.fold();
    assert!(fold.event_rank(rotation).is_none() && fold.was_authorised(rotation));
}
