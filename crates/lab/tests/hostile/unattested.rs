//! A real message under an epoch that the reader cannot open is not taken for made up, and a move does not leave it behind.

use folkmoot_client::{Arrival, Command, Event, Hidden, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Field};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};
use folkmoot_protocol::keys::{Prefix, SignedHeader};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Place;

use crate::attestations::{
    attestations_by_xan, flood, grow, purge, talk_with_no_other_staff_online,
};
use crate::flooder::Flooder;
use crate::moot::*;
use crate::moves::{Move, VAULT, stop, with_a_private_channel};
use crate::refills::wipe;
use crate::successions::accept_all;
use crate::traces::wipe_each_relay;
use crate::traffic::*;
use crate::whole_pages::{drop_envelopes_at, made_up_rotation, read_afresh, whole};

const MARKED: (Vec<String>, bool) = (Vec::new(), true);

/// The relays give the keys of this epoch to nobody but Xan, who has them.
fn withhold_keys(moot: &mut Moot, epoch: EventId) -> Lies {
    let header = SignedHeader::of(moot.fold(XAN).event(epoch).unwrap()).unwrap().header;
    let top = moot.address.control.piece_address(header.top.unwrap());
    // A relay that is given a copy of them would push it to the owner.
    let route = moot.address.control.route_address(Scope::Community, Prefix::TOP);
    withhold(moot, move |p| {
        let is_asked = p.cause.reads(top) || p.member == OWNER && p.cause.reads(route);
        p.member != XAN && is_asked && p.frame.offers_events()
    })
}

fn give_keys(moot: &mut Moot) {
    moot.tamper = Box::new(|passing| vec![passing.frame]);
}

fn kick(moot: &mut Moot, targets: Vec<MemberKey>) {
    let (scope, reason) = (Scope::Community, String::new());
    moot.order(OWNER, StaffCommand::Kick { scope, targets, reason });
}

#[test]
fn the_word_of_an_author_who_was_kicked_or_banned_still_counts() {
    for (is_banned, feeds) in
        [false, true].into_iter().flat_map(|is| BOTH_KINDS.map(|feeds| (is, feeds)))
    {
        let mut moot = Moot::on(3, feeds);
        let epoch = talk_with_no_other_staff_online(&mut moot);
        let (lies, xan) = (withhold_keys(&mut moot, epoch), moot.key(XAN));
        moot.restart_with_records(OWNER);
        moot.wait(60);
        if is_banned {
            moot.ban(OWNER, xan);
        } else {
            kick(&mut moot, vec![xan]);
        }
        assert!(Move::new(&mut moot).begin().retire()[0].lacks_keys);
        stop(&mut moot, [OWNER]);
        // Junk makes the reader ask for each account's attestations by name.
        flood(&mut moot, Place::Attestations(epoch));
        assert_eq!(read_afresh(&mut moot), MARKED);
        lies.assert_told();
        give_keys(&mut moot);
        read_afresh(&mut moot);
        let is_his = |event: &Event| {
            matches!(event, Event::Message(Arrival { hidden: Some(Hidden::Unverified), .. }))
        };
        assert!(moot.members[YUL].events.iter().any(is_his));
    }
}

/// The accounts that only make the community large.
fn crowd(moot: &Moot) -> Vec<MemberKey> {
    let is_cast = |&key: &MemberKey| (OWNER..=YUL).any(|member| moot.key(member) == key);
    moot.fold(OWNER).members(Scope::Community).filter(|key| !is_cast(key)).collect()
}

/// In a large community Meg's ban of someone brings a rotation that moves no channel, so Xan speaks without attesting.
/// Meg, whose word would count, is then purged by an owner who has seen none of that, and cannot open it.
fn talk_without_attesting(feeds: bool) -> Moot {
    let mut moot = talk_after_a_ban(feeds, |_, _| {});
    assert_eq!(read_afresh(&mut moot), MARKED);
    moot
}

