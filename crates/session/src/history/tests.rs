//! Reads against a model of one channel, in which the test knows every message that was ever saved.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use folkmoot_client::{GapChange, SAVED_ACKS};
use proptest::prelude::*;

use super::*;

const RELAYS: usize = 8;
/// More than any read of these small channels needs. A read that gets here would never have ended.
const MAX_FETCHES: usize = 5_000;

#[derive(Debug, Clone, Copy, Default, PartialEq)]
enum Relays {
    #[default]
    Honest,
    /// This many do not answer. If they are enough to hold a saved message alone, they hold every other one.
    Silent(usize),
    Stalled,
    Unreachable,
    /// They answer, and then a post is sent and skipped before the answer has been dealt with.
    GapDuringFetch,
}

#[derive(Default)]
struct Channel {
    now_ms: u64,
    /// In order. `None` is a message that is not a post, such as a reaction.
    saved: Vec<(u64, Option<Post>)>,
    store: BTreeMap<Cursor, Post>,
    /// Nothing until the store has any.
    gaps: Option<Gaps>,
    asked: RefCell<Asked>,
    /// The seconds that have been followed. The last reach the present while it is.
    received: Vec<RangeInclusive<u64>>,
    followed: bool,
    relays: Relays,
    locked: usize,
    unknown_address: bool,
    buried: bool,
    lacks_key: bool,
    fetches: usize,
}

impl Source for Channel {
    type Error = Infallible;

    fn now_s(&self) -> u64 {
        self.now_ms / 1000
    }

    fn asked<T>(&self, with: impl FnOnce(&mut Asked) -> T) -> T {
        with(&mut self.asked.borrow_mut())
    }

    async fn gaps(&mut self) -> Result<Gaps, Infallible> {
        let mut gaps = self.gaps.clone().unwrap_or_else(Gaps::unfetched);
        self.received.iter().for_each(|seconds| gaps.receive(seconds));
        Ok(gaps)
    }

    async fn connection(&mut self) -> Result<Connection, Infallible> {
        let connected = if self.relays == Relays::Unreachable { 0 } else { RELAYS };
        Ok(Connection { relays: RELAYS, connected })
    }

    async fn stored(&mut self, page: Page, limit: usize) -> Result<Vec<Post>, Infallible> {
        Ok(nearest(self.store.values(), page, limit))
    }

    async fn fetch(
        &mut self,
        until: Option<u64>,
        count: usize,
    ) -> Result<Option<Fetched>, Infallible> {
        self.fetches += 1;
        assert!(self.fetches < MAX_FETCHES, "the read does not end");
        let unanswered = match self.relays {
            Relays::Stalled | Relays::Unreachable => return Ok(None),
            Relays::Silent(silent) => silent,
            Relays::Honest | Relays::GapDuringFetch => 0,
        };
        let end = self.saved.partition_point(|(second, _)| until.is_none_or(|end| *second <= end));
        // A fetch ends only with a whole second.
        let first = end.checked_sub(count).map_or(0, |place| self.saved[place].0);
        let start = self.saved.partition_point(|(second, _)| *second < first);
        let posts = self.saved[start..end].iter().filter_map(|(_, post)| post.clone());
        let given = posts.filter(|post| unanswered < SAVED_ACKS || post.serial % 2 == 0);
        self.store.extend(given.map(|post| (post.cursor(), post)));
        let seconds = if start > 0 { first } else { 0 }..=until.unwrap_or(self.now_s());
        let (relays, could_save) = (vec![String::new(); unanswered], unanswered >= SAVED_ACKS);
        let causes = [
            (unanswered > 0).then_some(Cause::Unread { relays, could_save }),
            self.lacks_key.then_some(Cause::NoKey),
            self.unknown_address.then_some(Cause::UnknownAddress),
            self.buried.then_some(Cause::Buried),
        ];
        let left = causes.into_iter().flatten().map(|cause| (0, cause));
        let left = left.chain([(self.now_s(), Cause::Unfetched)]);
        let left =
            left.filter_map(|(from, cause)| Gap { from, until: u64::MAX, cause }.within(&seconds));
        self.change_gaps(GapChange::Fetched { left: left.collect(), seconds });
        if self.relays == Relays::GapDuringFetch {
            self.relays = Relays::Honest;
            self.skip_a_post();
        }
        Ok(Some(Fetched {
            next: (start > 0).then(|| first - 1),
            locked: self.locked,
            lacks_key: self.lacks_key,
            unanswered,
            unknown_address: self.unknown_address,
            buried: self.buried,
        }))
    }
}

