//! Messages that are dropped because the disk is behind.

use folkmoot_client::{Cause, Gap};

use super::*;
use crate::limits::MAX_UNSTORED_BYTES;

/// Holds the writer while it is given more than it has room for, and then `more`. Gives the last second of the former.
async fn overflow(process: &mut Process, more: impl IntoIterator<Item = Arrival>) -> u64 {
    let ((stalled, is_stalled), (resume, resumed)) = (channel(), channel());
    process.store.message_writer.then(move |_| _ = (stalled.send(()), resumed.recv()));
    is_stalled.recv().unwrap();
    let text = "x".repeat(1 << 20);
    let last = (MAX_UNSTORED_BYTES / text.len() + 3) as u64;
    let all = (1..=last).map(|second| post(second * 1000, &text)).chain(more);
    all.for_each(|arrival| _ = process.store.keep(arrival));
    assert!(process.store.message_writer.has_overflowed());
    resume.send(()).unwrap();
    process.store.message_writer.flush().await.unwrap();
    last
}

fn mention(at_ms: u64, text: &str) -> Arrival {
    let body = Body::Post { text: text.into(), reply_to: None, mentions: vec![FOUNDED.0.owner] };
    arrival(BO, YARD, at_ms, body)
}

#[tokio::test]
async fn what_is_dropped_becomes_a_gap_and_the_marks_go_on() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    let mention = mention(70_000, "for you");
    let last = overflow(&mut process, [mention.clone()]).await;
    let writer = &process.store.message_writer;
    writer.send(Job::Received(HALL, 1..=100));
    writer.store(Job::Followed(HALL, 100_000)).await.unwrap();

    assert_eq!(process.reader.followed_ms(HALL).unwrap(), Some(100_000));
    let first_dropped = process.reader.last_serials().unwrap().0;
    let gap = Gap { from: first_dropped, until: last, cause: Cause::Skipped };
    let gaps = process.reader.archive.gaps(HALL, Stream::All).unwrap().within(&(1..=100));
    assert_eq!(Vec::from_iter(gaps), std::slice::from_ref(&gap));
    assert_eq!(writer.take_gaps_of_drops(), [(HALL, gap)]);
    assert!(process.reader.post(mention.message.id).unwrap().is_some());
}

#[tokio::test]
async fn once_a_mention_is_dropped_the_marks_stay_for_the_next_start() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    let text = "x".repeat(1 << 20);
    let count = (MAX_UNSTORED_BYTES / text.len() + 3) as u64;
    overflow(&mut process, (1..=count).map(|second| mention(second * 1000, &text))).await;
    process.store.message_writer.store(Job::Followed(HALL, 100_000)).await.unwrap();
    assert_eq!(process.reader.followed_ms(HALL).unwrap(), None);
}
