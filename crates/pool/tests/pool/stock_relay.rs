//! NIP-01's subscriptions over a list of envelopes. Like strfry, it stores an event at once and pushes it on a tick.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use folkmoot_feeds::Envelope;
use serde_json::{Value, json};

pub const PAGE: usize = 20;

#[derive(Default)]
pub struct StockRelay {
    events: Vec<Value>,
    pushed: usize,
    /// By client and name: the filter, and how many events were stored when it began.
    subscriptions: BTreeMap<(usize, String), (Value, usize)>,
}

fn matches(filter: &Value, event: &Value) -> bool {
    let allows =
        |name: &str, value: &Value| filter[name].as_array().is_none_or(|list| list.contains(value));
    let tagged = |name: &str| {
        let mut tags = event["tags"].as_array().unwrap().iter().filter(|tag| tag[0] == name[1..]);
        filter[name].is_null() || tags.any(|tag| allows(name, &tag[1]))
    };
    let dates =
        filter["since"].as_u64().unwrap_or(0)..=filter["until"].as_u64().unwrap_or(u64::MAX);
    dates.contains(&event["created_at"].as_u64().unwrap())
        && allows("ids", &event["id"])
        && allows("authors", &event["pubkey"])
        && ["#z", "#w", "#y"].into_iter().all(tagged)
}

impl StockRelay {
    pub fn store(&mut self, envelope: &Envelope) {
        self.events.push(serde_json::from_str(&envelope.to_json().unwrap()).unwrap());
    }

    pub fn disconnect(&mut self, client: usize) {
        self.subscriptions.retain(|(of, _), _| *of != client);
    }

    pub fn handle(&mut self, client: usize, frame: &Value) -> Vec<String> {
        let (name, filter) = (frame[1].as_str().unwrap(), &frame[2]);
        if frame[0] == "CLOSE" {
            self.subscriptions.remove(&(client, name.into()));
            return Vec::new();
        }
        self.subscriptions.insert((client, name.into()), (filter.clone(), self.events.len()));
        let mut found: Vec<_> = self.events.iter().filter(|event| matches(filter, event)).collect();
        found.sort_by_key(|event| (Reverse(event["created_at"].as_u64()), event["id"].as_str()));
        found.truncate(PAGE.min(filter["limit"].as_u64().unwrap() as usize));
        let events = found.into_iter().map(|event| json!(["EVENT", name, event]));
        events.chain([json!(["EOSE", name])]).map(|frame| frame.to_string()).collect()
    }

    /// The frames for each client.
    pub fn tick(&mut self) -> Vec<(usize, String)> {
        let pushed = std::mem::replace(&mut self.pushed, self.events.len());
        let mut frames = Vec::new();
        for ((client, name), (filter, began)) in &self.subscriptions {
            let new =
                self.events[pushed.max(*began)..].iter().filter(|event| matches(filter, event));
            frames.extend(new.map(|event| (*client, json!(["EVENT", name, event]).to_string())));
        }
        frames
    }
}
