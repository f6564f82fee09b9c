//! A fixed cast, and short ways to write their events.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{
    Action, Admission, ControlEvent, Draft, Edit, Field, Permissions, Rank, Unverified, Value,
};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, CommunityId, EventId, MemberKey, PublicKey, Scope};

pub type Event = Arc<ControlEvent>;

pub const OWNER: MemberKey = PublicKey([1; 32]);
pub const ANN: MemberKey = PublicKey([2; 32]);
pub const ART: MemberKey = PublicKey([3; 32]);
pub const MEG: MemberKey = PublicKey([4; 32]);
pub const XAN: MemberKey = PublicKey([5; 32]);
pub const YUL: MemberKey = PublicKey([6; 32]);

pub const ALL: Scope = Scope::Community;
pub const VAULT: Scope = Scope::Channel(ChannelId([0x80; 16]));
pub const ATTIC: Scope = Scope::Channel(ChannelId([0x81; 16]));

pub fn account(number: usize) -> MemberKey {
    PublicKey(crypto::hash("account", &[&number.to_le_bytes()]))
}

/// Who signs, and under which grant.
#[derive(Debug, Clone, Copy)]
pub struct Actor(pub MemberKey, pub Option<EventId>);

pub const BY_OWNER: Actor = Actor(OWNER, None);

/// Events in signing order. The fold never looks at a signature, so they have none.
pub struct Log {
    pub events: Vec<Event>,
}

impl Log {
    pub fn new() -> Self {
        let action = Action::Genesis { salt: [0; 16], request_key: OWNER, keys: Box::default() };
        let draft = Draft { community: None, under: None, parents: Vec::new(), at: 0, action };
        Self { events: vec![unsigned(OWNER, draft)] }
    }

    pub fn community(&self) -> CommunityId {
        self.events[0].community()
    }

    pub fn last(&self) -> EventId {
        self.events[self.events.len() - 1].id()
    }

    /// Adds an event that saw only `parents`.
    pub fn fork(
        &mut self,
        Actor(by, under): Actor,
        parents: &[EventId],
        action: Action,
    ) -> EventId {
        let (community, at) = (Some(self.community()), self.events.len() as u64);
        self.events
            .push(unsigned(by, Draft { community, under, parents: sorted(parents), at, action }));
        self.last()
    }

    /// Adds an event after the last one.
    pub fn then(&mut self, by: Actor, action: Action) -> EventId {
        self.fork(by, &[self.last()], action)
    }

    pub fn appoint(&mut self, to: MemberKey, rank: Rank, permissions: Permissions) -> Actor {
        Actor(to, Some(self.then(BY_OWNER, grant(to, rank, permissions))))
    }

    pub fn fold(&self) -> Authority {
        let mut authority = Authority::new(self.community());
        for event in &self.events {
            authority.insert(event.clone()).unwrap();
        }
        authority
    }
}

fn unsigned(by: MemberKey, draft: Draft) -> Event {
    Arc::new(Unverified::new(by, draft, [0; 64]).unwrap().checked_before())
}

pub fn sorted<T: Ord + Copy>(items: &[T]) -> Vec<T> {
    let mut items = items.to_vec();
    items.sort();
    items.dedup();
    items
}

pub fn grant(to: MemberKey, rank: Rank, permissions: Permissions) -> Action {
    Action::Grant { to, rank, permissions, role: None, request_key: Box::default() }
}

pub fn demote(target: MemberKey) -> Action {
    Action::Demote { target }
}

pub fn admit(scope: Scope, keys: &[MemberKey]) -> Action {
    let members = sorted(keys).into_iter().map(|member| Admission::new(member, None));
    Action::Admit { scope, invite: None, members: members.collect(), names: None }
}

pub fn kick(scope: Scope, keys: &[MemberKey]) -> Action {
    Action::Kick { scope, targets: sorted(keys), left: false, reason: None }
}

pub fn ban(keys: &[MemberKey]) -> Action {
    Action::Ban { targets: sorted(keys), purge: false, reason: None }
}

pub fn rotate(scope: Scope) -> Action {
    Action::Rotate { scope, keys: Box::default() }
}

pub fn edit(field: Field, number: u64) -> Action {
    Action::Edit { edits: vec![Edit { field, value: Value::Number(number) }] }
}
