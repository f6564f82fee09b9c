//! A private channel goes on without its own staff: a member deals its keys, and a steward who cannot read them signs.

use folkmoot_client::{Command, StaffCommand};
use folkmoot_protocol::authority::{Verdict, Void};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::{Forest, Header, Repairs, ScopeRoster};
use folkmoot_protocol::request::{Ask, Deal};

use crate::moot::*;
use crate::moves::{VAULT, stop};
use crate::private_channels::{readable_by, remove, vault, yul_says};
use crate::traffic::BOTH_KINDS;

/// What a member's client would deal now.
fn deal(moot: &mut Moot, member: usize) -> Deal {
    deal_in(moot, member, VAULT.scope())
}

pub fn deal_in(moot: &mut Moot, member: usize, scope: Scope) -> Deal {
    let (fold, me) = (moot.fold(OWNER), moot.secret_key(member));
    let (roster, parents) = (ScopeRoster(&fold, scope), Vec::from_iter(fold.heads()));
    let new = Forest::default()
        .rotate(&roster, &me, &Repairs::default(), &Default::default(), &mut moot.rng)
        .unwrap();
    let keys = new.header.dealt_by(&me, fold.community(), scope, &parents).to_bytes().into();
    let pieces = new.pieces.iter().map(|(route, piece)| (*route, piece.bytes().into())).collect();
    Deal { scope, parents, keys, pieces }
}

/// Beyond the two with which Ann began the vault.
fn rotations(moot: &Moot) -> usize {
    moot.fold(OWNER).rotations(VAULT.scope()).count() - 2
}

#[test]
fn the_channel_goes_on_and_neither_the_removed_nor_the_signer_reads_it() {
    for (feeds, bans) in BOTH_KINDS.into_iter().flat_map(|feeds| [(feeds, false), (feeds, true)]) {
        let mut moot = vault(feeds, true);
        moot.command(MEG, Command::Follow { channel: VAULT, since_ms: None });
        stop(&mut moot, [ANN]);
        match bans {
            true => _ = moot.ban(MEG, moot.key(XAN)),
            false => remove(&mut moot, OWNER, XAN),
        }
        yul_says(&mut moot, "after");
        moot.wait(4);
        assert_eq!(moot.shown(MEG), ["after"], "{feeds} {bans}");
        assert_eq!(readable_by(&moot, XAN), [""; 0]);
        assert_eq!(readable_by(&moot, OWNER), [""; 0]);

        // Its staff come back to a key that needs nothing more.
        moot.restart_with_records(ANN);
        moot.wait(60);
        assert_eq!(readable_by(&moot, ANN), ["after"]);
        assert_eq!(rotations(&moot), 1);
    }
}

#[test]
fn so_does_one_whose_last_staff_are_demoted() {
    let mut moot = vault(true, true);
    moot.order(OWNER, StaffCommand::Demote(moot.key(ANN)));
    yul_says(&mut moot, "on our own");
    moot.wait(5);
    assert_eq!(readable_by(&moot, XAN), ["on our own"]);
}

#[test]
fn the_member_and_the_steward_need_not_be_online_together() {
    let mut moot = vault(true, true);
    stop(&mut moot, [ANN]);
    remove(&mut moot, OWNER, XAN);
    stop(&mut moot, [OWNER]);
    yul_says(&mut moot, "later");
    moot.wait(5);
    stop(&mut moot, [YUL]);
    moot.wait(600);
    moot.restart_with_records(OWNER);
    moot.wait(10);
    stop(&mut moot, [OWNER]);
    moot.restart_with_records(YUL);
    moot.wait(5);
    assert_eq!(readable_by(&moot, MEG), ["later"]);
}

#[test]
fn members_who_write_nothing_deal_nothing() {
    let mut moot = vault(true, true);
    stop(&mut moot, [ANN]);
    remove(&mut moot, OWNER, XAN);
    moot.wait(60);
    assert_eq!(rotations(&moot), 0);
}

#[test]
fn a_moderator_can_neither_deal_from_outside_nor_move_an_old_deal_past_a_removal() {
    let mut moot = vault(true, true);
    let (own, old) = (deal(&mut moot, MEG), deal(&mut moot, YUL));
    remove(&mut moot, ANN, MEG);
    moot.wait(15);
    let (scope, epoch) = (VAULT.scope(), moot.fold(OWNER).epoch(VAULT.scope()));
    let parents = Vec::from_iter(moot.fold(OWNER).heads());
    let header = Header::from_bytes(&own.keys).unwrap();
    let own = header.dealt_by(&moot.secret_key(MEG), moot.address.community, scope, &parents);
    for keys in [own.to_bytes().into(), old.keys] {
        let draft = moot.draft(MEG, Action::Rotate { scope, keys });
        let forged = moot.forge(MEG, Draft { parents: parents.clone(), ..draft });
        moot.wait(15);
        assert_eq!(moot.fold(YUL).verdict(forged), Some(Verdict::Void(Void::WrongDealer)));
        assert_eq!(moot.fold(YUL).epoch(scope), epoch);
    }
    assert!(yul_says(&mut moot, "undisturbed"));
    assert_eq!(readable_by(&moot, MEG), [""; 0]);
}

#[test]
fn a_steward_signs_no_deal_that_is_needless_or_out_of_date() {
    let mut moot = vault(true, true);
    stop(&mut moot, [ANN]);
    let (by_xan, by_yul) = (deal(&mut moot, XAN), deal(&mut moot, YUL));
    moot.ask(YUL, Ask::Deal(by_yul.clone().into()));
    moot.wait(10);
    remove(&mut moot, OWNER, XAN);
    moot.ask(XAN, Ask::Deal(by_xan.into()));
    moot.ask(YUL, Ask::Deal(by_yul.into()));
    moot.wait(10);
    assert_eq!(rotations(&moot), 0);
}

#[test]
fn one_members_rubbish_is_mended_by_another_and_he_cannot_go_on() {
    let mut moot = vault(true, true);
    stop(&mut moot, [ANN, XAN]);
    remove(&mut moot, OWNER, MEG);
    let xan_deals_rubbish = |moot: &mut Moot| {
        let rubbish = Deal { pieces: Vec::new(), ..deal(moot, XAN) };
        moot.ask(XAN, Ask::Deal(rubbish.into()));
        moot.wait(5);
    };
    xan_deals_rubbish(&mut moot);
    assert_eq!(rotations(&moot), 1);
    yul_says(&mut moot, "mended");
    moot.wait(15);
    assert_eq!(moot.shown(YUL), ["mended"]);
    xan_deals_rubbish(&mut moot);
    assert_eq!(rotations(&moot), 2);
}

#[test]
fn a_member_who_only_reads_is_not_shut_out_by_anothers_rubbish() {
    let mut moot = vault(true, true);
    moot.members[YUL].client.audit_sleeping_parts();
    stop(&mut moot, [ANN, XAN]);
    remove(&mut moot, OWNER, MEG);
    let rubbish = Deal { pieces: Vec::new(), ..deal(&mut moot, XAN) };
    moot.ask(XAN, Ask::Deal(rubbish.into()));
    moot.wait(120);
    let epoch = moot.fold(OWNER).epoch(VAULT.scope()).unwrap();
    assert!(moot.members[YUL].client.view().keyring().secret(epoch).is_some());
    assert_eq!(rotations(&moot), 2);
}
