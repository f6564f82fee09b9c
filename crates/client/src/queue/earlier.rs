//! Reading the work that earlier versions stored, when each kind had a queue of its own.
//!
//! Its basis is the log on the disk, unless the record says more.

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{RoleId, Scope};
use folkmoot_protocol::{codec_enum, codec_struct};

use super::{Item, Known, Queue};
use crate::core::Core;
use crate::log::fold::Fold;
use crate::membership::decisions::Position;
use crate::membership::{self, Retraction, Wish, picks};
use crate::outbox::Stored;
use crate::outbox::resending::epochs_when_written;
use crate::record::Key;
use crate::{StaffCommand, Work, WorkId, withdrawals};

#[derive(Debug)]
enum OldWish {
    Join { invite: Box<SecretKey>, at: u64 },
    Leave { round: u32, at: u64, is_saved: bool, admitted: u64 },
    Retract { retraction: Retraction, made_at: u64 },
}

codec_enum!(OldWish { 0 => Join { invite, at }, 1 => Leave { round, at, is_saved, admitted }, 2 => Retract { retraction, made_at } });

#[derive(Debug)]
struct OldPick {
    on: bool,
    round: u32,
    at: u64,
    is_saved: bool,
    follows_a_pick: bool,
}

codec_struct!(OldPick { on, round, at, is_saved, follows_a_pick });

/// The first versions stored fewer fields, of which each reads as 0.
fn padded<T: Codec>(record: &[u8]) -> Result<T, DecodeError> {
    let with = |zeros| T::from_bytes(&[record, &vec![0; zeros]].concat());
    with(0).or_else(|_| with(1)).or_else(|_| with(2)).or_else(|_| with(3))
}

/// A stored wish is still to be judged, or it is known to have reached the relays, or may have.
#[derive(Debug)]
pub enum Found<T> {
    Queued(Box<Item>),
    Asked(T),
}

/// For [`Key::Staff`]: the command, what its author knew, and the Unix second in which she gave it.
pub fn read_order(record: &[u8]) -> Result<((StaffCommand, Known), u64), DecodeError> {
    // The first stored no time. Their commands are signed as they stand.
    Codec::from_bytes(record).or_else(|_| Codec::from_bytes(record).map(|order| (order, u64::MAX)))
}

impl Queue {
    /// For [`Key::Staff`].
    pub fn read_command(
        &self,
        core: &mut Core,
        fold: &Fold,
        name: [u8; 16],
        record: &[u8],
    ) -> Result<Item, DecodeError> {
        let ((command, log), given_s) = read_order(record)?;
        let mut item = Item { given_s, ..self.draft_command(core, fold, name, command) };
        item.basis.log = log;
        Ok(item)
    }

    /// For [`Key::SetAside`].
    pub fn read_set_aside(
        &self,
        core: &mut Core,
        fold: &Fold,
        name: [u8; 16],
        record: &[u8],
    ) -> Result<Item, DecodeError> {
        let (command, reason) = Codec::from_bytes(record)?;
        Ok(Item { held: Some(reason), ..self.draft_command(core, fold, name, command) })
    }

    fn draft_command(
        &self,
        core: &mut Core,
        fold: &Fold,
        name: [u8; 16],
        command: StaffCommand,
    ) -> Item {
        let id = WorkId(u128::from_be_bytes(name) as u64);
        let name = withdrawals::name(core, &Key::Staff(name));
        Item { id, name, ..self.draft(core, fold, Work::Staff(command)) }
    }

    /// For an unsaved message that has no item.
    pub fn read_message(&self, core: &mut Core, fold: &Fold, stored: &Stored) -> Item {
        let (content, authority) = (&stored.content, &fold.authority);
        let work = Work::Message { id: content.id(), channel: content.channel };
        let mut item = self.draft(core, fold, work);
        item.post = crate::outbox::amendments::needed_post(&content.body);
        item.given_s = content.written_ms / 1000;
        item.toggle = crate::chat::amended::toggle(core, &content.body);
        // It was dated after the amendments that its device had.
        item.basis.decided = item.post.map_or(0, |_| content.written_ms.saturating_sub(1));
        let removals = authority.removals(Scope::Community, core.key());
        let known = removals.iter().take(stored.round as usize).map(|it| it.event.id());
        item.basis.log = Known::only(known.chain(epochs_when_written(fold, content)));
        item
    }

