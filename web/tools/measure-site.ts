// A newcomer's first minutes in the static site, at phone size, on 20 Mbit/s with a round trip of 60 ms. `make bench-web` runs it.

import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type BrowserContext, chromium, test } from "@playwright/test";
import { expect, PHONE, Tab } from "../tests/site/site.ts";
import { changed, host, SMALL } from "./hosting.ts";
import { slowLine } from "./line.ts";
import { frames, open, timed, visit, WATCH_MS } from "./timing.ts";

/** Six posts in ten go to the busiest channel, which makes 100 a second. */
const RATE = { rate: "[[0, 165]]" };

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
    const [{ lab, invite }, { sent, address }, { down, proxy }] = await Promise.all([
      visit(changed(folder, { ...RATE, ...changes })),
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
