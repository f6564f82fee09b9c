//! A set as it is stored: runs of full leaves, and the leaves that are neither full nor empty. Equal sets give equal bytes,
//! whatever their shapes.

use super::{Block, EventSet, FAN, leaves};
use crate::codec::{Codec, DecodeError, Reader};
use crate::paged::stored_by_codec;

const FULL: [u64; FAN] = [!0; FAN];

/// Some leaves that are alike. Only full ones are ever more than one.
struct Run {
    start: u32,
    end: u32,
    words: [u64; FAN],
}

fn add(runs: &mut Vec<Run>, start: u32, end: u32, words: [u64; FAN]) {
    match runs.last_mut() {
        Some(last) if last.end == start && last.words == FULL && words == FULL => last.end = end,
        _ => runs.push(Run { start, end, words }),
    }
}

impl Block {
    fn list_runs(&self, depth: u32, start: u32, runs: &mut Vec<Run>) {
        match self {
            Self::Empty => {}
            Self::Full => add(runs, start, start + leaves(depth), FULL),
            Self::Edge(before, words) => {
                let edge = start + before.leaves();
                if before.are_full() {
                    add(runs, start, edge, FULL);
                }
                add(runs, edge, edge + 1, **words);
            }
            Self::Split(parts) => (0..).zip(parts.iter()).for_each(|(at, part)| {
                part.list_runs(depth - 1, start + at * leaves(depth - 1), runs)
            }),
        }
    }

    fn from_runs(depth: u32, start: u32, runs: &[Run]) -> Self {
        let end = start + leaves(depth);
        let runs = &runs[runs.partition_point(|run| run.end <= start)..];
        match &runs[..runs.partition_point(|run| run.start < end)] {
            [] => Self::Empty,
            [only] if only.start <= start && end <= only.end => Self::from_words(only.words),
            runs => {
                let part =
                    |at| Self::from_runs(depth - 1, start + at as u32 * leaves(depth - 1), runs);
                Self::from_parts(std::array::from_fn(part), depth)
            }
        }
    }
}

/// Two bytes say which words are full, and which are neither full nor empty. Only the latter follow.
impl Codec for Run {
    fn encode(&self, out: &mut Vec<u8>) {
        let mask = |test: fn(&u64) -> bool| {
            self.words.iter().rev().fold(0, |mask, word| mask << 1 | u8::from(test(word)))
        };
        let is_mixed = |word: &u64| ![0, !0].contains(word);
        ((self.start, self.end - self.start), [mask(|&word| word == !0), mask(is_mixed)])
            .encode(out);
        self.words.into_iter().filter(is_mixed).for_each(|word| word.to_le_bytes().encode(out));
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ((start, length), [full, mixed]) = input.read::<((u32, u32), [u8; 2])>()?;
        let mut words = [0; FAN];
        for (at, word) in words.iter_mut().enumerate() {
            match (full >> at & 1, mixed >> at & 1) {
                (1, _) => *word = !0,
                (_, 1) => *word = u64::from_le_bytes(input.read()?),
                _ => {}
            }
        }
        Ok(Self { start, end: start + length, words })
    }
}

impl Codec for EventSet {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut runs = Vec::new();
        self.root.list_runs(self.depth, 0, &mut runs);
        runs.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let runs: Vec<Run> = input.read()?;
        let last = runs.last().and_then(|run| (run.end - 1).checked_ilog(FAN as u32));
        let depth = last.map_or(0, |levels| levels + 1);
        Ok(Self { root: Block::from_runs(depth, 0, &runs), depth })
    }
}

stored_by_codec!(EventSet);
