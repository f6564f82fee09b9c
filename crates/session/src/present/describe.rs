//! The client's types in the API's words.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use folkmoot_client::{Hold, Member, Progress, Refusal, Role, Setting, View, look_of};
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, RoleId, Scope};
use folkmoot_protocol::message::Content;
use folkmoot_protocol::roles::Crowd;

use super::{Roster, Wanted};
use crate::api::{self, Id, Permission, Person, to_ms};
use crate::limits::QUOTE_CHARS;
use crate::timeline::Post;
use crate::{label, names, staff};

const PERMISSIONS: [(Permission, Permissions); 12] = [
    (Permission::Admit, Permissions::ADMIT),
    (Permission::Kick, Permissions::KICK),
    (Permission::Ban, Permissions::BAN),
    (Permission::Unban, Permissions::UNBAN),
    (Permission::Grant, Permissions::GRANT),
    (Permission::Demote, Permissions::DEMOTE),
    (Permission::Rotate, Permissions::ROTATE),
    (Permission::Channels, Permissions::CHANNELS),
    (Permission::Roles, Permissions::ROLES),
    (Permission::Invites, Permissions::INVITES),
    (Permission::Settings, Permissions::SETTINGS),
    (Permission::Moderate, Permissions::MODERATE),
];

pub fn permission_names(bits: Permissions) -> Vec<Permission> {
    PERMISSIONS.iter().filter(|(_, bit)| bits.contains(*bit)).map(|(name, _)| *name).collect()
}

pub fn permission_bits(names: &[Permission]) -> Permissions {
    PERMISSIONS.iter().filter(|(name, _)| names.contains(name)).map(|(_, bit)| *bit).collect()
}

/// What to call someone's role, unless they have none.
pub fn title(roles: &[Role], rank: Rank, role: Option<RoleId>) -> Option<String> {
    let mut title = (rank > Rank::MEMBER).then(|| staff::title(roles, rank, role))?;
    if role.is_none_or(staff::is_preset) {
        title.get_mut(..1)?.make_ascii_uppercase();
    }
    Some(title)
}

/// One moment of a community, for describing people and posts as they stand in it.
#[derive(Debug)]
pub struct Describer {
    pub view: View,
    pub roster: Arc<Roster>,
    pub roles: Vec<Role>,
    wanted: Mutex<Wanted>,
}

impl Describer {
    pub fn new(view: View, roster: Arc<Roster>) -> Self {
        Self { roles: staff::roles(&view), view, roster, wanted: Mutex::default() }
    }

    /// What the roster has lacked for the descriptions so far. With it, they may be different.
    pub fn take_wanted(&self) -> Wanted {
        std::mem::take(&mut self.wanted())
    }

    fn wanted(&self) -> MutexGuard<'_, Wanted> {
        self.wanted.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn listed_name(&self, key: MemberKey) -> Option<&str> {
        if self.roster.lacks(key) && self.view.authority().is_member(Scope::Community, key) {
            self.wanted().keys.insert(key);
        }
        self.roster.name_of(key)
    }

    /// With the role that they hold now, which no message can claim for itself.
    pub fn named(&self, key: MemberKey, name: String) -> Person {
        let log = self.view.authority();
        let (rank, role) = (log.rank(key), log.terms(key).first().and_then(|term| term.role));
        let colour =
            self.roles.iter().find(|known| Some(known.id) == role).and_then(|role| role.colour);
        let roles = self.view.roles_of(key).into_iter().map(Id).collect();
        let (is_blank, look) = (label::is_blank(&name), look_of(&name));
        self.wanted().looks.extend(self.roster.lacks_look(&look).filter(|_| !is_blank));
        let namesake = self.roster.namesake(key, &look).filter(|_| !is_blank);
        Person {
            key: Id(key),
            banned: log.is_banned(key),
            // A name with a # could pass for another's name and tag.
            confusable: namesake.is_some() || name.contains('#') || is_blank,
            imitates_staff: namesake.is_some_and(|other| log.rank(other) > rank)
                || rank == Rank::MEMBER && self.roster.claims_title(&name),
            name,
            rank: rank.0,
            role: title(&self.roles, rank, role),
            colour,
            roles,
        }
    }

    pub fn person(&self, key: MemberKey) -> Person {
        let listed = self.listed_name(key).map(str::to_owned);
        self.named(key, listed.unwrap_or_else(|| names::account(&self.view, key).name))
    }

    /// The same for an account that has been read from the log.
    pub fn account(&self, account: &Member) -> Person {
        self.named(account.key, self.listed_name(account.key).unwrap_or(&account.name).into())
    }

    /// The tags in a sentence about `targets` that a reader can do without, since the names before them are unmistakable.
    pub fn needless_tags(&self, sentence: &str, targets: &[MemberKey]) -> Vec<String> {
        let is_needless = |tag: &&str| {
            let Ok(start) = hex::FromHex::from_hex(tag) else { return false };
            let listed = self.roster.labelled_as(start);
            let meant = listed.chain(targets.iter().copied().filter(|it| it.0.starts_with(&start)));
            let mut meant = meant.map(|key| self.named(key, names::account(&self.view, key).name));
            meant.next().is_some_and(|it| !it.confusable) && meant.all(|it| !it.confusable)
        };
        let tags = sentence.split('#').skip(1).filter_map(|rest| rest.get(..8));
        tags.filter(is_needless).map(str::to_owned).collect()
    }

