//! What is shown follows from the messages and the present log, in whatever order they came.

use std::collections::BTreeSet;

use folkmoot_protocol::file::{Attachment, Blob, FileHash};
use folkmoot_protocol::message::PostParts;
use rand::Rng;

use super::*;

fn edit(of: &Arrival, at_ms: u64, text: &str) -> Arrival {
    let body = Body::Edit { of: of.message.id, text: text.into() };
    arrival(of.message.content.author, HALL, at_ms, body)
}

/// What staff and the member have decided.
#[derive(Debug, Clone, Default)]
struct Decided {
    purged: Option<MemberKey>,
    removed: BTreeSet<MessageId>,
    /// Since when Bo is blocked.
    blocked_ms: Option<u64>,
    is_locked_down: bool,
}

impl Decided {
    fn at_random(all: &[Arrival], rng: &mut impl Rng) -> Self {
        let ids = all.iter().filter(|it| it.message.content.body.is_post()).map(|it| it.message.id);
        Self {
            removed: ids.filter(|_| rng.random_bool(0.2)).collect(),
            purged: rng.random_bool(0.3).then_some(ANA),
            blocked_ms: rng.random_bool(0.5).then(|| rng.random_range(5..40)),
            is_locked_down: rng.random_bool(0.3),
        }
    }

    /// Gives a device messages, as a client that knows of these decisions passes them on.
    async fn deliver(&self, device: &mut Process, messages: &[Arrival]) {
        let Self { purged, removed, blocked_ms, is_locked_down } = self.clone();
        let judged = Vec::from_iter(messages.iter().map(|arrival| {
            let Content { author, body, .. } = &arrival.message.content;
            let is_writing = body.is_post() || matches!(body, Body::Edit { .. });
            let if_undone = (is_locked_down && is_writing).then_some(Hidden::Unverified);
            let hidden = (removed.contains(&arrival.message.id).then_some(Hidden::RemovedByStaff))
                .or((purged == Some(*author)).then_some(Hidden::Purged));
            Arrival { hidden: hidden.or(if_undone), if_undone, ..arrival.clone() }
        }));
        device.reader.is_member = Arc::new(|_, _| true);
        device.reader.hides =
            Arc::new(move |_, by, id| purged == Some(by) || removed.contains(&id));
        device.reader.rules_out =
            Arc::new(move |_, by, _, at_ms| by == BO && blocked_ms.is_some_and(|ms| ms < at_ms));
        device.keep(judged).await;
    }
}

#[tokio::test]
async fn after_any_undo_block_lockdown_or_edit_a_device_reads_and_finds_what_a_new_one_does() {
    const WORDS: [&str; 5] = ["monday", "friday", "noon", "quay", "?!"];
    for seed in 0..30 {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(seed);
        let mut all = Vec::<Arrival>::new();
        for at_ms in 1..40 {
            let (by, word) = ([ANA, BO][rng.random_range(0..2)], WORDS[rng.random_range(0..5)]);
            let target = all.get(rng.random_range(0..9)).filter(|_| at_ms > 9);
            all.push(match (target, rng.random_range(0..10)) {
                (None, _) => arrival(by, HALL, at_ms, Body::text(word)),
                (Some(of), 0) => arrival(by, HALL, at_ms, Body::Delete { of: of.message.id }),
                (Some(of), kind @ 1..4) => {
                    let (to, emoji) = (of.message.id, "+".into());
                    arrival(by, HALL, at_ms, Body::React { to, emoji, on: kind > 1 })
                }
                (Some(of), _) => edit(of, at_ms, word),
            });
        }
        let (folders, present) =
            ([(); 2].map(|()| tempdir().unwrap()), Decided::at_random(&all, rng));
        let [mut old, mut new] = folders.each_ref().map(|folder| Process::open(folder.path()));
        present.deliver(&mut new, &all).await;
        all.shuffle(rng);
        for few in all.chunks(6) {
            Decided::at_random(&all, rng).deliver(&mut old, few).await;
        }
        present.deliver(&mut old, &[]).await;

        let [old, new] = [old, new].map(|device| {
            let page = device.reader.page(HALL, Page::Newest, 99).unwrap();
            for word in WORDS {
                let found = device.reader.search(word, None, 99).unwrap();
                let shown = page.iter().rev().filter(|post| post.text == word);
                assert_eq!(found, Vec::from_iter(shown.cloned()), "seed {seed}: {word}");
            }
            Vec::from_iter(
                page.into_iter().map(|it| (it.id, it.text, it.edited, it.deleted, it.reactions)),
            )
        });
        assert_eq!(old, new, "seed {seed}");
    }
}

