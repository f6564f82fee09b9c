//! A steward that is allowed to time out flooders, and to lock down during a burst of joins.

use folkmoot_client::{Command, InviteTerms, Outcome, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::Body;
use folkmoot_session::api::FiltersChange;
use folkmoot_session::audit::{self, Filter};

use crate::filters::{SCAM, change, force, rooms, send};
use crate::member_roles::{audited, view};
use crate::moot::*;
use crate::moves::{VAULT, stop};
use crate::pardons::ask_to_join;
use crate::private_channels::vault;
use crate::traffic::BOTH_KINDS;

fn allow_timeouts(moot: &mut Moot) {
    change(moot, MEG, FiltersChange { flood_timeout_seconds: Some(600), ..<_>::default() });
    moot.wait(5);
}

/// 200 posts in two seconds.
fn flood(moot: &mut Moot, channels: &[ChannelId], is_altered: bool) {
    for (number, &channel) in channels.iter().cycle().take(200).enumerate() {
        let (body, now_ms) = (Body::text(SCAM), moot.now().unix_ms);
        if is_altered {
            force(moot, XAN, channel, body, now_ms);
        } else if !is_timed_out(moot, XAN) {
            _ = send(moot, XAN, channel, body);
        }
        if number % 2 == 1 {
            moot.tick();
        }
    }
}

fn is_timed_out(moot: &Moot, as_seen_by: usize) -> bool {
    view(moot, as_seen_by).is_timed_out(moot.key(XAN), moot.unix_s())
}

fn unasked(moot: &Moot) -> Vec<audit::Entry> {
    let mut entries = audit::entries(&view(moot, YUL), &Filter::default(), 0, 100);
    entries.retain(|entry| entry.summary.ends_with("done by a steward, unasked"));
    entries
}

fn undo(moot: &mut Moot, entry: &audit::Entry) {
    for command in audit::undo_entry(&view(moot, OWNER), entry.id).unwrap().commands {
        moot.order(OWNER, command);
    }
    moot.wait(5);
}

#[test]
fn the_only_steward_online_times_a_flooder_out_within_five_seconds_and_that_can_be_undone() {
    for (feeds, is_altered) in BOTH_KINDS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut moot = audited(8, feeds);
        allow_timeouts(&mut moot);
        let rooms = rooms(&mut moot);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        stop(&mut moot, [ANN, MEG]);
        moot.discarding = vec![0, 1, 2];
        moot.wait(60);
        flood(&mut moot, &rooms, is_altered);
        moot.wait(3);
        assert!(is_timed_out(&moot, YUL), "{feeds} {is_altered}");

        let [entry] = &unasked(&moot)[..] else { panic!("{:?}", unasked(&moot)) };
        assert!(entry.summary.starts_with("timed out m3"), "{}", entry.summary);
        undo(&mut moot, entry);
        moot.wait(10);
        assert!(!is_timed_out(&moot, YUL));
    }
}

#[test]
fn nobody_is_timed_out_unless_staff_allow_it_nor_for_honest_chat_or_old_posts() {
    let mut moot = Moot::on(3, true);
    let general = moot.general();
    flood(&mut moot, &[general], true);
    moot.wait(40);
    allow_timeouts(&mut moot);
    for number in 0..20 {
        // As a relay would replay them.
        let long_ago = moot.now().unix_ms - 3_600_000 * (number + 1);
        force(&mut moot, XAN, general, Body::text(SCAM), long_ago);
        assert_eq!(send(&mut moot, XAN, general, Body::text("lol")), Ok(()));
        assert_eq!(send(&mut moot, MEG, general, Body::text(SCAM)), Ok(()));
    }
    for _ in 0..20 {
        _ = send(&mut moot, XAN, general, Body::text("https://status.example"));
        moot.wait(4);
    }
    assert_eq!(unasked(&moot), []);
}

