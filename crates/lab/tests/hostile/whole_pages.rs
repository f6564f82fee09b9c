//! A page of history has every saved message that can be fetched, and says so if some may be missing.

use folkmoot_client::{Command, Event, Outcome, Setting, StaffCommand};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Draft, Field};
use folkmoot_protocol::crypto::hash;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::keys::{Header, PieceName, SignedHeader};
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::flooder::*;
use crate::moot::*;
use crate::traffic::*;

/// Whether any page that Yul has been given says that it may be incomplete.
fn is_doubted(moot: &Moot) -> bool {
    moot.members[YUL].events.iter().any(|event| match *event {
        Event::Finished {
            result: Ok(Outcome::History { lacks_key, unanswered, unknown_address, buried, .. }),
            ..
        } => lacks_key || unknown_address || buried || unanswered >= 3,
        _ => false,
    })
}

fn stop(moot: &mut Moot, members: impl IntoIterator<Item = usize>) {
    for member in members {
        moot.members[member].running = false;
        moot.sever(member);
    }
}

/// What Yul reads on a new device, and whether she is told that something may be missing.
fn read_afresh(moot: &mut Moot) -> (Vec<String>, bool) {
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    moot.wait(5);
    moot.members[YUL].events.clear();
    read_history(moot);
    (moot.shown(YUL).into_iter().map(str::to_owned).collect(), is_doubted(moot))
}

fn whole(text: &str) -> (Vec<String>, bool) {
    (vec![text.into()], false)
}

/// Meg does `before`, rotates, lets Xan speak, and does `after`. The owner's demotion of her, signed before all that, then
/// arrives, and three more rotations follow.
fn talk_under_a_void_rotation(before: impl Fn(&mut Moot), after: impl Fn(&mut Moot)) -> Moot {
    let mut moot = Moot::on(8, true);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    stop(&mut moot, [OWNER, YUL]);
    before(&mut moot);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.post(XAN, "meanwhile", moot.now().unix_ms);
    moot.wait(1);
    assert_eq!(moot.shown(ANN), ["meanwhile"]);
    after(&mut moot);
    stop(&mut moot, ANN..=XAN);
    moot.forge(OWNER, demotion);
    moot.restart_with_records(OWNER);
    moot.wait(10);
    (0..3).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    stop(&mut moot, [OWNER]);
    moot
}

fn moderate(moot: &mut Moot) {
    for second in 0..30 {
        moot.set(MEG, Field::Timeout(moot.key(XAN)), Setting::Number(second));
    }
}

#[test]
fn a_void_rotation_is_found_under_its_signers_later_events() {
    assert_eq!(read_afresh(&mut talk_under_a_void_rotation(|_| {}, moderate)), whole("meanwhile"));
}

#[test]
fn a_void_rotation_is_found_though_it_follows_many_void_events() {
    assert_eq!(read_afresh(&mut talk_under_a_void_rotation(moderate, |_| {})), whole("meanwhile"));
}

#[test]
fn a_void_rotation_is_found_under_many_later_ones() {
    let rotate = |moot: &mut Moot| {
        (0..30).for_each(|_| _ = moot.order(MEG, StaffCommand::Rotate(Scope::Community)))
    };
    assert_eq!(read_afresh(&mut talk_under_a_void_rotation(|_| {}, rotate)), whole("meanwhile"));
}

