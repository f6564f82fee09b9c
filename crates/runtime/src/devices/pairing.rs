//! Hands the account to a new device.
//!
//! The code is a hash of the old device's throwaway key, so nobody can stand between the two. Whoever overhears it can put
//! their own key in place of the new device's, but cannot learn which digits that key would have to give.

use std::fmt;
use std::str::FromStr;

use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::PublicKey;
use folkmoot_protocol::invite::relay_url;
use futures_util::FutureExt;
use futures_util::future::select_ok;

use super::{Shelf, ShelfError};
use crate::Home;
use crate::driver::WebSockets;
use crate::host::{Instant, sleep};
use crate::limits::{PAIRING_LIFE, PAIRING_POLL, PAIRING_TRIES, RECEIPT_PATIENCE};

/// Crockford's base 32, which leaves out the letters that look like digits.
const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const CODE_LETTERS: usize = 16;

/// The slots: each device's throwaway key, the account, and the new device's word that it has stored that.
const OFFER: &str = "offer";
const REQUEST: &str = "request";
const GRANT: &str = "grant";
const RECEIPT: &str = "receipt";

#[derive(Debug, thiserror::Error)]
pub enum PairingError {
    #[error("devices find each other on a community's relays, so join or start a community first")]
    NoRelays,
    #[error("the relay {0} {1}")]
    Relay(String, ShelfError),
    #[error("a code is {CODE_LETTERS} letters and digits, then @ and a relay's address")]
    Malformed,
    #[error("no device is offering that code. Check each letter, or make a new code")]
    Unknown,
    #[error("that code has been used or withdrawn, or has run out. Make a new one")]
    Spent,
    #[error("no device has entered the code yet")]
    NoRequest,
    #[error("those are not the digits of the device that entered the code")]
    WrongDigits,
    #[error(
        "the account was sent, but the new device has not said that it has it. If it shows none, start again"
    )]
    NoReceipt,
}

type Result<T> = std::result::Result<T, PairingError>;

#[derive(Debug, Clone, PartialEq, Eq)]
struct Code {
    letters: [u8; CODE_LETTERS],
    relay: String,
}

/// The way to a code's shelf.
#[derive(Clone)]
struct Meeting {
    sockets: WebSockets,
    code: Code,
    correction_ms: i64,
}

impl Meeting {
    async fn shelf(&self) -> Result<Shelf> {
        let Self { sockets, code, correction_ms } = self;
        let secret = Secret(crypto::hash("folkmoot/1/pairing-shelf", &[&code.letters]));
        Shelf::open(sockets, &code.relay, &secret, *correction_ms)
            .await
            .map_err(|error| self.blame(error))
    }

    fn blame(&self, error: ShelfError) -> PairingError {
        PairingError::Relay(self.code.relay.clone(), error)
    }

    /// The text in a slot, once there is one. Nothing if none has come by `ends`.
    async fn wait_for(&self, slot: &str, ends: Instant) -> Option<String> {
        let mut open: Option<Shelf> = None;
        while Instant::now() < ends {
            let read = match open.take() {
                Some(mut shelf) => shelf.read().await.map(|()| shelf).map_err(|it| self.blame(it)),
                None => self.shelf().await,
            };
            open = read.inspect_err(|error| tracing::debug!(%error, "still waiting")).ok();
            if let Some(text) = open.as_ref().and_then(|shelf| shelf.get(slot)) {
                return Some(text);
            }
            sleep(PAIRING_POLL).await;
        }
        None
    }
}

impl Code {
    fn new(key: PublicKey, relay: &str) -> Self {
        let hash: [u8; CODE_LETTERS] = crypto::hash("folkmoot/1/pairing-code", &[&key.0]);
        let letters = hash.map(|byte| ALPHABET[usize::from(byte) % ALPHABET.len()]);
        Self { letters, relay: relay.into() }
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = Vec::from_iter(self.letters.chunks(4).map(String::from_utf8_lossy));
        let relay = self.relay.strip_prefix("wss://").unwrap_or(&self.relay);
        // A proxy may tell `/relay/` from `/relay`.
        let relay = relay
            .strip_suffix('/')
            .filter(|rest| !rest.trim_start_matches("ws://").contains('/'))
            .unwrap_or(relay);
        write!(f, "{}@{relay}", groups.join("-"))
    }
}

impl FromStr for Code {
    type Err = PairingError;

    /// Forgives what a person types: either case, any spaces and dashes, and a letter for the digit that it looks like.
    fn from_str(text: &str) -> Result<Self> {
        let (letters, relay) = text.split_once('@').ok_or(PairingError::Malformed)?;
        let letters = letters.bytes().filter(u8::is_ascii_alphanumeric).map(|letter| match letter
            .to_ascii_uppercase()
        {
            b'O' => b'0',
            b'I' | b'L' => b'1',
            letter => letter,
        });
        let letters = Vec::from_iter(letters).try_into().map_err(|_| PairingError::Malformed)?;
        Ok(Self { letters, relay: relay_url(relay).map_err(|_| PairingError::Malformed)? })
    }
}

