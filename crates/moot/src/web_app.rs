//! Where the static site is served, which an invite's link can name.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use folkmoot_protocol::invite::Invite;
use url::Url;

/// The hosts at which a browser lets the site run without TLS.
const LOOPBACK: [&str; 2] = ["127.0.0.1", "localhost"];

#[derive(Debug, Clone)]
pub struct WebApp(Url);

impl WebApp {
    /// A browser does not send what follows the `#` to the host, and every client finds the invite there.
    pub fn link(&self, invite: &Invite) -> String {
        format!("{}#{invite}", self.0)
    }
}

impl fmt::Display for WebApp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for WebApp {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const EXPECTED: &str = "expected an address such as https://chat.example.org";
        let mut url = Url::parse(text).context(EXPECTED)?;
        let is_local = url.host_str().is_some_and(|host| LOOPBACK.contains(&host));
        ensure!(url.scheme() == "https" || (url.scheme() == "http" && is_local), EXPECTED);
        // An address copied from the open app ends with the channel that was on screen.
        url.set_fragment(None);
        Ok(Self(url))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_taken_as_people_copy_it() {
        for (given, taken) in [
            ("https://chat.example.org", "https://chat.example.org/"),
            (" HTTPS://Chat.Example.org/app/#/12ab/34cd\n", "https://chat.example.org/app/"),
            ("http://127.0.0.1:8080", "http://127.0.0.1:8080/"),
        ] {
            assert_eq!(given.parse::<WebApp>().unwrap().0.as_str(), taken);
        }
    }

    #[test]
    fn an_address_at_which_the_site_cannot_run_is_refused() {
        for given in ["", "chat.example.org", "http://chat.example.org", "wss://example.org"] {
            assert!(given.parse::<WebApp>().is_err(), "{given}");
        }
    }
}
