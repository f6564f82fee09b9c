//! A front that gives a relay the policy of someone else's. It serves no document, so clients speak only NIP-01 to it.

use anyhow::{Context, Result};
use futures_util::{SinkExt, StreamExt};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

use super::Relay;

/// What becomes of a client's frame.
pub enum Passage {
    On(Value),
    /// The client gets these, and the relay nothing.
    Answered(Vec<Value>),
}

pub struct Front {
    pub url: String,
    _runtime: Runtime,
}

impl Front {
    /// Each connection has its own clone of `policy`.
    pub fn before(
        relay: &Relay,
        policy: impl FnMut(Value) -> Passage + Clone + Send + 'static,
    ) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (url, relay) =
            (format!("ws://{}", listener.local_addr().unwrap()), relay.url().to_owned());
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(pass_on(client, relay.clone(), policy.clone()));
            }
        });
        Self { url, _runtime: runtime }
    }
}

async fn pass_on(
    client: TcpStream,
    relay: String,
    mut policy: impl FnMut(Value) -> Passage,
) -> Result<()> {
    client.set_nodelay(true)?;
    let mut client = tokio_tungstenite::accept_async(client).await?;
    let (mut relay, _) = tokio_tungstenite::connect_async_with_config(relay, None, true).await?;
    loop {
        tokio::select! {
            message = client.next() => {
                let tungstenite::Message::Text(frame) = message.context("the client hung up")?? else { continue };
                match policy(serde_json::from_str(&frame)?) {
                    Passage::On(frame) => relay.send(frame.to_string().into()).await?,
                    Passage::Answered(frames) => {
                        for frame in frames {
                            client.send(frame.to_string().into()).await?;
                        }
                    }
                }
            }
            message = relay.next() => client.send(message.context("the relay hung up")??).await?,
        }
    }
}
