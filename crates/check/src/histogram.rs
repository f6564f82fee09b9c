//! Latencies in few bytes. Every rounding is upwards, so a figure is never better than the truth.

use serde::{Deserialize, Serialize};

use crate::Time;

const FRACTION_BITS: u32 = 10;

/// A latency in 15 bits, to a thousandth of itself. It is never 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Code(pub u16);

impl Code {
    const MOST: u16 = u16::MAX >> 1;

    pub fn of(latency: Time) -> Self {
        let micros = latency.max(1) as u64;
        let shift = micros.ilog2().saturating_sub(FRACTION_BITS);
        let code = (u64::from(shift) << FRACTION_BITS) + micros.div_ceil(1 << shift);
        Self(code.min(Self::MOST.into()) as u16)
    }

    pub fn latency(self) -> Time {
        let shift = (self.0 >> FRACTION_BITS).saturating_sub(1);
        Time::from(self.0 - (shift << FRACTION_BITS)) << shift
    }
}

/// Exact to 1.6%.
pub type Fine = Histogram<4>;

/// Exact to 6%, for when there are thousands.
pub type Coarse = Histogram<6>;

/// Counts of codes without their last `DROPPED` bits.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(from = "Sparse", into = "Sparse")]
pub struct Histogram<const DROPPED: u32> {
    buckets: Vec<u64>,
    infinite: u64,
}

impl<const DROPPED: u32> Histogram<DROPPED> {
    /// `None` is infinite.
    pub fn add(&mut self, code: Option<Code>, count: u64) {
        match code {
            Some(code) => *self.bucket(code.0.div_ceil(1 << DROPPED).into()) += count,
            None => self.infinite += count,
        }
    }

    fn bucket(&mut self, index: usize) -> &mut u64 {
        if index >= self.buckets.len() {
            self.buckets.resize(index + 1, 0);
        }
        &mut self.buckets[index]
    }

    pub fn merge(&mut self, other: &Self) {
        for (index, count) in other.buckets.iter().enumerate().rev() {
            *self.bucket(index) += count;
        }
        self.infinite += other.infinite;
    }

    pub fn finite(&self) -> u64 {
        self.buckets.iter().sum()
    }

    pub fn infinite(&self) -> u64 {
        self.infinite
    }

    /// The greatest latency of each bucket in use, with its count.
    pub fn counts(&self) -> impl Iterator<Item = (Time, u64)> {
        let used = (0u16..).zip(&self.buckets).filter(|(_, count)| **count > 0);
        used.map(|(index, &count)| (Code(index << DROPPED).latency(), count))
    }

    /// In milliseconds, by nearest rank. `None` if nothing was counted.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        let mut rank = rank(share, self.finite() + self.infinite)?;
        let found = self.counts().find(|&(_, count)| {
            rank = rank.saturating_sub(count);
            rank == 0
        });
        Some(found.map_or(f64::INFINITY, |(latency, _)| latency as f64 / 1000.0))
    }
}

/// Counts from 1.
fn rank(share: f64, count: u64) -> Option<u64> {
    (count > 0).then(|| ((share * count as f64).ceil() as u64).clamp(1, count))
}

/// By nearest rank.
pub fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    rank(share, values.len() as u64).map(|rank| values[rank as usize - 1])
}

#[derive(Serialize, Deserialize)]
struct Sparse {
    /// For each bucket in use, how many empty ones come before it, and its count. Both usually fit a byte.
    buckets: Vec<(u16, u64)>,
    infinite: u64,
}

impl<const DROPPED: u32> From<Histogram<DROPPED>> for Sparse {
    fn from(dense: Histogram<DROPPED>) -> Self {
        let runs = dense.buckets.split_inclusive(|&count| count > 0);
        let buckets = runs.map(|run| (run.len() as u16 - 1, run[run.len() - 1])).collect();
        Self { buckets, infinite: dense.infinite }
    }
}

impl<const DROPPED: u32> From<Sparse> for Histogram<DROPPED> {
    fn from(sparse: Sparse) -> Self {
        let run = |(empty, count): (u16, u64)| std::iter::repeat_n(0, empty.into()).chain([count]);
        Self {
            buckets: sparse.buckets.into_iter().flat_map(run).collect(),
            infinite: sparse.infinite,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_rounds_up_by_at_most_a_thousandth() {
        for latency in (1..5000).chain((10..38).flat_map(|bit| [-1, 0, 1].map(|d| (1 << bit) + d)))
        {
            let rounded = Code::of(latency).latency();
            assert!((latency..=latency + latency / 1000).contains(&rounded), "{latency}");
        }
    }

    #[test]
    fn what_never_arrived_is_the_slowest() {
        let mut histogram = Fine::default();
        histogram.add(Some(Code::of(250_000)), 98);
        histogram.add(None, 2);
        let histogram: Fine =
            postcard::from_bytes(&postcard::to_stdvec(&histogram).unwrap()).unwrap();
        assert!((250.0..254.0).contains(&histogram.quantile_ms(0.98).unwrap()));
        assert_eq!(histogram.quantile_ms(0.99), Some(f64::INFINITY));
        assert_eq!(Fine::default().quantile_ms(0.5), None);
    }
}
