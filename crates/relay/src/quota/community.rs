//! One community that the operator carries: which keys spend its share, going by what its staff have listed.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::str::FromStr;
use std::sync::Arc;

use folkmoot_feeds::limits::CLOSES_AFTER;
use folkmoot_feeds::{Key, Listing};
use serde::{Deserialize, Serialize};

use super::ledger::{Account, Part, Pool};
use crate::event::from_hex;

const OWNER_RANK: u8 = 100;
/// The rank in the owner's listing while the relay has only her appointments, which anyone may have kept from long ago.
const SECOND_HAND: u8 = u8::MAX;
/// A member who has missed more rotations than this asks for the key as a stranger.
const KEPT_WRITE_KEYS: usize = 256;

/// A community as the operator names it. It is written `OWNER[,STAFF…]=SIZE`, with keys in hex.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Carried {
    pub owner: Key,
    /// Staff who are believed until the owner has sent a listing.
    pub staff: Vec<Key>,
    pub share_bytes: u64,
}

impl Carried {
    pub(super) fn size_of(&self, part: Part) -> u64 {
        let (reserve, joins) = (self.share_bytes / 8, self.share_bytes / 32);
        match part {
            Part::Reserve => reserve,
            Part::Joins => joins,
            Part::Chat => self.share_bytes - reserve - joins,
        }
    }
}

impl FromStr for Carried {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (keys, size) =
            text.split_once('=').ok_or("give the share after the key, as in KEY=10GB")?;
        let key = |text: &str| {
            let key = from_hex(&text.trim().to_ascii_lowercase()).map(Key);
            key.map_err(|_| {
                format!("{text:?} is not a key of 64 hex digits, as `moot relays key` prints")
            })
        };
        let mut staff = keys.split(',').map(key).collect::<Result<Vec<_>, _>>()?;
        let share_bytes = size.trim().parse::<bytesize::ByteSize>()?.as_u64();
        Ok(Self { owner: staff.remove(0), staff, share_bytes })
    }
}

/// What a listed key may spend.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Right {
    Staff {
        reserve: Arc<Account>,
        chat: Arc<Account>,
    },
    /// A write key. One that has been replaced still counts `until` this Unix second, while senders learn of the next.
    Members {
        chat: Arc<Account>,
        until: u64,
    },
    Invite {
        joins: Arc<Account>,
    },
    /// Any write key that has been named. It is held by members who lack the current one, and by the banned.
    Stragglers,
}

/// The last listing of each of the staff, with its place in the order of arrival.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Listings(BTreeMap<Key, (Listing, u64)>);

#[derive(Debug)]
pub struct Community {
    pub carried: Carried,
    pub listings: Listings,
    /// The last that have been named, oldest first.
    pub write_keys: Vec<Key>,
    /// The staff, each with the keys through which the owner has named them, and then their own.
    staff: BTreeMap<Key, Vec<Key>>,
    pub rights: Vec<(Key, Right)>,
}

impl Community {
    pub fn new(carried: Carried, listings: Listings, write_keys: Vec<Key>, now: u64) -> Self {
        let mut community =
            Self { carried, listings, write_keys, staff: BTreeMap::new(), rights: vec![] };
        community.work_out_rights(now);
        community
    }

    pub fn staff_count(&self) -> usize {
        self.staff.len()
    }

    /// Seniors first, so that another process can take each in turn.
    #[cfg(feature = "kafka")]
    pub fn listings(&mut self) -> Vec<(Key, Listing)> {
        self.find_staff()
            .into_iter()
            .map(|(signer, (listing, _))| (signer, listing.clone()))
            .collect()
    }

    /// Returns whether it was taken. It is not if `signer` is not staff here, or has sent a newer one.
    pub fn take(&mut self, signer: Key, listing: &Listing, now: u64) -> bool {
        // Otherwise a date in the future would outrank every honest listing until then.
        let version = (listing.version.0.min(now), listing.version.1);
        let is_outdated =
            self.listings.0.get(&signer).is_some_and(|(last, _)| version < last.version);
        if is_outdated || !self.staff.contains_key(&signer) {
            return false;
        }
        let arrival = self.listings.0.values().map(|(_, arrival)| arrival + 1).max().unwrap_or(0);
        self.listings.0.insert(signer, (Listing { version, ..listing.clone() }, arrival));
        self.work_out_rights(now);
        true
    }

    /// Whether the relay has not heard from the owner herself, as after a wipe.
    fn awaits_the_owner(&self) -> bool {
        let listing = self.listings.0.get(&self.carried.owner);
        listing.is_none_or(|(listing, _)| listing.rank == SECOND_HAND)
    }