/// `meddle` is given Meg's ban, before the owner returns.
fn talk_after_a_ban(feeds: bool, meddle: impl Fn(&mut Moot, EventId)) -> Moot {
    let mut moot = Moot::on(3, feeds);
    grow(&mut moot);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let ban = Action::Ban { targets: vec![moot.key(MEG)], purge: true, reason: None };
    let ban = moot.draft(OWNER, ban);
    stop(&mut moot, [OWNER, ANN, YUL]);
    moot.members[MEG].is_steward = true;
    moot.restart_with_records(MEG);
    moot.wait(20);
    let megs_ban = moot.ban(MEG, crowd(&moot)[0]);
    moot.wait(60);
    moot.command(XAN, Command::Send { channel: moot.general(), body: Body::text("meanwhile") });
    moot.wait(3);
    // His trace on the stock relays would speak for the epoch too.
    let tweak = moot.address.control.attestation_tweak(moot.key(XAN));
    let key = moot.key(XAN).tweaked(&tweak).unwrap();
    moot.relays.iter_mut().flatten().filter(|_| !feeds).for_each(|relay| relay.delete_by(key));
    assert_eq!((moot.shown(XAN), attestations_by_xan(&moot)), (vec!["meanwhile"], 0));
    stop(&mut moot, [MEG, XAN]);
    moot.forge(OWNER, ban);
    let epoch = moot.fold(XAN).epoch(Scope::Community).unwrap();
    meddle(&mut moot, megs_ban);
    withhold_keys(&mut moot, epoch);
    moot.restart_with_records(OWNER);
    moot.wait(60);
    moot
}

#[test]
fn a_move_of_a_large_community_copies_what_nobody_has_attested_to() {
    for feeds in BOTH_KINDS {
        let mut moot = talk_without_attesting(feeds);
        Move::new(&mut moot).in_full();
        assert_eq!(read_afresh(&mut moot), MARKED);
        give_keys(&mut moot);
        assert_eq!(read_afresh(&mut moot), whole("meanwhile"));
    }
}

#[test]
fn so_does_a_stewards_refill() {
    let mut moot = talk_without_attesting(true);
    for relay in 0..3 {
        moot.relays[relay].as_mut().unwrap().wipe();
        moot.wait(200);
    }
    let general = moot.general();
    assert_xan_reads_it(&mut moot, general);
}

#[test]
fn and_an_ordinary_members() {
    assert!(does_a_members_refill_copy_it(0));
    assert!(does_a_members_refill_copy_it(1_200));
}

/// A stranger has buried it under so many envelopes of 8 KB.
fn does_a_members_refill_copy_it(junk: usize) -> bool {
    let mut moot = talk_without_attesting(true);
    stop(&mut moot, OWNER..=XAN);
    let chat = general_address(&mut moot);
    let flooder = Flooder { bytes: 8_000, ..Flooder::at(&mut moot, vec![chat], None) };
    for _ in 0..junk {
        flooder.strike(&mut moot);
        moot.tick();
    }
    moot.restart_with_records(YUL);
    moot.wait(200);
    let (chat, stranger) = (chat.to_string(), flooder.key.public().to_string());
    let held = |moot: &Moot| {
        let events = moot.relays[0].as_ref().unwrap().events();
        events.filter(|it| it.contains(&chat) && !it.contains(&stranger)).count()
    };
    let before = held(&moot);
    moot.relays[0].as_mut().unwrap().wipe();
    moot.wait(1_200);
    assert!(before > 0);
    held(&moot) == before
}

/// Xan has the key, so he reads whatever the new relays were given.
fn assert_xan_reads_it(moot: &mut Moot, channel: ChannelId) {
    moot.restart_with_records(XAN);
    moot.wait(30);
    moot.members[XAN].events.clear();
    moot.command(XAN, Command::History { channel, until: None, count: 50 });
    moot.wait(40);
    assert!(moot.shown(XAN).contains(&"meanwhile"));
}

