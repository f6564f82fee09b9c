//! Work that has waited goes by itself unless it was overtaken, and shows nothing to anyone who was to be kept out.

use std::time::Duration;

use folkmoot_client::{Command, Event, InviteTerms, Outcome, Queued, StaffCommand};
use folkmoot_protocol::control::{Action, Permissions, Rank};
use folkmoot_protocol::ids::{MessageId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Payload;

use crate::member_roles::{audited, view};
use crate::moot::*;
use crate::moves::{VAULT, stop, with_a_private_channel};
use crate::old_decisions::{ban, set_steward};
use crate::queued_work::{Backup, back_up};
use crate::successions::readable_by;
use crate::traffic::{BOTH_KINDS, general_address, withhold};

const SECRET: &str = "the door code is 4711";

fn send(moot: &mut Moot, member: usize, body: Body) -> MessageId {
    moot.command(member, Command::Send { channel: moot.general(), body });
    moot.members[member].client.outbox().last().unwrap().0.id()
}

fn go_offline(moot: &mut Moot, member: usize) {
    moot.part(member, 0..moot.relays.len());
    moot.wait(1);
}

fn reconnect(moot: &mut Moot, member: usize) {
    moot.part(member, []);
    moot.wait(60);
}

fn queue(moot: &Moot, member: usize) -> Vec<Queued> {
    moot.members[member].client.queue()
}

fn assert_kept_from_xan(moot: &Moot, case: &str) {
    assert!(moot.shown(YUL).contains(&SECRET), "{case}: it was not sent");
    assert!(!readable_by(moot, XAN).contains(&SECRET.into()), "{case}: Xan reads it");
}

#[test]
fn a_post_behind_a_queued_removal_is_kept_from_its_target() {
    for (has_steward, restarts, is_kick, away_s) in [
        (true, false, false, 30),
        (false, false, true, 30),
        (false, true, false, 30),
        (true, true, true, 1),
        (false, false, false, 1),
    ] {
        let mut moot = audited(3, true);
        set_steward(&mut moot, OWNER, has_steward);
        go_offline(&mut moot, MEG);
        let (scope, targets, reason) = (Scope::Community, vec![moot.key(XAN)], String::new());
        let kick = StaffCommand::Kick { scope, targets, reason };
        let removal = if is_kick { kick } else { ban(moot.key(XAN)) };
        moot.command(MEG, Command::Staff(removal));
        send(&mut moot, MEG, Body::text(SECRET));
        moot.wait(away_s);
        if restarts {
            moot.restart_with_records(MEG);
        }
        reconnect(&mut moot, MEG);
        assert_kept_from_xan(&moot, &format!("{has_steward} {restarts} {is_kick} {away_s}"));
        assert_eq!(queue(&moot, MEG), []);
    }
}

#[test]
fn so_is_one_behind_a_ban_that_was_signed_on_a_dead_line() {
    for restarts in [false, true] {
        let mut moot = audited(3, true);
        set_steward(&mut moot, OWNER, false);
        moot.swallowing = vec![0, 1, 2];
        moot.command(MEG, Command::Staff(ban(moot.key(XAN))));
        moot.wait(2);
        go_offline(&mut moot, MEG);
        moot.swallowing.clear();
        moot.wait(15);
        assert!(moot.fold(MEG).is_banned(moot.key(XAN)), "it was not signed");
        send(&mut moot, MEG, Body::text(SECRET));
        moot.wait(1);
        if restarts {
            moot.restart_with_records(MEG);
        }
        reconnect(&mut moot, MEG);
        moot.wait(60);
        assert_kept_from_xan(&moot, &restarts.to_string());
    }
}

#[test]
fn so_is_one_that_is_written_once_the_queued_ban_is_saved() {
    let mut moot = audited(3, true);
    set_steward(&mut moot, OWNER, false);
    go_offline(&mut moot, MEG);
    moot.command(MEG, Command::Staff(ban(moot.key(XAN))));
    reconnect(&mut moot, MEG);
    moot.restart_with_records(MEG);
    send(&mut moot, MEG, Body::text(SECRET));
    moot.wait(10);
    assert_kept_from_xan(&moot, "later");
}

#[test]
fn staff_who_may_not_rotate_wait_for_a_steward_after_a_queued_ban() {
    let mut moot = audited(3, true);
    let (to, rank, permissions) = (moot.key(MEG), Rank::MODERATOR, Permissions::BAN);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    moot.wait(10);
    set_steward(&mut moot, OWNER, false);
    go_offline(&mut moot, MEG);
    moot.command(MEG, Command::Staff(ban(moot.key(XAN))));
    send(&mut moot, MEG, Body::text(SECRET));
    reconnect(&mut moot, MEG);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
    set_steward(&mut moot, OWNER, true);
    moot.wait(15);
    assert_kept_from_xan(&moot, "no right to rotate");
    assert_eq!(queue(&moot, MEG), []);
}

#[test]
fn a_post_behind_a_prompt_or_cancelled_ban_changes_no_key() {
    for is_cancelled in [false, true] {
        let mut moot = audited(3, true);
        set_steward(&mut moot, OWNER, false);
        let epoch = moot.epoch();
        moot.part(MEG, (0..3).filter(|_| is_cancelled));
        moot.wait(1);
        moot.command(MEG, Command::Staff(ban(moot.key(XAN))));
        send(&mut moot, MEG, Body::text("calm down"));
        if is_cancelled {
            moot.command(MEG, Command::CancelWork(queue(&moot, MEG)[0].id));
        }
        reconnect(&mut moot, MEG);
        assert_eq!((moot.shown(YUL), moot.epoch()), (vec!["calm down"], epoch));
    }
}

#[test]
fn a_post_behind_a_ban_that_fails_is_held_until_its_author_resumes_it() {
    for (was_signed, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut moot = audited(3, true);
        if was_signed {
            moot.swallowing = vec![0, 1, 2];
            moot.command(MEG, Command::Staff(ban(moot.key(XAN))));
            moot.wait(2);
            go_offline(&mut moot, MEG);
            moot.swallowing.clear();
            moot.wait(15);
        } else {
            go_offline(&mut moot, MEG);
            moot.command(MEG, Command::Staff(ban(moot.key(XAN))));
        }
        let post = send(&mut moot, MEG, Body::text(SECRET));
        moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
        moot.wait(30);
        if restarts {
            moot.restart_with_records(MEG);
        }
        reconnect(&mut moot, MEG);
        send(&mut moot, MEG, Body::text("later"));
        moot.wait(10);
        assert_eq!(readable_by(&moot, XAN), ["later"], "{was_signed} {restarts}");
        moot.command(MEG, Command::ResumeWork(post.into()));
        moot.wait(10);
        assert!(moot.shown(YUL).contains(&SECRET), "{was_signed} {restarts}");
    }
}

pub fn admit_without_history(moot: &mut Moot) -> usize {
    let terms = InviteTerms { withholds_history: true, ..InviteTerms::default() };
    let Outcome::Invite(invite) = moot.order(OWNER, StaffCommand::Invite(terms)) else {
        panic!("no invite")
    };
    let newcomer = moot.arrive(&invite);
    moot.wait(60);
    newcomer
}

fn rotate(moot: &mut Moot, times: usize) {
    (0..times).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
}

fn bodies(moot: &Moot, reader: usize) -> impl Iterator<Item = &Body> {
    moot.members[reader].events.iter().filter_map(|event| match event {
        Event::Message(arrival) => Some(&arrival.message.content.body),
        _ => None,
    })
}

#[test]
fn a_post_and_a_deletion_go_after_a_crash_though_someone_has_joined() {
    for (feeds, rotations) in [(true, 0), (false, 0), (true, 40)] {
        let mut moot = audited(3, feeds);
        let of = send(&mut moot, MEG, Body::text("regretted"));
        moot.wait(60);
        // They wait behind a post on a dead line, and the disk has no word of whether they have left.
        moot.swallowing = vec![0, 1, 2];
        send(&mut moot, MEG, Body::text("first"));
        moot.wait(3);
        send(&mut moot, MEG, Body::text(SECRET));
        send(&mut moot, MEG, Body::Delete { of });
        moot.wait(1);
        stop(&mut moot, [MEG]);
        moot.swallowing.clear();
        assert!(!moot.shown(YUL).contains(&SECRET));
        admit_without_history(&mut moot);
        rotate(&mut moot, rotations);
        moot.restart_with_records(MEG);
        moot.wait(15);
        assert_eq!(queue(&moot, MEG), [], "{feeds} {rotations}");
        assert!(moot.shown(YUL).contains(&SECRET));
        assert!(bodies(&moot, YUL).any(|body| *body == Body::Delete { of }));
    }
}

fn roll_back(moot: &mut Moot, member: usize, Backup { log, records }: Backup) {
    (moot.members[member].log, moot.members[member].records) = (log, records);
    moot.restart_with_records(member);
    moot.wait(40);
}

#[test]
fn a_rolled_back_disk_resends_no_post_however_many_keys_later_it_was_saved() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(3, feeds);
        go_offline(&mut moot, MEG);
        send(&mut moot, MEG, Body::text(SECRET));
        moot.wait(1);
        let backup = back_up(&moot, MEG);
        rotate(&mut moot, 20);
        reconnect(&mut moot, MEG);
        assert!(moot.shown(YUL).contains(&SECRET));
        stop(&mut moot, [MEG]);
        rotate(&mut moot, 20);
        let nia = admit_without_history(&mut moot);
        roll_back(&mut moot, MEG, backup);
        assert_eq!((readable_by(&moot, nia), queue(&moot, MEG)), (vec![], vec![]), "{feeds}");
    }
}

