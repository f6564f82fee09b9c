// The owner turns checkpoints on, and newcomers talk before their apps have checked the history.

import { randomBytes } from "node:crypto";
import type { JSHandle } from "@playwright/test";
import { expect, invite, type Member, test } from "./world.ts";

const UNCHECKED = "Your app has not checked this community’s history yet";

test("newcomers begin from a checkpoint, are told so, and get what came before it", async ({ world }) => {
  test.slow();
  const [olive, ana] = await world.community("Olive", "Ana");
  await ana.say("Said long ago");
  await expect(olive.post("Said long ago")).toBeVisible();
  const [old] = await olive.bot.call("search", { text: "long ago", limit: 1 });
  if (!old) throw new Error("The post is not stored");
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

  /**
   * Gives a newcomer who has done `steps` on a checkpoint. Her client may rightly have the whole log before that, or read it unasked
   * after a minute. Nothing can be asked of such a one, so another comes.
   */
  const onCheckpoint = async (name: string, steps: (newcomer: Member) => Promise<void>): Promise<Member> => {
    await expect.poll(isSaved, { timeout: 300_000 }).toBe(true);
    const newcomer = await world.newcomer();
    await newcomer.bot.call("start", { name });
    await newcomer.bot.call("join", { link: await invite(olive.bot) });
    await expect.poll(() => newcomer.bot.community?.membership).toBe("member");
    const isUnchecked = () => newcomer.bot.community?.checkpoint?.provisional === true;
    try {
      if (isUnchecked()) return await steps(newcomer).then(() => newcomer);
    } catch (error) {
      if (isUnchecked()) throw error;
    }
    await newcomer.page.context().close();
    return onCheckpoint(name, steps);
  };

  // Inspecting is slow, so it is done at the end, on a copy of her screen.
  let unchecked: JSHandle<Node> | undefined;
  const nia = await onCheckpoint("Nia", async (nia) => {
    await nia.say("Hello");
    await expect(ana.post("Hello").first()).toBeVisible();
    await expect(nia.text("This list is partial")).toBeVisible();
    await expect(nia.text("Earlier messages appear once")).toBeVisible();
    unchecked = await nia.page.evaluateHandle(() => document.body.cloneNode(true));
    await expect(nia.text(UNCHECKED)).toBeVisible();
    await nia.button("Check it now").click();
  });
  await expect(nia.post("Said long ago")).toBeVisible();
  for (const note of [UNCHECKED, "This list is partial", "may be missing"]) await expect(nia.text(note)).toBeHidden();

  const pia = await onCheckpoint("Pia", async ({ page, bot, box }) => {
    await expect(box).toBeVisible();
    const route = `#/${bot.community?.id}/${old.channel}/${old.at}/${old.id}`;
    await page.evaluate((route) => void location.replace(location.href.split("#")[0] + route), route);
  });
  await expect(pia.post("Said long ago")).toBeInViewport();
  await expect(pia.text("is hidden, or could not be fetched")).toBeHidden();

  // She is refused, unless her client has just read the log unasked. Either way the post that goes out mentions Ana.
  const qia = await onCheckpoint("Qia", async () => {});
  const mention = () => qia.bot.call("send", { channel: old.channel, text: "Is @Ana here?", mentions: [] });
  await mention().catch(async ({ message }) => {
    expect(message).toContain("nothing was sent");
    await expect.poll(() => qia.bot.community?.checkpoint).toBeNull();
    await mention();
  });
  await expect.poll(() => ana.bot.mentions.map(({ text }) => text)).toEqual(["Is @Ana here?"]);

  await unchecked?.evaluate((copy) => document.body.replaceWith(copy));
  await expect(nia.text(UNCHECKED)).toBeVisible();
  await nia.inspect("checkpoints-newcomer");
});
