//! Turning what a client asks of stock relays, and what it lets them send for free, against it.

use std::time::Duration;

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Field, Permissions, Rank, Unverified};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, Envelope, KIND, Payload, Place, Tag};

use crate::flooder::{Flooder, calm};
use crate::hidden_pasts::*;
use crate::known_bug::known_bug;
use crate::moot::*;
use crate::shut_out::{can_ban_meg_within, everywhere, is_saved_within, with_another_tag};
use crate::traffic::{Lies, general_address};

/// Meg's envelopes at the addresses of control events and of rotations, with dates that are still to come.
fn junk_dated_ahead(moot: &Moot, count: u8, bytes: usize) -> Vec<String> {
    let addresses = [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
    let (key, date) = (moot.secret_key(MEG), moot.unix_s() + 800);
    let junk = |n| Envelope::new(&key, KIND, date + u64::from(n / 4), &addresses, &vec![n; bytes]);
    (0..count).map(|n| junk(n).frame.to_string()).collect()
}

fn sends_only_under(moot: &mut Moot, epoch: EventId) -> bool {
    say(moot, YUL);
    moot.wait(20);
    sealed_under(moot, YUL) == [epoch]
}

#[test]
fn a_moderators_large_envelopes_do_not_fill_a_slow_line_at_every_sync() {
    let goes_on = |bytes| {
        let mut moot = Moot::on(8, false);
        only_run(&mut moot, &[OWNER, YUL]);
        moot.members.iter_mut().for_each(|member| member.line = Some(125_000));
        junk_dated_ahead(&moot, 4, bytes).iter().for_each(|junk| everywhere(&mut moot, junk));
        moot.wait(200);
        is_saved_within(&mut moot, YUL, 30) && can_ban_meg_within(&mut moot, 30)
    };
    assert!(goes_on(50));
    assert!(goes_on(45_000));
}

/// The same for the owner, wherever in her periodic work the junk comes. Her line is freed of what closed connections had queued.
#[test]
fn nor_do_they_put_off_her_ban_whenever_they_come() {
    let is_prompt = |start_s| {
        let mut moot = Moot::on(8, false);
        only_run(&mut moot, &[OWNER, YUL]);
        moot.wait(start_s);
        moot.members.iter_mut().for_each(|member| member.line = Some(125_000));
        junk_dated_ahead(&moot, 4, 45_000).iter().for_each(|junk| everywhere(&mut moot, junk));
        let wait = |moot: &mut Moot, seconds| {
            for _ in 0..seconds {
                wait_on_yuls_line(moot, 1);
                moot.drop_frames_of_closed_links(OWNER);
            }
        };
        wait(&mut moot, 200);
        assert!(is_saved_within(&mut moot, YUL, 30));
        can_ban_meg_within(&mut moot, 0);
        wait(&mut moot, 30);
        moot.fold(OWNER).is_banned(moot.key(MEG))
    };
    assert!((0..32).all(is_prompt));
}

/// They come once on each stream, and once for each of a steward's searches. No request is made twice, and no connection is lost.
#[test]
fn nor_do_they_keep_her_line_full() {
    for start_s in 0..16 {
        let mut moot = Moot::on(8, false);
        only_run(&mut moot, &[OWNER, YUL]);
        moot.wait(start_s);
        moot.members.iter_mut().for_each(|member| member.line = Some(125_000));
        junk_dated_ahead(&moot, 4, 45_000).iter().for_each(|junk| everywhere(&mut moot, junk));
        moot.wait(200);
        assert!(is_saved_within(&mut moot, YUL, 30), "{start_s}");
        let bytes = moot.members[OWNER].received_bytes;
        assert!(bytes < 14 << 20, "{start_s}: {bytes}");
        assert!((0..8).all(|relay| moot.attempts(OWNER, relay) == 1), "{start_s}");
        assert!(can_ban_meg_within(&mut moot, 2), "{start_s}");
    }
}

/// Each new connection brings these again, for longer than the owner waits.
#[test]
fn nor_does_a_larger_heap_put_off_her_ban_long_afterwards() {
    for start_s in [0, 7] {
        let mut moot = Moot::on(8, false);
        only_run(&mut moot, &[OWNER]);
        moot.wait(start_s);
        moot.members[OWNER].line = Some(125_000);
        junk_dated_ahead(&moot, 16, 45_000).iter().for_each(|junk| everywhere(&mut moot, junk));
        for second in 0..930 {
            if second == 900 {
                can_ban_meg_within(&mut moot, 0);
            }
            moot.wait(1);
            moot.drop_frames_of_closed_links(OWNER);
        }
        assert!(moot.fold(OWNER).is_banned(moot.key(MEG)), "{start_s}");
    }
}

#[test]
fn an_equals_junk_does_not_hide_a_rotation_that_was_not_pushed() {
    let is_safe = |count| {
        let mut moot = with_two_moderators(false);
        only_run(&mut moot, &[MAX, YUL]);
        junk_dated_ahead(&moot, count, 50).iter().for_each(|junk| everywhere(&mut moot, junk));
        moot.wait(5);
        moot.tamper =
            Box::new(|p| if p.member == YUL && p.live { Vec::new() } else { vec![p.frame] });
        let epoch = max_locks_xan_out(&mut moot);
        sends_only_under(&mut moot, epoch)
    };
    assert!(is_safe(0));
    assert!(is_safe(8));
}

#[test]
fn an_equals_events_that_are_not_envelopes_do_not_hide_a_ban_from_a_returner() {
    let is_safe = |count| {
        let mut moot = with_two_moderators(false);
        only_run(&mut moot, &[MAX]);
        let epoch = max_locks_xan_out(&mut moot);
        only_run(&mut moot, &[]);
        for junk in junk_dated_ahead(&moot, count, 50) {
            let odd = with_another_tag(&junk, &moot.secret_key(MEG));
            everywhere(&mut moot, &odd);
        }
        moot.wait(20);
        moot.restart_with_records(YUL);
        sends_only_under(&mut moot, epoch)
    };
    assert!(is_safe(0));
    assert!(is_safe(40));
}

/// Meg leaves 12 MB of events that are not envelopes on each relay, and `member` starts on a line of 8 Mbit/s.
fn start_under_odd_events(member: usize, are_in_one_second: bool) -> Moot {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[]);
    moot.members[member].line = Some(1_000_000);
    let (key, address) = (moot.secret_key(MEG), moot.address.control.address(Place::Control));
    for number in 0..200 {
        let date = moot.unix_s() + if are_in_one_second { 0 } else { u64::from(number) };
        let junk = Envelope::new(&key, KIND, date, &[address], &[number; 45_000]);
        everywhere(&mut moot, &with_another_tag(&junk.frame, &key));
    }
    moot.wait(1_200);
    moot.restart_with_records(member);
    moot
}

