//! `moot demo`: eight relay processes and a small community with bots, all in a folder that goes when it ends.

mod bots;
mod site;

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Stdio;

use anyhow::{Context, Result};
use folkmoot_client::{InviteTerms, Outcome, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::invite::Invite;
use folkmoot_runtime::{Community, Duty, Home, Identity, Ownership};
use folkmoot_session::staff::{self, MemberRoleFields};
use futures_util::future::try_join_all;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use self::site::Site;
use crate::app::{self, App};
use crate::cli::Options;

const RELAYS: usize = 8;
const NAME: &str = "Tidewater Commons (demo)";

/// Beside #general: name, topic, and whether it is private.
const CHANNELS: [(&str, &str, bool); 3] = [
    ("tide-table", "A demo bot posts here every few seconds", false),
    ("raid-practice", "A demo bot spams here until you ban it", false),
    ("staff-room", "Only those who are added can read this", true),
];

/// Member roles that anyone may pick and mention: name, colour, and the channel that it opens.
const ROLES: [(&str, u32, Option<&str>); 2] =
    [("Sailors", 0x3f7fd0, Some("boathouse")), ("Birders", 0x2f9e6b, None)];

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    app: app::Args,
    /// Serve the static site in this folder too, and open an invite in it
    #[arg(long, value_name = "FOLDER")]
    site: Option<PathBuf>,
}

pub async fn run(args: Args, options: &Options) -> Result<()> {
    let interrupted = pin!(crate::interrupted()?);
    let folder = tempfile::Builder::new().prefix("folkmoot-demo-").tempdir()?;
    let (mut relays, mut app) = (Vec::new(), None);
    let result = tokio::select! {
        () = interrupted => Ok(()),
        result = play(folder.path(), &mut relays, &mut app, &args, options) => result,
    };
    for relay in &mut relays {
        relay.kill().await?;
    }
    close_homes(folder.path(), app).await?;
    result
}

/// Whatever still ran would write to the folder while that is deleted, or make it again.
async fn close_homes(folder: &Path, app: Option<App>) -> Result<()> {
    if let Some(app) = app {
        app.close().await?;
    }
    for entry in std::fs::read_dir(folder)? {
        let home = entry?.path();
        // A visitor's may be open in another process.
        if Home::is_at(&home)
            && let Ok(ownership) = Ownership::try_take(&home)
        {
            ownership.give_up().await?;
        }
    }
    Ok(())
}

