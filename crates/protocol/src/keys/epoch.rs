//! An epoch's secret, and what derives from it.

use super::wrap::xor;
use super::{Header, Link, Wrap};
use crate::codec::{Codec, DecodeError, Reader};
use crate::crypto::{Secret, SecretKey};
use crate::ids::{EventId, MemberKey, Scope};
use crate::wire::ControlKey;

/// What a rotation gives to its audience.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EpochSecret(pub Secret);

impl EpochSecret {
    /// The chat key of all public channels, from an epoch of the community.
    pub fn chat_key(&self) -> Secret {
        self.0.derive("folkmoot/1/chat", &[])
    }

    /// The chat key of a private channel, from an epoch of its own. Mixing in the community's means that a rotation
    /// of either locks out whoever it leaves out.
    pub fn private_chat_key(&self, community: &EpochSecret) -> Secret {
        self.0.derive("folkmoot/1/private-chat", &[&community.chat_key().0])
    }

    pub fn text_key(&self) -> TextKey {
        TextKey(self.0.derive("folkmoot/1/text", &[]))
    }

    /// Shows that this secret was made for a rotation of `scope` by `signer`. The commitment cannot show that, because
    /// anyone with the text key can compute one, and links give text keys to members who must not have the secret.
    pub fn proof(&self, signer: &MemberKey, scope: Scope) -> [u8; 16] {
        self.0.tag("folkmoot/1/proof", &[&signer.0, &scope.to_bytes()])
    }
}

impl Codec for EpochSecret {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(Self)
    }
}

/// The part of an epoch that later epochs pass on. It opens texts, the address secret and earlier text keys, and
/// no messages.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TextKey(pub Secret);

impl Codec for TextKey {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(Self)
    }
}

impl TextKey {
    /// Commits to this key, and so to the epoch secret that it is a hash of. It names the signer and the scope, so
    /// that a copy of a header under another signature leads to no text key.
    pub fn commitment(&self, signer: &MemberKey, scope: Scope) -> [u8; 32] {
        self.0.tag("folkmoot/1/commitment", &[&signer.0, &scope.to_bytes()])
    }

    pub fn wrap_address(&self, address: &Secret) -> Wrap {
        xor(&self.address_pad().0, &address.0)
    }

    /// The secret from which the addresses of channels derive in the epoch that `header` opens.
    pub fn address(&self, header: &Header) -> Secret {
        Secret(xor(&self.address_pad().0, &header.address))
    }

    pub fn link_to(&self, epoch: EventId, earlier: &TextKey) -> Link {
        Link { epoch, wrap: xor(&self.link_pad(epoch).0, &earlier.0.0) }
    }

    /// The key that `link` leads to. Check it against the commitment of the epoch that the link names.
    pub fn follow(&self, link: &Link) -> TextKey {
        TextKey(Secret(xor(&self.link_pad(link.epoch).0, &link.wrap)))
    }

    pub fn sealing_key(&self) -> Secret {
        self.0.derive("folkmoot/1/text-seal", &[])
    }

    /// Shows a relay that an envelope is from someone who holds this epoch.
    pub fn write_key(&self) -> SecretKey {
        SecretKey::from_seed(&self.0.derive("folkmoot/1/write", &[]))
    }

    /// Takes the control key's place for the traces of a private channel.
    pub fn trace_key(&self) -> ControlKey {
        ControlKey(self.0.derive("folkmoot/1/traces", &[]))
    }

    fn address_pad(&self) -> Secret {
        self.0.derive("folkmoot/1/address-pad", &[])
    }

    fn link_pad(&self, epoch: EventId) -> Secret {
        self.0.derive("folkmoot/1/link", &[&epoch.0])
    }
}
