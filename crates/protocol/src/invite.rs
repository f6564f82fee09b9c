//! How to find a community, and the right to ask to join it. Neither holds an epoch key.

use std::fmt;
use std::str::FromStr;

use base64_simd::URL_SAFE_NO_PAD;

use crate::codec::{Codec, DecodeError, Reader};
use crate::codec_struct;
use crate::control::Action;
use crate::crypto::{self, Secret, SecretKey};
use crate::ids::{CommunityId, EventId, InviteId, MemberKey, PublicKey};
use crate::limits::MAX_RELAYS;
use crate::wire::ControlKey;

const ADDRESS_PREFIX: &str = "folkmoot:community/";
const INVITE_PREFIX: &str = "folkmoot:invite/";
/// Programs from before attestations know only the earlier checksum, so no link that we write lets one in.
const CHECKSUM: &str = "folkmoot/1/link-2";
const EARLIER_CHECKSUM: &str = "folkmoot/1/link";

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("this is not the right kind of link: it should start with {0}")]
    WrongPrefix(&'static str),
    #[error("the link is damaged or cut short; copy all of it again")]
    Damaged,
    #[error(
        "the link has been altered and does not match its community; ask a moderator for another"
    )]
    Forged,
    #[error("a community needs 1 to {MAX_RELAYS} relays")]
    RelayCount,
    #[error("{0:?} is not a relay's address: it should start with wss:// or ws://")]
    BadRelay(String),
    #[error("the relay {0} is listed twice")]
    RepeatedRelay(String),
}

/// Checks a list of relays. One relay listed twice would count twice in every quorum.
pub fn check_relays(relays: &[String]) -> Result<(), LinkError> {
    if !(1..=MAX_RELAYS).contains(&relays.len()) {
        return Err(LinkError::RelayCount);
    }
    let mut seen = Vec::new();
    for url in relays {
        let rest =
            url.strip_prefix("wss://").or_else(|| url.strip_prefix("ws://")).unwrap_or_default();
        let rest = rest.trim_end_matches('/').to_ascii_lowercase();
        if rest.is_empty() || rest.len() > 200 || !rest.bytes().all(|byte| byte.is_ascii_graphic())
        {
            return Err(LinkError::BadRelay(url.clone()));
        }
        if seen.contains(&rest) {
            return Err(LinkError::RepeatedRelay(url.clone()));
        }
        seen.push(rest);
    }
    Ok(())
}

/// A relay's address as a person types it, with or without `wss://`.
pub fn relay_url(text: &str) -> Result<String, LinkError> {
    let text = text.trim();
    let url = if text.contains("://") { text.into() } else { format!("wss://{text}") };
    check_relays(std::slice::from_ref(&url)).map(|()| url)
}

/// With this and an identity key, a member can get back everything else.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Address {
    pub community: CommunityId,
    pub control: ControlKey,
    pub owner: MemberKey,
    /// Senior staff, whose envelopes a newcomer asks for if the control address is flooded.
    pub staff: Vec<MemberKey>,
    /// In a link, only places to look for the log. The relays that count are those that the owner lists there.
    pub relays: Vec<String>,
    /// The newest rotation that the link's maker held, if there was one. Relays that lack it are showing an old log.
    pub epoch: Option<EventId>,
}

codec_struct!(Address { community, control, owner, staff, relays, epoch });

impl Codec for ControlKey {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(Self)
    }
}

impl Address {
    /// Whether the owner and the control key are those that the community's genesis names. Links are not signed, so
    /// nothing else vouches for them.
    pub fn matches_genesis(&self, signer: MemberKey, action: &Action) -> bool {
        signer == self.owner
            && matches!(action, Action::Genesis { salt, .. } if *salt == self.control.salt())
    }

    /// The member key that `identity` has here.
    pub fn member_key(&self, identity: &SecretKey) -> SecretKey {
        let as_owner = identity.owner_key(&self.control.salt());
        if as_owner.public() == self.owner { as_owner } else { identity.member_key(self.community) }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Invite {
    pub address: Address,
    pub secret: [u8; 16],
    /// The community's name, as whoever made the link gave it.
    pub name: String,
}

codec_struct!(Invite { address, secret, name });

impl Invite {
    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(&Secret(crypto::hash("folkmoot/1/invite-key", &[&self.secret])))
    }

    pub fn id(&self) -> InviteId {
        InviteId::of(self.key().public())
    }
}

impl InviteId {
    pub fn of(key: PublicKey) -> Self {
        Self(crypto::hash("folkmoot/1/invite-id", &[&key.0]))
    }
}

fn checksum(label: &str, bytes: &[u8]) -> [u8; 4] {
    crypto::hash(label, &[bytes])
}

fn write_link(f: &mut fmt::Formatter<'_>, prefix: &str, mut bytes: Vec<u8>) -> fmt::Result {
    checksum(CHECKSUM, &bytes).encode(&mut bytes);
    write!(f, "{prefix}{}", URL_SAFE_NO_PAD.encode_to_string(bytes))
}

/// Reads the first link in `text`. It may have been copied with the words around it, and mail or a web page may have put
/// line breaks, quotation marks or invisible characters into it.
fn read_link<T: Codec>(text: &str, prefix: &'static str) -> Result<T, LinkError> {
    let is_base64 = |letter: &char| letter.is_ascii_alphanumeric() || matches!(letter, '-' | '_');
    let text: String =
        text.chars().filter(|letter| is_base64(letter) || prefix.contains(*letter)).collect();
    let (_, rest) = text.split_once(prefix).ok_or(LinkError::WrongPrefix(prefix))?;
    decode_link(rest.chars().take_while(is_base64).collect()).ok_or(LinkError::Damaged)
}

/// A link's own lengths say where it ends, so `encoded` may run on into other words.
fn decode_link<T: Codec>(mut encoded: String) -> Option<T> {
    // Base64 comes in groups of four, and this letter adds only zero bits.
    while !encoded.len().is_multiple_of(4) {
        encoded.push('A');
    }
    let bytes = URL_SAFE_NO_PAD.decode_to_vec(encoded).ok()?;
    let (link, sum): (T, [u8; 4]) = Reader::new(&bytes).read().ok()?;
    let bytes = link.to_bytes();
    [CHECKSUM, EARLIER_CHECKSUM].iter().any(|label| checksum(label, &bytes) == sum).then_some(link)
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_link(f, ADDRESS_PREFIX, self.to_bytes())
    }
}

impl fmt::Display for Invite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_link(f, INVITE_PREFIX, self.to_bytes())
    }
}

impl FromStr for Address {
    type Err = LinkError;

    fn from_str(link: &str) -> Result<Self, LinkError> {
        read_link::<Self>(link, ADDRESS_PREFIX)
            .and_then(|address| check_relays(&address.relays).map(|()| address))
    }
}

impl FromStr for Invite {
    type Err = LinkError;

    fn from_str(link: &str) -> Result<Self, LinkError> {
        read_link::<Self>(link, INVITE_PREFIX)
            .and_then(|invite| check_relays(&invite.address.relays).map(|()| invite))
    }
}
