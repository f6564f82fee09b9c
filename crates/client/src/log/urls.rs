//! The owner's web addresses: the servers of files, and the app that invites open.

use folkmoot_protocol::control::Field;
use folkmoot_protocol::limits::{MAX_FILE_SERVERS, MAX_URL_BYTES};

use crate::{Refusal, Setting, View};

impl View {
    /// The Blossom servers that the owner lists. With none, the relays that serve files are used.
    pub fn file_servers(&self) -> Vec<String> {
        self.urls(Field::FileServers)
    }

    /// What goes before the `#` of an invite, if the owner has chosen an app.
    pub fn app_url(&self) -> Option<String> {
        self.urls(Field::AppUrl).pop()
    }

    /// A value that breaks its limits reads as unset.
    fn urls(&self, field: Field) -> Vec<String> {
        match self.setting(field) {
            Some(Setting::Text(text)) => parse(field, &text).unwrap_or_default(),
            _ => Vec::new(),
        }
    }
}

/// Only there does a browser let the app run without TLS.
fn is_on_loopback(url: &str) -> bool {
    let host = url.strip_prefix("http://").and_then(|rest| rest.split([':', '/']).next());
    matches!(host, Some("127.0.0.1" | "localhost"))
}

/// The URLs in the value of [`Field::FileServers`] or [`Field::AppUrl`].
pub fn parse(field: Field, text: &str) -> Result<Vec<String>, Refusal> {
    let (schemes, most): (&[_], _) = match field {
        Field::AppUrl if is_on_loopback(text) => (&["http://"], 1),
        Field::AppUrl => (&["https://"], 1),
        _ => (&["https://", "http://"], MAX_FILE_SERVERS),
    };
    // See `file_servers.rs` for what a last newline means.
    let text = text.strip_suffix('\n').unwrap_or(text);
    let mut seen = Vec::new();
    for url in text.lines() {
        let invalid = |why: &str| Err(Refusal::Invalid(format!("{url:.200?} {why}")));
        let Some(rest) = schemes.iter().find_map(|scheme| url.strip_prefix(scheme)) else {
            return invalid(&format!("does not start with {}", schemes.join(" or ")));
        };
        let host = rest.split('/').next().unwrap_or_default();
        let is_plain = |byte: u8| byte.is_ascii_graphic() && !br#"?#\"<>"#.contains(&byte);
        if host.is_empty() || host.contains('@') || !rest.bytes().all(is_plain) {
            return invalid("must have only a host, a port and a path, in ASCII");
        } else if url.len() > MAX_URL_BYTES {
            return invalid(&format!("is longer than {MAX_URL_BYTES} bytes"));
        }
        // One server listed twice would count as two copies.
        let name = rest.trim_end_matches('/').to_ascii_lowercase();
        if seen.contains(&name) {
            return invalid("is listed twice");
        } else if seen.len() == most {
            return invalid(&format!("is one too many: there may be {most}"));
        }
        seen.push(name);
    }
    Ok(text.lines().map(str::to_owned).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_web_addresses_are_taken() {
        let servers = "https://a.example/blobs\nhttp://127.0.0.1:7447";
        assert_eq!(parse(Field::FileServers, servers).unwrap().len(), 2);
        assert_eq!(parse(Field::AppUrl, ""), Ok(Vec::new()));
        assert!(parse(Field::AppUrl, "http://127.0.0.1:8080/chat/").is_ok());
        let long = format!("https://{}", "a".repeat(MAX_URL_BYTES));
        for bad in [
            "javascript:alert(1)",
            "http://a.example",
            "http://localhost.a.example",
            "http://localhost:1@a.example",
            "https://",
            "https://a.example@b.example",
            "https://a.example/#x",
            "https://a.example/?x",
            "https://a.example\\b",
            "https://a.example\nhttps://b.example",
            &long,
        ] {
            assert!(parse(Field::AppUrl, bad).is_err(), "{bad}");
        }
        assert!(parse(Field::FileServers, "https://a.example\nhttp://A.example/").is_err());
    }
}
