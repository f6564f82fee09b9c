//! A rotation that nobody can open casts doubt only while a member who has not been purged says that it is real.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use folkmoot_client::{Command, Event, Outcome, Progress, StaffCommand};
use folkmoot_feeds::{Reply, ShortId};
use folkmoot_protocol::attestation::Attestation;
use folkmoot_protocol::control::{Action, Admission, Draft};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::SignedHeader;
use folkmoot_protocol::message::{Body, KeyRef, Sealing, epoch_ref};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::flooder::*;
use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::{Move, stop};
use crate::traffic::*;
use crate::whole_pages::{made_up_rotation, read_afresh, whole};

/// Has a member say that they hold the key of a rotation by Meg.
pub fn attest(moot: &mut Moot, member: usize, rotation: Draft) {
    let rotation = rotation.sign(&moot.secret_key(MEG)).unwrap();
    let attestation = Attestation::new(&moot.secret_key(member), (*rotation).clone());
    let tweak = moot.address.control.attestation_tweak(moot.key(member));
    let key = moot.secret_key(member).tweaked(&tweak).unwrap();
    moot.publish(member, |publisher, rng| {
        Publisher { key: &key, ..publisher }.attestation(attestation, rng)
    });
}

pub fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(2);
}

pub fn purge(moot: &mut Moot, member: usize) {
    let (targets, reason) = (vec![moot.key(member)], String::new());
    moot.order(OWNER, StaffCommand::Ban { targets, purge: true, reason });
    moot.wait(60);
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MadeUp {
    Void,
    Counting,
    WithoutItsPast,
}

pub const ALL_KINDS: [MadeUp; 3] = [MadeUp::Void, MadeUp::Counting, MadeUp::WithoutItsPast];

/// Xan speaks. Meg makes up a rotation, and is banned.
pub fn with_a_made_up_rotation(relays: usize, feeds: bool, kind: MadeUp) -> (Moot, Draft) {
    let mut moot = Moot::on(relays, feeds);
    say(&mut moot, XAN, "said");
    let mut draft = made_up_rotation(&moot);
    if kind == MadeUp::WithoutItsPast {
        draft.parents = vec![EventId([9; 32])];
    }
    if kind != MadeUp::Void {
        moot.forge(MEG, draft.clone());
        moot.wait(30);
    }
    moot.ban(OWNER, moot.key(MEG));
    moot.forge(MEG, draft.clone());
    moot.wait(60);
    (moot, draft)
}

#[test]
fn no_kind_of_made_up_rotation_marks_a_page_or_holds_a_move() {
    for (kind, feeds) in
        ALL_KINDS.into_iter().flat_map(|kind| BOTH_KINDS.map(|feeds| (kind, feeds)))
    {
        let (mut moot, draft) = with_a_made_up_rotation(3, feeds, kind);
        assert_eq!(read_afresh(&mut moot), whole("said"), "{kind:?}");
        attest(&mut moot, MEG, draft);
        purge(&mut moot, MEG);
        assert_eq!(read_afresh(&mut moot), whole("said"), "{kind:?}");
        assert_eq!(Move::new(&mut moot).begin().retire(), [], "{kind:?}");
        assert_eq!(read_afresh(&mut moot), whole("said"), "{kind:?}");
    }
}

#[test]
fn a_made_up_rotation_that_nobody_attests_to_holds_no_move() {
    for (kind, feeds) in
        ALL_KINDS.into_iter().flat_map(|kind| BOTH_KINDS.map(|feeds| (kind, feeds)))
    {
        let (mut moot, _) = with_a_made_up_rotation(3, feeds, kind);
        assert_eq!(Move::new(&mut moot).begin().retire(), [], "{kind:?}");
        assert_eq!(read_afresh(&mut moot), whole("said"), "{kind:?}");
    }
}

/// A reader sees the same when she has really spoken under it, and its keys are lost.
#[test]
fn a_banned_rotators_false_attestation_marks_no_page() {
    let (mut moot, draft) = with_a_made_up_rotation(3, true, MadeUp::Void);
    attest(&mut moot, MEG, draft);
    let (shown, is_marked) = read_afresh(&mut moot);
    assert_eq!(shown, ["said"]);
    known_bug("false-attestation-marks-pages", !is_marked);
}

#[test]
fn a_false_attestation_counts_only_until_its_member_is_purged() {
    for kind in ALL_KINDS {
        let (mut moot, draft) = with_a_made_up_rotation(3, true, kind);
        attest(&mut moot, XAN, draft);
        assert!(read_afresh(&mut moot).1, "{kind:?}");
        assert!(Move::new(&mut moot).begin().retire()[0].lacks_keys, "{kind:?}");
        assert_eq!(moot.members[OWNER].client.status().attesters, [moot.key(XAN)]);
        moot.ban(OWNER, moot.key(XAN));
        purge(&mut moot, XAN);
        assert!(!read_afresh(&mut moot).1, "{kind:?}");
        assert_eq!(Move::new(&mut moot).retire(), [], "{kind:?}");
    }
}

#[test]
fn the_word_of_a_member_who_has_left_still_counts() {
    let (mut moot, draft) = with_a_made_up_rotation(3, true, MadeUp::Void);
    attest(&mut moot, XAN, draft);
    moot.command(XAN, Command::Leave);
    moot.wait(60);
    assert!(!moot.fold(OWNER).is_member(Scope::Community, moot.key(XAN)));
    assert!(read_afresh(&mut moot).1);
}

pub fn flood(moot: &mut Moot, place: Place<'_>) {
    let address = moot.address.control.address(place);
    let flooder = Flooder::at(moot, vec![address], None);
    let date = moot.unix_s();
    (0..500).for_each(|number| flooder.strike_as_of(moot, date + 1 + number / 50));
    moot.wait(20);
}

#[test]
fn junk_neither_hides_an_attestation_nor_passes_for_one() {
    for (is_attested, feeds) in
        [false, true].into_iter().flat_map(|is| BOTH_KINDS.map(|feeds| (is, feeds)))
    {
        let (mut moot, draft) = with_a_made_up_rotation(8, feeds, MadeUp::Void);
        if is_attested {
            attest(&mut moot, XAN, draft.clone());
        }
        let id = draft.sign(&moot.secret_key(MEG)).unwrap().id();
        flood(&mut moot, Place::Attestations(id));
        assert_eq!(read_afresh(&mut moot), (vec!["said".into()], is_attested));
    }
}

#[test]
fn an_epoch_is_not_taken_for_unused_while_three_relays_have_not_said_so() {
    for silent in [2, 3] {
        let (mut moot, draft) = with_a_made_up_rotation(8, true, MadeUp::Void);
        let id = draft.sign(&moot.secret_key(MEG)).unwrap().id();
        let address = moot.address.control.address(Place::Attestations(id));
        let lies = withhold(&mut moot, move |p| p.relay < silent && p.cause.reads(address));
        assert_eq!(read_afresh(&mut moot).1, silent == 3);
        lies.assert_told();
    }
}

/// Meg writes junk in #general that claims to be sealed under her rotation.
fn name_in_an_envelope(moot: &mut Moot, draft: Draft) {
    let (me, sent_ms) = (moot.secret_key(MEG), moot.now().unix_ms);
    let epoch = draft.sign(&me).unwrap().id();
    let (content, _, destination) = moot.seal(MEG, "", sent_ms);
    let key = KeyRef { community: epoch_ref(epoch), channel: None };
    let sealed = Sealing { content: content.clone(), sent_ms, head: epoch }.seal(
        &me,
        me.public(),
        moot.address.community,
        &moot.address.control,
        (key, &me.secret()),
        &mut moot.rng,
    );
    moot.publish(MEG, |publisher, _| publisher.message(&content, &sealed, &destination));
}

#[test]
fn an_envelope_that_only_names_a_made_up_rotation_marks_no_page() {
    for kind in ALL_KINDS {
        let (mut moot, draft) = with_a_made_up_rotation(3, true, kind);
        name_in_an_envelope(&mut moot, draft);
        assert_eq!(read_afresh(&mut moot), whole("said"), "{kind:?}");
    }
}

/// Meg rotates and Xan speaks, with no other staff online. Meg is then banned by an owner who has seen none of that.
pub fn talk_with_no_other_staff_online(moot: &mut Moot) -> EventId {
    let ban = Action::Ban { targets: vec![moot.key(MEG)], purge: false, reason: None };
    let ban = moot.draft(OWNER, ban);
    stop(moot, [OWNER, ANN, YUL]);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    say(moot, XAN, "meanwhile");
    assert_eq!(moot.shown(XAN), ["meanwhile"]);
    stop(moot, [MEG, XAN]);
    moot.forge(OWNER, ban);
    moot.fold(XAN).epoch(Scope::Community).unwrap()
}

/// Admits so many accounts that not every sender attests to every epoch.
pub fn grow(moot: &mut Moot) {
    for _ in 0..3 {
        let keys = BTreeSet::from_iter((0..400).map(|_| SecretKey::random(&mut moot.rng).public()));
        let members = keys.into_iter().map(|member| Admission::new(member, None)).collect();
        let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
        moot.forge(OWNER, moot.draft(OWNER, admit));
        moot.wait(2);
    }
    moot.wait(60);
}

#[test]
fn a_senders_attestation_marks_the_page_and_holds_a_move_while_the_keys_are_withheld() {
    for is_large in [false, true] {
        let mut moot = Moot::on(3, true);
        if is_large {
            grow(&mut moot);
        }
        let epoch = talk_with_no_other_staff_online(&mut moot);
        let header = SignedHeader::of(moot.fold(XAN).event(epoch).unwrap()).unwrap().header;
        let top = moot.address.control.piece_address(header.top.unwrap());
        let lies = withhold(&mut moot, move |p| {
            p.cause.reads(top) && p.frame.offers_events()
                || crate::traffic::priority(p.cause) != Some(folkmoot_feeds::Priority::Refill)
                    && p.envelope().is_some_and(|it| it.addresses.contains(&top.into()))
        });
        assert_eq!(read_afresh(&mut moot), (vec![], true));
        moot.restart_with_records(OWNER);
        moot.wait(60);
        assert!(Move::new(&mut moot).begin().retire()[0].lacks_keys);
        lies.assert_told();
    }
}

#[test]
fn a_deleted_rotation_is_found_in_a_senders_attestation_under_junk() {
    let mut moot = Moot::on(8, false);
    talk_with_no_other_staff_online(&mut moot);
    let meg = moot.key(MEG);
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(meg));
    flood(&mut moot, Place::Rotator(meg));
    assert_eq!(read_afresh(&mut moot), (vec![], true));
}

