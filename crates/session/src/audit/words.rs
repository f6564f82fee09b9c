//! Control events and their verdicts in a member's words.

use folkmoot_client::{Blocked, Limit, Role, Setting, StaffCommand, View};
use folkmoot_protocol::authority::{Shield, Verdict, Void};
use folkmoot_protocol::checkpoint::Warrant;
use folkmoot_protocol::control::{Action, ControlEvent, Edit, Extension, Field, Subject, Value};
use folkmoot_protocol::ids::{ChannelId, MemberKey, PublicKey, RoleId, Scope};

use super::bans::freed_and_withdrawn;
use super::{COUNTS, targets};
use crate::names::{describe, label};
use crate::staff::{roles, title};

/// Items named in a summary before the rest are only counted.
const NAMED: usize = 3;

const SERVERS_SET: &str = "set the servers of files";

fn list<T>(items: &[T], word: impl Fn(&T) -> String) -> String {
    let named = items.iter().take(NAMED).map(word).collect::<Vec<_>>().join(", ");
    match items.len().saturating_sub(NAMED) {
        0 => named,
        rest => format!("{named} and {rest} more"),
    }
}

pub(super) fn accounts(view: &View, keys: &[MemberKey]) -> String {
    list(keys, |key| describe(view, *key))
}

/// `verbs` are for the accounts that an unban frees, and for the bans that it withdraws.
fn pardon(view: &View, targets: &[MemberKey], verbs: [&str; 2]) -> String {
    let (freed, withdrawn) = freed_and_withdrawn(view, targets);
    let entries = list(&withdrawn, |id| format!("{id:.8}"));
    let parts = [
        (!freed.is_empty()).then(|| format!("{} {}", verbs[0], accounts(view, &freed))),
        (!withdrawn.is_empty()).then(|| format!("{} the ban in entry {entries}", verbs[1])),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(", and ")
}

fn text(view: &View, field: Field) -> Option<String> {
    match view.setting(field)? {
        Setting::Text(text) => Some(text),
        _ => None,
    }
}

/// The id may be that of a member role, as a scope.
pub(super) fn channel(view: &View, id: ChannelId) -> String {
    if let Some(own) = id.role().filter(|role| role.0 == id.0) {
        return role(view, own);
    }
    channel_name(view, id).map_or("a private or unknown channel".into(), |name| format!("#{name}"))
}

fn channel_name(view: &View, id: ChannelId) -> Option<String> {
    let is_inside = !id.is_private() || view.authority().is_member(id.scope(), view.me());
    let name = is_inside.then(|| text(view, Field::ChannelName(id))).flatten();
    name.or_else(|| view.channel(id).map(|channel| channel.name))
}

pub(super) fn role(view: &View, id: RoleId) -> String {
    text(view, Field::RoleName(id)).map_or("a role".into(), |name| format!("the role {name}"))
}

pub(super) fn summary(view: &View, roles: &[Role], action: &Action) -> (&'static str, String) {
    let who = accounts(view, &targets(action));
    let place = |word: &str, scope: &Scope| match scope {
        Scope::Community => String::new(),
        Scope::Channel(id) => format!(" {word} {}", channel(view, *id)),
    };
    match action {
        Action::Genesis { .. } => ("genesis", "created the community".into()),
        Action::Grant { rank, role, .. } => {
            ("grant", format!("made {who} {}", title(roles, *rank, *role)))
        }
        Action::Demote { .. } => ("demote", format!("demoted {who}")),
        Action::Admit { scope, .. } if let Some(id) = scope.role() => {
            ("admit", format!("gave {who} {}", role(view, id)))
        }
        Action::Kick { scope, left, .. } if let Some(id) = scope.role() => match left {
            true => ("leave", format!("confirmed that {who} gave up {}", role(view, id))),
            false => ("kick", format!("took {} from {who}", role(view, id))),
        },
        Action::Admit { scope, .. } => ("admit", format!("admitted {who}{}", place("to", scope))),
        Action::Kick { scope, left: true, .. } => {
            ("leave", format!("confirmed that {who} left{}", place("from", scope)))
        }
        Action::Kick { scope, .. } => ("kick", format!("kicked {who}{}", place("from", scope))),
        Action::Ban { purge: true, .. } => ("ban", format!("banned {who}, hiding their messages")),
        Action::Ban { .. } => ("ban", format!("banned {who}")),
        Action::Unban { targets } => ("unban", pardon(view, targets, ["unbanned", "withdrew"])),
        Action::Rotate { scope, .. } => {
            ("rotate", format!("rotated the key{}", place("of", scope)))
        }
        Action::Succeed { heir, bans, .. } => {
            let banned = if bans.is_empty() {
                String::new()
            } else {
                format!(", and banned {}", accounts(view, bans))
            };
            ("succeed", format!("made {} the owner{banned}", describe(view, *heir)))
        }
        Action::Unknown(_) => ("unknown", "did something that needs a newer version".into()),
        Action::Resign => ("resign", "resigned".into()),
        Action::Merge { packed: true } => ("merge", "packed the log for newcomers".into()),
        Action::Merge { .. } => ("merge", "joined branches of the log".into()),
        Action::Edit { edits } => ("edit", list(&changes(view, edits), String::clone)),
    }
}

fn changes(view: &View, edits: &[Edit]) -> Vec<String> {
    // A community that begins in the present format has not changed it.
    let is_told = |edit: &&Edit| edits.len() == 1 || edit.field != Extension::SWITCHED.field();
    let is_made = |id| edits.iter().any(|edit| edit.field == Field::InviteKey(id));
    let word = |edit: &Edit| match (edit.field, &edit.value) {
        (Field::InviteNeedsApproval(id), Value::Flag(true)) if !is_made(id) => {
            format!("made invite {id:.8} need approval")
        }
        _ => change(view, edit),
    };
    let mut changes: Vec<_> = edits.iter().filter(is_told).map(word).collect();
    changes.dedup();
    changes
}

/// Every account or change in an action.
pub(super) fn items(view: &View, action: &Action) -> Vec<String> {
    match action {
        Action::Edit { edits } => changes(view, edits),
        _ => view.accounts(targets(action)).iter().map(|one| label(&one.name, one.key)).collect(),
    }
}

/// How many of its [`items`] an action's summary only counts.
pub(super) fn unnamed(view: &View, action: &Action) -> usize {
    let items = match action {
        Action::Edit { edits } => changes(view, edits).len(),
        _ => targets(action).len(),
    };
    items.saturating_sub(NAMED)
}

/// What a command that has not been signed yet would do.
pub fn describe_command(view: &View, command: &StaffCommand) -> String {
    let who = |keys: &[MemberKey]| accounts(view, keys);
    match command {
        StaffCommand::Grant { to, rank, role, .. } => {
            format!("make {} {}", who(&[*to]), title(&roles(view), *rank, *role))
        }
        StaffCommand::Demote(target) | StaffCommand::Dismiss(target) => {
            format!("demote {}", who(&[*target]))
        }
        StaffCommand::Kick { scope: Scope::Community, targets, .. } => {
            format!("kick {}", who(targets))
        }
        StaffCommand::Kick { scope: Scope::Channel(id), targets, .. } => {
            format!("remove {} from {}", who(targets), channel(view, *id))
        }
        StaffCommand::Ban { targets, .. } => format!("ban {}", who(targets)),
        StaffCommand::Unban(targets) | StaffCommand::Restore(targets) => {
            pardon(view, targets, ["unban", "withdraw"])
        }
        StaffCommand::Rotate(Scope::Community) => "change the key".into(),
        StaffCommand::Rotate(Scope::Channel(id)) => {
            format!("change the key of {}", channel(view, *id))
        }
        StaffCommand::Resign => "resign".into(),
        StaffCommand::Edit(settings) => {
            format!("make a change: {}", list(&setting_changes(view, settings), String::clone))
        }
        StaffCommand::SealedEdit(_) => "make a void change again".into(),
        StaffCommand::AddToChannel { channel: id, members } => {
            format!("add {} to {}", who(members), channel(view, *id))
        }
        StaffCommand::GiveRole { role: id, members } => {
            format!("give {} {}", who(members), role(view, *id))
        }
        StaffCommand::Invite(_) => "make an invite".into(),
        StaffCommand::Approve(members) => format!("approve {}", who(members)),
        StaffCommand::Decline(members) => format!("decline {}", who(members)),
        StaffCommand::Revoking { removal, edits } if edits.is_empty() => {
            format!("{}, and revoke any invite that they came by", describe_command(view, removal))
        }
        StaffCommand::Revoking { removal, edits } => {
            let edits = describe_command(view, &StaffCommand::Edit(edits.clone()));
            format!("{}, and {edits}", describe_command(view, removal))
        }
    }
}

pub(super) fn setting_changes(view: &View, settings: &[(Field, Setting)]) -> Vec<String> {
    let edit = |(field, setting): &(Field, Setting)| {
        let value = match setting {
            Setting::Flag(flag) => Value::Flag(*flag),
            Setting::Number(number) => Value::Number(*number),
            Setting::Text(text) => Value::Plain(text.clone()),
        };
        Edit { field: *field, value }
    };
    changes(view, &Vec::from_iter(settings.iter().map(edit)))
}

/// One of [`setting_changes`] as a step to take: "deleted #hall" becomes "Delete #hall."
pub(super) fn as_order(change: &str) -> String {
    let (past, rest) = change.split_once(' ').unwrap_or((change, ""));
    let verb = match past {
        "began" => "begin",
        "gave" => "give",
        "kept" => "keep",
        "made" => "make",
        "notified" => "notify",
        "pinned" => "pin",
        "stopped" => "stop",
        "unpinned" => "unpin",
        "withdrew" => "withdraw",
        "accepted" | "blocked" | "ended" | "exempted" | "limited" | "opened" | "reopened"
        | "switched" | "unblocked" => past.trim_end_matches("ed"),
        _ => past.strip_suffix('d').unwrap_or(past),
    };
    let mut order = format!("{verb} {rest}.");
    order.get_mut(..1).into_iter().for_each(str::make_ascii_uppercase);
    order
}

fn change(view: &View, Edit { field, value }: &Edit) -> String {
    use Field::*;
    use folkmoot_protocol::control::Extension as Kind;
    let on = !matches!(value, Value::Flag(false) | Value::Number(0));
    let either =
        |yes: &str, no: &str, what: String| format!("{} {what}", if on { yes } else { no });
    let number = if let Value::Number(number) = value { *number } else { 0 };
    let member = |key: &MemberKey| describe(view, *key);
    // The name that it gave, if that is not the present one.
    let other_than = |present: Option<String>| match view.open(*field, value)? {
        Setting::Text(given) => (given != present?).then_some(given),
        _ => None,
    };
    match field {
        ChannelName(id) if let Some(given) = other_than(channel_name(view, *id)) => {
            format!("gave the name #{given} to what is now {}", channel(view, *id))
        }
        RoleName(id) if let Some(given) = other_than(text(view, *field)) => {
            format!("gave the name {given} to what is now {}", role(view, *id))
        }
        Name => "named the community".into(),
        Description => "described the community".into(),
        Relays => "set the relays".into(),
        SendQuorum if on => format!("let members send with {number} relays in reach"),
        SendQuorum => "made sending need a majority of the relays".into(),
        WithholdHistory => either("closed", "opened", "earlier history to newcomers".into()),
        Lockdown => either("began", "ended", "a lockdown".into()),
        FileServers => SERVERS_SET.into(),
        AppUrl => "set the app that invites open".into(),
        OwnerName => "set the owner's name".into(),
        ChannelName(id) => format!("named {}", channel(view, *id)),
        ChannelTopic(id) => format!("set the topic of {}", channel(view, *id)),
        ChannelCategory(id) | ChannelPosition(id) => format!("placed {}", channel(view, *id)),
        ChannelDeleted(id) => either("deleted", "restored", channel(view, *id)),
        ChannelAnnouncementOnly(id) => {
            either("let only staff post in", "let everyone post in", channel(view, *id))
        }
        ChannelSlowMode(id) => either(
            &format!("set {number} s slow mode in"),
            "ended slow mode in",
            channel(view, *id),
        ),
        RoleName(id) | RoleRank(id) | RolePermissions(id) | RoleColour(id) => {
            format!("defined {}", role(view, *id))
        }
        RoleOpen(id) => either("let anyone pick", "stopped members picking", role(view, *id)),
        RoleMentionable(id) => {
            either("let anyone mention", "let only moderators mention", role(view, *id))
        }
        ChannelPosters(id) => format!("set the roles that may post in {}", channel(view, *id)),
        Call(id, _) if *value == Value::Plain(String::new()) => {
            format!("withdrew a notification in {}", channel(view, *id))
        }
        Call(id, _) => format!("notified everyone or a role in {}", channel(view, *id)),
        RoleDeleted(id) => either("deleted", "restored", role(view, *id)),
        InviteNeedsApproval(id) if !on => format!("let invite {id:.8} admit without approval"),
        InviteExpiry(id)
        | InviteKey(id)
        | InviteMaxUses(id)
        | InviteNeedsApproval(id)
        | InviteWithholdsHistory(id) => {
            format!("made invite {id:.8}")
        }
        InviteRevoked(id) => either("revoked", "restored", format!("invite {id:.8}")),
        Timeout(key) => either("timed out", "ended the timeout of", member(key)),
        MessageRemoved(author, _) => {
            either("removed", "restored", format!("a message by {}", member(author)))
        }
        Pinned(id, _) => {
            either("pinned", "unpinned", format!("a message in {}", channel(view, *id)))
        }
        Declined(key) => {
            either("declined", "reopened", format!("the request of {} to join", member(key)))
        }
        Field::Extension(Kind::BLOCKED, _) => blocking(view, *field, value),
        Field::Extension(Kind::LIMIT, _)
            if let Some(limit) = Limit::ALL.into_iter().find(|it| it.field() == *field) =>
        {
            crate::filters::setting_in_words(limit, limit.read(value))
        }
        Field::Extension(Kind::POSTS_REMOVED, key) => match value {
            Value::Plain(spans) if !spans.is_empty() => {
                format!("removed a stretch of the messages of {}", member(&PublicKey(*key)))
            }
            _ => format!("restored the messages of {}", member(&PublicKey(*key))),
        },
        Field::Extension(Kind::WARRANT, _) => match value {
            Value::Plain(text) if Warrant::names_anyone(text) => {
                "named who may vouch for checkpoints".into()
            }
            Value::Flag(true) => "turned checkpoints on".into(),
            _ => "turned checkpoints off".into(),
        },
        Field::Extension(kind, subject) => extension(view, *kind, subject, on),
    }
}

/// A removal has no text, so it is named by the edit that made the entry.
fn blocking(view: &View, field: Field, value: &Value) -> String {
    let entry = |value| match view.open(field, value)? {
        Setting::Text(text) => Blocked::decode(&text),
        _ => None,
    };
    let mut all = view.authority().edits(field, None).map(|(value, _)| value);
    let named = entry(value).or_else(|| all.find_map(entry));
    let verb = if matches!(value, Value::Flag(_)) { "unblocked" } else { "blocked" };
    format!("{verb} {}", named.map_or("a word or a domain".into(), |it| it.to_string()))
}

fn extension(view: &View, kind: Extension, subject: &Subject, on: bool) -> String {
    let relay = || view.relay_of_reset(subject).unwrap_or("a relay".into());
    let member = || describe(view, PublicKey(*subject));
    match (kind, on) {
        (Extension::SWITCHED, _) => "switched to the present format".into(),
        (Extension::FILES_MOVING, _) => SERVERS_SET.into(),
        (Extension::PURGE_KEPT, true) => {
            format!("kept the earlier messages of {} hidden", member())
        }
        (Extension::PURGE_KEPT, false) => format!("restored the earlier messages of {}", member()),
        (Extension::UNASKED, _) => "done by a steward, unasked".into(),
        (Extension::EXEMPT, _) => {
            let role = role(view, RoleId(std::array::from_fn(|place| subject[place])));
            format!("{} {role} from the filters", if on { "exempted" } else { "stopped exempting" })
        }
        (Extension::RESET, true) => format!("noted that {} had lost its data", relay()),
        (Extension::RESET, false) => format!("withdrew a note that {} had lost its data", relay()),
        (Extension::ACCEPTED, true) => "accepted that earlier messages may be lost".into(),
        (Extension::ACCEPTED, false) => "withdrew an acceptance of lost messages".into(),
        _ => "changed a setting that needs a newer version".into(),
    }
}

pub(super) fn verdict(view: &View, event: &ControlEvent) -> String {
    let log = view.authority();
    match log.verdict(event.id()) {
        None => "waiting for earlier entries".into(),
        Some(Verdict::Counts) => {
            let mut spared = targets(event.action());
            spared.retain(|target| log.shield(event.id(), *target).is_some());
            match accounts(view, &spared) {
                _ if spared.is_empty() => COUNTS.into(),
                spared => format!("counts, except against {spared}, of equal or higher rank"),
            }
        }
        Some(Verdict::Shielded(Shield::Owner)) => "no effect: the target is the owner".into(),
        Some(Verdict::Shielded(Shield::Term(_))) => {
            "no effect: the target had an equal or higher rank".into()
        }
        Some(Verdict::Void(Void::TermEnded(ending)))
            if log.event(ending).is_some_and(|by| {
                matches!(by.action(), Action::Succeed { .. }) && log.has_owned(event.signer())
            }) =>
        {
            format!(
                "void: the signer was replaced as owner by an entry that leaves this out ({ending:.8})"
            )
        }
        Some(Verdict::Void(Void::TermEnded(ending))) => {
            let by = log
                .event(ending)
                .map_or("a senior".into(), |ending| describe(view, ending.signer()));
            format!("void: {by} took the signer's role away without having seen this ({ending:.8})")
        }
        Some(Verdict::Void(void)) => format!("void: {void}"),
    }
}
