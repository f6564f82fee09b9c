//! What a hostile voucher offers.

use folkmoot_protocol::checkpoint::Checkpoint;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::limits::ACCOUNT_TAG_BYTES;

/// The same checkpoint, but with an invented account in the place of each of these. A member then seems a stranger, and so does
/// one who is banned. Nothing if it has none of them.
pub fn forged(checkpoint: &Checkpoint, hidden: &[MemberKey]) -> Option<Checkpoint> {
    let (base, mut bytes) = (checkpoint.base().id(), checkpoint.to_bytes());
    for key in hidden {
        let tag: [u8; ACCOUNT_TAG_BYTES] =
            crypto::hash("folkmoot/1/checkpoint-account", &[&base.0, &key.0]);
        if let Some(at) = bytes.windows(tag.len()).rposition(|window| window == tag) {
            bytes[at + tag.len() - 1] ^= 1;
        }
    }
    Checkpoint::from_bytes(&bytes).ok().filter(|forged| forged != checkpoint)
}
