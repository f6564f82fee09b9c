//! The checker can fail. Each test takes the tape of a run that kept every promise, alters it to what a broken client
//! or relay would have left, and requires that promise to be reported.

mod checkpoints;
mod pages;

use std::sync::{Arc, LazyLock};

use folkmoot_check::{Promise, Reach, Report, SECOND, Start, Time};
use folkmoot_client::{Command, Event, Frame, Hold, Progress, StaffCommand};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::{Dealer, EpochSecret, Prefix, SignedHeader, deliver};
use folkmoot_protocol::message::{Body, Message};
use folkmoot_protocol::wire::{Envelope, KIND, Payload, Place, Tag};
use moot_lab::plan::Seed;
use moot_lab::simulate::{Deed, Disk, Entry, Observation, Plot, Tape, play};

const SEED: u64 = 1;
const MODERATOR: usize = 3;
const SENDER: usize = 5;
const READER: usize = 6;
/// Banned at 10 s and at 20 s, and so locked out at 10 s and at 50 s.
const BANNED: [usize; 2] = [7, 8];

/// A calm run in which the sender speaks every five seconds, and each of the banned speaks before the bans.
static TAPE: LazyLock<Tape> = LazyLock::new(|| {
    let mut plot = Plot::calm(8, 60 * SECOND);
    BANNED.iter().for_each(|&account| plot.send(2 * SECOND, account, 0, 40));
    (1..20).for_each(|n| plot.send((5 * n - 2) * SECOND, SENDER, 0, 40));
    plot.deed(10 * SECOND, MODERATOR, Deed::Ban(vec![BANNED[0]]));
    plot.deed(20 * SECOND, MODERATOR, Deed::Ban(vec![BANNED[1]]));
    plot.deed(5 * SECOND, READER, Deed::Testify);
    plot.deed(30 * SECOND, READER, Deed::Testify);
    plot.deed(plot.duration, READER, Deed::FetchAll(0));
    let (tape, played) = play(SEED, plot).unwrap();
    played.unwrap();
    tape
});

fn caught(promise: Promise, doctor: impl FnOnce(&mut Tape)) -> Report {
    let mut tape = TAPE.clone();
    doctor(&mut tape);
    tape.entries.sort_by_key(|entry| entry.at);
    let report = tape.judge();
    assert!(report.promises[&promise].violated > 0 && !report.passed(), "{report}");
    report
}

fn of(account: usize) -> impl DoubleEndedIterator<Item = &'static Entry> {
    TAPE.entries.iter().filter(move |entry| entry.account == account && entry.at >= 0)
}

/// What the reader showed of an author's.
fn shown(author: usize) -> impl DoubleEndedIterator<Item = (Time, Arc<Message>)> {
    of(READER).filter_map(move |entry| match &entry.what {
        Observation::Shown(message) if message.content.author == key(author).public() => {
            Some((entry.at, message.clone()))
        }
        _ => None,
    })
}

fn rotations() -> Vec<Arc<ControlEvent>> {
    let folded = of(READER).filter_map(|entry| match &entry.what {
        Observation::Told(Event::Control(event)) => Some(event.clone()),
        _ => None,
    });
    folded
        .filter(|event| matches!(event.action(), Action::Rotate { scope: Scope::Community, .. }))
        .collect()
}

fn key(account: usize) -> SecretKey {
    TAPE.script.address.member_key(&Seed(SEED).identity(account as u32))
}

fn secret_of(rotation: &ControlEvent) -> (EventId, EpochSecret) {
    let maker = (0..).map(key).find(|key| key.public() == rotation.signer()).unwrap();
    let salt = SignedHeader::of(rotation).unwrap().header.salt;
    (rotation.id(), EpochSecret(Dealer::new(&maker, &salt).cohort(Prefix::TOP)))
}

fn add(tape: &mut Tape, at: Time, account: usize, what: Observation) {
    tape.entries.push(Entry { at, account, what });
}

