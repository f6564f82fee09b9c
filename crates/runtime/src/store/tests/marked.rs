use folkmoot_client::PostMark;
use folkmoot_session::api;

use super::*;
use crate::store::gaps::Stream;

fn marked(arrival: &Arrival) -> Arrival {
    Arrival { mark: Some(PostMark::Unsynced), ..arrival.clone() }
}

fn mention(at_ms: u64, text: &str) -> Arrival {
    let body = Body::Post { text: text.into(), reply_to: None, mentions: vec![FOUNDED.0.owner] };
    arrival(ANA, HALL, at_ms, body)
}

/// How many posts are unread, and how many mentions.
fn unread(process: &Process) -> (usize, usize) {
    let marks = process.reader.marks(&Default::default()).unwrap();
    (marks[0].unread, marks[0].mentions)
}

fn for_a_bot(process: &Process, serial: u64) -> Vec<String> {
    let posts = process.reader.durable_after(serial, 9, false).unwrap();
    posts.into_iter().map(|post| post.text).collect()
}

#[tokio::test]
async fn a_marked_post_is_listed_but_is_news_only_once_its_mark_is_lifted() {
    let (folder, doubted) = (tempdir().unwrap(), mention(1, "doubted"));
    let mut process = Process::open(folder.path());
    process.store.keep(marked(&doubted));
    process.store.message_writer.flush().await.unwrap();
    let Ok(Update::Marked(told)) = process.updates.try_recv() else { panic!("it did not come") };
    assert_eq!((told.mark, told.mentions_me), (Some(api::PostMark::Unsynced), false));
    assert_eq!(process.keep([post(2, "plain"), marked(&doubted)]).await, ["plain"]);
    assert_eq!((unread(&process), for_a_bot(&process, 0)), ((1, 0), vec!["plain".into()]));
    assert_eq!(process.reader.page(HALL, Page::Newest, 9).unwrap().len(), 2);
    assert_eq!(process.found("doubted"), ["doubted"]);

    let serial = process.reader.last_serials().unwrap().0;
    let copies = [doubted.clone(), marked(&doubted), doubted.clone()];
    assert_eq!(process.keep(copies).await, ["doubted"]);
    assert_eq!((unread(&process), for_a_bot(&process, serial)), ((2, 1), vec!["doubted".into()]));
    assert_eq!(process.reader.post(doubted.message.id).unwrap().unwrap().mark, None);
    assert_eq!(process.found("doubted"), ["doubted"]);
}

#[tokio::test]
async fn a_marked_post_goes_once_its_author_is_silenced_and_returns_if_that_is_void() {
    for hidden in [Hidden::AuthorRemoved, Hidden::TimedOut, Hidden::StaffOnly] {
        let (folder, [plain, spam]) = (tempdir().unwrap(), [post(1, "plain"), post(2, "spam")]);
        let mut process = Process::open(folder.path());
        let pending = Arrival { mark: Some(PostMark::RemovalPending), ..spam.clone() };
        process.keep([plain.clone(), pending]).await;
        process.keep([plain, spam.clone()].map(|it| Arrival { hidden: Some(hidden), ..it })).await;
        let page = process.reader.page(HALL, Page::Newest, 9).unwrap();
        assert_eq!(Vec::from_iter(page.iter().map(|post| &*post.text)), ["plain"]);
        assert_eq!(process.found("spam"), [""; 0]);
        assert_eq!(process.keep([spam]).await, ["spam"]);
    }
}

#[tokio::test]
async fn lifting_a_mark_keeps_edits_and_deletions() {
    let (folder, posts) = (tempdir().unwrap(), [post(1, "one"), mention(2, "two")]);
    let mut process = Process::open(folder.path());
    let edit = |at_ms, text: &str| {
        arrival(ANA, HALL, at_ms, Body::Edit { of: posts[0].message.id, text: text.into() })
    };
    let delete = arrival(ANA, HALL, 5, Body::Delete { of: posts[1].message.id });
    process.keep(posts.iter().map(marked)).await;
    process.keep([edit(3, "edited"), marked(&edit(4, "in doubt")), delete]).await;
    process.keep(posts.clone()).await;
    let page = process.reader.page(HALL, Page::Newest, 9).unwrap();
    let shown = Vec::from_iter(page.iter().map(|post| (&*post.text, post.deleted, post.mark)));
    assert_eq!(shown, [("edited", false, None), ("", true, None)]);
    assert_eq!((process.found("edited").len(), unread(&process)), (1, (1, 0)));
}