#[test]
fn nor_if_its_keys_come_late_or_not_at_all() {
    for (feeds, late_s) in [(false, 0), (true, 0), (false, 90)] {
        let mut moot = audited(3, feeds);
        go_offline(&mut moot, MEG);
        send(&mut moot, MEG, Body::text(SECRET));
        moot.wait(1);
        let backup = back_up(&moot, MEG);
        rotate(&mut moot, 1);
        reconnect(&mut moot, MEG);
        assert!(moot.shown(YUL).contains(&SECRET));
        stop(&mut moot, [MEG]);
        let nia = admit_without_history(&mut moot);
        let control = moot.address.control.clone();
        let lies = withhold(&mut moot, move |it| {
            let payload = it.envelope().and_then(|envelope| control.open(&envelope.content).ok());
            matches!(payload, Some(Payload::Piece(_) | Payload::Delivery(_)))
        });
        roll_back(&mut moot, MEG, backup);
        moot.wait(late_s);
        lies.assert_told();
        moot.tamper = Box::new(|passing| vec![passing.frame]);
        moot.wait(180);
        send(&mut moot, MEG, Body::text("later"));
        moot.wait(10);
        assert_eq!(readable_by(&moot, nia), ["later"], "{feeds} {late_s}");
    }
}

#[test]
fn nor_does_a_copied_home_that_meets_the_post_while_it_is_held() {
    let mut moot = audited(3, true);
    go_offline(&mut moot, MEG);
    send(&mut moot, MEG, Body::text(SECRET));
    moot.wait(1);
    let Backup { log, records } = back_up(&moot, MEG);
    reconnect(&mut moot, MEG);
    stop(&mut moot, [MEG]);
    let nia = admit_without_history(&mut moot);
    (moot.members[MEG].log, moot.members[MEG].records) = (log, records);
    moot.restart_with_records(MEG);
    moot.members[MEG].client.hold_copied_work();
    moot.wait(10);
    moot.command(MEG, Command::History { channel: moot.general(), until: None, count: 100 });
    moot.wait(20);
    moot.command(MEG, Command::ResumeWork(queue(&moot, MEG)[0].id));
    moot.wait(30);
    assert_eq!((readable_by(&moot, nia), queue(&moot, MEG)), (vec![], vec![]));
}

