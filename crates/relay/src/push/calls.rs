//! What a device asks of a watcher, by `POST /push`. A service worker can make such a request with no client running.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use folkmoot_feeds::Envelope;
use folkmoot_feeds::push::Token;
use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use hyper::body::Incoming;
use serde::Deserialize;

use super::budget::Worth;
use super::destinations::admit;
use super::limits::*;
use super::watches::{Order, Subscription};
use super::{message, unix_time};
use crate::event::from_hex;
use crate::listener::client_at;
use crate::rate::Bucket;
use crate::relay::Shared;

#[derive(Debug, Deserialize)]
#[serde(tag = "call", rename_all = "camelCase", deny_unknown_fields)]
enum Call {
    Watch { token: String, delay: u64, subscription: Subscription, event: String },
    Hush { token: String, ring: String, worth: Worth },
    Unwatch { token: String },
}

/// Displays as the reason that the device is given.
#[derive(Debug, thiserror::Error)]
pub enum Denial {
    #[error("{0} is malformed")]
    Malformed(&'static str),
    #[error("this relay sends no notifications")]
    Off,
    #[error("this relay does not send to that push service")]
    Unlisted,
    #[error("this relay notifies only for the communities that its operator has listed")]
    NotCarried,
    #[error("there is no such watch")]
    Missing,
    #[error("your address has made all the watches that it may for now")]
    Allowance,
    #[error("the relay has no room for another watch")]
    Full,
}

impl Denial {
    pub fn status(&self) -> StatusCode {
        match self {
            Self::Malformed(_) => StatusCode::BAD_REQUEST,
            Self::Off | Self::Unlisted | Self::NotCarried => StatusCode::FORBIDDEN,
            Self::Missing => StatusCode::NOT_FOUND,
            Self::Allowance => StatusCode::TOO_MANY_REQUESTS,
            Self::Full => StatusCode::INSUFFICIENT_STORAGE,
        }
    }
}

pub async fn answer(shared: &Shared, client: IpAddr, body: Incoming) -> Result<(), Denial> {
    let body = Limited::new(body, MAX_CALL_BYTES).collect().await.ok();
    let call = body.and_then(|body| serde_json::from_slice(&body.to_bytes()).ok());
    let id = |hex: &str| from_hex(hex).map_err(|_| Denial::Malformed("a token or an id"));
    let push = &shared.push;
    match call.ok_or(Denial::Malformed("the request"))? {
        _ if !push.is_on => Err(Denial::Off),
        Call::Watch { token, delay, subscription, event } => {
            let order = order(shared, subscription, Duration::from_secs(delay), &event)?;
            watch(shared, client, id(&token)?, order)?;
            push.save().await.map_err(|_| Denial::Full)
        }
        Call::Hush { token, ring, worth } => {
            let is_known = push.watches.lock().hush(id(&token)?, id(&ring)?, worth);
            is_known.then_some(()).ok_or(Denial::Missing)
        }
        Call::Unwatch { token } => {
            let token = id(&token)?;
            push.change(&shared.metrics, |watches| watches.unwatch(token));
            push.save().await.map_err(|_| Denial::Full)
        }
    }
}

fn order(shared: &Shared, to: Subscription, delay: Duration, event: &str) -> Result<Order, Denial> {
    let (uri, _) = admit(&shared.config.push, &to.endpoint).ok_or(Denial::Unlisted)?;
    message::request(&to, &uri, Vec::new(), "", 0).ok_or(Denial::Malformed("a key"))?;
    let envelope = Envelope::from_json(event).ok();
    let order = envelope.and_then(|(_, envelope)| Order::new(&envelope, to, delay, unix_time()));
    let order = order.ok_or(Denial::Malformed("the watch"))?;
    shared.quotas.admits_upload(Some(order.write_key)).then_some(order).ok_or(Denial::NotCarried)
}

fn watch(shared: &Shared, client: IpAddr, token: Token, order: Order) -> Result<(), Denial> {
    shared.push.change(&shared.metrics, |watches| {
        let (growth, now) = (watches.growth(token, &order), Instant::now());
        if growth > 0 && watches.bytes() + growth > shared.config.push.watch_bytes {
            return Err(Denial::Full);
        }
        if growth > 0 && shared.config.limits.connections_per_client.is_some() {
            let mut allowances = shared.push.allowances.lock();
            let per_s = WATCH_BYTES_PER_CLIENT_DAY / DAY.as_secs_f64();
            let full = || Bucket::full(per_s, WATCH_BYTES_PER_CLIENT_DAY, now);
            let bucket = allowances.entry(client_at(client)).or_insert_with(full);
            bucket.holds(growth, now).then(|| bucket.charge(growth)).ok_or(Denial::Allowance)?;
        }
        watches.watch(token, order);
        Ok(())
    })
}
