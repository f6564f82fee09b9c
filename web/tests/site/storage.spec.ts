// What a browser can do to the client: kill it, freeze it, and fill, clear or refuse its storage.

import { join } from "node:path";
import { type BrowserContext, chromium } from "@playwright/test";
import { expect, test } from "./site.ts";

/** Runs `script` in each worker before the client. */
async function beforeWorker(profile: BrowserContext, script: string) {
  await profile.route("**/worker-*.js", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: `${script};${await response.text()}` });
  });
}

test("a queued message outlives a killed browser", async ({ world, site }) => {
  const [ada, link] = await site.community();
  const launch = () => chromium.launchPersistentContext(join(world.folder, "profile"));
  const profile = await launch();
  let bede = await site.tab(profile, link);
  await bede.join("Bede");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(bede.text("You’re offline.")).toBeVisible();
  const devtools = await profile.browser()?.newBrowserCDPSession();
  const processes = (await devtools?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
  const victims = processes.filter(({ type }) => type === "browser");
  expect(victims).toHaveLength(1);
  await bede.say("Written in a tunnel");
  await expect(bede.post("Written in a tunnel")).toContainText("Queued: offline");
  const closed = profile.waitForEvent("close");
  // Playwright gives each browser a process group of its own.
  for (const { id } of victims) process.kill(-id, "SIGKILL");
  await closed;

  const again = await launch();
  bede = await site.tab(again);
  await expect(bede.post("Written in a tunnel")).toContainText("Queued");
  await Promise.all(world.relays.map((relay) => relay.start()));
  await ada.hears("Written in a tunnel");
  await again.close();
});

test("a worker that crashes is replaced, and a frozen tab hands over", async ({ site }) => {
  const [ada, link] = await site.community();
  const first = await site.visitor(link);
  await first.join("Bede");
  const replaced = first.page.waitForEvent("worker");
  await first.page.workers()[0]?.evaluate("void setTimeout(() => { throw new WebAssembly.RuntimeError('trap') }, 100)");
  await replaced;
  await ada.bot.say("After the crash");
  await expect(first.post("After the crash")).toBeVisible();

  const second = await site.tab(first.page.context());
  await expect(second.post("After the crash")).toBeVisible();
  // A headless browser shows every tab, and so freezes none by itself.
  const tell = (event: string) => first.page.evaluate((name) => document.dispatchEvent(new Event(name)), event);
  await tell("freeze");
  await expect.poll(() => first.page.workers()).toHaveLength(0);
  await ada.bot.say("While one slept");
  await expect(second.post("While one slept")).toBeVisible();
  await tell("resume");
  await expect(first.post("While one slept")).toBeVisible();
  await first.say("Awake again");
  await ada.hears("Awake again");
});

test("full storage is reported, and nothing is missing once there is room", async ({ site }) => {
  const [ada, link] = await site.community();
  const bede = await site.visitor(link);
  await bede.join("Bede");
  const [devtools, { origin }] = [await bede.page.context().newCDPSession(bede.page), new URL(link)];
  await devtools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  const full = bede.text("This browser will store no more for Folkmoot.");
  // A file is given room ahead of its use.
  await expect
    .poll(() => ada.bot.say("ballast ".repeat(400)).then(() => full.isVisible()), { intervals: [20] })
    .toBe(true);
  await ada.bot.say("Said while it was full");
  await ada.hears("Said while it was full");
  await bede.inspect("site-full");
  await devtools.send("Storage.overrideQuotaForOrigin", { origin });
  await expect(full).toBeHidden();
  await expect(bede.post("Said while it was full")).toBeVisible();
});

test("the app presses for a backup, which restores an account that the browser has cleared", async ({ site }) => {
  const [, link] = await site.community();
  const [bede, secret] = [await site.visitor(link), "ebb and flow and ebb"];
  await bede.join("Bede");
  await bede.say("Before the flood");
  await expect(bede.post("Before the flood")).toContainText("Saved on");
  await bede.button("Save a backup").click();
  await bede.page.getByLabel("Passphrase", { exact: true }).fill(secret);
  await bede.page.getByLabel("Passphrase again").fill(secret);
  const [download] = await Promise.all([bede.page.waitForEvent("download"), bede.button("Save backup").click()]);
  const backup = await download.path();
  await bede.inspect("site-backup");
  await bede.submit("Done");
  await expect(bede.text("Your account is only in this browser")).toBeHidden();

  const [devtools, bookmark] = [await bede.page.context().newCDPSession(bede.page), bede.page.url()];
  await bede.page.goto("about:blank");
  await devtools.send("Storage.clearDataForOrigin", { origin: new URL(link).origin, storageTypes: "all" });
  await bede.page.goto(bookmark);
  await expect(bede.text("the browser has cleared its storage")).toBeVisible();
  await bede.inspect("site-evicted");
  await bede.page.getByText("I have a key", { exact: true }).click();
  await bede.page.locator("input[type=file]").setInputFiles(backup);
  await bede.page.getByLabel("The key’s passphrase").fill(secret);
  await bede.button("Continue").click();
  await expect(bede.post("Before the flood")).toBeVisible();
});

test("a browser that refuses storage is told so before it asks to join", async ({ site, browser }) => {
  const [, link] = await site.community();
  const profile = await browser.newContext();
  await beforeWorker(profile, "navigator.storage.getDirectory = () => Promise.reject(new DOMException('refused'))");
  const bede = await site.tab(profile, link);
  await expect(bede.text("Folkmoot cannot use this browser’s storage")).toBeVisible();
  await bede.inspect("site-refused");
});
