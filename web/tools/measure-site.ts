// A newcomer's first minutes in the static site, at phone size, on 20 Mbit/s with a round trip of 60 ms. `make bench-web` runs it.

import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { extname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type BrowserContext, chromium, test } from "@playwright/test";
import { expect, PHONE, Tab } from "../tests/site/site.ts";
import { slowLine } from "./line.ts";
import { frames, open, timed, visit, WATCH_MS } from "./timing.ts";

const TYPES: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".wasm": "application/wasm",
  ".svg": "image/svg+xml",
};

/** Six posts in ten go to the busiest channel, which makes 100 a second. */
const RATE = { rate: "[[0, 165]]" };
const SMALL = {
  members: 400,
  admins: 3,
  moderators: 5,
  channels: 20,
  epochs: 20,
  bans: 100,
  online_fraction: "[[0, 0.4]]",
};

/** Serves the site as the hosting guide does, and counts what it sends. */
async function host() {
  const sent = { bytes: 0 };
  const server = createServer(({ url = "/", headers }, reply) => {
    const path = join("site", url === "/" ? "index.html" : url);
    if (!existsSync(path)) return reply.writeHead(404).end();
    if (headers["if-none-match"]) return reply.writeHead(304).end();
    const isPacked = existsSync(`${path}.br`);
    const body = readFileSync(isPacked ? `${path}.br` : path);
    sent.bytes += body.length;
    const type = TYPES[extname(path)] ?? "application/octet-stream";
    reply
      .writeHead(200, { "content-type": type, etag: '"1"', ...(isPacked && { "content-encoding": "br" }) })
      .end(body);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return { sent, address: `http://127.0.0.1:${(server.address() as AddressInfo).port}/` };
}

/** The largest process that draws a page, less its share of what it has in common with the others. */
async function tabMegabytes(profile: BrowserContext) {
  const devtools = await profile.browser()?.newBrowserCDPSession();
  const processes = (await devtools?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
  const kilobytes = ({ id }: { id: number }) =>
    Number(/Pss: +(\d+)/.exec(readFileSync(`/proc/${id}/smaps_rollup`, "utf8"))?.[1]);
  return Math.round(Math.max(...processes.filter(({ type }) => type === "renderer").map(kilobytes)) / 1000);
}

for (const [size, changes] of [
  ["400", SMALL],
  ["40,000", {}],
] as const) {
  test(`the site in a community of ${size}`, async () => {
    test.setTimeout(900_000);
    const folder = mkdtempSync(join(tmpdir(), "folkmoot-site-"));
    let scenario = readFileSync("../scenarios/visit.toml", "utf8");
    for (const [key, value] of Object.entries({ ...RATE, ...changes }))
      scenario = scenario.replace(new RegExp(`^${key} = .*`, "m"), `${key} = ${value}`);
    writeFileSync(join(folder, "visit.toml"), scenario);
    const [{ lab, invite }, { sent, address }, { down, proxy }] = await Promise.all([
      visit(join(folder, "visit.toml")),
      host(),
      slowLine(20, 60),
    ]);
    const profile = await chromium.launchPersistentContext(join(folder, "profile"), { ...PHONE, proxy });
    try {
      let tab = new Tab(await profile.newPage());
      await timed("from the click until the first message is saved", async () => {
        await tab.page.goto(`${address}#${invite}`, { waitUntil: "commit" });
        await tab.page.getByLabel("Your name").fill("Visitor");
        await tab.button("Join").click();
        await tab.page.getByText("Loading Folkmoot…").waitFor({ state: "hidden" });
        console.log(`the site so far: ${(sent.bytes / 1e6).toFixed(2)} MB`);
        await tab.box.fill("Hello, everyone");
        await tab.box.press("Enter");
        await tab.page.locator(".saved").waitFor();
      });
      console.log(`downloaded in all: ${(down.bytes / 1e6).toFixed(2)} MB`);
      await open(tab, "channel-0");
      await sleep(3000);
      await frames(tab, "following the busiest channel", () => sleep(WATCH_MS));
      console.log(`the tab: ${await tabMegabytes(profile)} MB`);

      const [closing, bookmark] = [tab.page, tab.page.url()];
      tab = new Tab(await profile.newPage());
      await closing.close();
      await timed("opening again, until stored messages are shown", async () => {
        await tab.page.goto(bookmark, { waitUntil: "commit" });
        await tab.page.waitForFunction(() => document.querySelector("article"));
      });
      await expect(tab.box).toBeVisible();
    } finally {
      lab.kill();
      await profile.close();
      rmSync(folder, { recursive: true });
    }
  });
}
