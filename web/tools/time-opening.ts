// A member opens the site again, at phone size, on 9 Mbit/s with a round trip of 100 ms. `make bench-opening` runs it.
// With TRACE=file, the last opening is recorded for Chromium's performance panel.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, type Page, test } from "@playwright/test";
import { PHONE, Tab } from "../tests/site/site.ts";
import { changed, host, SMALL } from "./hosting.ts";
import { slowLine } from "./line.ts";
import { visit } from "./timing.ts";

const OPENINGS = 6;
/** Long enough for the positions in the relays' logs to be stored. */
const STAY_MS = 12_000;
const QUIET = { rate: "[[0, 3]]", online_fraction: "[[0, 0.05]]", joins_per_min: 0, leaves_per_min: 0 };
const CATEGORIES = ["devtools.timeline", "toplevel", "loading", "v8.wasm", "disabled-by-default-v8.cpu_profiler"];

/** Runs in the page, since the driver's own round trips would be most of the time. It sends as soon as it can. */
function sendAtOnce(text: string) {
  const times: Record<string, number> = {};
  const look = () => {
    const box = document.querySelector("textarea");
    if (document.querySelector("article")) times.shown ??= performance.now();
    if (box && times.shown && !times.sent) {
      times.sent = performance.now();
      box.focus();
      document.execCommand("insertText", false, text);
      setTimeout(() => box.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter", bubbles: true })));
    }
    const own = [...document.querySelectorAll("article")].find((post) => post.textContent.includes(text));
    if (own?.querySelector(".saved")) Object.assign(window, { times: { ...times, saved: performance.now() } });
    if ("times" in window) watch.disconnect();
  };
  const watch = new MutationObserver(look);
  watch.observe(document, { childList: true, subtree: true });
}

async function reopen(page: Page, bookmark: string, number: number) {
  await page.addInitScript(sendAtOnce, `Back again, number ${number}`);
  await page.goto(bookmark, { waitUntil: "commit" });
  const times = await page.waitForFunction(() => (window as { times?: Record<string, number> }).times, null, {
    polling: 200,
  });
  const { shown = 0, saved = 0 } = (await times.jsonValue()) ?? {};
  console.log(`stored messages shown: ${Math.round(shown)} ms; a message saved: ${Math.round(saved)} ms`);
}

test("opening the site again", async () => {
  const folder = mkdtempSync(join(tmpdir(), "folkmoot-opening-"));
  const [{ lab, invite }, { address }, { proxy }] = await Promise.all([
    visit(changed(folder, { ...SMALL, ...QUIET })),
    host(),
    slowLine(9, 100),
  ]);
  const profile = await chromium.launchPersistentContext(join(folder, "profile"), { ...PHONE, proxy });
  try {
    let tab = new Tab(await profile.newPage());
    await tab.page.goto(`${address}#${invite}`, { waitUntil: "commit" });
    await tab.join("Visitor");
    await tab.say("Hello, everyone");
    await tab.page.locator(".saved").waitFor();
    await tab.page.waitForFunction(() => navigator.serviceWorker.controller);
    for (let number = 1; number <= OPENINGS; number++) {
      await sleep(STAY_MS);
      const [bookmark, path] = [tab.page.url(), number === OPENINGS ? process.env.TRACE : undefined];
      await tab.page.close();
      tab = new Tab(await profile.newPage());
      await sleep(2000);
      if (path) await profile.browser()?.startTracing(undefined, { path, categories: CATEGORIES });
      await reopen(tab.page, bookmark, number);
      if (path) await profile.browser()?.stopTracing();
    }
  } finally {
    lab.kill();
    await profile.close();
    rmSync(folder, { recursive: true });
  }
});
