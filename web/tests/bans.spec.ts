// What staff and members are told of a ban, and of its end.

import { expect, invite, test } from "./world.ts";

/** Well within the 40 seconds after which the key changes by itself. */
const SOON = { timeout: 15_000 };

test("a pardon brings back no purged post unasked", async ({ world }) => {
  const [ada, xan] = await world.community("Ada", "Xan");
  await xan.bot.say("Buy my coin");
  await expect(ada.post("Buy my coin")).toBeVisible();
  await ada.profile("Xan");
  await ada.bot.call("ban", { members: [xan.key], purge: true, reason: "" });
  const coins = ada.page.locator("article", { hasText: "Buy my coin" });
  await expect(coins).toHaveCount(0);
  await ada.button("Lift ban").click();
  await expect(ada.dialog).toContainText("It stays hidden");
  await ada.inspect("pardon");
  await ada.submit("Lift ban");
  await expect(xan.text("Your ban was lifted.")).toBeVisible();
  await ada.page.reload();
  await expect(ada.text("This is where #general begins")).toBeVisible();
  await expect(coins).toHaveCount(0);

  await xan.bot.call("join", { link: await invite(ada.bot) });
  await ada.profile("Xan");
  await ada.button("Show their earlier posts").click();
  await ada.submit("Show it");
  await expect(coins).toHaveCount(1);
});

test("members are told while a banned account still reads, and staff can end that at once", async ({ world }) => {
  const [ada, bede, ...raiders] = await world.community("Ada", "Bede", "Xan", "Yul", "Zed");
  const ban = async (name: string, atOnce = false) => {
    await ada.profile(name);
    await ada.button("Ban").click();
    if (atOnce) await ada.text("Lock them out at once").click();
    await ada.submit("Ban");
  };
  const lockedOut = async () => (await ada.bot.call("lockout", {})).lockedOut;
  await ban("Xan");
  await expect.poll(lockedOut).toBe(1);
  await ban("Yul");
  await expect(ada.text("Banned Yul. They can still read")).toBeVisible();
  await expect(bede.text(/Yul.*can still read new messages/)).toBeVisible();
  await expect(bede.button("Lock out now")).toBeHidden();
  await ada.button("Lock out now").click();
  await expect.poll(lockedOut, SOON).toBe(2);
  await expect(bede.text("can still read new messages")).toBeHidden(SOON);
  await ban("Zed", true);
  await expect.poll(lockedOut, SOON).toBe(raiders.length);
});
