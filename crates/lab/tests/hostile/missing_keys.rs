//! A page of history has every message that its reader may read, or says that a key is missing.

use std::collections::BTreeSet;

use folkmoot_client::{Command, Event, InviteTerms, Outcome, StaffCommand};
use folkmoot_feeds::Priority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::{Header, PieceName, SignedHeader};
use folkmoot_protocol::wire::{Payload, Tag};

use crate::flooder::TICKS_A_SECOND;
use crate::late_writes::bury;
use crate::moot::*;

const SAID: [&str; 3] = ["one", "two", "three"];

/// Each of [`SAID`] is said under an epoch of its own, and none under the current one. Gives their top pieces' addresses.
fn talk_and_rotate(moot: &mut Moot) -> Vec<Tag> {
    let mut tops = Vec::new();
    for text in SAID {
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        let rotation = SignedHeader::of(moot.fold(OWNER).event(moot.epoch()).unwrap()).unwrap();
        tops.push(moot.address.control.piece_address(rotation.header.top.unwrap()));
        moot.post(XAN, text, moot.now().unix_ms);
    }
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(200);
    tops
}

fn ask_for_page(moot: &mut Moot, reader: usize, count: usize) {
    moot.members[reader].events.clear();
    moot.command(reader, Command::History { channel: moot.general(), until: None, count });
}

/// How many envelopes the page calls locked, and whether it says that it lacks a key.
fn ending(moot: &Moot, reader: usize) -> Option<(usize, bool)> {
    moot.members[reader].events.iter().find_map(|event| match event {
        Event::Finished { result: Ok(Outcome::History { locked, lacks_key, .. }), .. } => {
            Some((*locked, *lacks_key))
        }
        _ => None,
    })
}

fn page(moot: &mut Moot, reader: usize, count: usize) -> (usize, bool) {
    ask_for_page(moot, reader, count);
    moot.wait(15);
    ending(moot, reader).expect("the page should have ended")
}

#[test]
fn a_new_device_reads_earlier_epochs_though_three_stock_relays_never_answer_for_their_keys() {
    let mut moot = Moot::on(8, false);
    let tops = talk_and_rotate(&mut moot);
    moot.members[OWNER].running = false;
    moot.tamper = Box::new(move |p| {
        let stalls = p.relay < 3 && tops.iter().any(|&top| p.cause.reads(top));
        Vec::from_iter((!stalls).then_some(p.frame))
    });
    moot.restart(YUL);
    assert_eq!(page(&mut moot, YUL, 50), (0, false));
    assert_eq!(moot.shown(YUL).len(), SAID.len());
}

#[test]
fn only_the_current_keys_pieces_go_ahead_of_the_log_and_chat() {
    let mut moot = Moot::on(8, true);
    let tops = talk_and_rotate(&mut moot);
    moot.members[OWNER].running = false;
    let rotation = SignedHeader::of(moot.fold(OWNER).event(moot.epoch()).unwrap()).unwrap();
    let current = moot.address.control.piece_address(rotation.header.top.unwrap());
    moot.restart(YUL);
    assert_eq!(page(&mut moot, YUL, 50), (0, false));
    let priorities = |top| {
        let asked = (0..8).flat_map(|relay| moot.requests(relay, YUL)).filter(|it| it.reads(top));
        BTreeSet::from_iter(asked.filter_map(crate::traffic::priority))
    };
    assert_eq!(priorities(current), [Priority::Rotation].into());
    tops.into_iter().for_each(|top| assert_eq!(priorities(top), [Priority::LateChat].into()));
}

/// A newcomer who has the current key, and to whom no earlier one has been delivered.
fn newcomer_without_earlier_keys(moot: &mut Moot, terms: InviteTerms) -> usize {
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
        panic!("no invite")
    };
    let newcomer = moot.arrive(&invite);
    moot.wait(10);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.members[OWNER].running = false;
    let control = moot.address.control.clone();
    moot.tamper = Box::new(move |p| {
        let payload = p.envelope().and_then(|envelope| control.open(&envelope.content).ok());
        Vec::from_iter((!matches!(payload, Some(Payload::Delivery(_)))).then_some(p.frame))
    });
    moot.restart(newcomer);
    moot.wait(5);
    newcomer
}

