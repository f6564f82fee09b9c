//! The client's status in a member's words.

use folkmoot_client::{
    Copying, Hold, Membership, Owed, Setting, Status, Verification, View, Witnessing,
};
use folkmoot_protocol::checkpoint::Warrant;
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, Scope};

use crate::names;

/// How many of a private channel's members are named as those who can copy it.
const COPIERS_NAMED: usize = 5;

/// Relays that lack less than one envelope in so many are only being checked.
const SENT_WHEN_COPYING: u64 = 20;

pub const FILES_GIVEN_UP: &str = "Some files could not be copied, and go with the old servers. While those run, \
    you can still copy the ones that you can read (`moot servers copy`).";

pub const DISK_BEHIND: &str =
    "the disk is full or has stalled, and changes to the community are not shown until it has them";

/// What is shown of a relay's reason for failing its check: a line or two, since a stranger wrote it.
const MAX_QUOTED_REFUSAL_CHARS: usize = 200;

/// What relays call a date that they will not take.
const DATE_WORDS: [&str; 5] = ["created_at", "expired", "future", "timestamp", "creation date"];

/// A relay's own words, kept short and on one line.
pub fn quote_refusal(reason: &str) -> String {
    let words = reason.chars().filter(|c| !c.is_control()).take(MAX_QUOTED_REFUSAL_CHARS);
    format!("\"{}\"", String::from_iter(words))
}

/// What to add to a relay's refusal of something that we dated just now. It may be nothing.
pub fn clock_advice(refusal: &str) -> &'static str {
    let is_about_the_date = DATE_WORDS.iter().any(|word| refusal.contains(word));
    if is_about_the_date { "; check this device's clock" } else { "" }
}

/// What the client is waiting for.
pub fn obstacle(status: &Status) -> String {
    let connected = status.relays.iter().filter(|relay| relay.connected).count();
    let refusal = status.relays.iter().find_map(|relay| relay.refusal.as_ref());
    match (status.membership, status.hold, refusal) {
        _ if status.disk_behind => DISK_BEHIND.into(),
        (Membership::Joining(joining), None | Some(Hold::NotAdmitted), _) => {
            format!("{joining}{}", common_refusal(status))
        }
        (_, Some(hold @ (Hold::Offline { .. } | Hold::CatchingUp)), _) => {
            format!("{hold}{}", common_refusal(status))
        }
        (_, Some(hold), _) => hold.to_string(),
        (_, None, Some(refusal)) => {
            format!(
                "too few relays have acknowledged, and one says: {refusal}{}",
                clock_advice(refusal)
            )
        }
        (_, None, None) => {
            format!("waiting for the relays ({connected} of {} connected)", status.relays.len())
        }
    }
}

/// If half of the relays have refused something, that is likely to be the real cause of a wait. Otherwise it is empty.
fn common_refusal(status: &Status) -> String {
    let connected = status.relays.iter().filter(|relay| relay.connected);
    let refusals = Vec::from_iter(connected.filter_map(|relay| relay.refusal.as_deref()));
    let (count, all) = (refusals.len(), status.relays.len());
    refusals.first().filter(|_| 2 * count >= all).map_or(String::new(), |why| {
        let (words, advice) = (quote_refusal(why), clock_advice(why));
        format!(", but {count} of {all} relays have refused this device. One says {words}{advice}")
    })
}

/// What an owner must agree to before moving the community without a quorum.
pub const RESCUE_RISK: &str = "The relays in reach may lack a recent ban, demotion or new key, or may be hiding one. \
    Until a member who has it comes over, it does not count on the new relays, and a banned account can read there. \
    Members who can reach only old relays that have not heard of the move go on under the old key, and later bans do \
    not protect what they write. Messages that only the lost relays hold are left behind.";

pub const COPY_UNFINISHED: &str = "the community has moved, but not all of its history could be copied. \
    The former relays are still read, and retiring them copies from them again";

/// The owner's way out of the doubt about a key that only former staff or an earlier owner may have.
pub const KEY_MAY_BE_GONE: &str = "If a key from a term that is over can no longer come, as when only a thief had it, the owner can give up \
    whatever was said under it, by accepting the loss (`moot format accept --from WHEN`). Reads then only warn.";

