//! Pages that are asked for while the client connects afresh, as it does for each new list of relays.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, RelayList, StaffCommand};
use folkmoot_protocol::control::{Action, Draft, Edit, Field, Value};
use folkmoot_session::history::{self, Asked, Connection, Doubt, Fetched, Request, Source};
use folkmoot_session::timeline::{Page, Post};

use crate::flooder::TICKS_A_SECOND;
use crate::moot::*;
use crate::moves::{stop, urls};
use crate::traffic::BOTH_KINDS;

/// How long the app waits for one fetch.
const PATIENCE_S: usize = 12;

/// Yul's #general, as the app reads it.
struct App<'a> {
    moot: &'a mut Moot,
    asked: RefCell<Asked>,
}

impl Source for App<'_> {
    type Error = Infallible;

    fn now_s(&self) -> u64 {
        self.moot.unix_s()
    }

    fn asked<T>(&self, with: impl FnOnce(&mut Asked) -> T) -> T {
        with(&mut self.asked.borrow_mut())
    }

    async fn gaps(&mut self) -> Result<folkmoot_client::Gaps, Self::Error> {
        Ok(crate::filled_gaps::stored_gaps(self.moot, YUL))
    }

    async fn connection(&mut self) -> Result<Connection, Infallible> {
        Ok(self.moot.members[YUL].client.status().into())
    }

    async fn stored(&mut self, _: Page, _: usize) -> Result<Vec<Post>, Infallible> {
        Ok(Vec::new())
    }

    async fn fetch(
        &mut self,
        until: Option<u64>,
        count: usize,
    ) -> Result<Option<Fetched>, Infallible> {
        let from = self.moot.members[YUL].events.len();
        self.moot.command(YUL, Command::History { channel: self.moot.general(), until, count });
        let fetched = |event: &Event| {
            let Event::Finished { result: Ok(outcome), .. } = event else { return None };
            let Outcome::History {
                next,
                locked,
                lacks_key,
                unanswered,
                unknown_address,
                buried,
                ..
            } = *outcome
            else {
                return None;
            };
            Some(Fetched { next, locked, lacks_key, unanswered, unknown_address, buried })
        };
        Ok((0..PATIENCE_S * TICKS_A_SECOND).find_map(|_| {
            self.moot.tick();
            self.moot.members[YUL].events[from..].iter().find_map(fetched)
        }))
    }
}

fn doubts(moot: &mut Moot) -> Vec<Doubt> {
    let request = Request { page: Page::Newest, limit: 50, enough: 1, batch: 50 };
    let mut app = App { moot, asked: RefCell::default() };
    let read = pin!(history::read(&mut app, request));
    let Poll::Ready(Ok(stretch)) = read.poll(&mut Context::from_waker(Waker::noop())) else {
        unreachable!("it awaits nothing outside the test")
    };
    stretch.doubts
}

/// The owner has just dropped one of nine relays. Connecting to relay n takes `connect_ms(n)`.
fn with_a_new_list(feeds: bool, connect_ms: fn(u64) -> u64) -> Moot {
    let mut moot = Moot::on(9, feeds);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.post(XAN, "said", moot.now().unix_ms);
    moot.wait(5);
    stop(&mut moot, OWNER..=XAN);
    let time = |relay| (relay, Duration::from_millis(connect_ms(relay as u64)));
    moot.connect_time = (0..9).map(time).collect();
    moot.members[YUL].lag = Duration::from_millis(40);
    let value = Value::Plain(RelayList::new(urls(0..8), []).to_text());
    let edit = Action::Edit { edits: vec![Edit { field: Field::Relays, value }] };
    let edit = Draft { under: None, ..moot.draft(OWNER, edit) };
    moot.forge(OWNER, edit);
    moot
}

/// As in seed 7122 of the check under load.
#[test]
fn a_page_is_whole_whenever_it_is_asked_for_around_a_new_list() {
    let lines: [fn(u64) -> u64; 3] = [|_| 400, |relay| 100 * relay, |relay| 400 * relay];
    let mut doubted = Vec::new();
    for feeds in BOTH_KINDS {
        for (line, connect_ms) in lines.into_iter().enumerate() {
            for ticks in [0, 5, 15, 30] {
                let mut moot = with_a_new_list(feeds, connect_ms);
                (0..ticks).for_each(|_| moot.tick());
                let doubts = doubts(&mut moot);
                assert_eq!(moot.members[YUL].client.status().relays.len(), 8);
                if !doubts.is_empty() || moot.shown(YUL) != ["said"] {
                    doubted.push(format!("feeds: {feeds}, line {line}, tick {ticks}: {doubts:?}"));
                }
            }
        }
    }
    assert!(doubted.is_empty(), "{doubted:#?}");
}

#[test]
fn a_device_without_a_network_says_so_at_once() {
    let mut moot = with_a_new_list(true, |_| 400);
    (0..5).for_each(|_| moot.tick());
    (0..9).for_each(|relay| _ = moot.stop_relay(relay));
    moot.wait(5);
    assert_eq!(doubts(&mut moot), [Doubt::Offline]);
    // Nor does it wait for its first attempts after a start.
    moot.restart_with_records(YUL);
    moot.tick();
    assert_eq!(doubts(&mut moot), [Doubt::Offline]);
}