#[test]
fn a_page_is_incomplete_while_no_steward_delivers_keys_that_are_owed() {
    let mut moot = Moot::on(8, false);
    talk_and_rotate(&mut moot);
    let newcomer = newcomer_without_earlier_keys(&mut moot, InviteTerms::default());
    assert_eq!(page(&mut moot, newcomer, 50), (SAID.len(), true));

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wake(OWNER);
    moot.wait(60);
    assert_eq!(page(&mut moot, newcomer, 50), (0, false));
    assert_eq!(moot.shown(newcomer).len(), SAID.len());
}

#[test]
fn history_that_is_withheld_on_purpose_leaves_a_page_complete() {
    let mut moot = Moot::on(8, false);
    talk_and_rotate(&mut moot);
    let terms = InviteTerms { withholds_history: true, ..InviteTerms::default() };
    let newcomer = newcomer_without_earlier_keys(&mut moot, terms);
    assert_eq!(page(&mut moot, newcomer, 50), (SAID.len(), false));
}

/// Meg signs a rotation that counts, and whose keys no relay has.
fn rotate_without_keys(moot: &mut Moot, like: &Header, number: u8) {
    let top = Some(Codec::from_bytes(&[number; size_of::<PieceName>()]).unwrap());
    let keys = Header { top, ..like.clone() }.to_bytes().into();
    let draft = moot.draft(MEG, Action::Rotate { scope: Scope::Community, keys });
    moot.forge(MEG, Draft { parents: moot.fold(YUL).heads().collect(), ..draft });
}

#[test]
fn a_rotator_who_keeps_withholding_keys_does_not_hold_up_history() {
    let mut moot = Moot::on(8, true);
    talk_and_rotate(&mut moot);
    let like = SignedHeader::of(moot.fold(OWNER).event(moot.epoch()).unwrap()).unwrap().header;
    moot.members[OWNER].running = false;
    for second in 0..15 {
        rotate_without_keys(&mut moot, &like, second);
        moot.wait(1);
        if second == 0 {
            ask_for_page(&mut moot, YUL, 50);
        }
    }
    assert_eq!(ending(&moot, YUL), Some((1, true)));
    assert_eq!(moot.shown(YUL).len(), SAID.len());

    // Nobody will ever have those keys, but they cast no doubt on what is said well after she is gone.
    moot.wake(OWNER);
    moot.wait(10);
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(1_200);
    for _ in 0..5 {
        moot.post(XAN, "later", moot.now().unix_ms);
        moot.wait(2);
    }
    assert_eq!(page(&mut moot, YUL, 2), (0, false));
}

/// Under junk a page wants every epoch's key, to derive the members' envelope keys.
#[test]
fn pages_under_junk_do_not_wait_again_for_a_key_that_has_failed_to_come() {
    for is_withheld in [false, true] {
        let mut moot = Moot::on(3, true);
        let (write_key, date) = (moot.seal(XAN, "", 0).2.write_key, moot.unix_s());
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        let rotation = SignedHeader::of(moot.fold(OWNER).event(moot.epoch()).unwrap()).unwrap();
        let top = moot.address.control.piece_address(rotation.header.top.unwrap());
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.wait(200);
        bury(&mut moot, write_key, date);
        moot.members[OWNER].running = false;
        moot.tamper = Box::new(move |p| {
            let hides = p.cause.reads(top) && (is_withheld || !p.frame.is_end());
            Vec::from_iter((!hides).then_some(p.frame))
        });
        moot.restart(YUL);
        let ticks = Vec::from_iter((0..6).map(|_| {
            ask_for_page(&mut moot, YUL, 50);
            (0..60 * TICKS_A_SECOND)
                .take_while(|_| {
                    moot.tick();
                    ending(&moot, YUL).is_none()
                })
                .count()
        }));
        assert!(ticks.iter().sum::<usize>() < 12 * TICKS_A_SECOND, "{is_withheld}: {ticks:?}");
    }
}