/// Why the former relays cannot be retired yet, and who can do something about it.
pub fn still_owed(view: &View, status: &Status, owed: &[Owed]) -> String {
    let mut lines = vec![
        "The community is on its new relays, but keep the former ones running: they may hold history that is nowhere else."
            .to_owned(),
    ];
    let absent = status.former_relays.iter().filter(|relay| !relay.connected);
    let absent: Vec<_> = absent.map(|relay| relay.url.as_str()).collect();
    let is_owed = |url: &&str| owed.iter().any(|each| each.from.iter().any(|from| from == url));
    let needed: Vec<_> = absent.iter().copied().filter(is_owed).collect();
    if !needed.is_empty() {
        lines.push(format!(
            "- Nothing can be copied from what is out of reach: {}.",
            needed.join(", ")
        ));
    }
    for Owed { scope, from, lacks_keys } in owed {
        let from =
            Vec::from_iter(from.iter().map(String::as_str).filter(|url| !absent.contains(url)));
        let from = if from.is_empty() { continue } else { from.join(", ") };
        lines.push(match *scope {
            Scope::Community if view.has_too_many_void_channels() => format!(
                "- Former staff have made more channels that do not count than can be copied from {from}, so the copy \
                 cannot be called whole. Issue those that matter again from the audit log, and copy once more."
            ),
            Scope::Community if *lacks_keys => format!(
                "- The public channels are copied from {from}, but for anything under a rotation whose key the owner lacks. \
                 It may come once its signer is online, or a steward who has it."
            ),
            Scope::Community => format!(
                "- The log and the public channels are not wholly copied from {from}: \
                 those did not give it all, or most of the listed relays did not take it all. The owner can try again."
            ),
            Scope::Channel(channel) => {
                let (name, who) = private_scope(view, channel, *lacks_keys);
                format!(
                    "- {name} is not wholly copied from {from}. One of its members who has all its keys \
                     must come online (`moot relays copy`): {who}."
                )
            }
        });
    }
    if owed.iter().any(|each| each.lacks_keys) && !status.attesters.is_empty() {
        let named =
            status.attesters.iter().take(COPIERS_NAMED).map(|&key| names::describe(view, key));
        lines.push(format!(
            "- These say that they hold a key which is lacking: {}. If that is false, it stops counting once they are banned with their posts hidden (--purge).",
            Vec::from_iter(named).join(", ")
        ));
    }
    if owed.iter().any(|each| each.lacks_keys) {
        lines.push(format!("- {KEY_MAY_BE_GONE}"));
    }
    lines.push(
        "Until then they are still read, and one that has lost its data stays owed. The owner retires them on the Trust page (`moot relays retire`), and can choose to give up what is listed here (--anyway)."
            .to_owned(),
    );
    lines.join("\n")
}

/// Says whose files a change is waiting for, and who can copy them.
pub fn files_owed(view: &View, owed: &[Scope]) -> String {
    let mut lines = vec!["only those who can read a post can find its files.".to_owned()];
    for &scope in owed {
        let Scope::Channel(channel) = scope else {
            lines.push("- This device lacks early keys of the public channels, so one of the staff who can read all of them must copy the missing files (`moot servers copy`).".into());
            continue;
        };
        let (name, who) = private_scope(view, channel, true);
        lines.push(format!(
            "- {name} needs a member who has all its keys to come online (`moot servers copy`): {who}."
        ));
    }
    if view.authority().succession().is_some() {
        lines.push(format!("- {KEY_MAY_BE_GONE}"));
    }
    lines.push("Until then the old servers are still read. Give the change again when that is done, or choose to give those files up (--anyway).".into());
    lines.join("\n")
}

/// What to call it at the start of a sentence, and some of its members.
fn private_scope(view: &View, channel: ChannelId, but_me: bool) -> (String, String) {
    let scope = Scope::Channel(channel);
    let is_deleted = view.setting(Field::ChannelDeleted(channel)) == Some(Setting::Flag(true));
    let name = match view.channel(channel) {
        Some(channel) => format!("The private channel #{}", channel.name),
        None if let Some(role) = channel.role() => match view.member_role(role) {
            Some(role) => format!("The chat of the role {}", role.name),
            None => "The chat of a deleted role, which can still be restored,".into(),
        },
        None if is_deleted => "A deleted private channel, which can still be restored,".into(),
        None => "The private channel".into(),
    };
    let members = view.authority().members(scope);
    let members = members.filter(|&member| !but_me || member != view.me());
    let named = members.take(COPIERS_NAMED).map(|key| names::describe(view, key));
    let who = match view.authority().member_count(scope) {
        0 => format!(
            "it has none now. To keep what was said there, {}add a former member again. Otherwise give it up",
            if is_deleted { "undo its deletion in the audit log and " } else { "" }
        ),
        _ => Vec::from_iter(named).join(", "),
    };
    (name, who)
}

/// Why the member should update the program, if there is a reason.
pub fn update_advice(view: &View, status: &Status) -> Option<String> {
    let who = names::describe(view, *status.newer_version_used_by.first()?);
    Some(format!(
        "{who} has done something that only a newer version of Folkmoot understands, so update it"
    ))
}

