// What the app says of work that the relays have not confirmed.

import { expect, NATIVE, test } from "./world.ts";

test("a queued ban is listed, and can be cancelled", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(ada.text("You’re offline.")).toBeVisible();
  const ban = ada.bot.call("ban", { members: [bede.key], purge: false, reason: "" }).catch(() => {});
  await ada.menu("Audit log");
  const row = ada.page.getByRole("listitem").filter({ hasText: "Ban Bede" });
  await expect(row).toContainText("Waiting for the relays.");
  await ada.inspect("queued-work");
  await row.getByRole("button", { name: "Cancel" }).click();
  await expect(row).toBeHidden();
  await ban;

  await Promise.all(world.relays.map((relay) => relay.start()));
  await bede.say("Still here");
  await expect(bede.post("Still here")).toContainText("Saved on");
  expect((await ada.bot.call("banned", { offset: 0, limit: 1 })).people).toEqual([]);
});

test("a queued action that a later decision has overtaken is set aside", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const admin = ada.bot.layout?.roles.find(({ name }) => name === "Admin")?.id ?? "";
  await ada.bot.call("grant", { member: bede.key, role: admin });
  await expect.poll(() => bede.bot.community?.me.role).toBe("Admin");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(bede.text("You’re offline.")).toBeVisible();
  expect((await bede.bot.call("configure", { change: { name: "Low Tide" } })).saved).toBe(false);
  await bede.client.kill();
  await Promise.all(world.relays.map((relay) => relay.start()));
  await expect(async () => {
    expect((await ada.bot.call("configure", { change: { name: "High Tide" } })).saved).toBe(true);
  }).toPass();

  await bede.restart();
  await expect(bede.text("that you queued is held")).toBeVisible();
  await bede.menu("Audit log");
  await expect(bede.text(/^Held$/)).toBeVisible();
  await bede.inspect("held");
  await bede.button("Cancel").click();
  await expect(bede.text("that you queued is held")).toBeHidden();
  expect(bede.bot.community?.name).toBe("High Tide");
});

test("a ban is not called a lockout while two relays lack the new key", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const down = world.relays.slice(0, 2);
  await Promise.all(down.map((relay) => relay.kill()));
  await ada.bot.call("ban", { members: [bede.key], purge: false, reason: "" });
  await ada.menu("Raid tools");
  await expect(ada.text("1 banned, but only 6 of 8 relays")).toBeVisible();
  await ada.text("1 banned, but only 6 of 8 relays").scrollIntoViewIfNeeded();
  await ada.inspect("unconfirmed-lockout");
  await ada.menu("Trust");
  await expect(ada.text("Only 6 of 8 relays so far.")).toBeVisible();
  await ada.inspect("unconfirmed-key");
  await Promise.all(down.map((relay) => relay.start()));
  await ada.menu("Raid tools");
  await expect(ada.text("1 banned and locked out")).toBeVisible();
});

test("a message that went out before its author was banned is not called unsent", async ({ world }) => {
  const fronts = await world.front();
  const [ada, bede] = await world.community("Ada", "Bede");
  for (const front of fronts) front.holds = ([type]) => type === "OK";
  await bede.say("Last words");
  await expect(ada.post("Last words")).toBeVisible();
  await bede.client.kill();
  for (const front of fronts) front.release();
  await ada.bot.call("ban", { members: [bede.key], purge: false, reason: "" });
  // The page must be open before the client hears of the ban.
  for (const front of fronts) front.holds = () => true;
  await bede.restart();
  await expect(bede.text("Queued")).toBeVisible();
  for (const front of fronts) front.release();
  await expect(bede.text("May or may not have been sent")).toBeVisible();
  await bede.inspect("unconfirmed-message");
});

test("a message that was given up is kept, over restarts, until it is dismissed", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await bede.say("Written in the dark");
  await expect(bede.post("Written in the dark")).toContainText("Queued");
  await bede.client.kill();
  await Promise.all(world.relays.map((relay) => relay.start()));
  await expect(async () => {
    expect((await ada.bot.call("configure", { change: { name: "High Tide" } })).saved).toBe(true);
  }).toPass();
  await ada.bot.call("ban", { members: [bede.key], purge: false, reason: "" });

  const notice = bede.text("gave up sending 1 message");
  for (let run = 0; run < 2; run++) {
    await bede.restart();
    await expect(notice).toBeVisible();
    if (run === 0) await bede.client.kill();
  }
  await bede.inspect("given-up");
  await bede.button("See which").click();
  const dialog = bede.page.getByRole("dialog");
  await expect(dialog).toContainText("Written in the dark");
  await expect(dialog).toContainText("you are banned");
  await bede.inspect("given-up-list");
  await dialog.getByRole("button", { name: "Dismiss" }).click();
  await expect(notice).toBeHidden();
  await bede.client.kill();
  await bede.restart();
  await expect(bede.text(/banned/).first()).toBeVisible();
  await expect(notice).toBeHidden();
});

test("up-arrow-after-cancel-loses-the-text", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.say("Kept");
  await expect(ada.post("Kept")).toContainText("Saved on");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(ada.text("You’re offline.")).toBeVisible();
  await ada.say("Regretted");
  await ada.post("Regretted").getByRole("button", { name: "Cancel" }).click();
  await expect(ada.post("Regretted")).toBeHidden();
  await ada.box.press("ArrowUp");
  await expect(ada.box).toHaveValue("Kept");
});

test("arrow-up-edits-a-removed-post", NATIVE, async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await bede.say("Kept");
  await bede.say("Rude");
  await expect(bede.post("Rude")).toContainText("Saved on");
  await expect(ada.post("Rude")).toBeVisible();
  const [found] = await ada.bot.call("search", { text: "Rude", limit: 1 });
  await ada.bot.call("removePost", { post: found?.id ?? "", author: bede.key });
  await expect(bede.post("Rude")).toBeHidden();
  await bede.box.press("ArrowUp");
  await expect(bede.text("Editing your message")).toBeVisible();
  expect(await bede.box.inputValue()).toBe("Kept");
  const edit = bede.bot.call("edit", { channel: found?.channel ?? "", post: found?.id ?? "", text: "Polite" });
  await expect(edit).rejects.toThrow("staff have removed");
});

test("after a reload the up arrow edits the queued post, and its row shows the edit", NATIVE, async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.say("Kept");
  await expect(ada.post("Kept")).toContainText("Saved on");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(ada.text("You’re offline.")).toBeVisible();
  await ada.say("Waiting");
  await expect(ada.post("Waiting")).toContainText("Queued");
  await ada.page.reload();
  await expect(ada.post("Waiting")).toContainText("Queued");
  await expect(ada.post("Kept")).toBeVisible();
  await ada.box.press("ArrowUp");
  await expect(ada.text("Editing your message")).toBeVisible();
  expect(await ada.box.inputValue()).toBe("Waiting");
  await ada.say("Mended");
  await expect(ada.post("Waiting")).toContainText("Your edit: Mended");
});