/// Moves what `chosen` picks out by `by`.
fn shift(tape: &mut Tape, by: Time, chosen: impl Fn(&Entry) -> bool) {
    tape.entries.iter_mut().filter(|entry| chosen(entry)).for_each(|entry| entry.at += by);
}

fn publish(tape: &mut Tape, signer: &SecretKey, content: &[u8]) {
    let envelope = Envelope::new(signer, KIND, 0, &[Tag([0; 16])], content);
    add(tape, SECOND, SENDER, Observation::Sent(0, Frame::Text(envelope.frame)));
}

fn throwaway() -> SecretKey {
    Seed(SEED).identity(1000)
}

#[test]
fn the_true_tape_keeps_every_promise_and_has_cases_of_each() {
    let report = TAPE.judge();
    assert!(report.passed(), "{report}");
    assert!(report.promises.values().all(|finding| finding.checked > 0), "{report}");
    assert!(report.figures["send_to_read_p99_ms"].0.is_finite());
}

#[test]
fn a_client_that_forgets_a_ban() {
    let early = |entry: &Entry| match &entry.what {
        Observation::Believes(authority) => Some(Arc::<Authority>::clone(authority)),
        _ => None,
    };
    let before_the_bans = of(READER).find_map(early).unwrap();
    caught(Promise::NoRollback, |tape| {
        add(tape, 40 * SECOND, READER, Observation::Believes(before_the_bans.clone()))
    });
    caught(Promise::Convergence, |tape| {
        add(tape, tape.script.end, READER, Observation::Believes(before_the_bans))
    });
}

#[test]
fn a_client_that_goes_back_to_an_old_epoch() {
    let adopted = Event::Adopted { scope: Scope::Community, epoch: rotations()[0].id() };
    caught(Promise::NoRollback, |tape| add(tape, 70 * SECOND, READER, Observation::Told(adopted)));
}

#[test]
fn a_client_that_comes_back_from_a_restart_with_less_than_it_had() {
    let believes = |entry: &&Entry| matches!(entry.what, Observation::Believes(_));
    let before_the_bans = of(READER).find(believes).unwrap().what.clone();
    let adopted = Event::Adopted { scope: Scope::Community, epoch: rotations()[0].id() };
    for older in [before_the_bans, Observation::Told(adopted)] {
        let rollbacks = |start| {
            let mut tape = TAPE.clone();
            add(&mut tape, 70 * SECOND, READER, Observation::Started(start));
            add(&mut tape, 70 * SECOND, READER, older.clone());
            tape.entries.sort_by_key(|entry| entry.at);
            tape.judge().promises[&Promise::NoRollback].violated
        };
        assert_eq!([Start::Return, Start::Empty].map(rollbacks), [1, 0]);
    }
}

#[test]
fn a_client_that_counts_one_relay_three_times() {
    caught(Promise::SavedAtThree, |tape| {
        for entry in tape.entries.iter_mut().filter(|entry| entry.account == SENDER) {
            if let Observation::Received(relay, _) = &mut entry.what {
                *relay %= 2;
            }
        }
    });
}

#[test]
fn a_relay_that_loses_what_it_acknowledged() {
    caught(Promise::Retrievable, |tape| tape.holdings[4].clear());
}

#[test]
fn a_message_that_one_reader_never_shows() {
    let (_, lost) = shown(SENDER).nth(3).unwrap();
    let lose = |tape: &mut Tape| {
        tape.entries.retain(|entry| {
            entry.account != READER
                || !matches!(&entry.what, Observation::Shown(message) if message.id == lost.id)
        })
    };
    caught(Promise::Retrievable, lose);
    let report = caught(Promise::Delivery, lose);
    assert_eq!(report.promises[&Promise::Delivery].violated, 1);
    assert_eq!(report.figures["send_to_read_p999_ms"].0, f64::INFINITY);
}

