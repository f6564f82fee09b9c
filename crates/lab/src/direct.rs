//! Talking to a relay without a client.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_protocol::wire::{Filter, FromRelay, req_frame};
use folkmoot_runtime::driver::{Connector, Transport};
use tokio::sync::mpsc;

const RECONNECT_AFTER: Duration = Duration::from_millis(500);

/// The JSON of one page of stored events for each filter.
pub async fn query(
    connector: &impl Connector,
    url: &str,
    filters: &[Filter],
) -> io::Result<Vec<String>> {
    let (mut relay, _) = connector.connect(url).await?;
    relay.send(Frame::Text(req_frame(0, filters).into()))?;
    poll_fn(|cx| relay.poll_flush(cx)).await?;
    let mut events = Vec::new();
    loop {
        let frame = poll_fn(|cx| relay.poll_frame(cx)).await?;
        let Some(text) = frame.text() else { continue };
        let Some(FromRelay::Event { json, .. }) = FromRelay::parse(text) else {
            return Ok(events);
        };
        events.push(json.to_owned());
    }
}

/// Sends frames to a relay for as long as there are any, connecting as often as it takes, and ignores its answers.
pub async fn shout(connector: impl Connector, url: String, mut frames: mpsc::Receiver<Arc<str>>) {
    while !frames.is_closed() {
        if let Ok((mut relay, _)) = connector.connect(&url).await {
            let _ended: io::Result<()> = poll_fn(|cx| {
                while relay.poll_frame(cx)?.is_ready() {}
                while let std::task::Poll::Ready(frame) = frames.poll_recv(cx) {
                    let Some(frame) = frame else { return relay.poll_flush(cx) };
                    relay.send(Frame::Text(frame))?;
                }
                let _flushed = relay.poll_flush(cx)?;
                std::task::Poll::Pending
            })
            .await;
        }
        tokio::time::sleep(RECONNECT_AFTER).await;
    }
}
