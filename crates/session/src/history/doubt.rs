//! The one verdict on whether an answer is whole. `partial` and exit code 4 mean that it has a doubt.

use std::{fmt, mem};

use folkmoot_client::{Cause, Gap, Gaps};
use folkmoot_protocol::ids::MemberKey;

/// A reason why a saved message may be missing from an answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    Offline,
    TimedOut,
    /// See [`Cause::NoKey`].
    NoKey,
    /// See [`Cause::UnknownAddress`].
    UnknownAddress,
    /// See [`Cause::Buried`].
    Buried,
    /// This many relays did not answer, and all that saved some message could be among them.
    Unanswered(usize),
    /// Some posts are [`crate::timeline::Post::unchecked`].
    Unchecked,
    /// See [`Cause::Lost`]. Asking again does not help.
    Lost,
    /// See [`Cause::Missing`].
    Missing(MemberKey),
    /// See [`Cause::Uncarried`].
    Uncarried,
    /// See [`Cause::Unverified`].
    Unverified,
}

impl Doubt {
    /// All the doubts of an answer, each once. It may lack posts in the gaps `of_posts`, and edits or deletions in those
    /// `of_edits`. `stopped` says why it did not fetch all that it needed.
    pub fn all(stopped: Option<Self>, of_posts: &Gaps, of_edits: &Gaps) -> Vec<Self> {
        // What an earlier fetch met says nothing of why this one was not made.
        let in_posts = of_posts.iter().filter_map(Self::of);
        let in_posts = in_posts.filter(|doubt| stopped.is_none() || doubt.is_lasting());
        let in_edits = of_edits.iter().filter(|gap| gap.is_firm()).filter_map(|gap| {
            let lasting = Self::of(gap).filter(Self::is_lasting);
            lasting.or(stopped.is_none().then_some(Self::Unchecked))
        });
        let mut doubts = Vec::from_iter(stopped);
        for doubt in in_posts.chain(in_edits) {
            let is_alike =
                |other: &&mut Self| mem::discriminant(*other) == mem::discriminant(&doubt);
            match (doubts.iter_mut().find(is_alike), doubt) {
                (Some(Self::Unanswered(most)), Self::Unanswered(count)) => *most = count.max(*most),
                (Some(_), _) => {}
                (None, _) => doubts.push(doubt),
            }
        }
        doubts
    }

    /// Whether it stays however well the listed relays answer.
    fn is_lasting(&self) -> bool {
        matches!(self, Self::Lost | Self::Missing(_) | Self::Uncarried | Self::Unverified)
    }

    /// What a gap means for a read that has gone through it.
    fn of(gap: &Gap) -> Option<Self> {
        Some(match &gap.cause {
            _ if !gap.is_firm() => return None,
            Cause::Unfetched | Cause::Expired | Cause::Replaced { .. } | Cause::Accepted => {
                return None;
            }
            Cause::Missing { signer } => Self::Missing(*signer),
            Cause::Skipped => Self::TimedOut,
            Cause::Unread { relays, .. } => Self::Unanswered(relays.len()),
            Cause::NoKey => Self::NoKey,
            Cause::UnknownAddress => Self::UnknownAddress,
            Cause::Unverified => Self::Unverified,
            Cause::Buried => Self::Buried,
            Cause::Lost { .. } => Self::Lost,
            Cause::Uncarried { .. } => Self::Uncarried,
        })
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Offline => {
                write!(f, "no relay is in reach, so these are only the messages on this device")
            }
            Self::TimedOut => {
                write!(f, "the relays did not finish answering, so messages may be missing")
            }
            Self::NoKey => {
                write!(
                    f,
                    "a key that you are entitled to has not arrived, so messages may be missing"
                )
            }
            Self::UnknownAddress => {
                write!(
                    f,
                    "a key from that time was withdrawn and you do not have it, so messages may be missing"
                )
            }
            Self::Buried => {
                write!(f, "a relay holds too much junk to read through, so messages may be missing")
            }
            Self::Unchecked => {
                write!(
                    f,
                    "these messages may have been edited or deleted: too few relays answered in time, or a later key is missing"
                )
            }
            Self::Lost => {
                write!(
                    f,
                    "the community lost most of its relays or their data, or gave them up, and any earlier messages that only those held are gone"
                )
            }
            Self::Missing(signer) => {
                write!(
                    f,
                    "the relays no longer have some messages that {signer}, one of the staff, saw there"
                )
            }
            Self::Uncarried => {
                write!(
                    f,
                    "the community has changed relays or they have lost data, so earlier messages may be missing until each of you has been online with a device from before that"
                )
            }
            Self::Unverified => {
                write!(
                    f,
                    "earlier messages are missing until this device has checked the community's whole history, which `moot verify` does now"
                )
            }
            Self::Unanswered(count) => {
                let relays = if *count == 1 { "relay" } else { "relays" };
                write!(f, "{count} {relays} did not answer; anything held only there is missing")
            }
        }
    }
}
