//! All that has been saved, which every answer is held against.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::UNIX_EPOCH;

use crate::harness::Member;

/// Every post has this in it.
pub const WORD: &str = "kraken";
/// What each edit adds.
pub const EDIT: &str = " again";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    General,
    /// A private channel.
    Den,
    /// Bo's conversation with Ann.
    Direct,
    /// Where Bo is mentioned. He never opens it, so its mentions stay unread.
    Hall,
}

impl Place {
    pub const CHANNELS: [Self; 2] = [Self::General, Self::Den];
    pub const READ: [Self; 3] = [Self::General, Self::Den, Self::Direct];
    pub const ALL: [Self; 4] = [Self::General, Self::Den, Self::Direct, Self::Hall];
}

#[derive(Debug, Clone)]
pub struct Post {
    pub id: String,
    pub author: Member,
    pub place: Place,
    pub text: String,
    /// Its date is one of these Unix milliseconds.
    pub sent_ms: RangeInclusive<u64>,
    /// The number of its root.
    pub thread: Option<usize>,
    pub is_deleted: bool,
    pub is_purged: bool,
    pub is_pinned: bool,
    pub has_reaction: bool,
    link: Option<String>,
}

impl Post {
    /// Whether it is only there to bury others.
    pub fn is_filler(&self) -> bool {
        self.link.is_none()
    }

    pub fn link(&self) -> String {
        self.link.clone().expect("it is no filler")
    }

    pub fn first_text(&self) -> &str {
        self.text.trim_end_matches(EDIT)
    }

    pub fn is_shown(&self) -> bool {
        !self.is_deleted && !self.is_purged
    }
}

pub fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

pub struct Said {
    /// Oldest first.
    pub posts: Vec<Post>,
    pub is_locked_down: bool,
    /// When the last command was given.
    pub began_ms: u64,
    channels: BTreeMap<Place, String>,
    ann: String,
}

impl Said {
    pub fn new(ann: String) -> Self {
        Self {
            posts: Vec::new(),
            is_locked_down: false,
            began_ms: 0,
            channels: BTreeMap::new(),
            ann,
        }
    }

    /// How Bo's `read` names it.
    pub fn name(&self, place: Place) -> String {
        match place {
            Place::Direct => format!("--dm={}", self.ann),
            _ => format!("{place:?}").to_lowercase(),
        }
    }

    pub fn channel(&self, place: Place) -> String {
        self.channels[&place].clone()
    }

    pub fn add_filler(&mut self, author: &Member, place: Place, id: &str, text: String) {
        self.posts.push(Post {
            id: id.into(),
            author: author.clone(),
            place,
            text,
            sent_ms: self.began_ms..=now_ms(),
            thread: None,
            is_deleted: false,
            is_purged: false,
            is_pinned: false,
            has_reaction: false,
            link: None,
        });
    }

    pub fn add(&mut self, author: &Member, place: Place, id: &str, text: String) -> &mut Post {
        let link = author.field(["link", id, "--timeout=1"], "link");
        self.channels.insert(place, link.split('/').nth(2).unwrap().into());
        self.add_filler(author, place, id, text);
        let post = self.posts.last_mut().unwrap();
        post.link = Some(link);
        post
    }
}
