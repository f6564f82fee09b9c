//! Unread marks for a screen that shows a few dozen channels of many. `--nocapture` prints what they cost.

use std::collections::BTreeSet;
use std::ops::Range;

use folkmoot_client::{Command, Event, Watchlist};
use folkmoot_feeds::Reply;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::message::Body;

use crate::attestations::grow;
use crate::catching_up::with_channels;
use crate::moot::*;
use crate::unread::{say, send};

const ROWS: usize = 44;

/// Yul's list of channels, of which she has read all.
struct Sidebar {
    moot: Moot,
    channels: Vec<ChannelId>,
    read_ms: u64,
}

impl Sidebar {
    fn of(count: usize) -> Self {
        let (mut moot, channels) = with_channels(true, count);
        // So many members leave the comparing of relays to a steward.
        grow(&mut moot);
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
        moot.wait(700);
        moot.members[YUL].client.audit_sleeping_parts();
        Self { read_ms: moot.now().unix_ms, moot, channels }
    }

    /// Asks for these rows, and for the first unread channel of all.
    fn show(&mut self, rows: Range<usize>) {
        let (marked, mut watchlist) = (self.marked(), Watchlist::default());
        let known = |channel| match marked.iter().any(|&row| self.channels[row] == channel) {
            true => folkmoot_client::Known::Unread,
            false => folkmoot_client::Known::ReadUntil(self.read_ms),
        };
        watchlist.add_each(self.channels[rows].iter().copied(), known);
        watchlist.add_first_of(self.channels.iter().copied(), known);
        self.moot.command(YUL, Command::WatchUnread(watchlist));
    }

    fn marked(&self) -> BTreeSet<usize> {
        let rows = self.moot.members[YUL].events.iter().filter_map(|event| match event {
            Event::Unread(channel) => self.channels.iter().position(|it| it == channel),
            _ => None,
        });
        rows.collect()
    }

    /// A post in each of these, 500 a second.
    fn chat(&mut self, rows: impl Iterator<Item = usize>) {
        for (count, row) in rows.enumerate() {
            send(&mut self.moot, OWNER, self.channels[row], Body::text("x".repeat(84)));
            if count % 10 == 9 {
                self.moot.tick();
            }
        }
    }

    /// The bytes both ways.
    fn cost(&mut self, name: &str, play: impl FnOnce(&mut Self)) -> usize {
        let bytes = |yul: &Member| yul.received_bytes + yul.cost.bytes_out;
        let before = bytes(&self.moot.members[YUL]);
        play(self);
        let cost = bytes(&self.moot.members[YUL]) - before;
        println!(
            "{name}, among {}: {cost} bytes, {} marks",
            self.channels.len(),
            self.marked().len()
        );
        cost
    }
}

#[test]
fn marks_cost_about_the_same_with_ten_times_as_many_busy_channels() {
    let [few, many] = [120, 1_200].map(|count| {
        let mut sidebar = Sidebar::of(count);
        sidebar.show(0..ROWS);
        sidebar.moot.wait(10);
        let peak = sidebar.cost("a peak begins", |sidebar| {
            sidebar.chat((0..count).rev());
            sidebar.moot.wait(10);
        });
        let marked = sidebar.marked();
        assert!(
            marked.is_superset(&(0..ROWS).collect()) && marked.len() <= ROWS + 20,
            "{marked:?}"
        );
        let steady = sidebar.cost("it goes on", |sidebar| {
            sidebar.chat(0..count);
            sidebar.moot.wait(10);
        });
        assert_eq!(sidebar.marked(), marked);
        let scroll = sidebar.cost("a scroll", |sidebar| {
            sidebar.show(70..70 + ROWS);
            sidebar.moot.wait(1);
        });
        assert_eq!(sidebar.marked(), &marked | &(70..70 + ROWS).collect());
        sidebar.moot.members[YUL].records.retain(|key, _| key[0] != RESUMED_FROM[1]);
        sidebar.moot.restart_with_records(YUL);
        sidebar.moot.wait(10);
        sidebar.moot.members[YUL].events.clear();
        let back = sidebar.cost("a return with no marks", |sidebar| {
            sidebar.show(0..ROWS);
            sidebar.moot.wait(10);
        });
        assert_eq!(sidebar.marked(), (0..ROWS).collect());
        [peak, steady, scroll, back]
    });
    // As a peak begins, each relay names once the channels that spoke before the first mark was found.
    for ((few, many), slack) in few.into_iter().zip(many).zip([25_000, 1_000, 3_000, 3_000]) {
        assert!(many <= few + slack && many <= 60_000, "{few} bytes, and then {many}");
    }
}

#[test]
fn the_first_unread_channel_is_found_far_off_screen_past_reactions_and_three_lying_relays() {
    for names_all in [false, true] {
        let mut sidebar = Sidebar::of(600);
        let to = say(&mut sidebar.moot, YUL, sidebar.channels[0]);
        sidebar.moot.tamper = Box::new(move |mut p| {
            let is_lied_to = p.member == YUL && p.relay < 3;
            if let (true, Said::Record(Reply::News { places, .. })) = (is_lied_to, &mut p.frame) {
                *places = if names_all { (0..=600).collect() } else { Vec::new() };
            }
            Vec::from_iter((!is_lied_to || !p.frame.offers_events()).then_some(p.frame))
        });
        for row in (0..400).step_by(7) {
            let reaction = Body::React { to, emoji: "👍".into(), on: true };
            send(&mut sidebar.moot, OWNER, sidebar.channels[row], reaction);
        }
        sidebar.show(0..ROWS);
        sidebar.moot.wait(30);
        assert_eq!(sidebar.marked(), [].into());
        for (row, marked) in [(500, &[500][..]), (550, &[500]), (350, &[350, 500])] {
            sidebar.chat([row].into_iter());
            sidebar.moot.wait(30);
            assert!(sidebar.marked().iter().eq(marked), "{:?} after {row}", sidebar.marked());
        }
        sidebar.show(530..530 + ROWS);
        sidebar.moot.wait(2);
        assert_eq!(sidebar.marked(), [350, 500, 550].into());
    }
}

#[test]
fn rows_that_come_back_on_screen_are_asked_about_only_for_the_time_since() {
    let mut sidebar = Sidebar::of(200);
    let to = say(&mut sidebar.moot, OWNER, sidebar.channels[0]);
    for row in (100..100 + ROWS).flat_map(|row| [row; 3]) {
        let reaction = Body::React { to, emoji: "👍".into(), on: true };
        send(&mut sidebar.moot, OWNER, sidebar.channels[row], reaction);
        sidebar.moot.tick();
    }
    sidebar.moot.wait(60);
    let [first, again] = ["at first", "after a restart"].map(|name| {
        let cost = sidebar.cost(name, |sidebar| {
            sidebar.show(100..100 + ROWS);
            sidebar.moot.wait(10);
        });
        sidebar.show(0..ROWS);
        sidebar.moot.wait(400);
        assert_eq!(sidebar.marked(), [0].into());
        sidebar.moot.restart_with_records(YUL);
        sidebar.moot.wait(10);
        cost
    });
    assert!(again <= 10_000 && first > 100_000, "{first} bytes, and then {again}");
    sidebar.chat([120].into_iter());
    sidebar.show(100..100 + ROWS);
    sidebar.moot.wait(2);
    assert_eq!(sidebar.marked(), [0, 120].into());
}
