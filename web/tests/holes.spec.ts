// The device holds only parts of a channel. What is shown has no hole in it, or says that it may.

import type { Anchor, Page, Post } from "../src/api/types";
import { Front } from "./front.ts";
import { entries, expect, type Member, NATIVE, test, type World, write } from "./world.ts";

const isUnbroken = (all: number[]) => all.every((n, i) => n === (all[0] ?? 0) + i);

/** Scrolls to one end of the window until `last` is in it, and returns every entry that was passed. */
async function scrollTo(reader: Member, last: number) {
  const seen = new Set<number>();
  await expect(async () => {
    for (const n of await entries(reader)) seen.add(n);
    await reader.page.getByRole("log").evaluate((box, down) => box.scrollTo(0, down ? box.scrollHeight : 0), last > 0);
    expect(seen).toContain(last);
  }).toPass({ intervals: [20] });
  return [...seen].sort((a, b) => a - b);
}

async function withLog(world: World) {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
  await expect(bede.channel("log")).toBeVisible();
  return { ada, bede };
}

/** A fetch ends only with a second, so each 150 get their own. */
async function writeSlowly(author: Member, from: number, to: number) {
  for (let n = from; n < to; n += 150) {
    await write(author, n, Math.min(n + 150, to));
    await author.page.waitForTimeout(1_100);
  }
  await expect
    .poll(async () => (await author.bot.call("search", { text: `Entry ${to - 1}`, limit: 1 }))[0]?.progress?.state)
    .toBe("saved");
}

/** The first and the last entry mention Bede, whose device has no others. */
async function withMentions(world: World, last = 750) {
  const { ada, bede } = await withLog(world);
  const channel = ada.bot.layout?.channels.find(({ name }) => name === "log")?.id ?? "";
  const mention = (n: number) =>
    ada.bot.call("send", { channel, text: `Entry ${n}, ahoy.`, replyTo: null, mentions: [bede.key] });
  await mention(0);
  await writeSlowly(ada, 1, last);
  await mention(last);
  await expect(bede.channel("log")).toContainText("2 mentions");
  await bede.button("Search").click();
  await bede.page.getByRole("searchbox").fill("ahoy");
  return bede;
}

async function jumpTo(reader: Member, mention: number) {
  await reader.page.getByRole("complementary", { name: "Search" }).getByText(`Entry ${mention}, ahoy.`).click();
  await expect(reader.post(`Entry ${mention},`)).toBeInViewport();
  expect(isUnbroken(await entries(reader))).toBe(true);
}

test("reading on from a mention in a channel that was never opened skips nothing", async ({ world }) => {
  const bede = await withMentions(world);
  await jumpTo(bede, 0);
  expect(await scrollTo(bede, 750)).toHaveLength(751);
});

test(
  "old posts say that their reactions may be out of date, until all later messages have come",
  NATIVE,
  async ({ world }) => {
    const bede = await withMentions(world, 1500);
    const note = bede.text("Reactions here may be out of date");
    await jumpTo(bede, 0);
    await expect(note).toBeVisible();
    const channel = bede.bot.layout?.channels.find(({ name }) => name === "log")?.id ?? "";
    // A fetch closes no gap in the last seconds, since messages may still be on their way to the relays.
    await expect(async () => {
      for (let anchor: Anchor | undefined = "newest"; anchor; ) {
        const { more, posts }: Page = await bede.bot.call("posts", { channel, anchor, limit: 200, fetch: true });
        anchor = more && posts[0] ? { before: { at: posts[0].at, id: posts[0].id } } : undefined;
      }
      await expect(note).toBeHidden({ timeout: 2_000 });
    }).toPass();
    await expect(bede.post("Entry 0,")).toBeInViewport();
  },
);

test("what was fetched for one jump is not spliced into the next", async ({ world }) => {
  const bede = await withMentions(world);
  // Now the newest are on his device, and the only posts to be pushed in his next visit are old ones.
  await jumpTo(bede, 750);
  await bede.channel("general").click();
  await jumpTo(bede, 0);
  await jumpTo(bede, 750);
});

test("a page that too few relays answered is marked, wherever in the channel it is, until they have", async ({
  world,
}) => {
  const fronts = await world.front();
  const { ada, bede } = await withLog(world);
  await writeSlowly(ada, 0, 750);
  await bede.channel("log").click();
  await expect(bede.post("Entry 749.")).toBeInViewport();
  const warning = bede.text("Not everything has come from the relays, so messages may be missing here.");
  await expect(warning).toBeHidden();

  for (const front of fronts.slice(5)) front.holds = () => true;
  await expect(async () => {
    await bede.page.getByRole("log").evaluate((box) => box.scrollTo(0, 0));
    await expect(warning).toBeVisible({ timeout: 100 });
  }).toPass({ intervals: [20] });
  await scrollTo(bede, 0);
  await expect(warning).toBeVisible();
  await bede.inspect("partial");

  for (const front of fronts) front.release();
  await expect(warning).toBeHidden({ timeout: 60_000 });
  await bede.button("Jump to newest").click();
  await expect(bede.post("Entry 749.")).toBeInViewport();
  expect(await scrollTo(bede, 0)).toHaveLength(750);
  await expect(warning).toBeHidden();
});