#[test]
fn it_does_so_too_if_the_owner_lacks_that_rotations_past() {
    for feeds in BOTH_KINDS {
        let mut moot = talk_after_a_ban(feeds, |moot, ban| {
            drop_envelopes_at(moot, Place::Event(ban));
        });
        let epoch = moot.fold(XAN).epoch(Scope::Community).unwrap();
        Move::new(&mut moot).in_full();
        assert!(!moot.fold(OWNER).is_placed(epoch));
        let channel = moot.general();
        assert_xan_reads_it(&mut moot, channel);
    }
}

#[test]
fn and_in_a_large_private_channel_that_she_copies_by_lent_keys() {
    let mut moot = with_a_private_channel(true);
    grow(&mut moot);
    let members = crowd(&moot).into_iter().chain([moot.key(XAN)]).collect();
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
    // To let someone back in takes a rotation that moves nothing.
    let (scope, members) = (VAULT.scope(), vec![crowd(&moot)[0]]);
    moot.order(ANN, StaffCommand::Kick { scope, targets: members.clone(), reason: String::new() });
    moot.wait(30);
    let ban = Action::Ban { targets: vec![moot.key(ANN)], purge: true, reason: None };
    let ban = moot.draft(OWNER, ban);
    stop(&mut moot, [OWNER, MEG, YUL]);
    moot.members[ANN].is_steward = true;
    moot.restart_with_records(ANN);
    moot.wait(20);
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members });
    moot.wait(60);
    moot.command(XAN, Command::Send { channel: VAULT, body: Body::text("meanwhile") });
    moot.wait(3);
    assert!(moot.shown(XAN).contains(&"meanwhile"));
    stop(&mut moot, [ANN, XAN]);
    moot.forge(OWNER, ban);
    let epoch = moot.fold(XAN).epoch(VAULT.scope()).unwrap();
    withhold_keys(&mut moot, epoch);
    moot.restart_with_records(OWNER);
    moot.wait(60);
    Move::new(&mut moot).begin();
    // Yul lends the keys that he has, and goes before he has copied anything.
    let (_, list) = moot.fold(OWNER).edition(Field::Relays).unwrap();
    let loans = moot.address.control.address(Place::Loans(list, scope)).to_string();
    stop(&mut moot, [OWNER]);
    moot.restart_with_records(YUL);
    let has_lent = |_| {
        moot.wait(1);
        moot.relays.iter().flatten().any(|relay| relay.events().any(|json| json.contains(&loans)))
    };
    assert!((0..400).any(has_lent));
    stop(&mut moot, [YUL]);
    moot.restart_with_records(OWNER);
    assert_eq!(Move::new(&mut moot).retire(), []);
    assert_xan_reads_it(&mut moot, VAULT);
}

#[test]
fn what_nobody_has_attested_to_still_marks_its_page_once_the_community_has_shrunk() {
    let mut moot = talk_without_attesting(true);
    let leaving = crowd(&moot)[..300].to_vec();
    kick(&mut moot, leaving);
    moot.wait(60);
    assert_eq!(read_afresh(&mut moot), MARKED);
}

#[test]
fn a_page_is_still_marked_once_a_plain_member_has_refilled_every_relay() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let epoch = talk_with_no_other_staff_online(&mut moot);
        withhold_keys(&mut moot, epoch);
        moot.restart_with_records(OWNER);
        moot.wait(60);
        assert_eq!(read_afresh(&mut moot), MARKED);
        stop(&mut moot, [OWNER, YUL]);
        moot.restart_with_records(XAN);
        for relay in 0..3 {
            wipe(&mut moot, relay);
            moot.wait(120);
        }
        stop(&mut moot, [XAN]);
        assert_eq!(read_afresh(&mut moot), MARKED);
        give_keys(&mut moot);
        assert_eq!(read_afresh(&mut moot), whole("meanwhile"));
    }
}

/// Meg rotates, `author` posts as programs did before there were attestations, and Meg is banned.
fn post_bare(moot: &mut Moot, author: usize) -> EventId {
    let ban = Action::Ban { targets: vec![moot.key(MEG)], purge: false, reason: None };
    let ban = moot.draft(OWNER, ban);
    stop(moot, [OWNER, ANN, YUL]);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.post(author, "meanwhile", moot.now().unix_ms);
    moot.wait(2);
    assert_eq!(moot.shown(XAN), ["meanwhile"]);
    stop(moot, [MEG, XAN]);
    moot.forge(OWNER, ban);
    let epoch = moot.fold(XAN).epoch(Scope::Community).unwrap();
    withhold_keys(moot, epoch);
    epoch
}

