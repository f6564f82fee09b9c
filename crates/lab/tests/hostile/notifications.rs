//! A device whose app is closed hears of what concerns it, and of nothing else. Yul is the one who sleeps.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_client::{
    Command, InviteTerms, Outcome, Setting, StaffCommand, Succession, Theft, Wants,
};
use folkmoot_feeds::push::{Body as Signalled, DIRECT, Gate, Peal, Ring, Signal, Sounding, Stamp};
use folkmoot_protocol::bells::{Cause, Note, Ringer};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::direct::Stance;
use folkmoot_protocol::ids::{MessageId, Scope};
use folkmoot_protocol::message::{Body, PostParts};
use folkmoot_protocol::roles::Crowd;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, Envelope};
use folkmoot_relay::Watches;
use folkmoot_session::api::Subject;

use crate::direct::{conversation, decide, dm};
use crate::filters::{SCAM, block_the_scam};
use crate::member_roles::{audited, channel, give, refusal, role};
use crate::moot::*;
use crate::moves::{Move, NEW, OLD, stop};
use crate::phones::{DELAYS_S, Town};
use crate::successions::{last_entry, outsider, paper, try_to_succeed};

const WATCHERS: [usize; 4] = [0, 1, 2, 3];
const NOTHING: [&str; 0] = [];
const BY_MEG: [&str; 1] = ["m2 mentioned you in #general"];

/// Gives Yul's phone.
fn with_yul_asleep(moot: Moot, wants: &Wants) -> (Town, usize) {
    let mut town = Town::new(moot);
    let relays = &WATCHERS[..town.moot.relays.len().min(4)];
    let phone = town.watch(YUL, relays, wants);
    stop(&mut town.moot, [YUL]);
    (town, phone)
}

fn asleep() -> (Town, usize) {
    with_yul_asleep(audited(8, true), &Wants::default())
}

fn mention_yul(town: &mut Town, author: usize) {
    town.mention(author, town.moot.general(), &[town.moot.key(YUL)]);
}

fn newest_write_key(town: &Town, member: usize) -> SecretKey {
    let view = town.moot.members[member].client.view();
    let mut epochs = view.authority().rotations(Scope::Community).rev();
    epochs.find_map(|it| view.keyring().text_key(it.event.id())).unwrap().write_key()
}

/// Gives every watcher what no honest client would.
fn force(town: &mut Town, write_key: Option<&SecretKey>, signer: &SecretKey, body: Signalled) {
    let (to, content) = town.moot.address.control.signal(body);
    let envelope =
        Envelope::under(write_key, signer, EPHEMERAL_KIND, town.moot.unix_s(), &to, &content);
    WATCHERS.into_iter().for_each(|relay| _ = town.signal(relay, envelope.compact()));
    town.tick();
}

/// For a post that was never made. `make` is given the ringer of `who`, under the newest write key that `keys_of` has.
fn force_ring(
    town: &mut Town,
    (keys_of, who): (usize, &SecretKey),
    cause: Cause,
    make: impl FnOnce(&mut Town, &Ringer, &Note) -> Peal,
) {
    let ringer = Ringer::new(who, &town.moot.address.control).unwrap();
    let (channel, post) = (town.moot.general(), MessageId(crypto::random(&mut town.moot.rng)));
    let note = Note { cause, channel, post, at_ms: town.moot.now().unix_ms, thread: None };
    let peals = vec![make(town, &ringer, &note)];
    let topic = folkmoot_feeds::Address([1; 16]);
    let ring = Ring { stamp: Stamp::default(), topic, herald: None, peals };
    force(town, Some(&newest_write_key(town, keys_of)), &ringer.key, Signalled::Ring(ring));
}

fn for_yul(town: &mut Town, ringer: &Ringer, note: &Note) -> Peal {
    ringer.peal_for(town.moot.key(YUL), note, &mut town.moot.rng).unwrap()
}

fn for_all(town: &mut Town, ringer: &Ringer, note: &Note) -> Peal {
    let (_, belfry) = &town.moot.members[OWNER].client.push_opener().belfries[0];
    belfry.peal(ringer, note, &mut town.moot.rng).unwrap()
}

