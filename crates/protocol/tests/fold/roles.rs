//! Member roles: who may give them, and who holds them in whatever order the events arrive.

use std::collections::BTreeMap;

use folkmoot_protocol::authority::{Authority, Forbidden, Verdict, Void};
use folkmoot_protocol::control::{Action, Draft, Field, Permissions, Rank, Unverified};
use folkmoot_protocol::ids::{ChannelId, RoleId, Scope};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::cast::*;
use crate::generator::history;
use crate::random::{check_accounts, check_events, check_scope};
use crate::reference::Reference;

/// Managed from rank 50, and from rank 30.
const CREW: RoleId = RoleId(*b"\xffrole\0\x32crew.\0\0\0\0");
const CHOIR: RoleId = RoleId(*b"\xffrole\0\x1echoir\0\0\0\0");
const GALLEY: ChannelId = ChannelId(*b"\xffrole\0\x32crew.food");

fn shuffled(log: &Log, seed: u64) -> Authority {
    let mut events = log.events.clone();
    events.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    let mut fold = Authority::new(log.community());
    events.into_iter().for_each(|event| drop(fold.insert(event).unwrap()));
    fold
}

fn in_any_order(log: &Log) -> impl Iterator<Item = Authority> {
    (0..200)
        .map(|seed| shuffled(log, seed))
        .inspect(|fold| assert_eq!(fold.fingerprint(), log.fold().fingerprint()))
}

/// Two admins and two members, of whom Xan is in the crew with Ann.
fn ship() -> (Log, [Actor; 2]) {
    let mut log = Log::new();
    let admins = [ANN, ART].map(|key| log.appoint(key, Rank::ADMIN, Permissions::ADMIN));
    log.then(BY_OWNER, admit(ALL, &[XAN, YUL]));
    log.then(admins[0], admit(CREW.scope(), &[ANN, XAN]));
    log.then(admins[0], rotate(CREW.scope()));
    (log, admins)
}

#[test]
fn a_junior_with_every_permission_can_do_nothing_to_a_role_or_its_channel_but_moderate() {
    let (mut log, _) = ship();
    let meg = log.appoint(MEG, Rank(49), Permissions::all());
    let (scope, epoch) = (CREW.scope(), log.fold().epoch(CREW.scope()));
    let fields = [
        Field::RoleOpen(CREW),
        Field::RoleMentionable(CREW),
        Field::RoleName(CREW),
        Field::RoleDeleted(CREW),
        Field::ChannelName(GALLEY),
        Field::ChannelDeleted(GALLEY),
        Field::ChannelPosters(GALLEY),
    ];
    let acts = [admit(scope, &[MEG]), kick(scope, &[XAN]), rotate(scope)];
    let barred = Vec::from_iter(
        acts.into_iter().chain(fields.map(|field| edit(field, 1))).map(|act| log.then(meg, act)),
    );
    let allowed = [edit(Field::ChannelSlowMode(GALLEY), 5), admit(CHOIR.scope(), &[MEG])]
        .map(|act| log.then(meg, act));
    for fold in in_any_order(&log) {
        let void = Some(Verdict::Void(Forbidden::RankTooLow(Rank::ADMIN).into()));
        assert!(barred.iter().all(|&act| fold.verdict(act) == void));
        assert_eq!(allowed.map(|act| fold.verdict(act)), [Some(Verdict::Counts); 2]);
        assert!(fold.members(GALLEY.scope()).eq([ANN, XAN]));
        assert_eq!(fold.epoch(GALLEY.scope()), epoch);
    }
}

#[test]
fn giving_or_opening_a_role_takes_both_permissions_and_holding_one_confers_nothing() {
    for (has, lacks) in
        [(Permissions::ROLES, Permissions::CHANNELS), (Permissions::CHANNELS, Permissions::ROLES)]
    {
        let (mut log, _) = ship();
        let meg = log.appoint(MEG, Rank::ADMIN, has | Permissions::BAN);
        let acts = [
            admit(CREW.scope(), &[MEG]),
            kick(CREW.scope(), &[XAN]),
            edit(Field::RoleOpen(CREW), 1),
        ];
        for act in acts.map(|act| log.then(meg, act)) {
            assert_eq!(
                log.fold().verdict(act),
                Some(Verdict::Void(Forbidden::Lacks(lacks).into()))
            );
        }
        assert_eq!(log.fold().rank(XAN), Rank::MEMBER);
        assert_eq!(log.fold().term_for(XAN, &admit(CREW.scope(), &[YUL])), Err(Forbidden::NoTerm));
    }
}

