//! Which private channels need a new key, and who can make one, in a member's words.

use folkmoot_client::{Channel, ChannelKeys, KeyNeed, View};
use folkmoot_protocol::ids::MemberKey;

use crate::api::KeyNotice;
use crate::names;

/// How many of a channel's staff are named as those who can help.
const STAFF_NAMED: usize = 3;

pub fn notice(view: &View, keys: &ChannelKeys<'_>, channel: &Channel) -> Option<KeyNotice> {
    let (need, name) = (keys.need(channel.id)?, &channel.name);
    let stopped = |why| format!("#{name} is stopped until it has a new key, because {why}.");
    let reason = match need {
        KeyNeed::First => format!("#{name} has no key yet."),
        KeyNeed::Removal => stopped("someone who holds the old one is out"),
        KeyNeed::EndedTerm => stopped("someone who could manage channels has lost that role"),
        KeyNeed::Newcomer => {
            stopped("someone has been added who may not read what was said before")
        }
        KeyNeed::Move => format!(
            "The relays have changed. Until #{name} has a new key, the owner can see when it is used \
             and who is mentioned there, but not what is said."
        ),
    };
    let remedy = match need.stops_messages() {
        true => "The app of the next member who writes there makes one, as soon as any moderator's app is online to sign it.".into(),
        false => remedy(view, keys, channel),
    };
    Some(KeyNotice { stopped: need.stops_messages(), reason, remedy })
}

/// Who can change a private channel's key, or how to get someone who can.
pub fn remedy(view: &View, keys: &ChannelKeys<'_>, channel: &Channel) -> String {
    match any_of(view, &keys.changers(channel.id)) {
        Some(staff) => format!("Only its own staff can change that key: {staff}. Their apps do so when it is needed, once they are online."),
        None => "Nobody in it may change that key. The owner or an admin must join the channel, or add an admin to it.".into(),
    }
}

/// The stopped channels that this member sees and cannot mend.
pub fn stopped_for_others(view: &View) -> Vec<(Channel, KeyNotice)> {
    let keys = view.channel_keys();
    let stopped = view.channels().into_iter().filter_map(|channel| {
        let notice = notice(view, &keys, &channel).filter(|notice| notice.stopped)?;
        (!keys.changers(channel.id).contains(&view.me())).then_some((channel, notice))
    });
    stopped.collect()
}

/// How those whom this member adds to a private channel get its key, if it is not from this member.
pub fn key_from_others(view: &View, channel: &Channel) -> Option<String> {
    let givers = view.channel_keys().givers(channel.id);
    let when = match any_of(view, &givers) {
        _ if givers.contains(&view.me()) => return None,
        Some(staff) => format!("They get it once {staff} is online."),
        None => {
            "None of the staff is, so they get none until the owner or an admin joins it.".into()
        }
    };
    let meanwhile =
        "Meanwhile their apps make a new key, which opens nothing that was said before.";
    Some(format!(
        "You are not in #{}, so you cannot give its key. {when} {meanwhile}",
        channel.name
    ))
}

fn any_of(view: &View, staff: &[MemberKey]) -> Option<String> {
    let named = staff.iter().take(STAFF_NAMED).map(|&key| names::describe(view, key));
    (!staff.is_empty()).then(|| Vec::from_iter(named).join(" or "))
}
