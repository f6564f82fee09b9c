//! Direct messages reach the two members' devices and nobody else, whatever staff and a minority of the relays do.

use std::collections::BTreeSet;

use folkmoot_client::{
    Command, ConversationState, Event, Outcome, Progress, Refusal, Setting, StaffCommand,
};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::crypto;
use folkmoot_protocol::direct::{Note, Pair, Stance};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::{Body, Content, KeyRef, Sealing, epoch_ref};
use folkmoot_protocol::wire::{Envelope, KIND, Received, Tag};

use crate::moot::*;
use crate::moves::stop;

/// Makes it known on one device, and gives its id.
pub fn conversation(moot: &mut Moot, device: usize, peer: usize) -> ChannelId {
    let peer = moot.key(peer);
    moot.command(device, Command::Converse { peer, stance: None });
    moot.members[device].client.view().conversation_with(peer).unwrap().channel
}

fn try_dm(moot: &mut Moot, from: usize, to: usize, text: &str) -> Result<(), Refusal> {
    let (channel, now) = (conversation(moot, from, to), moot.now());
    let send = Command::Send { channel, body: Body::text(text) };
    moot.members[from].client.handle_command(now, send).map(drop)
}

pub fn dm(moot: &mut Moot, from: usize, to: usize, text: &str) {
    try_dm(moot, from, to, text).unwrap();
    moot.wait(3);
}

pub fn decide(moot: &mut Moot, device: usize, peer: usize, stance: Stance) {
    moot.command(device, Command::Converse { peer: moot.key(peer), stance: Some(stance) });
    moot.wait(2);
}

pub fn state(moot: &Moot, device: usize, peer: usize) -> Option<ConversationState> {
    Some(moot.members[device].client.view().conversation_with(moot.key(peer))?.state)
}

/// Each once, in the order of their texts.
pub fn got(moot: &Moot, device: usize) -> Vec<&str> {
    BTreeSet::from_iter(moot.shown(device)).into_iter().collect()
}

/// What a whole page of the conversation shows.
pub fn history(moot: &mut Moot, device: usize, peer: usize) -> Vec<&str> {
    let channel = conversation(moot, device, peer);
    moot.members[device].events.clear();
    moot.command(device, Command::History { channel, until: None, count: 1_000 });
    moot.wait(15);
    let outcome = moot.members[device].events.iter().find_map(|event| match event {
        Event::Finished { result, .. } => result.clone().ok(),
        _ => None,
    });
    assert!(matches!(outcome, Some(Outcome::History { next: None, locked: 0, .. })), "{outcome:?}");
    got(moot, device)
}

pub fn pair(moot: &Moot, one: usize, other: usize) -> Pair {
    Pair::new(&moot.secret_key(one), moot.key(other), moot.address.community).unwrap()
}

/// Writes in a conversation without the checks of any client, under the newest key that `keys_of` holds.
pub fn force(moot: &mut Moot, pair: &Pair, keys_of: usize, signer: usize, content: Content) {
    let view = moot.members[keys_of].client.view();
    let mut epochs = view.authority().rotations(Scope::Community).rev().map(|it| it.event.id());
    let epoch = epochs.find(|&epoch| view.keyring().secret(epoch).is_some()).unwrap();
    let secret = pair.chat_key(&view.keyring().chat_key(epoch, None).unwrap());
    let write_key = view.keyring().destination(view.authority(), epoch).unwrap().write_key;
    let key = KeyRef { community: epoch_ref(epoch), channel: None };
    let (signer_key, sent_ms) = (moot.secret_key(signer), content.written_ms);
    let sealed = Sealing { content, sent_ms, head: epoch }.seal(
        &signer_key,
        signer_key.public(),
        moot.address.community,
        &moot.address.control,
        (key, &secret),
        &mut moot.rng,
    );
    moot.publish(signer, |by, _| {
        Envelope::under(Some(&write_key), by.key, KIND, by.date, &[pair.address()], &sealed)
    });
}

