// Nothing is marked read, and nothing that was typed is lost, without the member having seen it.

import { expect, type Member, test, type World } from "./world.ts";

async function withLog(world: World) {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.bot.call("createChannel", { change: { name: "log" }, private: false });
  await expect(bede.channel("log")).toBeVisible();
  await expect.poll(() => ada.bot.channel("log")).not.toBe("");
  return [ada, bede] as const;
}

const setFocus = (member: Member, has: boolean) =>
  member.page.evaluate((has) => {
    document.hasFocus = () => has;
  }, has);

test("a mention far above the screen stays until it is seen, and both it and the first unread can be reached", async ({
  world,
}) => {
  const [ada, bede] = await withLog(world);
  for (let n = 1; n <= 100; n++) await ada.bot.say(n === 40 ? "Over to you, @Bede" : `Entry ${n}.`, "log");
  await ada.bot.say("That is all");
  await expect(bede.post("That is all")).toBeVisible();
  await expect(bede.channel("log")).toContainText("1");
  await bede.channel("log").click();
  await expect(bede.post("Entry 100.")).toBeInViewport();
  await expect(bede.button("1 unseen mention")).toBeVisible();
  await expect(bede.button("First unread")).toBeVisible();
  // However long she has looked at the end.
  await bede.page.evaluate(async () => {
    const { now } = Date;
    Date.now = () => now() + 60_000;
    await new Promise((resolve) => setTimeout(resolve, 1500));
    Date.now = now;
  });
  await bede.button("First unread").click();
  await expect(bede.post("Entry 1.")).toBeInViewport();
  await expect(bede.button("First unread")).toBeHidden();

  await bede.channel("general").click();
  await expect(bede.channel("log")).toContainText("1");
  await bede.channel("log").click();
  await expect(bede.button("First unread"), "glance-marks-all-read").toBeVisible();
  await bede.inspect("unseen-mention");
  await bede.button("1 unseen mention").click();
  await expect(bede.post("Over to you")).toBeInViewport();
  await bede.button("Jump to newest").click();
  await expect(bede.post("Entry 100.")).toBeInViewport();
  await expect(bede.page, "reload-returns-to-a-link").toHaveURL(new RegExp(`${ada.bot.channel("log")}$`));
  await bede.channel("general").click();
  await expect(bede.channel("log")).toHaveAttribute("data-unread", "false");
});

test("a mention that is on screen only while its channel loads stays unseen", async ({ world }) => {
  const [ada, bede] = await withLog(world);
  for (let n = 1; n <= 60; n++) await ada.bot.say(n === 1 ? "Over to you, @Bede" : `Entry ${n}.`, "log");
  await bede.intercept({
    toClient: (text, pass) => (JSON.parse(text).fetch ? void setTimeout(pass, 2000, text) : pass(text)),
  });
  await expect(bede.channel("log")).toContainText("1");
  await bede.channel("log").click();
  await expect(bede.post("Entry 60.")).toBeInViewport();
  await expect(bede.button("1 unseen mention")).toBeVisible();
});

test("a mention that waits on the relays is flagged, though its channel was opened while offline", async ({
  world,
}) => {
  const [ada, bede] = await withLog(world);
  await bede.client.kill();
  await ada.channel("log").click();
  await expect(ada.box).toHaveAccessibleName("Message #log");
  await ada.say("Are you there, @Bede?");
  await expect(ada.post("Are you there")).toContainText("Saved on 8");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await bede.restart();
  await bede.channel("log").click();
  await expect(bede.box).toHaveAccessibleName("Message #log");
  await bede.channel("general").click();
  await Promise.all(world.relays.map((relay) => relay.start()));
  await expect(bede.channel("log")).toContainText("1");
});

test("a post that comes just as a member leaves its channel is unread", async ({ world }) => {
  const [ada, bede] = await withLog(world);
  await ada.bot.say("Hello");
  await expect(bede.post("Hello")).toBeVisible();
  await bede.channel("log").click();
  await expect(bede.box).toHaveAccessibleName("Message #log");
  await ada.bot.say("One more thing");
  await expect(bede.channel("general")).toHaveAttribute("data-unread", "true");
});

