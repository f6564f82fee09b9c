//! A steward's copy of the cohorts of one scope's current epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use super::census::Census;
use super::{Children, Contents, PieceName, Pieces, Prefix, Roster, SignedHeader, TreePosition};
use crate::control::ControlEvent;
use crate::ids::{MemberKey, PublicKey};
use crate::limits::{FOREST_LOAD_BASE, FOREST_LOAD_PER_MEMBER};

/// Who is in which cohort, and who made each. It holds no secrets, and is cheap to clone.
///
/// Any forest, however empty, stale or incomplete, is safe to rotate from: what it lacks is rebuilt.
#[derive(Debug, Clone, Default)]
pub struct Forest {
    pub(super) top: Slot,
    /// Knows the epoch's secret, whatever the pieces say.
    pub(super) signer: Option<MemberKey>,
    /// As of the last load that finished.
    pub(super) census: Arc<Census>,
}

/// The place of one cohort.
#[derive(Debug, Clone, Default)]
pub(super) struct Slot {
    /// Where the epoch says that the cohort lies.
    named: Option<PieceName>,
    pub node: Option<Arc<Node>>,
    /// Whether `node` is the cohort that the epoch names here. If that one is missing or malformed, `node` is what
    /// an earlier epoch had here, which is as good a thing to build on. So is one that was precomputed.
    pub current: bool,
}

#[derive(Debug)]
pub(super) struct Node {
    pub piece: PieceName,
    pub public: PublicKey,
    /// Who signed the piece.
    pub maker: MemberKey,
    pub below: Below,
    /// The places and members from here down.
    weight: usize,
    /// Whether every slot from here down is current.
    pub complete: bool,
}

#[derive(Debug)]
pub(super) enum Below {
    Members(Box<[MemberKey]>),
    Cohorts(Box<[(u8, Slot)]>),
}

impl Node {
    fn new(piece: PieceName, public: PublicKey, maker: MemberKey, below: Below) -> Arc<Self> {
        let (weight, complete) = match &below {
            Below::Members(members) => (members.len(), true),
            Below::Cohorts(slots) => (
                slots.iter().map(|(_, slot)| slot.weight()).sum(),
                slots.iter().all(|(_, slot)| slot.is_complete()),
            ),
        };
        Arc::new(Self { piece, public, maker, below, weight: 1 + weight, complete })
    }

    pub fn child(&self, digit: u8) -> Option<&Arc<Node>> {
        let Below::Cohorts(slots) = &self.below else { return None };
        slots.iter().find(|(at, _)| *at == digit)?.1.node.as_ref()
    }
}

impl Slot {
    /// The cohorts from here down, without those that stand in from earlier epochs.
    pub fn current_only(&self) -> Option<Arc<Node>> {
        let node = self.node.as_ref().filter(|_| self.current)?;
        let (Below::Cohorts(slots), false) = (&node.below, node.complete) else {
            return Some(node.clone());
        };
        let pruned =
            slots.iter().map(|(digit, slot)| (*digit, Self { node: slot.current_only(), ..*slot }));
        Some(Node::new(node.piece, node.public, node.maker, Below::Cohorts(pruned.collect())))
    }

    /// The same, but no rotation can keep a cohort that lies in `piece`, which was never published.
    pub fn without(&self, piece: PieceName) -> Self {
        let node = self.node.as_ref().and_then(|node| match &node.below {
            _ if node.piece != piece => Some(node.clone()),
            Below::Members(_) => None,
            Below::Cohorts(slots) => {
                let slots = slots.iter().map(|(digit, slot)| (*digit, slot.without(piece)));
                Some(Node::new(piece, node.public, node.maker, Below::Cohorts(slots.collect())))
            }
        });
        Self { named: self.named, node, current: false }
    }

    pub fn is_complete(&self) -> bool {
        self.current && self.node.as_ref().is_some_and(|node| node.complete)
    }

    fn weight(&self) -> usize {
        self.node.as_ref().map_or(1, |node| node.weight)
    }
}

impl Forest {
    /// Moves towards the cohorts of `rotation`, keeping what is unchanged, and returns the pieces to fetch before
    /// calling again. Nothing is left to do once it returns none.
    pub fn load(
        &mut self,
        rotation: &ControlEvent,
        roster: &impl Roster,
        pieces: &impl Pieces,
    ) -> Vec<PieceName> {
        self.signer = Some(rotation.key_maker());
        let top = SignedHeader::of(rotation).ok().and_then(|rotation| rotation.header.top);
        self.load_from(top, roster, pieces)
    }

