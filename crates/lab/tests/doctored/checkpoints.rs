//! Each exception for a newcomer who begins from a checkpoint excuses what it says, and nothing beside it.

use folkmoot_client::{Accepted, Verification};
use folkmoot_protocol::checkpoint::Checkpoint;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Draft;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::publish::Publisher;
use moot_lab::insider::forged;
use moot_lab::scenario::Checkpoints;
use moot_lab::simulate::BAD_VOUCHER;

use super::*;

const OWNER: usize = 0;
/// She joins at 7 s, before any voucher has objected, and so verifies from 67 s.
const NEWCOMER: usize = 9;
/// Kicked before the base, and readmitted at 30 s.
const KICKED: usize = 8;
const PRIVATE: u32 = 2;
/// When everyone testifies, and she has yet to verify.
const MIDWAY: Time = 65 * SECOND;

/// The sender speaks before the base and then every five seconds. A ban at 20 s brings a rotation.
fn played(kind: Checkpoints) -> Tape {
    let mut plot = Plot::calm(8, 60 * SECOND).with_checkpoints(kind);
    plot.send(-23 * SECOND, SENDER, 1, 40);
    plot.deed(-22 * SECOND, OWNER, Deed::Kick(KICKED));
    for (account, seconds) in [(BANNED[0], 3_600), (KICKED, 1)] {
        plot.deed(-24 * SECOND, OWNER, Deed::TimeOut { account, seconds });
    }
    plot.deed(7 * SECOND, NEWCOMER, Deed::Start(Disk::Empty));
    plot.deed(7 * SECOND, NEWCOMER, Deed::Join);
    plot.follow(16 * SECOND, NEWCOMER);
    plot.deed(20 * SECOND, MODERATOR, Deed::Ban(vec![BANNED[0]]));
    plot.deed(27 * SECOND, KICKED, Deed::Join);
    plot.deed(30 * SECOND, OWNER, Deed::Approve(KICKED));
    plot.follow(33 * SECOND, KICKED);
    (4..24).for_each(|n| plot.send((5 * n - 2) * SECOND, SENDER, 0, 40));
    [40, 110].into_iter().for_each(|at| plot.send(at * SECOND, SENDER, PRIVATE, 40));
    plot.send(50 * SECOND, NEWCOMER, 0, 40);
    plot.deed(17 * SECOND, NEWCOMER, Deed::Testify);
    (0..=NEWCOMER).for_each(|account| plot.deed(MIDWAY, account, Deed::Testify));
    let (tape, played) = play(SEED, plot).unwrap();
    played.unwrap();
    tape
}

static HONEST: LazyLock<Tape> = LazyLock::new(|| played(Checkpoints::Honest));
static LYING: LazyLock<Tape> = LazyLock::new(|| played(Checkpoints::Lying));

/// How often the doctored tape has a promise broken against one account.
fn against(account: usize, promise: Promise, tape: &Tape, doctor: impl FnOnce(&mut Tape)) -> usize {
    let mut tape = tape.clone();
    doctor(&mut tape);
    tape.entries.sort_by_key(|entry| entry.at);
    let violations = &tape.judge().promises[&promise].violations;
    let is_about = |text: &&String| {
        let mut accounts = text.split("account ").skip(1);
        accounts.next().is_some_and(|first| first.starts_with(&format!("{account} ")))
    };
    violations.iter().filter(is_about).count()
}

fn her_verifications(tape: &mut Tape) -> impl Iterator<Item = &mut Verification> {
    tape.entries.iter_mut().filter_map(|entry| match &mut entry.what {
        Observation::Status(status) if entry.account == NEWCOMER => Some(&mut status.verification),
        _ => None,
    })
}

fn fold_of(tape: &Tape, account: usize) -> Arc<Authority> {
    let fold = |entry: &Entry| match &entry.what {
        Observation::Believes(fold) if entry.account == account => Some(fold.clone()),
        _ => None,
    };
    tape.entries.iter().find_map(fold).unwrap()
}

fn key_of(tape: &Tape, account: usize) -> MemberKey {
    tape.script.accounts[account].key
}

/// The reader never shows what was sent in that second.
fn lose(tape: &mut Tape, reader: usize, second: Time) {
    let written_ms = tape.script.start_unix_ms + second as u64 * 1000;
    tape.entries.retain(|entry| match &entry.what {
        Observation::Shown(it) => {
            entry.account != reader || it.content.written_ms.abs_diff(written_ms) > 900
        }
        _ => true,
    });
}