fn force_mention(town: &mut Town, member: usize) {
    let who = town.moot.secret_key(member);
    force_ring(town, (member, &who), Cause::Mention, for_yul);
}

fn rotate(town: &mut Town, by: usize) {
    town.moot.command(by, Command::Staff(StaffCommand::Rotate(Scope::Community)));
    town.wait(1);
}

fn ban(town: &mut Town, member: usize) {
    town.moot.ban(OWNER, town.moot.key(member));
    town.wait(20);
}

#[test]
fn a_mention_comes_once_and_at_once_also_after_200_rotations() {
    let (mut town, phone) = with_yul_asleep(Moot::on(4, true), &Wants::default());
    stop(&mut town.moot, [ANN, XAN]);
    for rotations in [0, 200] {
        (0..rotations).for_each(|_| rotate(&mut town, OWNER));
        assert!(town.moot.fold(OWNER).rotations(Scope::Community).count() > rotations);
        let (sent, pushes) = (town.moot.now().elapsed, town.phones[phone].pushes);
        mention_yul(&mut town, MEG);
        town.wait(60);
        let [(at, notice)] = &town.phones[phone].notices[..] else { panic!("not one notice") };
        assert!(notice.sounds && *at < sent + Duration::from_secs(1));
        let Some(Subject::Post { channel, post, .. }) = notice.subject else { panic!() };
        let own = town.moot.members[MEG].events.iter().rev().find_map(|event| match event {
            folkmoot_client::Event::Message(it) => Some((it.message.id, it.at_ms)),
            _ => None,
        });
        assert_eq!((channel.0, Some((post.id.0, post.at))), (town.moot.general(), own));
        assert_eq!(
            (town.titles(phone), town.phones[phone].pushes),
            (vec![BY_MEG[0].into()], pushes + 1)
        );
    }
}

#[test]
fn each_watcher_that_is_silent_down_or_wiped_costs_only_its_turn() {
    let (mut town, phone) = asleep();
    for (bad, author) in [(0, MEG), (1, ANN), (2, XAN)] {
        match bad {
            0 => town.silent.push(0),
            1 => _ = town.moot.stop_relay(1),
            _ => town.watches[2] = Watches::default(),
        }
        rotate(&mut town, OWNER);
        town.wait(5);
        let sent = town.moot.now().elapsed;
        mention_yul(&mut town, author);
        town.wait(60);
        let waits = town.phones[phone].notices.drain(..).map(|(at, _)| (at - sent).as_secs());
        assert_eq!(Vec::from_iter(waits), [DELAYS_S[bad + 1]]);
    }
}

#[test]
fn nothing_is_sent_while_nobody_watches_and_little_for_a_busy_channel() {
    let mut town = Town::new(audited(3, true));
    mention_yul(&mut town, MEG);
    rotate(&mut town, OWNER);
    town.wait(40);
    assert!(town.signals.is_empty());

    let general = town.moot.general();
    let phone = town.watch(YUL, &[0], &Wants { chosen: vec![general], ..Wants::default() });
    for number in 0..300 {
        let (author, body) = ([ANN, MEG, XAN][number % 3], Body::text("chat"));
        town.moot.command(author, Command::Send { channel: general, body });
        (0..5).for_each(|_| town.tick());
    }
    assert!((3..=4).contains(&town.rings().count()), "{}", town.rings().count());
    assert!(town.signals.iter().all(|(relay, _)| *relay == 0));
    assert_eq!(town.phones[phone].notices.iter().filter(|it| it.1.sounds).count(), 1);
    assert_eq!(town.titles(phone), ["New messages in #general"; 3]);

    // The relay is watched for another community's sake.
    town.watches[0] = Watches::default();
    let before = town.rings().count();
    (0..3).for_each(|_| mention_yul(&mut town, MEG));
    assert_eq!(town.rings().count(), before + 1);
}

