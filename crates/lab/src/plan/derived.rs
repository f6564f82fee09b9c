//! Keys, ids and names, each a function of the seed and a number.

use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::ChannelId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{ChannelNo, MemberNo};

#[derive(Debug, Clone, Copy)]
pub struct Seed(pub u64);

impl Seed {
    pub fn bytes(self, purpose: &str, number: u64) -> [u8; 32] {
        crypto::hash(purpose, &[&self.0.to_le_bytes(), &number.to_le_bytes()])
    }

    /// Each purpose has its own stream, so that a change to one kind of draw leaves the others as they were.
    pub fn rng(self, purpose: &str, number: u64) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(self.bytes(purpose, number))
    }

    pub fn identity(self, member: MemberNo) -> SecretKey {
        SecretKey::from_seed(&Secret(self.bytes("identity", member.into())))
    }
}

pub fn member_name(member: MemberNo) -> String {
    format!("member-{member}")
}

pub fn channel_id(channel: ChannelNo) -> ChannelId {
    ChannelId(u128::from(channel).to_be_bytes())
}
