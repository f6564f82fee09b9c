//! What a scenario intends, which every process knows in full from the seed.

use std::ops::Range;

use foldhash::HashMap;
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use folkmoot_protocol::invite::Address;

use crate::{Short, Time, short};

#[derive(Debug, Clone)]
pub struct Script {
    pub seed: u64,
    /// Relays are numbered by their place in it.
    pub address: Address,
    /// The true Unix time of [`Time`] 0.
    pub start_unix_ms: u64,
    /// When load and faults stop.
    pub duration: Time,
    /// When the final checks are made.
    pub end: Time,
    /// Everyone, newcomers and those banned before the start too. Accounts are numbered by their place here.
    pub accounts: Vec<Account>,
    pub channels: Vec<ChannelId>,
    /// The names of the network classes.
    pub classes: Vec<String>,
    /// Every honest message, in any order. Those from before time 0 are on all relays from the start.
    pub messages: Vec<Planned>,
    /// Empty for the whole run.
    pub latency_windows: Vec<Range<Time>>,
    pub overload: Option<Overload>,
    pub heals: Vec<Time>,
    pub send_quorum: Option<usize>,
    /// Those that at some time lie, are wiped or are destroyed, so that their acknowledgements promise nothing.
    pub unreliable_relays: Vec<usize>,
    /// Those whose every checkpoint is false.
    pub lying_vouchers: Vec<MemberKey>,
}

/// A time in which the relays cannot keep up, and from which the run should recover.
#[derive(Debug, Clone)]
pub struct Overload {
    pub during: Range<Time>,
    pub recovered_p99_ms: f64,
    /// What all the relays together can send, if that is limited.
    pub line_bytes_per_s: Option<f64>,
}

#[derive(Debug, Clone)]
pub struct Account {
    pub key: MemberKey,
    pub name: String,
    pub class: u8,
    /// Shares nothing with other clients. Figures are judged on these.
    pub independent: bool,
    /// Follows only announcements.
    pub passive: bool,
    /// Runs an altered client at some time, so nothing that it does is held against the system.
    pub insider: bool,
    /// The scenario may remove it, so its secrets are kept and its messages watched.
    pub removable: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct Planned {
    /// When send is due to be pressed. Latency counts from here, however late the press is.
    pub at: Time,
    pub sender: u32,
    pub channel: u32,
    pub bytes: u32,
    /// 0 without a partition, or else one more than the sender's side.
    pub side: u8,
    /// If false, it must be delivered but is left out of the latencies.
    pub timed: bool,
    /// Its sender presses send while opening the client, so it waits for the catch-up and is timed apart.
    pub on_return: bool,
}

/// A script, indexed.
#[derive(Debug)]
pub struct Stage {
    script: Script,
    /// For each channel, the numbers of its messages in order of time.
    timelines: Vec<Vec<u32>>,
    /// For each message, its place in its timeline.
    positions: Vec<u32>,
    quiet: Vec<bool>,
    accounts: HashMap<Short, u32>,
    channels: HashMap<ChannelId, u32>,
}

impl Stage {
    pub fn new(script: Script) -> Self {
        let mut timelines = vec![Vec::new(); script.channels.len()];
        for (number, planned) in (0..).zip(&script.messages) {
            timelines[planned.channel as usize].push(number);
        }
        let mut positions = vec![0; script.messages.len()];
        for timeline in &mut timelines {
            timeline.sort_by_key(|&number| script.messages[number as usize].at);
            for (position, &number) in (0..).zip(&*timeline) {
                positions[number as usize] = position;
            }
        }
        let mut busiest: Vec<usize> = (0..timelines.len()).collect();
        busiest.sort_by_key(|&channel| std::cmp::Reverse(timelines[channel].len()));
        let mut quiet = vec![true; timelines.len()];
        busiest.iter().take(timelines.len() / 10).for_each(|&channel| quiet[channel] = false);

        let accounts =
            script.accounts.iter().map(|account| short(&account.key.0)).zip(0..).collect();
        let channels = script.channels.iter().copied().zip(0..).collect();
        Self { script, timelines, positions, quiet, accounts, channels }
    }

    pub fn script(&self) -> &Script {
        &self.script
    }