/// What the two devices, and nobody else, can work out.
#[derive(Debug)]
struct Bond(Secret);

impl Bond {
    fn new(own: &SecretKey, other: PublicKey) -> Option<Self> {
        let (a, b) = (own.public().0.min(other.0), own.public().0.max(other.0));
        Some(Self(own.agree(&other).ok()?.derive("folkmoot/1/pairing", &[&a, &b])))
    }

    fn receipt(&self) -> String {
        base64_simd::STANDARD.encode_to_string(self.0.tag::<12>("folkmoot/1/pairing-receipt", &[]))
    }

    fn digits(&self) -> String {
        let number = u64::from_le_bytes(self.0.tag("folkmoot/1/pairing-digits", &[]));
        format!("{:06}", number % 1_000_000)
    }
}

/// The part of the device that has the account.
pub struct Offer {
    meeting: Meeting,
    key: SecretKey,
    ends: Instant,
    tries_left: u32,
    has_granted: bool,
}

impl Offer {
    /// The code names the first of `relays` to take it. `correction_ms` is as for [`Home::open_shelf`].
    pub async fn make(home: &Home, relays: &[String], correction_ms: i64) -> Result<Self> {
        if relays.is_empty() {
            return Err(PairingError::NoRelays);
        }
        let offer_at = async |relay: &String| {
            let key = SecretKey::random(&mut rand::rng());
            let code = Code::new(key.public(), relay);
            let meeting = Meeting { sockets: home.sockets(), code, correction_ms };
            let mut shelf = meeting.shelf().await?;
            shelf.put(OFFER, &key.public()).await.map_err(|error| meeting.blame(error))?;
            // One that only says that it has taken it would be the quickest every time.
            shelf = meeting.shelf().await?;
            shelf.get::<PublicKey>(OFFER).ok_or_else(|| meeting.blame(ShelfError::Dropped))?;
            Ok::<_, PairingError>((meeting, key))
        };
        let offers = Vec::from_iter(relays.iter().map(|relay| offer_at(relay).boxed()));
        let (meeting, key) = select_ok(offers).await?.0;
        let ends = Instant::now() + PAIRING_LIFE;
        Ok(Self { meeting, key, ends, tries_left: PAIRING_TRIES, has_granted: false })
    }

    pub fn code(&self) -> String {
        self.meeting.code.to_string()
    }

    /// Gives `account` to the device that shows these digits. It works once.
    pub async fn confirm(&mut self, digits: &str, account: &str) -> Result<Receipt> {
        if self.tries_left == 0 || Instant::now() >= self.ends {
            return Err(PairingError::Spent);
        }
        let mut shelf = self.meeting.shelf().await?;
        let other = shelf.get(REQUEST).ok_or(PairingError::NoRequest)?;
        self.tries_left -= 1;
        let digits = digits.replace(|each: char| !each.is_ascii_digit(), "");
        let bond = Bond::new(&self.key, other).filter(|bond| bond.digits() == digits);
        if bond.is_none() && self.tries_left == 0 {
            self.withdraw().await;
        }
        let bond = bond.ok_or(PairingError::WrongDigits)?;
        let sealed = bond.0.seal(account.as_bytes(), &[], &mut rand::rng());
        let sealed = base64_simd::STANDARD.encode_to_string(sealed);
        shelf.put(GRANT, &sealed).await.map_err(|error| self.meeting.blame(error))?;
        (self.tries_left, self.has_granted) = (0, true);
        Ok(Receipt { meeting: self.meeting.clone(), expected: bond.receipt() })
    }

    /// Grants nothing, so that no device takes the code or goes on waiting. If the relay is away, the code only runs out.
    pub async fn withdraw(&mut self) {
        self.tries_left = 0;
        if !self.has_granted
            && let Ok(mut shelf) = self.meeting.shelf().await
            && let Err(error) = shelf.put(GRANT, &"").await
        {
            tracing::debug!(%error, "cannot withdraw the code");
        }
    }
}

/// The new device's word that it has stored the account, which is yet to come.
#[derive(Debug)]
pub struct Receipt {
    meeting: Meeting,
    expected: String,
}

impl Receipt {
    pub async fn wait(self) -> Result<()> {
        let given = self.meeting.wait_for(RECEIPT, Instant::now() + RECEIPT_PATIENCE).await;
        (given == Some(self.expected)).then_some(()).ok_or(PairingError::NoReceipt)
    }
}

/// The part of the new device.
pub struct Request {
    meeting: Meeting,
    bond: Bond,
    ends: Instant,
}

impl Request {
    pub async fn make(code: &str) -> Result<Self> {
        let mut meeting =
            Meeting { sockets: WebSockets::default(), code: code.parse()?, correction_ms: 0 };
        let (shelf, code) = (meeting.shelf().await?, &meeting.code);
        let key = SecretKey::random(&mut rand::rng());
        let offered = shelf.get(OFFER).filter(|&other| Code::new(other, &code.relay) == *code);
        let bond = offered.and_then(|other| Bond::new(&key, other)).ok_or(PairingError::Unknown)?;
        if shelf.get::<String>(GRANT).is_some() {
            return Err(PairingError::Spent);
        }
        // This device has no community to set its clock by, and the relay has taken the offer's date.
        meeting.correction_ms = shelf.lead_ms(OFFER).unwrap_or(0);
        let mut shelf = meeting.shelf().await?;
        shelf.put(REQUEST, &key.public()).await.map_err(|error| meeting.blame(error))?;
        Ok(Self { meeting, bond, ends: Instant::now() + PAIRING_LIFE })
    }

