//! Why clients gave up their connections, and how long each kept its thread. Together they tell a relay that was slow from
//! a client that was.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tracing::field::{Field, Visit};
use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::heap::uncharged;
use crate::plan::MemberNo;
use crate::time::{Micros, RunClock, seconds};

/// So many members are named in each list.
const NAMED: usize = 5;

thread_local! {
    /// What the client whose turn it is has said.
    static REASONS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

/// A client tells why it is disconnected only to its log.
struct Listener;

impl<S: Subscriber> Layer<S> for Listener {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut line = Line::default();
        uncharged(|| {
            event.record(&mut line);
            if line.message == "disconnected" {
                REASONS.with_borrow_mut(|reasons| reasons.push(line.why));
            }
        });
    }
}

#[derive(Default)]
struct Line {
    message: String,
    why: String,
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        match field.name() {
            "message" => self.message = format!("{value:?}"),
            "why" => self.why = format!("{value:?}").trim_matches('"').into(),
            _ => {}
        }
    }
}

/// It has no other line of the log written.
pub fn listener() -> impl Subscriber + Send + Sync {
    let gives_a_reason = |line: &Metadata<'_>| {
        line.target().starts_with("folkmoot_pool") && line.fields().field("why").is_some()
    };
    tracing_subscriber::registry().with(Listener.with_filter(filter_fn(gives_a_reason)))
}

/// Of the timed part, for one member or many.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Turns {
    /// Each member's longest, and the longest of those first.
    longest: Vec<Turn>,
    disconnections: BTreeMap<String, Disconnections>,
}

/// By the clock, so it includes any wait for a core.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Turn {
    member: MemberNo,
    at_s: f64,
    took_us: Micros,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Disconnections {
    count: u64,
    /// Members, each with the second.
    first: Vec<(MemberNo, f64)>,
}

impl Turns {
    /// Gives one member's client a turn.
    pub fn watch<T>(&mut self, member: MemberNo, clock: RunClock, turn: impl FnOnce() -> T) -> T {
        let began = clock.now();
        let result = turn();
        let (took_us, at_s, reasons) = (clock.now() - began, seconds(began), REASONS.take());
        if began < 0 {
            return result;
        }
        if self.longest.first().is_none_or(|longest| longest.took_us < took_us) {
            self.longest = vec![Turn { member, at_s, took_us }];
        }
        for why in reasons {
            let once = Disconnections { count: 1, first: vec![(member, at_s)] };
            uncharged(|| self.disconnections.entry(why).or_default().merge(once));
        }
        result
    }

    pub fn merge(&mut self, other: Self) {
        self.longest.extend(other.longest);
        self.longest.sort_by_key(|turn| Reverse(turn.took_us));
        self.longest.truncate(NAMED);
        for (why, more) in other.disconnections {
            self.disconnections.entry(why).or_default().merge(more);
        }
    }
}

impl Disconnections {
    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.first.extend(other.first);
        self.first.sort_by(|a, b| a.1.total_cmp(&b.1));
        self.first.truncate(NAMED);
    }
}

impl fmt::Display for Turns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Turn { member, at_s, took_us } in self.longest.iter().take(1) {
            writeln!(f, "Longest turn: {} ms, of account {member} at {at_s:.1} s", took_us / 1000)?;
        }
        for (why, Disconnections { count, first }) in &self.disconnections {
            write!(f, "Disconnected {count} times: {why}")?;
            for (member, at_s) in first.iter().take(1) {
                write!(f, " (first account {member}, at {at_s:.1} s)")?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
