// Uses the app inside scenarios/visit.toml, and prints how long things take. `make bench-web` runs it.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { test } from "@playwright/test";
import { expect, type Member, World } from "../tests/world.ts";

const WATCH_MS = 15_000;

async function timed(what: string, work: () => Promise<unknown>) {
  const start = performance.now();
  await work();
  console.log(`${what}: ${Math.round(performance.now() - start)} ms`);
}

/** The times between frames while `work` goes on, and how busy the page's main thread was. */
async function frames({ page, bot }: Member, what: string, work: () => Promise<unknown>) {
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Performance.enable", { timeDomain: "threadTicks" });
  const metric = async (wanted: string) =>
    (await devtools.send("Performance.getMetrics")).metrics.find(({ name }) => name === wanted)?.value ?? 0;
  const watch = await page.evaluateHandle(() => {
    const seen = { times: [] as number[], rows: 0, on: true };
    const note = (time: number) => seen.times.push(time) && seen.on && requestAnimationFrame(note);
    requestAnimationFrame(note);
    new MutationObserver((changes) => {
      for (const { addedNodes } of changes)
        seen.rows += [...addedNodes].filter((node) => node.nodeName === "ARTICLE").length;
    }).observe(document.body, { childList: true, subtree: true });
    return seen;
  });
  const [start, heard, busy] = [performance.now(), bot.heard, await metric("TaskDuration")];
  await work();
  const seconds = (performance.now() - start) / 1000;
  const share = ((await metric("TaskDuration")) - busy) / seconds;
  const { times, rows } = await watch.evaluate((seen) => Object.assign(seen, { on: false }));
  const gaps = times
    .slice(1)
    .map((time, i) => time - (times[i] as number))
    .sort((a, b) => a - b);
  const at = (share: number) => gaps[Math.floor(share * (gaps.length - 1))]?.toFixed(0);
  console.log(
    `${what}: ${((bot.heard - heard) / seconds).toFixed(0)} posts a second received, ${(rows / seconds).toFixed(0)} drawn; frames p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, worst ${at(1)} ms; ` +
      `main thread ${(100 * share).toFixed(0)}% busy; heap ${((await metric("JSHeapUsedSize")) / 1e6).toFixed(0)} MB`,
  );
  await devtools.detach();
}

async function wheel({ page }: Member, pixels: number) {
  for (const end = Date.now() + WATCH_MS / 2; Date.now() < end; await sleep(16)) await page.mouse.wheel(0, pixels);
}

async function open(member: Member, channel: string) {
  await member.page.keyboard.press("Control+k");
  await member.page.keyboard.type(channel);
  await expect(member.page.getByRole("menuitem").first()).toHaveText(new RegExp(`^\\s*${channel}\\s*$`));
  await member.page.keyboard.press("Enter");
  await expect(member.page.getByRole("heading", { level: 1 })).toHaveText(channel);
}

test("the app in a community of 40,000", async ({ browser }) => {
  test.setTimeout(900_000);
  const lab = spawn(
    process.env.MOOT_LAB ?? "../target/release/moot-lab",
    ["run", "../scenarios/visit.toml", "--visitors"],
    { stdio: ["ignore", "pipe", "inherit"] },
  );
  const world = new World(browser);
  try {
    const { invite, address, owner_key, start_ms } = JSON.parse((await once(createInterface(lab.stdout), "line"))[0]);
    await sleep(start_ms - Date.now());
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
