// The window over a channel by itself, with the app's answers played by hand.

import { EventEmitter, once } from "node:events";
import { expect, test } from "@playwright/test";
import type { Anchor, Gap, Page, Post, Push } from "../src/api/types";
import type { Ask } from "../src/state/community";

const post = (at: number) => ({ id: `p${at}`, at }) as Post;
const settle = () => new Promise((resolve) => setTimeout(resolve));

const range = (from: number, to: number) => Array.from({ length: to - from }, (_, i) => from + i);
const push = (ats: number[]): Push => ({
  event: "posts",
  marked: [],
  community: "",
  channel: "log",
  new: ats.map(post),
  changed: [],
});

/** Over a channel of 1,000 posts. Relays that are `silent` leave every fetch unanswered. */
async function open(relays = { silent: false }) {
  Object.assign(globalThis, { matchMedia: () => ({ matches: true, addEventListener() {} }) });
  const { Feed } = await import("../src/chat/feed.ts");
  const ask = async (_: string, { anchor, fetch }: { anchor: Anchor; fetch: boolean }): Promise<Page> => {
    if (fetch && relays.silent) await new Promise(() => {});
    const first = firstOf(anchor);
    return { posts: range(first, first + 50).map(post), more: true, locked: 0, partial: false, gaps: [] };
  };
  const feed = new Feed(ask as Ask, "log");
  return { feed, shown: () => feed.store.getState().posts.map(({ at }) => at) };
}

function firstOf(anchor: Anchor) {
  if (anchor === "newest") return 950;
  return "before" in anchor ? anchor.before.at - 50 : "from" in anchor ? anchor.from.at : anchor.after.at + 1;
}

test("a late post inside a full window, while the next page is on its way, drops nothing", async () => {
  const { feed, shown } = await open();
  await feed.show(post(100));
  for (let pages = 0; pages < 5; pages++) {
    feed.loadNewer();
    if (pages === 3) feed.handle(push([200.5]));
    await settle();
  }
  expect(shown().filter(Number.isInteger)).toEqual(range(100, 349));
});

test("going back to the newest takes along nothing that was fetched for a jump", async () => {
  const relays = { silent: false };
  const { feed, shown } = await open(relays);
  await feed.show(post(100));
  feed.handle(push(range(50, 150)));
  relays.silent = true;
  feed.showNewest();
  await settle();
  expect(shown()).toEqual(range(950, 1000));
});

test("a reader who has gone up is told when more was missed than could be fetched", async () => {
  const { feed } = await open();
  await feed.showNewest();
  feed.pinned = false;
  feed.handle({ event: "gap", community: "" });
  expect(feed.store.getState().partial).toBe(true);
});

test("while a page waits for a slow relay, what the others have sent is shown and marked", async () => {
  const relays = { silent: false };
  const { feed, shown } = await open(relays);
  await feed.showNewest();
  feed.pinned = false;
  relays.silent = true;
  feed.loadOlder();
  feed.handle(push(range(750, 950)));
  await expect.poll(shown).toEqual(range(900, 1000));
  expect(feed.store.getState().previewing).toBe(true);
});

test("a post that moves to above the window leaves it, so that the next page skips nothing", async () => {
  const { feed, shown } = await open();
  await feed.showNewest();
  feed.pinned = false;
  feed.handle({ ...push([]), changed: [{ ...post(999), at: 10 }] } as Push);
  feed.loadOlder();
  await settle();
  expect(shown()).toEqual(range(900, 999));
});

test("a post that moves into the window from below is shown there", async () => {
  const { feed, shown } = await open();
  await feed.show(post(100));
  feed.handle({ ...push([]), changed: [{ ...post(999), at: 100.5 }] } as Push);
  expect(shown()).toContain(100.5);
});

test("all of a stored page that was shown in place of a slow one is asked of the relays", async () => {
  await open();
  const { Feed } = await import("../src/chat/feed.ts");
  const [slow, fetchedFrom] = [new EventEmitter(), [] as number[]];
  const answered = once(slow, "answer");
  const ask = async (_: string, { anchor, fetch }: { anchor: Anchor; fetch: boolean }): Promise<Page> => {
    const isShort = fetch && anchor !== "newest";
    const first = firstOf(anchor) + (isShort ? 30 : 0);
    if (isShort) await answered.then(() => fetchedFrom.push(first));
    return { posts: range(first, firstOf(anchor) + 50).map(post), more: true, locked: 0, partial: true, gaps: [] };
  };
  const feed = new Feed(ask as Ask, "log");
  await feed.showNewest();
  feed.loadOlder();
  await expect.poll(() => feed.store.getState().posts[0]?.at).toBe(900);
  slow.emit("answer");
  await settle();
  expect(fetchedFrom).toEqual([930, 910, 890]);
});

test("woken-tab-shows-a-deleted-post and woken-tab-hides-a-hole", async () => {
  const { feed, shown } = await open({ silent: true });
  feed.store.setState({ posts: [post(1), { ...post(960), text: "door code 1234" }], hasOlder: false });
  feed.showNewest();
  await settle();
  expect(shown()).toEqual(range(950, 1000));
  expect(feed.store.getState().hasOlder).toBe(true);
  expect(feed.store.getState().posts.filter(({ text }) => text)).toEqual([]);
});

/** Over 1,000 posts, of which those before 990 wait for the whole log. The device's own pages then call them unfetched. */
async function onCheckpoint() {
  await open();
  const { Feed } = await import("../src/chat/feed.ts");
  const device = { hasLog: false, has: 990 };
  const ask = async (_: string, { anchor, fetch }: { anchor: Anchor; fetch: boolean }): Promise<Page> => {
    const { hasLog } = device;
    await settle();
    const [first, end] = [firstOf(anchor), Math.min(firstOf(anchor) + 50, 1000)];
    if (fetch && hasLog) device.has = Math.min(device.has, first);
    const gap = { cause: hasLog ? "unfetched" : "unverified", firm: true, from: 0, until: device.has - 1 } as Gap;
    const gaps = first < device.has ? [gap] : [];
    const posts = range(Math.max(first, device.has), end).map(post);
    const more = typeof anchor === "object" && "from" in anchor ? end < 1000 : gaps.length === 0;
    return { posts, more, locked: 0, partial: gaps.length > 0 && !hasLog, gaps };
  };
  const feed = new Feed(ask as Ask, "log");
  const ends = async (first: number) => {
    await expect.poll(() => feed.store.getState().posts.map(({ at }) => at)).toEqual(range(first, 1000));
    await expect.poll(() => feed.store.getState()).toMatchObject({ partial: false, gaps: [], hasOlder: true });
  };
  return { feed, device, ends };
}

for (const isReadAgainFirst of [false, true])
  for (const pinned of [true, false])
    test(`what waited for the whole log comes unasked: ${JSON.stringify({ pinned, isReadAgainFirst })}`, async () => {
      const { feed, device, ends } = await onCheckpoint();
      await feed.showNewest();
      [feed.pinned, device.hasLog] = [pinned, true];
      if (isReadAgainFirst) feed.handle({ event: "stale", community: "" });
      for (let turn = 0; turn < 3; turn++) await settle();
      expect(feed.store.getState().gaps.map(({ cause }) => cause)).toEqual(["unverified"]);
      feed.noteLog(true);
      await ends(pinned ? 950 : 940);
      expect(feed.pinned).toBe(pinned);
    });

test("so it does if the log comes while a page is on its way", async () => {
  const { feed, device, ends } = await onCheckpoint();
  const shown = feed.showNewest();
  await settle();
  device.hasLog = true;
  feed.noteLog(true);
  await shown;
  await ends(950);
});