/// How many envelopes a relay has in which Xan attests to Meg's rotations as a plain member.
pub fn attestations_by_xan(moot: &Moot) -> usize {
    let tweak = moot.address.control.attestation_tweak(moot.key(XAN));
    let key = moot.key(XAN).tweaked(&tweak).unwrap().to_string();
    moot.relays[0].as_ref().unwrap().events().filter(|json| json.contains(&key)).count()
}

#[test]
fn a_member_attests_once_to_an_epoch_that_is_not_the_owners_and_only_to_send() {
    let mut moot = Moot::on(3, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    say(&mut moot, XAN, "one");
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    assert_eq!(attestations_by_xan(&moot), 0);
    say(&mut moot, XAN, "two");
    moot.restart_with_records(XAN);
    moot.wait(5);
    say(&mut moot, XAN, "three");
    assert_eq!((moot.shown(ANN).len(), attestations_by_xan(&moot)), (3, 1));
}

#[test]
fn a_message_is_not_saved_before_its_attestation_is() {
    let mut moot = Moot::on(3, true);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    // The attestation goes first, and its acknowledgements are the first to come.
    let mut acknowledged = BTreeSet::new();
    moot.tamper = Box::new(move |p| {
        let is_lost = p.member == XAN && p.frame.is_ok() && acknowledged.insert(p.relay);
        Vec::from_iter((!is_lost).then_some(p.frame))
    });
    let is_saved = |moot: &Moot| {
        let mut events = moot.members[XAN].events.iter();
        events.any(|event| matches!(event, Event::Outbox { progress: Progress::Saved { .. }, .. }))
    };
    say(&mut moot, XAN, "said");
    assert_eq!((moot.shown(ANN), is_saved(&moot)), (vec!["said"], false));
    moot.wait(120);
    assert!(is_saved(&moot));
}

/// What Yul reads once this member of staff has been banned, and has then buried their rotations in junk.
fn read_past_junk_by(member: usize) -> (Moot, (Vec<String>, bool)) {
    let mut moot = Moot::on(3, true);
    say(&mut moot, XAN, "said");
    moot.order(member, StaffCommand::Rotate(Scope::Community));
    moot.ban(OWNER, moot.key(member));
    bury_rotations(&mut moot, member);
    let read = read_afresh(&mut moot);
    (moot, read)
}

pub fn bury_rotations(moot: &mut Moot, member: usize) {
    let address = moot.address.control.address(Place::Rotations);
    let flooder =
        Flooder { key: moot.secret_key(member), ..Flooder::at(moot, vec![address], None) };
    for _ in 0..50 {
        (0..40).for_each(|_| flooder.strike(moot));
        moot.wait(1);
    }
}

#[test]
fn a_former_moderators_junk_marks_no_page_and_holds_no_move() {
    let (mut moot, read) = read_past_junk_by(MEG);
    assert_eq!(read, whole("said"));
    moot.restart_with_records(OWNER);
    moot.wait(10);
    assert_eq!(Move::new(&mut moot).begin().retire(), []);
}

/// It could hide her void grant to someone who rotated.
#[test]
fn a_former_admins_junk_marks_no_page() {
    assert_eq!(read_past_junk_by(ANN).1, whole("said"));
}

/// There an envelope may be the only sign of a real message.
#[test]
fn an_envelope_that_only_names_a_made_up_rotation_marks_no_page_of_a_large_community() {
    let (mut moot, draft) = with_a_made_up_rotation(3, true, MadeUp::Void);
    grow(&mut moot);
    assert_eq!(read_afresh(&mut moot), whole("said"));
    name_in_an_envelope(&mut moot, draft);
    known_bug("former-staff-junk-marks-pages", read_afresh(&mut moot) == whole("said"));
}

#[test]
fn one_members_attestations_do_not_bury_a_deleted_rotation_nor_mark_a_whole_page() {
    for is_deleted in [true, false] {
        let mut moot = Moot::on(8, false);
        talk_with_no_other_staff_online(&mut moot);
        let meg = moot.key(MEG);
        moot.relays
            .iter_mut()
            .flatten()
            .filter(|_| is_deleted)
            .for_each(|relay| relay.delete_by(meg));
        let like = Draft { under: Some(EventId([1; 32])), ..made_up_rotation(&moot) };
        for at in 0..1_200 {
            moot.wait(u64::from(at % 50 == 0));
            attest(&mut moot, ANN, Draft { at, ..like.clone() });
        }
        let expected = if is_deleted { (vec![], true) } else { whole("meanwhile") };
        assert_eq!(read_afresh(&mut moot), expected);
    }
}

#[test]
fn a_stranger_cannot_bury_a_deleted_rotation_under_a_members_older_attestations() {
    let mut moot = Moot::on(8, false);
    let mut older = Vec::new();
    for _ in 0..10 {
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        let rotation = (**moot.fold(OWNER).event(moot.epoch()).unwrap().as_ref()).clone();
        older.push(Attestation::new(&moot.secret_key(XAN), rotation));
    }
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    talk_with_no_other_staff_online(&mut moot);
    let meg = moot.key(MEG);
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(meg));
    moot.wait(5);
    let key = SecretKey::random(&mut moot.rng);
    for attestation in older.iter().cycle().take(40) {
        moot.publish(XAN, |publisher, rng| {
            Publisher { key: &key, ..publisher }.attestation(attestation.clone(), rng)
        });
    }
    assert_eq!(read_afresh(&mut moot), (vec![], true));
}

