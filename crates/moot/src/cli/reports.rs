//! `moot reports`: the staff's queue of reported posts and appeals.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use folkmoot_client::{Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_session::api::{Case, CaseList, Cases, Ruling};
use folkmoot_session::reports::{Query, Selection};
use serde_json::json;

use super::filing::{account, done, label, patience, said, written};
use super::moderation::{self, Removal};
use super::output::{count, indented, note, remarks};
use super::time::{self, Moment};
use super::{Session, files};
use crate::owner::caller;

/// How much of a text the list shows.
const EXCERPT_CHARS: usize = 200;
/// And how many of the reports of one post.
const LISTED_REPORTS: usize = 3;

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    list: List,
}

#[derive(Debug, clap::Args)]
struct List {
    /// The appeals that wait, and not the reports
    #[arg(long)]
    appeals: bool,
    /// Those of both that have been dealt with, and by whom
    #[arg(long, conflicts_with = "appeals")]
    closed: bool,
    /// Only those about this member
    #[arg(long, value_name = "WHO")]
    about: Option<String>,
    /// Only those that this member has reported
    #[arg(long, value_name = "WHO")]
    from: Option<String>,
    /// Only those that this one of the staff has closed
    #[arg(long, value_name = "WHO", requires = "closed")]
    by: Option<String>,
    /// Go back further than 30 days
    #[arg(long, value_name = "WHEN", value_parser = time::moment)]
    since: Option<Moment>,
    #[arg(long, short = 'n', default_value_t = 20)]
    limit: usize,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Show one case in full
    Show { case: String },
    /// Save the files of a reported message
    Download {
        case: String,
        /// A file to write, a folder, or - for standard output
        #[arg(long, value_name = "PATH", default_value = ".")]
        to: PathBuf,
        /// Only this one of them, counting from 1
        #[arg(long, value_name = "N")]
        number: Option<usize>,
    },
    /// Hide the reported message, and close its case
    Remove(One),
    /// Time its author out, and close the case
    Timeout {
        #[command(flatten)]
        one: One,
        #[arg(value_parser = time::duration)]
        time: Duration,
    },
    /// Kick its author, and close the case
    Kick(Sanction),
    /// Ban its author, and close the case
    Ban {
        #[command(flatten)]
        sanction: Sanction,
        /// Also hide all that they posted
        #[arg(long)]
        purge: bool,
    },
    /// Grant an appeal
    Unban(One),
    /// Close cases that you have dealt with in some other way
    Resolve(Many),
    /// Close cases that call for nothing, or turn appeals down
    Dismiss(Many),
    /// Have closed cases wait again
    Reopen(Many),
}

#[derive(Debug, clap::Args)]
struct One {
    case: String,
    /// For the other staff. Whoever has appealed is shown it too
    #[arg(long, default_value = "", hide_default_value = true)]
    remark: String,
}

#[derive(Debug, clap::Args)]
struct Sanction {
    #[command(flatten)]
    one: One,
    /// Shown in the log, and to them
    #[arg(long, default_value = "", hide_default_value = true)]
    reason: String,
}

#[derive(Debug, clap::Args)]
struct Many {
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    cases: Vec<String>,
    /// All that wait, and that this member alone has reported
    #[arg(long, value_name = "WHO", group = "all")]
    from: Option<String>,
    /// All that this one of the staff has closed
    #[arg(long, value_name = "WHO", group = "all")]
    by: Option<String>,
    /// For the other staff. Whoever has appealed is shown it too
    #[arg(long, default_value = "", hide_default_value = true)]
    remark: String,
}

