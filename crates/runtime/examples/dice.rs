//! A bot that answers `!roll` and `!roll 20` in every public channel.
//!
//! ```text
//! cargo run -p folkmoot-runtime --example dice -- HOME_DIR INVITE_LINK
//! ```

use anyhow::{Context, Result, ensure};
use folkmoot_runtime::client::Membership;
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::timeline::Update;
use folkmoot_runtime::{Duty, Error, Home, Identity};

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let (folder, link) =
        arguments.next().zip(arguments.next()).context("give a folder and an invite link")?;
    let home = match Home::open(&folder, None) {
        Err(Error::NoIdentity) => Home::create(&folder, "dice (bot)", Identity::generate(), None)?,
        opened => opened?,
    };

    // Joining again after a restart is harmless.
    let community = home.join(link.parse()?, Duty::Member).await?;
    let mut updates = community.updates();
    let status = community
        .until(|status| match status.membership {
            Membership::Unknown => false,
            Membership::Joining(joining) => !joining.is_waiting(),
            Membership::Member => status.hold.is_none(),
            _ => true,
        })
        .await?;
    ensure!(status.membership == Membership::Member, "not admitted: {:?}", status.membership);

    // This also fetches what was said while the bot was away. Each post comes once, even across restarts.
    for channel in
        community.view().await?.channels().iter().filter(|channel| !channel.id.is_private())
    {
        community.follow(channel.id).await?;
    }
    while let Some(update) = updates.next().await {
        let Update::Posted { post, .. } = update else { continue };
        let Some(sides) = post.text.strip_prefix("!roll") else { continue };
        let sides = sides.trim().parse().unwrap_or(6_u32).max(1);
        let text = format!("{} rolls {} of {sides}.", post.name, rand::random_range(1..=sides));
        let reply = Body::Post { text, reply_to: Some(post.id), mentions: vec![post.author] };
        if let Err(error) = community.send(post.channel, reply).await {
            eprintln!("cannot answer: {error}");
        }
    }
    Ok(())
}