    /// Whether they name other staff than the owner's last word here, and are newer. Anyone can show old ones, which must cost no write.
    pub fn lacks_appointments(&self, signer: Key, listing: &Listing) -> bool {
        let is_news = |(known, _): &(Listing, u64)| {
            known.version < listing.version && known.juniors != listing.juniors
        };
        signer == self.carried.owner && self.listings.0.get(&signer).is_none_or(is_news)
    }

    pub fn take_appointments(&mut self, signer: Key, listing: &Listing, now: u64) -> bool {
        let rank = if self.awaits_the_owner() { SECOND_HAND } else { OWNER_RANK };
        self.lacks_appointments(signer, listing)
            && self.take(signer, &Listing { rank, ..listing.clone() }, now)
    }

    /// The listings of the staff, seniors first. From the owner down, each rank is filled by the newest listing from above it. So a
    /// removal needs no word from whoever made the appointment, and the removed have no say in it.
    fn find_staff(&mut self) -> Vec<(Key, &(Listing, u64))> {
        let (Carried { owner, staff: named_by_operator, .. }, listings) =
            (&self.carried, &self.listings.0);
        let mut ranks = BTreeMap::from([(*owner, OWNER_RANK)]);
        if self.awaits_the_owner() {
            let claimed =
                |key| listings.get(key).map_or(0, |(own, _)| own.rank.min(OWNER_RANK - 1));
            ranks.extend(
                named_by_operator
                    .iter()
                    .filter(|&key| key != owner)
                    .map(|key| (*key, claimed(key))),
            );
        }
        self.staff = ranks
            .keys()
            .map(|&key| (key, Vec::from_iter((key != *owner).then_some(key))))
            .collect();

        let mut signers: Vec<(Key, &(Listing, u64))> = vec![];
        // For each key, the most senior signer who names it.
        let mut namers = BTreeMap::new();
        for rank in (0..=OWNER_RANK).rev() {
            let deciding =
                newest(signers.iter().copied()).map_or(&[][..], |(_, each)| &each.juniors);
            for &(key, _) in deciding.iter().filter(|(_, named)| *named == rank) {
                if let Entry::Vacant(unranked) = ranks.entry(key) {
                    unranked.insert(rank);
                    self.staff.insert(key, [&self.staff[&namers[&key]][..], &[key]].concat());
                }
            }
            for (&key, listing) in listings.iter().filter(|(key, _)| ranks.get(key) == Some(&rank))
            {
                signers.push((key, listing));
                listing
                    .0
                    .juniors
                    .iter()
                    .for_each(|&(junior, _)| _ = namers.entry(junior).or_insert(key));
            }
        }
        signers
    }

    fn work_out_rights(&mut self, now: u64) {
        let signers = self.find_staff();
        let with_key = signers.iter().copied().filter(|(_, (each, _))| each.write_key.is_some());
        let write_key = newest(with_key).and_then(|(_, each)| each.write_key);
        let namer =
            signers.iter().find(|(_, (each, _))| each.write_key == write_key).map(|(key, _)| *key);
        let invites =
            newest(signers.iter().copied()).map(|(signer, each)| (signer, each.invites.clone()));
        self.listings.0.retain(|signer, _| self.staff.contains_key(signer));

        let account = |part, namer: &Key, key: Option<Key>| {
            let keys = self.staff[namer].iter().copied().chain(key).collect();
            let (pool, size) =
                (Pool::Share(self.carried.owner, part), Some(self.carried.size_of(part)));
            Arc::new(Account { pool, size, keys })
        };
        let mut rights = Vec::from_iter(self.staff.keys().map(|key| {
            let [reserve, chat] = [Part::Reserve, Part::Chat].map(|part| account(part, key, None));
            (*key, Right::Staff { reserve, chat })
        }));
        rights.extend(write_key.zip(namer).map(|(key, namer)| {
            (key, Right::Members { chat: account(Part::Chat, &namer, Some(key)), until: u64::MAX })
        }));
        for (namer, invites) in invites.iter() {
            let right =
                |&key| (key, Right::Invite { joins: account(Part::Joins, namer, Some(key)) });
            rights.extend(invites.iter().map(right));
        }
        for (key, right) in std::mem::take(&mut self.rights) {
            if let Right::Members { chat, until } = right
                && now < until
                && Some(key) != write_key
            {
                rights.push((
                    key,
                    Right::Members { chat, until: until.min(now + CLOSES_AFTER.as_secs()) },
                ));
            }
        }
        self.write_keys.extend(write_key.filter(|key| !self.write_keys.contains(key)));
        self.write_keys.drain(..self.write_keys.len().saturating_sub(KEPT_WRITE_KEYS));
        rights.extend(self.write_keys.iter().map(|&key| (key, Right::Stragglers)));
        self.rights = rights;
    }
}