    pub fn digits(&self) -> String {
        self.bond.digits()
    }

    /// Waits for what [`Offer::confirm`] is given.
    pub async fn granted(&self) -> Result<String> {
        let sealed = self.meeting.wait_for(GRANT, self.ends).await.ok_or(PairingError::Spent)?;
        let sealed = base64_simd::STANDARD.decode_to_vec(sealed).unwrap_or_default();
        let account = self.bond.0.open(&sealed, &[]).map_err(|_| PairingError::Spent)?;
        String::from_utf8(account).map_err(|_| PairingError::Spent)
    }

    /// Call it once the account is on the disk.
    pub async fn acknowledge(&self) -> Result<()> {
        let mut shelf = self.meeting.shelf().await?;
        shelf
            .put(RECEIPT, &self.bond.receipt())
            .await
            .map(drop)
            .map_err(|error| self.meeting.blame(error))
    }
}

impl fmt::Debug for Meeting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.code.relay.fmt(f)
    }
}

impl fmt::Debug for Offer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Offer").field(&self.meeting).finish()
    }
}

impl fmt::Debug for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Request").field(&self.meeting).finish()
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_relay::{Config, Relay};

    use super::*;
    use crate::Identity;

    async fn offer() -> (Offer, Relay, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
        let home =
            Home::create(folder.path().join("home"), "Ana", Identity::generate(), None).unwrap();
        (Offer::make(&home, &[relay.url()], 0).await.unwrap(), relay, folder)
    }

    #[tokio::test]
    async fn a_code_works_once_however_it_is_typed() {
        let (mut offer, _relay, _folder) = offer().await;
        assert!(matches!(offer.confirm("000000", "key").await, Err(PairingError::NoRequest)));
        let (letters, relay) =
            offer.code().split_once('@').map(|(a, b)| (a.to_owned(), b.to_owned())).unwrap();
        let typed = letters.to_lowercase().replace('-', " ").replace('0', "o").replace('1', "l");
        let request = Request::make(&format!(" {typed} @ {relay}/\n")).await.unwrap();
        let receipt = offer.confirm(&request.digits(), "key").await.unwrap();
        assert_eq!(request.granted().await.unwrap(), "key");
        request.acknowledge().await.unwrap();
        receipt.wait().await.unwrap();

        assert!(matches!(Request::make(&offer.code()).await, Err(PairingError::Spent)));
        assert!(matches!(offer.confirm(&request.digits(), "key").await, Err(PairingError::Spent)));
    }

    #[test]
    fn link_code_drops_the_last_slash() {
        for relay in ["wss://a.example/relay/", "ws://a.example/relay/", "wss://a.example/relay"] {
            let code = Code::new(SecretKey::random(&mut rand::rng()).public(), relay);
            assert_eq!(code.to_string().parse::<Code>().unwrap(), code);
        }
    }

    #[tokio::test]
    async fn whoever_overhears_a_code_gets_nothing() {
        let (mut offer, _relay, _folder) = offer().await;
        let phone = Request::make(&offer.code()).await.unwrap();
        let thief = Request::make(&offer.code()).await.unwrap();
        for _ in 0..PAIRING_TRIES {
            let outcome = offer.confirm(&phone.digits(), "key").await;
            assert!(matches!(outcome, Err(PairingError::WrongDigits)));
        }
        assert!(matches!(offer.confirm(&thief.digits(), "key").await, Err(PairingError::Spent)));
        assert_eq!(offer.meeting.shelf().await.unwrap().get::<String>(GRANT).unwrap(), "");
        assert!(matches!(phone.granted().await, Err(PairingError::Spent)));
    }

    #[tokio::test]
    async fn a_withdrawn_code_is_refused_and_ends_the_wait_but_takes_no_grant_back() {
        for is_confirmed in [false, true] {
            let (mut offer, _relay, _folder) = offer().await;
            let phone = Request::make(&offer.code()).await.unwrap();
            if is_confirmed {
                offer.confirm(&phone.digits(), "key").await.unwrap();
            }
            offer.withdraw().await;
            assert!(matches!(Request::make(&offer.code()).await, Err(PairingError::Spent)));
            assert_eq!(phone.granted().await.ok().as_deref(), is_confirmed.then_some("key"));
        }
    }

    #[tokio::test]
    async fn nor_can_they_pass_for_the_old_device() {
        let (offer, _relay, _folder) = offer().await;
        let forged = SecretKey::random(&mut rand::rng()).public();
        offer.meeting.shelf().await.unwrap().put(OFFER, &forged).await.unwrap();
        assert!(matches!(Request::make(&offer.code()).await, Err(PairingError::Unknown)));
    }
}
