// The recovery key.

import { expect, type Member, promote, test } from "./world.ts";

/** Checks the screen in both themes, at this width and at a phone's. */
async function inspect(member: Member, screen: string) {
  const size = member.page.viewportSize() ?? { width: 1280, height: 720 };
  await member.inspect(screen);
  await member.page.setViewportSize({ width: 390, height: 800 });
  await member.inspect(`${screen}-phone`);
  await member.page.setViewportSize(size);
}

test("a founder is reminded until she has written the recovery key down", async ({ world }) => {
  const ada = await world.newcomer();
  await ada.bot.call("start", { name: "Ada" });
  await ada.bot.call("create", { name: "Commons", relays: world.relays.map(({ url }) => url) });
  await expect(ada.button("Write it down")).toBeVisible();
  await inspect(ada, "recovery-reminder");
  await ada.button("Write it down").click();
  await expect(ada.page.getByTestId("recovery-key")).toHaveText(/^([0-9A-F]{4} ){8}[0-9A-F]{4}$/);
  await inspect(ada, "recovery-key");
  await ada.text("I have written it down").click();
  await ada.submit("Delete it from this device");
  await expect(ada.button("Write it down")).toBeHidden();
  await expect.poll(() => ada.bot.call("recoveryKey", {})).toBeNull();
});

test("the owner hands the community over, but not with a wrong recovery key", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.menu("Trust");
  await ada.button("Hand over").click();
  await ada.choose("New owner", /Bede/);
  const dialog = ada.page.getByRole("dialog");
  await dialog.getByLabel("Recovery key").fill("0000 ".repeat(9));
  await dialog.getByRole("button", { name: "Hand over" }).click();
  await expect(dialog.getByRole("alert")).toContainText("typing mistake");
  await inspect(ada, "hand-over");

  await dialog.getByLabel("Recovery key").fill(world.recoveryKey);
  await ada.submit("Hand over");
  await expect.poll(() => [ada.bot.community?.me.rank, bede.bot.community?.me.rank]).toEqual([0, 100]);
  await expect(ada.button("Use the recovery key")).toBeVisible();
  await inspect(ada, "owner");
  await bede.menu("Audit log");
  await expect(bede.page.locator(".entry", { hasText: "invite" }).last()).toContainText("as the owner");
  await expect(
    ada.bot.call("ban", { members: [bede.key], reason: "", purge: false, revokeInvites: false }),
  ).rejects.toThrow();
});

test("a new identity takes the community back from a thief", async ({ world }) => {
  const [thief, bede, cy, dot] = await world.community("Ada", "Bede", "Cy", "Dot");
  await cy.bot.say("Before");
  await promote(thief, bede, "Admin");
  await promote(thief, cy);
  const { address } = await cy.bot.call("trust", {});
  await thief.bot.call("ban", { members: [bede.key, dot.key], reason: "", purge: false, revokeInvites: false });
  await expect(bede.text("You were banned from this community.")).toBeVisible();

  const ada = await world.newcomer();
  await ada.bot.call("start", { name: "Ada again" });
  await ada.bot.call("join", { link: address });
  await expect(ada.text("You are not a member")).toBeVisible();
  await inspect(ada, "outside");
  await ada.button("Use the recovery key").click();
  await ada.page.getByRole("dialog").getByLabel("Recovery key").fill(world.recoveryKey);
  await ada.choose("The owner’s last real action", /made .* admin/i);
  await inspect(ada, "take-over");
  await ada.button("See what is undone").click();
  await expect(ada.page.getByRole("checkbox")).toHaveCount(2);
  await expect(ada.dialog).toContainText(new RegExp(`lose a role or a private channel.*${cy.key.slice(0, 6)}`));
  await ada.page.getByRole("dialog").getByText(dot.key.slice(0, 4)).click();
  await inspect(ada, "fallout");
  await ada.submit("Take over");

  await expect(thief.text("You were banned from this community.")).toBeVisible();
  await expect(bede.text("You were banned from this community.")).toBeHidden();
  await expect(ada.post("Before")).toBeVisible();
  await bede.say("Back again");
  await expect(ada.post("Back again")).toBeVisible();
  await expect(thief.post("Back again")).toBeHidden();
  await expect(dot.text("You were banned from this community.")).toBeVisible();
});

test("a lost key is locked out when its place is taken", async ({ world }) => {
  const [lost] = await world.community("Ada");
  const { address } = await lost.bot.call("trust", {});
  const ada = await world.newcomer();
  await ada.bot.call("start", { name: "Ada again" });
  await ada.bot.call("join", { link: address });
  await ada.button("Use the recovery key").click();
  await ada.dialog.getByLabel("Recovery key").fill(world.recoveryKey);
  await ada.text("It is only lost").click();
  await ada.submit("Take over");
  await expect.poll(() => lost.bot.community?.membership).toBe("kicked");
  await ada.say("After");
  await expect(ada.post("After")).toContainText("Saved on");
  await expect(lost.post("After")).toBeHidden();
});