#[test]
fn a_moderators_heap_of_odd_events_does_not_put_off_her_ban_after_a_start() {
    for are_in_one_second in [false, true] {
        let mut moot = start_under_odd_events(OWNER, are_in_one_second);
        assert!(can_ban_meg_within(&mut moot, 60), "in one second: {are_in_one_second}");
    }
}

#[test]
fn a_moderators_heap_of_odd_events_is_not_all_downloaded_before_a_message() {
    for are_in_one_second in [false, true] {
        let mut moot = start_under_odd_events(YUL, are_in_one_second);
        assert!(is_saved_within(&mut moot, YUL, 20), "in one second: {are_in_one_second}");
    }
}

/// She keeps within what staff may publish, but eight copies of it are more than the owner's line carries.
#[test]
fn a_moderators_steady_stream_does_not_put_off_her_ban_on_a_slow_line() {
    let is_banned = |bytes| {
        let mut moot = Moot::on(8, false);
        only_run(&mut moot, &[OWNER]);
        moot.members[OWNER].line = Some(125_000);
        let (key, address) = (moot.secret_key(MEG), moot.address.control.address(Place::Control));
        for second in 0..160 {
            let junk = Envelope::new(&key, KIND, moot.unix_s(), &[address], &vec![second; bytes]);
            everywhere(&mut moot, &junk.frame);
            if second == 40 {
                can_ban_meg_within(&mut moot, 0);
            }
            moot.wait(1);
            moot.drop_frames_of_closed_links(OWNER);
        }
        moot.fold(OWNER).is_banned(moot.key(MEG))
    };
    assert!(is_banned(500));
    assert!(is_banned(15_000));
}

