//! The alternative to cohorts: wrap the epoch's secret to every member, in every rotation.
//!
//! It is given its best form: one ephemeral key, 512 routes, and a four-byte hint in place of each member's key.

use std::collections::BTreeMap;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{MemberKey, PublicKey};
use folkmoot_protocol::keys::{Piece, Position, Prefix, Wrap, WrapKey};

use crate::world::{COMMUNITY, World};
use crate::{Figures, kilobytes, timed};

type Shard = (PublicKey, Vec<([u8; 4], Wrap)>);

fn place(member: &MemberKey, members: usize) -> (Prefix, [u8; 4]) {
    let depth = if members > 200_000 { 12 } else { 9 };
    (Position::of(member).prefix(depth), *member.0.first_chunk().unwrap())
}

pub fn run(world: &mut World, sample: &[SecretKey]) {
    let (secret, ephemeral) = (Secret::random(&mut world.rng), SecretKey::random(&mut world.rng));
    let members = world.authority.member_count(COMMUNITY);
    let (time, pieces) = timed(|| {
        let mut shards: BTreeMap<Prefix, Shard> = BTreeMap::new();
        for member in world.authority.members(COMMUNITY) {
            let (route, hint) = place(&member, members);
            let wrap = WrapKey::to(&member, &ephemeral).unwrap().wrap(route, &secret);
            shards.entry(route).or_insert((ephemeral.public(), Vec::new())).1.push((hint, wrap));
        }
        let pieces =
            shards.into_iter().map(|(route, shard)| (route, Piece::new(&shard.to_bytes())));
        pieces.collect::<BTreeMap<_, _>>()
    });
    let [mut received, mut open_us] = Default::default();
    for member in sample {
        let (route, hint) = place(&member.public(), members);
        let (time, opened) = timed(|| {
            let (ephemeral, wraps) = Shard::from_bytes(pieces[&route].bytes()).unwrap();
            let key = WrapKey::from(member, &ephemeral).unwrap();
            wraps.iter().any(|(at, wrap)| *at == hint && key.unwrap(route, wrap) == secret)
        });
        assert!(opened);
        Figures::add(&mut received, kilobytes([&pieces[&route]].into_iter()));
        Figures::add(&mut open_us, time.as_secs_f64() * 1e6);
    }
    let (kb, count) = (kilobytes(pieces.values()), pieces.len());
    println!("flat wrapping, any rotation");
    println!("  rotator: {time:.0?}, {members} wraps, {kb:.0} KB, {count} pieces");
    println!("  member:  {received} KB pushed, {open_us} µs to open");
}
