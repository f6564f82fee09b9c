//! Calls about reports, appeals and notes.

use anyhow::{Result, bail, ensure};
use folkmoot_runtime::host::{Instant, sleep, sleep_until};
use folkmoot_session::api::ReportCall;
use folkmoot_session::reports::{Query, Selection};
use serde_json::{Value, json};

use crate::limits::{MAX_CASES, PAGE_PATIENCE, STAFF_PATIENCE};
use crate::seat::Seat;

pub async fn reports(seat: &Seat, call: ReportCall) -> Result<Value> {
    let (community, give_up) = (&seat.community, || sleep(STAFF_PATIENCE));
    let began = Instant::now();
    let stop_reading = || sleep_until(reading_deadline(began, Instant::now()));
    let fetches = |fetch: Option<bool>| fetch != Some(false);
    Ok(match call {
        ReportCall::Report { post, reason } => {
            json!(community.report(post.0, &reason.unwrap_or_default(), give_up).await?)
        }
        ReportCall::OwnBan { fetch } => {
            json!(community.own_ban(fetches(fetch), stop_reading).await?)
        }
        ReportCall::Appeal { text } => json!(community.appeal(&text, give_up).await?),
        ReportCall::Reports { list, about, from, by, since, offset, limit, fetch } => {
            ensure!(limit <= MAX_CASES, "ask for at most {MAX_CASES} at a time");
            let [about, from, by] = [about, from, by].map(|key| key.map(|id| id.0));
            let (list, offset) = (list.unwrap_or_default(), offset.unwrap_or(0));
            let since = since.map(|ms| ms / 1000);
            let query = Query { list, about, from, by, id: None, since, offset, limit };
            json!(community.cases(query, fetches(fetch), stop_reading).await?)
        }
        ReportCall::Decide { ruling, cases, from, by, text } => {
            let selection = match (cases, from, by) {
                (Some(ids), None, None) => {
                    ensure!(ids.len() <= MAX_CASES, "name at most {MAX_CASES} at a time");
                    Selection::Cases(ids.iter().map(|id| id.0.to_string()).collect())
                }
                (None, Some(from), None) => Selection::From(from.0),
                (None, None, Some(by)) => Selection::ClosedBy(by.0),
                _ => bail!("give one of `cases`, `from` and `by`"),
            };
            json!(
                community
                    .decide_cases((selection, ruling), &text.unwrap_or_default(), give_up)
                    .await?
                    .0
            )
        }
        ReportCall::Notes { member, fetch } => {
            json!(community.notes(member.0, fetches(fetch), stop_reading).await?)
        }
        ReportCall::AddNote { member, text } => {
            json!(community.add_note(member.0, &text, give_up).await?)
        }
        ReportCall::RemoveNote { member, note } => {
            json!(community.remove_note((member.0, note.0), give_up).await?)
        }
    })
}

/// When a wait that begins `now` ends, in a call that only reads. There is another for as long as entries keep coming.
fn reading_deadline(began: Instant, now: Instant) -> Instant {
    (now + STAFF_PATIENCE).min(began + PAGE_PATIENCE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_that_keep_coming_do_not_prolong_a_reading_past_a_pages_patience() {
        let began = Instant::now();
        assert_eq!(reading_deadline(began, began), began + STAFF_PATIENCE);
        let last = (0..100).fold(began, |now, _| reading_deadline(began, now));
        assert_eq!(last, began + PAGE_PATIENCE);
    }
}
