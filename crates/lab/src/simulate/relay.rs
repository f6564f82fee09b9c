//! The simplest relay that could be right: a list of events, searched from end to end.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use base64_simd::STANDARD;
use folkmoot_client::RelayInfo;
use folkmoot_protocol::ids::PublicKey;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, NostrId};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::plot::RelayPlot;

const SUBSCRIPTIONS: usize = 32;

/// How far ahead of the relay's clock an event may be dated, as is common.
const FUTURE_S: u64 = 900;

#[derive(Debug, Deserialize)]
struct Event {
    id: NostrId,
    pubkey: PublicKey,
    created_at: u64,
    kind: u16,
    tags: Vec<Vec<String>>,
    #[serde(skip)]
    json: String,
}

#[derive(Debug, Deserialize)]
struct Filter {
    ids: Option<Vec<NostrId>>,
    kinds: Option<Vec<u16>>,
    authors: Option<Vec<PublicKey>>,
    #[serde(rename = "#z")]
    addresses: Option<Vec<String>>,
    #[serde(rename = "#y")]
    buckets: Option<Vec<String>>,
    since: Option<u64>,
    until: Option<u64>,
    limit: Option<usize>,
    have: Option<u64>,
    linger: Option<u64>,
    short_ids: Option<String>,
}

impl Filter {
    fn matches(&self, event: &Event) -> bool {
        fn allows<T: PartialEq>(list: &Option<Vec<T>>, value: &T) -> bool {
            list.as_ref().is_none_or(|list| list.contains(value))
        }
        let tagged = |name: &str, values: &Option<Vec<String>>| {
            values.is_none()
                || event.tags.iter().any(|tag| matches!(&tag[..], [tag, value, ..] if tag == name && allows(values, value)))
        };
        (self.since.unwrap_or(0)..=self.until.unwrap_or(u64::MAX)).contains(&event.created_at)
            && allows(&self.ids, &event.id)
            && allows(&self.kinds, &event.kind)
            && allows(&self.authors, &event.pubkey)
            && tagged("z", &self.addresses)
            && tagged("y", &self.buckets)
            && self.short_ids.as_ref().is_none_or(|ids| {
                let own = STANDARD.encode_to_string(event.id.short().0);
                ids.as_bytes().chunks(own.len()).any(|id| id == own.as_bytes())
            })
    }
}

/// A frame for a connection.
#[derive(Debug)]
pub struct Reply {
    pub link: usize,
    pub frame: String,
    pub wait: Wait,
}

/// For how many milliseconds the relay may sit on a frame.
#[derive(Debug, Clone, Copy)]
pub enum Wait {
    /// Others may pass it.
    Aside(u64),
    /// Whatever is written next takes it along.
    InLine(u64),
}

const AT_ONCE: Wait = Wait::InLine(0);

#[derive(Debug)]
pub struct Relay {
    announces: bool,
    page: usize,
    /// Newest first.
    events: BTreeMap<(Reverse<u64>, NostrId), Event>,
    /// By connection and name.
    subscriptions: BTreeMap<(usize, String), Vec<Filter>>,
}

impl Relay {
    pub fn new(plot: &RelayPlot) -> Self {
        Self {
            announces: plot.announces,
            page: plot.page,
            events: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
        }
    }

    pub fn info(&self, unix_s: u64) -> RelayInfo {
        RelayInfo {
            max_limit: Some(self.page),
            max_subscriptions: Some(SUBSCRIPTIONS),
            max_have_limit: self.announces.then_some(10 * self.page),
            unix_ms: Some(unix_s * 1000),
        }
    }

    pub fn events(&self) -> impl Iterator<Item = &str> {
        self.events.values().map(|event| event.json.as_str())
    }

    pub fn wipe(&mut self) {
        self.events.clear();
    }

    /// What a NIP-09 request can do to all that a key published.
    pub fn delete_by(&mut self, author: PublicKey) {
        self.events.retain(|_, event| event.pubkey != author);
    }

    pub fn disconnect(&mut self, link: usize) {
        self.subscriptions.retain(|(of, _), _| *of != link);
    }