test("a post that comes while the window is in the background has a line above it", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await setFocus(bede, false);
  await ada.bot.say("While you were out");
  await expect(bede.page.locator(".divider.news + article")).toContainText("While you were out");
});

test("an edit that adds a mention flags a channel that is not open, and code mentions nobody", async ({ world }) => {
  const [ada, bede] = await withLog(world);
  await ada.bot.say("Type `@Bede` or see https://social.example/@Bede", "log");
  const post = await ada.bot.say("Who knows?", "log");
  await ada.bot.call("edit", { channel: ada.bot.channel("log"), post, text: "Who knows? @Bede does" });
  await expect(bede.channel("log")).toContainText("1");
  await bede.channel("log").click();
  await expect(bede.post("Who knows?")).toHaveAttribute("data-mentioned");
  await expect(bede.post("social.example")).not.toHaveAttribute("data-mentioned");
  await bede.channel("general").click();
  await expect(bede.channel("log")).not.toContainText("1");
});

test("a draft outlasts a reload, and an edit outlasts the deletion of its message", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const post = await ada.bot.say("Meet at five");
  await ada.box.fill("Half a thought");
  await ada.page.reload();
  await expect(ada.box).toHaveValue("Half a thought");

  await ada.actOn("Meet at five", "Edit");
  await ada.box.fill("Meet at six");
  await ada.bot.call("delete", { channel: ada.bot.channel("general"), post });
  await expect(ada.text("Deleted by its author")).toBeVisible();
  await ada.box.press("Enter");
  await expect(ada.text("That message has been deleted.")).toBeVisible();
  await expect(ada.box).toHaveValue("Meet at six\nHalf a thought");
});

test("a queued edit, reaction and deletion are shown, and can be cancelled", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const about = { post: await ada.bot.say("Meet at five"), channel: ada.bot.channel("general") };
  const row = ada.page.getByRole("article");
  await expect(row).toContainText("Saved on");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(ada.text("You’re offline.")).toBeVisible();
  await ada.bot.call("edit", { ...about, text: "Meet at six" });
  await ada.bot.call("react", { ...about, emoji: "👍", on: true });
  await ada.bot.call("delete", about);
  const changes = row.locator(".change");
  await expect(changes).toHaveText([/Meet at six.*Queued/, /👍.*Queued/, /Deleting your message.*Queued/]);
  await expect(row).not.toContainText("Saved on");
  await ada.inspect("queued-changes");
  await changes.last().getByRole("button", { name: "Cancel" }).click();
  await expect(changes).toHaveCount(2);
  await Promise.all(world.relays.map((relay) => relay.start()));
  await expect(changes).toHaveCount(0);
  await expect(row.locator(".markdown")).toContainText("Meet at six");
});

test("a second offline edit goes on from the first", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const about = { post: await ada.bot.say("Monday at five"), channel: ada.bot.channel("general") };
  const [row, box] = [ada.page.getByRole("article"), ada.page.locator("textarea")];
  await expect(row).toContainText("Saved on");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(ada.text("You’re offline.")).toBeVisible();
  await ada.bot.call("edit", { ...about, text: "Friday at five" });
  await expect(row.locator(".change")).toContainText("Queued");
  await box.press("ArrowUp");
  await expect(box).toHaveValue("Friday at five");
  await box.press("Escape");
  await expect(box).toHaveValue("");
  await row.hover();
  await row.getByRole("button", { name: "Edit" }).click();
  await expect(box).toHaveValue("Friday at five");
});

const write100 = async (author: Member, word: string, mentionAt: number[] = []) => {
  for (let n = 1; n <= 100; n++) await author.bot.say(`${word} ${n}.${mentionAt.includes(n) ? " @Bede" : ""}`, "log");
  await expect
    .poll(async () => (await author.bot.call("search", { text: `${word} 100`, limit: 1 }))[0]?.progress?.state)
    .toBe("saved");
};

/** Long enough for the page to have marked whatever it was going to. */
const linger = (member: Member) => member.page.waitForTimeout(1500);