#[test]
fn the_banned_ring_nobody_whoever_rotated_and_however_often_the_herald_has_changed() {
    let (mut town, phone) = asleep();
    force_mention(&mut town, XAN);
    assert_eq!(town.titles(phone), ["m3 mentioned you in #general"]);
    ban(&mut town, XAN);
    force_mention(&mut town, XAN);

    // Meg holds the herald until she is banned. What she then signs with it counts for nothing.
    let view = town.moot.members[MEG].client.view();
    let request_key = view.keyring().request_key(view.authority().request_key().unwrap()).unwrap();
    let herald = town.moot.address.control.herald_secret(request_key).unwrap();
    let gate = |town: &Town| {
        let (write_key, previous) = (newest_write_key(town, MEG).public().into(), None);
        Signalled::Gate(Gate {
            version: u64::MAX,
            write_key,
            previous,
            invites: vec![],
            earlier: vec![],
        })
    };
    for is_banned in [false, true] {
        let gate = gate(&town);
        force(&mut town, None, &herald, gate);
        if !is_banned {
            ban(&mut town, MEG);
        }
    }
    force_mention(&mut town, MEG);
    ban(&mut town, ANN);
    force_mention(&mut town, ANN);
    // A replayed gate opens nothing either.
    for (relay, envelope) in town.signals.clone() {
        town.signal(relay, &envelope);
    }
    [XAN, MEG, ANN].into_iter().for_each(|member| force_mention(&mut town, member));
    town.wait(60);
    assert_eq!((town.titles(phone).len(), town.phones[phone].pushes), (0, 1));
    mention_yul(&mut town, OWNER);
    assert_eq!(town.titles(phone), ["m0 mentioned you in #general"]);
}

#[test]
fn watchers_follow_the_winner_among_rival_rotations_whichever_they_hear_of_first() {
    let (mut town, phone) = asleep();
    [OWNER, ANN].into_iter().for_each(|by| mention_yul(&mut town, by));
    town.titles(phone);
    town.signals.clear();
    for by in [ANN, OWNER] {
        town.moot.command(by, Command::Staff(StaffCommand::Rotate(Scope::Community)));
    }
    town.wait(1);
    let gates = town.signals.iter().filter_map(|(_, it)| match Signal::of(it)?.body {
        Signalled::Gate(gate) => Some(gate),
        _ => None,
    });
    let winner = newest_write_key(&town, MEG).public().into();
    let (right, wrong): (Vec<_>, Vec<_>) = gates.partition(|gate| gate.write_key == winner);
    let [right, wrong] = [right, wrong].map(|gates| gates.iter().map(|it| it.version).max());
    assert!(right > wrong && wrong.is_some(), "{right:?} {wrong:?}");
    mention_yul(&mut town, MEG);
    assert_eq!(town.titles(phone), BY_MEG);
}

#[test]
fn a_watcher_that_was_down_for_a_rotation_is_told_of_it() {
    let (mut town, phone) = asleep();
    mention_yul(&mut town, OWNER);
    let relay = town.moot.stop_relay(0);
    ban(&mut town, XAN);
    town.wait(60);
    town.moot.relays[0] = relay;
    town.wait(120);
    town.titles(phone);
    force_mention(&mut town, XAN);
    mention_yul(&mut town, MEG);
    assert_eq!(town.titles(phone), BY_MEG);
}

#[test]
fn watches_outlast_a_theft_an_undone_ban_and_a_change_of_owner() {
    let (mut town, phone) = asleep();
    let last_good = last_entry(&town.moot).unwrap();
    ban(&mut town, MEG);
    (0..3).for_each(|_| rotate(&mut town, OWNER));
    let theft = Some(Theft { last_good, bans: Vec::new() });
    let succession = Succession { paper: paper(&town.moot), heir: town.moot.key(ANN), theft };
    town.moot.members[ANN].client.set_steward(true);
    try_to_succeed(&mut town.moot, ANN, succession).unwrap();
    town.wait(60);
    force_mention(&mut town, OWNER);
    mention_yul(&mut town, MEG);
    town.wait(10);
    assert_eq!(town.titles(phone), BY_MEG);
}