/// The `limit` posts that are nearest to where the page starts, oldest first.
fn nearest<'a>(posts: impl Iterator<Item = &'a Post>, page: Page, limit: usize) -> Vec<Post> {
    let fits = |post: &&Post| match page {
        Page::Newest => true,
        Page::Before(cursor) => post.cursor() < cursor,
        Page::After(cursor) => post.cursor() > cursor,
    };
    let posts = Vec::from_iter(posts.filter(fits));
    let skip = if let Page::After(_) = page { 0 } else { posts.len().saturating_sub(limit) };
    posts.into_iter().skip(skip).take(limit).cloned().collect()
}

impl Channel {
    /// Posts a second apart, none of which is stored.
    fn of(posts: usize) -> Self {
        let mut channel = Self::default();
        (0..posts).for_each(|_| channel.send(1000, Kind::Post));
        channel.now_ms += 1000;
        channel
    }

    fn send(&mut self, after_ms: u64, kind: Kind) {
        self.now_ms += after_ms;
        let post = Post::numbered(self.saved.len() as u32, self.now_ms);
        if kind == Kind::Mention || kind == Kind::Post && self.followed {
            self.store.insert(post.cursor(), post.clone());
        }
        self.saved.push((self.now_s(), (kind != Kind::Reaction).then_some(post)));
    }

    fn change_gaps(&mut self, change: GapChange) {
        self.gaps.get_or_insert_with(Gaps::unfetched).apply(&change);
    }

    fn skip_a_post(&mut self) {
        self.send(1, Kind::Skipped);
        let (from, until) = (self.now_s(), self.now_s());
        self.change_gaps(GapChange::Opened(Gap { from, until, cause: Cause::Skipped }));
    }

    fn follow(&mut self, on: bool) {
        match (std::mem::replace(&mut self.followed, on), on) {
            (false, true) => {
                // A follow brings what has been sent in its first second.
                let now_s = self.now_s();
                let sent =
                    self.saved.iter().filter(|it| it.0 == now_s).filter_map(|it| it.1.clone());
                self.store.extend(sent.map(|post| (post.cursor(), post)));
                self.received.push(now_s..=u64::MAX);
            }
            (true, false) => {
                let first = *self.received.pop().unwrap().start();
                self.received.push(first..=self.now_s() - 1);
            }
            _ => {}
        }
    }

    fn posts(&self) -> impl Iterator<Item = &Post> {
        self.saved.iter().filter_map(|(_, post)| post.as_ref())
    }

    fn cursor(&self, place: usize) -> Cursor {
        self.posts().nth(place).unwrap().cursor()
    }

    fn read(&mut self, request: Request) -> Stretch {
        match pin!(read(self, request)).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(stretch)) => stretch,
            Poll::Pending => unreachable!("the model never waits"),
        }
    }

    /// As a screen reads: 5 posts, of 20 fetched.
    fn page(&mut self, page: Page) -> Stretch {
        self.read(Request { page, limit: 5, enough: 1, batch: 20 })
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    Post,
    /// It is stored even if the channel is not followed.
    Mention,
    Reaction,
    /// It is not stored even if the channel is followed.
    Skipped,
}

fn serials(stretch: &Stretch) -> Vec<u64> {
    stretch.posts.iter().map(|post| post.serial).collect()
}

#[test]
fn a_page_stops_short_of_an_old_mention_beyond_a_hole() {
    let mut channel = Channel::default();
    channel.send(1000, Kind::Mention);
    (0..30).for_each(|_| channel.send(1000, Kind::Post));
    let stretch = channel.read(Request { page: Page::Newest, limit: 9, enough: 1, batch: 2 });
    assert_eq!((serials(&stretch), stretch.more), (vec![29, 30], true));
}