    pub fn member(&self, member: &Member) -> api::Member {
        let log = self.view.authority();
        let first_at = log.admissions(Scope::Community, member.key).first().map(|event| event.at());
        let last_removal = log.removals(Scope::Community, member.key).pop();
        api::Member {
            person: self.account(member),
            present: log.is_member(Scope::Community, member.key),
            purged: self.view.is_purged(member.key),
            pardoned: !log.is_banned(member.key)
                && last_removal.is_some_and(|removal| removal.event.action().is_ban()),
            first_joined_at: first_at.filter(|&at| at < member.joined_at).map(to_ms),
            purge_kept: self.view.is_purge_kept(member.key),
            joined_at: (member.joined_at > 0).then(|| to_ms(member.joined_at)),
            invite: member.invite.map(Id),
            timed_out_until: member.timed_out_until.map(to_ms),
        }
    }

    /// `answered` is whatever the store has of the posts that these reply to.
    pub fn posts(&self, posts: Vec<Post>, answered: Vec<Post>) -> Vec<api::Post> {
        let answered: HashMap<_, _> = answered.into_iter().map(|post| (post.id, post)).collect();
        posts.into_iter().map(|post| self.post(post, &answered)).collect()
    }

    fn post(&self, post: Post, answered: &HashMap<MessageId, Post>) -> api::Post {
        // Quoting from another channel would show private words in a public place, if only on this screen.
        let quote = |id| match answered.get(&id) {
            Some(first) if first.channel == post.channel && !first.deleted => api::Quote::Known {
                cursor: api::Cursor { at: first.at_ms, id: Id(id) },
                author: self.named(first.author, first.name.clone()),
                text: match first.mark.is_some_and(api::PostMark::is_filter) {
                    true => "A filtered message".into(),
                    false => first.gist().chars().take(QUOTE_CHARS).collect(),
                },
            },
            _ => api::Quote::Missing,
        };
        let reactions = post.reactions.into_iter().map(|reaction| api::Reaction {
            count: reaction.by.len(),
            mine: reaction.by.contains(&self.view.me()),
            emoji: reaction.emoji,
        });
        let crowds = || {
            post.crowds.iter().copied().filter(|&crowd| self.view.may_mention(post.author, crowd))
        };
        let roles = crowds().filter_map(|crowd| match crowd {
            Crowd::Holders(role) => Some(Id(role)),
            Crowd::Everyone => None,
        });
        api::Post {
            id: Id(post.id),
            channel: Id(post.channel),
            reply_to: post.reply_to.map(quote),
            after: post.after.iter().map(ToString::to_string).collect(),
            author: self.named(post.author, post.name),
            at: post.at_ms,
            text: post.text,
            edited: post.edited,
            deleted: post.deleted,
            unverified: post.unverified,
            mark: post.mark,
            unchecked: post.unchecked,
            reactions_unchecked: post.reactions_unchecked,
            mentions: post.mentions.into_iter().map(|key| self.person(key)).collect(),
            mentions_roles: roles.collect(),
            mentions_everyone: crowds().any(|crowd| crowd == Crowd::Everyone),
            mentions_me: post.mentions_me,
            files: post.files.iter().map(Into::into).collect(),
            thread: post.thread.map(Id),
            replies: post.replies.map(Into::into),
            pinned: matches!(
                self.view.setting(Field::Pinned(post.channel, post.id)),
                Some(Setting::Number(1..))
            ),
            reactions: reactions.collect(),
            progress: post
                .saved
                .map(|saved| api::Progress::Saved { acks: saved.acks, relays: saved.relays }),
        }
    }
}

pub fn delivery(
    id: MessageId,
    channel: ChannelId,
    content: Option<&Content>,
    progress: Progress,
) -> api::Delivery {
    let post = content.and_then(|content| content.body.post());
    let text = post.map(|post| post.text.to_owned());
    let files = post.iter().flat_map(|post| post.files).map(Into::into).collect();
    let progress = match progress {
        Progress::Queued(hold) => api::Progress::Queued { reason: hold.to_string() },
        Progress::Sending { .. } => api::Progress::Sending,
        Progress::Saved { acks, relays } => api::Progress::Saved { acks, relays },
        Progress::Unconfirmed(why) => api::Progress::Unconfirmed { reason: why.to_string() },
        Progress::Refused(Refusal::Cancelled) => api::Progress::Cancelled,
        Progress::Refused(refusal) => api::Progress::Refused { reason: refusal.to_string() },
    };
    let change = content.and_then(|content| api::Change::of(&content.body));
    api::Delivery {
        id: Id(id),
        channel: Id(channel),
        text,
        thread: post.and_then(|post| post.thread).map(Id),
        reply_to: post.and_then(|post| post.reply_to).map(Id),
        files,
        change,
        progress,
    }
}

pub fn hold(hold: Hold) -> api::Hold {
    let kind = match hold {
        Hold::Offline { .. } => api::HoldKind::Offline,
        Hold::RelaysEmptied { .. } => api::HoldKind::RelaysEmptied,
        Hold::Unconfirmed => api::HoldKind::Unconfirmed,
        Hold::CatchingUp => api::HoldKind::CatchingUp,
        Hold::Unverified => api::HoldKind::Unverified,
        Hold::NotAdmitted => api::HoldKind::NotAdmitted,
        Hold::NoKey => api::HoldKind::NoKey,
        Hold::AwaitingRotation => api::HoldKind::AwaitingRotation,
        Hold::BehindLink => api::HoldKind::BehindLink,
        Hold::Outdated => api::HoldKind::Outdated,
        Hold::SlowMode | Hold::Paced => api::HoldKind::SlowMode,
        Hold::Uploading => api::HoldKind::Uploading,
        Hold::EarlierMessages => api::HoldKind::EarlierMessages,
        Hold::Held => api::HoldKind::Held,
    };
    api::Hold { kind, reason: hold.to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_permission_has_a_name() {
        assert_eq!(permission_bits(&permission_names(Permissions::all())), Permissions::all());
    }
}