#[test]
fn so_they_do_if_the_thief_changed_the_request_key_and_no_staff_who_got_it_are_online() {
    let (mut town, phone) = asleep();
    let last_good = last_entry(&town.moot).unwrap();
    ban(&mut town, MEG);
    assert_eq!(town.moot.fold(OWNER).renewals().count(), 1);
    stop(&mut town.moot, [ANN, MEG]);
    let (heir, theft) = (outsider(&mut town.moot), Some(Theft { last_good, bans: Vec::new() }));
    let succession = Succession { paper: paper(&town.moot), heir: town.moot.key(heir), theft };
    try_to_succeed(&mut town.moot, heir, succession).unwrap();
    town.wait(60);
    mention_yul(&mut town, XAN);
    town.wait(10);
    assert_eq!(town.titles(phone), ["m3 mentioned you in #general"]);
}

#[test]
fn after_a_move_the_new_relays_notify_once_the_app_has_been_open() {
    let mut town = Town::new(Moot::on(OLD.end, true));
    town.watch(YUL, &[0], &Wants::default());
    mention_yul(&mut town, MEG);
    Move::new(&mut town.moot).in_full();
    town.wait(30);
    let phone = town.watch(YUL, &[NEW.start], &Wants::default());
    stop(&mut town.moot, [YUL]);
    rotate(&mut town, OWNER);
    mention_yul(&mut town, MEG);
    assert_eq!(town.titles(phone), BY_MEG);
}

#[test]
fn no_member_sounds_a_phone_more_than_three_times_in_a_night() {
    let mut moot = audited(4, true);
    let (crew, general) = (role(&mut moot, "Crew", false), moot.general());
    give(&mut moot, ANN, crew, &[YUL]);
    let (mut town, phone) =
        with_yul_asleep(moot, &Wants { chosen: vec![general], ..<_>::default() });
    let xan = town.moot.secret_key(XAN);
    for round in 0..100 {
        force_mention(&mut town, XAN);
        let made_up = SecretKey::random(&mut town.moot.rng);
        force_ring(&mut town, (XAN, &made_up), Cause::Mention, for_yul);
        force_ring(&mut town, (XAN, &made_up), Cause::Mention, |town, ringer, note| Peal {
            note: vec![round; 100],
            ..for_yul(town, ringer, note)
        });
        let crowds = [Cause::Role(Crowd::Holders(crew).key()), Cause::Call(Crowd::Everyone.key())];
        for cause in crowds.into_iter().chain([Cause::Channel]) {
            force_ring(&mut town, (XAN, &xan), cause, for_all);
        }
        town.wait(3);
    }
    let notices = Vec::from_iter(town.phones[phone].notices.iter().map(|(_, notice)| notice));
    assert!((1..=3).contains(&notices.iter().filter(|it| it.sounds).count()));
    assert!(BTreeSet::from_iter(notices.iter().map(|it| &it.tag)).len() <= 3);
    assert!(notices.iter().all(|it| !it.title.starts_with("Everyone")));
    assert!(town.phones[phone].pushes < 25 && town.phones[phone].cut_off.is_empty());
}

#[test]
fn a_filtered_post_rings_nobody() {
    let (mut town, phone) = asleep();
    block_the_scam(&mut town.moot);
    let (channel, mentions) = (town.moot.general(), vec![town.moot.key(YUL)]);
    let body = Body::Post { text: SCAM.into(), reply_to: None, mentions };
    refusal(&mut town.moot, XAN, Command::Send { channel, body });
    town.wait(60);
    assert_eq!((town.rings().count(), town.phones[phone].pushes), (0, 0));
}

#[test]
fn a_flood_of_mentions_leaves_room_for_others_and_an_answer_from_another_device_starts_afresh() {
    let mut moot = audited(4, true);
    let desktop = moot.second_device(YUL);
    moot.wait(10);
    let (mut town, phone) = with_yul_asleep(moot, &Wants::default());
    (0..20).for_each(|_| mention_yul(&mut town, XAN));
    town.wait(60);
    mention_yul(&mut town, MEG);
    let sounds = |town: &mut Town| {
        Vec::from_iter(town.phones[phone].notices.drain(..).map(|it| it.1.sounds))
    };
    assert_eq!(sounds(&mut town), [true, true, false, true]);

    town.mention(desktop, town.moot.general(), &[town.moot.key(XAN)]);
    mention_yul(&mut town, XAN);
    assert_eq!(sounds(&mut town), [true]);
}

