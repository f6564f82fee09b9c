// What the two benchmarks share.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import type { Bot } from "../tests/processes.ts";
import { expect, type Screen } from "../tests/world.ts";

export const WATCH_MS = 15_000;

export async function timed(what: string, work: () => Promise<unknown>) {
  const start = performance.now();
  await work();
  console.log(`${what}: ${Math.round(performance.now() - start)} ms`);
}

/** The times between frames while `work` goes on, and how busy the page's main thread was. */
export async function frames({ page, bot }: Screen & { bot?: Bot }, what: string, work: () => Promise<unknown>) {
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
  const [start, heard, busy] = [performance.now(), bot?.heard ?? 0, await metric("TaskDuration")];
  await work();
  const seconds = (performance.now() - start) / 1000;
  const share = ((await metric("TaskDuration")) - busy) / seconds;
  const { times, rows } = await watch.evaluate((seen) => Object.assign(seen, { on: false }));
  const gaps = times
    .slice(1)
    .map((time, i) => time - (times[i] as number))
    .sort((a, b) => a - b);
  const received = bot ? `${((bot.heard - heard) / seconds).toFixed(0)} received and ` : "";
  const at = (share: number) => gaps[Math.floor(share * (gaps.length - 1))]?.toFixed(0);
  console.log(
    `${what}: ${received}${(rows / seconds).toFixed(0)} posts a second drawn; frames p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, worst ${at(1)} ms; ` +
      `main thread ${(100 * share).toFixed(0)}% busy; heap ${((await metric("JSHeapUsedSize")) / 1e6).toFixed(0)} MB`,
  );
  await devtools.detach();
}

export async function open(member: Screen, channel: string) {
  await member.page.keyboard.press("Control+k");
  await member.page.keyboard.type(channel);
  await expect(member.page.getByRole("menuitem").first()).toHaveText(new RegExp(`^\\s*${channel}\\s*$`));
  await member.page.keyboard.press("Enter");
  await expect(member.page.getByRole("heading", { level: 1 })).toHaveText(channel);
}

/** Plays a scenario that takes visitors, and gives what they need once it has begun. */
export async function visit(scenario: string) {
  const lab = spawn(process.env.MOOT_LAB ?? "../target/release/moot-lab", ["run", scenario, "--visitors"], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const [line] = await once(createInterface(lab.stdout), "line");
  const door: { invite: string; address: string; owner_key: string; start_ms: number } = JSON.parse(line);
  await sleep(door.start_ms - Date.now());
  return { lab, ...door };
}
