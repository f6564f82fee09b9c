//! The `OK`s that a relay keeps back on one connection, after a `DEFER`.
//!
//! Our relay keeps them only until a feed's next write. Simulated chat is too quiet for that to be long, so here they wait for the whole interval.

use folkmoot_check::Time;

#[derive(Debug, Default)]
pub struct Deferral {
    interval: Time,
    oks: Vec<String>,
    due: Option<Time>,
}

impl Deferral {
    pub fn set_interval(&mut self, interval_ms: u32) {
        self.interval = Time::from(interval_ms) * 1000;
    }

    /// Keeps the frame if it may wait, and then returns until when.
    pub fn keep(&mut self, now: Time, frame: &str) -> Option<Time> {
        let parse = || serde_json::from_str::<(&str, &str, bool, &str)>(frame);
        (self.interval > 0 && matches!(parse(), Ok(("OK", _, true, _)))).then(|| {
            self.oks.push(frame.into());
            *self.due.get_or_insert(now + self.interval)
        })
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    pub fn take(&mut self) -> Vec<String> {
        self.due = None;
        std::mem::take(&mut self.oks)
    }
}