fn words(moot: &mut Moot, author: usize, channel: ChannelId, text: &str) -> Content {
    let (author, written_ms) = (moot.key(author), moot.now().unix_ms);
    let (name, nonce) = (String::new(), crypto::random(&mut moot.rng));
    Content {
        author,
        name,
        channel,
        written_ms,
        nonce,
        body: Body::text(text),
        extras: <_>::default(),
    }
}

/// The same for a note, from any account at all.
fn force_note(moot: &mut Moot, from: usize, to: usize, sent_ms: u64) {
    let (view, epoch) = (moot.members[OWNER].client.view(), moot.epoch());
    let at = view.keyring().destination(view.authority(), epoch).unwrap();
    let (key, to, address) = (moot.secret_key(from), moot.key(to), moot.address.clone());
    moot.publish(from, |by, rng| {
        let here = (address.community, &address.control);
        let sealed = Note::seal((&key, to), sent_ms, by.key.public(), here, epoch_ref(epoch), rng);
        let mentions = Tag::mentions(&at.address_secret, to);
        Envelope::under(Some(&at.write_key), by.key, KIND, by.date, &[mentions], &sealed.unwrap())
    });
}

fn force_dm(moot: &mut Moot, from: usize, to: usize, text: &str) {
    let pair = pair(moot, from, to);
    let content = words(moot, from, pair.channel(), text);
    force(moot, &pair, from, from, content);
    force_note(moot, from, to, moot.now().unix_ms - 60_000);
    moot.wait(5);
}

#[test]
fn a_first_message_is_a_request_an_answer_accepts_it_and_rotations_change_nothing() {
    for feeds in [true, false] {
        let mut moot = Moot::on(3, feeds);
        moot.members.iter_mut().for_each(|member| member.client.audit_sleeping_parts());
        moot.command(YUL, Command::Unfollow(moot.general()));
        dm(&mut moot, XAN, YUL, "1");
        assert_eq!(
            (got(&moot, YUL), state(&moot, YUL, XAN)),
            (vec!["1"], Some(ConversationState::Request))
        );
        moot.order(ANN, StaffCommand::Rotate(Scope::Community));
        dm(&mut moot, YUL, XAN, "2");
        moot.wait(700);
        dm(&mut moot, XAN, YUL, "3");
        for (member, peer) in [(XAN, YUL), (YUL, XAN)] {
            assert_eq!(got(&moot, member), ["1", "2", "3"]);
            assert_eq!(state(&moot, member, peer), Some(ConversationState::Open));
        }
        assert_eq!(history(&mut moot, YUL, XAN), ["1", "2", "3"]);
    }
}

/// Ann has rotated, so on stock relays a post in a channel would leave an attestation and a trace.
#[test]
fn staff_find_nothing_that_they_can_open_and_no_key_or_address_that_names_the_sender() {
    let mut moot = Moot::new();
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    moot.wait(120);
    stop(&mut moot, [OWNER, ANN, MEG]);
    let stored = |moot: &Moot| {
        BTreeSet::from_iter(moot.relays[0].as_ref().unwrap().events().map(str::to_owned))
    };
    let before = stored(&moot);
    (0..20).for_each(|number| try_dm(&mut moot, XAN, YUL, &format!("{number}")).unwrap());
    moot.wait(60);
    assert_eq!(got(&moot, YUL).len(), 20);

    let (view, epoch) = (moot.members[OWNER].client.view(), moot.epoch());
    let chat_key = view.keyring().chat_key(epoch, None).unwrap();
    let secret = view.keyring().address(view.authority(), epoch).unwrap();
    let (xan, control) = (moot.key(XAN), &moot.address.control);
    let tweaks = [
        folkmoot_protocol::message::envelope_tweak(&chat_key, xan),
        control.attestation_tweak(xan),
    ];
    let known_keys = [xan, xan.tweaked(&tweaks[0]).unwrap(), xan.tweaked(&tweaks[1]).unwrap()];
    let new =
        Vec::from_iter((&stored(&moot) - &before).iter().map(|it| Received::parse(it).unwrap()));
    for envelope in &new {
        assert!(!known_keys.contains(&envelope.pubkey) && envelope.addresses.len() == 1);
        assert!(control.open(&envelope.content).is_err());
        assert!(chat_key.open(&envelope.content[24..], &[]).is_err());
    }
    let notes = |to| {
        new.iter().filter(|it| it.addresses[0] == Tag::mentions(&secret, moot.key(to))).count()
    };
    assert_eq!((notes(YUL), notes(XAN)), (1, 0));
}

