//! A page that calls itself whole is judged by what it holds, although the reader is shown everything in the end.

use folkmoot_check::Page;

use super::*;

const ASKED: Time = 60 * SECOND;

/// Of the sender's posts, which were due at 3 s, 8 s and so on.
fn page(posts: impl IntoIterator<Item = usize>) -> Page {
    let post = |n| match &shown(SENDER).nth(n).unwrap().1 {
        message if let Body::Post { text, .. } = &message.content.body => {
            (message.sent_ms, text.clone())
        }
        other => panic!("{other:?} is no post"),
    };
    let posts = posts.into_iter().map(post).collect();
    Page { asked: ASKED, channel: 0, before_ms: None, posts, more: true, is_whole: true }
}

fn judged(page: Page) -> Report {
    let mut tape = TAPE.clone();
    add(&mut tape, ASKED, READER, Observation::Paged(page.into()));
    tape.entries.sort_by_key(|entry| entry.at);
    tape.judge()
}

fn holes(page: Page) -> u64 {
    judged(page).promises[&Promise::Retrievable].violated
}

#[test]
fn a_page_with_holes_may_not_pass_for_whole() {
    assert_eq!(holes(page(4..12)), 0);
    let report = judged(page([4, 5, 8, 9, 10, 11]));
    let found = &report.promises[&Promise::Retrievable];
    assert_eq!(found.violated, 2);
    assert!(found.violations[0].contains("called a page whole"), "{report}");

    let report = judged(Page { is_whole: false, ..page([4, 5, 8, 9, 10, 11]) });
    assert!(report.passed(), "{report}");
    assert_eq!(report.figures["partial_pages"].0, 1.0);
}

#[test]
fn the_newest_page_may_lack_only_the_last_ten_seconds() {
    assert_eq!([10, 9, 6].map(|end| holes(page(4..end))), [0, 1, 4]);
}

#[test]
fn an_older_page_reaches_up_to_its_cursor() {
    let before_ms = Some(page([6]).posts[0].0);
    assert_eq!([6, 4].map(|end| holes(Page { before_ms, ..page(2..end) })), [0, 2]);
}

#[test]
fn a_page_that_has_no_more_goes_back_to_the_start() {
    assert_eq!([0, 3].map(|first| holes(Page { more: false, ..page(first..12) })), [0, 3]);
}