/// As in seed 911 of `rift`. The sender crosses a partition with a message on its way, and the reader leaves 15 s later.
#[test]
fn a_message_that_was_saved_beyond_a_partition_is_owed_only_after_the_heal() {
    let (planned, (_, lost)) = (18 * SECOND, shown(SENDER).nth(3).unwrap());
    let first_ok = |tape: &Tape| {
        let is_ok = |entry: &Entry| match &entry.what {
            Observation::Received(_, Frame::Text(text)) => text.starts_with("[\"OK\""),
            _ => false,
        };
        let is_ours = |entry: &Entry| entry.account == SENDER && entry.at >= planned;
        tape.entries.iter().position(|entry| is_ours(entry) && is_ok(entry)).unwrap()
    };
    let misses = |crosses_at: Time, heals: bool| {
        let mut tape = TAPE.clone();
        tape.script.messages.iter_mut().filter(|it| it.at == planned).for_each(|it| it.side = 1);
        tape.entries.retain(|entry| match &entry.what {
            Observation::Reach(_) => entry.at < 0,
            Observation::Shown(message) => entry.account != READER || message.id != lost.id,
            _ => true,
        });
        let on = |side| Observation::Reach(Reach::Connected { side });
        [SENDER, READER].into_iter().for_each(|who| add(&mut tape, 11 * SECOND, who, on(1)));
        // One relay answers a second before the others.
        let others = first_ok(&tape) + 1;
        for entry in &mut tape.entries[others..] {
            let is_later =
                entry.account == SENDER && (planned..planned + SECOND).contains(&entry.at);
            entry.at += if is_later { SECOND } else { 0 };
        }
        add(&mut tape, crosses_at, SENDER, on(2));
        let then = if heals { on(0) } else { Observation::Reach(Reach::Away) };
        add(&mut tape, planned + 15 * SECOND, READER, then);
        tape.entries.sort_by_key(|entry| entry.at);
        tape.judge().promises[&Promise::Delivery].violated
    };
    assert_eq!(misses(planned + 2 * SECOND, false), 1, "it was saved on the reader's side");
    let after_one_ok = TAPE.entries[first_ok(&TAPE)].at + 1;
    assert_eq!(misses(after_one_ok, false), 1, "one of the three is on the reader's side");
    assert_eq!(misses(planned + 1, true), 1);
    assert_eq!(misses(planned + 1, false), 0);
}

#[test]
fn a_history_that_lacks_what_a_banned_author_had_said() {
    let (_, lost) = shown(BANNED[1]).next().unwrap();
    let never_shown = |entry: &Entry| {
        entry.account != READER
            || !matches!(&entry.what, Observation::Shown(message) if message.id == lost.id)
    };
    let mut tape = TAPE.clone();
    tape.entries.retain(never_shown);
    assert!(tape.judge().passed(), "history has brought it as unverified");
    caught(Promise::Retrievable, |tape| {
        tape.entries.retain(never_shown);
        tape.entries.retain(|entry| {
            !matches!(&entry.what, Observation::Told(Event::Message(post)) if post.message.id == lost.id)
        })
    });
}

#[test]
fn a_client_that_never_says_it_is_following_is_measured_all_the_same() {
    caught(Promise::Delivery, |tape| {
        let follows =
            |entry: &Entry| matches!(entry.what, Observation::Asked(Command::Follow { .. }, _));
        shift(tape, 20 * SECOND, |entry| entry.account == READER && follows(entry));
        tape.entries.retain(|entry| {
            let reads = matches!(
                entry.what,
                Observation::Shown(_) | Observation::Told(Event::Following(_))
            );
            entry.account != READER || !reads
        });
    });
}

#[test]
fn a_steward_that_hands_a_banned_account_the_next_key() {
    caught(Promise::Secrecy, |tape| {
        let (address, banned, rng) =
            (&TAPE.script.address, key(BANNED[0]).public(), &mut Seed(0).rng("", 0));
        let sealed = deliver(address.community, &banned, &[secret_of(&rotations()[1])], rng)
            .unwrap()
            .remove(0);
        let envelope = address.control.seal(
            &Payload::Delivery(vec![(banned, sealed.into())]),
            &[Place::Inbox(banned)],
            &key(0),
            0,
            rng,
        );
        add(tape, 60 * SECOND, 0, Observation::Sent(0, Frame::Text(envelope.frame)));
    });
}

