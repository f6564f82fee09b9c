//! The `moot` command.

mod relay;

use clap::Parser;

#[derive(Debug, Parser)]
enum Command {
    /// Run a Nostr relay
    Relay(relay::Args),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let Command::Relay(args) = Command::parse();
    relay::run(args).await
}