    /// The same from the piece with a top cohort, which need not be any epoch's.
    pub fn load_from(
        &mut self,
        top: Option<PieceName>,
        roster: &impl Roster,
        pieces: &impl Pieces,
    ) -> Vec<PieceName> {
        let mut loader = Loader {
            pieces,
            decoded: BTreeMap::new(),
            wanted: BTreeSet::new(),
            budget: FOREST_LOAD_BASE + FOREST_LOAD_PER_MEMBER * roster.count(),
        };
        match top {
            Some(top) => self.top = loader.slot(Prefix::TOP, top, self.top.node.as_ref()),
            None => self.top.current = false,
        }
        // Whatever has filled it would be kept by every rotation, and crowd out the rest for good.
        if loader.budget == 0 {
            (self.top, loader.wanted) = Default::default();
        }
        if loader.wanted.is_empty() {
            self.census = Arc::new(self.census.updated(self.top.node.as_ref(), roster));
        }
        loader.wanted.into_iter().collect()
    }
}

struct Loader<'a, P> {
    pieces: &'a P,
    decoded: BTreeMap<PieceName, Option<Rc<Contents>>>,
    wanted: BTreeSet<PieceName>,
    /// The weight still allowed, which is what stops a forest built to fill our memory.
    budget: usize,
}

impl<P: Pieces> Loader<'_, P> {
    fn slot(&mut self, prefix: Prefix, piece: PieceName, earlier: Option<&Arc<Node>>) -> Slot {
        let named = Some(piece);
        let loaded = match earlier {
            Some(node) if node.piece == piece => self.resume(prefix, node),
            _ => self.decode(prefix, piece, earlier.map(Arc::as_ref)),
        };
        if loaded.is_some() {
            return Slot { named, node: loaded, current: true };
        }
        let node = earlier.filter(|node| self.spend(node.weight).is_some()).cloned();
        self.budget = self.budget.saturating_sub(1);
        Slot { named, node, current: false }
    }

    /// Goes on below a cohort that was loaded before, whose piece is not needed again.
    fn resume(&mut self, prefix: Prefix, node: &Arc<Node>) -> Option<Arc<Node>> {
        match &node.below {
            Below::Cohorts(slots) if !node.complete => {
                let homes = slots.iter().filter_map(|(digit, slot)| Some((*digit, slot.named?)));
                let below = self.children(prefix, homes, Some(node))?;
                Some(Node::new(node.piece, node.public, node.maker, below))
            }
            _ => self.spend(node.weight).map(|()| node.clone()),
        }
    }

    fn decode(
        &mut self,
        prefix: Prefix,
        piece: PieceName,
        earlier: Option<&Node>,
    ) -> Option<Arc<Node>> {
        let contents = self.contents(piece)?;
        let cohort = contents.cohort(prefix).filter(|cohort| cohort.public.is_on_curve())?;
        let below = match &cohort.children {
            Children::Members(wraps) => {
                if !wraps.iter().all(|(member, _)| prefix.contains(TreePosition::of(member))) {
                    return None;
                }
                self.spend(1 + wraps.len())?;
                Below::Members(wraps.iter().map(|(member, _)| *member).collect())
            }
            Children::Cohorts(children) => {
                let homes = children.iter().map(|child| (child.digit, contents.home(child, piece)));
                self.children(prefix, homes, earlier)?
            }
        };
        Some(Node::new(piece, cohort.public, contents.maker, below))
    }

    fn children(
        &mut self,
        prefix: Prefix,
        homes: impl Iterator<Item = (u8, PieceName)>,
        earlier: Option<&Node>,
    ) -> Option<Below> {
        self.spend(1)?;
        let slots = homes.map(|(digit, home)| {
            let earlier = earlier.and_then(|node| node.child(digit));
            (digit, self.slot(prefix.child(digit), home, earlier))
        });
        Some(Below::Cohorts(slots.collect()))
    }

    fn contents(&mut self, name: PieceName) -> Option<Rc<Contents>> {
        if self.budget == 0 {
            return None;
        }
        let Some(piece) = self.pieces.piece(&name) else {
            self.wanted.insert(name);
            return None;
        };
        self.decoded
            .entry(name)
            .or_insert_with(|| piece.signed_contents().ok().map(Rc::new))
            .clone()
    }

    fn spend(&mut self, weight: usize) -> Option<()> {
        self.budget = self.budget.checked_sub(weight)?;
        Some(())
    }
}
