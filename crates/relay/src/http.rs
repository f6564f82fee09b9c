//! The first request on a connection: a WebSocket upgrade, the NIP-11 document, the health, the metrics or a file.

use std::net::{IpAddr, SocketAddr};
use std::time::{Instant, SystemTime};

use serde_json::json;
use tungstenite::handshake::derive_accept_key;

use crate::event::to_hex;
use crate::files::{self, Target};
use crate::filter::Asker;
use crate::limits::{MAX_EVENT_TAGS, MAX_FILTERS, MAX_HTTP_BYTES, MAX_SUBSCRIPTION_ID_CHARS};
use crate::listener::Seat;
use crate::monitor;
use crate::relay::Shared;
use crate::store::Birth;

#[derive(Debug)]
pub enum Answer {
    /// The request is not all there yet.
    Wait,
    /// Send `response`. What follows the request's `length` bytes is WebSocket frames.
    Upgrade {
        response: String,
        length: usize,
        client: IpAddr,
        asker: Asker,
        is_proxied: bool,
        seat: Seat,
    },
    /// Hand the connection to the server of files.
    File(files::Ticket),
    /// Send this and close.
    Final(String),
}

pub fn answer(received: &[u8], peer: IpAddr, shared: &Shared) -> Answer {
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut request = httparse::Request::new(&mut headers);
    let length = match request.parse(received) {
        Ok(httparse::Status::Complete(length)) => length,
        Ok(httparse::Status::Partial) if received.len() < MAX_HTTP_BYTES => return Answer::Wait,
        _ => return plain("400 Bad Request", "That was not an HTTP request.\n"),
    };
    let header = |name: &str| {
        let found = request.headers.iter().rfind(|header| header.name.eq_ignore_ascii_case(name));
        found.and_then(|header| str::from_utf8(header.value).ok())
    };
    let has_header =
        |name: &str| request.headers.iter().any(|header| header.name.eq_ignore_ascii_case(name));

    let forwarded = shared.config.client_address_header.as_deref().and_then(header);
    let client = forwarded.and_then(forwarded_address).unwrap_or(peer);
    if request.method == Some("GET")
        && header("upgrade").is_some_and(|to| to.eq_ignore_ascii_case("websocket"))
    {
        let (Some(key), Some("13")) =
            (header("sec-websocket-key"), header("sec-websocket-version"))
        else {
            return plain("400 Bad Request", "This relay speaks version 13 of WebSocket.\n");
        };
        let limit = shared.config.limits.connections_per_client;
        let Some(seat) = shared.clients.seat(client, limit) else {
            return plain("429 Too Many Requests", "Too many connections from your address.\n");
        };
        let response = format!(
            "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Accept: {}\r\nDate: {}\r\n\r\n",
            derive_accept_key(key.as_bytes()),
            httpdate::fmt_http_date(SystemTime::now()),
        );
        let is_forwarded = forwarded.is_some() || PROXY_HEADERS.into_iter().any(has_header);
        let is_proxied = is_forwarded || shared.config.client_address_header.is_some();
        let is_the_proxy = is_forwarded && forwarded.and_then(forwarded_address).is_none();
        let asker = if is_the_proxy { Asker::Anyone } else { shared.config.asker(client) };
        return Answer::Upgrade { response, length, client, asker, is_proxied, seat };
    }

    let path = request.path.and_then(|target| target.split('?').next());
    let mut answer = match (request.method, path) {
        (Some("GET" | "HEAD"), Some("/metrics")) => {
            respond("200 OK", "text/plain; version=0.0.4", &monitor::metrics(shared))
        }
        // A proxy may pass on the path under which it serves the relay. It would not know to block the metrics there.
        (Some("GET" | "HEAD"), Some(path)) if path.ends_with("/health") => {
            match monitor::trouble(shared) {
                None => plain("200 OK", "ok\n"),
                Some(trouble) => plain("503 Service Unavailable", &(trouble + "\n")),
            }
        }
        (Some("GET" | "HEAD"), _)
            if header("accept").is_some_and(|types| types.contains(NOSTR_JSON)) =>
        {
            let wants_check =
                request.path.is_some_and(|it| it.split(['?', '&']).any(|it| it == "check"));
            let is_checking = wants_check && shared.scrub.ask(Instant::now());
            respond("200 OK", NOSTR_JSON, &information(shared, is_checking))
        }
        _ if path.and_then(Target::of).is_some() => match shared.files.ticket(client) {
            Some(ticket) => Answer::File(ticket),
            None => plain("503 Service Unavailable", "Too many transfers are under way.\n"),
        },
        (Some("OPTIONS"), _) => plain("200 OK", ""),
        (Some("GET" | "HEAD"), _) => {
            plain("200 OK", "This is a Nostr relay. Connect with a Nostr client.\n")
        }
        _ => plain("405 Method Not Allowed", ""),
    };
    if let (Some("HEAD"), Answer::Final(response)) = (request.method, &mut answer) {
        response.truncate(response.find(HEAD_END).map_or(0, |end| end + HEAD_END.len()));
    }
    answer
}