#[test]
fn a_followed_channel_is_fetched_once_however_the_reader_scrolls_until_there_is_a_gap() {
    let mut channel = Channel::of(100);
    channel.follow(true);

    channel.page(Page::Newest);
    for place in (50..=95).rev().step_by(5) {
        channel.page(Page::Before(channel.cursor(place)));
    }
    assert_eq!(channel.fetches, 3);
    channel.send(5000, Kind::Post);
    for place in (45..=90).step_by(5) {
        assert!(channel.page(Page::After(channel.cursor(place))).more);
    }
    assert_eq!(channel.fetches, 3);
    assert!(!channel.page(Page::After(channel.cursor(95))).more);
    assert_eq!(channel.fetches, 4);

    channel.skip_a_post();
    assert_eq!(serials(&channel.page(Page::After(channel.cursor(99)))), [100, 101]);
}

#[test]
fn a_page_of_a_followed_channel_has_a_saved_post_that_following_has_yet_to_bring() {
    let mut channel = Channel::of(10);
    channel.follow(true);
    channel.page(Page::Newest);
    channel.send(5000, Kind::Skipped);
    channel.now_ms += 2000;
    let stretch = channel.page(Page::After(channel.cursor(9)));
    assert_eq!((serials(&stretch), stretch.doubts), (vec![10], vec![]));
}

#[test]
fn a_page_of_a_followed_channel_is_not_called_whole_while_offline() {
    let mut channel = Channel::of(10);
    channel.follow(true);
    channel.page(Page::Newest);
    channel.relays = Relays::Unreachable;
    channel.follow(false);
    assert_eq!(channel.page(Page::After(channel.cursor(9))).doubts, [Doubt::Offline]);
}

#[test]
fn silent_relays_raise_a_doubt_once_they_could_hold_a_saved_message_alone() {
    let mut channel = Channel::of(40);
    channel.relays = Relays::Silent(2);
    let stretch = channel.page(Page::Newest);
    assert_eq!((stretch.unanswered, stretch.doubts), (2, vec![]));
    channel.relays = Relays::Silent(3);
    assert_eq!(channel.page(Page::Newest).doubts, [Doubt::Unanswered(3)]);

    // The doubt lasts for as long as that fetch is relied on.
    channel.relays = Relays::Honest;
    assert!(channel.page(Page::Before(channel.cursor(35))).is_partial());
    assert!(!channel.page(Page::Newest).is_partial());
    assert!(!channel.page(Page::Before(channel.cursor(35))).is_partial());
}

#[test]
fn a_doubtful_fetch_does_not_pass_for_part_of_the_whole_one_beside_it() {
    let mut channel = Channel::of(60);
    channel.page(Page::Newest);
    channel.relays = Relays::Silent(3);
    assert!(channel.page(Page::Before(channel.cursor(39))).is_partial());
    assert!(channel.page(Page::Before(channel.cursor(30))).is_partial());
}

#[test]
fn without_the_relays_a_page_is_what_the_store_has_and_says_so() {
    for (relays, doubt) in
        [(Relays::Unreachable, Doubt::Offline), (Relays::Stalled, Doubt::TimedOut)]
    {
        let mut channel = Channel { relays, ..Channel::of(3) };
        channel.send(1000, Kind::Mention);
        let stretch = channel.page(Page::Newest);
        assert!(stretch.is_partial());
        assert_eq!((serials(&stretch), stretch.doubts), (vec![3], vec![doubt]));
    }
}

#[test]
fn locked_messages_are_counted_once_and_are_a_doubt_only_while_the_key_is_awaited() {
    let mut channel = Channel { locked: 2, ..Channel::of(60) };
    let stretch = channel.page(Page::Newest);
    assert_eq!((stretch.locked, stretch.doubts), (2, vec![]));
    assert_eq!(channel.page(Page::Before(channel.cursor(55))).locked, 0);

    channel.lacks_key = true;
    let stretch = channel.page(Page::Before(channel.cursor(40)));
    assert!(stretch.is_partial());
    assert_eq!(stretch.doubts, [Doubt::NoKey]);
    // The first stretch is fetched again, since its key may have come.
    assert_eq!(channel.page(Page::Before(channel.cursor(55))).locked, 2);
}

