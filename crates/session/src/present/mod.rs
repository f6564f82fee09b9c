//! Turns a view of the community, and its updates, into the API's answers and pushes.

mod batch;
mod channel_list;
mod describe;
pub mod lists;
mod namesakes;
mod roster;
pub mod state;

pub use self::batch::{Batch, ChannelNews, bears_on_posts, is_routine};
pub use self::channel_list::ChannelList;
pub(crate) use self::describe::permission_bits;
pub use self::describe::{Describer, delivery};
pub use self::roster::{Listed, Roster, Wanted, sorted};
