//! Every limit of this crate, each with its reason.

/// The name of a community, channel, category or role. It has to fit a sidebar.
pub const MAX_LABEL_CHARS: usize = 100;

/// Characters of a post that a reply quotes: one line on a wide screen.
pub const QUOTE_CHARS: usize = 200;

/// New posts in one push, and changed ones. More than this is a backlog, of which a reader wants only a page.
pub const MAX_PUSHED_POSTS: usize = 500;
