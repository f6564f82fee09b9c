//! A thread is whole unless a reply may be under a key that its reader is owed.

use std::ops::RangeInclusive;

use folkmoot_client::{Cause, Command, Event, Outcome, StaffCommand};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::direct::{Pair, Voucher};
use folkmoot_protocol::ids::{ChannelId, EventId, MessageId, Scope};
use folkmoot_protocol::message::{Body, KeyRef, Sealing, epoch_ref};
use folkmoot_protocol::wire::{Envelope, KIND};

use crate::attestations::{ALL_KINDS, MadeUp, attest, with_a_made_up_rotation};
use crate::moot::*;
use crate::moves::{VAULT, stop};
use crate::traffic::BOTH_KINDS;
use crate::whole_pages::made_up_rotation;

/// The ids of two posts that are written now.
fn roots(moot: &mut Moot) -> [MessageId; 2] {
    [(); 2].map(|()| moot.seal(XAN, "root", moot.now().unix_ms).0.id())
}

fn reply(root: MessageId) -> Body {
    let (text, reply_to, mentions, files) = ("reply".into(), None, Vec::new(), Vec::new());
    Body::RichPost { text, reply_to, mentions, thread: Some(root), files }
}

/// Xan writes an envelope in a thread, which claims to be sealed under `epoch`.
fn spoil(moot: &mut Moot, root: MessageId, epoch: EventId) {
    let (me, sent_ms) = (moot.secret_key(XAN), moot.now().unix_ms);
    let (content, _, destination) = moot.seal_body(XAN, reply(root), sent_ms);
    let key = KeyRef { community: epoch_ref(epoch), channel: None };
    let sealed = Sealing { content: content.clone(), sent_ms, head: epoch }.seal(
        &me,
        me.public(),
        moot.address.community,
        &moot.address.control,
        (key, &me.secret()),
        &mut moot.rng,
    );
    moot.publish(XAN, |publisher, _| publisher.message(&content, &sealed, &destination));
}

/// Yul asks for these threads together. Gives whether each is whole, or nothing for one that has not ended in 12 s.
fn read<const N: usize>(moot: &mut Moot, roots: [MessageId; N]) -> [Option<bool>; N] {
    moot.members[YUL].events.clear();
    for root in roots {
        moot.command(
            YUL,
            Command::FindThread { channel: moot.general(), root, since: 0, until: None },
        );
    }
    moot.wait(12);
    let mut ends =
        Vec::from_iter(moot.members[YUL].events.iter().filter_map(|event| match event {
            Event::Finished { task, result: Ok(Outcome::Amendments { whole, left }) } => {
                Some((*task, whole.is_some() && left.values().all(|gaps| gaps.is_empty())))
            }
            _ => None,
        }));
    ends.sort();
    std::array::from_fn(|place| ends.get(place).map(|&(_, is_whole)| is_whole))
}

#[test]
fn junk_under_a_current_rotation_without_keys_holds_neither_its_thread_nor_another() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        moot.members[OWNER].running = false;
        let epoch = moot.forge(MEG, made_up_rotation(&moot));
        moot.wait(60);
        let roots = roots(&mut moot);
        spoil(&mut moot, roots[0], epoch);
        assert_eq!(read(&mut moot, roots), [Some(true); 2], "feeds: {feeds}");
    }
}

#[test]
fn nor_does_junk_under_any_kind_of_made_up_rotation_of_the_past() {
    for kind in ALL_KINDS {
        let (mut moot, draft) = with_a_made_up_rotation(3, false, kind);
        let epoch = draft.sign(&moot.secret_key(MEG)).unwrap().id();
        let roots = roots(&mut moot);
        spoil(&mut moot, roots[0], epoch);
        assert_eq!(read(&mut moot, roots), [Some(true); 2], "{kind:?}");
    }
}

#[test]
fn only_the_thread_with_a_reply_under_a_used_key_that_has_not_come_is_incomplete() {
    for kind in [MadeUp::Counting, MadeUp::Void] {
        let (mut moot, draft) = with_a_made_up_rotation(3, true, kind);
        let epoch = draft.clone().sign(&moot.secret_key(MEG)).unwrap().id();
        attest(&mut moot, XAN, draft);
        moot.wait(700);
        let roots = roots(&mut moot);
        spoil(&mut moot, roots[0], epoch);
        assert_eq!(read(&mut moot, roots), [Some(false), Some(true)], "{kind:?}");
    }
}

