//! The removed, pooling all they have: their member keys, their disks and everything ever published.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{MemberKey, PublicKey};
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::keys::{
    Children, Contents, Dealer, EpochSecret, Prefix, SignedHeader, Wrap, WrapKey, open_delivery,
};
use folkmoot_protocol::message::{Decrypted, KeyRef};
use folkmoot_protocol::wire::Place;

use crate::Archive;
use crate::recorder::Epochs;

/// A cohort's secret, as wrapped to one child.
#[derive(Debug)]
struct Lock {
    cohort: PublicKey,
    prefix: Prefix,
    ephemeral: PublicKey,
    fresh: bool,
    wrap: Wrap,
}

/// What was published, arranged by whose key is of use on it.
#[derive(Debug)]
pub struct Loot<'a> {
    address: &'a Address,
    archive: &'a Archive,
    locks: HashMap<PublicKey, Vec<Lock>>,
    /// By maker: the salt and place of each cohort.
    made: HashMap<MemberKey, Vec<([u8; 16], Prefix)>>,
}

impl<'a> Loot<'a> {
    pub fn new(address: &'a Address, archive: &'a Archive) -> Self {
        let mut loot =
            Self { address, archive, locks: HashMap::default(), made: HashMap::default() };
        let pieces =
            archive.pieces.iter().filter_map(|(name, piece)| Some((*name, piece.contents().ok()?)));
        let pieces: HashMap<_, Contents> = pieces.collect();
        for (&name, contents) in &pieces {
            for cohort in &contents.cohorts {
                let (prefix, ephemeral) = (cohort.prefix, contents.ephemeral);
                loot.made.entry(contents.maker).or_default().push((contents.salt, prefix));
                let mut lock = |child, fresh, wrap| {
                    let lock = Lock { cohort: cohort.public, prefix, ephemeral, fresh, wrap };
                    loot.locks.entry(child).or_default().push(lock);
                };
                match &cohort.children {
                    Children::Members(members) => {
                        members.iter().for_each(|&(key, wrap)| lock(key, false, wrap))
                    }
                    Children::Cohorts(children) => {
                        for child in children {
                            let home = pieces.get(&contents.home(child, name));
                            if let Some(below) =
                                home.and_then(|home| home.cohort(prefix.child(child.digit)))
                            {
                                lock(below.public, child.fresh, child.wrap);
                            }
                        }
                    }
                }
            }
        }
        for header in archive.events.values().filter_map(|(event, _)| SignedHeader::of(event).ok())
        {
            loot.made.entry(header.maker).or_default().push((header.header.salt, Prefix::TOP));
        }
        loot
    }
}

#[derive(Debug, Default)]
pub struct Pool {
    pub accounts: BTreeSet<MemberKey>,
    /// The cohorts whose secrets have been found.
    opened: HashSet<PublicKey>,
    /// Every secret found, in case the epoch's is not where it should be.
    secrets: Vec<EpochSecret>,
    /// Those of them that are some epoch's.
    epochs: HashSet<[u8; 32]>,
}

impl Pool {
    /// Adds an account, and derives all that can be derived.
    pub fn add(&mut self, loot: &Loot<'_>, member: &SecretKey, on_disk: &[[u8; 32]]) {
        self.accounts.insert(member.public());
        self.epochs.extend(on_disk);
        let inbox = loot.address.control.address(Place::Inbox(member.public()));
        for sealed in loot.archive.deliveries.get(&inbox.0).into_iter().flatten() {
            let delivered =
                open_delivery(loot.address.community, member, sealed).unwrap_or_default();
            self.epochs.extend(delivered.iter().map(|(_, secret)| secret.0.0));
        }
        let made = loot.made.get(&member.public()).into_iter().flatten();
        let mut found: Vec<_> = made
            .map(|&(salt, prefix)| (prefix, Dealer::new(member, &salt).cohort(prefix)))
            .collect();
        self.unlock(loot, member, &member.secret(), &mut found);
        while let Some((prefix, secret)) = found.pop() {
            let key = SecretKey::from_seed(&secret);
            if prefix == Prefix::TOP {
                self.epochs.insert(secret.0);
            }
            if self.opened.insert(key.public()) {
                self.unlock(loot, &key, &secret, &mut found);
                self.secrets.push(EpochSecret(secret));
            }
        }
    }

    fn unlock(
        &self,
        loot: &Loot<'_>,
        key: &SecretKey,
        secret: &Secret,
        found: &mut Vec<(Prefix, Secret)>,
    ) {
        let locks = loot.locks.get(&key.public()).into_iter().flatten();
        for lock in locks.filter(|lock| !self.opened.contains(&lock.cohort)) {
            let wrap_key = match lock.fresh {
                true => Ok(WrapKey::fresh(secret, &lock.ephemeral)),
                false => WrapKey::from(key, &lock.ephemeral),
            };
            found.extend(
                wrap_key.map(|wrap_key| (lock.prefix, wrap_key.unwrap(lock.prefix, &lock.wrap))),
            );
        }
    }

    /// Really tries to decrypt a chat envelope's content.
    pub fn opens(&self, (community, channel): Epochs, content: &[u8]) -> bool {
        let key = KeyRef { community, channel };
        let opens = |secret: Secret| Decrypted::open(content, (key, &secret)).is_ok();
        let epochs: Vec<_> =
            self.epochs.iter().map(|&secret| EpochSecret(Secret(secret))).collect();
        match channel {
            None => {
                epochs.iter().chain(&self.secrets).any(|secret| opens(secret.chat_key()))
                    || epochs.iter().any(|secret| opens(secret.text_key().0))
            }
            Some(_) => epochs
                .iter()
                .any(|own| epochs.iter().any(|of_all| opens(own.private_chat_key(of_all)))),
        }
    }
}