/// The seconds from the owner's order until Meg is banned, while she publishes `bytes` each second at `place`.
fn ban_under_a_stream(place: Place<'_>, bytes: usize, is_odd: bool) -> Option<u8> {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[OWNER]);
    moot.members[OWNER].line = Some(125_000);
    let (key, address) = (moot.secret_key(MEG), moot.address.control.address(place));
    let banned_at = (0..160).find(|&second| {
        let junk = Envelope::new(&key, KIND, moot.unix_s(), &[address], &vec![second; bytes]).frame;
        everywhere(
            &mut moot,
            &if is_odd { with_another_tag(&junk, &key) } else { junk.to_string() },
        );
        if second == 40 {
            can_ban_meg_within(&mut moot, 0);
        }
        moot.wait(1);
        moot.drop_frames_of_closed_links(OWNER);
        moot.fold(OWNER).is_banned(moot.key(MEG))
    });
    banned_at.map(|second| second - 40)
}

#[test]
fn nor_does_a_stream_of_any_other_size_or_kind() {
    for place in [Place::Control, Place::Rotations, Place::Requests] {
        for (bytes, is_odd) in [(8_000, false), (15_000, false), (45_000, false), (15_000, true)] {
            let took = ban_under_a_stream(place, bytes, is_odd);
            assert!(took.is_some_and(|seconds| seconds < 30), "{place:?}, {bytes}, odd: {is_odd}");
        }
    }
}

#[test]
fn nor_does_a_heap_among_the_removals_after_a_start() {
    let mut moot = Moot::on(8, false);
    for n in 0..20 {
        moot.set(OWNER, Field::ChannelPosition(moot.general()), Setting::Number(n));
    }
    only_run(&mut moot, &[]);
    moot.members[OWNER].line = Some(125_000);
    let (key, address) = (moot.secret_key(MEG), moot.address.control.address(Place::Removals));
    for n in 0..100 {
        let junk = Envelope::new(&key, KIND, moot.unix_s(), &[address], &[n; 45_000]);
        everywhere(&mut moot, &junk.frame);
    }
    moot.restart_with_records(OWNER);
    can_ban_meg_within(&mut moot, 0);
    assert!((0..30).any(|_| {
        moot.wait(1);
        moot.drop_frames_of_closed_links(OWNER);
        moot.fold(OWNER).is_banned(moot.key(MEG))
    }));
}

#[test]
fn a_member_on_a_slow_line_has_the_ban_of_such_a_streams_author_in_time() {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[OWNER, YUL]);
    moot.members[YUL].line = Some(125_000);
    let (key, address) = (moot.secret_key(MEG), moot.address.control.address(Place::Control));
    for second in 0..50 {
        let junk = Envelope::new(&key, KIND, moot.unix_s(), &[address], &vec![second; 15_000]);
        everywhere(&mut moot, &junk.frame);
        if second == 40 {
            assert!(can_ban_meg_within(&mut moot, 1));
        }
        moot.wait(1);
        moot.drop_frames_of_closed_links(YUL);
    }
    assert!(moot.fold(YUL).is_banned(moot.key(MEG)));
}

/// Yul is on a slow line, and Meg has just done `act` in each of 40 seconds.
fn behind_a_stream(mut act: impl FnMut(&mut Moot)) -> Moot {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[OWNER, MEG, YUL]);
    moot.members[YUL].line = Some(125_000);
    for _ in 0..40 {
        act(&mut moot);
        wait_on_yuls_line(&mut moot, 1);
    }
    moot
}

fn wait_on_yuls_line(moot: &mut Moot, seconds: u64) {
    for _ in 0..seconds {
        moot.wait(1);
        moot.drop_frames_of_closed_links(YUL);
    }
}

fn has_megs_ban_in_time(mut act: impl FnMut(&mut Moot)) -> bool {
    let mut moot = behind_a_stream(&mut act);
    assert!(can_ban_meg_within(&mut moot, 5));
    for _ in 0..9 {
        act(&mut moot);
        wait_on_yuls_line(&mut moot, 1);
    }
    moot.fold(YUL).is_banned(moot.key(MEG))
        && moot.members[YUL].client.status().epoch == Some(moot.epoch())
}

