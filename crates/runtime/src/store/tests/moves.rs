//! Posts whose first copies come after a page has shown them.

use rand::Rng;

use super::*;

fn fetched(at_ms: u64, text: &str) -> Arrival {
    Arrival { live: false, ..post(at_ms, text) }
}

fn texts(posts: &[Post]) -> Vec<&str> {
    posts.iter().map(|post| &*post.text).collect()
}

impl Process {
    fn page(&self, pager: u64, page: Page, limit: usize) -> Vec<Post> {
        let (writer, paging) = (&self.store.message_writer, Paging { part: Part::All, pager });
        let from = writer.bookmark(&self.reader, HALL, paging, page).unwrap();
        let (posts, reached) =
            self.reader.page_from(from.as_ref(), (HALL, Part::All), page, limit).unwrap();
        writer.leave_bookmark(HALL, paging, &posts, &reached);
        posts
    }
}

#[tokio::test]
async fn a_question_that_was_shown_under_its_answer_moves_above_it() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    let question = fetched(60_000, "question");
    process.keep([fetched(20_000, "answer"), question.clone()]).await;
    assert_eq!(texts(&process.page(0, Page::Newest, 9)), ["answer", "question"]);
    process.keep([Arrival { at_ms: 10_000, ..question }]).await;
    assert_eq!(texts(&process.page(0, Page::Newest, 9)), ["question", "answer"]);
}

/// As with `moot read`, a follower, and then `moot read --before`.
#[tokio::test]
async fn another_process_reads_on_without_repeating_a_post_that_has_moved() {
    let folder = tempdir().unwrap();
    let [mut first, mut follower, next] = [(); 3].map(|()| Process::open(folder.path()));
    let resent = fetched(60_000, "resent");
    first.keep([fetched(1, "old"), fetched(20_000, "anchor"), resent.clone()]).await;
    let above = first.page(0, Page::Newest, 2);
    first.store.close().unwrap();
    follower.keep([Arrival { at_ms: 10_000, ..resent }]).await;
    assert_eq!(texts(&next.page(0, Page::Before(above[0].cursor()), 1)), ["old"]);
}

/// That command names its anchor by the id alone.
#[tokio::test]
async fn an_anchor_that_has_moved_is_found_where_its_page_had_it() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    let resent = fetched(60_000, "resent");
    process.keep([fetched(20_000, "between"), resent.clone()]).await;
    let id = process.page(0, Page::Newest, 1)[0].id;
    process.keep([Arrival { at_ms: 10_000, ..resent }]).await;
    let moved = process.reader.post(id).unwrap().unwrap();
    let anchor = process.reader.anchor_of(&moved).unwrap();
    assert_eq!(texts(&process.page(0, Page::Before(anchor), 9)), ["between"]);
    process.page(0, Page::Newest, 9);
    process.keep([]).await;
    assert_eq!(process.reader.anchor_of(&moved).unwrap(), moved.cursor());
}

/// Its later copy came too late for the page above, so it is on this one or on none.
#[tokio::test]
async fn a_post_that_came_and_moved_between_two_pages_is_on_the_second() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    process.keep([fetched(20_000, "anchor")]).await;
    let anchor = process.page(0, Page::Newest, 9)[0].cursor();
    let resent = fetched(60_000, "resent");
    process.keep([resent.clone(), Arrival { at_ms: 10_000, ..resent }]).await;
    assert_eq!(texts(&process.page(0, Page::Before(anchor), 9)), ["resent"]);
}

#[tokio::test]
async fn each_pager_gets_every_post_once_however_they_move_meanwhile() {
    for seed in 0..10 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let folder = tempdir().unwrap();
        let mut process = Process::open(folder.path());
        let all = Vec::from_iter((10..40).map(|n| fetched(n * 1_000, &n.to_string())));
        process.keep(all.clone()).await;
        let start = Page::After(Cursor { at_ms: 0, id: MessageId([0; _]) });
        let mut pagers =
            [Page::Newest, Page::Newest, start, start].map(|page| (Some(page), Vec::new()));
        let limit = rng.random_range(1..6);
        while pagers.iter().any(|(page, _)| page.is_some()) {
            for (number, (next, seen)) in (0..).zip(&mut pagers) {
                let Some(page) = next.filter(|_| rng.random_bool(0.7)) else { continue };
                let posts = process.page(number, page, limit);
                *next = match page {
                    Page::After(_) => posts.last().map(|post| Page::After(post.cursor())),
                    _ => posts.first().map(|post| Page::Before(post.cursor())),
                };
                seen.extend(posts.into_iter().map(|post| post.text));
            }
            let copy = |_| {
                let post = all[rng.random_range(0..all.len())].clone();
                Arrival { at_ms: post.at_ms - rng.random_range(1..9_000), ..post }
            };
            process.keep([(); 6].map(copy)).await;
        }
        for (_, mut seen) in pagers {
            seen.sort();
            assert_eq!(seen, Vec::from_iter((10..40).map(|n| n.to_string())), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_backlog_with_both_copies_gives_the_first_date_in_either_order() {
    let orders = [[10_000, 60_000], [60_000, 10_000]].into_iter();
    for (dates, marked_until) in orders.flat_map(|it| [(it, 0), (it, 10_000), (it, 60_000)]) {
        let folder = tempdir().unwrap();
        let mut process = Process::open(folder.path());
        let copy = |at_ms| {
            let hidden = (at_ms <= marked_until).then_some(Hidden::Unverified);
            Arrival { at_ms, hidden, was_missed: true, ..post(10_000, "question") }
        };
        process.keep(dates.map(copy).into_iter().chain([post(20_000, "answer")])).await;
        let page = process.page(0, Page::Newest, 9);
        assert_eq!(
            (texts(&page), page[0].unverified),
            (vec!["question", "answer"], marked_until > 0)
        );
    }
}

#[tokio::test]
async fn two_connections_that_name_no_pager_each_get_a_post_once() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    let [early, late, reconnected] = [0, 1, 2].map(|number| Paging::FIRST_UNNAMED + number);
    let resent = fetched(60_000, "resent");
    process.keep([fetched(20_000, "anchor"), resent.clone()]).await;
    let next = Page::Before(process.page(early, Page::Newest, 2)[0].cursor());
    process.keep([Arrival { at_ms: 10_000, ..resent }]).await;
    assert_eq!(process.page(reconnected, next, 9), []);
    assert_eq!(texts(&process.page(late, Page::Newest, 1)), ["anchor"]);
    assert_eq!(process.page(early, next, 9), []);
    assert_eq!(texts(&process.page(late, next, 9)), ["resent"]);
}

#[tokio::test]
async fn a_question_that_a_follower_saw_only_when_it_was_sent_again_precedes_its_answer() {
    for live in [false, true] {
        let folder = tempdir().unwrap();
        let mut process = Process::open(folder.path());
        let (first, mut answer) = (fetched(10_000, "question"), fetched(20_000, "answer"));
        Arc::make_mut(&mut answer.message).content.extras.seen = vec![first.message.id.into()];
        let second = Arrival { at_ms: 60_000, live, ..first.clone() };
        process.keep([answer, second, first]).await;
        let posts = folkmoot_session::order::for_display(process.page(0, Page::Newest, 9), false);
        assert_eq!(texts(&posts), ["question", "answer"]);
    }
}
