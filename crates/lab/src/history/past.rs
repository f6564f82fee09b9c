//! What a run needs to know of the history, and where the rest of it is kept.

use std::path::{Path, PathBuf};

use anyhow::Context;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::invite::{Address, Invite};

#[derive(Debug, Clone)]
pub struct Past {
    /// Admits anyone, for ever. Its relays have names, not addresses, so that one history serves on any hosts.
    pub invite: Invite,
    /// Every account's key, by its number.
    pub members: Vec<MemberKey>,
    /// The Unix time of each rotation, oldest first; the first is that of the last epoch before the scenario's own.
    /// A rotation's pieces and packs bear the same date, and the messages under it come before the next.
    pub epoch_times: Vec<u64>,
    /// For each of those, how many events of the log someone holds who went offline just after it.
    pub log_lengths: Vec<u64>,
    /// The Unix millisecond of each message.
    pub message_times: Vec<u64>,
}

codec_struct!(Past { invite, members, epoch_times, log_lengths, message_times });

impl Past {
    pub fn address(&self) -> &Address {
        &self.invite.address
    }

    pub fn load(folder: &Path) -> anyhow::Result<Self> {
        let path = Self::file(folder);
        let read = || anyhow::Ok(Self::from_bytes(&std::fs::read(&path)?)?);
        read()
            .with_context(|| format!("cannot read {}; `moot-lab prepare` makes it", path.display()))
    }

    pub fn save(&self, folder: &Path) -> std::io::Result<()> {
        std::fs::write(Self::file(folder), self.to_bytes())
    }

    fn file(folder: &Path) -> PathBuf {
        folder.join("past.bin")
    }
}