/// start ─┬─ Ann takes the crew from Xan ── Ann gives him the choir
///        └─ Art gives the crew to Xan and Yul
#[test]
fn taking_beats_a_giving_that_had_not_seen_it_and_leaves_other_roles() {
    let (mut log, [ann, art]) = ship();
    let start = log.last();
    log.fork(art, &[start], admit(CREW.scope(), &[XAN, YUL]));
    log.fork(ann, &[start], kick(CREW.scope(), &[XAN]));
    log.then(ann, admit(CHOIR.scope(), &[XAN, YUL]));
    for fold in in_any_order(&log) {
        assert!(fold.scopes_of(XAN).eq([CHOIR.scope()]) && fold.is_member(ALL, XAN));
        assert!(fold.scopes_of(YUL).eq([CHOIR.scope(), CREW.scope()]));
        assert!(fold.pending_removals(CREW.scope()).iter().map(|each| each.target).eq([XAN]));
    }
}

/// start ─┬─ the owner demotes Art ── bans Xan ── unbans him ── admits him
///        └─ Art gives the crew to Yul
#[test]
fn roles_fall_with_their_giver_and_do_not_come_back_with_a_pardon() {
    let (mut log, [_, art]) = ship();
    let start = log.last();
    log.fork(art, &[start], admit(CREW.scope(), &[YUL]));
    log.fork(BY_OWNER, &[start], demote(ART));
    for act in [ban(&[XAN]), Action::Unban { targets: vec![XAN] }, admit(ALL, &[XAN])] {
        log.then(BY_OWNER, act);
    }
    for fold in in_any_order(&log) {
        assert!(fold.members(CREW.scope()).eq([ANN]) && fold.is_member(ALL, XAN));
        assert!(fold.sendable(CREW.scope()).is_err());
    }
}

#[test]
fn a_roles_channel_has_no_roster_of_its_own() {
    let log = Log::new();
    for action in [admit(Scope::Channel(GALLEY), &[XAN]), rotate(Scope::Channel(GALLEY))] {
        let draft = Draft {
            community: Some(log.community()),
            under: None,
            parents: vec![log.last()],
            at: 0,
            action,
        };
        assert!(Unverified::new(OWNER, draft, [0; 64]).is_err());
    }
}

/// A random history, with roles in the place of its private channels.
fn history_with_roles(seed: u64) -> Log {
    let (plain, mut log) = (history(seed), Log::new());
    let mut ids = BTreeMap::from([(log.last(), log.last())]);
    for event in &plain.events[1..] {
        let mut action = event.action().clone();
        if let Action::Admit { scope, .. }
        | Action::Kick { scope, .. }
        | Action::Rotate { scope, .. } = &mut action
        {
            *scope = match *scope {
                VAULT => CREW.scope(),
                ATTIC => CHOIR.scope(),
                other => other,
            };
        }
        let parents = Vec::from_iter(event.parents().iter().map(|parent| ids[parent]));
        let id = log.fork(
            Actor(event.signer(), event.under().map(|under| ids[&under])),
            &parents,
            action,
        );
        ids.insert(event.id(), id);
    }
    log
}

#[test]
fn random_histories_with_roles_agree_with_the_reference_in_any_order() {
    let (mut too_low, mut held) = (0, 0);
    for seed in 0..2_000 {
        let log = history_with_roles(seed);
        let (fold, reference) = (shuffled(&log, seed), Reference::new(&log.events));
        assert_eq!(fold.fingerprint(), log.fold().fingerprint(), "seed {seed}");
        check_events(&fold, &reference);
        check_accounts(&fold, &reference);
        [ALL, CREW.scope(), CHOIR.scope()]
            .into_iter()
            .for_each(|scope| check_scope(&fold, &reference, scope));
        let verdicts = log.events.iter().filter_map(|event| fold.verdict(event.id()));
        too_low += verdicts
            .filter(|each| matches!(each, Verdict::Void(Void::Forbidden(Forbidden::RankTooLow(_)))))
            .count();
        held += fold.member_count(CREW.scope());
    }
    assert!(too_low > 100 && held > 100, "{too_low} {held}");
}
