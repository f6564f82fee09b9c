//! A front that makes a relay push live events as strfry does: on a tick, to the subscriptions that are open then.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{SinkExt, StreamExt};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tungstenite::Message;

const TICK: Duration = Duration::from_millis(100);

pub async fn serve(listener: TcpListener, relay: SocketAddr) {
    while let Ok((client, _)) = listener.accept().await {
        tokio::spawn(pass_on(client, relay));
    }
}

/// Ends with an error when either side hangs up, and at once for a plain HTTP request.
async fn pass_on(client: TcpStream, relay: SocketAddr) -> Result<()> {
    client.set_nodelay(true)?;
    let mut client = tokio_tungstenite::accept_async(client).await?;
    let (mut relay, _) =
        tokio_tungstenite::connect_async_with_config(format!("ws://{relay}"), None, true).await?;
    // The subscriptions that have had their stored events, and the live events that wait for the tick.
    let (mut live, mut waiting) = (BTreeSet::new(), Vec::<(String, Message)>::new());
    let mut ticks = tokio::time::interval(TICK);
    loop {
        tokio::select! {
            message = client.next() => {
                let message = message.context("the client hung up")??;
                let (verb, name) = heading(&message);
                if verb == "REQ" || verb == "CLOSE" {
                    live.remove(&name);
                }
                relay.send(message).await?;
            }
            message = relay.next() => {
                let message = message.context("the relay hung up")??;
                let (verb, name) = heading(&message);
                if verb == "EVENT" && live.contains(&name) {
                    waiting.push((name, message));
                    continue;
                } else if verb == "EOSE" {
                    live.insert(name);
                }
                client.send(message).await?;
            }
            _ = ticks.tick() => {
                for (_, event) in waiting.drain(..).filter(|(name, _)| live.contains(name)) {
                    client.send(event).await?;
                }
            }
        }
    }
}

/// A frame's verb and the name of its subscription, either of which may be empty.
fn heading(message: &Message) -> (String, String) {
    let frame: Value = serde_json::from_str(message.to_text().unwrap_or("")).unwrap_or_default();
    [0, 1].map(|index| frame[index].as_str().unwrap_or("").to_owned()).into()
}
