// The app's window is in the same order as crates/session/src/order.rs gives.

import { expect, test } from "@playwright/test";
import type { Post } from "../src/api/types";
import { displayOrder } from "../src/chat/order";

const name = (number: number) => String(number).padStart(16, "0");

/** Posts 0, 1, … in the order of their dates, each naming these. */
function shown(named: number[][]) {
  const posts = named.map((others, at) => ({ id: `${name(at)}ffff`, at, after: others.map(name) }) as Post);
  return displayOrder(posts).map(({ at }) => at);
}

test("a post moves just below what it names, and no other moves", () => {
  expect(shown([[], [0, 9], [1]])).toEqual([0, 1, 2]);
  expect(shown([[3], [0], [], [], []])).toEqual([2, 3, 0, 1, 4]);
});

test("posts that name each other are all shown", () => {
  expect(shown([[1], [0, 1], []])).toEqual([2, 0, 1]);
});