#[test]
fn a_page_that_junk_may_have_buried_is_partial_though_no_relay_is_unanswered() {
    let mut channel = Channel { buried: true, ..Channel::of(60) };
    assert_eq!(channel.page(Page::Newest).doubts, [Doubt::Buried]);
    channel.buried = false;
    assert!(channel.page(Page::Before(channel.cursor(55))).is_partial());
    assert!(!channel.page(Page::Newest).is_partial());
}

#[test]
fn a_page_that_may_have_messages_at_an_unknown_address_is_partial_until_it_is_fetched_again() {
    let mut channel = Channel { unknown_address: true, ..Channel::of(60) };
    assert_eq!(channel.page(Page::Newest).doubts, [Doubt::UnknownAddress]);
    channel.unknown_address = false;
    assert!(channel.page(Page::Before(channel.cursor(55))).is_partial());
    assert!(!channel.page(Page::Newest).is_partial());
}

#[derive(Debug, Clone)]
enum Step {
    Send {
        after_ms: u64,
        kind: Kind,
    },
    Follow(bool),
    Gap,
    Relays(Relays),
    /// Reads from a post this far back from the newest, in either direction, or else reads the newest page.
    Read {
        from: Option<(usize, bool)>,
        limit: usize,
        enough: usize,
        batch: usize,
    },
}

fn step() -> impl Strategy<Value = Step> {
    let after_ms = prop_oneof![3 => 0..400_u64, 3 => 0..3_000_u64, 1 => 0..10_000_000_u64];
    let kind = prop::sample::select(&[Kind::Post, Kind::Post, Kind::Mention, Kind::Reaction][..]);
    let relays = prop_oneof![
        4 => Just(Relays::Honest),
        2 => (1..5_usize).prop_map(Relays::Silent),
        2 => Just(Relays::GapDuringFetch),
        1 => Just(Relays::Stalled),
        1 => Just(Relays::Unreachable),
    ];
    let from = prop::option::weighted(0.8, (prop_oneof![0..5_usize, 0..80_usize], any::<bool>()));
    prop_oneof![
        12 => (after_ms, kind).prop_map(|(after_ms, kind)| Step::Send { after_ms, kind }),
        2 => any::<bool>().prop_map(Step::Follow),
        1 => Just(Step::Gap),
        2 => relays.prop_map(Step::Relays),
        10 => (from, 1..12_usize, 1..15_usize, 1..10_usize)
            .prop_map(|(from, limit, enough, batch)| Step::Read { from, limit, enough, batch }),
    ]
}

/// Compares a read with every post that had been saved when it began.
fn check_read(channel: &mut Channel, request: Request) {
    let Request { page, limit, enough, .. } = request;
    let (before, relays) = (channel.saved.len() as u64, channel.relays);
    let coverage = channel.asked(|asked| format!("{asked:?}"));
    let all = nearest(channel.posts(), page, usize::MAX);
    let mut stretch = channel.read(request);
    assert!(stretch.posts.len() <= limit);
    if !stretch.doubts.is_empty() {
        assert!(relays != Relays::Honest || page != Page::Newest, "doubt without cause");
        return;
    }
    assert!(stretch.posts.len() >= enough.min(limit).min(all.len()), "too few: {coverage}");
    stretch.posts.retain(|post| post.serial < before);
    assert_eq!(stretch.posts, nearest(all.iter(), page, stretch.posts.len()), "a hole");
    assert!(stretch.more || stretch.posts.len() == all.len(), "it ends early: {coverage}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn a_page_without_doubts_has_no_holes(steps in prop::collection::vec(step(), 0..200)) {
        let mut channel = Channel::of(1);
        for step in steps {
            match step {
                Step::Send { after_ms, kind } => channel.send(after_ms, kind),
                Step::Follow(on) => channel.follow(on),
                Step::Gap => channel.skip_a_post(),
                Step::Relays(relays) => channel.relays = relays,
                Step::Read { from, limit, enough, batch } => {
                    let page = from.map_or(Page::Newest, |(back, forwards)| {
                        let cursor = channel.cursor(channel.posts().count().saturating_sub(back + 1));
                        if forwards { Page::After(cursor) } else { Page::Before(cursor) }
                    });
                    channel.fetches = 0;
                    check_read(&mut channel, Request { page, limit, enough, batch });
                }
            }
        }
    }
}
