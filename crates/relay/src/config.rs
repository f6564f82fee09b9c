//! What an operator chooses.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use crate::cluster::Kafka;
use crate::files::FileLimits;
use crate::filter::Asker;
use crate::limits::Limits;
use crate::push::PushConfig;
use crate::quota::Carried;

#[derive(Debug, Clone)]
pub struct Config {
    pub listen: SocketAddr,
    /// The directory of the database. It is made if need be.
    pub data: PathBuf,
    /// A directory outside `data`, for notes by which the relay knows whether that has been rolled back. Relays can share one.
    pub notes: Option<PathBuf>,
    /// How many threads serve connections. As many again answer queries.
    pub threads: NonZeroUsize,
    /// A connection that was written to less than this long ago has its live events gathered into
    /// one write, at most this much later.
    pub batch_delay: Duration,
    /// The header in which a trusted reverse proxy gives the client's address.
    pub client_address_header: Option<String>,
    /// The clients that may list envelopes without knowing their addresses.
    pub allowed_mirrors: Vec<IpAddr>,
    /// Shown in the NIP-11 document, as are `description` and `contact`.
    pub name: String,
    pub description: Option<String>,
    pub contact: Option<String>,
    /// The communities that get a share of their own. If there are any, everyone else gets only the common share.
    pub carried: Vec<Carried>,
    /// The URLs that clients dial, if they are not the address that the relay listens on. A pass for any other is refused.
    pub urls: Vec<String>,
    /// Makes this process one of several that serve one URL. It needs the feature `kafka`.
    pub kafka: Option<Kafka>,
    pub limits: Limits,
    pub files: FileLimits,
    pub push: PushConfig,
}

impl Config {
    pub const BATCH_DELAY_MS: u64 = 10;
    pub const NAME: &str = "Folkmoot relay";

    pub(crate) fn asker(&self, address: IpAddr) -> Asker {
        let is_it = |mirror: &IpAddr| mirror.to_canonical() == address.to_canonical();
        if self.allowed_mirrors.iter().any(is_it) { Asker::Mirror } else { Asker::Anyone }
    }

    /// A relay with one thread and the default limits, on a free loopback port.
    pub fn new(data: impl Into<PathBuf>) -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            data: data.into(),
            notes: None,
            threads: NonZeroUsize::MIN,
            batch_delay: Duration::from_millis(Self::BATCH_DELAY_MS),
            client_address_header: None,
            allowed_mirrors: vec![],
            name: Self::NAME.into(),
            description: None,
            contact: None,
            carried: vec![],
            urls: vec![],
            kafka: None,
            limits: Limits::DEFAULT,
            files: FileLimits::DEFAULT,
            push: PushConfig::default(),
        }
    }
}