fn assert_is_marked_and_holds_a_move(moot: &mut Moot) {
    assert_eq!(read_afresh(moot), MARKED);
    moot.restart_with_records(OWNER);
    moot.wait(60);
    assert!(Move::new(moot).begin().retire()[0].lacks_keys);
    assert_eq!(moot.members[OWNER].client.status().attesters, [moot.key(MEG)]);
}

#[test]
fn a_message_from_an_older_program_marks_its_page() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let epoch = post_bare(&mut moot, XAN);
        drop_keys(&mut moot, epoch);
        assert_is_marked_and_holds_a_move(&mut moot);
    }
}

#[test]
fn a_message_by_a_removed_rotator_marks_its_page() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let epoch = post_bare(&mut moot, MEG);
        drop_keys(&mut moot, epoch);
        assert_is_marked_and_holds_a_move(&mut moot);
    }
}

/// Meg's program is an older one too, so there is no attestation at all.
fn post_with_older_programs_alone(moot: &mut Moot) {
    let epoch = post_bare(moot, XAN);
    drop_envelopes_at(moot, Place::Attestations(epoch));
    drop_keys(moot, epoch);
}

/// A relay with a new store would push them to the owner again.
fn drop_keys(moot: &mut Moot, epoch: EventId) {
    let header = SignedHeader::of(moot.fold(XAN).event(epoch).unwrap()).unwrap().header;
    drop_envelopes_at(moot, Place::Piece(&header.top.unwrap().0));
}

#[test]
fn what_was_said_before_there_were_attestations_marks_its_page() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::older_than_attestations(3, feeds);
        post_with_older_programs_alone(&mut moot);
        assert_is_marked_and_holds_a_move(&mut moot);
    }
}

#[test]
fn in_a_community_older_than_attestations_an_acceptance_ends_the_doubt_about_a_made_up_rotation() {
    let mut moot = Moot::older_than_attestations(3, true);
    moot.post(XAN, "said", moot.now().unix_ms);
    let (made_up, again) = (made_up_rotation(&moot), made_up_rotation(&moot));
    moot.ban(OWNER, moot.key(MEG));
    moot.forge(MEG, made_up);
    assert_eq!(read_afresh(&mut moot), (vec!["said".into()], true));
    purge(&mut moot, MEG);
    assert_eq!(read_afresh(&mut moot), (vec!["said".into()], true));
    moot.order(OWNER, StaffCommand::switch_format());
    accept_all(&mut moot, OWNER);
    assert_eq!(read_afresh(&mut moot), whole("said"));

    // So it does about any that she makes up later.
    let made_up = Draft { at: moot.unix_s(), ..again };
    moot.forge(MEG, made_up);
    assert_eq!(read_afresh(&mut moot), whole("said"));
}

#[test]
fn an_older_programs_message_still_marks_its_page_once_its_rotator_is_purged() {
    let mut moot = Moot::older_than_attestations(3, true);
    post_with_older_programs_alone(&mut moot);
    moot.restart_with_records(OWNER);
    moot.wait(10);
    purge(&mut moot, MEG);
    assert_is_marked_and_holds_a_move(&mut moot);
}

#[test]
fn a_page_is_still_marked_once_a_copier_who_lacks_the_key_has_refilled_every_relay() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let epoch = talk_with_no_other_staff_online(&mut moot);
        withhold_keys(&mut moot, epoch);
        moot.restart_with_records(OWNER);
        moot.wait(60);
        // Her own attestation is copied with the log.
        purge(&mut moot, MEG);
        assert_eq!(read_afresh(&mut moot), MARKED);
        stop(&mut moot, [YUL]);
        wipe_each_relay(&mut moot, OWNER);
        assert_eq!(read_afresh(&mut moot), MARKED, "feeds: {feeds}");
    }
}
