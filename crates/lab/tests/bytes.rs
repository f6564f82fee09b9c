//! The recorder counts and searches the records of the feeds extension, as it does NIP-01's frames.

use folkmoot_check::{Promise, SECOND};
use folkmoot_client::Frame;
use folkmoot_feeds::{Filter, Form, Key, Priority, Reply, Request, ShortId, Start, encode};
use moot_lab::plan::Seed;
use moot_lab::simulate::{Entry, Observation, Plot, Tape, play};

const SEED: u64 = 1;
const SENDER: usize = 5;
const READER: usize = 6;
/// Enough for the figure, which leaves out readers of fewer than 100.
const MESSAGES: i64 = 120;

/// A calm run on eight relays.
fn tape(feeds: bool) -> Tape {
    let mut plot = Plot::calm(8, 30 * SECOND);
    plot.relays.iter_mut().for_each(|relay| relay.feeds = feeds);
    (1..=MESSAGES).for_each(|n| plot.send(n * SECOND / 5, SENDER, 0, 40));
    let (tape, played) = play(SEED, plot).unwrap();
    played.unwrap();
    tape
}

fn amplification(tape: &Tape) -> f64 {
    serde_json::to_value(tape.judge()).unwrap()["figures"]["download_amplification_max"]
        .as_f64()
        .unwrap()
}

fn add(tape: &mut Tape, record: &impl serde::Serialize, way: fn(usize, Frame) -> Observation) {
    let mut message = Vec::new();
    encode(record, &mut message);
    tape.entries.push(Entry { at: SECOND, account: READER, what: way(0, Frame::Binary(message)) });
    tape.entries.sort_by_key(|entry| entry.at);
}

#[test]
fn chat_comes_about_once_with_feeds_and_from_every_relay_without() {
    let (with, without) = (amplification(&tape(true)), amplification(&tape(false)));
    assert!((1.1..2.0).contains(&with) && without > 7.0, "{with} and {without}");
}

#[test]
fn announced_ids_count_as_download() {
    let mut tape = tape(true);
    let ids = vec![ShortId([1; 12]); 200 * MESSAGES as usize];
    add(&mut tape, &Reply::Ids { number: u32::MAX, ids }, Observation::Received);
    assert!(amplification(&tape) > 5.0);
}

#[test]
fn positions_count_as_download_on_feeds_of_chat_only() {
    let (feed, offset) = (u32::MAX, u64::MAX);
    for (priority, counts) in
        [(Priority::Chat, true), (Priority::ChatIds, true), (Priority::Control, false)]
    {
        let mut tape = tape(true);
        let (form, start, filter) = (Form::IDS, Start::Continue, Filter::default());
        let open = Request::Open { feed, priority, form, interval_ms: 0, start, filter };
        add(&mut tape, &open, Observation::Sent);
        // The figure is the worst reader's, and these make it this one's.
        let ids = vec![ShortId([1; 12]); 200 * MESSAGES as usize];
        add(&mut tape, &Reply::Ids { number: feed, ids }, Observation::Received);
        for position in [Reply::Reached { feed, offset }, Reply::Skipped { feed, offset }] {
            let before = amplification(&tape);
            add(&mut tape, &position, Observation::Received);
            assert_eq!(amplification(&tape) > before, counts, "{position:?} at {priority:?}");
        }
    }
}

#[test]
fn a_filter_that_names_its_readers_identity_is_reported() {
    let mut tape = tape(true);
    let authors = [Key(Seed(SEED).identity(READER as u32).public().0)].into();
    let (form, start, filter) =
        (Form::IDS, Start::Continue, Filter { authors, ..Filter::default() });
    let open =
        Request::Open { feed: 9, priority: Priority::Chat, form, interval_ms: 0, start, filter };
    add(&mut tape, &open, Observation::Sent);
    assert!(tape.judge().promises[&Promise::RelayPrivacy].violated > 0);
}
