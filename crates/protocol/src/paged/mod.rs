//! The fold and the keyring as immutable pages, each read when it is first needed and written only if it is new.
//!
//! A page is named by a hash of its bytes, which hold the names of the pages below it. Those bytes depend only on which events
//! were restored, in which order and batches, and on which keys were known. So a page that is lost can be made again.

mod list;
mod map;
mod stored;

use std::sync::{Arc, OnceLock};

pub(crate) use list::List;
pub(crate) use map::Map;
pub(crate) use stored::{Stored, stored, stored_by_codec};

use crate::authority::Authority;
use crate::codec::{Codec, DecodeError, Reader};
use crate::crypto::Secret;
use crate::ids::CommunityId;
use crate::keys::Keyring;

/// Pages are of use only to a program with the version that wrote them.
pub const VERSION: &str = env!("SOURCE_HASH");

pub type PageName = [u8; 16];

/// Where saved pages are read from.
pub trait Pages: Send + Sync + std::fmt::Debug {
    /// The very bytes that were saved under this name. No question to a fold can fail, so this must make a lost page again, or unwind.
    fn read(&self, name: PageName) -> Vec<u8>;
}

pub type Disk = Arc<dyn Pages>;

/// A page to be stored. It may hold secrets.
#[derive(Clone, PartialEq, Eq)]
pub struct Page {
    pub name: PageName,
    pub bytes: Vec<u8>,
    /// The pages that it names, each as often as it does.
    pub children: Vec<PageName>,
}

impl std::fmt::Debug for Page {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Page({})", hex::encode(self.name))
    }
}

/// What a start would otherwise work out from every stored event and key.
#[derive(Debug, Clone)]
pub struct Folded {
    pub log: Authority,
    /// Only its epochs and their surveys are saved.
    pub keyring: Keyring,
}

stored!(Folded { log, keyring });

impl Folded {
    pub fn new(community: CommunityId) -> Self {
        Self { log: Authority::new(community), keyring: Keyring::default() }
    }

    /// Takes the bytes of a root, and reads no other page.
    pub fn open(root: &[u8], disk: &Disk) -> Result<Self, DecodeError> {
        let mut folded = decode::<Self>(root, disk)?;
        folded.log.note_opened();
        Ok(folded)
    }

    /// The name of the root, and the pages that have changed since it was opened, children first. Without `key`, names tell nothing.
    pub fn save(&self, key: &Secret) -> (PageName, Vec<Page>) {
        let mut pages = Vec::new();
        (self.save_to(key, &mut |page| pages.push(page)), pages)
    }

    /// The same, handing over each page as it is made.
    pub fn save_to(&self, key: &Secret, put: &mut dyn FnMut(Page)) -> PageName {
        assert!(!self.log.is_provisional(), "pages would pass a checkpoint off as verified");
        // That settles whether each scope is sendable, which every start asks.
        self.log.fingerprint();
        Output { key, bytes: Vec::new(), children: Vec::new(), put }.page(self)
    }
}

/// The page that is being written, and where it goes when it is done.
pub(crate) struct Output<'a> {
    key: &'a Secret,
    pub bytes: Vec<u8>,
    children: Vec<PageName>,
    put: &'a mut dyn FnMut(Page),
}

impl Output<'_> {
    fn page(&mut self, value: &impl Stored) -> PageName {
        let (bytes, children) =
            (std::mem::take(&mut self.bytes), std::mem::take(&mut self.children));
        value.store(self);
        let bytes = std::mem::replace(&mut self.bytes, bytes);
        let children = std::mem::replace(&mut self.children, children);
        let name = self.key.tag("folkmoot/1/page", &[&bytes]);
        (self.put)(Page { name, bytes, children });
        name
    }
}

/// The rest of the page that is being read.
pub(crate) struct Input<'a> {
    pub bytes: Reader<'a>,
    disk: &'a Disk,
}

impl Input<'_> {
    pub fn load<T: Stored>(&mut self) -> Result<T, DecodeError> {
        T::load(self)
    }
}

fn decode<T: Stored>(bytes: &[u8], disk: &Disk) -> Result<T, DecodeError> {
    let mut input = Input { bytes: Reader::new(bytes), disk };
    let value = input.load()?;
    input.bytes.finish().map(|()| value)
}

/// A value with a page of its own.
#[derive(Debug, Clone)]
pub(crate) struct Lazy<T> {
    /// Nothing if it has changed since it was read, or is new.
    saved: Option<(PageName, Disk)>,
    value: OnceLock<T>,
}

impl<T> From<T> for Lazy<T> {
    fn from(value: T) -> Self {
        Self { saved: None, value: value.into() }
    }
}

impl<T: Stored> Lazy<T> {
    #[inline]
    pub fn get(&self) -> &T {
        self.value.get_or_init(|| {
            let (name, disk) = self.saved.as_ref().expect("a value is saved or at hand");
            decode(&disk.read(*name), disk).expect("a page is as this version wrote it")
        })
    }

    pub fn edit(&mut self) -> &mut T {
        self.get();
        self.saved = None;
        self.value.get_mut().expect("it has just been read")
    }

    /// Whether the two are known to be equal without reading them.
    pub fn is_saved_as(&self, other: &Self) -> bool {
        self.saved.as_ref().zip(other.saved.as_ref()).is_some_and(|(a, b)| a.0 == b.0)
    }
}

impl<T: Stored> Stored for Lazy<T> {
    fn store(&self, out: &mut Output<'_>) {
        let name = self.saved.as_ref().map_or_else(|| out.page(self.get()), |(name, _)| *name);
        name.encode(&mut out.bytes);
        out.children.push(name);
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        Ok(Self { saved: Some((input.bytes.read()?, input.disk.clone())), value: OnceLock::new() })
    }
}

/// Takes a page for changing, and leaves it as it was for those who share it.
fn edit<T: Stored + Clone>(shared: &mut Arc<Lazy<T>>) -> &mut T {
    // Before it is copied, or each of them would read it.
    shared.get();
    Arc::make_mut(shared).edit()
}
