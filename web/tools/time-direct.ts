// Times direct messages through each way in, beside a channel's. `make bench-direct` runs it.

import { execFile } from "node:child_process";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { MOOT } from "../tests/processes.ts";
import { expect, test } from "../tests/world.ts";

const BULK = 1000;

async function repeat(what: string, runs: number, work: (run: number) => Promise<unknown>) {
  const times = [];
  for (let run = 0; run < runs; run++) {
    const began = performance.now();
    await work(run);
    times.push(Math.round(performance.now() - began));
    // Relays push on a tick, which back-to-back runs would fall into step with.
    await sleep(137);
  }
  times.sort((a, b) => a - b);
  console.log(`${what}: median ${times[runs >> 1]} ms, from ${times[0]} to ${times.at(-1)}, in ${runs} runs`);
}

async function moot(home: string, args: string[], input = "") {
  const running = promisify(execFile)(MOOT, ["--home", home, "--timeout", "2m", ...args], { maxBuffer: 1 << 28 });
  running.child.stdin?.end(input);
  return (await running).stdout.trim();
}

test("direct messages, small and large", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const direct = await ada.bot.call("converse", { member: bede.key });
  const across = async (channel: string, text: string) => {
    const heard = () => (channel === direct ? bede.bot.directs.length : bede.bot.heard);
    const before = heard();
    await ada.bot.call("send", { channel, text, mentions: [] });
    while (heard() === before) await sleep(1);
  };
  await repeat("local API, a request", 1, () => across(direct, "hello"));
  await bede.bot.call("converse", { member: ada.key, stance: "open" });
  await bede.bot.call("follow", { channel: ada.bot.channel("general") });
  const [key, address] = [await moot(bede.app.home, ["export"]), await moot(bede.app.home, ["address"])];

  for (const [kind, channel, send, read, links] of [
    ["channel", ada.bot.channel("general"), ["send", "general"], ["read", "general"], ["general", "general"]],
    ["direct", direct, ["dm", "Bede"], ["read", "--dm", "Ada"], ["Bede", "Ada"]],
  ] as const) {
    await ada.channel(links[0]).click();
    await bede.channel(links[1]).click();
    await repeat(`${kind}, app, from typing to the other's screen`, 11, async (run) => {
      await ada.say(`Number ${run}.`);
      await bede.page.waitForFunction((text) => document.body.textContent?.includes(text), `Number ${run}.`);
    });
    await repeat(`${kind}, local API, 5 bytes to the other's event`, 21, () => across(channel, "hello"));
    await repeat(`${kind}, local API, 32,000 bytes`, 5, () => across(channel, "tide ".repeat(6400)));
    await repeat(`${kind}, command line, until saved`, 5, () => moot(ada.app.home, [...send, "hello"]));
    const lines = Array.from({ length: BULK }, (_, line) => `line ${line}`).join("\n");
    await repeat(`${kind}, command line, ${BULK} lines`, 1, () => moot(ada.app.home, [...send, "-", "--lines"], lines));
    const home = join(world.folder, kind);
    await moot(home, ["init", "--name", "Bede", "--import"], key);
    await repeat(`${kind}, command line, a new device recovers and reads them`, 1, async () => {
      await moot(home, ["recover", address]);
      expect((await moot(home, [...read])).match(/: line /g)).toHaveLength(BULK);
    });
  }
});
