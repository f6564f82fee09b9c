// What the app says of a private channel's key.

import { expect, promote, test } from "./world.ts";

test("a channel without staff is stopped only until a member writes there", async ({ world }) => {
  const [ada, bede, cy] = await world.community("Ada", "Bede", "Cy");
  const channel = (await ada.bot.call("createChannel", { private: true, change: { name: "den" } })).channel ?? "";
  await ada.bot.call("addToChannel", { channel, members: [bede.key, cy.key] });
  await bede.channel("den").click();
  await cy.channel("den").click();
  await bede.bot.say("Before", "den");
  await expect(cy.post("Before")).toBeVisible();
  await expect(bede.page.locator(".progress.sending")).toBeHidden();
  await ada.bot.call("kick", { channel, members: [ada.key, cy.key], reason: "" });

  for (const member of [ada, bede]) {
    await expect(member.page.getByText("#den is stopped until it has a new key")).toBeVisible();
    await expect(member.page.getByText("the next member who writes there makes one")).toBeVisible();
  }
  await expect(ada.bot.call("rotate", { channel })).rejects.toThrow();

  await ada.menu("Raid tools");
  await ada.page.getByRole("button", { name: "Change the key now" }).click();
  await expect(ada.page.getByText("The community’s key has changed, but not that of #den.")).toBeVisible();
  await ada.menu("Channels");
  await ada.page.getByRole("button", { name: "Add people to #den" }).click();
  await expect(ada.page.getByRole("dialog")).toContainText("you cannot give its key");

  await bede.bot.call("send", { channel, text: "After", mentions: [] });
  await expect(bede.page.getByText("Queued: waiting for staff to change the key")).toBeVisible();
  await expect(bede.page.getByText("#den is stopped")).toBeHidden({ timeout: 30_000 });
  await expect(bede.page.getByText("Queued:")).toBeHidden();
  await expect(bede.post("After")).toBeVisible();
});

test("an owner outside a private channel sees neither its name nor its topic until she is let in", async ({
  world,
}) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await promote(ada, bede, "Admin");
  const change = { name: "surprise", topic: "Ada’s party" };
  const channel = (await bede.bot.call("createChannel", { private: true, change })).channel ?? "";

  await ada.menu("Channels");
  await expect(ada.page.getByRole("button", { name: `Add people to #private-${channel.slice(0, 8)}` })).toBeVisible();
  await expect(ada.page.getByText(/surprise|party/)).toHaveCount(0);
  await expect(ada.bot.call("editChannel", { channel, change: { name: "mine" } })).rejects.toThrow("only someone in");

  await bede.bot.call("addToChannel", { channel, members: [ada.key] });
  await expect(ada.page.getByRole("button", { name: "Add people to #surprise" })).toBeVisible();
  await expect(ada.page.getByText("Ada’s party")).toBeVisible();
});

test("a member leaves a private channel", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const channel = (await ada.bot.call("createChannel", { private: true, change: { name: "den" } })).channel ?? "";
  await ada.bot.call("addToChannel", { channel, members: [bede.key] });
  await bede.channel("den").click();
  await bede.button("Leave channel").click();
  await bede.inspect("leave-channel");
  await bede.submit("Leave");
  await expect(bede.channel("den")).toBeHidden();
  await expect.poll(() => ada.bot.call("channelMembers", { channel })).toEqual([ada.key]);
});