#[test]
fn three_relays_that_discard_everything_keep_nothing_from_a_member_who_was_away_or_from_a_new_device()
 {
    for feeds in [true, false] {
        let mut moot = Moot::on(8, feeds);
        moot.discarding = vec![0, 1, 2];
        stop(&mut moot, [YUL]);
        dm(&mut moot, XAN, YUL, "1");
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        dm(&mut moot, XAN, YUL, "2");
        moot.wait(400);
        moot.restart_with_records(YUL);
        moot.wait(10);
        assert_eq!(got(&moot, YUL), ["1", "2"]);

        let laptop = moot.second_device(XAN);
        moot.wait(15);
        assert_eq!(state(&moot, laptop, YUL), Some(ConversationState::Open));
        dm(&mut moot, YUL, XAN, "3");
        assert_eq!(got(&moot, laptop), ["1", "2", "3"]);
    }
}

#[test]
fn three_relays_that_never_answer_hold_up_no_request() {
    let mut moot = Moot::on(8, true);
    moot.tamper = Box::new(|it| if it.relay < 3 { Vec::new() } else { vec![it.frame] });
    moot.restart_with_records(YUL);
    dm(&mut moot, XAN, YUL, "hello");
    moot.wait(7);
    assert_eq!(got(&moot, YUL), ["hello"]);
}

#[test]
fn a_message_is_not_saved_until_its_note_is() {
    let mut moot = Moot::on(3, true);
    conversation(&mut moot, XAN, YUL);
    decide(&mut moot, XAN, YUL, Stance::Open);
    // The first acknowledgement from each relay is for the note.
    let mut counts = [0; 3];
    moot.tamper = Box::new(move |it| {
        let is_ours = it.member == XAN && it.frame.acknowledged().is_some();
        counts[it.relay] += usize::from(is_ours);
        if is_ours && counts[it.relay] == 1 { Vec::new() } else { vec![it.frame] }
    });
    try_dm(&mut moot, XAN, YUL, "hello").unwrap();
    moot.wait(1);
    assert_eq!(moot.members[XAN].client.status().unsaved, 1);
    moot.wait(10);
    assert_eq!(moot.members[XAN].client.status().unsaved, 0);
}

#[test]
fn a_block_binds_every_device_even_under_a_heap_of_mentions_and_can_be_lifted() {
    let mut moot = Moot::on(3, true);
    let phone = moot.second_device(YUL);
    dm(&mut moot, XAN, YUL, "before");
    decide(&mut moot, YUL, XAN, Stance::Blocked);
    dm(&mut moot, XAN, YUL, "during");
    force_dm(&mut moot, XAN, YUL, "insisting");
    assert_eq!(try_dm(&mut moot, phone, XAN, "no"), Err(Refusal::PeerBlocked));
    assert_eq!([got(&moot, YUL), got(&moot, phone)], [["before"], ["before"]]);

    stop(&mut moot, [OWNER, ANN, MEG, XAN, phone]);
    for _ in 0..600 {
        moot.tick();
        crate::mentions::mention_yul(&mut moot, "@Yul");
    }
    let now_ms = moot.now().unix_ms;
    force_note(&mut moot, XAN, YUL, now_ms);
    let laptop = moot.second_device(YUL);
    moot.wait(15);
    assert_eq!(
        (state(&moot, laptop, XAN), got(&moot, laptop)),
        (Some(ConversationState::Blocked), vec!["@Yul"])
    );
    decide(&mut moot, laptop, XAN, Stance::Open);
    assert_eq!(got(&moot, laptop), ["@Yul", "before", "during", "insisting"]);
}