#[test]
fn nobody_is_timed_out_for_posts_that_a_relay_has_kept_back_or_that_were_blocked_afterwards() {
    let mut moot = Moot::on(3, true);
    allow_timeouts(&mut moot);
    moot.wait(100);
    let (general, now_ms) = (moot.general(), moot.now().unix_ms);
    for number in (0..11).rev() {
        force(&mut moot, XAN, general, Body::text(SCAM), now_ms - 6_500 - number * 5_100);
    }
    moot.wait(40);

    let add_words = Some(vec!["banana".into()]);
    change(&mut moot, MEG, FiltersChange { add_words, ..<_>::default() });
    let say_banana = |moot: &mut Moot, ago_ms| {
        for _ in 0..6 {
            force(moot, XAN, general, Body::text("banana"), moot.now().unix_ms - ago_ms);
        }
        moot.wait(20);
    };
    say_banana(&mut moot, 4_000);
    assert_eq!(unasked(&moot), []);
    say_banana(&mut moot, 0);
    assert!(is_timed_out(&moot, YUL));
}

#[test]
fn reports_that_share_a_link_are_a_flood_only_across_many_channels() {
    for (channels, is_flood) in [(1, false), (2, false), (6, true)] {
        let mut moot = Moot::on(3, true);
        allow_timeouts(&mut moot);
        let rooms = rooms(&mut moot);
        moot.wait(60);
        for (number, &channel) in rooms[..channels].iter().cycle().take(6).enumerate() {
            let report = Body::text(format!("test {number} failed: https://ci.example/run/7"));
            assert_eq!(send(&mut moot, XAN, channel, report), Ok(()));
        }
        moot.wait(10);
        assert_eq!(is_timed_out(&moot, YUL), is_flood, "{channels}");
    }
}

#[test]
fn a_steward_guards_its_private_channels_and_stands_in_for_one_that_has_died() {
    let mut moot = vault(true, true);
    allow_timeouts(&mut moot);
    stop(&mut moot, [OWNER]);
    flood(&mut moot, &[VAULT], true);
    moot.wait(3);
    assert_eq!(unasked(&moot).len(), 1);
}

#[test]
fn a_steward_that_guards_misses_nothing_of_a_channel_that_it_then_follows() {
    let mut moot = audited(3, true);
    let (channel, began_ms) = (rooms(&mut moot)[0], moot.now().unix_ms);
    let say = |moot: &mut Moot, text: &str| {
        send(moot, XAN, channel, Body::text(text)).unwrap();
        moot.wait(30);
    };
    say(&mut moot, "before");
    allow_timeouts(&mut moot);
    say(&mut moot, "guarded");
    moot.command(OWNER, Command::Follow { channel, since_ms: Some(began_ms) });
    say(&mut moot, "followed");
    change(&mut moot, MEG, FiltersChange { flood_timeout_seconds: Some(0), ..<_>::default() });
    say(&mut moot, "still followed");
    moot.command(OWNER, Command::Unfollow(channel));
    say(&mut moot, "unheard");
    let mut heard = moot.shown(OWNER);
    heard.sort();
    heard.dedup();
    assert_eq!(heard, ["before", "followed", "guarded", "still followed"]);
}

fn join(moot: &mut Moot, invite: &Invite, count: usize) {
    for _ in 0..count {
        let key = SecretKey::random(&mut moot.rng);
        ask_to_join(moot, invite, &key, 0);
    }
    moot.wait(5);
}

#[test]
fn a_burst_of_joins_brings_one_lockdown_and_a_trickle_or_a_backlog_none() {
    let mut moot = audited(3, true);
    change(&mut moot, MEG, FiltersChange { lockdown_joins: Some(10), ..<_>::default() });
    let terms = InviteTerms { max_uses: None, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else { panic!() };
    let members = |moot: &Moot| moot.fold(YUL).member_count(Scope::Community);
    stop(&mut moot, [OWNER]);
    join(&mut moot, &invite, 12);
    moot.wait(70);
    moot.restart_with_records(OWNER);
    for _ in 0..3 {
        moot.wait(30);
        join(&mut moot, &invite, 4);
    }
    assert_eq!((members(&moot), unasked(&moot)), (29, vec![]));

    join(&mut moot, &invite, 10);
    join(&mut moot, &invite, 10);
    let [entry] = &unasked(&moot)[..] else { panic!("{:?}", unasked(&moot)) };
    assert_eq!((members(&moot), entry.summary.starts_with("began a lockdown")), (39, true));
    undo(&mut moot, entry);
    join(&mut moot, &invite, 1);
    assert_eq!(view(&moot, YUL).setting(Field::Lockdown), Some(Setting::Number(0)));
}
