//! The members in the order in which they are shown.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeSet;
use std::sync::Arc;

use folkmoot_client::{Listing, Member, Role, View, look_of};
use folkmoot_protocol::authority::{MemberSet, Moment};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::{EventId, MemberKey, PublicKey, Scope};
use imbl::{OrdMap, OrdSet};

use super::describe;
use super::namesakes::{Namesakes, claims_title};
use crate::label::unaccented;
use crate::limits::ROSTER_NEWS;
use crate::name_tags::Tag;
use crate::staff;

/// They sort by rank, role and name.
#[derive(Debug, PartialEq, Eq)]
pub struct Listed {
    pub member: Member,
    pub role: Option<String>,
    /// The name in lower case, without accents.
    pub folded: String,
}

impl Listed {
    fn new(member: Member, roles: &[Role]) -> Self {
        let role = describe::title(roles, member.rank, member.role);
        Self { role, folded: unaccented(&member.name), member }
    }

    fn order(&self) -> impl Ord {
        (Reverse(self.member.rank), &self.role, &self.folded, self.member.key)
    }
}

impl Ord for Listed {
    fn cmp(&self, other: &Self) -> Ordering {
        self.order().cmp(&other.order())
    }
}

impl PartialOrd for Listed {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

pub fn sorted(members: Vec<Member>, roles: &[Role]) -> Vec<Listed> {
    let mut listed = Vec::from_iter(members.into_iter().map(|member| Listed::new(member, roles)));
    listed.sort_unstable();
    listed
}

/// A clone shares its memory, and bringing it up to date costs as much as has changed. The default is empty, and its first update lists everyone.
#[derive(Debug, Clone, Default)]
pub struct Roster {
    pub revision: u64,
    /// How many changes to the stored names it takes in.
    pub renamings: u64,
    sorted: OrdSet<Arc<Listed>>,
    by_key: OrdMap<MemberKey, Arc<Listed>>,
    namesakes: Namesakes,
    /// The looks of the staff roles' names.
    titles: Vec<String>,
    /// Those whose names are under a key that has not come.
    unnamed: OrdSet<MemberKey>,
    source: Option<Source>,
    /// Present if it has only the staff, those who have lately changed, and whom it has been asked for.
    part: Option<Part>,
}

#[derive(Debug, Clone, Default)]
struct Part {
    keys: OrdSet<MemberKey>,
    looks: OrdSet<Tag>,
    /// The epoch in which it began. It has seen every admission under a later one.
    first_epoch: Option<EventId>,
    /// For the next update.
    wanted: Wanted,
}

/// What a roster lacks: some accounts, and all members whose names have some looks.
#[derive(Debug, Clone, Default)]
pub struct Wanted {
    pub keys: BTreeSet<MemberKey>,
    pub looks: BTreeSet<Tag>,
}

impl Wanted {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.looks.is_empty()
    }
}

/// What the entries were read from.
#[derive(Debug, Clone)]
struct Source {
    moment: Moment,
    events: usize,
    members: MemberSet,
    staff_version: [u8; 32],
    roles: Vec<Role>,
    text_keys: usize,
    /// The last epoch whose key it had while that was current.
    opened: Option<EventId>,
}

fn opened_epoch(view: &View) -> Option<EventId> {
    let epoch = view.authority().epoch(Scope::Community);
    epoch.filter(|&epoch| view.keyring().text_key(epoch).is_some())
}

impl Source {
    /// Whether the one key that has come since is that of a rotation which followed `first_epoch`. It opens no earlier name.
    fn lacks_only_a_rotation(&self, view: &View, first_epoch: Option<EventId>) -> bool {
        let follows = |earlier: Option<EventId>, epoch| {
            earlier.is_some_and(|it| it != epoch && view.authority().in_past(it, epoch))
        };
        view.keyring().text_keys_known() == self.text_keys + 1
            && opened_epoch(view)
                .is_some_and(|it| follows(self.opened, it) && follows(first_epoch, it))
    }
}

impl Roster {
    /// One that costs the same in a community of any size, until it is [asked for more](Self::want).
    pub fn on_demand() -> Self {
        Self { part: Some(Part::default()), ..Self::default() }
    }

    pub fn is_whole(&self) -> bool {
        self.part.is_none()
    }

    /// Whether it cannot say if this account is a member.
    pub fn lacks(&self, key: MemberKey) -> bool {
        self.part
            .as_ref()
            .is_some_and(|it| !it.keys.contains(&key) && !self.by_key.contains_key(&key))
    }

    /// The tag of a name's [look](look_of), if it may lack a member who has that.
    pub fn lacks_look(&self, look: &str) -> Option<Tag> {
        let part = self.part.as_ref()?;
        Some(Tag::of_look(look)).filter(|look| !part.looks.contains(look))
    }

    pub fn want(&mut self, wanted: Wanted) {
        if let Some(part) = &mut self.part {
            part.wanted = wanted;
        }
    }

    /// The next update must have these, and whoever has these looks.
    pub fn take_wanted(&mut self) -> Wanted {
        let Some(Part { keys, looks, wanted, .. }) = &mut self.part else {
            return Wanted::default();
        };
        keys.extend(wanted.keys.iter().copied());
        looks.extend(wanted.looks.iter().copied());
        std::mem::take(wanted)
    }