#[test]
fn a_closed_conversation_comes_back_with_the_next_post_unless_requests_are_off() {
    let mut moot = Moot::new();
    dm(&mut moot, XAN, YUL, "1");
    decide(&mut moot, YUL, XAN, Stance::Closed);
    moot.restart_with_records(YUL);
    moot.wait(5);
    assert_eq!(state(&moot, YUL, XAN), Some(ConversationState::Closed));
    dm(&mut moot, XAN, YUL, "2");
    assert_eq!(state(&moot, YUL, XAN), Some(ConversationState::Request));

    decide(&mut moot, YUL, XAN, Stance::Closed);
    dm(&mut moot, YUL, ANN, "3");
    moot.command(YUL, Command::TakeRequests(false));
    moot.wait(1);
    [XAN, MEG].into_iter().for_each(|member| dm(&mut moot, member, YUL, "unwanted"));
    dm(&mut moot, ANN, YUL, "4");
    assert_eq!(
        (got(&moot, YUL), state(&moot, YUL, MEG)),
        (vec!["1", "2", "3", "4"], Some(ConversationState::Closed))
    );
}

#[test]
fn a_ban_ends_a_conversation_at_both_ends_and_takes_back_the_requests() {
    let mut moot = Moot::on(3, true);
    dm(&mut moot, XAN, YUL, "1");
    dm(&mut moot, YUL, XAN, "2");
    dm(&mut moot, XAN, MEG, "spam");
    stop(&mut moot, [YUL]);
    moot.ban(ANN, moot.key(XAN));
    moot.wait(20);
    try_dm(&mut moot, YUL, XAN, "written offline").unwrap();
    (0..3).for_each(|relay| moot.reconnect(YUL, relay));
    moot.wake(YUL);
    moot.wait(10);
    let refused = Progress::Refused(Refusal::PeerGone);
    let mut events = moot.members[YUL].events.iter();
    assert!(events.any(|it| matches!(it, Event::Outbox { progress, .. } if *progress == refused)));
    assert_eq!(try_dm(&mut moot, YUL, XAN, "no"), Err(Refusal::PeerGone));
    assert_eq!(try_dm(&mut moot, XAN, YUL, "no"), Err(Refusal::Banned));
    [YUL, ANN].into_iter().for_each(|to| force_dm(&mut moot, XAN, to, "after the ban"));
    assert_eq!((got(&moot, YUL), got(&moot, ANN)), (vec!["1", "2"], vec![]));
    assert_eq!([MEG, ANN].map(|it| state(&moot, it, XAN)), [Some(ConversationState::Closed), None]);
}

/// Xan has given Meg the conversation's secret.
#[test]
fn nobody_else_can_write_in_a_conversation_nor_its_members_in_a_channel_through_it() {
    let mut moot = Moot::new();
    dm(&mut moot, XAN, YUL, "real");
    let (pair, general) = (pair(&moot, XAN, YUL), moot.general());
    for (signer, author, channel, text) in [
        (MEG, MEG, pair.channel(), "an intruder"),
        (MEG, XAN, pair.channel(), "a forgery"),
        (XAN, YUL, pair.channel(), "words in her mouth"),
        (XAN, XAN, general, "in #general, for one reader"),
        (XAN, XAN, pair.channel(), "sound"),
    ] {
        let content = words(&mut moot, author, channel, text);
        force(&mut moot, &pair, OWNER, signer, content);
    }
    let (stranger, now_ms) = (99, moot.now().unix_ms);
    force_note(&mut moot, stranger, YUL, now_ms);
    moot.wait(40);
    assert_eq!((got(&moot, YUL), state(&moot, YUL, stranger)), (vec!["real", "sound"], None));
}

#[test]
fn a_channel_that_an_admin_makes_with_a_conversations_id_gets_none_of_it() {
    let mut moot = Moot::new();
    dm(&mut moot, XAN, YUL, "1");
    let channel = conversation(&mut moot, YUL, XAN);
    moot.set(OWNER, Field::ChannelName(channel), Setting::Text(String::new()));
    let members = [OWNER, YUL].map(|member| moot.key(member)).into();
    moot.order(OWNER, StaffCommand::AddToChannel { channel, members });
    moot.wait(5);
    moot.set(OWNER, Field::ChannelSlowMode(channel), Setting::Number(3_600));
    for member in [OWNER, YUL] {
        moot.command(member, Command::Follow { channel, since_ms: None });
    }
    let body = Body::Post { text: "staff".into(), reply_to: None, mentions: vec![moot.key(YUL)] };
    moot.command(OWNER, Command::Send { channel, body });
    ["2", "3"].into_iter().for_each(|text| dm(&mut moot, YUL, XAN, text));
    assert_eq!([got(&moot, XAN), got(&moot, YUL)], [["1", "2", "3"]; 2]);
    assert_eq!(got(&moot, OWNER), ["staff"]);
}