test("a relay that did not answer is mentioned until it has been read", async ({ world }) => {
  const { ada, bede } = await withLog(world);
  await writeSlowly(ada, 0, 30);
  await world.relays[7]?.kill();
  await bede.channel("log").click();
  const note = bede.text("1 relay did not answer. Anything held only there will appear later.");
  await expect(note).toBeVisible();
  await bede.inspect("unread-relay");
  await world.relays[7]?.start();
  await expect(note).toBeHidden({ timeout: 60_000 });
});

test("an old page and the quotes of a new one lack text that was deleted or edited in between", async ({ world }) => {
  const { ada, bede } = await withLog(world);
  const channel = ada.bot.layout?.channels.find(({ name }) => name === "log")?.id ?? "";
  const send = (text: string, replyTo: string | null = null) =>
    ada.bot.call("send", { channel, text, replyTo, mentions: [] });
  const read = (anchor: Anchor) => bede.bot.call("posts", { channel, anchor, limit: 2, fetch: true });
  const [secret, typo] = [await send("My password"), await send("Typo")];
  await expect.poll(async () => (await read("newest")).posts).toHaveLength(2);
  const [first] = (await read("newest")).posts as [Post];
  await ada.bot.call("delete", { channel, post: secret });
  await ada.bot.call("edit", { channel, post: typo, text: "Fixed" });
  await writeSlowly(ada, 0, 450);
  await send("One reply", secret);
  await send("Another reply", typo);
  await expect.poll(async () => (await read("newest")).posts.at(-1)?.text).toBe("Another reply");

  expect(await read("newest")).toMatchObject({
    posts: [{ replyTo: { state: "missing" } }, { replyTo: { text: "Fixed" } }],
    partial: false,
  });
  expect((await read({ from: { at: first.at, id: first.id } })).posts.map(({ text }) => text)).toEqual(["", "Fixed"]);
});

test("a mention does not quote a post that was deleted while its channel was closed", async ({ world }) => {
  const { ada, bede } = await withLog(world);
  const channel = ada.bot.layout?.channels.find(({ name }) => name === "log")?.id ?? "";
  const post = await ada.bot.call("send", { channel, text: "My password", replyTo: null, mentions: [] });
  const read = () => bede.bot.call("posts", { channel, anchor: "newest", limit: 2, fetch: true });
  await expect.poll(async () => (await read()).posts).toHaveLength(1);
  await ada.bot.call("delete", { channel, post });
  await writeSlowly(ada, 0, 1);
  await ada.bot.call("send", { channel, text: "Look", replyTo: post, mentions: [bede.key] });
  await expect.poll(() => bede.bot.mentions).toMatchObject([{ replyTo: { state: "missing" } }]);
});

test("a search finds recent messages unasked, says what it has left out, and searches that when asked to", async ({
  world,
}) => {
  const { ada, bede } = await withLog(world);
  await writeSlowly(ada, 0, 600);
  const panel = bede.page.getByRole("complementary", { name: "Search" });
  await bede.button("Search").click();
  await bede.page.getByRole("searchbox").fill("Entry 590");
  await expect(panel.getByRole("button", { name: "Entry 590" })).toBeVisible();
  await expect(panel).toContainText("have not been searched yet");
  await bede.page.getByRole("searchbox").fill("Entry 77");
  await expect(panel).toContainText("No match so far");
  await bede.inspect("search-further");
  await bede.button("Search further").click();
  await expect(panel.getByRole("button", { name: "Entry 77" })).toBeVisible();
  await expect(bede.button("Search further")).toBeHidden();

  await bede.page.getByRole("searchbox").fill("kraken");
  await expect(panel).toContainText("No match so far");
  await bede.button("Search further").click();
  await expect(panel).toContainText("Nothing found");
});

test("a relay stays while its history cannot be copied, until the owner says otherwise", async ({ world }) => {
  const [ada] = await world.community("Ada");
  // The new relay passes its check, and dies on being asked to delete the test messages.
  const doomed = await Front.before(world.relays[0]?.url ?? "");
  let answers = 0;
  doomed.holds = ([type]) => {
    if (type === "OK" && ++answers === 5) doomed.close();
    return false;
  };
  const relays = [doomed.url, ...world.relays.slice(1).map(({ url }) => url)];
  ada.bot.call("setRelays", { relays, anyway: false }).catch(() => {});
  await expect(ada.text("8 of 9 relays")).toBeVisible();
  await ada.menu("Trust");
  await ada.button("Change relays").click();
  await ada.dialog.getByRole("textbox", { name: "Relays" }).fill(relays.join("\n"));
  await ada.dialog.getByText("Remove relays even if copying fails").click();
  await ada.submit("Save");
  await expect(ada.text("7 of 8 relays")).toBeVisible();
});