fn newest<'a>(
    listings: impl Iterator<Item = (Key, &'a (Listing, u64))>,
) -> Option<(Key, &'a Listing)> {
    let newest =
        listings.min_by_key(|(_, (listing, arrival))| Reverse((listing.version, *arrival)));
    newest.map(|(signer, (listing, _))| (signer, listing))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_000;
    const OWNER: Key = Key([0; 32]);
    const ADMIN: Key = Key([1; 32]);
    const OTHER_ADMIN: Key = Key([2; 32]);
    const MODERATOR: Key = Key([3; 32]);
    const PUPPET: Key = Key([4; 32]);

    fn carrying(staff: &[Key]) -> Community {
        Community::new(
            Carried { owner: OWNER, staff: staff.into(), share_bytes: 1 << 20 },
            Listings::default(),
            vec![],
            NOW,
        )
    }

    fn listing(date: u64, juniors: &[(Key, u8)]) -> Listing {
        Listing {
            version: (date, 0),
            rank: 50,
            juniors: juniors.into(),
            write_key: None,
            invites: vec![],
        }
    }

    fn staff(community: &Community) -> Vec<Key> {
        community.staff.keys().copied().collect()
    }

    #[test]
    fn any_senior_removes_a_junior_and_those_whom_the_junior_named_whatever_the_junior_claims() {
        let mut community = carrying(&[]);
        assert!(!community.take(ADMIN, &listing(1, &[]), NOW));
        community.take(OWNER, &listing(1, &[(ADMIN, 50), (OTHER_ADMIN, 50)]), NOW);
        community.take(ADMIN, &listing(2, &[(MODERATOR, 10)]), NOW);
        let boast = [(PUPPET, 9), (MODERATOR, 99), (Key([5; 32]), 10)];
        community.take(MODERATOR, &listing(u64::MAX, &boast), NOW);
        assert_eq!(staff(&community), [OWNER, ADMIN, OTHER_ADMIN, MODERATOR, PUPPET]);
        assert_eq!(community.staff[&PUPPET], [ADMIN, MODERATOR, PUPPET]);

        community.take(OTHER_ADMIN, &listing(3, &[]), NOW);
        assert_eq!(staff(&community), [OWNER, ADMIN, OTHER_ADMIN]);
        assert!(!community.take(MODERATOR, &listing(NOW, &boast), NOW));
        // A device that has yet to hear of the removal does not undo it.
        community.take(ADMIN, &listing(2, &[(MODERATOR, 10)]), NOW);
        assert_eq!(staff(&community), [OWNER, ADMIN, OTHER_ADMIN]);
    }

    #[test]
    fn staff_whom_the_operator_names_count_until_the_owner_says_who_is_staff() {
        let mut community = carrying(&[ADMIN]);
        community.take(ADMIN, &listing(5, &[(MODERATOR, 10)]), NOW);
        assert_eq!(staff(&community), [OWNER, ADMIN, MODERATOR]);
        community.take(OWNER, &listing(1, &[(OTHER_ADMIN, 50)]), NOW);
        assert_eq!(staff(&community), [OWNER, OTHER_ADMIN]);
    }

    #[test]
    fn a_replaced_write_key_lapses_however_many_listings_follow() {
        let mut community = carrying(&[]);
        let [old, new] = [8, 9].map(|key| Some(Key([key; 32])));
        let mut name = |write_key, now| {
            community.take(OWNER, &Listing { write_key, ..listing(now, &[]) }, now);
            let until = |(key, right): &(Key, Right)| match right {
                Right::Members { until, .. } => Some((Some(*key), *until)),
                _ => None,
            };
            Vec::from_iter(community.rights.iter().filter_map(until))
        };
        assert_eq!(name(old, NOW), [(old, u64::MAX)]);
        assert_eq!(name(new, NOW + 1), [(new, u64::MAX), (old, NOW + 16)]);
        assert_eq!(name(new, NOW + 10), [(new, u64::MAX), (old, NOW + 16)]);
        assert_eq!(name(new, NOW + 16), [(new, u64::MAX)]);
    }

    #[test]
    fn the_option_reads_as_people_write_it_or_says_what_is_wrong() {
        let (owner, admin) = ("00".repeat(32), "01".repeat(32));
        let carried = format!("{owner}, {admin} = 1.5 GB").parse();
        assert_eq!(
            carried,
            Ok(Carried { owner: OWNER, staff: vec![ADMIN], share_bytes: 1_500_000_000 })
        );
        assert!(owner.parse::<Carried>().unwrap_err().contains("KEY=10GB"));
        assert!("ann=1GB".parse::<Carried>().unwrap_err().contains("64 hex digits"));
        assert!(format!("{owner}=lots").parse::<Carried>().is_err());
    }
}