#[test]
fn an_edit_of_a_held_post_is_held_and_resumed_with_it() {
    let mut moot = audited(3, true);
    go_offline(&mut moot, MEG);
    let of = send(&mut moot, MEG, Body::text("frist"));
    moot.members[MEG].client.hold_copied_work();
    let edit = Body::Edit { of, text: "first".into() };
    send(&mut moot, MEG, edit.clone());
    reconnect(&mut moot, MEG);
    assert_eq!(queue(&moot, MEG).len(), 2);
    moot.command(MEG, Command::ResumeWork(of.into()));
    moot.wait(20);
    assert!(bodies(&moot, YUL).any(|body| *body == edit));
}

#[test]
fn a_rolled_back_disk_resends_no_post_in_a_private_channel() {
    let mut moot = with_a_private_channel(true);
    go_offline(&mut moot, YUL);
    moot.command(YUL, Command::Send { channel: VAULT, body: Body::text(SECRET) });
    moot.wait(1);
    let backup = back_up(&moot, YUL);
    (0..20).for_each(|_| _ = moot.order(ANN, StaffCommand::Rotate(VAULT.scope())));
    rotate(&mut moot, 20);
    reconnect(&mut moot, YUL);
    assert!(moot.shown(YUL).contains(&SECRET));
    stop(&mut moot, [YUL]);
    let nia = admit_without_history(&mut moot);
    moot.order(ANN, StaffCommand::AddToChannel { channel: VAULT, members: vec![moot.key(nia)] });
    moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
    roll_back(&mut moot, YUL, backup);
    moot.command(nia, Command::History { channel: VAULT, until: None, count: 100 });
    moot.wait(30);
    assert!(!moot.shown(nia).contains(&SECRET));
}