    /// Call it before an update. One that is not whole begins again if `view` is far ahead, and has to be asked again once keys have come.
    pub fn prepare_for(&mut self, view: &View) {
        let (Some(part), log) = (&mut self.part, view.authority()) else { return };
        let is_near = |source: &&Source| {
            log.events().len().abs_diff(source.events) <= ROSTER_NEWS
                && log.changed_since(&source.moment).is_some()
        };
        match self.source.as_ref().filter(is_near) {
            Some(source) if source.text_keys == view.keyring().text_keys_known() => {}
            Some(source) if source.lacks_only_a_rotation(view, part.first_epoch) => {}
            Some(_) => part.looks.clear(),
            None => {
                part.wanted.keys.extend(log.staff().into_iter().map(|(key, _)| key));
                let (wanted, first_epoch) =
                    (std::mem::take(&mut part.wanted), log.epoch(Scope::Community));
                let part = Some(Part { wanted, first_epoch, ..Part::default() });
                *self = Self {
                    part,
                    revision: self.revision,
                    renamings: self.renamings,
                    ..Self::default()
                };
            }
        }
    }

    /// The members whose entries are missing, or may differ in `view`. `None` if that may be any of them.
    pub fn outdated(&self, view: &View) -> Option<BTreeSet<MemberKey>> {
        let (log, Some(source)) = (view.authority(), &self.source) else {
            return self.part.as_ref().map(|_| BTreeSet::new());
        };
        let mut keys =
            BTreeSet::from_iter(log.member_set(Scope::Community).differences(&source.members));
        for event in log.changed_since(&source.moment)? {
            let admitted = event.action().admitted().filter(|it| it.0 == Scope::Community);
            keys.extend(admitted.into_iter().flat_map(|(_, keys)| keys));
            let Action::Edit { edits } = event.action() else { continue };
            keys.extend(edits.iter().filter_map(|edit| match edit.field {
                Field::Timeout(member) => Some(member),
                Field::OwnerName => Some(event.signer()),
                _ => None,
            }));
        }
        if log.staff_version() != source.staff_version || staff::roles(view) != source.roles {
            let earlier = self.members().take_while(|listed| listed.role.is_some());
            keys.extend(earlier.map(|listed| listed.member.key));
            keys.extend(log.staff().into_iter().map(|(key, _)| key));
        }
        if view.keyring().text_keys_known() != source.text_keys {
            keys.extend(&self.unnamed);
        }
        Some(keys)
    }

    /// `listing` has the members among `keys`, which include all that are [outdated](Self::outdated). Without `keys` it has all members.
    pub fn update(&mut self, view: &View, keys: Option<&BTreeSet<MemberKey>>, listing: Listing) {
        let (log, roles) = (view.authority(), staff::roles(view));
        match keys {
            Some(keys) => keys.iter().for_each(|key| self.remove(key)),
            None => (self.sorted, self.by_key, self.namesakes, self.unnamed) = Default::default(),
        }
        for member in listing.members {
            let listed = Arc::new(Listed::new(member, &roles));
            self.by_key.insert(listed.member.key, listed.clone());
            self.namesakes.insert(&listed.member);
            self.sorted.insert(listed);
        }
        self.unnamed.extend(listing.unnamed);
        let titles = roles.iter().map(|role| role.name.as_str()).chain(["owner", "staff"]);
        self.titles = titles.map(look_of).collect();
        self.source = Some(Source {
            moment: log.moment(),
            events: log.events().len(),
            members: log.member_set(Scope::Community),
            staff_version: log.staff_version(),
            roles,
            text_keys: view.keyring().text_keys_known(),
            opened: opened_epoch(view).or(self.source.as_ref().and_then(|it| it.opened)),
        });
    }

    fn remove(&mut self, key: &MemberKey) {
        self.unnamed.remove(key);
        if let Some(listed) = self.by_key.remove(key) {
            self.namesakes.remove(&listed.member);
            self.sorted.remove(&listed);
        }
    }

    /// By rank, role and name. They are all the members only if it [is whole](Self::is_whole).
    pub fn members(&self) -> impl Iterator<Item = &Listed> {
        self.sorted.iter().map(Arc::as_ref)
    }

    /// The most senior member, other than `key`, whose name has this look.
    pub fn namesake(&self, key: MemberKey, look: &str) -> Option<MemberKey> {
        self.namesakes.senior(key, look)
    }

    /// Whether `name` has the title of some staff role in it.
    pub fn claims_title(&self, name: &str) -> bool {
        claims_title(name, &self.titles)
    }

    /// The members whose keys begin with the same four bytes as `key`, which are all that a label has.
    pub fn labelled_as(&self, key: [u8; 4]) -> impl Iterator<Item = MemberKey> {
        let first = PublicKey(std::array::from_fn(|at| *key.get(at).unwrap_or(&0)));
        self.by_key.range(first..).map(|it| *it.0).take_while(move |it| it.0.starts_with(&key))
    }

    pub fn name_of(&self, key: MemberKey) -> Option<&str> {
        self.by_key.get(&key).map(|listed| listed.member.name.as_str())
    }
}
