// The owner turns checkpoints on, and a newcomer talks before her app has checked the history.

import { randomBytes } from "node:crypto";
import { expect, invite, type Member, test } from "./world.ts";

const UNCHECKED = "Your app has not checked this community’s history yet";

test("a newcomer begins from a checkpoint, is told so, and checks it", async ({ world }) => {
  test.slow();
  const [olive, ana] = await world.community("Olive", "Ana");
  await ana.say("Said long ago");
  await expect(olive.post("Said long ago")).toBeVisible();
  // Over 2 MB of log. A short one may be there before the checkpoint, which is then of no use.
  for (let batch = 0; batch < 34; batch++) {
    const members = Array.from({ length: 2000 }, () => randomBytes(32).toString("hex"));
    await olive.bot.call("ban", { members, purge: false, reason: "" });
  }
  await olive.button("Let them begin from a summary").click();
  await olive.inspect("checkpoints-offer");
  await olive.submit("Turn on");
  await olive.menu("Trust");
  await expect(olive.button("Turn off")).toBeVisible();
  // The first checkpoint may wait for the rotation that those bans are gathered into, which outlasts the call.
  const isSaved = async () => (await olive.bot.call("setCheckpoints", { on: true })).saved;
  // A newcomer also reads the log, and takes no checkpoint whose base she already has. Then another comes.
  const arrive = async (triesLeft: number): Promise<Member> => {
    await expect.poll(isSaved, { timeout: 180_000 }).toBe(true);
    const nia = await world.newcomer();
    await nia.bot.call("start", { name: "Nia" });
    await nia.bot.call("join", { link: await invite(olive.bot) });
    await expect.poll(() => nia.bot.community?.membership).toBe("member");
    return nia.bot.community?.checkpoint || triesLeft === 0 ? nia : arrive(triesLeft - 1);
  };

  const nia = await arrive(4);
  await expect(nia.text(UNCHECKED)).toBeVisible();
  await expect(nia.text("This list is partial")).toBeVisible();
  await nia.say("Hello");
  await expect(ana.post("Hello")).toBeVisible();
  // After a minute her app checks unasked. Inspecting is slow, so it is done at the end, on a copy of this screen.
  const unchecked = await nia.page.evaluateHandle(() => document.body.cloneNode(true));

  await nia.button("Check it now").click();
  await expect(nia.text(UNCHECKED)).toBeHidden();
  await expect(nia.text("This list is partial")).toBeHidden();
  // A known fault: the app fetches earlier posts only once by itself. If that is too soon, it says so and offers this button.
  await expect(async () => {
    if (await nia.button("Try again").isVisible()) await nia.button("Try again").click({ timeout: 5_000 });
    await expect(nia.post("Said long ago")).toBeVisible({ timeout: 5_000 });
  }).toPass({ timeout: 120_000 });

  await unchecked.evaluate((copy) => document.body.replaceWith(copy));
  await expect(nia.text(UNCHECKED)).toBeVisible();
  await nia.inspect("checkpoints-newcomer");
});