fn publish_junk(moot: &mut Moot, place: Place<'_>, bytes: usize) {
    let (key, address) = (moot.secret_key(MEG), moot.address.control.address(place));
    let content = vec![moot.unix_s() as u8; bytes];
    everywhere(moot, &Envelope::new(&key, KIND, moot.unix_s(), &[address], &content).frame);
}

#[test]
fn so_she_has_whatever_its_size_and_address() {
    for bytes in [8_000, 15_000, 45_000] {
        for at in 0..3 {
            let in_time = has_megs_ban_in_time(|moot| {
                let place = [Place::Control, Place::Rotations, Place::Inbox(moot.key(YUL))][at];
                publish_junk(moot, place, bytes);
            });
            assert!(in_time, "{bytes} bytes at address {at}");
        }
    }
}

#[test]
fn so_she_has_if_it_is_of_events_that_count() {
    assert!(has_megs_ban_in_time(|moot| {
        let ban = long_ban(moot, 15_000);
        moot.forge(MEG, moot.draft(MEG, ban));
    }));
}

fn admin_has_megs_ban_in_time(mut act: impl FnMut(&mut Moot)) -> bool {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[OWNER, ANN]);
    moot.members[ANN].line = Some(125_000);
    for second in 0..50 {
        act(&mut moot);
        if second == 40 {
            assert!(can_ban_meg_within(&mut moot, 1));
        }
        moot.wait(1);
        moot.drop_frames_of_closed_links(ANN);
    }
    moot.fold(ANN).is_banned(moot.key(MEG))
}

#[test]
fn so_has_an_admin_on_a_slow_line() {
    for place in [Place::Control, Place::Rotations] {
        assert!(admin_has_megs_ban_in_time(|moot| publish_junk(moot, place, 15_000)), "{place:?}");
    }
}

#[test]
fn so_has_an_admin_though_it_is_of_events_that_count() {
    let is_in_time = |bytes| {
        admin_has_megs_ban_in_time(|moot| {
            let ban = long_ban(moot, bytes);
            moot.forge(MEG, moot.draft(MEG, ban));
        })
    };
    assert!(is_in_time(500));
    known_bug("stream-delays-members", is_in_time(15_000));
}

fn publish_a_large_rotation(moot: &mut Moot, scope: Scope) {
    let keys = vec![moot.unix_s() as u8; 15_000].into();
    moot.forge(MEG, moot.draft(MEG, Action::Rotate { scope, keys }));
}

#[test]
fn so_have_both_if_it_is_of_rotations() {
    let act = |moot: &mut Moot| {
        let scope = ChannelId::random(true, &mut moot.rng).scope();
        publish_a_large_rotation(moot, scope);
    };
    known_bug(
        "stream-delays-members",
        has_megs_ban_in_time(act) && admin_has_megs_ban_in_time(act),
    );
}

/// Nobody can open these, so the owner's steward soon demotes her.
#[test]
fn so_has_a_member_her_demotion_if_those_rotations_count() {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[OWNER, YUL]);
    moot.members[YUL].line = Some(125_000);
    let mut is_demoted_within = |seconds, member| {
        (0..seconds).any(|_| {
            publish_a_large_rotation(&mut moot, Scope::Community);
            wait_on_yuls_line(&mut moot, 1);
            moot.fold(member).rank(moot.key(MEG)) == Rank::MEMBER
        })
    };
    assert!(is_demoted_within(30, OWNER));
    known_bug("stream-delays-members", is_demoted_within(9, YUL));
}

/// Ann has appointed so many moderators, who take turns to publish 15 KB a second.
fn has_anns_ban_in_time(appointees: usize) -> bool {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[OWNER, ANN, YUL]);
    let keys = Vec::from_iter((0..appointees).map(|_| SecretKey::random(&mut moot.rng)));
    for key in &keys {
        let (to, rank, permissions) = (key.public(), Rank::MODERATOR, Permissions::MODERATOR);
        moot.order(ANN, StaffCommand::Grant { to, rank, permissions, role: None });
    }
    only_run(&mut moot, &[OWNER, YUL]);
    moot.members[YUL].line = Some(125_000);
    let address = moot.address.control.address(Place::Control);
    for (second, key) in (0..50).zip(keys.iter().cycle()) {
        let junk = Envelope::new(key, KIND, moot.unix_s(), &[address], &[second; 15_000]);
        everywhere(&mut moot, &junk.frame);
        if second == 40 {
            moot.ban(OWNER, moot.key(ANN));
        }
        wait_on_yuls_line(&mut moot, 1);
    }
    moot.fold(YUL).is_banned(moot.key(ANN))
}

