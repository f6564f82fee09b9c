//! Keys, ids and texts, each a function of the seed and a number.

use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::ChannelId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{ChannelNo, MemberNo, SendNo};

/// A text starts with its send's number in this many hex digits, so no text is shorter.
const NUMBER_DIGITS: usize = 7;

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

    /// Incompressible, as far as printable text can be.
    pub fn text(self, send: SendNo, bytes: u32) -> String {
        let mut filler = vec![0; (bytes as usize).saturating_sub(NUMBER_DIGITS)];
        blake3::Hasher::new_keyed(&self.bytes("text", send.into()))
            .finalize_xof()
            .fill(&mut filler);
        let mut text = format!("{send:0NUMBER_DIGITS$x}");
        text.extend(filler.iter().map(|byte| char::from(b'!' + byte % 94)));
        text
    }
}

/// `None` for a text that is not one of the plan's sends: one from the history, or an insider's.
pub fn send_number(text: &str) -> Option<SendNo> {
    SendNo::from_str_radix(text.get(..NUMBER_DIGITS)?, 16).ok()
}

pub fn member_name(member: MemberNo) -> String {
    format!("member-{member}")
}

pub fn channel_id(channel: ChannelNo) -> ChannelId {
    ChannelId(u128::from(channel).to_be_bytes())
}

pub fn channel_number(channel: ChannelId) -> Option<ChannelNo> {
    u128::from_be_bytes(channel.0).try_into().ok()
}
