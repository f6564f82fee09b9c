// The window over a channel by itself, with the app's answers played by hand.

import { expect, test } from "@playwright/test";
import type { Anchor, Page, Post } from "../src/api/types";
import type { Ask } from "../src/state/community";

const post = (at: number) => ({ id: `p${at}`, at }) as Post;
const settle = () => new Promise((resolve) => setTimeout(resolve));

function page(anchor: Exclude<Anchor, "newest">): Page {
  const first = "before" in anchor ? anchor.before.at - 50 : "from" in anchor ? anchor.from.at : anchor.after.at + 1;
  return { posts: Array.from({ length: 50 }, (_, i) => post(first + i)), more: true, locked: 0, partial: false };
}

test("a late post inside a full window, while the next page is on its way, drops nothing", async () => {
  Object.assign(globalThis, { matchMedia: () => ({ matches: true, addEventListener() {} }) });
  const { Feed } = await import("../src/chat/feed.ts");
  const feed = new Feed((async (_: string, { anchor }: { anchor: never }) => page(anchor)) as Ask, "log");
  await feed.show(post(100));
  for (let pages = 0; pages < 5; pages++) {
    feed.loadNewer();
    if (pages === 3) feed.handle({ event: "posts", community: "", channel: "log", new: [post(200.5)], changed: [] });
    await settle();
  }
  const shown = feed.store.getState().posts.map(({ at }) => at);
  expect(shown.filter(Number.isInteger)).toEqual(Array.from({ length: 249 }, (_, i) => 100 + i));
});