#[test]
fn so_has_a_member_though_an_admin_spreads_it_over_many_appointees() {
    assert!(has_anns_ban_in_time(1));
    known_bug("stream-delays-members", has_anns_ban_in_time(10));
}

/// Honest staff can be that busy, and a stranger's junk can then stop the stream of anyone's rotations.
#[test]
fn a_member_still_follows_the_bans_and_rotations_of_someone_so_busy() {
    let mut moot = behind_a_stream(|moot| publish_junk(moot, Place::Control, 15_000));
    only_run(&mut moot, &[MEG, YUL]);
    let (stranger, rotations) =
        (moot.secret_key(XAN), moot.address.control.address(Place::Rotations));
    for n in 0..3 {
        let junk = Envelope::new(&stranger, KIND, moot.unix_s(), &[rotations], &[n; 15_000]);
        everywhere(&mut moot, &junk.frame);
    }
    wait_on_yuls_line(&mut moot, 5);
    moot.ban(MEG, moot.key(XAN));
    wait_on_yuls_line(&mut moot, 2);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    say(&mut moot, YUL);
    wait_on_yuls_line(&mut moot, 5);
    assert_eq!(sealed_under(&moot, YUL), [moot.fold(MEG).epoch(Scope::Community).unwrap()]);
}

/// Xan is in so many private channels, and Yul has just started.
fn with_private_channels(channels: usize) -> Moot {
    let mut moot = Moot::on(8, false);
    only_run(&mut moot, &[OWNER, YUL]);
    for _ in 0..channels {
        let channel = ChannelId::random(true, &mut moot.rng);
        moot.set(OWNER, Field::ChannelName(channel), Setting::Text(String::new()));
        let members = vec![moot.key(OWNER), moot.key(XAN)];
        moot.order(OWNER, StaffCommand::AddToChannel { channel, members });
    }
    moot.wait(100);
    moot.restart_with_records(YUL);
    moot.wait(1);
    moot
}

/// A ban makes the steward rotate the community and a dozen private channels in one second, and none of those cites another.
fn is_found_among_rotations_of(channels: usize) -> bool {
    let mut moot = with_private_channels(channels);
    moot.tamper = Box::new(|p| if p.member == YUL && p.live { Vec::new() } else { vec![p.frame] });
    moot.ban(OWNER, moot.key(XAN));
    only_run(&mut moot, &[YUL]);
    moot.wait(11);
    let epoch = moot.epoch();
    sends_only_under(&mut moot, epoch)
}

#[test]
fn a_rotation_that_was_not_pushed_is_found_among_many() {
    assert!(is_found_among_rotations_of(0));
    // Relays list the envelopes of one second by id, so each count is another draw.
    assert!((10..16).all(is_found_among_rotations_of));
}