#[test]
fn a_thread_is_incomplete_if_such_a_key_may_have_moved_its_address() {
    for kind in ALL_KINDS {
        let (mut moot, draft) = with_a_made_up_rotation(3, true, kind);
        let [early, _] = roots(&mut moot);
        attest(&mut moot, XAN, draft);
        moot.wait(700);
        let [late, _] = roots(&mut moot);
        assert_eq!(read(&mut moot, [early, late]), [Some(false), Some(true)], "{kind:?}");
    }
}

/// Nothing in the log leads to that rotation.
#[test]
fn a_new_device_finds_a_reply_that_was_sent_under_a_void_rotation() {
    let mut moot = Moot::on(8, true);
    let [root, _] = roots(&mut moot);
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    stop(&mut moot, [OWNER, ANN, YUL]);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    moot.command(XAN, Command::Send { channel: moot.general(), body: reply(root) });
    moot.wait(5);
    stop(&mut moot, [MEG, XAN]);
    moot.forge(OWNER, demotion);
    moot.wait(700);
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    assert_eq!(read(&mut moot, [root]), [Some(true)]);
    let events = moot.members[YUL].events.iter();
    let mut before_the_end = events.take_while(|event| !matches!(event, Event::Finished { .. }));
    assert!(before_the_end.any(|event| matches!(event, Event::Message(_))));
}

/// A later epoch gives her the text key of that one at once, but its secret has to be fetched.
#[test]
fn a_deletion_under_an_epoch_that_the_reader_has_missed_comes_before_the_search_ends() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let (channel, [of, _]) = (moot.general(), roots(&mut moot));
        stop(&mut moot, [YUL]);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.command(XAN, Command::Send { channel, body: Body::Delete { of } });
        moot.wait(5);
        (0..3).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
        moot.wait(700);
        moot.members[YUL].lag = 5 * TICK;
        moot.restart(YUL);
        moot.wait(10);
        moot.members[YUL].events.clear();
        moot.command(
            YUL,
            Command::FindAmendments { channels: vec![channel], since: 1, until: None },
        );
        moot.wait(12);
        let order = moot.members[YUL].events.iter().filter_map(|event| match event {
            Event::Message(_) => Some("deletion"),
            Event::Finished { result: Ok(Outcome::Amendments { whole: Some(_), .. }), .. } => {
                Some("whole")
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(order), ["deletion", "whole"], "feeds: {feeds}");
    }
}

/// Gives the seconds that Yul is told are whole, and what key she is told is missing.
fn ask(moot: &mut Moot, command: Command) -> (Option<RangeInclusive<u64>>, Option<Cause>) {
    let is_thread = matches!(command, Command::FindThread { .. });
    moot.members[YUL].events.clear();
    moot.command(YUL, command);
    moot.wait(12);
    let end = moot.members[YUL].events.iter().find_map(|event| match event {
        Event::Finished { result: Ok(Outcome::Amendments { whole, left }), .. } => {
            let Some(gap) = left.get(&moot.general()).and_then(|gaps| gaps.iter().next()) else {
                return Some((whole.clone(), None));
            };
            let rest = whole.as_ref().filter(|whole| !is_thread && gap.until < *whole.end());
            Some((rest.map(|whole| gap.until + 1..=*whole.end()), Some(gap.cause.clone())))
        }
        _ => None,
    });
    end.expect("it has not ended")
}

fn find_edits(moot: &mut Moot) -> Option<RangeInclusive<u64>> {
    let channels = vec![moot.general()];
    ask(moot, Command::FindAmendments { channels, since: 1, until: None }).0
}

#[test]
fn edits_are_whole_only_from_after_a_used_key_that_may_have_moved_their_address() {
    for kind in ALL_KINDS {
        for is_used in [false, true] {
            let (mut moot, draft) = with_a_made_up_rotation(3, true, kind);
            let then = moot.unix_s();
            if is_used {
                attest(&mut moot, XAN, draft);
            }
            moot.wait(1_000);
            let whole = find_edits(&mut moot).unwrap();
            let are_whole = [then, then + 700].map(|second| whole.contains(&second));
            assert_eq!(are_whole, [!is_used, true], "{kind:?}");
        }
    }
}

