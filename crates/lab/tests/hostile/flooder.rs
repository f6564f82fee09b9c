//! Someone who publishes junk on every relay, and ways to see what it costs.

use folkmoot_client::{Command, Event, Outcome};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::wire::{Envelope, KIND, Tag};
use rand::RngCore;

use crate::moot::*;

pub const TICKS_A_SECOND: usize = 50;

#[derive(Clone)]
pub struct Flooder {
    pub key: SecretKey,
    pub write_key: Option<SecretKey>,
    pub addresses: Vec<Tag>,
    pub bytes: usize,
}

impl Flooder {
    pub fn at(moot: &mut Moot, addresses: Vec<Tag>, write_key: Option<SecretKey>) -> Self {
        Self { key: SecretKey::random(&mut moot.rng), write_key, addresses, bytes: 2_000 }
    }

    /// One envelope at each address.
    pub fn strike_as_of(&self, moot: &mut Moot, date: u64) {
        for &address in &self.addresses {
            let mut noise = vec![0; self.bytes];
            moot.rng.fill_bytes(&mut noise);
            let junk =
                Envelope::under(self.write_key.as_ref(), &self.key, KIND, date, &[address], &noise);
            moot.publish(XAN, |_, _| junk);
        }
    }

    pub fn strike(&self, moot: &mut Moot) {
        self.strike_as_of(moot, moot.unix_s());
    }

    /// Strikes five times a second, and gives the bytes that `victim` downloads meanwhile.
    pub fn flood(&self, moot: &mut Moot, seconds: usize, victim: usize) -> usize {
        let before = moot.members[victim].received_bytes;
        for _ in 0..5 * seconds {
            self.strike(moot);
            (0..TICKS_A_SECOND / 5).for_each(|_| moot.tick());
        }
        moot.members[victim].received_bytes - before
    }
}

/// The bytes that a member downloads while nothing happens.
pub fn calm(moot: &mut Moot, seconds: usize, member: usize) -> usize {
    let before = moot.members[member].received_bytes;
    moot.wait(seconds as u64);
    moot.members[member].received_bytes - before
}

/// Has Yul read all of #general's history, and gives the bytes that it took.
pub fn read_history(moot: &mut Moot) -> usize {
    let (before, mut until) = (moot.members[YUL].received_bytes, None);
    for _ in 0..100 {
        let from = moot.members[YUL].events.len();
        moot.command(YUL, Command::History { channel: moot.general(), until, count: 50 });
        let ended = (0..90 * TICKS_A_SECOND).find_map(|_| {
            moot.tick();
            moot.members[YUL].events[from..].iter().find_map(|event| match event {
                Event::Finished { result: Ok(Outcome::History { next, .. }), .. } => Some(*next),
                _ => None,
            })
        });
        until = ended.expect("the page never ended");
        if until.is_none() {
            return moot.members[YUL].received_bytes - before;
        }
    }
    panic!("the channel never began")
}
