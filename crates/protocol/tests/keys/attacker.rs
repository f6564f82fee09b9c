//! Derives everything that can be derived from some accounts' keys and all that was ever published.
//!
//! It believes no label: every key is tried on every wrap, both ways. To make that affordable it is given an oracle
//! that recognises true secrets, which can only make it stronger.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{EventId, PublicKey};
use folkmoot_protocol::keys::{
    self, Children, Dealer, EpochSecret, Prefix, TextKey, Wrap, WrapKey,
};

use crate::world::World;

pub struct Loot {
    secrets: BTreeSet<[u8; 32]>,
    text_keys: BTreeSet<[u8; 32]>,
}

impl Loot {
    pub fn has_secret(&self, world: &World, epoch: EventId) -> bool {
        self.secrets.contains(&world.epochs[&epoch].1.secret.0.0)
    }

    pub fn has_text_key(&self, world: &World, epoch: EventId) -> bool {
        self.text_keys.contains(&world.epochs[&epoch].1.secret.text_key().0.0)
    }
}

pub fn attack<'a>(world: &World, pool: impl IntoIterator<Item = &'a SecretKey>) -> Loot {
    let mut wraps: BTreeMap<PublicKey, Vec<(Prefix, Wrap)>> = BTreeMap::new();
    let mut places = Vec::new();
    let mut oracle = BTreeSet::new();
    for (maker, epoch) in world.epochs.values() {
        places.push((epoch.header.salt, Prefix::TOP));
        oracle.insert(epoch.secret.0.0);
        for contents in epoch.pieces.iter().map(|(_, piece)| piece.contents().unwrap()) {
            for cohort in &contents.cohorts {
                places.push((contents.salt, cohort.prefix));
                oracle.insert(Dealer::new(maker, &contents.salt).cohort(cohort.prefix).0);
                let published = wraps.entry(contents.ephemeral).or_default();
                match &cohort.children {
                    Children::Members(all) => {
                        published.extend(all.iter().map(|one| (cohort.prefix, one.1)))
                    }
                    Children::Cohorts(all) => {
                        published.extend(all.iter().map(|one| (cohort.prefix, one.wrap)))
                    }
                }
            }
        }
    }

    let mut untried: Vec<_> = pool.into_iter().map(|key| (key.secret(), key.clone())).collect();
    let mut secrets = BTreeSet::new();
    while let Some((secret, key)) = untried.pop() {
        let mut guesses: Vec<_> =
            places.iter().map(|(salt, at)| Dealer::new(&key, salt).cohort(*at)).collect();
        for (ephemeral, published) in &wraps {
            for way in [WrapKey::fresh(&secret, ephemeral), WrapKey::from(&key, ephemeral).unwrap()]
            {
                guesses.extend(published.iter().map(|(at, wrap)| way.unwrap(*at, wrap)));
            }
        }
        let community = world.authority.community();
        let delivered =
            world.deliveries.iter().flat_map(|bytes| keys::open_delivery(community, &key, bytes));
        guesses.extend(delivered.flatten().map(|(_, secret)| secret.0));
        for found in guesses {
            if oracle.contains(&found.0) && secrets.insert(found.0) {
                untried.push((found.clone(), SecretKey::from_seed(&found)));
            }
        }
    }
    Loot { text_keys: follow_every_link(world, &secrets), secrets }
}

fn follow_every_link(world: &World, secrets: &BTreeSet<[u8; 32]>) -> BTreeSet<[u8; 32]> {
    let epochs = || world.epochs.values().map(|(_, epoch)| epoch);
    let oracle: BTreeSet<_> = epochs().map(|epoch| epoch.secret.text_key().0.0).collect();
    let mut untried: Vec<TextKey> =
        secrets.iter().map(|secret| EpochSecret(Secret(*secret)).text_key()).collect();
    let mut found = BTreeSet::new();
    while let Some(key) = untried.pop() {
        if oracle.contains(&key.0.0) && found.insert(key.0.0) {
            untried.extend(
                epochs().flat_map(|epoch| &epoch.header.links).map(|link| key.follow(link)),
            );
        }
    }
    found
}