impl Args {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let Some(command) = self.command else { return self.list.run(session).await };
        let key = |case: &Case| case.about.person.key.0.to_string();
        match command {
            Command::Show { case } => {
                let Cases { cases, doubts, .. } = find(session, &case).await?;
                doubts.into_iter().for_each(|doubt| session.doubt(doubt));
                session.answer(&cases[0], in_words(&cases[0], usize::MAX, usize::MAX))
            }
            Command::Download { case, to, number } => {
                find(session, &case).await?;
                files::save(session, &session.community.reported_files(&case).await?, &to, number)
                    .await
            }
            Command::Remove(one) => {
                let remove = async |case: &Case| {
                    let post = case.post.as_ref().context("that is an appeal")?;
                    ensure!(!post.direct, "staff have no powers over direct messages");
                    let field = Field::MessageRemoved(case.about.person.key.0, post.id.0);
                    let edit = StaffCommand::Edit(vec![(field, Setting::Flag(true))]);
                    session.act([edit], "Removed.").await
                };
                one.act(session, "Removed the message.", remove).await
            }
            Command::Timeout { one, time } => {
                let time_out = async |case: &Case| {
                    moderation::Command::Timeout { who: key(case), time }.run(session).await
                };
                one.act(session, "Timed its author out.", time_out).await
            }
            Command::Kick(Sanction { one, reason }) => {
                let kick = async |case: &Case| {
                    moderation::Command::Kick(Removal::of(key(case), reason)).run(session).await
                };
                one.act(session, "Kicked its author.", kick).await
            }
            Command::Ban { sanction: Sanction { one, reason }, purge } => {
                let ban = async |case: &Case| {
                    if case.about.person.banned && (case.about.purged || !purge) {
                        let json = json!({ "state": "saved", "events": [] });
                        session.options.show(json, "They are banned already.");
                        return Ok(());
                    }
                    let removal = Removal::of(key(case), reason);
                    moderation::Command::Ban { removal, purge }.run(session).await
                };
                one.act(session, "Banned its author.", ban).await
            }
            Command::Unban(one) => {
                let unban = async |case: &Case| {
                    ensure!(case.ban.is_some(), "that is a report, and no appeal");
                    super::pardon::run(session, &[key(case)], false).await
                };
                one.act(session, "Lifted the ban.", unban).await
            }
            Command::Resolve(many) => many.decide(session, Ruling::Resolved).await,
            Command::Dismiss(many) => many.decide(session, Ruling::Dismissed).await,
            Command::Reopen(many) => many.decide(session, Ruling::Reopened).await,
        }
    }
}

async fn find(session: &Session<'_>, id: &str) -> Result<Cases> {
    let query = Query { id: Some(id.into()), limit: 1, ..Query::default() };
    Ok(session.community.cases(query, true, || patience(session)).await?)
}

impl One {
    /// Does something about a case, which gives the command's answer, and then closes it. If that fails or stays queued, the case waits.
    async fn act(
        self,
        session: &Session<'_>,
        deed: &str,
        act: impl AsyncFnOnce(&Case) -> Result<()>,
    ) -> Result<()> {
        let (case, text) =
            (&find(session, &self.case).await?.cases[0], format!("{deed} {}", self.remark));
        folkmoot_protocol::report::check_text(text.trim())?;
        act(case).await?;
        let chosen = (Selection::Cases(vec![case.id.0.to_string()]), Ruling::Resolved);
        let (filed, _) =
            session.community.decide_cases(chosen, &text, || patience(session)).await?;
        match filed.saved {
            true => note(format_args!("Case {:.8} is closed.", case.id.0)),
            false => note(format_args!("The closing of case {:.8} is queued.", case.id.0)),
        }
        Ok(())
    }
}

impl Many {
    async fn decide(self, session: &Session<'_>, ruling: Ruling) -> Result<()> {
        let selection = match (self.from, self.by) {
            (Some(who), _) => Selection::From(account(session, who).await?),
            (_, Some(who)) => Selection::ClosedBy(account(session, who).await?),
            _ => Selection::Cases(self.cases),
        };
        caller::act().await;
        let decided =
            session.community.decide_cases((selection, ruling), &self.remark, || patience(session));
        let (filed, cases) = decided.await?;
        let text = format!("{} {}.", verb(ruling), count(cases, "case"));
        done(session, filed, json!({ "state": "saved", "cases": cases }), &text).await
    }
}

