//! The proxies that the environment names, as curl reads them.
//!
//! A member may be using one to hide their address. So a proxy that is mistyped or down fails the connection, and nothing
//! falls back to a direct one.

use std::io;
use std::net::IpAddr;
use std::sync::OnceLock;

use futures_util::future::{BoxFuture, FutureExt, TryFutureExt};
use hyper::Uri;
use hyper_util::client::legacy::connect::proxy::{SocksV4, SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use tower::{ServiceExt, service_fn};

use super::dial::DialError;
use super::net::Place;
use super::websocket::Stream;

/// curl's, for any proxy that is not reached by TLS.
const USUAL_PORT: u16 = 1080;

/// The variables for each kind of relay. The first that is set counts.
const PLAIN: [&str; 3] = ["ws_proxy", "http_proxy", "all_proxy"];
const SECURE: [&str; 3] = ["wss_proxy", "https_proxy", "all_proxy"];
const EXEMPT: &str = "no_proxy";

static PROXIES: OnceLock<Proxies> = OnceLock::new();

/// Each is an error for the member to read, if its variable names no proxy.
struct Proxies {
    plain: Result<Matcher, String>,
    secure: Result<Matcher, String>,
}

/// Has this process reach 127.0.0.1 without a proxy, for relays that it runs itself. Call it before any connection is made.
pub fn reach_loopback_directly() {
    PROXIES.get_or_init(|| Proxies::new(variable, "127.0.0.1"));
}

/// The variables that decide which proxies this process uses, with their values. Nothing if they name none.
pub fn named_proxies() -> Vec<(String, String)> {
    let set = |names: &[&str]| {
        let spellings = names.iter().flat_map(|name| [name.to_string(), name.to_uppercase()]);
        let values = spellings.filter_map(|name| Some((name.to_lowercase(), variable(&name)?)));
        Vec::from_iter(values.filter(|(_, value)| !value.trim().is_empty()))
    };
    let mut named = [set(&PLAIN), set(&SECURE)].concat();
    if !named.is_empty() {
        named.extend(set(&[EXEMPT]));
    }
    named.dedup();
    named
}

/// The proxy through which a relay must be reached, if there is one.
pub(super) fn of(relay: &Place<'_>) -> Result<Option<Proxy>, DialError> {
    PROXIES.get_or_init(|| Proxies::new(variable, "")).of(relay)
}

fn variable(name: &str) -> Option<String> {
    std::env::var_os(name).map(|value| value.to_string_lossy().into_owned())
}

impl Proxies {
    /// The library's own reading would prefer capitals, let an empty variable hide a full one, and ignore one that is mistyped.
    fn new(variable: impl Fn(&str) -> Option<String>, also_exempt: &str) -> Self {
        let first = |names: &[&str]| {
            let mut spellings =
                names.iter().flat_map(|name| [name.to_string(), name.to_uppercase()]);
            spellings.find_map(|name| {
                // Under CGI, the sender of a request can set this one.
                let is_forged = name == "HTTP_PROXY" && variable("REQUEST_METHOD").is_some();
                let value = variable(&name)?.trim().to_owned();
                (!value.is_empty() && !is_forged).then_some((name, value))
            })
        };
        let exempt = format!("{} {also_exempt}", first(&[EXEMPT]).unwrap_or_default().1);
        let matcher = |names: &[&str]| {
            let (name, value) = first(names).unwrap_or_default();
            let built = Matcher::builder().all(value).no(exempt.replace(' ', ",")).build_strict();
            built.map_err(|_| {
                format!("{name} must be a proxy's address, such as socks5h://127.0.0.1:9050")
            })
        };
        Self { plain: matcher(&PLAIN), secure: matcher(&SECURE) }
    }

    fn of(&self, relay: &Place<'_>) -> Result<Option<Proxy>, DialError> {
        let uri = relay.uri()?;
        let by = |matcher: &Result<Matcher, String>| match matcher {
            Ok(matcher) => Ok(matcher.intercept(&uri).map(Proxy)),
            Err(mistake) => Err(DialError::from(mistake.as_str())),
        };
        let is_local = relay.host.eq_ignore_ascii_case("localhost")
            || relay.host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
        match by(if relay.is_secure { &self.secure } else { &self.plain })? {
            // Unlike curl's user, a member does not choose the addresses. An owner could list a `ws://` relay to see theirs.
            None if !is_local => by(&self.secure),
            proxy => Ok(proxy),
        }
    }
}

pub(super) struct Proxy(Intercept);

impl Proxy {
    pub fn place(&self) -> Place<'_> {
        Place::new(self.0.uri(), USUAL_PORT)
    }

    /// Has the proxy at the end of `stream` connect it to the relay.
    pub fn tunnel(
        &self,
        stream: Box<dyn Stream>,
        relay: Uri,
    ) -> BoxFuture<'static, Result<TokioIo<Box<dyn Stream>>, DialError>> {
        let (proxy, mut stream) = (self.0.uri().clone(), Some(stream));
        let opened = service_fn(move |_: Uri| {
            std::future::ready(
                stream.take().map(TokioIo::new).ok_or(io::Error::from(io::ErrorKind::NotConnected)),
            )
        });
        match self.0.uri().scheme_str() {
            // The proxy looks the name up even for plain `socks5`. Doing it here would tell the name server of the relay.
            Some("socks5" | "socks5h") => {
                let mut socks = SocksV5::new(proxy, opened);
                if let Some((user, password)) = self.0.raw_auth() {
                    socks = socks.with_auth(user.into(), password.into());
                }
                socks.oneshot(relay).err_into().boxed()
            }
            Some(version @ ("socks4" | "socks4a")) => SocksV4::new(proxy, opened)
                .local_dns(version == "socks4")
                .oneshot(relay)
                .err_into()
                .boxed(),
            _ => {
                let auth = self.0.basic_auth().into_iter().cloned();
                auth.fold(Tunnel::new(proxy, opened), Tunnel::with_auth)
                    .oneshot(relay)
                    .err_into()
                    .boxed()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where a connection would go first. `variables` are written as for a shell, with `;` between them.
    fn first_hop(variables: &str, relay: &str) -> String {
        let variable = |wanted: &str| {
            let mut pairs = variables.split(';').filter_map(|pair| pair.split_once('='));
            pairs.find(|(name, _)| *name == wanted).map(|(_, value)| value.to_owned())
        };
        match Proxies::new(variable, "").of(&Place::new(&relay.parse().unwrap(), 80)) {
            Ok(proxy) => proxy.map_or("direct".into(), |proxy| proxy.place().to_string()),
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn the_variables_are_read_as_curl_reads_them() {
        let (plain, secure) = ("ws://relay.example", "wss://relay.example/path");
        for (variables, relay, expected) in [
            ("", secure, "direct"),
            ("HTTPS_PROXY=a:1", secure, "a:1"),
            ("HTTPS_PROXY=a:1;https_proxy=http://b", secure, "b:1080"),
            ("HTTPS_PROXY=a:1;wss_proxy=https://b", secure, "b:443"),
            ("https_proxy=;ALL_PROXY=socks5h://me:secret@[::1]:9050", secure, "[::1]:9050"),
            ("http_proxy=a:1;https_proxy=b:2;all_proxy=c:3", plain, "a:1"),
            ("http_proxy=a:1", secure, "direct"),
            ("HTTP_PROXY=a:1;REQUEST_METHOD=GET;all_proxy=c:3", plain, "c:3"),
            ("all_proxy=a:1", "ws://127.0.0.1:7447", "a:1"),
            ("all_proxy=a:1;NO_PROXY=*", secure, "direct"),
            ("all_proxy=a:1;no_proxy=other, .EXAMPLE", secure, "direct"),
            ("all_proxy=a:1;no_proxy=lay.example", secure, "a:1"),
            ("all_proxy=a:1;no_proxy=192.0.2.0/24", "ws://192.0.2.7", "direct"),
            ("all_proxy=a:1;no_proxy=::1", "ws://[::1]:7447", "direct"),
        ] {
            assert_eq!(first_hop(variables, relay), expected, "{variables} for {relay}");
        }
    }

    #[test]
    fn a_relay_without_tls_does_not_escape_the_proxy() {
        assert_eq!(first_hop("HTTPS_PROXY=a:1", "ws://relay.example"), "a:1");
        assert_eq!(first_hop("HTTPS_PROXY=a:1", "ws://127.0.0.1:7447"), "direct");
    }

    #[test]
    fn a_mistyped_proxy_is_an_error_that_shows_no_password() {
        let error = first_hop("ALL_PROXY=sock5://me:secret@a:1", "wss://relay.example");
        assert!(error.starts_with("ALL_PROXY must be") && !error.contains("secret"), "{error}");
    }
}