    /// For [`Key::Wish`].
    pub fn read_wish(
        &self,
        core: &mut Core,
        fold: &Fold,
        record: &[u8],
    ) -> Result<Found<Wish>, DecodeError> {
        let present = Position::of(core, fold, Scope::Community);
        let (work, invite, round, awaits_answer) = match padded(record)? {
            OldWish::Join { invite, .. } if present.is_in => {
                (Work::Join, Some(invite), present.round, false)
            }
            join @ OldWish::Join { .. } => return Ok(Found::Asked(asked(core, fold, join))),
            OldWish::Leave { round, is_saved: false, .. } => (Work::Leave, None, round, false),
            OldWish::Retract { retraction: it @ Retraction { saved_at: None, .. }, .. } => {
                let work = if it.stays { Work::Join } else { Work::Leave };
                (work, Some(it.invite), it.round, true)
            }
            saved => return Ok(Found::Asked(asked(core, fold, saved))),
        };
        let mut item = Item { invite, ..self.draft(core, fold, work) };
        item.basis.awaits_answer = awaits_answer;
        Ok(queued(core, fold, item, round))
    }

    /// For [`Key::Pick`].
    pub fn read_pick(
        &self,
        core: &mut Core,
        fold: &Fold,
        role: RoleId,
        record: &[u8],
    ) -> Result<Found<picks::Wish>, DecodeError> {
        let OldPick { on, round, at, is_saved, follows_a_pick } = padded(record)?;
        if is_saved {
            return Ok(Found::Asked(picks::Wish { on, round, at, is_saved }));
        }
        let mut item = self.draft(core, fold, Work::Pick { role, on });
        item.basis.awaits_answer = follows_a_pick;
        Ok(queued(core, fold, item, round))
    }
}

/// For a wish that was made in `round`.
fn queued<T>(core: &Core, fold: &Fold, mut item: Item, round: u32) -> Found<T> {
    let scope = item.wish().map_or(Scope::Community, |(scope, _)| scope);
    item.basis.position = Position::of(core, fold, scope);
    if item.basis.position.round > round {
        // The disk has a removal that the wish had not seen.
        (item.basis.log, item.basis.position) = (Known::only([]), Position::start_of(round));
    }
    Found::Queued(item.into())
}

fn asked(core: &Core, fold: &Fold, wish: OldWish) -> Wish {
    match wish {
        OldWish::Join { invite, at } => {
            let round = Position::of(core, fold, Scope::Community).round;
            Wish::Join { invite, round, at, admissions: membership::admissions(core, fold) }
        }
        OldWish::Leave { round, at, is_saved, .. } => Wish::Leave { round, at, is_saved },
        OldWish::Retract { retraction, .. } => Wish::Retract(retraction),
    }
}

/// For [`Key::Granted`].
pub fn read_granted(core: &Core, fold: &Fold, record: &[u8]) -> Result<(Wish, u32), DecodeError> {
    let (wish, round) = Codec::from_bytes(record)?;
    Ok((asked(core, fold, wish), round))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leave_that_was_stored_without_a_date_is_read() {
        let read = padded(&(1_u8, 7_u32).to_bytes());
        assert!(matches!(read, Ok(OldWish::Leave { round: 7, at: 0, is_saved: false, .. })));
    }

    #[test]
    fn a_pick_that_was_stored_without_its_flags_is_read() {
        for on in [true, false] {
            let pick: OldPick = padded(&((on, 7_u32), 1_800_000_000_u64).to_bytes()).unwrap();
            assert_eq!((pick.on, pick.round, pick.at), (on, 7, 1_800_000_000));
            assert!(!pick.is_saved && !pick.follows_a_pick);
        }
        assert!(padded::<OldPick>(&[]).is_err());
    }
}
