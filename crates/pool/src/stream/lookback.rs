//! How far back to list after an absence from a relay without feeds, when nothing corrects the members' clocks.
//!
//! Such a relay can be asked only by date, and what arrived during the absence may have almost any date. So the list goes
//! back a fixed time, which a busy stream can afford, and in a quiet one as much further as a few envelopes reach.

/// The list covers between one and two times this many of the envelopes that came before the absence.
const ENVELOPES: u32 = 100;

#[derive(Debug, Default)]
pub struct Lookback {
    /// When the last full batch of envelopes began to arrive, and when the present one did, in Unix milliseconds.
    batches: Option<(u64, u64)>,
    count: u32,
}

impl Lookback {
    pub fn opened(&mut self, unix_ms: u64) {
        self.batches.get_or_insert((unix_ms, unix_ms));
    }

    /// The feed has brought an envelope.
    pub fn count(&mut self, unix_ms: u64) {
        self.count = (self.count + 1) % ENVELOPES;
        if self.count == 0 {
            self.batches = self.batches.map(|(_, present)| (present, unix_ms));
        }
    }

    /// The moment to reckon from, for an absence that began at `unix_ms`.
    pub fn before(&self, unix_ms: u64) -> u64 {
        self.batches.map_or(unix_ms, |(last, _)| last.min(unix_ms))
    }
}