    /// Only a client with a bug sends what a relay cannot read.
    pub fn handle(
        &mut self,
        unix_s: u64,
        link: usize,
        frame: &str,
    ) -> serde_json::Result<Vec<Reply>> {
        let parts: Vec<&RawValue> = serde_json::from_str(frame)?;
        let parts: Vec<&str> = parts.into_iter().map(RawValue::get).collect();
        match parts[..] {
            ["\"EVENT\"", json] => Ok(self.publish(
                unix_s,
                link,
                Event { json: json.into(), ..serde_json::from_str(json)? },
            )),
            ["\"REQ\"", name, ref filters @ ..] => {
                let filters = filters.iter().map(|filter| serde_json::from_str(filter));
                let frames = self.subscribe(link, name, filters.collect::<Result<_, _>>()?);
                Ok(frames.into_iter().map(|frame| Reply { link, frame, wait: AT_ONCE }).collect())
            }
            ["\"CLOSE\"", name] => {
                self.subscriptions.remove(&(link, name.into()));
                Ok(Vec::new())
            }
            _ => Err(serde::de::Error::custom("no such frame")),
        }
    }

    fn publish(&mut self, unix_s: u64, link: usize, event: Event) -> Vec<Reply> {
        let (id, key) = (event.id, (Reverse(event.created_at), event.id));
        let own = self.subscriptions.range((link, String::new())..(link + 1, String::new()));
        let wait = own.filter_map(|(_, filters)| have(filters).min(linger(filters))).max();
        let wait = Wait::InLine(wait.unwrap_or(0));
        let answer = |verdict| Reply { link, frame: format!(r#"["OK","{id}",{verdict}]"#), wait };
        if event.created_at > unix_s + FUTURE_S {
            return vec![answer(r#"false,"invalid: created_at is too far in the future""#)];
        } else if self.events.contains_key(&key) {
            return vec![answer(r#"true,"duplicate: already have it""#)];
        }
        let mut replies = vec![answer(r#"true,"""#)];
        for ((link, name), filters) in &self.subscriptions {
            if filters.iter().any(|filter| filter.matches(&event)) {
                let have = have(filters).filter(|_| event.kind != EPHEMERAL_KIND);
                let frames = frames(name, &[&event], have.is_some()).into_iter();
                let wait = have.map_or(Wait::InLine(linger(filters).unwrap_or(0)), Wait::Aside);
                replies.extend(frames.map(|frame| Reply { link: *link, frame, wait }));
            }
        }
        if event.kind != EPHEMERAL_KIND {
            self.events.insert(key, event);
        }
        replies
    }

    fn subscribe(&mut self, link: usize, name: &str, mut filters: Vec<Filter>) -> Vec<String> {
        let key = (link, name.to_owned());
        self.subscriptions.remove(&key);
        let open = self.subscriptions.range((link, String::new())..(link + 1, String::new()));
        if open.count() >= SUBSCRIPTIONS {
            return vec![format!(r#"["CLOSED",{name},"error: too many subscriptions"]"#)];
        }
        if !self.announces {
            for filter in &mut filters {
                (filter.have, filter.linger, filter.short_ids) = (None, None, None);
            }
        }
        let as_ids = have(&filters).is_some();
        let page = if as_ids { 10 * self.page } else { self.page };
        let mut found = BTreeMap::new();
        for filter in &filters {
            let matching = self.events.iter().filter(|(_, event)| filter.matches(event));
            found.extend(matching.take(filter.limit.unwrap_or(page).min(page)));
        }
        let mut frames = frames(name, &found.into_values().collect::<Vec<_>>(), as_ids);
        frames.push(format!(r#"["EOSE",{name}]"#));
        self.subscriptions.insert(key, filters);
        frames
    }
}

fn have(filters: &[Filter]) -> Option<u64> {
    filters.iter().filter_map(|filter| filter.have).min()
}

fn linger(filters: &[Filter]) -> Option<u64> {
    filters.iter().filter_map(|filter| filter.linger).min()
}

/// `events` are newest first.
fn frames(name: &str, events: &[&Event], as_ids: bool) -> Vec<String> {
    match events.last().filter(|_| as_ids) {
        Some(oldest) => {
            let ids: Vec<u8> = events.iter().flat_map(|event| event.id.short().0).collect();
            vec![format!(
                r#"["HAVE",{name},"{}",{}]"#,
                STANDARD.encode_to_string(ids),
                oldest.created_at
            )]
        }
        None => events.iter().map(|event| format!(r#"["EVENT",{name},{}]"#, event.json)).collect(),
    }
}
