//! The members in the order in which they are shown.

use std::cmp::Reverse;

use foldhash::HashMap;
use folkmoot_client::{Member, Role};
use folkmoot_protocol::ids::MemberKey;

use super::describe;
use crate::label::unaccented;

#[derive(Debug)]
pub struct Listed {
    pub member: Member,
    pub role: Option<String>,
    /// The name in lower case, without accents.
    pub folded: String,
}

#[derive(Debug)]
pub struct Roster {
    pub revision: u64,
    /// By rank, role and name.
    pub members: Vec<Listed>,
    places: HashMap<MemberKey, usize>,
}

pub fn sorted(members: Vec<Member>, roles: &[Role]) -> Vec<Listed> {
    fn order(listed: &Listed) -> impl Ord {
        (Reverse(listed.member.rank), &listed.role, &listed.folded, listed.member.key)
    }
    let list = |member: Member| Listed {
        role: describe::title(roles, member.rank, member.role),
        folded: unaccented(&member.name),
        member,
    };
    let mut listed: Vec<_> = members.into_iter().map(list).collect();
    listed.sort_unstable_by(|a, b| order(a).cmp(&order(b)));
    listed
}

impl Roster {
    pub fn new(revision: u64, members: Vec<Member>, roles: &[Role]) -> Self {
        let members = sorted(members, roles);
        let places = members.iter().map(|listed| listed.member.key).zip(0..).collect();
        Self { revision, members, places }
    }

    pub fn name_of(&self, key: MemberKey) -> Option<&str> {
        self.places.get(&key).map(|&place| self.members[place].member.name.as_str())
    }
}
