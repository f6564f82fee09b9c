//! A really signed history of a large community: one owner, 30 admins, 200 moderators and 1,200 channels.

use std::sync::Arc;

use folkmoot_protocol::control::{Action, Admission, Draft, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{ChannelId, EventId, IdentityTag, InviteId, MemberKey};
use folkmoot_protocol::limits::MAX_PARENTS;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::{ALL, Event, account, ban, grant, sorted};

/// Staff are numbered from the moderators up.
pub const AN_ADMIN: usize = 200;
const OWNER: usize = 230;

#[derive(Debug, Clone, Copy)]
pub struct Shape {
    /// Not counting staff, nor those who are admitted and then banned.
    pub members: usize,
    /// Accounts in one admission.
    pub batch: usize,
    /// Each is an event of its own.
    pub bans: usize,
    pub epochs: usize,
    /// Whoever bans has not seen up to this many of the newest events.
    pub lag: usize,
}

pub struct Community {
    pub events: Vec<Event>,
    staff: Vec<(SecretKey, Option<EventId>)>,
    /// The heads after each event.
    heads: Vec<Vec<EventId>>,
}

impl Community {
    pub fn new(shape: Shape) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let staff = (0..=OWNER).map(|_| (SecretKey::random(&mut rng), None)).collect();
        let mut this = Self { events: Vec::new(), staff, heads: vec![Vec::new()] };
        this.act(
            OWNER,
            Action::Genesis { salt: [0; 16], request_key: account(0), keys: [0; 200].into() },
        );
        for n in (0..OWNER).rev() {
            let action = match n {
                AN_ADMIN.. => (OWNER, grant(this.key(n), Rank::ADMIN, Permissions::ADMIN)),
                _ => {
                    (AN_ADMIN + n % 30, grant(this.key(n), Rank::MODERATOR, Permissions::MODERATOR))
                }
            };
            this.staff[n].1 = Some(this.act(action.0, action.1).id());
        }
        for _ in 0..1_200 {
            let field = Field::ChannelName(ChannelId::random(false, &mut rng));
            this.act(
                AN_ADMIN,
                Action::Edit { edits: vec![Edit { field, value: Value::Text([0; 80].into()) }] },
            );
        }
        let admitted = shape.members + shape.bans;
        for first in (0..admitted).step_by(shape.batch) {
            let keys: Vec<_> = (first..admitted.min(first + shape.batch)).map(account).collect();
            let identity = |key: MemberKey| Some(IdentityTag(crypto::hash("identity", &[&key.0])));
            let members =
                sorted(&keys).into_iter().map(|member| Admission::new(member, identity(member)));
            let (invite, names) =
                (Some(InviteId([0; 16])), Some(vec![0; 60 + 12 * keys.len()].into()));
            this.act(
                AN_ADMIN,
                Action::Admit { scope: ALL, invite, members: members.collect(), names },
            );
        }
        for n in 0..shape.bans {
            let seen = this.heads[this.heads.len() - 1 - rng.random_range(0..=shape.lag)].clone();
            this.act_after(rng.random_range(0..AN_ADMIN), seen, ban(&[account(n)]));
            if (n + 1) % (shape.bans / shape.epochs) == 0 {
                this.act(AN_ADMIN + n % 30, Action::Rotate { scope: ALL, keys: [0; 200].into() });
            }
        }
        this
    }

    pub fn key(&self, staff: usize) -> MemberKey {
        self.staff[staff].0.public()
    }

    pub fn heads(&self) -> Vec<EventId> {
        self.heads[self.heads.len() - 1].clone()
    }

    pub fn act(&mut self, by: usize, action: Action) -> Event {
        self.act_after(by, self.heads(), action)
    }

    pub fn act_after(&mut self, by: usize, mut seen: Vec<EventId>, action: Action) -> Event {
        while seen.len() > MAX_PARENTS {
            let merge = self.act_after(
                by,
                seen.drain(..MAX_PARENTS).collect(),
                Action::Merge { packed: false },
            );
            seen.push(merge.id());
        }
        let (key, under) = &self.staff[by];
        let community = self.events.first().map(|genesis| genesis.community());
        let at = 1_800_000_000 + self.events.len() as u64 / 10;
        let draft = Draft { community, under: *under, parents: sorted(&seen), at, action };
        let event = Arc::new(draft.sign(key).unwrap());
        let uncited = self.heads().into_iter().filter(|head| !seen.contains(head));
        self.heads.push(uncited.chain([event.id()]).collect());
        self.events.push(event.clone());
        event
    }
}