/// What to ask of an owner who has yet to switch her community's format.
pub fn switch_advice(view: &View, status: &Status) -> Option<&'static str> {
    let is_owner = view.authority().owner() == Some(view.me());
    (is_owner && status.caught_up && !view.is_switched()).then_some(
        "this community has an earlier version's format, in which some lost messages go unnoticed. Once its members have \
         updated Folkmoot, run `moot format switch`. Those who have not can then send nothing until they do",
    )
}

/// What an owner should know when she turns checkpoints on.
pub const CHECKPOINT_RISK: &str = "until a newcomer's device has checked the whole history, it takes the word of you or one of \
    your most senior staff for who is in, who is banned and what the settings are. One who lies could show her false members, \
    or have her post in public channels under a key that banned accounts hold. Her device names the liar afterwards";

/// Whether to offer checkpoints to the member. An owner who has ever chosen is not asked again.
pub fn offers_checkpoints(view: &View) -> bool {
    let (log, me) = (view.authority(), view.me());
    let chosen_by = log.edition(Warrant::FIELD).and_then(|(_, id)| Some(log.event(id)?.signer()));
    log.owner() == Some(me)
        && view.is_switched()
        && log.frontier() >= crate::limits::CHECKPOINTS_OFFERED_FROM
        && chosen_by != Some(me)
}

/// Whose word this device takes or has taken, unless it has checked everything and found nothing wrong.
pub fn verification_in_words(view: &View, status: &Status) -> Option<String> {
    match status.verification {
        Verification::Verified => None,
        Verification::Pending { voucher, .. } => Some(format!(
            "taken on the word of {}, and {}% checked. `moot verify` checks the rest now",
            names::describe(view, voucher),
            status.log_progress.map_or(0, |progress| progress.percent()),
        )),
        Verification::Refuted { voucher } => Some(format!(
            "{} gave this device a false summary of the community's past. It has since read the whole history, and goes by \
             that. Banned accounts may have read what you posted in public channels before then. Tell the owner",
            names::describe(view, voucher),
        )),
    }
}

/// Why the roster, roles and channels that this device knows may not be the ones that everyone else knows.
pub fn out_of_date(status: &Status) -> Option<String> {
    (!status.caught_up
        || matches!(
            status.hold,
            Some(
                Hold::NoKey
                    | Hold::CatchingUp
                    | Hold::BehindLink
                    | Hold::Unverified
                    | Hold::Outdated
                    | Hold::RelaysEmptied { .. }
                    | Hold::Unconfirmed
            )
        ))
    .then(|| obstacle(status))
    .or_else(|| match status.witnesses {
        Witnessing::Enough => None,
        Witnessing::Asking => {
            Some("too few relays have shown that they still have their data".into())
        }
        Witnessing::TooFew { emptied } => {
            Some(format!("{emptied} of the relays have lost their data"))
        }
    })
    .map(|cause| format!("{cause}, so what is known here may be out of date"))
}

/// How far a long copy has come, as in "copying the history to wss://a.example: 40% of about 900,000 events, 2 minutes left".
pub fn copying(Copying { relays, done, total, sent, seconds_left }: &Copying) -> String {
    let doing = match sent.saturating_mul(SENT_WHEN_COPYING) >= *done {
        true => "copying the history to",
        false => "checking the history on",
    };
    let left = match *seconds_left {
        None => String::new(),
        Some(seconds @ ..100) => format!(", {} seconds left", seconds.max(1).next_multiple_of(5)),
        Some(seconds @ ..6_000) => format!(", {} minutes left", seconds.div_ceil(60)),
        Some(seconds) => format!(", {} hours left", seconds.div_ceil(3_600)),
    };
    // It is not over while it is shown.
    let percent = done.saturating_mul(100).checked_div(*total).unwrap_or(0).min(99);
    let step = 10_u64.pow(total.max(&1).ilog10().saturating_sub(1));
    let least = total.saturating_sub(step.saturating_sub(1) / 2);
    let about = least.checked_next_multiple_of(step).unwrap_or(least).to_string();
    let groups = about.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
    let about = Vec::from_iter(groups).join(",");
    format!("{doing} {}: {percent}% of about {about} events{left}", relays.join(", "))
}

#[cfg(test)]
mod copying_tests {
    use super::*;

    #[test]
    fn a_copy_is_told_in_round_numbers() {
        let told = |done, total, sent, seconds_left| {
            copying(&Copying { relays: vec!["ws://a".into()], done, total, sent, seconds_left })
        };
        assert_eq!(
            told(420_000, 1_048_576, 420_000, Some(101)),
            "copying the history to ws://a: 40% of about 1,000,000 events, 2 minutes left"
        );
        assert_eq!(
            told(987, 987, 2, Some(0)),
            "checking the history on ws://a: 99% of about 990 events, 5 seconds left"
        );
        assert_eq!(told(0, 0, 0, None), "copying the history to ws://a: 0% of about 0 events");
    }
}
