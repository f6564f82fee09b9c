//! Whether the member may file something, and what is queued for it.

use std::collections::BTreeMap;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::limits::MAX_DECIDED;
use folkmoot_protocol::report::{CaseId, EntryId, Ruling, check_text};
use folkmoot_protocol::{codec_enum, codec_struct, crypto};

use super::Reports;
use super::casebook::{Case, may_know_of, may_strike};
use super::places::{seniors_of, with_author};
use crate::core::Core;
use crate::limits::REPORTED_VERSIONS;
use crate::log::fold::Fold;
use crate::{Draft, Filing, Matter, Refusal, Reported};

codec_struct!(Reported { channel, author, post, versions });
codec_struct!(Draft { nonce, at_ms, text, matter });
codec_enum!(Matter {
    0 => Report(reported),
    1 => Appeal(ban),
    2 => Decision { ruling, on, readers, appellant },
    3 => Note(about),
    4 => Strike(about, note),
});

fn require(holds: bool, otherwise: &str) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(Refusal::Invalid(otherwise.into())) }
}

/// It is asked when something is given, and again before it goes.
pub fn check(authority: &Authority, me: MemberKey, matter: &Matter) -> Result<(), Refusal> {
    match *matter {
        Matter::Report(_) if authority.is_banned(me) => Err(Refusal::Banned),
        Matter::Report(_) if !authority.is_member(Scope::Community, me) => Err(Refusal::NotMember),
        Matter::Report(Reported { author, .. }) => {
            require(author != me, "that is your own message")?;
            require(
                authority.owner() != Some(author),
                "the owner wrote that, and no staff rank above her to report it to",
            )
        }
        Matter::Appeal(ban) => {
            require(authority.unlifted_bans(me).any(|it| it.id() == ban), "you are not banned")
        }
        _ if !authority.has_powers(me) => Err(Refusal::NotPermitted),
        Matter::Note(about) | Matter::Strike(about, _) if !may_know_of(authority, me, about) => {
            Err(Refusal::Outranked(about))
        }
        Matter::Decision { .. } | Matter::Note(_) | Matter::Strike(..) => Ok(()),
    }
}

impl Reports {
    /// Decisions on many cases take several.
    pub fn draft(
        &self,
        core: &mut Core,
        fold: &Fold,
        filing: Filing,
        text: &str,
    ) -> Result<Vec<Draft>, Refusal> {
        let (authority, me, text) = (&**fold.authority, core.key(), text.trim());
        check_text(text).map_err(|error| Refusal::Invalid(error.to_string()))?;
        let needs_text = matches!(filing, Filing::Appeal | Filing::Note(_));
        require(!needs_text || !text.is_empty(), "the text is empty")?;
        let mut at_ms = core.io.unix_ms();
        let matters = match filing {
            Filing::Report(mut reported) => {
                reported.versions.truncate(REPORTED_VERSIONS);
                require(!reported.versions.is_empty(), "a report needs the date of its post")?;
                vec![(Matter::Report(reported), text)]
            }
            Filing::Appeal => {
                let own = self.book.own_appeal(authority, me);
                let own = own.ok_or_else(|| Refusal::Invalid("you are not banned".into()))?;
                require(own.case.is_none(), "you have appealed this ban already")?;
                vec![(Matter::Appeal(own.ban.id()), text)]
            }
            Filing::Decide { .. } if !authority.has_powers(me) => {
                return Err(Refusal::NotPermitted);
            }
            Filing::Decide { cases, ruling } => {
                let all = self.book.cases(authority, me);
                let all = BTreeMap::from_iter(all.iter().map(|case| (case.id, case)));
                let find = |id: &CaseId| {
                    all.get(id)
                        .copied()
                        .ok_or(Refusal::Invalid(format!("there is no case {id:.8}")))
                };
                let cases = cases.iter().map(find).collect::<Result<Vec<_>, _>>()?;
                require(!cases.is_empty(), "no case was given")?;
                let earlier = cases.iter().flat_map(|case| &case.decisions);
                at_ms = earlier.fold(at_ms, |at_ms, it| at_ms.max(it.at_ms().saturating_add(1)));
                decisions((authority, me), &cases, ruling, text)
            }
            Filing::Note(about) => vec![(Matter::Note(about), text)],
            Filing::Strike { about, note } => {
                let notes = self.book.notes(authority, me, about);
                let found = notes.iter().find(|it| it.id == note);
                let found =
                    found.ok_or_else(|| Refusal::Invalid("there is no such note".into()))?;
                if !may_strike(authority, me, found.entry.author) {
                    return Err(Refusal::Outranked(found.entry.author));
                }
                vec![(Matter::Strike(about, note), text)]
            }
        };
        // Until then, what we would refuse it for may no longer be so.
        if fold.is_settled() {
            matters.iter().try_for_each(|(matter, _)| check(authority, me, matter))?;
        }
        let draft = |(matter, text): (Matter, &str)| Draft {
            nonce: crypto::random(&mut core.io.rng),
            at_ms,
            text: text.into(),
            matter,
        };
        Ok(matters.into_iter().map(draft).collect())
    }
}

/// A ruling goes to those who can read what it is on, or the case would wait for them for ever. But a reporter chooses those, so
/// the remark on one of the staff goes only to the ones whom our log ranks above them.
fn decisions<'a>(
    (authority, me): (&Authority, MemberKey),
    cases: &[&Case],
    ruling: Ruling,
    remark: &'a str,
) -> Vec<(Matter, &'a str)> {
    let mut by_readers = BTreeMap::<_, Vec<EntryId>>::new();
    for case in cases {
        let appellant = case.is_appeal().then_some(case.about);
        let seniors = with_author(seniors_of(authority, case.about), me);
        for filed in &case.entries {
            let mut named = filed.entry.readers.clone();
            named.retain(|&reader| reader != case.about);
            let mut trusted = if named.is_empty() { seniors.clone() } else { named.clone() };
            if authority.has_powers(case.about) {
                trusted.retain(|&reader| may_know_of(authority, reader, case.about));
                // None would mean all.
                trusted.extend(trusted.is_empty().then_some(me));
            }
            let bare = (trusted != named).then_some((named, ""));
            let needs_remark = bare.is_none() || !remark.is_empty();
            for (readers, text) in bare.into_iter().chain(needs_remark.then_some((trusted, remark)))
            {
                let on = by_readers.entry((readers, appellant, text)).or_default();
                on.extend((on.last() != Some(&filed.id)).then_some(filed.id));
            }
        }
    }
    let split = by_readers.iter().flat_map(|((readers, appellant, text), on)| {
        on.chunks(MAX_DECIDED).map(|on| {
            let (on, readers, appellant) = (on.to_vec(), readers.clone(), *appellant);
            (Matter::Decision { ruling, on, readers, appellant }, *text)
        })
    });
    split.collect()
}
