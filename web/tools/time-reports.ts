// Times reports through each way in, with 10 and with 10,000 waiting. `make bench-reports` runs it.

import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";
import { MOOT } from "../tests/processes.ts";
import { expect, test } from "../tests/world.ts";

const AT_ONCE = 8;

async function time(what: string, work: (run: number) => Promise<unknown>, runs = 5) {
  const times = [];
  for (let run = 0; run < runs; run++) {
    const began = performance.now();
    await work(run);
    times.push(Math.round(performance.now() - began));
  }
  times.sort((a, b) => a - b);
  console.log(`${what}: median ${times[runs >> 1]} ms, from ${times[0]} to ${times.at(-1)}, in ${runs} runs`);
}

async function run(home: string, args: string[], input = "") {
  const running = promisify(execFile)(MOOT, ["--home", home, "--timeout", "2m", ...args]);
  running.child.stdin?.end(input);
  return (await running).stdout;
}

const moot = async (home: string, ...args: string[]) => JSON.parse(await run(home, ["--json", ...args]));

for (const count of [10, 10_000])
  test(`${count} reports`, async ({ world }) => {
    const [ada, xan, ...reporters] = await world.community("Ada", "Xan", "Bede", "Cleo", "Dara", "Edda");
    const [first] = reporters;
    const channel = ada.bot.channel("general");
    for (const member of [xan, ...reporters]) await member.page.close();
    for (const { bot } of reporters) await bot.call("follow", { channel });
    const posts: string[] = [];
    for (let i = 0; i < count + 10; i++)
      posts.push(await xan.bot.say(`Message ${i} ${"of some length ".repeat(i % 20)}`));
    for (const { bot } of reporters) await expect.poll(() => bot.heard, { timeout: 300_000 }).toBe(posts.length);

    const fileAll = (bot: typeof first.bot) => async () => {
      while (posts.length > 10) {
        const filed = await bot.call("report", { post: posts.pop() ?? "", reason: "Spam" });
        expect(filed.unproven).toBe(false);
      }
    };
    const workers = reporters.flatMap(({ bot }) => Array.from({ length: AT_ONCE }, () => fileAll(bot)));
    await time("four members file them all", () => Promise.all(workers.map((work) => work())), 1);
    const waiting = async () => (await ada.bot.call("reports", { limit: 20 })).waiting;
    await expect.poll(waiting, { timeout: 300_000 }).toBe(count);

    await time("local API, a report", () => first.bot.call("report", { post: posts.pop() ?? "" }));
    await time("local API, a page of the queue", waiting);
    await time("app, opening the queue", async () => {
      await ada.channel("Reports").click();
      await expect(ada.page.locator(".case").first()).toBeVisible();
      await ada.text("Back to channels").click();
    });
    const { cases } = await ada.bot.call("reports", { limit: 5 });
    await time("local API, a decision", (i) =>
      ada.bot.call("decide", { ruling: "dismissed", cases: [cases[i]?.id ?? ""] }),
    );

    const home = join(world.folder, "laptop");
    await run(home, ["init", "--name", "Ada", "--import"], await run(ada.app.home, ["export"]));
    await moot(home, "recover", (await ada.bot.call("trust", {})).address);
    const list = async () => expect((await moot(home, "reports")).waiting).toBe(count);
    await time("moot reports, on a new device", list, 1);
    // Each reading also takes the last minute again.
    await new Promise((resolve) => setTimeout(resolve, 65_000));
    await list();
    await time("moot reports, again", list);
    await time("moot status, on that device", () => moot(home, "status"));
    await time("moot reports dismiss --from", () => moot(home, "reports", "dismiss", "--from", first.key), 1);
  });