/// The attacker is told that the banned account's identity is that of another, whom the cohorts do include.
#[test]
fn a_rotation_whose_cohorts_include_a_banned_account() {
    for accomplice in [READER, 0] {
        let identity = |account| {
            Seed(SEED).identity(if account as usize == BANNED[0] {
                accomplice as u32
            } else {
                account
            })
        };
        assert!(TAPE.judge_with(&identity).promises[&Promise::Secrecy].violated > 0);
    }
}

#[test]
fn a_client_that_takes_eleven_seconds_to_adopt() {
    let adopts = |entry: &Entry| matches!(entry.what, Observation::Told(Event::Adopted { .. }));
    let report = caught(Promise::Adoption, |tape| {
        shift(tape, 11 * SECOND, |entry| entry.account == READER && entry.at > 0 && adopts(entry));
    });
    assert!((10.5..11.5).contains(&report.figures["adoption_max_s"].0));
}

/// The sender's frames of second 8, and everything else it did then, happen this much later.
fn seal_late(tape: &mut Tape, by: Time) {
    shift(tape, by, |entry| {
        entry.account == SENDER && (8 * SECOND..9 * SECOND).contains(&entry.at)
    });
}

#[test]
fn a_client_that_seals_under_the_old_key_after_folding_a_rotation() {
    let report = caught(Promise::NoStaleKey, |tape| seal_late(tape, 4 * SECOND));
    assert!(report.promises[&Promise::NoStaleKey].violations[0].contains("it knew"));
}

#[test]
fn a_client_that_goes_on_sealing_without_hearing_of_a_rotation() {
    let deaf = |by| {
        move |tape: &mut Tape| {
            tape.entries.retain(|entry| {
                entry.account != SENDER
                    || !matches!(entry.what, Observation::Told(Event::Control(_)))
            });
            seal_late(tape, by);
        }
    };
    caught(Promise::NoStaleKey, deaf(14 * SECOND));
    let report = caught(Promise::Lockout, deaf(66 * SECOND));
    assert!(report.figures["lockout_isolated_max_s"].0 > 60.0);
}

#[test]
fn a_client_that_stays_unable_to_send() {
    let status = |entry: &Entry| match &entry.what {
        Observation::Status(status) => Some(status.clone()),
        _ => None,
    };
    let mut status = TAPE.entries.iter().find_map(status).unwrap();
    status.hold = Some(Hold::NoKey);
    caught(Promise::Convergence, |tape| {
        tape.entries.retain(|entry| {
            entry.at < 70 * SECOND || !matches!(entry.what, Observation::Status(_))
        });
        add(tape, 70 * SECOND, READER, Observation::Status(status));
    });
}

#[test]
fn an_outbox_that_never_saves() {
    caught(Promise::SendsComplete, |tape| {
        tape.entries.retain(|entry| {
            !matches!(
                entry.what,
                Observation::Told(Event::Outbox { progress: Progress::Saved { .. }, .. })
            )
        });
    });
}

#[test]
fn a_message_shown_twice() {
    let (at, message) = shown(SENDER).next().unwrap();
    caught(Promise::ExactlyOnce, |tape| {
        add(tape, at + SECOND, READER, Observation::Shown(message))
    });
}

#[test]
fn a_message_altered_forged_or_moved() {
    let changes: [fn(&mut Message); 3] = [
        |message| {
            let Body::Post { text, .. } = &mut message.content.body else { unreachable!() };
            text.replace_range(39.., "~");
        },
        |message| message.content.author = key(0).public(),
        |message| message.content.channel = TAPE.script.channels[1],
    ];
    for change in changes {
        let (at, mut message) = shown(SENDER).next().unwrap();
        change(Arc::make_mut(&mut message));
        caught(Promise::AsWritten, |tape| add(tape, at, READER, Observation::Shown(message)));
    }
}