#[tokio::test]
async fn a_blocked_member_cannot_write_by_edits_even_those_that_an_earlier_format_has_applied() {
    let folder = tempdir().unwrap();
    let mut device = Process::open(folder.path());
    let first = arrival(BO, HALL, 1, Body::text("hello"));
    let blocked = Decided { blocked_ms: Some(5), ..Decided::default() };
    blocked.deliver(&mut device, &[edit(&first, 9, "abuse"), first.clone()]).await;
    assert_eq!([device.found("hello").len(), device.found("abuse").len()], [1, 0]);

    device.reader.archive.run("UPDATE posts SET text = 'abuse', edited = 1", []).unwrap();
    assert_eq!(device.reader.post(first.message.id).unwrap().unwrap().text, "");
    assert!(device.found("abuse").is_empty());
    blocked.deliver(&mut device, &[first]).await;
    assert_eq!(device.found("hello"), ["hello"]);
    Decided::default().deliver(&mut device, &[]).await;
    assert_eq!([device.found("hello").len(), device.found("abuse").len()], [0, 1]);
}

#[tokio::test]
async fn search_finds_file_names_until_their_post_is_deleted() {
    let folder = tempdir().unwrap();
    let mut device = Process::open(folder.path());
    let blob = Blob { key: Secret([1; 32]), hash: FileHash([2; 32]), size: 3 };
    let files =
        &[Attachment { name: "budget.pdf".into(), media_type: String::new(), blob, picture: None }];
    let parts = PostParts { text: "", reply_to: None, mentions: &[], thread: None, files };
    let first = arrival(ANA, HALL, 1, parts.into());
    device.keep([first.clone()]).await;
    assert_eq!(device.found("budget.pdf"), [""]);
    device.keep([edit(&first, 2, "for friday")]).await;
    assert_eq!(device.found("friday budget"), ["for friday"]);
    device.keep([arrival(ANA, HALL, 3, Body::Delete { of: first.message.id })]).await;
    let mut indexed =
        device.reader.archive.database.prepare("SELECT 1 FROM search('budget OR friday')").unwrap();
    assert!(!indexed.exists([]).unwrap());
}

#[tokio::test]
async fn a_name_that_is_taken_back_stands_in_whichever_run_the_other_one_comes() {
    let named = |at_ms, name: &str| {
        let mut post = post(at_ms, "hello");
        Arc::make_mut(&mut post.message).content.name = name.into();
        post
    };
    for in_one_run in 1..4 {
        let folder = tempdir().unwrap();
        for few in [named(1, "ana"), named(3, "ana"), named(2, "away")].chunks(in_one_run) {
            let mut run = Process::open(folder.path());
            run.keep(few.to_vec()).await;
            run.store.close().unwrap();
        }
        assert_eq!(Process::open(folder.path()).reader.names().unwrap()[&ANA], "ana");
    }
}

#[tokio::test]
async fn an_edit_reaches_a_renamed_member_who_has_no_post_under_that_name() {
    let folder = tempdir().unwrap();
    let mut device = Process::open(folder.path());
    device.store.message_writer.send(Job::OwnName("Robert".into()));
    device.keep([edit(&post(1000, "ask him"), 2000, "ask @robert")]).await;
    assert_eq!(device.reader.marks(&Default::default()).unwrap()[0].mentions, 1);
}

#[tokio::test]
async fn an_emoji_is_one_reaction_with_or_without_its_variation_selector() {
    let (bare, full) = ("\u{2764}", "\u{2764}\u{fe0f}");
    let target = post(1, "vote here");
    let to = target.message.id;
    let react = |by, at_ms, emoji: &str, on| {
        arrival(by, HALL, at_ms, Body::React { to, emoji: emoji.into(), on })
    };
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    let all = [react(ANA, 2, full, true), react(BO, 3, full, true), react(BO, 4, bare, true)];
    process.keep(Vec::from_iter([target].into_iter().chain(all))).await;
    let shown = |process: &Process| process.reader.post(to).unwrap().unwrap().reactions;
    assert_eq!(shown(&process), [Reaction { emoji: full.into(), by: vec![ANA, BO] }]);
    process.keep(vec![react(ANA, 5, bare, false)]).await;
    assert_eq!(shown(&process), [Reaction { emoji: bare.into(), by: vec![BO] }]);
}

#[tokio::test]
async fn an_offline_edit_does_not_lose_to_a_fast_clock() {
    const HOUR: u64 = 3_600_000;
    let first = post(1_000, "v1");
    let edit = |text: &str, written_ms, at_ms| {
        let body = Body::Edit { of: first.message.id, text: text.into() };
        Arrival { at_ms, ..arrival(ANA, HALL, written_ms, body) }
    };
    let [fast, next] = [edit("fast", HOUR, 10_000), edit("next", HOUR + 1, 10_001)];
    let resent = Arrival { at_ms: 90_000, ..fast.clone() };
    for (last, shown) in
        [(edit("later", 60_000, 70_000), "later"), (edit("earlier", 2_000, 70_000), "next")]
    {
        let mut all = [first.clone(), fast.clone(), next.clone(), resent.clone(), last];
        for seed in 0..8 {
            all.shuffle(&mut rand::rngs::StdRng::seed_from_u64(seed));
            let folder = tempdir().unwrap();
            let mut process = Process::open(folder.path());
            process.keep(all.clone()).await;
            assert_eq!(process.reader.post(first.message.id).unwrap().unwrap().text, shown);
        }
    }
}