#[test]
fn sitting_staff_cannot_hide_a_rotation_that_nothing_cites_by_deleting_it() {
    let mut moot = Moot::on(8, false);
    stop(&mut moot, [OWNER, ANN, YUL]);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    say(&mut moot, XAN, "meanwhile");
    stop(&mut moot, [MEG, XAN]);
    let meg = moot.key(MEG);
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(meg));
    assert_eq!(read_afresh(&mut moot), (vec![], true));
}

/// As in seed 6063 of the check under load.
#[test]
fn one_liar_that_drips_ids_does_not_make_a_page_doubt_a_former_moderator() {
    let mut moot = Moot::on(8, true);
    say(&mut moot, XAN, "said");
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(60);
    let (meg, unended) = (moot.key(MEG).into(), Rc::new(RefCell::new(Vec::new())));
    let open = unended.clone();
    moot.tamper = Box::new(move |p| {
        let is_of_meg = p.cause.filter().is_some_and(|filter| filter.authors.iter().eq([&meg]));
        if (p.member, p.relay) == (YUL, 0) && is_of_meg && p.frame.is_end() {
            open.borrow_mut().extend(p.frame.number());
            return Vec::new();
        }
        Vec::from_iter((p.relay != 0 || !p.cause.is_fetch()).then_some(p.frame))
    });
    moot.restart_with_records(YUL);
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    for _ in 0..300 {
        (0..TICKS_A_SECOND / 5).for_each(|_| moot.tick());
        for number in unended.borrow().clone() {
            let ids = vec![ShortId(crypto::random(&mut moot.rng))];
            moot.inject(0, YUL, Reply::Ids { number, ids });
        }
    }
    let doubt = moot.members[YUL].events.iter().find_map(|event| match event {
        Event::Finished { result: Ok(Outcome::History { unknown_address, .. }), .. } => {
            Some(*unknown_address)
        }
        _ => None,
    });
    assert!(!unended.borrow().is_empty(), "the lie matched nothing");
    assert_eq!((moot.shown(YUL), doubt), (vec!["said"], Some(false)));
}

