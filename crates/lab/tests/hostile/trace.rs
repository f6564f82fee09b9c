//! With `TRACE=N`, a test prints every record that member N sends and is sent.

use std::sync::LazyLock;
use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_feeds::{Filter, Reply, Request, decode};

static TRACED: LazyLock<Option<usize>> =
    LazyLock::new(|| std::env::var("TRACE").ok()?.parse().ok());

pub fn sent(now: Duration, member: usize, relay: usize, frame: &Frame) {
    print(now, member, ("to", relay), frame, |bytes| {
        folkmoot_feeds::copies_as_frames(bytes)
            .unwrap_or_else(|| decode(bytes).flatten().map(describe_request).collect())
    });
}

/// `now` is when the relay writes it, which is before the member's lag.
pub fn received(now: Duration, member: usize, relay: usize, frame: &Frame) {
    print(now, member, ("from", relay), frame, |bytes| {
        decode(bytes).flatten().map(describe_reply).collect()
    });
}

fn print(
    now: Duration,
    member: usize,
    (way, relay): (&str, usize),
    frame: &Frame,
    records: impl Fn(&[u8]) -> Vec<String>,
) {
    if *TRACED == Some(member) {
        let what = match frame {
            Frame::Text(text) => text.chars().take(120).collect(),
            Frame::Binary(bytes) => records(bytes).join("; "),
        };
        println!("{:.2} {way} {relay} ({} B) {what}", now.as_secs_f64(), frame.size());
    }
}

fn describe_filter(filter: &Filter) -> String {
    format!("{} addresses, {} authors", filter.addresses.len(), filter.authors.len())
}

fn describe_request(request: Request) -> String {
    match request {
        Request::Open { feed, priority, start, filter, .. } => {
            format!("OPEN {feed} {priority:?} {start:?} {}", describe_filter(&filter))
        }
        Request::List { request, priority, limit, range, filter, .. } => {
            format!("LIST {request} {priority:?} {limit} {range:?} {}", describe_filter(&filter))
        }
        Request::Fetch { request, priority, ids, .. } => {
            format!("FETCH {request} {priority:?} {}", ids.len())
        }
        Request::Alert { alert, since, from, .. } => format!("ALERT {alert} {since} {from}"),
        other => format!("{other:?}"),
    }
}

fn describe_reply(reply: Reply) -> String {
    match reply {
        Reply::Event { number, .. } => format!("E{number}"),
        Reply::Ids { number, ids } => format!("IDS {number} {}", ids.len()),
        Reply::End { request, rest } => format!("END {request} more: {}", rest.is_some()),
        Reply::Opened { feed, .. } => format!("OPENED {feed}"),
        other => format!("{other:?}"),
    }
}