#[test]
fn a_timeout_or_a_lockdown_stops_new_conversations_while_it_lasts_and_no_others() {
    for is_lockdown in [false, true] {
        let mut moot = Moot::new();
        dm(&mut moot, XAN, MEG, "1");
        let (field, number) = match is_lockdown {
            true => (Field::Lockdown, moot.unix_s()),
            false => (Field::Timeout(moot.key(XAN)), moot.unix_s() + 60),
        };
        moot.set(ANN, field, Setting::Number(number));
        moot.wait(2);
        dm(&mut moot, XAN, MEG, "2");
        assert!(try_dm(&mut moot, XAN, YUL, "no").is_err());
        force_dm(&mut moot, XAN, YUL, "backdated");
        moot.restart_with_records(YUL);
        moot.wait(5);
        assert_eq!((got(&moot, MEG), got(&moot, YUL)), (vec!["1", "2"], vec![]));
        let request = moot.members[YUL].client.view().conversation_with(moot.key(XAN));
        assert!(request.unwrap().is_unverified);

        if is_lockdown {
            moot.set(ANN, field, Setting::Number(0));
        }
        moot.wait(60);
        assert_eq!(got(&moot, YUL), ["backdated"]);
    }
}

#[test]
fn a_crowd_of_requests_is_cut_to_a_hundred_and_pushes_out_no_conversation() {
    let mut moot = Moot::on(3, true);
    dm(&mut moot, YUL, XAN, "1");
    let (crowd, invite) = (20..140, moot.invite());
    moot.set(OWNER, Field::InviteMaxUses(invite.id()), Setting::Number(0));
    for member in crowd.clone() {
        let key = moot.secret_key(member);
        crate::pardons::ask_to_join(&mut moot, &invite, &key, 0);
    }
    moot.wait(30);
    for member in crowd {
        moot.tick();
        let now_ms = moot.now().unix_ms;
        force_note(&mut moot, member, YUL, now_ms);
    }
    dm(&mut moot, XAN, YUL, "2");
    assert_eq!(moot.members[YUL].client.view().conversations().len(), 101);
    assert_eq!(
        (got(&moot, YUL), state(&moot, YUL, 139)),
        (vec!["1", "2"], Some(ConversationState::Request))
    );
    assert!(state(&moot, YUL, 20).is_none() && moot.members[YUL].client.view().has_more_requests());
    moot.restart_with_records(YUL);
    moot.wait(10);
    for member in 110..140 {
        decide(&mut moot, YUL, member, Stance::Closed);
    }
    moot.wait(70);
    assert_eq!(state(&moot, YUL, 20), Some(ConversationState::Request));
    assert!(!moot.members[YUL].client.view().has_more_requests());
}