/// Reads `X-Forwarded-For` and its like, with or without a port, or RFC 7239's `Forwarded`. A proxy appends what it saw, so
/// anything before the last comma is the client's own claim.
fn forwarded_address(list: &str) -> Option<IpAddr> {
    let last = list.rsplit(',').next()?;
    let mut pairs = last.split(';').filter_map(|pair| pair.trim().split_once('='));
    let node = pairs.find(|(name, _)| name.eq_ignore_ascii_case("for")).map(|(_, node)| node);
    let node = node.unwrap_or(last).trim().trim_matches('"');
    let with_port = node.parse().map(|address: SocketAddr| address.ip());
    with_port.or_else(|_| node.trim_matches(['[', ']']).parse()).ok()
}

/// Any of these shows that the peer is a proxy, whose address stands for all of its clients.
const PROXY_HEADERS: [&str; 6] =
    ["forwarded", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip", "via"];

const HEAD_END: &str = "\r\n\r\n";
const NOSTR_JSON: &str = "application/nostr+json";

fn plain(status: &str, body: &str) -> Answer {
    respond(status, "text/plain; charset=utf-8", body)
}

/// Clients set their clocks by `Date`, so it is exposed to scripts and never cached.
fn respond(status: &str, content_type: &str, body: &str) -> Answer {
    Answer::Final(format!(
        "HTTP/1.1 {status}\r\nDate: {}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         Cache-Control: no-store\r\nAccess-Control-Allow-Origin: *\r\n\
         Access-Control-Allow-Headers: *\r\nAccess-Control-Allow-Methods: GET, OPTIONS\r\n\
         Access-Control-Expose-Headers: Date\r\nConnection: close\r\n\r\n{body}",
        httpdate::fmt_http_date(SystemTime::now()),
        body.len(),
    ))
}

/// The NIP-11 document.
fn information(shared: &Shared, is_checking: bool) -> String {
    let (config, limits) = (&shared.config, &shared.config.limits);
    let takes_files = config.files.storage_bytes > 0;
    let extensions = [
        folkmoot_feeds::EXTENSION,
        folkmoot_feeds::AUTHOR_SETS_EXTENSION,
        folkmoot_feeds::DEFERRED_OKS_EXTENSION,
        folkmoot_feeds::ALERTS_EXTENSION,
        folkmoot_feeds::BULK_EXTENSION,
        folkmoot_feeds::lane::EXTENSION,
    ]
    .into_iter()
    .chain(takes_files.then_some(files::EXTENSION))
    .chain(shared.push.is_on.then_some(folkmoot_feeds::push::EXTENSION));
    let mut document = json!({
        "name": config.name,
        "software": "folkmoot",
        "version": env!("CARGO_PKG_VERSION"),
        "supported_nips": [1, 9, 11, 77],
        "supported_extensions": Vec::from_iter(extensions),
        "limitation": {
            "max_message_length": limits.max_message_bytes(),
            "max_event_bytes": limits.max_event_bytes,
            "max_event_tags": MAX_EVENT_TAGS,
            "max_subscriptions": limits.max_subscriptions,
            "max_filters": MAX_FILTERS,
            "max_subid_length": MAX_SUBSCRIPTION_ID_CHARS,
            "max_limit": limits.max_results_per_query,
            "default_limit": limits.max_results_per_query,
            "created_at_upper_limit": limits.max_future.as_secs(),
            "auth_required": false,
            "payment_required": false,
            "restricted_writes": !config.carried.is_empty(),
        },
    });
    for (name, text) in [("description", &config.description), ("contact", &config.contact)] {
        if let Some(text) = text {
            document[name] = json!(text);
        }
    }
    if let Some(Birth { created_at, is_restored }) = shared.birth {
        let id = shared.incarnations.present().incarnation.store();
        document["store"] = json!({ "id": to_hex(&id.0), "created_at": created_at });
        if is_restored {
            document["store"]["restored"] = json!(true);
        }
        let dates = [
            ("backed_up_at", shared.backed_up_at),
            ("served_until", shared.descent.served_until),
            ("first_created_at", shared.descent.first_created_at),
        ];
        for (name, date) in dates.into_iter().filter(|&(_, date)| is_restored && date.is_some()) {
            document["store"][name] = json!(date);
        }
    }
    if !shared.outages.is_empty() {
        document["outages"] = json!(shared.outages);
    }
    if shared.is_damaged() {
        document["damaged"] = json!(true);
    } else if is_checking {
        document["checking"] = json!(true);
    }
    if let Some(retention) = limits.retention {
        document["retention"] = json!([{ "time": retention.as_secs() }]);
    }
    if !takes_files {
        document["holds_files"] = json!(!shared.files.began_bare);
    }
    if let Some(retention) = config.files.retention {
        document["file_retention"] = json!(retention.as_secs());
    }
    if let Some(extensions) = document["supported_extensions"].as_array_mut() {
        extensions.extend(config.carried.first().map(|_| json!(folkmoot_feeds::PASSES_EXTENSION)));
    }
    document.to_string()
}
