//! The checker's excuses are narrow. Each test alters the tape of a calm run so that an excuse just applies, and then so
//! that it just does not.

use folkmoot_check::{Promise, Reach, SECOND, Start, Time};
use folkmoot_client::Event;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;
use moot_lab::simulate::{Deed, Entry, Observation, Plot, Tape, play};

const OWNER: usize = 0;
const ADMIN: usize = 1;
const SENDER: usize = 5;
const READER: usize = 6;
const LIARS: [usize; 3] = [0, 1, 2];

fn tape_of(write: impl FnOnce(&mut Plot)) -> Tape {
    let mut plot = Plot::calm(8, 60 * SECOND);
    plot.shaky = LIARS.into();
    write(&mut plot);
    let (tape, played) = play(1, plot).unwrap();
    played.unwrap();
    assert!(tape.judge().passed());
    tape
}

fn add(tape: &mut Tape, at: Time, account: usize, what: Observation) {
    tape.entries.push(Entry { at, account, what });
    tape.entries.sort_by_key(|entry| entry.at);
}

fn violations(tape: &Tape, promise: Promise) -> u64 {
    tape.judge().promises[&promise].violated
}

#[test]
fn a_message_that_only_liars_acknowledged_may_be_lost_only_if_its_sender_went_away() {
    let mut tape = tape_of(|plot| plot.send(SECOND, SENDER, 0, 40));
    tape.entries.retain(|entry| match entry.what {
        Observation::Received(relay, _) => entry.account != SENDER || LIARS.contains(&relay),
        Observation::Shown(_) => entry.account != READER,
        _ => true,
    });
    assert_eq!(violations(&tape, Promise::Delivery), 1);

    tape.entries.retain(|entry| entry.account != SENDER || entry.at < 2 * SECOND);
    add(&mut tape, 2 * SECOND, SENDER, Observation::Reach(Reach::Away));
    assert_eq!(violations(&tape, Promise::Delivery), 0);
}

#[test]
fn a_recent_heal_excuses_a_stale_key_only_for_a_sender_that_was_already_running() {
    let mut tape = tape_of(|plot| {
        plot.send(SECOND, SENDER, 0, 40);
        plot.deed(5 * SECOND, OWNER, Deed::Rotate { private: false });
    });
    // The sender hears of no rotation, and its message goes out at 21 s, two seconds after a heal.
    tape.script.heals.push(19 * SECOND);
    let of_sender = |entry: &Entry| entry.account == SENDER && entry.at >= 0;
    tape.entries.retain(|entry| {
        !(of_sender(entry) && matches!(entry.what, Observation::Told(Event::Control(_))))
    });
    for entry in tape.entries.iter_mut().filter(|entry| of_sender(entry)) {
        if let Observation::Sent(..) = entry.what {
            entry.at += 20 * SECOND;
        }
    }
    tape.entries.sort_by_key(|entry| entry.at);
    assert_eq!(violations(&tape, Promise::NoStaleKey), 0);

    add(&mut tape, 20 * SECOND, SENDER, Observation::Started(Start::Return));
    assert_eq!(violations(&tape, Promise::NoStaleKey), 1);
}

#[test]
fn a_rotation_is_left_out_of_the_epochs_only_if_it_is_void_by_an_insider_and_never_adopted() {
    let mut tape = tape_of(|plot| {
        plot.delay = SECOND / 20..SECOND / 10;
        plot.deed(SECOND, ADMIN, Deed::Rotate { private: false });
        // The second one races the admin's demotion, and loses.
        plot.deed(10 * SECOND, ADMIN, Deed::Rotate { private: false });
        plot.deed(10 * SECOND + SECOND / 10, OWNER, Deed::Demote(ADMIN));
    });
    let epochs = |tape: &Tape| tape.judge().figures["epochs_max"].0;
    let all = epochs(&tape);
    let void = tape.entries.iter().find_map(|entry| match &entry.what {
        Observation::Told(Event::Control(event))
            if entry.account == ADMIN && entry.at >= 10 * SECOND =>
        {
            matches!(event.action(), Action::Rotate { .. }).then(|| event.id())
        }
        _ => None,
    });
    let void = void.unwrap();
    tape.entries.retain(|entry| {
        !matches!(entry.what, Observation::Told(Event::Adopted { epoch, .. }) if epoch == void)
    });
    assert_eq!(epochs(&tape), all);

    let adopted = || Observation::Told(Event::Adopted { scope: Scope::Community, epoch: void });
    tape.script.accounts[ADMIN].insider = true;
    add(&mut tape, 11 * SECOND, ADMIN, adopted());
    assert_eq!(epochs(&tape), all - 1.0);

    add(&mut tape, 11 * SECOND, READER, adopted());
    assert_eq!(epochs(&tape), all);
}

#[test]
fn a_send_on_returning_is_timed_apart_and_no_other_is() {
    let mut tape = tape_of(|plot| {
        [10, 20].iter().for_each(|at| plot.send(at * SECOND, SENDER, 0, 40));
    });
    // The first was due 5 s before it was sealed, as if it had waited for a catch-up.
    tape.script.messages[0].at -= 5 * SECOND;
    let figures = |tape: &Tape| {
        let all = tape.judge().figures;
        ["send_to_read_p999_ms", "worst_window_p99_ms", "first_send_p99_ms"]
            .map(|name| all.get(name).map(|figure| figure.0 >= 5_000.0))
    };
    assert_eq!(figures(&tape), [Some(true), Some(true), None]);
    tape.script.messages[0].on_return = true;
    assert_eq!(figures(&tape), [Some(false), Some(false), Some(true)]);
}
