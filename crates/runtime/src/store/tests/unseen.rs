use std::ops::RangeInclusive;

use folkmoot_session::timeline::MarksOf;

use super::*;

pub(super) fn mention(at_ms: u64) -> Arrival {
    let mentions = vec![FOUNDED.0.owner];
    arrival(ANA, HALL, at_ms, Body::Post { text: "you".into(), reply_to: None, mentions })
}

impl Process {
    async fn show(&self, shown: RangeInclusive<u64>) {
        self.store.message_writer.store(Job::Read(HALL, shown)).await.unwrap();
    }

    /// The posts and the mentions.
    fn unread(&self) -> (usize, usize) {
        let mark = self
            .reader
            .marks(&Default::default())
            .unwrap()
            .into_iter()
            .find(|mark| mark.channel == HALL);
        mark.map_or((0, 0), |mark| (mark.unread, mark.mentions))
    }
}

#[tokio::test]
async fn what_was_never_shown_stays_unread_under_the_mark() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    process.keep([mention(10), post(20, "skipped"), post(50, "shown")]).await;
    process.show(50..=50).await;
    assert_eq!(process.unread(), (1, 1));

    let history = Arrival { live: false, ..mention(5) };
    process.keep([history, post(30, "late"), mention(40)]).await;
    assert_eq!(process.unread(), (3, 2));
    process.show(40..=50).await;
    assert_eq!(process.unread(), (1, 1));
    process.show(10..=20).await;
    assert_eq!(process.unread(), (0, 0));
}

#[tokio::test]
async fn an_edit_mentions_once_whichever_of_it_and_its_post_comes_first() {
    let question = post(1000, "who knows?");
    let of = question.message.id;
    let edit = |author, at_ms| {
        arrival(author, HALL, at_ms, Body::Edit { of, text: "@name 7 does".into() })
    };
    for [first, second] in [[question.clone(), edit(ANA, 2000)], [edit(ANA, 2000), question]] {
        let folder = tempdir().unwrap();
        let mut process = Process::open(folder.path());
        let is_edit = first.message.id != of;
        process.keep([arrival(FOUNDED.0.owner, YARD, 7, Body::text("hello")), first]).await;
        assert_eq!(process.unread(), (1, usize::from(is_edit)));
        process.keep([second]).await;
        assert_eq!(process.unread(), (1, 1));
        assert_eq!(process.reader.post(of).unwrap().unwrap().mentions, [FOUNDED.0.owner]);

        process.show(1000..=1000).await;
        process.keep([edit(ANA, 3000), edit(BO, 4000)]).await;
        assert_eq!(process.unread(), (0, 0));
    }
}

#[tokio::test]
async fn another_device_reads_a_mention_in_a_thread_only_with_the_threads() {
    let folder = tempdir().unwrap();
    let (mut process, root) = (Process::open(folder.path()), mention(10));
    let (thread, mentions) = (Some(root.message.id), vec![FOUNDED.0.owner]);
    let reply =
        Body::RichPost { text: "you".into(), reply_to: None, mentions, thread, files: vec![] };
    process.keep([root, arrival(ANA, HALL, 20_000, reply)]).await;
    for with_threads in [true, false] {
        let named = process.reader.unseen_mentions(HALL, with_threads, [0, 30_000]).unwrap();
        let mentions = named.into_iter().map(|(_, name)| name).collect();
        let shown = folkmoot_session::timeline::Shown { mentions, ..Default::default() };
        let marks = process.reader.marks(&shown).unwrap();
        assert_eq!(marks[0].mentions, usize::from(!with_threads));
    }
}

#[tokio::test]
async fn posts_from_before_joining_are_not_unread() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    process.keep([post(10, "long ago"), post(30, "since")]).await;
    let marks = process.reader.marks_from(MarksOf::Stored, &Default::default(), |_| (20, 9));
    assert_eq!(marks.unwrap()[0].unread, 1);
}

#[tokio::test]
async fn a_rebuilt_store_asks_for_its_mentions_again() {
    let folder = tempdir().unwrap();
    let key = (0..=u8::MAX).map(|tag| vec![tag]).find(|key| folkmoot_client::is_mark(key)).unwrap();
    let has_mark = || {
        let run = Process::open(folder.path());
        run.store.close().unwrap();
        run.saved.records.iter().any(|(each, _)| *each == key)
    };
    let mut first = Process::open(folder.path());
    first.commit([Write::Put { key: key.clone(), value: vec![9] }]).unwrap();
    first.store.close().unwrap();
    drop(first);
    assert!(has_mark());
    std::fs::remove_file(folder.path().join("messages.db")).unwrap();
    assert!(!has_mark() && !has_mark());
}

#[tokio::test]
async fn a_post_that_was_stored_and_not_pushed_is_owed_after_a_restart() {
    let folder = tempdir().unwrap();
    let mut app = Process::open(folder.path());
    let followers = crate::Audience::Followers(HALL);
    app.keep([post(99_000, "before following")]).await;
    app.store.message_writer.send(Job::ResumeTelling(HALL, 100_000));
    let history = Arrival { live: false, ..post(98_000, "history") };
    app.keep([post(101_000, "pushed"), post(102_000, "only stored"), history]).await;
    app.store.message_writer.send(Job::Told([(followers, vec![2])].into()));
    app.store.close().unwrap();
    for owed in [&["only stored"][..], &[]] {
        let app = Process::open(folder.path());
        app.store.message_writer.store(Job::ResumeTelling(HALL, 200_000)).await.unwrap();
        let untold = app.reader.untold(followers, 9).unwrap();
        assert_eq!(Vec::from_iter(untold.iter().map(|post| &*post.text)), owed);
        let serials = untold.iter().map(|post| post.serial).collect();
        app.store.message_writer.send(Job::Told([(followers, serials)].into()));
        app.store.close().unwrap();
    }
}

#[tokio::test]
async fn a_mention_that_awaits_its_post_counts_once_that_has_come() {
    let (folder, question) = (tempdir().unwrap(), post(1000, "who knows?"));
    let edit = Body::Edit { of: question.message.id, text: "@name 7 does".into() };
    let mut process = Process::open(folder.path());
    let hello = arrival(FOUNDED.0.owner, YARD, 7, Body::text("hello"));
    process.keep([hello, arrival(ANA, HALL, 2000, edit)]).await;
    let awaits = crate::store::unseen::AWAITS_ITS_POST;
    process.reader.archive.run("UPDATE unseen SET is_mention = ?", [awaits]).unwrap();
    assert_eq!((process.unread(), process.reader.awaited_mentions().unwrap().len()), ((0, 0), 1));
    process.keep([question]).await;
    assert_eq!((process.unread(), process.reader.awaited_mentions().unwrap().len()), ((1, 1), 0));
}