impl List {
    async fn run(self, session: &Session<'_>) -> Result<()> {
        let list = match (self.appeals, self.closed) {
            (true, _) => CaseList::Appeals,
            (_, true) => CaseList::Closed,
            _ => CaseList::Waiting,
        };
        let mut keys = [None; 3];
        for (key, who) in keys.iter_mut().zip([self.about, self.from, self.by]) {
            if let Some(who) = who {
                *key = Some(account(session, who).await?);
            }
        }
        let ([about, from, by], since) = (keys, self.since.map(Moment::unix_s));
        let query = Query { list, about, from, by, since, limit: self.limit, ..Query::default() };
        let all = session.community.cases(query, true, || patience(session)).await?;
        all.doubts.iter().for_each(|doubt| session.doubt(doubt));
        for flooder in &all.flooders {
            note(format_args!(
                "warning: {} has filed so much that the rest of it was not read",
                label(flooder)
            ));
        }
        let mut parts = Vec::from_iter(
            all.cases.iter().map(|case| in_words(case, EXCERPT_CHARS, LISTED_REPORTS)),
        );
        let since = all.since.map(|ms| format!(" Read back to {}.", written(ms)));
        parts.push(format!(
            "Showing {} of {}. Waiting: {} and {}.{}",
            all.cases.len(),
            all.total,
            count(all.waiting, "reported message"),
            count(all.appeals, "appeal"),
            since.unwrap_or_default()
        ));
        session.answer(&all, parts.join("\n\n"))
    }
}

fn verb(ruling: Ruling) -> &'static str {
    match ruling {
        Ruling::Resolved => "Resolved",
        Ruling::Dismissed => "Dismissed",
        Ruling::Reopened => "Reopened",
    }
}

/// With at most so many characters of each text, and so many reports.
fn in_words(case: &Case, most: usize, shown: usize) -> String {
    let cut = |text: &str| match text.char_indices().nth(most) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    };
    let (about, post) = (&case.about, case.post.as_ref());
    let state = remarks([
        (post.is_some_and(|post| post.removed), "removed".into()),
        (about.person.banned, "banned".into()),
        (!about.person.banned && !about.present, "not a member".into()),
        (about.timed_out_until > Some(time::now_ms()), "timed out".into()),
        (case.seniors_only, "only for those who rank above them".into()),
    ]);
    let what = post.map_or("appeals".into(), |post| format!("in {}", post.place));
    let state = if state.is_empty() { state } else { format!(" ({state})") };
    let mut lines = vec![format!("{:.8}  {} {what}{state}", case.id.0, label(&about.person))];
    for version in post.iter().flat_map(|post| &post.versions) {
        let what = if version.edit { "edited" } else { "wrote" };
        lines.push(format!("{}  {what}: {}", written(version.at), cut(&version.text)));
        let file = |it: &folkmoot_session::api::Attached| {
            format!("file: {} ({})", it.name, files::size(it.size))
        };
        lines.extend(version.files.iter().map(file));
    }
    if let Some(post) = post.filter(|post| post.unproven) {
        let what = if post.versions.is_empty() { "it" } else { "another version" };
        lines.push(format!("not proven: a reporter could not get {what} from the relays"));
    }
    lines.extend(case.ban.iter().map(|ban| {
        said(ban.at, "banned by", &ban.by, &cut(ban.reason.as_deref().unwrap_or("(unreadable)")))
    }));
    let claimed = if post.is_some() { "reported by" } else { "appeal by" };
    let claims = case.claims.iter().take(shown);
    lines.extend(claims.map(|claim| said(claim.at, claimed, &claim.by, &cut(&claim.text))));
    if case.reporters > shown.min(case.claims.len()) {
        lines.push(format!("{} in all", count(case.reporters, "reporter")));
    }
    lines.extend(case.decisions.iter().map(|it| {
        said(it.at, &format!("{} by", verb(it.ruling).to_lowercase()), &it.by, &cut(&it.text))
    }));
    Vec::from_iter(lines.iter().map(|line| indented(line))).join("\n  ")
}