#[test]
fn a_thread_that_lacks_a_key_says_which_kind() {
    for (kind, cause) in [(MadeUp::Counting, Cause::NoKey), (MadeUp::Void, Cause::UnknownAddress)] {
        let (mut moot, draft) = with_a_made_up_rotation(3, true, kind);
        let (channel, [root, _]) = (moot.general(), roots(&mut moot));
        attest(&mut moot, XAN, draft);
        moot.wait(700);
        let command = Command::FindThread { channel, root, since: 0, until: None };
        assert_eq!(ask(&mut moot, command), (None, Some(cause)));
    }
}

/// The causes of what Yul's search for edits in these channels leaves of each.
fn left_of(moot: &mut Moot, channels: &[ChannelId]) -> Vec<Vec<Cause>> {
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::FindAmendments { channels: channels.into(), since: 1, until: None });
    moot.wait(14);
    let left = moot.members[YUL].events.iter().find_map(|event| match event {
        Event::Finished { result: Ok(Outcome::Amendments { whole: Some(_), left }), .. } => {
            Some(left)
        }
        _ => None,
    });
    let firm = |id| left.unwrap()[id].iter().filter(|gap| gap.is_firm());
    channels.iter().map(|id| firm(id).map(|gap| gap.cause.clone()).collect()).collect()
}

#[test]
fn one_private_channels_missing_key_marks_no_search_of_the_others() {
    let mut moot = crate::moves::with_a_private_channel(true);
    let rotation = moot.fold(ANN).rotations(VAULT.scope()).next_back().unwrap().event.clone();
    let draft = moot.draft(OWNER, rotation.action().clone());
    stop(&mut moot, OWNER..YUL);
    moot.forge(OWNER, draft);
    moot.wait(700);
    let general = moot.general();
    let left = left_of(&mut moot, &[general, VAULT]);
    assert!(left[0].is_empty() && !left[1].is_empty(), "{left:?}");
}

#[test]
fn edits_in_a_conversation_that_has_not_been_carried_over_are_not_called_known() {
    let mut moot = Moot::on(3, true);
    crate::direct::dm(&mut moot, XAN, YUL, "my password");
    crate::direct::dm(&mut moot, YUL, XAN, "delete that");
    let channel = crate::direct::conversation(&mut moot, YUL, XAN);
    stop(&mut moot, [XAN, YUL]);
    crate::moves::Move::new(&mut moot).in_full();
    moot.restart_with_records(YUL);
    moot.wait(20);
    assert_eq!(left_of(&mut moot, &[channel]), [[Cause::Uncarried { is_awaited: true }]]);
    moot.restart_with_records(XAN);
    moot.wait(60);
    assert_eq!(left_of(&mut moot, &[channel]), [[]]);
}

#[test]
fn a_peers_false_voucher_hides_nothing_that_the_member_wrote() {
    let mut moot = Moot::on(3, true);
    crate::direct::dm(&mut moot, XAN, YUL, "lend me ten");
    crate::direct::dm(&mut moot, YUL, XAN, "you owe me ten");
    stop(&mut moot, [XAN, YUL]);
    crate::moves::Move::new(&mut moot).in_full();
    moot.restart(YUL);
    moot.wait(20);
    let channel = crate::direct::conversation(&mut moot, YUL, XAN);
    assert_eq!(left_of(&mut moot, &[channel]), [[Cause::Uncarried { is_awaited: true }]]);

    let pair = Pair::new(&moot.secret_key(XAN), moot.key(YUL), moot.address.community).unwrap();
    let (fold, write_key) = (moot.fold(OWNER), moot.seal(OWNER, "", 0).2.write_key);
    for (_, change) in fold.edits(Field::Relays, None) {
        for author in [XAN, YUL].map(|member| moot.key(member)) {
            let sealed = Voucher { author, change, from: 0 }.seal(&pair, &mut moot.rng);
            let (key, date, at) =
                (Voucher::publisher(&pair), moot.unix_s(), [Voucher::address(&pair)]);
            moot.publish(XAN, |_, _| {
                Envelope::under(Some(&write_key), &key, KIND, date, &at, &sealed)
            });
        }
    }
    let is_reported = !left_of(&mut moot, &[channel])[0].is_empty();
    assert!(is_reported);
}
