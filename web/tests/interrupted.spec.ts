// What a member has begun is neither lost nor done behind her back, when she turns to something else.

import { Bot } from "./processes.ts";
import { expect, invite, openApp, Screen, test } from "./world.ts";

const SECRET = "ebb and flow and ebb";

test("an edit, a reply and a draft outlast each other, a refusal and their tab", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.bot.say("Meet at five");
  await bede.bot.say("Where?");
  // A post that arrives later moves the row from under the pointer.
  await expect(ada.post("Where?")).toBeVisible();
  await ada.actOn("Meet at five", "Edit");
  await ada.box.fill("Meet at six");
  await ada.actOn("Where?", "Reply");
  const tooLong = "x".repeat(70_000);
  await ada.say(tooLong);
  await expect(ada.page.locator(".toast.trouble")).toBeVisible();
  await expect(ada.box).toHaveValue(tooLong);
  await expect(ada.page.locator(".intent")).toContainText("Replying to Bede");
  await ada.box.fill("At the pier");

  const openTab = async () => {
    const tab = new Screen(await ada.page.context().newPage());
    await (world.site ? tab.page.goto(world.site) : openApp(tab.page, ada.app));
    return tab;
  };
  const beside = await openTab();
  await beside.box.fill("And bring oars");
  await beside.page.waitForTimeout(500);
  await expect(beside.box).toHaveValue("And bring oars");
  await ada.page.close();
  const later = await openTab();
  await expect(later.box).toHaveValue("At the pier");
  await later.box.press("Enter");
  await expect(bede.post("At the pier").locator(".quote")).toContainText("Where?");
  await expect(later.box).toHaveValue("Meet at six");
  await later.box.press("Enter");
  await expect(bede.post("Meet at six")).toContainText("(edited)");
  await beside.page.reload();
  await expect(beside.box).toHaveValue("And bring oars");
});

test("a form that is closed while it works hands over its backup, or takes its passphrase back", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const held: (() => void)[] = [];
  let slow = "";
  await ada.intercept({
    toClient: (text, pass) => (JSON.parse(text).method === slow ? void held.push(() => pass(text)) : pass(text)),
  });
  const interrupt = async (method: string, open: string, submit: string, close: string) => {
    slow = method;
    await ada.button("Your settings").click();
    await ada.dialog.getByRole("button", { name: open }).click();
    await ada.page.getByLabel("Passphrase", { exact: true }).fill(SECRET);
    await ada.page.getByLabel("Passphrase again").fill(SECRET);
    await ada.button(submit).click();
    await expect.poll(() => held.length).toBe(1);
    await ada.submit(close);
    slow = "";
    held.pop()?.();
  };
  const download = world.site && ada.page.waitForEvent("download");
  await interrupt("backup", "Save a backup", "Save backup", "Close");
  await expect(ada.text(/^Your backup is/)).toBeVisible();
  await download;
  await interrupt("protect", "Set a passphrase", "Set passphrase", "Cancel");
  await expect(ada.text("Cancelled. No passphrase is set.")).toBeVisible();
  await expect.poll(() => ada.bot.account).toMatchObject({ protected: false });
});

test("results of a search follow edits and deletions in channels that are not open", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const channel = (await ada.bot.call("createChannel", { private: false, change: { name: "log" } })).channel ?? "";
  const [post, other] = [await bede.bot.say("The code is 7731", "log"), await bede.bot.say("No code yet", "log")];
  await ada.channel("log").click();
  await expect(ada.post("code")).toHaveCount(2);
  await ada.channel("general").click();
  await ada.button("Search").click();
  await ada.page.keyboard.type("code");
  const results = ada.page.locator(".result");
  await expect(results).toHaveCount(2);
  await ada.page.waitForTimeout(2000);
  await bede.bot.call("delete", { channel, post });
  await bede.bot.call("edit", { channel, post: other, text: "A new code soon" });
  await expect(results).toHaveText([/A new code soon/], { timeout: 20_000 });
});

test("raid tools tick nobody who was pardoned, or who joined before their chart begins", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const join = async (bot: Bot) => {
    await bot.call("join", { link: await invite(ada.bot) });
    await expect.poll(() => bot.community?.membership).toBe("member");
  };
  const [bede, xan] = [await Bot.connect(await world.app()), await Bot.connect(await world.app())];
  await Promise.all([bede.call("start", { name: "Bede" }), xan.call("start", { name: "Xan" })]);
  await Promise.all([join(bede), join(xan)]);
  const members = [bede.community?.me.key ?? ""];
  await ada.bot.call("ban", { members, purge: false, reason: "" });
  await expect.poll(() => bede.community?.membership).toBe("banned");
  await ada.bot.call("unban", { members });
  await expect.poll(() => bede.community?.membership).toBe("unbanned");
  await join(bede);

  await ada.menu("Raid tools");
  await ada.choose("Joined in", "The last 10 minutes");
  await ada.page.getByRole("slider", { name: "From" }).press("PageUp");
  await expect(ada.page.getByRole("checkbox", { name: "Xan" })).toBeChecked();
  await expect(ada.page.getByRole("checkbox", { name: "Bede" })).not.toBeChecked();
  await expect(ada.text("Ban was lifted").last()).toBeVisible();
  await ada.page.evaluate(() => {
    const { now } = Date;
    Date.now = () => now() + 3_600_000;
  });
  await expect(ada.text("Nobody joined that way")).toBeVisible();
});
