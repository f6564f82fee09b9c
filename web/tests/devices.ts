// Linking a second device, and moving between two.

import { expect, type Member, type World } from "./world.ts";

export const lastCode = ({ app }: Member) => [...app.terminal.matchAll(/new device: (\S+)\n/g)].at(-1)?.[1] ?? "";

export async function link(world: World, member: Member): Promise<Member> {
  const other = await world.newcomer();
  const shown = await member.bot.call("offerLink", {});
  const code = () => shown ?? lastCode(member);
  await expect.poll(code).toContain("@");
  await member.bot.call("confirmLink", { digits: await other.bot.call("requestLink", { code: code() }) });
  await other.bot.call("awaitLink", {});
  await expect(other.box).toBeVisible();
  return other;
}

/** As when a member puts one device down and picks the other up. */
export async function passes(from: Member, to: Member, check: () => Promise<void>) {
  await expect(async () => {
    for (const { page } of [from, to]) await page.evaluate(() => dispatchEvent(new Event("focus")));
    await check();
  }).toPass();
}
