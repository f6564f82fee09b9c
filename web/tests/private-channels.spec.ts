// What the app says of a private channel's key.

import { expect, test } from "./world.ts";

test("an owner who is outside a stopped channel is told so, and can mend it", async ({ world }) => {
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
    await expect(member.page.getByText("Nobody in it may change that key")).toBeVisible();
  }
  await expect(ada.bot.call("rotate", { channel })).rejects.toThrow();
  await bede.bot.call("send", { channel, text: "After", mentions: [] });
  await expect(bede.page.getByText("Queued: waiting for staff to change the key")).toBeVisible();

  await ada.menu("Raid tools");
  await ada.page.getByRole("button", { name: "Change the key now" }).click();
  await expect(ada.page.getByText("The community’s key has changed, but not that of #den.")).toBeVisible();

  await ada.menu("Channels");
  await ada.page.getByRole("button", { name: "Add people to #den" }).click();
  const dialog = ada.page.getByRole("dialog");
  await expect(dialog).toContainText("you cannot give its key");
  await dialog.getByText("Ada", { exact: true }).click();
  await expect(bede.page.getByText("#den is stopped")).toBeHidden({ timeout: 30_000 });
  await expect(bede.page.getByText("Queued:")).toBeHidden();
  await expect(bede.post("After")).toBeVisible();
});
