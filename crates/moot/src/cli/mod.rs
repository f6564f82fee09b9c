//! The commands of a member, and of staff. `docs/reference/cli.md` is the reference.

mod audit;
mod begun_move;
mod channels;
mod chat;
mod checkpoints;
mod communities;
mod direct;
mod export;
mod files;
mod filing;
mod filters;
mod format;
mod go_on;
mod identity;
mod invites;
mod moderation;
mod name;
mod options;
mod outbox;
mod output;
mod owner;
mod pardon;
mod read;
mod relays;
mod reports;
mod roles;
mod roster;
mod search;
mod session;
mod settings;
mod status;
mod steward;
mod threads;
mod time;

use folkmoot_runtime::Duty;

pub use self::options::Options;
pub use self::output::note;
use self::session::Session;
pub use self::session::{Held, Incomplete, Queued};
use crate::owner::{Life, caller};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Identity(identity::Command),
    #[command(flatten)]
    Communities(communities::Command),
    #[command(flatten)]
    Inside(Inside),
    /// Stay online to admit newcomers, rotate keys and send what is queued, in all your communities
    Steward,
}

/// Commands that open one community, do something, and close it.
#[derive(Debug, clap::Subcommand)]
pub enum Inside {
    #[command(flatten)]
    Chat(chat::Command),
    /// List your direct conversations and requests, or accept, close or block one
    Dms(direct::Args),
    /// List the messages and staff actions that are still queued, and why
    Outbox(outbox::Args),
    #[command(flatten)]
    Read(read::Command),
    /// Fetch the messages that this device lacks, and search them all, newest first
    Search(search::Args),
    /// Write the messages of every channel that you can read to a folder, as JSON lines, with their files
    ExportHistory(export::Args),
    #[command(flatten)]
    Threads(threads::Command),
    #[command(flatten)]
    Files(files::Command),
    #[command(flatten)]
    Status(status::Command),
    #[command(flatten)]
    Channels(channels::Command),
    #[command(flatten)]
    Invites(invites::Command),
    #[command(flatten)]
    Roster(roster::Command),
    #[command(flatten)]
    Roles(roles::Command),
    #[command(flatten)]
    Moderation(moderation::Command),
    /// Show or change the filters: blocked words and domains, limits on repeats and mentions, and what a steward may do
    Filter(filters::Args),
    #[command(flatten)]
    Filing(filing::Command),
    /// List the reported messages and appeals that wait for the staff, or deal with one
    Reports(reports::Args),
    #[command(flatten)]
    Settings(settings::Command),
    #[command(flatten)]
    Audit(audit::Command),
}

impl Command {
    /// Nothing if it needs only the identity.
    pub fn life(&self) -> Option<Life> {
        match self {
            Self::Identity(_) => None,
            Self::Inside(Inside::Read(read::Command::Read { follow: true, .. }))
            | Self::Steward => Some(Life::Resident),
            Self::Communities(_) | Self::Inside(_) => Some(Life::Short),
        }
    }

    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let duty = if self.life() == Some(Life::Resident) { Duty::Steward } else { Duty::StandIn };
        match self {
            Self::Identity(command) => command.run(options),
            Self::Communities(command) => command.run(options).await,
            Self::Inside(command) => {
                let work = async |session: &Session<'_>| {
                    tokio::select! {
                        biased;
                        result = command.run(session) => result,
                        () = caller::interrupted() => Ok(()),
                    }
                };
                Session::open(options, &options.open_home()?, duty).await?.run(work).await
            }
            Self::Steward => steward::run(options).await,
        }
    }
}

impl Inside {
    /// Whether it waits for that on a device which began from a checkpoint. Only those named here do without.
    fn takes_whole_log(&self, view: &folkmoot_client::View) -> bool {
        match self {
            Self::Outbox(_) | Self::Status(_) => false,
            Self::Chat(_)
            | Self::Read(_)
            | Self::Threads(_)
            | Self::Files(_)
            | Self::Channels(channels::Command::Channels)
            | Self::Roles(roles::Command::Roles) => view.needs_whole_log(),
            Self::Dms(_) => view.predates_base(),
            _ => true,
        }
    }

    async fn run(self, session: &Session<'_>) -> anyhow::Result<()> {
        if !matches!(self, Self::Outbox(_)) {
            session.catch_up().await?;
        }
        if self.takes_whole_log(&session.community.latest_view().await?) {
            checkpoints::require_whole_log(session).await?;
        }
        if !matches!(self, Self::Outbox(_) | Self::Chat(_)) {
            name::pass_on(session).await?;
        }
        match self {
            Self::Chat(command) => command.run(session).await,
            Self::Dms(args) => args.run(session).await,
            Self::Outbox(args) => args.run(session).await,
            Self::Read(command) => command.run(session).await,
            Self::Search(args) => args.run(session).await,
            Self::ExportHistory(args) => args.run(session).await,
            Self::Threads(command) => command.run(session).await,
            Self::Files(command) => command.run(session).await,
            Self::Status(command) => command.run(session).await,
            Self::Channels(command) => command.run(session).await,
            Self::Invites(command) => command.run(session).await,
            Self::Roster(command) => command.run(session).await,
            Self::Roles(command) => command.run(session).await,
            Self::Moderation(command) => command.run(session).await,
            Self::Filter(args) => args.run(session).await,
            Self::Filing(command) => command.run(session).await,
            Self::Reports(args) => args.run(session).await,
            Self::Settings(command) => command.run(session).await,
            Self::Audit(command) => command.run(session).await,
        }
    }
}