/// A sync takes 96 of them. The relays push none or some, and the steward is gone before she has cited them.
#[test]
fn so_are_all_of_more_than_a_sync_takes() {
    let rotations = |moot: &Moot, member| {
        let fold = moot.fold(member);
        fold.events().filter(|event| matches!(event.action(), Action::Rotate { .. })).count()
    };
    for pushes_some in [false, true] {
        let mut moot = with_private_channels(201);
        let address = moot.address.control.address(Place::Rotations).to_string();
        moot.tamper = Box::new(move |p| {
            let text = p.frame.text();
            let is_lucky = pushes_some && text.contains(&address) && !text.contains(r#""id":"0"#);
            if p.member != YUL || !p.live || is_lucky { vec![p.frame] } else { Vec::new() }
        });
        moot.ban(OWNER, moot.key(XAN));
        only_run(&mut moot, &[YUL]);
        moot.wait(10);
        say(&mut moot, YUL);
        assert!((0..500).any(|_| {
            moot.tick();
            !sealed_under(&moot, YUL).is_empty()
        }));
        assert_eq!(rotations(&moot, YUL), rotations(&moot, OWNER), "{pushes_some}");
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

/// Meg slowly builds up a burst that is dated ahead, and then adds to it every 2 s. Its rotations are signed, or only look so.
/// Gives whether that cost Yul little, and no message after her second waited 10 s.
fn is_unhindered_by_an_endless_burst(is_signed: bool, large: usize, after_s: u64) -> bool {
    let mut moot = Moot::on(8, false);
    moot.wait(after_s);
    only_run(&mut moot, &[YUL]);
    moot.members[YUL].line = Some(125_000);
    let (key, date) = (moot.secret_key(MEG), moot.unix_s() + 200);
    let rotate = |moot: &mut Moot, bytes, then_wait_s| {
        let scope = ChannelId::random(true, &mut moot.rng).scope();
        let draft = moot.draft(MEG, Action::Rotate { scope, keys: vec![0; bytes].into() });
        let signed = if is_signed { draft.clone() } else { moot.draft(MEG, Action::Resign) };
        let signature = *signed.sign(&key).unwrap().signature();
        let event = Unverified::new(key.public(), draft, signature).unwrap();
        let payload = Payload::Control(Box::new(event));
        moot.publish(MEG, |by, rng| {
            Publisher { date, ..by }.payload(&payload, &[Place::Rotations], rng)
        });
        wait_on_yuls_line(moot, then_wait_s);
    };
    (0..large).for_each(|_| rotate(&mut moot, 40_000, 5));
    (0..100).for_each(|_| rotate(&mut moot, 100, 1));
    let before = moot.members[YUL].received_bytes;
    let mut is_prompt = true;
    for round in 1..=10 {
        say(&mut moot, YUL);
        (0..5).for_each(|_| rotate(&mut moot, 100, 2));
        is_prompt &= round < 3 || sealed_under(&moot, YUL).len() >= round;
    }
    assert!(sealed_under(&moot, YUL).len() >= 10, "any hold ends");
    is_prompt && moot.members[YUL].received_bytes - before < 6 << 20
}

#[test]
fn a_burst_that_never_ends_is_not_listed_again_and_again() {
    for (is_signed, large) in [(false, 0), (false, 10), (true, 0)] {
        assert!(is_unhindered_by_an_endless_burst(is_signed, large, 0), "{is_signed} {large}");
    }
}

#[test]
fn a_burst_of_large_rotations_holds_no_member_on_a_slow_line() {
    // One timing can hold by chance.
    let held = (0..6).all(|after_s| is_unhindered_by_an_endless_burst(true, 10, after_s));
    known_bug("large-burst-holds-sends", held);
}

#[test]
fn a_ban_that_one_member_was_shown_in_an_envelope_that_no_relay_stores_reaches_the_others() {
    let reaches_owner = |kind, seconds_ahead: u64| {
        let mut moot = Moot::on(8, false);
        moot.members[MEG].running = false;
        let (key, date) = (moot.secret_key(MEG), moot.unix_s());
        let ban = Action::Ban { targets: vec![moot.key(YUL)], purge: false, reason: None };
        let event = moot.draft(MEG, ban).sign(&key).unwrap();
        let publisher = Publisher { control: &moot.address.control, key: &key, date };
        let usual = publisher.control(&event, 0, &mut moot.rng).compact().clone();
        let addresses = Vec::from_iter(usual.addresses.iter().map(|address| Tag(address.0)));
        let envelope = Envelope::new(&key, kind, date + seconds_ahead, &addresses, &usual.content);
        let hears_meg = |asked: &&Asked| {
            let text = asked.text();
            text.contains(&hex::encode(key.public().0)) && text.contains("\"limit\":0")
        };
        let feed = moot.requests(0, XAN).filter(hears_meg).last().unwrap();
        let said = feed.answer(envelope.compact().clone());
        moot.inject(0, XAN, said);
        moot.wait(120);
        assert!(moot.fold(XAN).is_banned(moot.key(YUL)));
        moot.fold(OWNER).is_banned(moot.key(YUL))
    };
    assert!(reaches_owner(KIND, 0));
    assert!(reaches_owner(EPHEMERAL_KIND, 0));
    assert!(reaches_owner(KIND, 100_000));
}

/// The relay answers every request for proof of a rotation with four large events, and hangs up every 20 s.
#[test]
fn one_liar_cannot_fill_its_answers_with_odd_or_forged_events_for_ever() {
    for is_forged in [false, true] {
        let mut moot = Moot::on(8, false);
        only_run(&mut moot, &[YUL]);
        moot.members[YUL].lag = Duration::from_millis(200);
        let address = moot.address.control.address(Place::Event(moot.epoch()));
        let (key, date) = (moot.secret_key(9), moot.unix_s());
        let mut forged =
            Envelope::new(&key, KIND, date, &[address], &[0; 45_000]).compact().clone();
        forged.author = moot.key(OWNER).into();
        let (lies, content) = (Lies::default(), "x".repeat(60_000));
        let told = lies.clone();
        moot.tamper = Box::new(move |p| {
            if !told.tell_if(p.relay == 0 && p.cause.reads(address)) {
                return vec![p.frame];
            } else if !p.frame.is_end() {
                return Vec::new();
            }
            let number = p.cause.number().unwrap();
            let odd =
                format!(r#"["EVENT","{number}",{{"created_at":{date},"content":"{content}"}}]"#);
            let event = if is_forged { p.cause.answer(forged.clone()) } else { odd.into() };
            let count = if p.cause.text().contains(r#""limit":4"#) { 4 } else { 0 };
            vec![event; count].into_iter().chain([p.frame]).collect()
        });
        let rounds = (0..12).map(|_| {
            moot.reconnect(YUL, 0);
            calm(&mut moot, 20, YUL)
        });
        let fourth_minute: usize = Vec::from_iter(rounds)[9..].iter().sum();
        lies.assert_told();
        assert!(fourth_minute < 1 << 20, "{fourth_minute} bytes, forged: {is_forged}");
    }
}

#[test]
fn a_members_flood_in_a_channel_does_not_cut_others_off() {
    let always_sends = |bytes| {
        let mut moot = Moot::on(8, false);
        only_run(&mut moot, &[YUL]);
        moot.members[YUL].lag = Duration::from_millis(200);
        let address = general_address(&mut moot);
        let view = moot.members[XAN].client.view();
        let write_key = view.keyring().text_key(moot.epoch()).unwrap().write_key();
        let flooder = Flooder { bytes, ..Flooder::at(&mut moot, vec![address], Some(write_key)) };
        (1..=12).all(|count| {
            say(&mut moot, YUL);
            for _ in 0..10 {
                (0..2).for_each(|_| flooder.strike(&mut moot));
                moot.wait(1);
            }
            sealed_under(&moot, YUL).len() >= count
        })
    };
    assert!(always_sends(50));
    assert!(always_sends(45_000));
}

/// The owner starts, and demotes Meg at once. Every answer takes so long to reach her.
fn demotes_within_two_minutes(lag_s: u64) -> bool {
    let mut moot = Moot::on(8, false);
    moot.members[OWNER].lag = Duration::from_secs(lag_s);
    moot.restart_with_records(OWNER);
    moot.command(OWNER, Command::Staff(StaffCommand::Demote(moot.key(MEG))));
    moot.wait(120);
    moot.fold(YUL).rank(moot.key(MEG)) == Rank::MEMBER
}

#[test]
fn a_demotion_takes_effect_though_every_stock_relay_is_slow() {
    for lag_s in [2, 5] {
        assert!(demotes_within_two_minutes(lag_s), "{lag_s}");
    }
}

#[test]
fn and_a_message_goes_out_though_a_stranger_keeps_junk_among_the_rotations_too() {
    let mut moot = Moot::on(8, false);
    let rotations = [moot.address.control.address(Place::Rotations)];
    moot.members[YUL].lag = Duration::from_secs(4);
    for round in 0..18_u64 {
        let junk = round.to_le_bytes();
        moot.publish(XAN, |by, _| Envelope::new(by.key, KIND, by.date, &rotations, &junk));
        moot.wait(10);
        if round == 6 {
            say(&mut moot, YUL);
        }
    }
    assert!(!sealed_under(&moot, YUL).is_empty());
}

#[test]
fn a_demotion_takes_effect_on_slow_relays_though_a_stranger_keeps_junk_among_the_rotations() {
    let mut moot = Moot::on(8, false);
    let rotations = [moot.address.control.address(Place::Rotations)];
    moot.members[OWNER].lag = Duration::from_secs(4);
    moot.restart_with_records(OWNER);
    moot.command(OWNER, Command::Staff(StaffCommand::Demote(moot.key(MEG))));
    for junk in (0..18_u64).map(u64::to_le_bytes) {
        moot.publish(XAN, |by, _| Envelope::new(by.key, KIND, by.date, &rotations, &junk));
        moot.wait(10);
    }
    assert_eq!(moot.fold(YUL).rank(moot.key(MEG)), Rank::MEMBER);
}

/// Meg rotates, and a second later signs 200 more rotations that do not cite it. Nothing is pushed to Yul.
#[test]
fn a_long_burst_hides_no_rotation() {
    let keys_used_after_rotations_of = |bytes: usize| {
        let mut moot = Moot::on(3, false);
        moot.wait(100);
        only_run(&mut moot, &[MEG, YUL]);
        moot.restart_with_records(YUL);
        moot.wait(1);
        moot.tamper =
            Box::new(|p| if p.member == YUL && p.live { Vec::new() } else { vec![p.frame] });
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        only_run(&mut moot, &[YUL]);
        moot.wait(1);
        for _ in 0..200 {
            let scope = ChannelId::random(true, &mut moot.rng).scope();
            moot.forge(MEG, moot.draft(MEG, Action::Rotate { scope, keys: vec![0; bytes].into() }));
        }
        moot.wait(11);
        say(&mut moot, YUL);
        moot.wait(10);
        let newest = moot.fold(MEG).epoch(Scope::Community).unwrap();
        (sealed_under(&moot, YUL), newest)
    };
    let (used, newest) = keys_used_after_rotations_of(100);
    assert_eq!(used, [newest]);
    let (used, newest) = keys_used_after_rotations_of(30_000);
    known_bug("long-burst-hides-a-rotation", used.iter().all(|&epoch| epoch == newest));
}

#[test]
fn a_long_burst_hides_no_lock_out() {
    for (count, bytes) in [(200, 30_000), (4_500, 100)] {
        let mut moot = Moot::on(3, false);
        moot.wait(100);
        only_run(&mut moot, &[ANN, MEG, YUL]);
        moot.restart_with_records(YUL);
        moot.wait(1);
        moot.ban(ANN, moot.key(XAN));
        moot.tamper =
            Box::new(|p| if p.member == YUL && p.live { Vec::new() } else { vec![p.frame] });
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        only_run(&mut moot, &[YUL]);
        moot.wait(1);
        for _ in 0..count {
            let scope = ChannelId::random(true, &mut moot.rng).scope();
            moot.forge(MEG, moot.draft(MEG, Action::Rotate { scope, keys: vec![0; bytes].into() }));
        }
        let old = moot.epoch();
        moot.wait(11);
        say(&mut moot, YUL);
        moot.wait(30);
        assert!(!sealed_under(&moot, YUL).contains(&old), "{count}");
        moot.restart_with_records(ANN);
        moot.order(ANN, StaffCommand::Demote(moot.key(MEG)));
        moot.wait(30);
        assert!(matches!(sealed_under(&moot, YUL)[..], [used] if used != old), "{count}");
    }
}

/// Her periodic searches bring the whole heap each time, and a ban that meets one of them waits behind it.
#[test]
fn a_heap_of_junk_is_not_fetched_again() {
    let later_bytes = |count| {
        let mut moot = Moot::on(8, false);
        only_run(&mut moot, &[OWNER]);
        moot.members[OWNER].line = Some(125_000);
        junk_dated_ahead(&moot, count, 45_000).iter().for_each(|junk| everywhere(&mut moot, junk));
        let [before, after] = [300, 900].map(|seconds| {
            for _ in 0..seconds {
                moot.wait(1);
                moot.drop_frames_of_closed_links(OWNER);
            }
            moot.members[OWNER].received_bytes
        });
        after - before
    };
    let one_heap = 16 * 45_000;
    known_bug("junk-is-fetched-again", later_bytes(16) < later_bytes(0) + one_heap);
}
