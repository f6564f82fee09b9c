// Hidden text leaves the disk, so an undo has to fetch it again.

import { expect, test } from "./world.ts";

test("what an undo brings back appears on a screen that stays open", async ({ world }) => {
  const [ada, bede, cy] = await world.community("Ada", "Bede", "Cy");
  const post = await bede.bot.say("first words");
  await bede.bot.call("edit", { channel: bede.bot.channel("general"), post, text: "second thoughts" });
  await bede.bot.say("left as it was");
  const his = cy.post(/second thoughts|left as it was/);
  await expect(his).toHaveCount(2);

  await ada.bot.call("ban", { members: [bede.key], purge: true, reason: "" });
  await expect(his).toHaveCount(0);
  await ada.say("Meanwhile");
  await expect(cy.post("Meanwhile")).toBeVisible();
  // The text is erased within a second or two.
  await cy.page.waitForTimeout(3000);
  await ada.bot.call("unban", { members: [bede.key], restorePosts: true });
  await expect(his).toHaveText([/second thoughts/, /left as it was/]);
});
