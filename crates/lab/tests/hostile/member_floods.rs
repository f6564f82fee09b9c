//! A member floods a channel with junk under the write key, which no filter on that key keeps out.

use std::cell::RefCell;
use std::rc::Rc;

use folkmoot_client::{Command, JunkFlood};
use folkmoot_feeds::Reply;
use folkmoot_protocol::message::{Body, envelope_tweak};
use folkmoot_protocol::wire::{Envelope, KIND};
use moot_lab::liar::rubbish;

use crate::flooder::*;
use crate::moot::*;
use crate::traffic::*;

/// Two megabits a second.
const LINE: u32 = 250_000;
const JUNK_BYTES: usize = 2_000;

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
}

/// Yul and Meg read over slow lines. Gives Xan's means, and two more members of whom the first has just spoken.
fn set_up() -> (Moot, Flooder, [usize; 2]) {
    let mut moot = Moot::on(8, true);
    let invite = moot.invite();
    let others = [moot.arrive(&invite), moot.arrive(&invite)];
    moot.wait(5);
    say(&mut moot, others[0], "hello");
    say(&mut moot, XAN, "hello from Xan");
    moot.wait(1);
    [OWNER, ANN, XAN]
        .into_iter()
        .for_each(|member| moot.command(member, Command::Unfollow(moot.general())));
    [YUL, MEG].into_iter().for_each(|member| moot.members[member].line = Some(LINE));
    let (address, write_key) = (general_address(&mut moot), moot.seal(XAN, "", 0).2.write_key);
    let flooder =
        Flooder { bytes: JUNK_BYTES, ..Flooder::at(&mut moot, vec![address], Some(write_key)) };
    (moot, flooder, others)
}

/// At twice what the line carries.
fn flood_a_second(moot: &mut Moot, flooder: &Flooder) {
    let by_tick = |tick: usize| (2 * LINE as usize * tick / TICKS_A_SECOND).div_ceil(flooder.bytes);
    for tick in 0..TICKS_A_SECOND {
        (by_tick(tick)..by_tick(tick + 1)).for_each(|_| flooder.strike(moot));
        moot.tick();
    }
}

/// From the second second of the flood on.
fn are_read_within_a_second(moot: &mut Moot, flooder: &Flooder, speakers: [usize; 2]) {
    flood_a_second(moot, flooder);
    for second in 1..15 {
        let texts = speakers.map(|member| format!("{member} at {second}"));
        speakers.into_iter().zip(&texts).for_each(|(member, text)| say(moot, member, text));
        flood_a_second(moot, flooder);
        texts.iter().for_each(|text| assert!(moot.shown(YUL).contains(&&**text), "{text} is late"));
    }
}

fn flood_seen_by(moot: &Moot, member: usize) -> Option<JunkFlood> {
    moot.members[member].client.status().flood
}

#[test]
fn staff_and_recent_speakers_are_read_within_a_second_and_staff_are_told() {
    let (mut moot, flooder, [speaker, newcomer]) = set_up();
    are_read_within_a_second(&mut moot, &flooder, [ANN, speaker]);
    assert_eq!(flood_seen_by(&moot, MEG), Some(JunkFlood { signed_by: Vec::new() }));

    say(&mut moot, newcomer, "first words");
    flood_a_second(&mut moot, &flooder);
    moot.wait(240);
    assert!(moot.shown(YUL).contains(&"first words"));
    assert_eq!(flood_seen_by(&moot, MEG), None);
}

/// The first fetches from eight relays are under way before the reader knows, and large junk makes them last seconds.
#[test]
fn large_junk_delays_them_only_in_the_first_five_seconds() {
    for bytes in [4_000, 40_000] {
        let (mut moot, flooder, [speaker, _]) = set_up();
        let flooder = Flooder { bytes, ..flooder };
        (0..4).for_each(|_| flood_a_second(&mut moot, &flooder));
        are_read_within_a_second(&mut moot, &flooder, [ANN, speaker]);
    }
}

#[test]
fn junk_under_a_speakers_own_key_names_them() {
    let (mut moot, mut flooder, [speaker, _]) = set_up();
    let chat_key = moot.members[XAN].client.view().keyring().chat_key(moot.epoch(), None).unwrap();
    flooder.key = moot.secret_key(XAN).tweaked(&envelope_tweak(&chat_key, moot.key(XAN))).unwrap();
    are_read_within_a_second(&mut moot, &flooder, [ANN, speaker]);
    assert_eq!(flood_seen_by(&moot, MEG), Some(JunkFlood { signed_by: vec![moot.key(XAN)] }));
}

/// Three relays follow every envelope that they send with rubbish under the same key, proof and signature.
fn pair_keys_with_rubbish(moot: &mut Moot) -> Lies {
    let (lies, address) = (Lies::default(), general_address(moot));
    let (told, newest) = (lies.clone(), Rc::new(RefCell::new(None)));
    moot.tamper = Box::new(move |passing| {
        if let Said::Record(Reply::Event { envelope, .. }) = &passing.frame
            && envelope.content.len() < JUNK_BYTES
            && envelope.addresses.contains(&address.into())
        {
            newest.replace(Some(envelope.clone()));
        }
        let is_due = passing.relay < 3 && passing.live && passing.cause.reads(address);
        let model = newest.borrow().clone().filter(|_| told.tell_if(is_due));
        let forged = model.map(|model| passing.cause.answer(rubbish(&model, told.count() as u64)));
        forged.into_iter().chain([passing.frame]).collect()
    });
    lies
}

#[test]
fn relays_cannot_frame_a_member_during_a_flood() {
    let (mut moot, flooder, [speaker, _]) = set_up();
    let lies = pair_keys_with_rubbish(&mut moot);
    are_read_within_a_second(&mut moot, &flooder, [ANN, speaker]);
    lies.assert_told();
    assert_eq!(flood_seen_by(&moot, MEG), Some(JunkFlood { signed_by: Vec::new() }));
}

#[test]
fn lying_relays_cannot_raise_the_alarm_by_themselves() {
    let (mut moot, _, [speaker, _]) = set_up();
    let lies = pair_keys_with_rubbish(&mut moot);
    for number in 0..500 {
        say(&mut moot, speaker, &format!("{number:01000}"));
        (0..5).for_each(|_| moot.tick());
        assert_eq!(flood_seen_by(&moot, MEG), None);
    }
    lies.assert_told();
}

#[test]
fn a_little_junk_is_not_treated_as_a_flood() {
    let (mut moot, flooder, _) = set_up();
    // Ten KB a second, to one relay at a time, so that it comes from them all.
    for number in 0..200_u16 {
        let Flooder { key, write_key, addresses, .. } = &flooder;
        let content = number.to_be_bytes().repeat(JUNK_BYTES / 2);
        let junk =
            Envelope::under(write_key.as_ref(), key, KIND, moot.unix_s(), addresses, &content);
        moot.publish_to(usize::from(number % 8), &junk.frame);
        (0..TICKS_A_SECOND / 5).for_each(|_| moot.tick());
        assert_eq!(flood_seen_by(&moot, MEG), None);
    }
}
