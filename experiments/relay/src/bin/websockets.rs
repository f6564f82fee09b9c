//! `websockets LIBRARY CONNECTIONS FRAMES`: every 10 ms (67 ms for one frame), FRAMES frames of
//! 650 bytes go to each connection from one thread. Prints that thread's CPU for each frame.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::SinkExt;
use tokio::io::AsyncWriteExt;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::{Role, WebSocketConfig};

const ROUNDS: usize = 150;

fn parts(event: &[u8]) -> [&[u8]; 3] {
    [br#"["EVENT","sub","#, event, b"]"]
}

fn drain(clients: Vec<TcpStream>) {
    let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1024));
    let mut clients: Vec<_> = clients.into_iter().map(mio::net::TcpStream::from_std).collect();
    for (i, client) in clients.iter_mut().enumerate() {
        poll.registry().register(client, mio::Token(i), mio::Interest::READABLE).unwrap();
    }
    let mut buffer = vec![0; 1 << 20];
    while poll.poll(&mut events, None).is_ok() {
        events.iter().for_each(|event| drop(clients[event.token().0].read(&mut buffer)));
    }
}

async fn task(
    library: String,
    stream: TcpStream,
    mut events: tokio::sync::mpsc::UnboundedReceiver<Arc<[u8]>>,
) {
    stream.set_nonblocking(true).unwrap();
    let (stream, mut batch) = (tokio::net::TcpStream::from_std(stream).unwrap(), vec![]);
    match &*library {
        "tokio-tungstenite" => {
            let config = WebSocketConfig::default().read_buffer_size(2048);
            let mut ws = tokio_tungstenite::WebSocketStream::from_raw_socket(
                stream,
                Role::Server,
                Some(config),
            )
            .await;
            while events.recv_many(&mut batch, 99).await > 0 {
                for event in batch.drain(..) {
                    let text = String::from_utf8(parts(&event).concat()).unwrap();
                    ws.feed(tungstenite::Message::text(text)).await.unwrap();
                }
                ws.flush().await.unwrap();
            }
        }
        "tokio-websockets" => {
            let config = tokio_websockets::Config::default().flush_threshold(128 << 10);
            let mut ws = tokio_websockets::ServerBuilder::new().config(config).serve(stream);
            while events.recv_many(&mut batch, 99).await > 0 {
                for event in batch.drain(..) {
                    ws.feed(tokio_websockets::Message::text(Bytes::from(parts(&event).concat())))
                        .await
                        .unwrap();
                }
                ws.flush().await.unwrap();
            }
        }
        _ => {
            let stream = tokio::io::BufWriter::with_capacity(32 << 10, stream);
            let mut ws =
                fastwebsockets::WebSocket::after_handshake(stream, fastwebsockets::Role::Server);
            while events.recv_many(&mut batch, 99).await > 0 {
                for event in batch.drain(..) {
                    ws.write_frame(fastwebsockets::Frame::text(parts(&event).concat().into()))
                        .await
                        .unwrap();
                }
                ws.flush().await.unwrap();
            }
            ws.into_inner().shutdown().await.unwrap();
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<_> = std::env::args().collect();
    let (connections, frames): (usize, usize) =
        (args[2].parse().unwrap(), args[3].parse().unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut clients, mut direct, mut senders) = (vec![], vec![], vec![]);
    for _ in 0..connections {
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.set_nonblocking(true).unwrap();
        clients.push(client);
        let (server, _) = listener.accept().unwrap();
        server.set_nodelay(true).unwrap();
        if args[1] == "direct" {
            direct.push((server, Vec::<u8>::new()));
        } else {
            let (sender, events) = tokio::sync::mpsc::unbounded_channel();
            senders.push(sender);
            tokio::spawn(task(args[1].clone(), server, events));
        }
    }
    std::thread::spawn(|| drain(clients));
    let cpu = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    let mut ticks = tokio::time::interval(Duration::from_millis(if frames == 1 { 67 } else { 10 }));
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    tokio::time::sleep(Duration::from_millis(200)).await;
    let before = cpu();
    for _ in 0..ROUNDS {
        ticks.tick().await;
        for _ in 0..frames {
            let event: Arc<[u8]> = [b'x'; 650].into();
            senders.iter().for_each(|sender| sender.send(event.clone()).unwrap());
            for (_, buffer) in &mut direct {
                let header = FrameHeader { opcode: OpCode::Data(Data::Text), ..Default::default() };
                header
                    .format(parts(&event).iter().map(|part| part.len() as u64).sum(), buffer)
                    .unwrap();
                parts(&event).iter().for_each(|part| buffer.extend_from_slice(part));
            }
        }
        for (stream, buffer) in &mut direct {
            stream.write_all(buffer).unwrap();
            buffer.clear();
        }
    }
    ticks.tick().await;
    let spent = Duration::try_from(cpu() - before).unwrap();
    println!(
        "{} {connections}x{frames}: {} ns a frame",
        args[1],
        spent.as_nanos() as usize / (ROUNDS * frames * connections)
    );
}
