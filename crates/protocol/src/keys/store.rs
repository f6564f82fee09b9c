//! Where pieces wait to be used.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::BuildHasher;

use super::{Piece, PieceName};
use crate::ids::MemberKey;

/// The pieces at hand.
pub trait Pieces {
    fn piece(&self, name: &PieceName) -> Option<&Piece>;
}

impl<S: BuildHasher> Pieces for HashMap<PieceName, Piece, S> {
    fn piece(&self, name: &PieceName) -> Option<&Piece> {
        self.get(name)
    }
}

/// Looks in both.
impl<A: Pieces, B: Pieces> Pieces for (&A, &B) {
    fn piece(&self, name: &PieceName) -> Option<&Piece> {
        self.0.piece(name).or_else(|| self.1.piece(name))
    }
}

/// Holds the newest pieces within a budget. Pushed pieces come before the rotation that would vouch for them, so
/// room is made at the cost of whoever takes the most: a flooder pushes out only their own.
#[derive(Debug, Clone)]
pub struct PieceCache {
    budget: usize,
    used: usize,
    pieces: BTreeMap<PieceName, Piece>,
    shares: BTreeMap<Option<MemberKey>, Share>,
}

#[derive(Debug, Clone, Default)]
struct Share {
    used: usize,
    oldest_first: VecDeque<PieceName>,
}

/// Counts the bookkeeping too, so that tiny pieces are not free.
fn cost(piece: &Piece) -> usize {
    piece.bytes().len() + 256
}

impl PieceCache {
    /// `budget` is in bytes. Opening one epoch may need a whole path of full pieces at once.
    pub fn new(budget: usize) -> Self {
        Self { budget, used: 0, pieces: BTreeMap::new(), shares: BTreeMap::new() }
    }

    /// `pusher` signed the envelope of a pushed piece. It is `None` for a piece that we asked for by name.
    pub fn insert(&mut self, pusher: Option<MemberKey>, piece: Piece) {
        if self.pieces.contains_key(&piece.name()) {
            return;
        }
        let share = self.shares.entry(pusher).or_default();
        share.used += cost(&piece);
        share.oldest_first.push_back(piece.name());
        self.used += cost(&piece);
        self.pieces.insert(piece.name(), piece);
        self.shrink_to(self.budget);
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        while self.used > bytes && self.evict().is_some() {}
    }

    /// The bytes held, bookkeeping included.
    pub fn used(&self) -> usize {
        self.used
    }

    fn evict(&mut self) -> Option<()> {
        let (&pusher, share) = self.shares.iter_mut().max_by_key(|(_, share)| share.used)?;
        let freed = cost(&self.pieces.remove(&share.oldest_first.pop_front()?)?);
        share.used -= freed;
        self.used -= freed;
        if share.oldest_first.is_empty() {
            self.shares.remove(&pusher);
        }
        Some(())
    }
}

impl Pieces for PieceCache {
    fn piece(&self, name: &PieceName) -> Option<&Piece> {
        self.pieces.get(name)
    }
}
