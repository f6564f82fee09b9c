//! Where a push may go. Clients name the endpoints, so without this they could have the relay post to anything that it can reach.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::Uri;
use hyper_util::client::legacy::connect::dns::Name;

use super::limits::{MAX_ENDPOINT_BYTES, PushConfig};

/// The endpoint, and the place of its host in the operator's list.
pub fn admit(config: &PushConfig, endpoint: &str) -> Option<(Uri, usize)> {
    let uri: Uri = Some(endpoint).filter(|it| it.len() <= MAX_ENDPOINT_BYTES)?.parse().ok()?;
    let (scheme, host) = (uri.scheme_str()?, uri.authority()?.as_str().to_ascii_lowercase());
    if let Some(mock) = config.mock {
        let is_mock = mock.ip().is_loopback() && scheme == "http" && host == mock.to_string();
        return is_mock.then_some((uri, 0));
    }
    let is_listed = |listed: &String| match listed.strip_prefix('*') {
        Some(end) => host.ends_with(end),
        None => host == *listed,
    };
    let place = config.hosts.iter().position(is_listed)?;
    (scheme == "https" && is_host_name(&host)).then_some((uri, place))
}

/// It has no port and no user, and is no address in any spelling. An address would not be resolved, and so not be checked.
pub fn is_host_name(text: &str) -> bool {
    let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
    let is_label = |label: &str| !label.is_empty() && label.bytes().all(is_allowed);
    let last = text.rsplit_once('.').map_or("", |(_, last)| last);
    text.split('.').all(is_label) && last.starts_with(|letter: char| letter.is_ascii_lowercase())
}

/// The ranges that IANA keeps from the internet at large, and those that lead into IPv4 from IPv6.
fn is_public(address: IpAddr) -> bool {
    const SPECIAL_4: [([u8; 4], u32); 14] = [
        ([0, 0, 0, 0], 8),
        ([10, 0, 0, 0], 8),
        ([100, 64, 0, 0], 10),
        ([127, 0, 0, 0], 8),
        ([169, 254, 0, 0], 16),
        ([172, 16, 0, 0], 12),
        ([192, 0, 0, 0], 24),
        ([192, 0, 2, 0], 24),
        ([192, 88, 99, 0], 24),
        ([192, 168, 0, 0], 16),
        ([198, 18, 0, 0], 15),
        ([198, 51, 100, 0], 24),
        ([203, 0, 113, 0], 24),
        ([224, 0, 0, 0], 3),
    ];
    const GLOBAL_6: ([u16; 2], u32) = ([0x2000, 0], 3);
    const SPECIAL_6: [([u16; 2], u32); 4] =
        [([0x2001, 0], 23), ([0x2001, 0xdb8], 32), ([0x2002, 0], 16), ([0x3fff, 0], 20)];
    match address {
        IpAddr::V4(address) => !SPECIAL_4.into_iter().any(|(start, bits)| {
            (address.to_bits() ^ Ipv4Addr::from(start).to_bits()).leading_zeros() >= bits
        }),
        IpAddr::V6(address) => {
            let is_in = |([first, second], bits): ([u16; 2], u32)| {
                let start = Ipv6Addr::new(first, second, 0, 0, 0, 0, 0, 0);
                (address.to_bits() ^ start.to_bits()).leading_zeros() >= bits
            };
            is_in(GLOBAL_6) && !SPECIAL_6.into_iter().any(is_in)
        }
    }
}

fn only_public(found: impl Iterator<Item = SocketAddr>) -> io::Result<Vec<SocketAddr>> {
    let public = Vec::from_iter(found.filter(|address| is_public(address.ip())));
    match public.is_empty() {
        true => Err(io::Error::other("the push service has no public address")),
        false => Ok(public),
    }
}

/// The connection is made to what this gives, so a name cannot change between the check and its use.
#[derive(Debug, Clone, Copy)]
pub struct PublicResolver;

impl tower_service::Service<Name> for PublicResolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        async move {
            Ok(only_public(tokio::net::lookup_host((name.as_str(), 0)).await?)?.into_iter())
        }
        .boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_https_to_a_listed_name_is_admitted() {
        let hosts = ["push.example", "*.many.example", "10.0.0.1", "*.1"].map(String::from).into();
        let config = PushConfig { hosts, ..PushConfig::default() };
        let place = |endpoint: &str| admit(&config, endpoint).map(|(_, place)| place);
        assert_eq!(place("https://PUSH.example/a?b=c"), Some(0));
        assert_eq!(place("https://a.b.many.example/"), Some(1));
        for refused in [
            "http://push.example/",
            "https://push.example:8443/",
            "https://push.example.other.example/",
            "https://otherpush.example/",
            "https://many.example/",
            "https://toomany.example/",
            "https://push.example@other.example/",
            "https://other.example:80@a.many.example/",
            "https://other.example/push.example",
            "https://other.example#.many.example",
            "https://10.0.0.1/",
            "https://127.1/",
            "https://[::1]/",
            "http://127.0.0.1:8080/",
            "/push.example",
            &format!("https://push.example/{}", "a".repeat(MAX_ENDPOINT_BYTES)),
        ] {
            assert_eq!(place(refused), None, "{refused}");
        }
    }

    #[test]
    fn a_mock_takes_the_place_of_every_host_and_must_be_on_loopback() {
        let with = |mock: &str| PushConfig { mock: mock.parse().ok(), ..PushConfig::default() };
        assert!(admit(&with("127.0.0.1:81"), "http://127.0.0.1:81/a").is_some());
        assert!(admit(&with("127.0.0.1:81"), "http://127.0.0.1:82/a").is_none());
        assert!(admit(&with("127.0.0.1:81"), "https://fcm.googleapis.com/a").is_none());
        assert!(admit(&with("10.0.0.1:81"), "http://10.0.0.1:81/a").is_none());
    }

    #[test]
    fn a_name_leads_only_to_its_public_addresses() {
        let at = |list: &str| {
            Vec::from_iter(list.split(' ').map(|it| SocketAddr::new(it.parse().unwrap(), 0)))
        };
        let private = at(
            "0.0.0.0 10.1.2.3 100.127.0.1 127.0.0.1 169.254.1.1 172.31.0.1 192.168.0.1 198.19.0.1 224.0.0.1 \
             255.255.255.255 :: ::1 ::ffff:10.0.0.1 64:ff9b::a00:1 2002:a00:1:: 2001::1 fd00::1 fe80::1 ff02::1",
        );
        let public =
            at("9.255.255.255 11.0.0.0 100.128.0.0 172.32.0.0 223.1.1.1 2001:4860::1 2a00::1");
        assert!(only_public(private.iter().copied()).is_err());
        assert_eq!(only_public(private.iter().chain(&public).copied()).unwrap(), public);
    }
}
