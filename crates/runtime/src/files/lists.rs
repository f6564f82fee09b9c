//! Which servers a community has, and has had.

use folkmoot_client::View;
use folkmoot_protocol::file::Ciphertext;

const SCHEMES: [&str; 4] = ["http", "https", "ws", "wss"];

#[derive(Debug, Clone)]
pub(crate) struct Server {
    /// With no slash at its end.
    pub(super) url: String,
    /// A relay's address may have a token here. It is empty, or starts with `?`.
    query: String,
    /// Its address as one of the community's relays. It then counts only if it says that it takes files.
    pub(super) relay: Option<String>,
}

impl PartialEq for Server {
    fn eq(&self, other: &Self) -> bool {
        self.url == other.url
    }
}

impl Server {
    /// Takes a server's address or a relay's. One with a login is no use, since a token needs the same header.
    pub fn new(address: &str) -> Option<Self> {
        let (scheme, rest) =
            address.split_once("://").filter(|(scheme, _)| SCHEMES.contains(scheme))?;
        let (rest, query) = rest.split_at(rest.find('?').unwrap_or(rest.len()));
        let url = format!("{}://{}", scheme.replace("ws", "http"), rest.trim_end_matches('/'));
        let has_login = url.parse::<http::Uri>().ok()?.authority()?.as_str().contains('@');
        (!has_login).then(|| Self {
            url,
            query: query.into(),
            relay: scheme.starts_with("ws").then(|| address.into()),
        })
    }

    pub fn all(addresses: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<Self> {
        let mut all = Vec::new();
        for server in addresses.into_iter().filter_map(|address| Self::new(address.as_ref())) {
            if !all.contains(&server) {
                all.push(server);
            }
        }
        all
    }

    /// Where files go: the servers that the owner lists, or else the relays.
    pub fn listed(view: &View) -> Vec<Self> {
        Self::chosen(view, &view.file_servers())
    }

    /// The same, if the owner were to list `urls`.
    pub fn chosen(view: &View, urls: &[String]) -> Vec<Self> {
        let relays = Self::all(view.relays());
        let as_relay =
            |server| relays.iter().find(|relay| **relay == server).cloned().unwrap_or(server);
        if urls.is_empty() { relays } else { Self::all(urls).into_iter().map(as_relay).collect() }
    }

    /// Where files are read: those, and any that are being left.
    pub fn read(view: &View) -> Vec<Self> {
        [Self::listed(view), Self::former(view)].concat()
    }

    /// The servers and relays whose files are still being copied to the listed ones.
    pub fn former(view: &View) -> Vec<Self> {
        let relays = view.former_relays().into_iter().filter(|_| view.file_servers().is_empty());
        except(Self::all(relays.chain(view.former_file_servers())), &Self::listed(view))
    }

    /// Every other server and relay that an owner has ever listed. Readers do not ask them.
    pub fn earlier(view: &View) -> Vec<Self> {
        except(Self::all(view.file_servers_ever()), &Self::read(view))
    }

    pub fn name(&self) -> &str {
        &self.url
    }

    /// A proxy tells `/relay/` from `/relay`, so a relay's address is taken as it is listed.
    pub(super) fn document(&self) -> String {
        match &self.relay {
            Some(relay) => relay.replacen("ws", "http", 1),
            None => format!("{}{}", self.url, self.query),
        }
    }

    pub(super) fn at(&self, name: impl std::fmt::Display) -> String {
        format!("{}/{name}{}", self.url, self.query)
    }
}

pub(super) fn in_order<'a>(
    blob: &impl Ciphertext,
    servers: &'a [Server],
) -> std::vec::IntoIter<&'a Server> {
    let mut servers = Vec::from_iter(servers);
    servers.sort_by_cached_key(|server| blob.hash().place_of(&server.url));
    servers.into_iter()
}

fn except(mut servers: Vec<Server>, others: &[Server]) -> Vec<Server> {
    servers.retain(|server| !others.contains(server));
    servers
}