#[test]
fn a_banned_account_still_heard() {
    let (at, message) = shown(BANNED[0]).next().unwrap();
    let it = |entry: &Entry| {
        entry.at == at && matches!(&entry.what, Observation::Shown(m) if m.id == message.id)
    };
    caught(Promise::Silence, |tape| shift(tape, 10 * SECOND, it));
    caught(Promise::Silence, |tape| {
        shift(tape, 20 * SECOND, it);
        tape.entries.retain(|entry| !matches!(entry.what, Observation::Told(Event::Control(_))));
    });
}

#[test]
fn a_passive_member_may_have_a_ban_late_only_if_it_shows_nothing_meanwhile() {
    // The first ban is at 10 s, and the next message at 13 s.
    let silence_s = |passive, late_by| {
        let mut tape = TAPE.clone();
        tape.script.accounts[READER].passive = passive;
        shift(&mut tape, late_by, |entry| {
            entry.account == READER
                && (10 * SECOND..11 * SECOND).contains(&entry.at)
                && matches!(entry.what, Observation::Told(Event::Control(_)))
        });
        tape.entries.sort_by_key(|entry| entry.at);
        serde_json::to_value(tape.judge()).unwrap()["figures"]["silence_p99_s"].as_f64().unwrap()
    };
    assert!(silence_s(false, 2 * SECOND) > 2.0 && silence_s(true, 2 * SECOND) < 1.0);
    assert!(silence_s(true, 4 * SECOND) > 2.9 && silence_s(true, 11 * SECOND) > 11.0);
}

#[test]
fn a_rotation_for_each_ban() {
    let mut plot = Plot::calm(8, 60 * SECOND);
    for (at, account) in [10 * SECOND, 20 * SECOND].into_iter().zip(BANNED) {
        plot.deed(at, 0, Deed::Ban(vec![account]));
        plot.deed(at, 0, Deed::Rotate { private: false });
    }
    let (mut tape, _) = play(SEED, plot).unwrap();
    assert!(tape.judge().passed());
    tape.entries.retain(|entry| {
        !matches!(entry.what, Observation::Asked(Command::Staff(StaffCommand::Rotate(_)), _))
    });
    assert_eq!(tape.judge().promises[&Promise::BansBatch].violated, 1);
}

#[test]
fn an_event_too_large() {
    caught(Promise::EventSize, |tape| publish(tape, &throwaway(), &[0; 49_000]));
}

