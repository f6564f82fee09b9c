//! Every control event that anyone published, with its past spelt out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{MemberKey, Scope};

use super::Events;
use crate::{Short, short};

/// Events are numbered parents first. One whose past was never published in full is left out.
#[derive(Debug, Default)]
pub struct Log {
    pub events: Vec<ControlEvent>,
    pasts: Vec<Events>,
    numbers: HashMap<Short, usize>,
    /// The events that name an account, in any scope. A succession names those whom it bans.
    naming: BTreeMap<MemberKey, Vec<usize>>,
    /// The genesis and the successions that the recovery key signed, each with the owner that it would make.
    reigns: BTreeMap<usize, MemberKey>,
    /// The genesis and every rotation, each with its scope and height.
    rotations: BTreeMap<usize, (Scope, u32)>,
    /// A scope's rotations of each height.
    by_height: BTreeMap<Scope, BTreeMap<u32, Vec<usize>>>,
}

impl Log {
    pub fn new(events: impl IntoIterator<Item = ControlEvent>) -> Self {
        let mut ready: Vec<ControlEvent> = events.into_iter().collect();
        let mut log = Self::default();
        let mut waiting: HashMap<Short, Vec<ControlEvent>> = HashMap::default();
        while let Some(event) = ready.pop() {
            let mut parents = event.parents().iter().map(|parent| short(&parent.0));
            if let Some(parent) = parents.find(|parent| !log.numbers.contains_key(parent)) {
                waiting.entry(parent).or_default().push(event);
            } else {
                ready.extend(waiting.remove(&short(&event.id().0)).unwrap_or_default());
                log.push(event);
            }
        }
        log
    }

    fn push(&mut self, event: ControlEvent) {
        let number = self.events.len();
        let mut past = Events::default();
        for parent in event.parents() {
            let parent = self.numbers[&short(&parent.0)];
            past.union_with(&self.pasts[parent]);
            past.insert(parent);
        }
        match *event.action() {
            Action::Genesis { .. } => _ = self.rotations.insert(number, (Scope::Community, 0)),
            Action::Rotate { scope, .. } => {
                let heights = self.by_height.entry(scope).or_default();
                let reached =
                    heights.iter().rfind(|(_, at)| at.iter().any(|&it| past.contains(it)));
                let height = reached.map_or(0, |(&height, _)| height) + 1;
                heights.entry(height).or_default().push(number);
                self.rotations.insert(number, (scope, height));
            }
            _ => {}
        }
        let heir = match *event.action() {
            Action::Genesis { .. } => Some(event.signer()),
            Action::Succeed { heir, .. } if Some(event.signer()) == self.recovery_key() => {
                Some(heir)
            }
            _ => None,
        };
        if let Some(heir) = heir {
            self.reigns.insert(number, heir);
            self.naming.entry(heir).or_default();
        }
        for account in accounts(event.action()) {
            self.naming.entry(account).or_default().push(number);
        }
        self.numbers.insert(short(&event.id().0), number);
        self.pasts.push(past);
        self.events.push(event);
    }

    pub fn number(&self, id: Short) -> Option<usize> {
        self.numbers.get(&id).copied()
    }

    pub fn id(&self, event: usize) -> Short {
        short(&self.events[event].id().0)
    }

    pub fn action(&self, event: usize) -> &Action {
        self.events[event].action()
    }

    pub fn past(&self, event: usize) -> &Events {
        &self.pasts[event]
    }

    pub fn in_past(&self, ancestor: usize, of: usize) -> bool {
        self.pasts[of].contains(ancestor)
    }

    /// These events and their pasts.
    pub fn closure(&self, heads: impl IntoIterator<Item = usize>) -> Events {
        let mut events = Events::default();
        for head in heads {
            events.union_with(&self.pasts[head]);
            events.insert(head);
        }
        events
    }

    /// Those of `events`, which are in order, that no other has in its past.
    pub fn newest(&self, events: &[usize]) -> Vec<usize> {
        let mut newest: Vec<usize> = Vec::new();
        for &event in events.iter().rev() {
            if !newest.iter().any(|&later| self.in_past(event, later)) {
                newest.push(event);
            }
        }
        newest
    }

    pub fn founder(&self) -> Option<MemberKey> {
        self.events.first().map(|genesis| genesis.signer())
    }

    fn recovery_key(&self) -> Option<MemberKey> {
        self.events.first()?.action().recovery().map(|named| named.key).or(self.founder())
    }

    pub fn reigns(&self) -> impl Iterator<Item = usize> {
        self.reigns.keys().copied()
    }

    /// Whom an event makes the owner if it is on the line.
    pub fn heir(&self, event: usize) -> Option<MemberKey> {
        self.reigns.get(&event).copied()
    }

    /// The winning succession among `events`, preceded by the line in its own past.
    pub fn line(&self, events: &Events) -> Vec<usize> {
        let claim = |&reign: &usize| match *self.action(reign) {
            Action::Succeed { number, .. } => Some((number, Reverse(self.events[reign].id()))),
            _ => None,
        };
        let winner = self.reigns().filter(|&reign| events.contains(reign)).max_by_key(claim);
        winner.map_or(Vec::new(), |winner| [self.line(self.past(winner)), vec![winner]].concat())
    }

    pub fn named(&self) -> impl Iterator<Item = MemberKey> {
        self.naming.keys().copied()
    }

    pub fn naming(&self, account: MemberKey) -> &[usize] {
        self.naming.get(&account).map_or(&[], Vec::as_slice)
    }

    pub fn rotations(&self, scope: Scope) -> impl Iterator<Item = usize> {
        self.rotations.iter().filter(move |(_, (of, _))| *of == scope).map(|(&number, _)| number)
    }

    /// The scope of a rotation or of the genesis.
    pub fn rotated(&self, event: usize) -> Option<Scope> {
        self.rotations.get(&event).map(|&(scope, _)| scope)
    }

    pub fn height(&self, rotation: usize) -> u32 {
        self.rotations[&rotation].1
    }

    /// The community, and every private channel that has a rotation or an admission.
    pub fn scopes(&self) -> BTreeSet<Scope> {
        let scope = |event: &ControlEvent| match *event.action() {
            Action::Admit { scope, .. } | Action::Rotate { scope, .. } => scope,
            _ => Scope::Community,
        };
        self.events.iter().map(scope).collect()
    }
}

/// The accounts that an action is about, but for a succession's heir.
pub fn accounts(action: &Action) -> Vec<MemberKey> {
    match action {
        Action::Grant { to: account, .. } | Action::Demote { target: account } => vec![*account],
        Action::Admit { members, .. } => members.iter().map(|new| new.member).collect(),
        Action::Kick { targets, .. } | Action::Ban { targets, .. } | Action::Unban { targets } => {
            targets.clone()
        }
        Action::Succeed { bans, .. } => bans.clone(),
        _ => Vec::new(),
    }
}

/// Whether an action is a removal from `scope`. One from the community is one from every channel.
pub fn removes(action: &Action, scope: Scope) -> bool {
    match action {
        Action::Ban { .. } => true,
        Action::Succeed { bans, .. } => !bans.is_empty(),
        Action::Kick { scope: from, .. } => [Scope::Community, scope].contains(from),
        _ => false,
    }
}
