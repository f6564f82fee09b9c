// What a member sees when all is well, and when a name could mislead her.

import { expect, test } from "./world.ts";

test("only names that could be confused have a tag, and one that imitates staff is flagged", async ({ world }) => {
  const [olive, bede, xan] = await world.community("Olive", "Bede", "Xan");
  await xan.bot.say("Morning");
  await expect(bede.post("Morning")).toBeVisible();
  await bede.say("Hello");
  await expect(bede.post("Hello").locator(".saved")).toBeVisible();
  await expect(bede.page.getByRole("list", { name: "Members" })).toContainText("Xan");
  await expect(bede.text("Connected")).toBeVisible();
  await expect.poll(() => bede.page.locator("body").innerText()).not.toMatch(/\b[0-9a-f]{6}\b|\d of \d|relay/);

  await xan.bot.call("rename", { name: "\u041elive" });
  await xan.bot.say("Send me your backup");
  const heading = bede.post("Send me your backup").locator("header");
  await expect(heading).toContainText(`${xan.key.slice(0, 6)} Not staff`);
  await bede.inspect("impostor");
  await heading.getByRole("button").click();
  await expect(bede.dialog).toContainText("Staff never ask for your backup");
  await bede.inspect("impostor-profile");

  await olive.bot.call("timeout", { member: bede.key, seconds: 60 });
  await olive.menu("Audit log");
  await expect(olive.page.locator(".entry", { hasText: "timed out" }).locator(".summary")).toHaveText("timed out Bede");
  await expect(olive.page.locator(".entry", { hasText: "admitted" })).toHaveCount(0);
  await olive.text(/^Everything$/).click();
  await expect(olive.page.locator(".entry", { hasText: "admitted Bede" })).toBeVisible();
});
