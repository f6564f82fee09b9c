//! Proxies that the environment names.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::harness::{Kind, World};

/// Speaks SOCKS5 and HTTP's CONNECT, to "ana" with the password "a@b". Whatever it is asked for, it connects to one relay.
struct Proxy {
    address: SocketAddr,
    asked: Arc<Mutex<Vec<String>>>,
    _runtime: Runtime,
}

impl Proxy {
    fn to(relay: SocketAddr) -> Self {
        let (runtime, asked) = (Runtime::new().unwrap(), Arc::<Mutex<Vec<_>>>::default());
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, noted) = (listener.local_addr().unwrap(), asked.clone());
        runtime.spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let noted = noted.clone();
                tokio::spawn(async move {
                    let target = match client.read_u8().await? {
                        5 => socks(&mut client).await?,
                        _ => connect(&mut client).await?,
                    };
                    noted.lock().unwrap().push(target);
                    anyhow::Ok(
                        copy_bidirectional(&mut client, &mut TcpStream::connect(relay).await?)
                            .await?,
                    )
                });
            }
        });
        Self { address, asked, _runtime: runtime }
    }
}

async fn socks(client: &mut TcpStream) -> Result<String> {
    async fn field(client: &mut TcpStream) -> Result<String> {
        let mut bytes = vec![0; client.read_u8().await?.into()];
        client.read_exact(&mut bytes).await?;
        Ok(String::from_utf8(bytes)?)
    }
    const CONNECT_BY_NAME: u32 = 0x05_01_00_03;
    let _methods = field(client).await?;
    client.write_all(&[5, 2]).await?;
    let _version = client.read_u8().await?;
    ensure!([field(client).await?, field(client).await?] == ["ana", "a@b"]);
    client.write_all(&[1, 0]).await?;
    ensure!(client.read_u32().await? == CONNECT_BY_NAME);
    let (name, port) = (field(client).await?, client.read_u16().await?);
    client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await?;
    Ok(format!("{name}:{port}"))
}

async fn connect(client: &mut TcpStream) -> Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(client.read_u8().await?.into());
    }
    let is_ana = head.contains("Proxy-Authorization: Basic YW5hOmFAYg==");
    let status = if is_ana { "200 OK" } else { "407 Who are you" };
    client.write_all(format!("HTTP/1.1 {status}\r\n\r\n").as_bytes()).await?;
    ensure!(is_ana);
    Ok(head.split(' ').nth(1).unwrap_or_default().into())
}

/// A relay's address at which any direct connection is noticed.
fn tripwire() -> (std::net::TcpListener, String) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let host = format!("localhost:{}", listener.local_addr().unwrap().port());
    (listener, host)
}

#[test]
fn every_connection_goes_through_the_proxy_which_looks_the_name_up() {
    for (variable, scheme) in
        [("http_proxy", "http"), ("ALL_PROXY", "socks5h"), ("all_proxy", "socks5")]
    {
        let (world, (direct, host)) = (World::empty(Kind::Ours, 1), tripwire());
        let (proxy, mut olive) = (Proxy::to(world.relays[0].address()), world.owner.clone());
        olive.environment = vec![(variable, format!("{scheme}://ana:a%40b@{}", proxy.address))];
        olive.ok(["create", "Commons", "--relay", &format!("ws://{host}")]);
        olive.say("unseen");
        assert_eq!(olive.read(), ["unseen"]);
        assert!(proxy.asked.lock().unwrap().iter().all(|target| *target == host));
        assert!(direct.accept().is_err(), "a connection went round {scheme}");
    }
}

#[test]
fn a_proxy_that_fails_is_named_and_never_gone_round() {
    let (world, (direct, host)) = (World::empty(Kind::Ours, 1), tripwire());
    let (proxy, mut olive) = (Proxy::to(world.relays[0].address()), world.owner.clone());
    let unheard = tokio::net::TcpSocket::new_v4().unwrap();
    unheard.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let dead = unheard.local_addr().unwrap();
    for (value, reason) in [
        (format!("socks5h://{dead}"), format!("the proxy at {dead} failed")),
        (format!("http://{}", proxy.address), "authorization required".into()),
        (format!("sock5://{}", proxy.address), "ALL_PROXY must be".into()),
    ] {
        olive.environment = vec![("ALL_PROXY", value)];
        olive.fails(["create", "Commons", "--relay", &format!("ws://{host}")], &reason);
    }
    assert!(direct.accept().is_err());

    olive.environment = vec![("ALL_PROXY", dead.to_string()), ("NO_PROXY", "127.0.0.0/8".into())];
    olive.ok(["create", "Commons", "--relay", world.relays[0].url()]);
}
