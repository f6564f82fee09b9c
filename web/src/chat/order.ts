// The order in which a window's posts are shown. crates/session/src/order.rs has the rule.

import type { Post } from "../api/types";

/** The hex digits of an id by which a later post names it. */
const NAMED_DIGITS = 16;

const nameOf = (post: Post) => post.id.slice(0, NAMED_DIGITS);

/** By date, but each post below those that its author had seen. `posts` are oldest first. */
export function displayOrder(posts: Post[]): Post[] {
  const unlisted = new Set(posts.map(nameOf));
  const [rest, listed]: [Post[], Post[]] = [[...posts], []];
  while (rest.length > 0) {
    const ready = rest.findIndex((post) => !post.after.some((name) => unlisted.has(name)));
    // Posts can name each other only by ids that begin alike.
    for (const next of rest.splice(Math.max(ready, 0), 1)) {
      listed.push(next);
      unlisted.delete(nameOf(next));
    }
  }
  return listed;
}