    /// The text to send as message `number`.
    pub fn text(&self, number: u32) -> String {
        text(self.script.seed, number, self.planned(number).bytes)
    }

    /// The message that has exactly this text.
    pub(crate) fn number_of(&self, text: &str) -> Option<u32> {
        let (head, filler) = text.as_bytes().split_first_chunk::<NUMBER_BYTES>()?;
        let number = head
            .iter()
            .try_fold(0, |sum, &digit| Some(sum << 4 | char::from(digit).to_digit(16)?))?;
        let bytes = self.script.messages.get(number as usize)?.bytes as usize;
        let (whole, rest) = filler.as_chunks::<8>();
        let mut words = words(self.script.seed, number);
        let same = text.len() == bytes.max(NUMBER_BYTES)
            && whole.iter().zip(&mut words).all(|(found, word)| *found == word)
            && words.next()?.starts_with(rest);
        same.then_some(number)
    }

    pub(crate) fn planned(&self, number: u32) -> &Planned {
        &self.script.messages[number as usize]
    }

    pub(crate) fn account(&self, number: u32) -> &Account {
        &self.script.accounts[number as usize]
    }

    pub(crate) fn account_of(&self, key: MemberKey) -> Option<u32> {
        self.accounts.get(&short(&key.0)).copied()
    }

    pub(crate) fn is_insider(&self, key: MemberKey) -> bool {
        self.account_of(key).is_some_and(|number| self.account(number).insider)
    }

    pub(crate) fn channel_of(&self, id: ChannelId) -> Option<u32> {
        self.channels.get(&id).copied()
    }

    pub(crate) fn timeline(&self, channel: u32) -> &[u32] {
        &self.timelines[channel as usize]
    }

    pub(crate) fn position(&self, number: u32) -> u32 {
        self.positions[number as usize]
    }

    /// The places in a channel's timeline of the messages due in `times`.
    pub(crate) fn positions_in(&self, channel: u32, times: Range<Time>) -> Range<u32> {
        let first = |time| self.timeline(channel).partition_point(|&n| self.planned(n).at < time);
        first(times.start) as u32..first(times.end) as u32
    }

    /// Not among the busiest tenth.
    pub(crate) fn is_quiet(&self, channel: u32) -> bool {
        self.quiet[channel as usize]
    }

    pub(crate) fn relays(&self) -> usize {
        self.script.address.relays.len()
    }

    pub(crate) fn majority(&self) -> usize {
        self.relays() / 2 + 1
    }

    pub(crate) fn has_small_quorum(&self) -> bool {
        self.script.send_quorum.is_some_and(|quorum| quorum < self.majority())
    }

    pub(crate) fn is_reliable(&self, relay: usize) -> bool {
        !self.script.unreliable_relays.contains(&relay)
    }

    /// The [`Time`] that a signer claims with a Unix second.
    pub(crate) fn claimed(&self, unix_s: u64) -> Time {
        self.claimed_ms(unix_s.saturating_mul(1000))
    }

    pub(crate) fn claimed_ms(&self, unix_ms: u64) -> Time {
        let unix_ms = i64::try_from(unix_ms).unwrap_or(i64::MAX);
        (unix_ms - self.script.start_unix_ms as i64).saturating_mul(1000)
    }
}

const NUMBER_BYTES: usize = 8;

/// A message's number in hex and then random characters, so that a reader can tell in nanoseconds both which message
/// it has and that not a byte has changed.
pub fn text(seed: u64, number: u32, bytes: u32) -> String {
    let mut text = format!("{number:0NUMBER_BYTES$x}");
    let filler = words(seed, number).flatten().map(char::from);
    text.extend(filler.take((bytes as usize).saturating_sub(NUMBER_BYTES)));
    text
}

/// SplitMix64, with each byte cut to one of the 64 characters from `0` on.
fn words(seed: u64, number: u32) -> impl Iterator<Item = [u8; 8]> {
    let mut state = seed ^ u64::from(number) << 32;
    std::iter::repeat_with(move || {
        state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let word = (state ^ state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (((word ^ word >> 31) & 0x3f3f_3f3f_3f3f_3f3f) + 0x3030_3030_3030_3030).to_le_bytes()
    })
}