#[test]
fn a_request_under_any_crowd_is_found_page_by_page_and_can_be_accepted() {
    for (feeds, per_second) in [(true, 3), (false, 3), (true, 250)] {
        let mut moot = Moot::on(3, feeds);
        stop(&mut moot, [YUL]);
        dm(&mut moot, XAN, YUL, "honest");
        let (crowd, invite) = (20..250, moot.invite());
        moot.set(OWNER, Field::InviteMaxUses(invite.id()), Setting::Number(0));
        for member in crowd.clone() {
            let key = moot.secret_key(member);
            crate::pardons::ask_to_join(&mut moot, &invite, &key, 0);
        }
        moot.wait(30);
        for member in crowd.clone() {
            let now_ms = moot.now().unix_ms;
            force_note(&mut moot, member, YUL, now_ms);
            moot.wait((member % per_second == 0).into());
        }
        moot.restart_with_records(YUL);
        moot.members[YUL].client.audit_sleeping_parts();
        moot.wait(30);
        let listed = moot.members[YUL].client.view().conversations();
        assert!(listed.len() == 100 && state(&moot, YUL, XAN).is_none());

        let (mut senders, mut before) = (Vec::from_iter(listed.iter().map(|it| it.peer)), None);
        loop {
            let now = moot.now();
            let number = moot.members[YUL].client.seek_older_requests(now, before);
            moot.wait(10);
            let page = moot.members[YUL].client.take_older_requests(number).unwrap();
            assert!(!page.is_partial && page.senders.len() < 100 + per_second);
            senders.extend(page.senders.iter().map(|&(key, _)| key));
            before = page.next;
            if before.is_none() {
                break;
            }
        }
        assert_eq!(senders.last(), Some(&moot.key(XAN)));
        assert_eq!([senders.len(), BTreeSet::from_iter(&senders).len()], [crowd.len() + 1; 2]);
        assert_eq!(moot.members[YUL].client.view().conversations(), listed);
        decide(&mut moot, YUL, XAN, Stance::Open);
        assert_eq!(history(&mut moot, YUL, XAN), ["honest"]);
    }
}

#[test]
fn a_post_after_requests_are_on_again_is_a_request() {
    let mut moot = Moot::new();
    moot.command(YUL, Command::TakeRequests(false));
    moot.wait(1);
    dm(&mut moot, XAN, YUL, "1");
    moot.wait(600);
    moot.command(YUL, Command::TakeRequests(true));
    moot.wait(5);
    dm(&mut moot, XAN, YUL, "2");
    moot.wait(60);
    assert_eq!(state(&moot, YUL, XAN), Some(ConversationState::Request));
    assert!(got(&moot, YUL).contains(&"2"));
}

/// After junk, the phone's filters name only the newest write keys.
#[test]
fn a_block_that_is_made_on_waking_with_an_old_key_reaches_a_device_that_has_met_junk() {
    let mut moot = Moot::on(3, true);
    let phone = moot.second_device(YUL);
    dm(&mut moot, XAN, YUL, "1");
    moot.members[YUL].running = false;
    let address = pair(&moot, XAN, YUL).address();
    for _ in 0..40 {
        moot.publish(99, |by, rng| {
            let rubbish = crypto::random::<9_000>(rng);
            Envelope::under(None, by.key, KIND, by.date, &[address], &rubbish)
        });
    }
    (0..2).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    moot.wait(25);
    moot.members[YUL].running = true;
    decide(&mut moot, YUL, XAN, Stance::Blocked);
    moot.wait(8);
    assert_eq!(state(&moot, phone, XAN), Some(ConversationState::Blocked));
}

#[test]
fn closing_lifts_a_block() {
    let mut moot = Moot::new();
    decide(&mut moot, YUL, XAN, Stance::Blocked);
    let close = Command::Converse { peer: moot.key(XAN), stance: Some(Stance::Closed) };
    let now = moot.now();
    assert!(moot.members[YUL].client.handle_command(now, close).is_err());
    dm(&mut moot, XAN, YUL, "abuse");
    assert!(got(&moot, YUL).is_empty());
}

#[test]
fn a_lockdown_hides_no_earlier_request() {
    let is_listed = |locks_down: bool| {
        let mut moot = Moot::on(3, true);
        stop(&mut moot, [YUL]);
        dm(&mut moot, XAN, YUL, "hello");
        moot.wait(12);
        if locks_down {
            moot.set(ANN, Field::Lockdown, Setting::Number(moot.unix_s()));
        }
        moot.restart_with_records(YUL);
        moot.wait(30);
        let view = moot.members[YUL].client.view();
        assert_eq!(view.conversation_with(moot.key(XAN)).unwrap().is_unverified, locks_down);
        assert_eq!((got(&moot, YUL).is_empty(), view.withholds_requests()), (locks_down, false));
        state(&moot, YUL, XAN) == Some(ConversationState::Request)
    };
    assert!(is_listed(false) && is_listed(true));
}
