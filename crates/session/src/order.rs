//! The order in which posts are shown: by date, but each below those that its author had seen.
//!
//! Storage and paging go by dates alone, so this holds only among the posts that are shown together. A post can move itself down,
//! and never moves one that does not name it. `web/src/chat/order.ts` does the same for the app's window.

use std::collections::BTreeSet;

use foldhash::HashMap;
use folkmoot_protocol::extras::MessageRef;

use crate::timeline::Post;

/// The places in `named` of the posts to show, in order. `named` has each post's id and those that it names, oldest first.
pub fn places<'a>(
    named: impl Iterator<Item = (MessageRef, &'a [MessageRef])> + Clone,
) -> Vec<usize> {
    let place_of =
        HashMap::from_iter(named.clone().enumerate().map(|(place, (id, _))| (id, place)));
    let (mut awaited, mut followers) = (Vec::new(), HashMap::<usize, Vec<usize>>::default());
    for (place, (_, seen)) in named.enumerate() {
        let above = seen.iter().filter_map(|id| place_of.get(id));
        awaited.push(above.map(|&above| followers.entry(above).or_default().push(place)).count());
    }
    let mut ready = BTreeSet::from_iter((0..awaited.len()).filter(|&place| awaited[place] == 0));
    let mut order = Vec::new();
    while let Some(place) = ready.pop_first() {
        order.push(place);
        for follower in followers.remove(&place).unwrap_or_default() {
            awaited[follower] -= 1;
            ready.extend((awaited[follower] == 0).then_some(follower));
        }
    }
    // Posts can name each other only by ids that begin alike.
    order.extend((0..awaited.len()).filter(|&place| awaited[place] > 0));
    order
}

/// Reorders `posts`, which are oldest first. If `has_older` ones, the first stays so, since the next page goes on from it.
pub fn for_display(posts: Vec<Post>, has_older: bool) -> Vec<Post> {
    let named = posts.iter().enumerate().map(|(place, post)| {
        (post.id.into(), if has_older && place == 0 { &[] } else { &post.after[..] })
    });
    let order = places(named);
    let mut posts = Vec::from_iter(posts.into_iter().map(Some));
    order.into_iter().filter_map(|place| posts[place].take()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Posts 0, 1, … in the order of their dates, each naming these.
    fn shown(named: &[&[u32]], has_older: bool) -> Vec<u64> {
        let post = |(number, named): (u32, &&[u32])| Post {
            after: named.iter().map(|&other| Post::numbered(other, 0).id.into()).collect(),
            ..Post::numbered(number, 0)
        };
        let posts = for_display((0..).zip(named).map(post).collect(), has_older);
        posts.iter().map(|post| post.serial).collect()
    }

    #[test]
    fn a_post_moves_just_below_what_it_names_and_no_other_moves() {
        assert_eq!(shown(&[&[], &[0, 9], &[1]], false), [0, 1, 2]);
        assert_eq!(shown(&[&[3], &[0], &[], &[], &[]], false), [2, 3, 0, 1, 4]);
    }

    #[test]
    fn a_page_still_begins_where_the_next_goes_on() {
        assert_eq!(shown(&[&[2], &[2], &[]], true), [0, 2, 1]);
    }

    #[test]
    fn posts_that_name_each_other_are_all_shown() {
        assert_eq!(shown(&[&[1], &[0, 1], &[]], false), [2, 0, 1]);
    }
}
