// Uses the app inside scenarios/visit.toml, and prints how long things take. `make bench-web` runs it.

import { setTimeout as sleep } from "node:timers/promises";
import { test } from "@playwright/test";
import { expect, type Member, World } from "../tests/world.ts";
import { frames, open, timed, visit, WATCH_MS } from "./timing.ts";

async function wheel({ page }: Member, pixels: number) {
  for (const end = Date.now() + WATCH_MS / 2; Date.now() < end; await sleep(16)) await page.mouse.wheel(0, pixels);
}

test("the app in a community of 40,000", async ({ browser }) => {
  test.setTimeout(900_000);
  const { lab, invite, address, owner_key } = await visit("../scenarios/visit.toml");
  const world = new World(browser);
  try {
    const guest = await world.newcomer();
    await guest.bot.call("start", { name: "Visitor" });
    await timed("joining, until the first channel is open", async () => {
      await guest.bot.call("join", { link: invite });
      await expect(guest.box).toBeVisible();
    });
    await timed("switching to the busiest of 1,200 channels", async () => {
      await open(guest, "channel-0");
      await expect(guest.page.getByRole("article").first()).toBeAttached();
    });
    await guest.bot.call("follow", { channel: guest.bot.channel("channel-0") });
    await sleep(3000);
    await frames(guest, "following it", () => sleep(WATCH_MS));
    await frames(guest, "typing in it", () =>
      guest.box.pressSequentially("How is the water today? ".repeat(4), { delay: 60 }),
    );
    await guest.page.mouse.move(640, 400);
    await frames(guest, "scrolling back in it", () => wheel(guest, -100));
    await guest.inspect("large-channel");
    await guest.button(/new message/).click();
    await guest.page.getByRole("list", { name: "Members" }).hover({ position: { x: 50, y: 50 } });
    await frames(guest, "scrolling the member list beside it", () => wheel(guest, 100));
    await timed("finding a member", async () => {
      await guest.page.getByRole("searchbox", { name: "Find a member" }).fill("member-31415");
      await expect(guest.page.getByRole("list", { name: "Members" }).getByRole("button")).toHaveText([/member-31415/]);
    });

    const owner = await world.newcomer();
    await owner.bot.call("start", { name: "Owner", key: owner_key });
    await owner.bot.call("join", { link: address });
    await expect(owner.box).toBeVisible();
    await timed("opening the audit log", async () => {
      await owner.menu("Audit log");
      await expect(owner.page.locator(".entry").first()).toBeVisible();
    });
    await owner.menu("Members and bans");
    await timed("listing 10,000 bans", async () => {
      await owner.page.getByText("Banned", { exact: true }).click();
      await expect(owner.page.getByRole("list", { name: "Banned" })).toBeVisible();
    });
    await owner.menu("Raid tools");
    await owner.choose("Joined in", "Any time");
    await timed("selecting everyone who came by one invite", async () => {
      await owner.choose("By invite", /uses/);
      await expect(owner.button(/^Ban [\d,]{6} accounts/)).toBeVisible();
    });
    await owner.inspect("large-raid");
    const members = (await owner.bot.call("select", {})).slice(1000, 4000).map(({ key }) => key);
    await frames(guest, "following it through 3,000 bans", () =>
      timed("banning 3,000 in one call, until they are locked out", async () => {
        await owner.bot.call("ban", { members, purge: true, reason: "Raid" });
        await owner.bot.call("rotate", {});
        await expect.poll(async () => (await owner.bot.call("lockout", {})).silenced, { intervals: [50] }).toBe(0);
      }),
    );
    await guest.inspect("large-after-bans");
    await frames(guest, "following it afterwards", () => sleep(WATCH_MS / 3));
  } finally {
    lab.kill();
    await world.end();
  }
});
