//! A keyring that is saved and opened again at random points, against what its secrets lead to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Draft, Unverified};
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::keys::{EpochSecret, Header, Keyring};
use folkmoot_protocol::paged::Folded;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::memory_disk::{KEY, MemoryDisk};
use crate::world::{COMMUNITY, World};

#[test]
fn a_saved_keyring_has_all_that_its_secrets_lead_to_whatever_came_first() {
    for seed in 0..60 {
        let World { mut rng, owner, mut authority, .. } = World::new(seed);
        let (community, maker) = (authority.community(), owner.public());
        // Each epoch with its secret, and with those that its sound links name. They need not be in its past.
        let mut epochs = Vec::<(EventId, EpochSecret, Vec<EventId>)>::new();
        for _ in 0..80 {
            let secret = EpochSecret(Secret::random(&mut rng));
            let (text, recent) = (secret.text_key(), &epochs[epochs.len().saturating_sub(6)..]);
            let (mut links, mut sound) = (Vec::new(), Vec::new());
            for (id, earlier, _) in recent.choose_multiple(&mut rng, 2) {
                let is_sound = rng.random_bool(0.6);
                links.push(text.link_to(*id, &if is_sound { earlier } else { &secret }.text_key()));
                sound.extend(is_sound.then_some(*id));
            }
            let (commitment, proof) =
                (text.commitment(&maker, COMMUNITY), secret.proof(&maker, COMMUNITY));
            let keys = Header { commitment, proof, links, ..Header::default() }.to_bytes().into();
            let parent = recent.choose(&mut rng).filter(|_| rng.random());
            let parents = vec![parent.map_or(community.genesis(), |epoch| epoch.0)];
            let action = Action::Rotate { scope: COMMUNITY, keys };
            let draft = Draft { community: Some(community), under: None, parents, at: 0, action };
            let event = Unverified::new(maker, draft, [0; 64]).unwrap().checked_before();
            epochs.push((event.id(), secret, sound));
            authority.insert(event.into()).unwrap();
        }
        let links = BTreeMap::from_iter(epochs.iter().map(|(id, _, sound)| (*id, sound)));
        let mut events = Vec::from_iter(authority.events().cloned());
        events.chunks_mut(20).for_each(|some| some.shuffle(&mut rng));

        let (disk, mut paged) = (Arc::<MemoryDisk>::default(), Folded::new(community));
        let (mut opened, mut records) = (BTreeSet::new(), Vec::new());
        for batch in events.chunks(5) {
            paged.log.restore_all(batch.iter().cloned());
            let (id, secret, _) = epochs.choose(&mut rng).unwrap();
            let mut opener = Keyring::default();
            opener.accept(&authority, *id, secret).unwrap();
            let new = opener.take_records();
            (_, _) = (opened.insert(*id), records.extend(new.clone()));
            paged.keyring = paged.keyring.resume(new, &paged.log);
            let afresh = Keyring::restore(records.clone(), &paged.log);
            let survey = |it: &Keyring| {
                (it.spans(&paged.log, COMMUNITY), it.unlinked(&paged.log, COMMUNITY))
            };
            assert_eq!(survey(&paged.keyring), survey(&afresh));
            paged.keyring.survey(&paged.log, &[]);
            paged = disk.reopen(&paged);

            let (mut known, mut unvisited) =
                (opened.clone(), Vec::from_iter(opened.iter().copied()));
            while let Some(epoch) = unvisited.pop() {
                let placed = links[&epoch]
                    .iter()
                    .filter(|&&to| [epoch, to].iter().all(|&it| paged.log.is_placed(it)));
                unvisited.extend(placed.filter(|&&to| known.insert(to)));
            }
            assert_eq!(paged.keyring.known_epochs(), known.len());
            for (id, secret, _) in &epochs {
                let text_key = known.contains(id).then(|| secret.text_key());
                assert_eq!(paged.keyring.text_key(*id), text_key.as_ref());
                assert_eq!(paged.keyring.secret(*id), opened.contains(id).then_some(secret));
                assert_eq!(paged.keyring.epoch_starting_with(&id.0[..6]), known.get(id).copied());
            }
        }
        let mut at_once =
            Folded { keyring: Keyring::restore(records, &paged.log), log: paged.log.clone() };
        at_once.keyring.survey(&paged.log, &[]);
        assert_eq!(at_once.save(&KEY).0, paged.save(&KEY).0, "a lost page could not be made again");
    }
}
