//! NIP-01's subscriptions over a list of envelopes. Like strfry, it stores an event at once and pushes it on a tick.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use folkmoot_feeds::Envelope;
use negentropy::{Id, Negentropy, NegentropyStorageVector};
use serde_json::{Value, json};

pub const PAGE: usize = 20;

/// Gives the frames that answer a message of NIP-77, from the name of its comparison.
pub type Lie = Box<dyn FnMut(&str) -> Vec<Value>>;

#[derive(Default)]
pub struct StockRelay {
    /// It offers NIP-77.
    pub negentropy: bool,
    pub lie: Option<Lie>,
    /// Of the frames that it has been sent, events aside.
    pub bytes_asked: usize,
    comparisons: BTreeMap<(usize, String), NegentropyStorageVector>,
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
        self.bytes_asked += frame.to_string().len();
        if frame[0].as_str().unwrap().starts_with("NEG-") {
            return self.compare(client, frame).iter().map(Value::to_string).collect();
        } else if frame[0] == "CLOSE" {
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

    fn compare(&mut self, client: usize, frame: &Value) -> Vec<Value> {
        assert!(self.negentropy, "NIP-77 was not offered");
        let name = frame[1].as_str().unwrap();
        let (key, unhex) =
            ((client, name.into()), |text: &Value| hex::decode(text.as_str().unwrap()));
        if frame[0] == "NEG-CLOSE" {
            self.comparisons.remove(&key);
            return Vec::new();
        } else if let Some(lie) = &mut self.lie {
            return lie(name);
        } else if frame[0] == "NEG-OPEN" {
            let mut set = NegentropyStorageVector::new();
            for event in self.events.iter().filter(|event| matches(&frame[2], event)) {
                let id = Id::from_slice(&unhex(&event["id"]).unwrap()).unwrap();
                set.insert(event["created_at"].as_u64().unwrap(), id).unwrap();
            }
            set.seal().unwrap();
            self.comparisons.insert(key.clone(), set);
        }
        let message = unhex(frame.as_array().unwrap().last().unwrap()).unwrap();
        let answer = Negentropy::borrowed(&self.comparisons[&key], 0).unwrap().reconcile(&message);
        vec![json!(["NEG-MSG", name, hex::encode(answer.unwrap())])]
    }

    /// Whether anyone is subscribed to new envelopes.
    pub fn is_subscribed(&self) -> bool {
        self.subscriptions.values().any(|(filter, _)| filter["limit"] == 0)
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