test("a member's place is kept until she has read on from it, or has chosen to skip", async ({ world }) => {
  const [ada, bede] = await withLog(world);
  const isPlaceKept = async (firstUnread: string) => {
    await expect(bede.button("First unread")).toBeVisible();
    await linger(bede);
    await bede.page.reload();
    await bede.button("First unread").click();
    await expect(bede.page.locator(".divider.news + article")).toContainText(firstUnread);
  };
  const isAllRead = () => expect.poll(() => bede.bot.unread).toEqual([]);
  await bede.channel("log").click();

  await test.step("what goes by while she watches is read", async () => {
    await expect(bede.text("This is where #log begins")).toBeVisible();
    await linger(bede);
    await write100(ada, "Live");
    await expect(bede.post("Live 100.")).toBeInViewport();
    await linger(bede);
    await isAllRead();
  });
  await test.step("she closes the tab at the end of the channel", async () => {
    await bede.client.kill();
    await write100(ada, "Away");
    await bede.restart();
    await isPlaceKept("Away 1.");
    await bede.button("Jump to newest").click();
    await expect(bede.post("Away 100.")).toBeInViewport();
    await linger(bede);
    await isAllRead();
  });
  await test.step("she starts offline, and writes", async () => {
    await bede.client.kill();
    await write100(ada, "Offline");
    await ada.client.kill();
    await Promise.all(world.relays.map((relay) => relay.kill()));
    await bede.restart();
    await bede.say("Is anybody there?");
    await expect(bede.post("anybody")).toContainText("Queued");
    await Promise.all(world.relays.map((relay) => relay.start()));
    await expect(bede.post("anybody")).toContainText("Saved on");
    await isPlaceKept("Offline 1.");
    await bede.channel("general").click();
    await bede.channel("log").click();
    await bede.button("Mark as read").click();
    await isAllRead();
    await expect(bede.button("First unread")).toBeHidden();
  });
});

test("a jump reads only what it leads to, and nothing is read under a panel", async ({ world }) => {
  const [ada, bede] = await withLog(world);
  await write100(ada, "Entry", [20, 68]);
  await write100(ada, "Later", [100]);
  await expect(bede.channel("log")).toContainText("3");
  await bede.channel("log").click();
  await bede.button("2 unseen mentions").click();
  await expect(bede.post("Entry 20.")).toBeInViewport();
  await bede.button("1 unseen mention").click();
  await linger(bede);
  await expect(bede.post("Entry 68.")).toBeInViewport();
  await expect.poll(() => bede.bot.unread).toMatchObject([{ mentions: 0 }]);
  await bede.button("First unread").click();
  await expect(bede.page.locator(".divider.news + article")).toContainText("Entry 1.");

  await bede.page.setViewportSize({ width: 390, height: 780 });
  await bede.button("Members").click();
  await bede.button("Communities and channels").click();
  await bede.channel("general").click();
  await expect(bede.page.getByRole("list", { name: "Members" })).toBeHidden();
  await bede.button("Members").click();
  await ada.bot.say("Under the panel, @Bede");
  await expect(bede.post("Under the panel")).toBeAttached();
  await linger(bede);
  const mentions = () => bede.bot.unread.reduce((sum, { mentions }) => sum + mentions, 0);
  expect(mentions()).toBe(1);
  await bede.button("Members").click();
  await expect.poll(mentions).toBe(0);
});

test("replies under an older post are led to, from the first that is unread", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const channel = ada.bot.channel("general");
  const thread = await bede.bot.say("Who is rowing?");
  await expect(ada.post("Who is rowing?")).toBeVisible();
  await linger(bede);
  for (let n = 1; n <= 40; n++) await bede.bot.say(`Entry ${n}.`);
  for (let n = 1; n <= 70; n++) await ada.bot.call("send", { channel, thread, text: `Reply ${n}.`, mentions: [] });
  await expect.poll(async () => (await bede.bot.call("threads", { channel, limit: 1 }))[0]?.replies.unread).toBe(70);
  await bede.button("New replies in 1 thread").click();
  await expect(bede.page.locator(".divider.news + article")).toContainText("Reply 1.");
  await expect(bede.post("Reply 1.")).toBeInViewport();

  await ada.actOn("Who is rowing?", "Reply in a thread");
  await expect(ada.post("Reply 70.")).toBeVisible();
  await linger(ada);
  await ada.say("So am I");
  await expect.poll(() => bede.bot.mentions.map(({ text }) => text)).toEqual(["So am I"]);
});