/// Whether Xan's reaction with that emoji stands, by the rule of a reader's store.
fn has_reacted(moot: &Moot, with: &str) -> bool {
    let all = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Message(arrival) => match &arrival.message.content.body {
            Body::React { emoji, on, .. } if emoji == with => {
                Some((arrival.message.content.written_ms, *on))
            }
            _ => None,
        },
        _ => None,
    });
    all.max().is_some_and(|(_, on)| on)
}

#[test]
fn an_offline_reaction_is_held_only_behind_a_contrary_one_whatever_the_clock() {
    for (fast_ms, slow_ms) in [(0, 0), (3_600_000, 0), (0, 3_600_000)] {
        let mut moot = audited(3, true);
        let (to, laptop) = (send(&mut moot, YUL, Body::text("post")), moot.second_device(XAN));
        moot.wait(10);
        go_offline(&mut moot, laptop);
        (moot.members[laptop].fast_ms, moot.members[laptop].slow_ms) = (fast_ms, slow_ms);
        moot.restart_with_records(laptop);
        let react = |moot: &mut Moot, device, all: &[(&str, bool)]| {
            for &(emoji, on) in all {
                send(moot, device, Body::React { to, emoji: emoji.into(), on });
                moot.wait(12);
            }
        };
        react(&mut moot, laptop, &[("a", true), ("b", true), ("c", true), ("c", false)]);
        react(&mut moot, XAN, &[("a", true), ("a", false), ("b", true)]);
        reconnect(&mut moot, laptop);
        assert_eq!(["a", "b", "c"].map(|it| has_reacted(&moot, it)), [false, true, false]);
        let [Queued { id, held: Some(_), .. }] = queue(&moot, laptop)[..] else {
            panic!("{fast_ms} {slow_ms}: {:?}", queue(&moot, laptop))
        };
        moot.command(laptop, Command::ResumeWork(id));
        moot.wait(10);
        assert!(has_reacted(&moot, "a") && queue(&moot, laptop).is_empty());
    }
}

#[test]
fn nor_does_it_go_if_the_relays_do_not_show_whether_there_is_one() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(3, feeds);
        let (to, laptop) = (send(&mut moot, YUL, Body::text("post")), moot.second_device(XAN));
        moot.wait(10);
        go_offline(&mut moot, laptop);
        moot.members[laptop].fast_ms = 3_600_000;
        moot.restart_with_records(laptop);
        for (device, on) in [(laptop, true), (XAN, true), (XAN, false)] {
            send(&mut moot, device, Body::React { to, emoji: "a".into(), on });
            moot.wait(12);
        }
        let address = general_address(&mut moot);
        let lies = withhold(&mut moot, move |it| it.member == laptop && it.cause.reads(address));
        reconnect(&mut moot, laptop);
        moot.wait(60);
        lies.assert_told();
        assert!(!has_reacted(&moot, "a"), "{feeds}");
        // A relay with feeds that leaves a request open is dialled again, and so the reading begins again.
        let held = Vec::from_iter(queue(&moot, laptop).iter().map(|it| it.held.is_some()));
        assert_eq!(held, [!feeds]);
    }
}

#[test]
fn a_void_action_that_relays_took_never_leaves_its_signers_log() {
    for feeds in BOTH_KINDS {
        let mut moot = audited(8, feeds);
        let xan = moot.key(XAN);
        moot.ban(ANN, xan);
        moot.command(ANN, Command::Typing);
        moot.wait(2);
        // She hears of her own ban just after signing, and from then on no longer listens to herself.
        moot.members[ANN].lag = Duration::from_secs(1);
        moot.command(OWNER, Command::Staff(ban(moot.key(ANN))));
        (0..25).for_each(|_| moot.tick());
        moot.swallowing = (3..8).collect();
        moot.command(ANN, Command::Staff(StaffCommand::Unban(vec![xan])));
        moot.tick();
        let unban = moot.fold(ANN).heads().next().unwrap();
        assert!(matches!(moot.fold(ANN).event(unban).unwrap().action(), Action::Unban { .. }));
        moot.wait(2);
        moot.members[ANN].lag = Duration::ZERO;
        go_offline(&mut moot, ANN);
        moot.swallowing.clear();
        moot.order(
            OWNER,
            StaffCommand::Ban { targets: vec![xan], purge: true, reason: String::new() },
        );
        moot.wait(40);
        moot.part(ANN, []);
        for _ in 0..3_000 {
            moot.tick();
            assert!(moot.fold(ANN).holds(unban), "{feeds}");
        }
        assert!(view(&moot, ANN).is_purged(xan));
    }
}