#[test]
fn a_lying_watcher_makes_no_sound_and_is_cut_off() {
    let (mut town, phone) = asleep();
    mention_yul(&mut town, MEG);
    let ring = town.rings().next().unwrap().clone();
    let Signalled::Ring(Ring { peals, .. }) = folkmoot_feeds::push::Signal::of(&ring).unwrap().body
    else {
        unreachable!()
    };
    town.titles(phone);
    // The first is a replay, and the second is for a channel that Yul has not chosen.
    let real = peals.into_iter().map(|peal| Sounding { ringer: ring.author, peal });
    let payloads = real.map(|it| it.to_payload([0; 16], Stamp { second: u64::MAX, tag: [0; 16] }));
    for payload in Vec::from_iter(payloads.chain([vec![7; 200], vec![]])).iter().cycle().take(70) {
        town.push(phone, 0, payload);
    }
    assert_eq!(town.titles(phone), NOTHING);
    assert_eq!(BTreeSet::from_iter(&town.phones[phone].cut_off), [&0].into());
}

#[test]
fn a_muted_channel_is_silent_even_if_its_ring_names_another() {
    let moot = audited(4, true);
    let wants =
        Wants { muted: vec![moot.general()], chosen: vec![moot.general()], threads: vec![] };
    let (mut town, phone) = with_yul_asleep(moot, &wants);
    town.mention(MEG, town.moot.general(), &[town.moot.key(YUL), Crowd::Everyone.key()]);
    town.wait(60);
    assert_eq!(town.phones[phone].pushes, 0);
    force_mention(&mut town, XAN);
    assert_eq!((town.titles(phone).len(), town.phones[phone].pushes), (0, 1));
}

#[test]
fn everyone_roles_and_private_channels_notify_those_in_them_on_each_device() {
    let mut moot = audited(3, true);
    let (crew, general) = (role(&mut moot, "Crew", false), moot.general());
    let deck = channel(&mut moot, "deck", crew);
    give(&mut moot, ANN, crew, &[ANN, MEG, YUL]);
    let tablet = moot.second_device(YUL);
    moot.wait(20);
    let (mut town, wants) = (Town::new(moot), Wants { chosen: vec![deck], ..Wants::default() });
    let phones = [YUL, tablet, XAN, MEG].map(|member| town.watch(member, &[0, 1], &wants));
    let mut heard = |channel, mentions: &[_]| {
        town.moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        town.moot.order(ANN, StaffCommand::Rotate(crew.scope()));
        town.wait(10);
        town.mention(MEG, channel, mentions);
        town.wait(10);
        let [yul, tablet, xan, meg] = phones.map(|phone| town.titles(phone).join(", "));
        assert_eq!((&yul, meg), (&tablet, String::new()));
        [yul, xan]
    };
    let (everyone, holders) = (Crowd::Everyone.key(), Crowd::Holders(crew).key());
    assert_eq!(heard(general, &[everyone]), ["Everyone was mentioned in #general"; 2]);
    assert_eq!(heard(general, &[holders]), ["One of your roles was mentioned in #general", ""]);
    assert_eq!(heard(deck, &[everyone]), ["Everyone was mentioned in #deck", ""]);
    assert_eq!(heard(deck, &[]), ["New messages in #deck", ""]);
    let both = [YUL, XAN].map(|member| town.moot.key(member));
    town.mention(MEG, deck, &both);
    assert_eq!(town.titles(phones[0]), ["m2 mentioned you in #deck"]);
    assert_eq!(town.phones[phones[2]].pushes, 1);

    town.moot.set(ANN, Field::RoleMentionable(crew), Setting::Flag(true));
    town.mention(XAN, general, &[holders]);
    assert_eq!(town.titles(phones[0]), ["One of your roles was mentioned in #general"]);
}