#[test]
fn former_staff_who_bury_their_rotations_in_junk_cost_little_and_the_page_says_so() {
    let mut moot = talk_under_a_void_rotation(|_| {}, |_| {});
    let addresses = [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
    let key = moot.secret_key(MEG);
    let flooder = Flooder { key, ..Flooder::at(&mut moot, addresses.into(), None) };
    for _ in 0..50 {
        (0..40).for_each(|_| flooder.strike(&mut moot));
        moot.wait(1);
    }
    let before = moot.members[YUL].received_bytes;
    assert_eq!(read_afresh(&mut moot), (vec![], true));
    let bytes = moot.members[YUL].received_bytes - before;
    assert!(bytes < 1_500_000, "{bytes} bytes");
}

/// A rotation by Meg whose keys no relay has.
fn made_up_rotation(moot: &Moot) -> Draft {
    let like = SignedHeader::of(moot.fold(OWNER).event(moot.epoch()).unwrap()).unwrap().header;
    let top = Some(Codec::from_bytes(&[7; size_of::<PieceName>()]).unwrap());
    let keys = Header { top, ..like }.to_bytes().into();
    moot.draft(MEG, Action::Rotate { scope: Scope::Community, keys })
}

#[test]
fn a_rotation_without_its_past_still_marks_pages_once_its_signer_is_demoted() {
    let mut moot = Moot::on(8, true);
    let draft = made_up_rotation(&moot);
    moot.forge(MEG, Draft { parents: vec![EventId([9; 32])], ..draft });
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    assert!(read_afresh(&mut moot).1);
}

#[test]
fn a_backdated_rotation_without_keys_casts_no_doubt_on_the_time_before_its_past() {
    let mut moot = Moot::on(8, true);
    moot.post(XAN, "long ago", moot.now().unix_ms);
    let until = Some(moot.unix_s());
    moot.wait(700);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.forge(MEG, Draft { at: 1, ..made_up_rotation(&moot) });
    moot.wait(60);
    for (until, is_in_doubt) in [(until, false), (None, true)] {
        moot.members[YUL].events.clear();
        moot.command(YUL, Command::History { channel: moot.general(), until, count: 50 });
        moot.wait(30);
        assert_eq!((moot.shown(YUL), is_doubted(&moot)), (vec!["long ago"], is_in_doubt));
    }
}

/// Two stock relays hold a message, and a liar acknowledged it. `bury` publishes junk on those two.
fn read_from_two_relays(bury: impl FnOnce(&mut Moot, Flooder)) -> (Vec<String>, bool) {
    let mut moot = Moot::on(8, false);
    stop(&mut moot, OWNER..=YUL);
    let address = general_address(&mut moot);
    // A stock relay checks no proof, so a stranger can name the write key as well as a member can.
    let write_key = Some(moot.seal(XAN, "", 0).2.write_key);
    let flooder = Flooder { bytes: 100, ..Flooder::at(&mut moot, vec![address], write_key) };
    let others = moot.relays.split_off(2);
    moot.post(XAN, "saved", moot.now().unix_ms);
    bury(&mut moot, flooder);
    moot.relays.extend(others);
    moot.wait(200);
    read_afresh(&mut moot)
}

fn spread(moot: &mut Moot, flooder: &Flooder, count: u64) {
    let date = moot.unix_s();
    (0..count).for_each(|number| flooder.strike_as_of(moot, date + 1 + number / 50));
}

#[test]
fn a_message_on_two_stock_relays_is_read_through_a_strangers_junk() {
    let read = read_from_two_relays(|moot, flooder| spread(moot, &flooder, 3_000));
    assert_eq!(read, whole("saved"));
}

#[test]
fn a_page_says_so_if_two_stock_relays_have_too_much_junk_to_read_through() {
    let read = read_from_two_relays(|moot, flooder| {
        spread(moot, &Flooder { bytes: 40_000, ..flooder }, 2_000)
    });
    assert_eq!(read, (vec![], true));
}

/// More junk in one second and one bucket than a page holds. No filter of NIP-01 can split it.
fn heap(moot: &mut Moot, flooder: &Flooder, date: u64) {
    for number in 0..600 {
        let mut contents = (0..).map(|nonce| format!("{number} {nonce}").into_bytes());
        let content = contents.find(|each| hash("folkmoot/1/bucket", &[each]) == [0]).unwrap();
        let junk = Envelope::under(
            flooder.write_key.as_ref(),
            &flooder.key,
            KIND,
            date,
            &flooder.addresses,
            &content,
        );
        moot.publish(XAN, |_, _| junk);
    }
}

#[test]
fn a_second_that_two_stock_relays_cannot_list_is_read_past_and_marks_the_page() {
    let read = read_from_two_relays(|moot, flooder| heap(moot, &flooder, moot.unix_s() + 5));
    assert_eq!(read, (vec!["saved".into()], true));
}

#[test]
fn a_page_of_a_channel_whose_key_nobody_has_given_ends_and_says_so() {
    let mut moot = Moot::on(3, true);
    let channel = ChannelId([0x80; 16]);
    moot.set(ANN, Field::ChannelName(channel), Setting::Text("vault".into()));
    moot.order(ANN, StaffCommand::AddToChannel { channel, members: vec![moot.key(ANN)] });
    moot.order(ANN, StaffCommand::Rotate(channel.scope()));
    stop(&mut moot, [ANN]);
    moot.order(OWNER, StaffCommand::AddToChannel { channel, members: vec![moot.key(YUL)] });
    moot.command(YUL, Command::History { channel, until: None, count: 50 });
    moot.wait(20);
    assert!(is_doubted(&moot));
}
