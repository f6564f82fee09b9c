// Stages a small community on real relays, and takes the pictures in docs/screenshots.

import { Bot } from "../tests/processes.ts";
import { expect, invite, type Member, test } from "../tests/world.ts";

const CHANNELS = {
  "": ["notices"],
  "On the water": ["boats", "tide-tables", "swimming", "lost-and-found"],
  Ashore: ["allotments", "repair-cafe", "music", "local-history"],
};

async function picture({ page }: Member, name: string, colorScheme: "light" | "dark") {
  await page.emulateMedia({ colorScheme, reducedMotion: "reduce" });
  await page.mouse.move(0, 0);
  await expect(page.locator(".toast")).toHaveCount(0);
  await page.screenshot({ path: `../docs/screenshots/${name}.png` });
}

test("pictures", async ({ world }) => {
  await picture(await world.newcomer(), "welcome", "light");
  const [ada] = await world.community("Ada Marsh");
  const owner = ada.bot;
  for (const [category, names] of Object.entries(CHANNELS)) {
    for (const name of names) {
      await owner.call("createChannel", { private: false, change: { name, category, announcementOnly: !category } });
    }
  }
  await owner.call("createChannel", { private: true, change: { name: "harbour-office", category: "Staff" } });
  await owner.call("editChannel", {
    channel: owner.channel("general"),
    change: { topic: "Anything to do with the estuary" },
  });

  const join = async (link: string, name: string) => {
    const bot = await Bot.connect(await world.app());
    await bot.call("start", { name });
    await bot.call("join", { link });
    await expect.poll(() => bot.community?.hold === null && bot.channel("general")).toBeTruthy();
    return bot;
  };
  const key = (bot: Bot) => bot.community?.me.key ?? "";
  const link = await invite(owner);
  const [bede, imke, tomas, noor, sam, otherSam] = await Promise.all([
    join(link, "Bede"),
    join(link, "Imke de Vries"),
    join(link, "Tomás"),
    join(link, "Noor"),
    join(link, "Sam"),
    join(link, "Sam"),
    ...["Cerys", "Hiro", "Wanjiru", "Lothar"].map((name) => join(link, name)),
  ]);
  for (const [bot, title] of [
    [imke, "Admin"],
    [bede, "Moderator"],
    [noor, "Moderator"],
  ] as const) {
    await owner.call("grant", {
      member: key(bot),
      role: owner.layout?.roles.find(({ name }) => name === title)?.id ?? "",
    });
  }

  const channel = owner.channel("general");
  const say = async (bot: Bot, text: string, replyTo?: string, mentions: string[] = []) => {
    const id = await bot.call("send", { channel, text, replyTo, mentions });
    await expect(ada.page.locator(`[data-post="${id}"]`)).toBeVisible();
    return id;
  };
  await say(sam, "The seals are back on the north bar. I counted eleven.");
  await say(otherSam, "Twelve, says the other Sam.");
  const question = await say(tomas, "Is the causeway safe on Saturday morning? I have a group of nine.");
  const answer = await say(
    bede,
    "Yes, if you keep to this:\n- set out by **08:40**\n- be off the island by **11:15**",
    question,
  );
  await say(imke, "@Ada Marsh could we borrow the big urn for when they get back?", undefined, [key(owner)]);
  await say(noor, "I’ll bring cake. It is only *slightly* burnt.");
  await say(owner, "Of course. It’s in the boat shed, behind the oars.");
  for (const bot of [owner, tomas, sam, noor])
    await bot.call("react", { channel, post: answer, emoji: "🌊", on: true });
  for (const bot of [tomas, imke]) await bot.call("react", { channel, post: answer, emoji: "🙏", on: true });
  await sam.say("Anyone selling a tender?", "boats");
  await noor.call("send", { channel: owner.channel("music"), text: "@Ada Marsh Friday?", mentions: [key(owner)] });
  await expect(ada.channel("boats")).toContainText("unread");
  await expect(ada.channel("music")).toContainText("1 mentions");
  await ada.page.setViewportSize({ width: 1280, height: 900 });
  await picture(ada, "chat", "light");
  await picture(ada, "chat-dark", "dark");

  const leaked = await invite(owner);
  await Promise.all(Array.from({ length: 14 }, (_, n) => join(leaked, `free-coins-${n + 1}`)));
  await ada.menu("Raid tools");
  await ada.choose("Joined in", "The last 10 minutes");
  await ada.choose("By invite", /14 uses/);
  await expect(ada.button("Ban 14 accounts")).toBeVisible();
  await ada.page.setViewportSize({ width: 1280, height: 980 });
  await picture(ada, "raid", "dark");
  await ada.button("Ban 14 accounts").click();
  await ada.page.getByLabel("Reason").fill("Raid through a leaked invite");
  await ada.submit("Ban");
  await expect(ada.text("14 banned and locked out")).toBeVisible();
  await noor.call("timeout", { member: key(otherSam), seconds: 60 });
  await ada.menu("Audit log");
  await expect(ada.text("timed out Sam")).toBeVisible();
  await picture(ada, "audit", "light");

  await ada.text("Back to channels").click();
  await ada.page.setViewportSize({ width: 390, height: 800 });
  await expect(ada.post("behind the oars")).toBeInViewport();
  await picture(ada, "phone", "dark");

  await world.relays[5]?.kill();
  await ada.page.setViewportSize({ width: 1280, height: 1440 });
  await ada.menu("Trust");
  await expect(ada.text("Out of reach")).toBeInViewport();
  await picture(ada, "trust", "light");
});