#[test]
fn a_reply_notifies_whom_it_answers_and_a_thread_those_in_it() {
    let (moot, root, other) = (audited(3, true), MessageId([1; 20]), MessageId([2; 20]));
    let (general, yul) = (moot.general(), moot.key(YUL));
    let wants = Wants { threads: vec![(general, root)], ..Wants::default() };
    let (mut town, phone) = with_yul_asleep(moot, &wants);
    town.moot.members[MEG].client.note_answered(other, yul);
    for (reply_to, thread, expected) in [
        (Some(other), None, "m2 replied to you in #general"),
        (None, Some(root), "A new reply in a thread in #general"),
        (None, Some(MessageId([3; 20])), ""),
        (Some(other), Some(root), "m2 replied to you in #general"),
    ] {
        let body = PostParts { text: "so", reply_to, mentions: &[], thread, files: &[] }.into();
        town.moot.command(MEG, Command::Send { channel: general, body });
        town.wait(30);
        assert_eq!(town.titles(phone).join(", "), expected);
    }
}

#[test]
fn direct_messages_notify_unless_blocked_or_unwanted() {
    let mut moot = audited(3, true);
    decide(&mut moot, YUL, MEG, Stance::Open);
    decide(&mut moot, YUL, XAN, Stance::Blocked);
    let mut town = Town::new(moot);
    let phone = town.watch(YUL, &[0], &Wants::default());
    let written = |town: &mut Town| {
        [MEG, XAN, ANN].into_iter().for_each(|from| dm(&mut town.moot, from, YUL, "psst"));
        town.wait(3);
        Vec::from_iter(BTreeSet::from_iter(town.titles(phone)))
    };
    assert_eq!(written(&mut town), ["A request for a conversation", "m2 wrote to you"]);
    town.moot.command(YUL, Command::TakeRequests(false));
    town.open_app(phone, YUL, &Wants::default());
    assert_eq!(written(&mut town), ["m2 wrote to you"]);
    let muted = vec![conversation(&mut town.moot, YUL, MEG)];
    town.open_app(phone, YUL, &Wants { muted, ..Wants::default() });
    assert_eq!((written(&mut town).len(), town.phones[phone].pushes), (0, 3));
    let topics = town.rings().filter_map(|it| match folkmoot_feeds::push::Signal::of(it)?.body {
        Signalled::Ring(ring) => Some(ring.topic),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(topics), [DIRECT].into());
}

#[test]
fn staff_hear_of_an_applicant_who_waits_but_not_of_one_who_is_let_in() {
    let mut town = Town::new(audited(3, true));
    let [meg, yul] = [MEG, YUL].map(|member| town.watch(member, &[0], &Wants::default()));
    stop(&mut town.moot, [MEG, ANN]);
    let invite = |town: &mut Town, needs_approval| {
        let terms = InviteTerms { needs_approval, ..InviteTerms::default() };
        let Outcome::Invite(invite) = town.moot.order(OWNER, StaffCommand::Invite(terms)) else {
            unreachable!()
        };
        town.wait(2);
        *invite
    };
    let (open, guarded) = (invite(&mut town, false), invite(&mut town, true));
    for (invite, is_steward_online, waits) in
        [(&open, true, false), (&guarded, true, true), (&open, false, true)]
    {
        town.moot.members[OWNER].running = is_steward_online;
        town.moot.arrive(invite);
        town.wait(120);
        let expected = waits.then_some("Someone is waiting for the staff");
        assert_eq!(town.titles(meg), Vec::from_iter(expected));
    }
    assert_eq!(town.phones[yul].pushes, 0);
}

#[test]
fn under_a_passphrase_a_notice_says_nothing_and_still_spares_the_other_watchers() {
    let (mut town, phone) = asleep();
    town.phones[phone].briefing = None;
    mention_yul(&mut town, MEG);
    town.wait(60);
    assert_eq!(town.titles(phone), ["There is something new in Folkmoot"]);
    assert_eq!(town.phones[phone].pushes, 1);
}