async fn play(
    folder: &Path,
    relays: &mut Vec<Child>,
    app: &mut Option<App>,
    args: &Args,
    options: &Options,
) -> Result<()> {
    folkmoot_runtime::driver::reach_loopback_directly();
    let moot = std::env::current_exe()?;
    for number in 0..RELAYS {
        let mut relay = Command::new(&moot);
        relay.args(["relay", "--listen", "127.0.0.1:0", "--threads", "1", "--data"]);
        relay.arg(folder.join(format!("relay-{number}"))).env("MOOT_LOG", "error");
        relay.arg("--notes").arg(folder.join("notes"));
        relays.push(relay.stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?);
    }
    let urls = try_join_all(relays.iter_mut().map(url_of)).await?;

    let home = Home::create(folder.join("owner"), "demo-owner", Identity::generate(), None)?;
    crate::owner::serve(home.dir()).await?;
    let (community, invite) = found(&home, urls.clone()).await?;
    let site = match &args.site {
        Some(folder) => Some(Site::open(folder, &community).await?),
        None => None,
    };
    let paper = community.recovery_key().await?.context("the founder has no recovery key")?;
    let bots = bots::join(folder, &invite, &community).await?;
    community.close().await?;
    let app = app.insert(App::start(home.dir(), None, &args.app, None).await?);

    let links = site.as_ref().map(|site| (site.admin_link(), site.address.link(&invite)));
    let (_redirect, in_a_browser) = match &links {
        None => (app.show(&args.app), String::new()),
        Some((admin, member)) => (
            args.app.open(admin),
            format!(
                "Join in your browser. The first to use this link is made an admin:\n\n  {admin}\n\n\
                 To be a second member, open this one in another browser profile:\n\n  {member}\n\n"
            ),
        ),
    };
    let (admin_link, member_link) = links.unzip();

    let (moot, owner, guest) = (moot.display(), home.dir().display(), folder.join("you"));
    let (guest, pids) = (guest.display(), Vec::from_iter(relays.iter().filter_map(Child::id)));
    options.show(
        json!({
            "app": app.link(), "link": invite.to_string(), "owner_home": owner.to_string(),
            "relays": urls, "relay_pids": pids, "admin_link": admin_link, "member_link": member_link,
            "recovery_key": paper.to_string(),
        }),
        format_args!(
            "{NAME} is running on {RELAYS} relays, with {} demo bots.\n\n\
             {in_a_browser}The app, signed in as its owner:\n\n  \
             {}\n\n\
             To join as someone else, run `{moot} --home {guest} app` and paste the invite below. \
             Or in a terminal:\n\n  \
             {moot} --home {guest} init --name you\n  \
             {moot} --home {guest} join {invite}\n  \
             {moot} --home {guest} send general hello\n  \
             {moot} --home {guest} role pick Sailors\n  \
             {moot} --home {guest} read --dm 'Echo (demo bot)'\n  \
             {moot} --home {guest} read general --follow\n\n\
             To act as its owner, see what was reported and blocked, and lock the spammer out:\n\n  \
             {moot} --home {owner} reports\n  \
             {moot} --home {owner} filter\n  \
             {moot} --home {owner} ban --purge '{}'\n  \
             {moot} --home {owner} log\n\n\
             To take the community over with its recovery key, as if the owner's key were lost, once you have joined:\n\n  \
             echo {paper} | {moot} --home {guest} owner take --lost --keep-member\n\n\
             Any three relays can be killed without stopping the chat. Their process ids are {pids:?}.\n\
             Ctrl-C stops everything, and deletes it.",
            bots.len(),
            app.link(),
            bots::spammer(&bots)?,
        ),
    );
    tokio::try_join!(
        try_join_all(bots.into_iter().map(bots::Bot::run)),
        try_join_all(site.map(|site| site.serve(&home))),
    )?;
    Ok(())
}

async fn url_of(relay: &mut Child) -> Result<String> {
    let mut lines = BufReader::new(relay.stdout.take().context("the relay has no output")?).lines();
    lines.next_line().await?.context("a relay failed to start")
}

async fn found(home: &Home, relays: Vec<String>) -> Result<(Community, Invite)> {
    let community = home.found(NAME, relays, Duty::Steward).await?;
    community.until(|status| status.unsaved == 0 && status.hold.is_none()).await?;
    for (name, topic, private) in CHANNELS {
        let topic = |id| vec![(Field::ChannelTopic(id), Setting::Text(topic.into()))];
        let view = community.view().await?;
        let (_, commands) = staff::create_channel(&view, name, private, &mut rand::rng(), topic)?;
        for command in commands {
            community.staff(command).await?;
        }
    }
    for (name, colour, channel) in ROLES {
        let fields = MemberRoleFields {
            name: Some(name.into()),
            colour: Some(colour),
            open: Some(true),
            mentionable: Some(true),
        };
        let (role, command) = fields.create(&community.view().await?, None, &mut rand::rng())?;
        community.staff(command).await?;
        let Some(channel) = channel else { continue };
        let topic = |id| {
            vec![(Field::ChannelTopic(id), Setting::Text(format!("Only {name} can read this")))]
        };
        let view = community.view().await?;
        let (_, commands) =
            staff::create_role_channel(&view, channel, role, &mut rand::rng(), topic)?;
        community.staff_all(commands, std::future::pending::<()>()).await?;
    }
    let invite = invite(&community, InviteTerms::default()).await?;
    Ok((community, invite))
}

async fn invite(owner: &Community, terms: InviteTerms) -> Result<Invite> {
    match owner.staff(StaffCommand::Invite(terms)).await? {
        Outcome::Invite(invite) => Ok(*invite),
        _ => anyhow::bail!("the client made no invite"),
    }
}