/// Meg has her void rotation deleted, and so many members then attest to others that she makes up. Gives what Yul reads.
fn read_past_accomplices(count: usize) -> (Vec<String>, bool) {
    let mut moot = Moot::on(8, false);
    let invite = moot.invite();
    let accomplices = Vec::from_iter((0..count).map(|_| moot.arrive(&invite)));
    moot.wait(30);
    assert!(accomplices.iter().all(|&a| moot.fold(OWNER).is_member(Scope::Community, moot.key(a))));
    stop(&mut moot, accomplices.clone());
    talk_with_no_other_staff_online(&mut moot);
    let meg = moot.key(MEG);
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(meg));
    // She signs these under no grant, so they cast no doubt of their own.
    let like = Draft { under: Some(EventId([1; 32])), ..made_up_rotation(&moot) };
    for at in 0..3 {
        moot.wait(1);
        accomplices.iter().for_each(|&each| attest(&mut moot, each, Draft { at, ..like.clone() }));
    }
    read_afresh(&mut moot)
}

#[test]
fn sixteen_accomplices_cannot_bury_a_deleted_rotation() {
    assert_eq!(read_past_accomplices(15), (vec![], true));
    assert_eq!(read_past_accomplices(16), (vec![], true));
}

/// They share a second and a bucket, so a relay without feeds cannot list them all.
#[test]
fn a_second_that_former_staff_have_overfilled_marks_a_page_only_if_it_hides_a_used_rotation() {
    for is_used in [false, true] {
        let mut moot = Moot::on(3, false);
        say(&mut moot, XAN, "said");
        let draft = made_up_rotation(&moot);
        moot.ban(OWNER, moot.key(MEG));
        moot.wait(60);
        if is_used {
            attest(&mut moot, XAN, draft);
        }
        let (key, date) = (moot.secret_key(MEG), moot.unix_s());
        let at = [moot.address.control.address(Place::Rotations)];
        let junk = (0_u32..).map(|n| Envelope::new(&key, KIND, date, &at, &n.to_be_bytes()));
        for envelope in junk.filter(|each| each.compact().bucket == 0).take(21) {
            (0..3).for_each(|relay| moot.publish_to(relay, &envelope.frame));
        }
        moot.boast = Box::new(|_, info| info.features.max_limit = Some(20));
        assert_eq!(read_afresh(&mut moot), (vec!["said".into()], is_used));
    }
}