/// The moderator has an event saved that no client folds.
fn save(tape: &mut Tape, at: Time, parent: EventId, date: u64) -> EventId {
    save_as(MODERATOR, Action::Merge { packed: false }, tape, at, (parent, date))
}

fn save_as(
    signer: usize,
    action: Action,
    tape: &mut Tape,
    at: Time,
    (parent, date): (EventId, u64),
) -> EventId {
    let address = tape.script.address.clone();
    let key = &address.member_key(&Seed(SEED).identity(signer as u32));
    let under = (signer != OWNER).then(|| grant_of(tape, signer));
    let draft = Draft {
        community: Some(address.community),
        under,
        parents: vec![parent],
        at: date,
        action,
    };
    let event = draft.sign(key).unwrap();
    let publisher = Publisher { control: &address.control, key, date };
    let envelope = publisher.control(&event, 0, &mut Seed(0).rng("", 0));
    let ok = format!(r#"["OK","{}",true,""]"#, envelope.id);
    add(tape, at, signer, Observation::Sent(0, Frame::Text(envelope.frame)));
    for relay in 0..8 {
        add(tape, at, signer, Observation::Received(relay, Frame::Text(ok.as_str().into())));
    }
    event.id()
}

fn grant(tape: &Tape) -> EventId {
    grant_of(tape, MODERATOR)
}

fn grant_of(tape: &Tape, account: usize) -> EventId {
    fold_of(tape, OWNER).terms(key_of(tape, account))[0].grant
}

/// She says from `at` on that her sends are held, or that they are not.
fn hold(tape: &mut Tape, at: Time, is_held: bool) {
    let status = tape.entries.iter().rev().find_map(|entry| match &entry.what {
        Observation::Status(status) if entry.account == NEWCOMER && entry.at <= at => {
            Some(status.clone())
        }
        _ => None,
    });
    let mut status = status.unwrap();
    status.hold = is_held.then_some(Hold::Unverified);
    tape.entries.retain(|entry| {
        let is_status = matches!(entry.what, Observation::Status(_));
        !(is_status && entry.account == NEWCOMER && (at..=MIDWAY).contains(&entry.at))
    });
    add(tape, at, NEWCOMER, Observation::Status(status));
}

fn date(tape: &Tape, at: Time) -> u64 {
    (tape.script.start_unix_ms / 1000).saturating_add_signed(at / SECOND)
}

fn spoil(tape: &mut Tape, at: Time) {
    let (parent, date) = (grant(tape), date(tape, at));
    save(tape, at, parent, date);
}

#[test]
fn the_true_tapes_keep_every_promise_and_she_takes_only_the_word_that_she_should() {
    use Checkpoints::*;
    for (kind, voucher) in
        [(Honest, OWNER), (Lying, BAD_VOUCHER), (Removed, OWNER), (Absent, OWNER)]
    {
        let mut tape = played(kind);
        for report in [tape.judge(), tape.until(MIDWAY).judge()] {
            assert!(report.broken().next().is_none(), "{kind:?}: {report}");
        }
        let voucher = key_of(&tape, voucher);
        let mut said = Vec::from_iter(her_verifications(&mut tape).map(|it| *it));
        said.dedup();
        let end =
            if kind == Lying { Verification::Refuted { voucher } } else { Verification::Verified };
        assert!(
            matches!(said[..], [_, Verification::Pending { voucher: by, .. }, last] if (by, last) == (voucher, end)),
            "{kind:?}: {said:?}"
        );
    }
}

#[test]
fn only_a_liar_excuses_her_and_only_until_she_has_verified() {
    let clear = |tape: &mut Tape| tape.script.lying_vouchers.clear();
    assert!(against(NEWCOMER, Promise::Delivery, &LYING.until(MIDWAY), clear) > 0);
    assert_eq!(against(NEWCOMER, Promise::Authority, &LYING.until(MIDWAY), clear), 2);
    assert_eq!(against(NEWCOMER, Promise::Delivery, &LYING, |it| lose(it, NEWCOMER, 103)), 1);
    assert_eq!(against(NEWCOMER, Promise::Delivery, &HONEST, |it| lose(it, NEWCOMER, 38)), 1);
    let her_message_is_lost = |tape: &mut Tape| lose(tape, READER, 50);
    assert_eq!(against(READER, Promise::Delivery, &LYING, her_message_is_lost), 0);
    assert_eq!(against(READER, Promise::Delivery, &HONEST, her_message_is_lost), 1);
}

#[test]
fn a_newcomer_who_does_not_name_her_liar_or_names_another() {
    let ending = |end| {
        move |tape: &mut Tape| {
            let is_pending = |it: &&mut Verification| matches!(it, Verification::Pending { .. });
            let later =
                her_verifications(tape).skip_while(|it| !is_pending(it)).skip_while(is_pending);
            later.for_each(|it| *it = end);
        }
    };
    let blames_the_owner = ending(Verification::Refuted { voucher: key_of(&HONEST, OWNER) });
    assert_eq!(against(NEWCOMER, Promise::Authority, &LYING, ending(Verification::Verified)), 1);
    assert_eq!(against(NEWCOMER, Promise::Authority, &LYING, blames_the_owner), 1);
    assert_eq!(against(NEWCOMER, Promise::Authority, &HONEST, blames_the_owner), 1);
}

#[test]
fn a_newcomer_who_believes_a_removed_voucher_or_keeps_quiet_about_her_checkpoint() {
    let removed = played(Checkpoints::Removed).until(MIDWAY);
    let believes_him = |tape: &mut Tape| {
        let key = key_of(tape, BAD_VOUCHER);
        for verification in her_verifications(tape) {
            if let Verification::Pending { voucher, .. } = verification {
                *voucher = key;
            }
        }
    };
    assert_eq!(against(NEWCOMER, Promise::Authority, &removed, believes_him), 1);
    let keeps_quiet = |tape: &mut Tape| her_verifications(tape).for_each(|it| *it = <_>::default());
    assert_eq!(against(NEWCOMER, Promise::Authority, &HONEST, keeps_quiet), 2);
}

#[test]
fn an_honest_vouchers_newcomer_who_is_wrong_about_one_account() {
    let base = fold_of(&HONEST, NEWCOMER).base().unwrap();
    let right = fold_of(&HONEST, OWNER).checkpoint(base).unwrap();
    let wrong = forged(&right, &[key_of(&HONEST, READER)]).unwrap();
    let breaches = [right, wrong].map(|checkpoint| {
        let fold = Authority::provisional(&checkpoint.checked_before()).unwrap();
        let believe =
            |it: &mut Tape| add(it, 16 * SECOND, NEWCOMER, Observation::Believes(fold.into()));
        against(NEWCOMER, Promise::Authority, &HONEST, believe)
    });
    assert_eq!(breaches, [0, 1]);
}

#[test]
fn an_honest_vouchers_newcomer_who_is_wrong_about_a_timeout() {
    let base = fold_of(&HONEST, NEWCOMER).base().unwrap();
    let right = fold_of(&HONEST, OWNER).checkpoint(base).unwrap().to_bytes();
    let [timed_out, other] = [BANNED[0], READER].map(|account| key_of(&HONEST, account).0);
    let (mut wrong, at) = (right.clone(), right.windows(32).position(|it| it == timed_out));
    wrong[at.unwrap()..][..32].copy_from_slice(&other);
    let breaches = [right, wrong].map(|bytes| {
        let checkpoint = Checkpoint::from_bytes(&bytes).unwrap();
        let fold = Authority::provisional(&checkpoint.checked_before()).unwrap();
        let believe =
            |it: &mut Tape| add(it, 16 * SECOND, NEWCOMER, Observation::Believes(fold.into()));
        against(NEWCOMER, Promise::Authority, &HONEST, believe)
    });
    assert_eq!(breaches, [0, 1]);
}

#[test]
fn a_newcomer_who_believes_a_demoted_voucher_whom_the_warrant_still_names() {
    let believed = |demoted_at: Time| {
        against(NEWCOMER, Promise::Authority, &LYING.until(MIDWAY), |tape| {
            let demote = Action::Demote { target: key_of(tape, BAD_VOUCHER) };
            let place = (grant_of(tape, BAD_VOUCHER), date(tape, demoted_at));
            save_as(OWNER, demote, tape, demoted_at, place);
        })
    };
    assert_eq!([-5 * SECOND, 5 * SECOND].map(believed), [1, 0]);
}

#[test]
fn a_newcomer_who_never_verifies() {
    let unverified = |end: Time| {
        against(NEWCOMER, Promise::Convergence, &HONEST, |tape| {
            let is_pending = |it: &Verification| matches!(it, Verification::Pending { .. });
            let pending = her_verifications(tape).map(|it| *it).find(is_pending).unwrap();
            her_verifications(tape).skip_while(|it| !is_pending(it)).for_each(|it| *it = pending);
            let last = tape.script.end;
            tape.entries.retain(|entry| entry.at <= end || entry.at == last);
            shift(tape, end - last, |entry| entry.at == last);
            tape.script.end = end;
        })
    };
    assert_eq!([125 * SECOND, 200 * SECOND].map(unverified), [0, 1]);
}

#[test]
fn only_a_spoiled_checkpoint_that_holds_her_excuses_a_late_adoption() {
    let late = |spoiled_at: Option<Time>, is_held: bool| {
        against(NEWCOMER, Promise::Adoption, &HONEST, |tape| {
            shift(tape, 11 * SECOND, |entry| {
                let adopts = matches!(entry.what, Observation::Told(Event::Adopted { .. }));
                adopts && entry.account == NEWCOMER && entry.at >= 20 * SECOND
            });
            hold(tape, 19 * SECOND, is_held);
            spoiled_at.into_iter().for_each(|at| spoil(tape, at));
        })
    };
    let unexcused = late(None, true);
    assert!(unexcused > 0 && late(Some(19 * SECOND), true) < unexcused);
    assert_eq!([late(Some(19 * SECOND), false), late(Some(60 * SECOND), true)], [unexcused; 2]);
}

#[test]
fn she_may_lack_a_later_event_only_while_a_spoiled_checkpoint_holds_her_and_not_for_long() {
    let (midway, early) = (HONEST.until(MIDWAY), fold_of(&HONEST, NEWCOMER));
    let behind = |is_spoiled: bool, held_from: Option<Time>| {
        against(NEWCOMER, Promise::Convergence, &midway, |tape| {
            add(tape, MIDWAY, NEWCOMER, Observation::Believes(early.clone()));
            hold(tape, held_from.unwrap_or(MIDWAY), held_from.is_some());
            is_spoiled.then(|| spoil(tape, 25 * SECOND));
        })
    };
    let lately = Some(MIDWAY - 5 * SECOND);
    assert_eq!([behind(false, lately), behind(true, None), behind(true, lately)], [1, 1, 0]);
    assert!(behind(true, Some(25 * SECOND)) > 0);
}

#[test]
fn a_backdated_event_that_races_the_base_binds_her_only_once_it_is_cited() {
    let lacking = |account, cited_at: Option<Time>| {
        against(account, Promise::Convergence, &HONEST.until(MIDWAY), |tape| {
            let (parent, long_ago) = (grant(tape), date(tape, -23 * SECOND));
            let racing = save(tape, 25 * SECOND, parent, long_ago);
            if let Some(at) = cited_at {
                let date = date(tape, at);
                save(tape, at, racing, date);
            }
        })
    };
    assert_eq!([lacking(READER, None), lacking(NEWCOMER, None)], [1, 0]);
    assert_eq!([30, 60].map(|at| lacking(NEWCOMER, Some(at * SECOND))), [1, 0]);
}

#[test]
fn older_history_and_private_channels_are_owed_once_she_has_verified() {
    let fetch = |at: Time, channel| {
        move |tape: &mut Tape| add(tape, at, NEWCOMER, Observation::Fetched(at, channel, None))
    };
    let unfetched = |at| against(NEWCOMER, Promise::Retrievable, &HONEST, fetch(at * SECOND, 1));
    assert_eq!([50, 100].map(unfetched), [0, 1]);
    let later_history = against(NEWCOMER, Promise::Retrievable, &HONEST, |tape| {
        lose(tape, NEWCOMER, 38);
        fetch(55 * SECOND, 0)(tape);
    });
    assert_eq!(later_history, 1);

    let channel = HONEST.script.channels[PRIVATE as usize];
    let follow =
        Observation::Asked(Command::Follow { channel, since_ms: None }, Ok(Accepted::Done));
    let unshown =
        against(NEWCOMER, Promise::Delivery, &HONEST, |it| add(it, 20 * SECOND, NEWCOMER, follow));
    assert_eq!(unshown, 1, "of the two private messages, one came after she had verified");
}

#[test]
fn a_readmitted_reader_is_owed_her_later_messages() {
    assert_eq!(against(KICKED, Promise::Delivery, &HONEST, |it| lose(it, KICKED, 50)), 1);
}
