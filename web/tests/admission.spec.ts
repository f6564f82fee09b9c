// Who gets in, who does not, and what each of them is told.

import { Bot } from "./processes.ts";
import { expect, invite, test } from "./world.ts";

test("an invite that is expired, used up or revoked admits nobody, and a declined applicant can ask again", async ({
  world,
}) => {
  const [[ada], cole] = await Promise.all([world.community("Ada"), world.newcomer()]);
  const make = async (terms: { seconds?: number; maxUses?: number; needsApproval?: boolean }) =>
    (await ada.bot.call("createInvite", { needsApproval: false, withholdsHistory: false, ...terms })).link ?? "";
  const ask = async (link: string) => {
    await cole.button("Try another invite").click();
    await cole.page.getByLabel("Invite link").fill(link);
    await cole.submit("Ask to join");
  };
  const row = (text: string) => ada.page.getByRole("listitem").filter({ hasText: text });
  await cole.bot.call("start", { name: "Cole" });
  await ada.menu("Invites");

  await test.step("expired", async () => {
    const link = await make({ seconds: 3 });
    await expect(row("Expired")).toBeVisible();
    await cole.bot.call("join", { link });
    await expect(cole.text("The invite has expired.")).toBeVisible();
    await cole.inspect("refused");
  });

  await test.step("used up", async () => {
    const link = await make({ maxUses: 1 });
    const bede = await Bot.connect(await world.app());
    await bede.call("start", { name: "Bede" });
    await bede.call("join", { link });
    await expect(row("1 of 1 use")).toContainText("Used up");
    await ask(link);
    await expect(cole.text("The invite has been used up.")).toBeVisible();
  });

  await test.step("revoked while someone waits on it", async () => {
    await ask(await make({ maxUses: 10, needsApproval: true }));
    await expect(row("Cole")).toBeVisible();
    await row("0 of 10 uses").getByRole("button", { name: "Revoke" }).click();
    await expect(cole.text("The invite was revoked.")).toBeVisible();
    await expect(ada.text("Nobody is waiting")).toBeVisible();
    await expect(row("0 of 10 uses")).toContainText("Revoked");
    await ada.inspect("closed-invites");
  });

  await test.step("declined, and then approved", async () => {
    const link = await make({ needsApproval: true });
    await ask(link);
    await ada.button("Decline").click();
    await expect(cole.text("A moderator declined the request.")).toBeVisible();
    await expect(ada.text("Nobody is waiting")).toBeVisible();
    expect(ada.bot.community?.members).toBe(2);
    await cole.inspect("declined");
    await ask(link);
    await ada.button("Approve").click();
    await expect(cole.box).toBeVisible();
  });
});

test("raiders are picked out by when they joined", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const link = await invite(ada.bot);
  const arrive = async (name: string) => {
    const bot = await Bot.connect(await world.app());
    await bot.call("start", { name });
    await bot.call("join", { link });
    await expect.poll(() => bot.community?.membership).toBe("member");
    return bot;
  };
  const bede = await arrive("Bede");
  // The chart's finest step is ten seconds, and the raid has to fall in a later one.
  const step = () => Math.floor(Date.now() / 10_000);
  const early = step();
  await ada.menu("Raid tools");
  await ada.choose("Joined in", "The last 10 minutes");
  await expect.poll(step).toBeGreaterThan(early);
  const raiders = await Promise.all(["free-coins-1", "free-coins-2"].map(arrive));
  await expect(ada.button("Ban 3 accounts")).toBeEnabled();

  // The chart moves on meanwhile, so a handle may have to be placed again.
  const chosen = ada.page.getByRole("list", { name: "Accounts to ban" }).getByRole("listitem");
  const placeBeforeRaid = (name: string, names: RegExp[]) =>
    expect(async () => {
      const handle = ada.page.getByRole("slider", { name });
      await handle.press("End");
      for (let at = step(); at > early; at--) await handle.press("ArrowLeft");
      await expect(chosen).toHaveText(names, { timeout: 3000 });
    }).toPass({ timeout: 60_000 });
  await placeBeforeRaid("Until", [/Bede/]);
  await ada.page.getByRole("slider", { name: "Until" }).press("End");
  await placeBeforeRaid("From", [/free-coins/, /free-coins/]);
  await ada.inspect("raid-window");
  await ada.button("Ban 2 accounts").click();
  await ada.submit("Ban");
  for (const bot of raiders) await expect.poll(() => bot.community?.membership).toBe("banned");
  expect(bede.community?.membership).toBe("member");
});
