//! Which stored posts some control events may have hidden.

use folkmoot_client::View;
use folkmoot_protocol::authority::Moment;
use folkmoot_protocol::control::{Action, ControlEvent, Edit, Extension, Field};
use folkmoot_protocol::ids::{MemberKey, MessageId};
use folkmoot_session::present;

use crate::limits::SWEPT_EVENTS;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Reach {
    pub posts: Vec<MessageId>,
    pub is_anything: bool,
}

impl Reach {
    /// Of all that has happened since `moment`, at which the log had so many events. Nothing if it does not go on from there.
    pub fn since(view: &View, (events, moment): &(usize, Moment)) -> Option<Self> {
        let log = view.authority();
        let new = log.events().len().checked_sub(*events).filter(|&new| new <= SWEPT_EVENTS)?;
        let changed = Vec::from_iter(log.changed_since(moment)?.map(|event| event.action()));
        let (revised, new) = changed.split_at(changed.len().checked_sub(new)?);
        let is_anything = revised.iter().any(|action| matters_if_revised(view, action));
        let mut reach = Self { is_anything, ..Self::default() };
        for action in new {
            reach.add(action);
            reach.is_anything |= match action {
                Action::Succeed { .. } => true,
                action => ended_terms(view, action).any(|key| has_hidden_posts(view, key)),
            };
        }
        Some(reach)
    }

    /// For a caller that cannot tell which earlier events these have made void.
    pub fn of<'a>(view: &View, new: impl Iterator<Item = &'a Action>) -> Self {
        let mut reach = Self::default();
        for action in new {
            reach.add(action);
            // The end of a term can void an act that had shown something again, or one that had voided a removal.
            reach.is_anything |= matches!(action, Action::Succeed { .. })
                || ended_terms(view, action).next().is_some();
        }
        reach
    }

    fn add(&mut self, action: &Action) {
        match action {
            Action::Ban { purge, .. } => self.is_anything |= purge,
            Action::Edit { edits } => {
                for edit in edits.iter().filter(|edit| bears_on_hiding(edit)) {
                    match edit.field {
                        Field::MessageRemoved(_, post) => self.posts.push(post),
                        _ => self.is_anything = true,
                    }
                }
            }
            _ => {}
        }
    }
}

/// Tells when the archive's writer has to look at the log. Most of a ban wave is nothing to it.
#[derive(Debug, Default)]
pub(super) struct Lookout {
    moment: Option<Moment>,
    /// The events since it last had to.
    passed: usize,
}

impl Lookout {
    pub fn is_news(&mut self, view: &View) -> bool {
        let log = view.authority();
        let is_routine = |event: &ControlEvent| {
            matches!(event.action(), Action::Rotate { .. }) || present::is_routine(view, event)
        };
        let is_news =
            self.moment.take().and_then(|it| log.changed_since(&it)).is_none_or(|mut changed| {
                changed.any(|event| {
                    self.passed += 1;
                    self.passed >= SWEPT_EVENTS / 2 || !is_routine(event)
                })
            });
        (self.moment, self.passed) = (Some(log.moment()), if is_news { 0 } else { self.passed });
        is_news
    }
}

fn bears_on_hiding(Edit { field, .. }: &Edit) -> bool {
    field.removes_posts_of().is_some()
        || matches!(
            field,
            Field::ChannelDeleted(_)
                | Field::RoleDeleted(_)
                | Field::Extension(Extension::PURGE_KEPT, _)
        )
}

/// The accounts whose terms it may end.
fn ended_terms(view: &View, action: &Action) -> impl Iterator<Item = MemberKey> {
    let targets = match action {
        Action::Demote { target } => std::slice::from_ref(target),
        Action::Ban { targets, .. } | Action::Kick { targets, .. } => targets,
        _ => &[],
    };
    targets.iter().copied().filter(|&key| view.authority().grants(key).next().is_some())
}

/// Whether staff have tried to hide any of an account's posts. Its rank, and whether it is a member, may then decide.
fn has_hidden_posts(view: &View, author: MemberKey) -> bool {
    let (log, post) =
        (view.authority(), |byte| Field::MessageRemoved(author, MessageId([byte; _])));
    log.editions_in(post(0)..=post(u8::MAX)).next().is_some()
        || log.edition(Field::Extension(Extension::POSTS_REMOVED, author.0)).is_some()
        || view.purges_of(author).next().is_some()
}

/// Whether it can hide or show a post that this has turned void, or counts after all.
fn matters_if_revised(view: &View, action: &Action) -> bool {
    match action {
        Action::Rotate { .. } => false,
        Action::Edit { edits } => edits.iter().any(bears_on_hiding),
        Action::Ban { purge: false, targets, .. } | Action::Kick { targets, .. } => {
            targets.iter().any(|&key| has_hidden_posts(view, key))
        }
        Action::Admit { members, .. } => members.iter().any(|it| has_hidden_posts(view, it.member)),
        _ => true,
    }
}
