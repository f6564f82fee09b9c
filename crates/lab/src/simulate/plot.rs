//! What happens to a small community: calm while it is founded, then trouble, then calm again.

use std::ops::Range;

use folkmoot_check::{Planned, SECOND, Time};
use folkmoot_protocol::control::{Permissions, Rank};

use super::junk::Junk;
use super::scarcity::Scarcity;
use super::treachery::Treachery;
use crate::liar::Trick;
use crate::scenario::Checkpoints;

pub const FOUNDED: Time = -50 * SECOND;
pub const OWNER: usize = 0;
pub const ADMINS: Range<usize> = 1..3;
pub const MODERATORS: Range<usize> = 3..5;
/// Those after them join in the middle of the trouble, if at all.
pub const FIRST_MEMBERS: usize = 9;
pub const ACCOUNTS: usize = 11;
/// Channel 0 is the one that every community starts with.
pub const CHANNELS: u32 = 3;
pub const PRIVATE: u32 = 2;
/// Who is in the private channel at first.
pub const CIRCLE: [usize; 5] = [0, 1, 3, 5, 6];

/// After the heal: for a batch of removals to be rotated out, and for its rivals to be merged.
pub const RECOVERY: Time = 55 * SECOND;

#[derive(Debug, Clone)]
pub enum Deed {
    Start(Disk),
    Crash,
    /// Keeps a copy of the disk, for [`Disk::Old`].
    BackUp,
    Freeze,
    /// After a sleep, the monotonic clock may not have moved.
    Thaw {
        slept: bool,
    },
    SetClock {
        ahead_ms: i64,
    },
    Join,
    Leave,
    Follow(u32),
    Send(u32),
    FetchAll(u32),
    Invite,
    /// Admits so many accounts that never come online. Without them everyone would fit one cohort.
    AdmitCrowd(usize),
    SetQuorum(usize),
    NameChannel(u32),
    AddToChannel(Vec<usize>),
    KickFromChannel(usize),
    Grant(usize, Rank, Permissions),
    Demote(usize),
    TimeOut {
        account: usize,
        seconds: u64,
    },
    Ban(Vec<usize>),
    Kick(usize),
    Unban(usize),
    Approve(usize),
    Rotate {
        private: bool,
    },
    NameVouchers,
    Vouch,
    /// Offers a checkpoint that leaves these accounts out.
    Lie(Vec<usize>),
    /// Offers a true one, and goes before he has published all of it.
    OfferInPart,
    /// Cites the past of every base.
    Spoil,
    /// Attacks once, as the plot's insider.
    Strike,
    /// Has its state compared with the rules.
    Testify,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Old,
    Empty,
}

#[derive(Debug, Clone)]
pub enum Scene {
    Deed(usize, Deed),
    /// Each account reaches only the relays whose bits are set. If `silent`, the other connections hang instead of
    /// closing.
    Storm {
        reach: Vec<u16>,
        silent: bool,
    },
    Heal,
    RelayDown {
        relay: usize,
        wiped: bool,
    },
    RelayUp(usize),
    /// A stranger publishes it on every relay that is running.
    Junk(Junk),
}

#[derive(Debug, Clone)]
pub struct RelayPlot {
    pub feeds: bool,
    pub page: usize,
    pub tricks: Vec<(Trick, Range<Time>)>,
}

#[derive(Debug, Clone)]
pub struct Plot {
    pub relays: Vec<RelayPlot>,
    /// A minority, which may lie, crash and lose its disks.
    pub shaky: Vec<usize>,
    /// The least and the most time that a frame takes.
    pub delay: Range<Time>,
    /// What each relay adds to that, each way. Empty if all are equally near.
    pub distances: Vec<Time>,
    pub scarcity: Scarcity,
    pub scenes: Vec<(Time, Scene)>,
    pub messages: Vec<Planned>,
    pub treachery: Option<Treachery>,
    pub checkpoints: Checkpoints,
    /// When the trouble ends.
    pub healed: Time,
    pub duration: Time,
    pub end: Time,
    /// If `end` was put off for the last fetches of history or for verifying, when it would have been. All else is due by then.
    pub first_end: Option<Time>,
}

impl Plot {
    /// The community is founded, and nothing goes wrong.
    pub fn calm(relays: usize, healed: Time) -> Self {
        let mut plot = Self {
            relays: vec![RelayPlot { feeds: true, page: 500, tricks: Vec::new() }; relays],
            shaky: Vec::new(),
            delay: 200..1_000,
            distances: Vec::new(),
            scarcity: Scarcity::default(),
            scenes: Vec::new(),
            messages: Vec::new(),
            treachery: None,
            checkpoints: Checkpoints::Off,
            healed,
            duration: healed + RECOVERY + 5 * SECOND,
            end: healed + RECOVERY + 25 * SECOND,
            first_end: None,
        };
        plot.founding();
        plot
    }

    fn founding(&mut self) {
        let at = |seconds: usize| FOUNDED + seconds as Time * SECOND;
        self.deed(at(2), OWNER, Deed::Invite);
        (1..CHANNELS).for_each(|channel| self.deed(at(2), OWNER, Deed::NameChannel(channel)));
        for account in 1..FIRST_MEMBERS {
            self.deed(at(6 + account / 2), account, Deed::Start(Disk::Empty));
            self.deed(at(6 + account / 2), account, Deed::Join);
        }
        for (admin, moderator) in ADMINS.zip(MODERATORS) {
            self.deed(at(20), OWNER, Deed::Grant(admin, Rank::ADMIN, Permissions::ADMIN));
            self.deed(
                at(26),
                admin,
                Deed::Grant(moderator, Rank::MODERATOR, Permissions::MODERATOR),
            );
        }
        self.deed(at(30), OWNER, Deed::AddToChannel(CIRCLE.into()));
        (0..FIRST_MEMBERS).for_each(|account| self.follow(at(40), account));
        (0..ACCOUNTS).for_each(|account| self.deed(self.end, account, Deed::Testify));
    }

    pub fn deed(&mut self, at: Time, who: usize, deed: Deed) {
        self.scenes.push((at, Scene::Deed(who, deed)));
    }

    pub fn follow(&mut self, at: Time, account: usize) {
        channels_of(account).for_each(|channel| self.deed(at, account, Deed::Follow(channel)));
    }

    pub fn send(&mut self, at: Time, sender: usize, channel: u32, bytes: u32) {
        self.deed(at, sender, Deed::Send(self.messages.len() as u32));
        self.messages.push(Planned {
            at,
            sender: sender as u32,
            channel,
            bytes,
            side: 0,
            timed: true,
            on_return: false,
        });
    }
}

/// Those that an account follows and speaks in.
pub fn channels_of(account: usize) -> Range<u32> {
    0..if CIRCLE.contains(&account) { CHANNELS } else { PRIVATE }
}
