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

test("watched-channel-stays-unread", async ({ world }) => {
  const [ada, bede] = await withLog(world);
  for (let n = 1; n <= 60; n++) await ada.bot.say(`Entry ${n}.`, "log");
  await expect(bede.channel("log")).toHaveAttribute("data-unread", "true");
  await bede.channel("log").click();
  await expect(bede.post("Entry 60.")).toBeInViewport();
  await expect(bede.button("First unread")).toBeVisible();
  const leave = () => bede.page.evaluate(() => dispatchEvent(new Event("pagehide")));
  await expect.poll(() => leave().then(() => bede.bot.unread)).toEqual([]);
});