#[test]
fn a_frame_that_gives_its_sender_away() {
    let identity = Seed(SEED).identity(SENDER as u32);
    let name = TAPE.script.accounts[SENDER].name.as_bytes();
    caught(Promise::RelayPrivacy, |tape| publish(tape, &identity, b"sealed"));
    caught(Promise::RelayPrivacy, |tape| publish(tape, &key(SENDER), b"sealed"));
    caught(Promise::RelayPrivacy, |tape| publish(tape, &throwaway(), name));
    for write_key in [&identity, &key(SENDER)] {
        let (signer, addresses) = (throwaway(), [Tag([0; 16])]);
        let envelope = Envelope::under(Some(write_key), &signer, KIND, 0, &addresses, b"sealed");
        let sent = Observation::Sent(0, Frame::Text(envelope.frame));
        caught(Promise::RelayPrivacy, |tape| add(tape, SECOND, SENDER, sent.clone()));
    }
    caught(Promise::RelayPrivacy, |tape| {
        let frame = format!(r##"["REQ","1",{{"#p":["{}"]}}]"##, identity.public());
        add(tape, SECOND, SENDER, Observation::Sent(0, Frame::Text(frame.into())));
    });
}

#[test]
fn a_ring_that_names_a_member_or_has_more_in_it() {
    use folkmoot_feeds::push::{self, Peal, Ring, Stamp};
    let ring = |tape: &mut Tape, note: &[u8], more: &[u8]| {
        let (bell, stamp) = (push::shared_bell([7; 16]), Stamp { second: 1, tag: [8; 16] });
        let ring = Ring {
            stamp,
            topic: bell,
            herald: None,
            peals: vec![Peal { bell, note: note.into() }],
        };
        let (to, content) = tape.script.address.control.signal(push::Body::Ring(ring));
        let (kind, content) = (folkmoot_feeds::EPHEMERAL_KIND, [&content, more].concat());
        let envelope = Envelope::new(&throwaway(), kind, 0, &to, &content);
        add(tape, SECOND, SENDER, Observation::Sent(0, Frame::Text(envelope.frame)));
    };
    caught(Promise::RelayPrivacy, |tape| ring(tape, &key(READER).public().0, b""));
    caught(Promise::RelayPrivacy, |tape| ring(tape, b"sealed", b"hello"));
    let mut tape = TAPE.clone();
    ring(&mut tape, b"sealed", b"");
    assert_eq!(tape.judge().promises[&Promise::RelayPrivacy].violated, 0);
}

/// The sender dies as it presses send, and the reader goes for good at `reader_goes`.
#[test]
fn a_pair_is_infinite_unless_the_scenario_kept_the_two_apart() {
    let infinite = |reader_goes, doctor: fn(&Entry) -> bool| {
        let mut plot = Plot::calm(8, 60 * SECOND);
        // A message that is queued, because its sender has only just started.
        plot.deed(0, SENDER, Deed::Crash);
        plot.deed(SECOND, SENDER, Deed::Start(Disk::Kept));
        plot.send(SECOND, SENDER, 0, 40);
        plot.deed(SECOND + 1, SENDER, Deed::Crash);
        plot.deed(reader_goes, READER, Deed::Crash);
        plot.deed(20 * SECOND, SENDER, Deed::Start(Disk::Kept));
        let (mut tape, played) = play(SEED, plot).unwrap();
        played.unwrap();
        tape.entries.retain(|entry| !doctor(entry));
        tape.judge().figures["pairs_infinite"].0
    };
    assert_eq!(infinite(15 * SECOND, |_| false), 0.0);
    // The sender was there all along, and only slow.
    let away = |entry: &Entry| {
        entry.account == SENDER && matches!(entry.what, Observation::Reach(Reach::Away))
    };
    assert_eq!(infinite(15 * SECOND, away), 1.0);
    // The reader was still there when it was saved.
    let shown =
        |entry: &Entry| entry.account == READER && matches!(entry.what, Observation::Shown(_));
    assert_eq!(infinite(25 * SECOND, shown), 1.0);
}

/// The first message waits for its sender's return, and so is the newest of three.
#[test]
fn a_backlog_is_owed_the_newest_by_their_sealing() {
    let mut plot = Plot::calm(8, 60 * SECOND);
    plot.deed(0, SENDER, Deed::Crash);
    plot.deed(SECOND, SENDER, Deed::Start(Disk::Kept));
    plot.send(SECOND, SENDER, 0, 40);
    plot.deed(SECOND + 1, SENDER, Deed::Crash);
    plot.send(3 * SECOND, 7, 0, 40);
    plot.send(5 * SECOND, 8, 0, 40);
    plot.deed(20 * SECOND, SENDER, Deed::Start(Disk::Kept));
    let (tape, played) = play(SEED, plot).unwrap();
    played.unwrap();
    let misses_without = |author| {
        let mut tape = tape.clone();
        tape.entries.retain(|entry| match &entry.what {
            Observation::Shown(message) => message.content.author != key(author).public(),
            _ => true,
        });
        add(&mut tape, 31 * SECOND, READER, Observation::Fetched(30 * SECOND, 0, Some(2)));
        tape.entries.sort_by_key(|entry| entry.at);
        tape.judge().promises[&Promise::Retrievable].violated
    };
    assert_eq!([SENDER, 7, 8].map(misses_without), [1, 0, 1]);
}
