//! The servers that files are being copied from, and those that they once went to.
//!
//! While a list of servers is *open*, those that it replaces are *former* ones, which are still read. The owner retires them by
//! giving the list again, closed.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Edit, Extension, Field, Value};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use super::rules::ended_term;
use super::{custody, urls};
use crate::limits::CARRYING_AWAITED_S;
use crate::{RelayList, Setting, StaffCommand, View};

const FILES_MOVING: Field = Extension::FILES_MOVING.field();

impl View {
    /// The command that lists these servers.
    pub fn listing_file_servers(&self, urls: &[String], is_open: bool) -> StaffCommand {
        let end = if is_open && !self.is_switched() { "\n" } else { "" };
        let list = (Field::FileServers, Setting::Text(urls.join("\n") + end));
        let moving = self.is_switched().then_some((FILES_MOVING, Setting::Flag(is_open)));
        StaffCommand::Edit([list].into_iter().chain(moving).collect())
    }

    /// The servers or relays that an unfinished change of servers has left. Any that are listed again are among them.
    pub fn former_file_servers(&self) -> Vec<String> {
        let (authority, mut former) = (self.authority(), Vec::new());
        let mut open = open_edit(authority);
        while let Some(edit) = open {
            let is_before =
                |event: &ControlEvent| event.id() != edit && authority.in_past(event.id(), edit);
            let place = |event: &ControlEvent| (authority.offset(event.id()), event.id());
            let before = lists(authority).filter(|it| is_before(it.0)).max_by_key(|it| place(it.0));
            let servers = before.map(|(_, text)| servers(text)).unwrap_or_default();
            if servers.is_empty() {
                let relays = RelayList::history(authority).filter(|it| is_before(it.0));
                let relays = relays.max_by_key(|it| place(it.0)).into_iter();
                former.extend(relays.flat_map(|(_, list)| [list.listed, list.former].concat()));
            }
            former.extend(servers);
            open = before.filter(|(event, _)| is_open(event)).map(|(event, _)| event.id());
        }
        former
    }

    /// Every server and relay that an owner has listed, though a succession may have undone that since.
    pub fn file_servers_ever(&self) -> Vec<String> {
        let authority = self.authority();
        let by_owners = |field| {
            authority.all_edits(field).filter(|edit| {
                authority.event_rank(edit.id()).is_some() || ended_term(authority, edit).is_some()
            })
        };
        let relays = by_owners(Field::Relays).filter_map(|edit| RelayList::set_by(edit.action()));
        let listed = by_owners(Field::FileServers).filter_map(text).flat_map(servers);
        relays.flat_map(|list| list.listed).chain(listed).collect()
    }

    /// The retired servers that may still have files of direct conversations, each with the Unix second until which it is wanted.
    /// Only their two members' devices can find those.
    pub fn grace_servers(&self, now: u64) -> Vec<(String, u64)> {
        let (authority, all) = (self.authority(), Vec::from_iter(lists(self.authority())));
        let mut named = [self.file_servers(), self.former_file_servers()].concat();
        let mut wanted = Vec::new();
        for change in all.windows(2).rev() {
            let ((_, before), (edit, _)) = (change[0], change[1]);
            let until = edit.at().saturating_add(CARRYING_AWAITED_S);
            for url in servers(before) {
                if !named.contains(&url)
                    && now < until
                    && custody::had_company(authority, edit.at())
                {
                    named.push(url.clone());
                    wanted.push((url, until));
                }
            }
        }
        wanted
    }

    /// Those who once had to copy others' files in `scope`, and no longer do.
    pub fn former_copiers(&self, scope: Scope) -> Vec<MemberKey> {
        match scope {
            Scope::Community => self.authority().former_staff().collect(),
            _ => self.authority().former_members(scope).collect(),
        }
    }

    /// The change of servers or of relays whose files are still being copied.
    pub fn file_move(&self) -> Option<EventId> {
        let authority = self.authority();
        let is_moving = self.file_servers().is_empty() && !self.former_relays().is_empty();
        let relays = authority.edition(Field::Relays).filter(|_| is_moving).map(|(_, edit)| edit);
        let is_later = |&edit: &EventId| relays.is_none_or(|other| authority.in_past(other, edit));
        open_edit(authority).filter(is_later).or(relays)
    }

    /// The Unix second of the last change of servers or of relays.
    pub fn last_file_move_at(&self) -> u64 {
        let authority = self.authority();
        let at = |field| Some(authority.event(authority.edition(field)?.1)?.at());
        at(Field::Relays).max(at(Field::FileServers)).unwrap_or(0)
    }
}

/// The newest list that has had former servers.
pub fn last_open_list(authority: &Authority) -> Option<EventId> {
    lists(authority).filter(|(edit, _)| is_open(edit)).last().map(|(edit, _)| edit.id())
}

fn open_edit(authority: &Authority) -> Option<EventId> {
    let (_, edit) = authority.edition(Field::FileServers)?;
    is_open(authority.event(edit)?).then_some(edit)
}

/// Before the switch of format, a final line break said so.
fn is_open(list: &ControlEvent) -> bool {
    let moving = Edit { field: FILES_MOVING, value: Value::Flag(true) };
    matches!(list.action(), Action::Edit { edits } if edits.contains(&moving))
        || text(list).is_some_and(|text| text.ends_with('\n'))
}

fn lists(authority: &Authority) -> impl Iterator<Item = (&ControlEvent, &str)> {
    let edits = authority.all_edits(Field::FileServers);
    let counting = edits.filter(|event| authority.event_rank(event.id()).is_some());
    counting.filter_map(|event| Some((event, text(event)?)))
}

fn text(event: &ControlEvent) -> Option<&str> {
    let Action::Edit { edits } = event.action() else { return None };
    match &edits.iter().find(|edit| edit.field == Field::FileServers)?.value {
        Value::Plain(text) => Some(text),
        _ => None,
    }
}

fn servers(text: &str) -> Vec<String> {
    urls::parse(Field::FileServers, text).unwrap_or_default()
}
