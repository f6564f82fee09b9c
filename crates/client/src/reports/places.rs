//! Who can open an entry, and where it goes.

use folkmoot_feeds::Priority;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::{MemberKey, PublicKey, Scope};
use folkmoot_protocol::limits::MAX_REPORT_READERS;
use folkmoot_protocol::message::epoch_ref;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::report::{self, Entry, Kind, Opener};
use folkmoot_protocol::wire::{Envelope, Payload, Place, Tag};

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{EPOCH_DATE_MARGIN, FILING_LIFETIME, RIVALS};
use crate::log::fold::Fold;
use crate::{Folder, keys::address_use};

/// One copy of an entry goes to each.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Destination {
    pub reader: PublicKey,
    pub address: Tag,
}

impl Destination {
    /// Where the cases for a request key, or for one of the staff alone, are.
    fn of_cases(core: &Core, reader: PublicKey) -> Self {
        Self { reader, address: core.at(Place::Reports(reader.0)) }
    }
}

/// Those who alone may read what is filed about one of the staff, the most senior first. None for anyone else, or for the owner.
pub fn seniors_of(authority: &Authority, about: MemberKey) -> Vec<MemberKey> {
    let staff = authority.has_powers(about).then(|| authority.staff()).into_iter().flatten();
    let rank = authority.rank(about);
    let seniors = staff.filter(|&(key, theirs)| theirs > rank && authority.has_powers(key));
    seniors.map(|(key, _)| key).take(MAX_REPORT_READERS).collect()
}

/// Whoever writes a note or a remark can read it, even if too many others rank above its subject.
pub fn with_author(mut seniors: Vec<MemberKey>, author: MemberKey) -> Vec<MemberKey> {
    if !seniors.contains(&author) && seniors.pop().is_some() {
        seniors.push(author);
    }
    seniors
}

fn first_request_key<'a>(fold: &Fold, keys: &'a Keys) -> Option<Opener<'a>> {
    Some(keys.keyring.request_key(fold.authority.first_request_key()?)?.into())
}

fn notes_on(core: &Core, fold: &Fold, keys: &Keys, member: MemberKey) -> Option<Tag> {
    Some(core.at(Place::Reports(first_request_key(fold, keys)?.notes_on(member))))
}

fn appeal_of(core: &Core, fold: &Fold, keys: &Keys, member: MemberKey) -> Option<Destination> {
    let name = match member == core.key() {
        true => Opener::from(&core.me).appeal_with(fold.authority.first_request_key()?),
        false => first_request_key(fold, keys)?.appeal_with(member),
    };
    Some(Destination { reader: member, address: core.at(Place::Reports(name.ok()?)) })
}

/// `None` while a key that it takes has yet to come.
pub fn to_write(
    (core, fold, keys): (&Core, &Fold, &Keys),
    entry: &Entry,
    appellant: Option<MemberKey>,
) -> Option<Vec<Destination>> {
    let staff = entry.readers.is_empty().then_some(fold.authority.request_key()?);
    let readers = entry.readers.iter().copied().chain(staff);
    let mut all = Vec::from_iter(readers.map(|reader| Destination::of_cases(core, reader)));
    if let Kind::Note { about } | Kind::Strike { about, .. } = entry.kind {
        let address = notes_on(core, fold, keys, about)?;
        all.iter_mut().for_each(|copy| copy.address = address);
    }
    if let Some(appellant) = appellant {
        all.push(appeal_of(core, fold, keys, appellant)?);
    }
    Some(all)
}

/// The addresses that a folder has had since a Unix second. The notes on a member are for several readers, and name the member.
pub fn to_read(
    (core, fold, keys): (&Core, &Fold, &Keys),
    folder: Folder,
    since: u64,
) -> Option<Vec<Destination>> {
    Some(match folder {
        Folder::Cases => {
            let readers = request_keys_since(fold, since).into_iter().chain([core.key()]);
            readers.map(|reader| Destination::of_cases(core, reader)).collect()
        }
        Folder::Notes(reader) => {
            vec![Destination { reader, address: notes_on(core, fold, keys, reader)? }]
        }
        Folder::OwnAppeal => vec![appeal_of(core, fold, keys, core.key())?],
    })
}

/// Those that can have been current since a Unix second, even if their rotations have turned out void.
fn request_keys_since(fold: &Fold, since: u64) -> Vec<PublicKey> {
    let (authority, mut all, mut oldest) = (&fold.authority, Vec::new(), None);
    for (rotation, renewal) in authority.renewals() {
        all.push(renewal.key);
        let counting =
            authority.event(rotation).filter(|_| authority.event_rank(rotation).is_some());
        let began = counting.map_or(u64::MAX, |event| address_use::began(fold, event));
        if began.saturating_add(EPOCH_DATE_MARGIN.as_secs()) < since {
            oldest = Some(rotation);
            break;
        }
    }
    all.extend(authority.first_request_key().filter(|_| oldest.is_none()));
    let undone = authority.undone_renewals();
    let later = undone.filter(|&(void, _)| oldest.is_none_or(|it| authority.in_past(it, void)));
    all.extend(later.map(|(_, renewal)| renewal.key).take(RIVALS));
    all
}

/// The secret of one of the member's readers.
pub fn opener<'a>(core: &'a Core, keys: &'a Keys, reader: PublicKey) -> Option<Opener<'a>> {
    let own = (reader == core.key()).then(|| Opener::from(&core.me));
    own.or_else(|| keys.keyring.request_key(reader).map(Opener::from))
}

/// `None` if the reader's key is no key.
///
/// A note is copied with the log, and never expires. The rest is copied with the community's chat.
pub fn seal(
    (core, fold, keys): (&mut Core, &Fold, &Keys),
    entry: &Entry,
    Destination { reader, address }: Destination,
) -> Option<Envelope> {
    let is_note = matches!(entry.kind, Kind::Note { .. } | Kind::Strike { .. });
    let key = if is_note { core.me.clone() } else { report::signer(&core.me, reader).ok()? };
    let community = core.address.community;
    let sealed = entry.seal(&core.me, community, (key.public(), reader), &mut core.io.rng).ok()?;
    let epochs = fold.authority.rotations(Scope::Community).rev();
    let mut counting = epochs.filter(|it| it.verdict.counts() && !is_note).map(|it| it.event.id());
    let (epoch, write_key) = counting
        .find_map(|epoch| Some((epoch_ref(epoch), keys.keyring.text_key(epoch)?.write_key())))
        .unzip();
    let copied = core.at(if is_note { Place::Archive } else { Place::AllWithdrawals });
    let payload = Payload::Entry { epoch: epoch.unwrap_or_default(), sealed };
    let publisher = Publisher { control: &core.address.control, key: &key, date: core.io.unix_s() };
    Some(publisher.under(write_key.as_ref(), &payload, &[address, copied], &mut core.io.rng))
}

/// Has the staff who are online read the cases. They listen for requests anyway.
pub fn knock(core: &mut Core, fold: &Fold, keys: &Keys) {
    let (write_key, to) = (keys.newest_write_key(fold), [core.at(Place::Requests)]);
    let knock = core.anonymously(|publisher, rng| {
        publisher.under(write_key.as_ref(), &Payload::Knock, &to, rng)
    });
    core.net.post(Priority::Admission, knock, core.net.open(), core.io.now + FILING_LIFETIME);
}
