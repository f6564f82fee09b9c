//! Links to messages. One holds no key and no text, so it is of use only to those who can read the channel.

use std::fmt;
use std::str::FromStr;

use folkmoot_protocol::ids::{ChannelId, CommunityId};

use crate::Error;
use crate::timeline::Cursor;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MessageLink {
    pub community: CommunityId,
    pub channel: ChannelId,
    pub post: Cursor,
}

impl MessageLink {
    const PREFIX: &str = "folkmoot:message/";

    /// Whether `text` is meant as one. The address of a web app and a `#` may come first.
    pub fn is_meant(text: &str) -> bool {
        Self::fields(text).is_some()
    }

    fn fields(text: &str) -> Option<&str> {
        text.trim().rsplit('#').next()?.strip_prefix(Self::PREFIX)
    }
}

impl fmt::Display for MessageLink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { community, channel, post: Cursor { at_ms, id } } = self;
        write!(f, "{}{community}/{channel}/{at_ms}/{id}", Self::PREFIX)
    }
}

impl FromStr for MessageLink {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let read = || {
            let parts = Vec::from_iter(Self::fields(text)?.split('/'));
            let [community, channel, at_ms, id] = parts[..] else { return None };
            let post = Cursor { at_ms: at_ms.parse().ok()?, id: id.parse().ok()? };
            Some(Self { community: community.parse().ok()?, channel: channel.parse().ok()?, post })
        };
        read().ok_or_else(|| Error::invalid("that is not the whole of a link to a message"))
    }
}
