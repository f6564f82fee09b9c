//! Taking up the work that an earlier run has stored.

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::direct::Choice;
use folkmoot_protocol::message::Body;

use crate::outbox::Stored;
use crate::queue::earlier::{self, Found};
use crate::queue::{Item, Rival, Subject, is_block};
use crate::record::Key;
use crate::{Client, Work};

impl Client {
    /// `messages` are those of the outbox. What earlier versions stored is rewritten.
    pub(crate) fn restore_queue(
        &mut self,
        records: &[(Vec<u8>, Vec<u8>)],
        mut messages: Vec<Stored>,
    ) -> Result<(), DecodeError> {
        let mut others = Vec::new();
        for (key, value) in records {
            match Key::from_bytes(key)? {
                Key::Queued(_) => self.take_up(Item::from_bytes(value)?),
                key => others.push((key, value)),
            }
        }
        // Commands sort as they were given, and a wish waited for them.
        others.sort_by_key(|(key, _)| (!matches!(key, Key::Staff(_)), key.to_bytes()));
        let mut others = others.into_iter().peekable();
        messages.sort_by_key(|stored| stored.content.written_ms);
        for stored in messages.iter().filter(|stored| stored.is_unsaved()) {
            if self.queue.get(stored.content.id().into()).is_none() {
                // A message goes behind any removal that its author may have counted on.
                let may_precede =
                    |(_, at)| at == u64::MAX || at <= stored.content.written_ms / 1000;
                while let Some((key, value)) = others.next_if(|(key, value)| {
                    matches!(key, Key::Staff(_))
                        && earlier::read_order(value).is_ok_and(may_precede)
                }) {
                    self.migrate_record(key, value)?;
                }
                let item = self.queue.read_message(&mut self.core, &self.fold, stored);
                self.migrate(item);
            }
            if let Some(post) = crate::outbox::amendments::needed_post(&stored.content.body) {
                self.queue.note_amended_ms(post, stored.content.written_ms);
            }
        }
        // A second copy of a deletion shows nobody anything.
        let has_text = |it: &&Stored| !matches!(it.content.body, Body::Delete { .. });
        let unsealed = messages.iter().filter(|it| it.sealed.is_none()).filter(has_text);
        self.reader.sought.extend(unsealed.map(|it| it.content.id()));
        let placed = messages.into_iter().map(|stored| {
            let item = self.queue.get(stored.content.id().into());
            (item.map_or(0, |it| it.place), item.is_some_and(|it| it.held.is_some()), stored)
        });
        self.outbox.restore(placed.collect());
        others.try_for_each(|(key, value)| self.migrate_record(key, value))?;

        let commands = self.queue.active().filter(|item| item.command().is_some());
        for id in Vec::from_iter(commands.map(|item| item.id)) {
            let (authority, unsaved) = (&self.fold.authority, self.signer.unsaved_events());
            self.queue.amend(&mut self.core, id, |basis| basis.log.anchor(authority, unsaved));
        }
        self.expect_wish();
        Ok(())
    }

    fn take_up(&mut self, item: Item) {
        if self.queue.get(item.id).is_none() {
            self.staff.take_on(&item, None);
            self.queue.restore(&mut self.core, item);
        }
    }

    fn migrate(&mut self, item: Item) {
        self.core.io.put(Key::Queued(item.id), &item);
        self.take_up(item);
    }

    fn migrate_record(&mut self, key: Key, value: &[u8]) -> Result<(), DecodeError> {
        let Self { core, fold, queue, .. } = self;
        let item = match key {
            Key::Staff(name) => Some(queue.read_command(core, fold, name, value)?),
            Key::SetAside(name) => Some(queue.read_set_aside(core, fold, name, value)?),
            Key::Wish => match queue.read_wish(core, fold, value)? {
                Found::Queued(item) => Some(*item),
                Found::Asked(wish) => {
                    core.io.put(Key::Request, self.standing.wish.insert(wish));
                    None
                }
            },
            Key::Pick(role) => match queue.read_pick(core, fold, role, value)? {
                Found::Queued(item) => Some(*item),
                Found::Asked(wish) => {
                    core.io.put(Key::RoleRequest(role), &wish);
                    self.picks.restore(role, wish);
                    None
                }
            },
            Key::Granted => {
                let granted = earlier::read_granted(core, fold, value)?;
                core.io.put(Key::Admitted, self.standing.granted.insert(granted));
                None
            }
            Key::JoinedBy | Key::Wished => None,
            Key::UntoldChoice(peer) => {
                let has_item = queue.about(Subject::Conversation(peer)).next().is_some();
                if !has_item && is_block(Choice::from_bytes(value)?) {
                    let mut item = queue.draft(core, fold, Work::Block { peer, on: true });
                    let known = fold.conversations.with(peer).map(|it| &it.before_block[..]);
                    known
                        .into_iter()
                        .flatten()
                        .for_each(|&it| item.basis.take_in(&Rival::Choice(it)));
                    self.migrate(item);
                }
                return Ok(());
            }
            _ => return Ok(()),
        };
        self.core.io.delete(key);
        item.into_iter().for_each(|item| self.migrate(item));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_protocol::ids::ChannelId;
    use folkmoot_protocol::message::Content;

    use super::*;
    use crate::StaffCommand;
    use crate::queue::Known;
    use crate::testing::{founder, key};

    /// Only the messages behind a ban are held with it.
    #[test]
    fn an_earlier_versions_messages_and_commands_keep_the_order_in_which_they_were_given() {
        let mut client = founder();
        let post = |written_ms| {
            let (author, name, channel) = (key(0).public(), String::new(), ChannelId([1; 16]));
            let (nonce, body, extras) = (Default::default(), Body::text("hi"), Default::default());
            let content = Content { author, name, channel, written_ms, nonce, body, extras };
            let unsaved = Codec::from_bytes(&[0]).unwrap();
            Stored { content, round: 0, stage: unsaved, mentioned: Vec::new(), sealed: None }
        };
        let (targets, reason) = (vec![key(1).public()], String::new());
        let order = (StaffCommand::Ban { targets, purge: false, reason }, Known::only([]));
        let ban = (Key::Staff([7; 16]).to_bytes(), (order, 20_u64).to_bytes());
        client.restore_queue(&[ban], vec![post(10_000), post(20_500)]).unwrap();
        let kinds = Vec::from_iter(client.queue.items().map(|item| item.is_message()));
        assert_eq!(kinds, [true, false, true]);
    }
}
