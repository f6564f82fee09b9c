use folkmoot_client::Refusal;

/// What is wrong with a member's request, in words fit for the member.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    #[error("there is no {what} called {name:?}")]
    Unknown { what: &'static str, name: String },
    #[error("{name:?} could be more than one {what}: {}", candidates.join(", "))]
    Ambiguous { what: &'static str, name: String, candidates: Vec<String> },
    #[error(
        "{name:?} has been the name of more than one {what}: {}. To mean the one that has it now, give {now}",
        candidates.join(", ")
    )]
    ChangedHands { what: &'static str, name: String, now: String, candidates: Vec<String> },
    #[error("there is already a {what} called {name:?}")]
    Taken { what: &'static str, name: String },
    #[error(
        "{member} would lose the role {role}, since a member has one role at a time. If you mean that, choose to replace it \
         (--replace, or `replace` in the API)"
    )]
    WouldLoseRole { member: String, role: String },
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Error {
    pub(crate) fn invalid(reason: impl Into<String>) -> Self {
        Refusal::Invalid(reason.into()).into()
    }
}