#[tokio::test]
async fn a_filters_mark_is_never_lifted_and_an_edit_gives_it_to_its_post() {
    let (folder, [spam, bait]) = (tempdir().unwrap(), [mention(1, "spam"), mention(2, "bait")]);
    let mut process = Process::open(folder.path());
    let filtered = |it: &Arrival| Arrival { mark: Some(PostMark::Repeated), ..it.clone() };
    let edit = |at_ms, text: &str| {
        arrival(ANA, HALL, at_ms, Body::Edit { of: bait.message.id, text: text.into() })
    };
    process.keep([marked(&spam), filtered(&spam), filtered(&edit(3, "spam"))]).await;
    assert_eq!(process.keep([spam, bait.clone()]).await, [""; 0]);
    let page = process.reader.page(HALL, Page::Newest, 9).unwrap();
    let shown = Vec::from_iter(page.iter().map(|post| (&*post.text, post.mark)));
    assert_eq!(shown, [("spam", Some(api::PostMark::Repeated)); 2]);
    assert_eq!((unread(&process).1, for_a_bot(&process, 0)), (0, vec![]));

    process.keep([edit(4, "sorry")]).await;
    assert_eq!(for_a_bot(&process, 0), ["sorry"]);
}

#[tokio::test]
async fn a_post_in_slow_mode_has_the_same_date_in_any_order() {
    let [first, second] = [(61_000, "first"), (69_000, "second")]
        .map(|(at, text)| Arrival { live: false, ..post(at, text) });
    let (beaten, again) = (marked(&second), Arrival { at_ms: 121_000, ..second.clone() });
    for copies in [[&first, &beaten, &again], [&again, &beaten, &first], [&again, &second, &first]]
    {
        let folder = tempdir().unwrap();
        let mut process = Process::open(folder.path());
        for copy in copies {
            process.keep([copy.clone()]).await;
        }
        let post = process.reader.post(second.message.id).unwrap().unwrap();
        assert_eq!((post.at_ms, post.mark), (69_000, None));
    }
}

#[tokio::test]
async fn what_an_earlier_format_hid_for_slow_mode_is_fetched_again() {
    use crate::store::archive::{SCHEMA, UPGRADES};
    let (folder, [winner, loser]) =
        (tempdir().unwrap(), [post(61_000, "won"), post(69_000, "lost")]);
    let formats = UPGRADES.iter().position(|&step| step == crate::store::marked::UPGRADE).unwrap();
    let mut old = rusqlite::Connection::open(folder.path().join("messages.db")).unwrap();
    let layout = crate::store::format::Layout::durable(SCHEMA, &UPGRADES[..formats]);
    crate::store::format::prepare(&mut old, &layout).unwrap();
    old.create_scalar_function("spaced", 1, Default::default(), |_| Ok("")).unwrap();
    for (post, deleted, text) in [(&loser, 2, ""), (&winner, 0, "won")] {
        let sql = "INSERT INTO posts (id, channel, author, name, at_ms, live, mentions, mentions_me, deleted, unverified, text)
            VALUES (?, ?, ?, '', ?, 0, x'00', 0, ?, 0, ?)";
        let values = (post.message.id.0, HALL.0, ANA.0, post.at_ms, deleted, text);
        old.execute(sql, values).unwrap();
    }
    old.execute(
        "INSERT INTO turns VALUES (?, ?, 60, 61000, ?)",
        (HALL.0, ANA.0, winner.message.id.0),
    )
    .unwrap();
    old.execute("INSERT INTO gaps VALUES (?, 200, NULL, x'00', 0)", [HALL.0]).unwrap();
    drop(old);

    let mut process = Process::open(folder.path());
    let gaps = process.reader.archive.gaps(HALL, Stream::All).unwrap();
    assert_eq!(Vec::from_iter(gaps.iter().map(|gap| (gap.from, gap.until))), [(60, u64::MAX)]);
    assert_eq!(process.keep([winner, loser]).await, ["lost"]);
    let page = process.reader.page(HALL, Page::Newest, 9).unwrap();
    assert_eq!(Vec::from_iter(page.iter().map(|post| &*post.text)), ["won", "lost"]);
    assert_eq!(process.found("lost"), ["lost"]);
}
