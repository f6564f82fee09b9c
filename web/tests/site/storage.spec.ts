// What a browser can do to the client: kill it, and fill, clear or refuse its storage.

import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type BrowserContext, chromium } from "@playwright/test";
import { expect, type Tab, terminal, test } from "./site.ts";

/** Runs `script` in each worker before the client. */
async function beforeWorker(profile: BrowserContext, script: string) {
  await profile.route("**/worker-*.js", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: `${script};${await response.text()}` });
  });
}

/** Fills in the open dialog, and gives the path of the download. */
async function saveBackup(tab: Tab, secret: string) {
  await tab.page.getByLabel("Passphrase", { exact: true }).fill(secret);
  await tab.page.getByLabel("Passphrase again").fill(secret);
  const [download] = await Promise.all([tab.page.waitForEvent("download"), tab.button("Save backup").click()]);
  return download.path();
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

test("passphrase-leaves-the-bare-key and unsent-words-lie-bare-on-disk", async ({ world, site }) => {
  const [[, link], folder] = [await site.community(), join(world.folder, "profile")];
  const profile = await chromium.launchPersistentContext(folder);
  const bede = await site.tab(profile, link);
  await bede.join("Bede");
  await bede.button("Save a backup").click();
  await bede.text("Also ask for it when Folkmoot starts").click();
  await saveBackup(bede, "ebb and flow and ebb");
  await bede.submit("Done");
  await bede.box.pressSequentially("swordfish");
  expect(await bede.page.evaluate(() => JSON.stringify([sessionStorage, localStorage]))).not.toContain("swordfish");
  await profile.close();
  const files = readdirSync(folder, { recursive: true, withFileTypes: true }).filter((file) => file.isFile());
  const isBare = (path: string) => /nsec1\w{58}|swordfish/.test(readFileSync(path, "latin1").replaceAll("\0", ""));
  expect(files.map(({ parentPath, name }) => join(parentPath, name)).filter(isBare)).toEqual([]);
});

test("cleared-site-calls-a-message-kept", async ({ site }) => {
  const [, link] = await site.community();
  const bede = await site.visitor(link);
  await bede.join("Bede");
  await bede.box.fill("Half a thought");
  const devtools = await bede.page.context().newCDPSession(bede.page);
  await devtools.send("Storage.clearDataForOrigin", { origin: new URL(link).origin, storageTypes: "all" });
  await expect(bede.page.getByLabel("What may not have been sent")).toHaveValue("Half a thought");
  await bede.inspect("site-cleared");
  expect(JSON.parse(readFileSync(await saveBackup(bede, "ebb and flow"), "utf8")).communities).toHaveLength(1);
});

test("full-storage-shuts-a-sound-community and no-backup-when-storage-is-full", async ({ site }) => {
  const [ada, link] = await site.community();
  const bede = await site.visitor(link);
  await bede.join("Bede");
  await ada.bot.say("Kept for the tunnel");
  await expect(bede.post("Kept for the tunnel")).toBeVisible();
  const devtools = await bede.page.context().newCDPSession(bede.page);
  await devtools.send("Storage.overrideQuotaForOrigin", { origin: new URL(link).origin, quotaSize: 1 });
  await bede.page.reload();
  await expect(bede.post("Kept for the tunnel")).toBeVisible();
  await bede.button("Your settings").click();
  await bede.dialog.getByRole("button", { name: "backup" }).click();
  expect(JSON.parse(readFileSync(await saveBackup(bede, "ebb and flow"), "utf8")).communities).toHaveLength(1);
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
  const backup = await saveBackup(bede, secret);
  await bede.inspect("site-backup");
  await bede.submit("Done");
  await expect(bede.text("Your account is only here")).toBeHidden();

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

test("several communities and a passphrase outlast a reload, and a removed community stays gone", async ({ site }) => {
  const links = (await Promise.all([site.community(), site.community(), site.community()])).map(([, link]) => link);
  const [bede, secret] = [await site.visitor(links[0]), "ebb and flow and ebb"];
  await bede.join("Bede");
  for (const link of links.slice(1)) {
    await bede.page.goto(link);
    await bede.button("Join").press("Enter");
    await expect(bede.box).toBeVisible();
  }
  await bede.menu("Leave");
  await bede.submit("Leave");
  await expect(bede.text("You left this community.")).toBeVisible();
  await bede.menu("Remove from this device");
  await bede.submit("Remove");
  await bede.say("Still here");
  await expect(bede.post("Still here")).toContainText("Saved on");
  await bede.button("Save a backup").click();
  await bede.text("Also ask for it when Folkmoot starts").click();
  await saveBackup(bede, secret);

  await bede.page.reload();
  await bede.page.getByLabel("Passphrase").fill(secret);
  await bede.button("Unlock").click();
  await expect(bede.post("Still here")).toBeVisible();
  await expect(bede.page.locator(".rail").getByRole("link")).toHaveCount(2);
});

test("a first passphrase is set on a home of seven communities", async ({ site }) => {
  const links = (await Promise.all(Array.from({ length: 7 }, () => site.community()))).map(([, link]) => link);
  const [bede, secret] = [await site.visitor(links[0]), "ebb and flow and ebb"];
  await bede.join("Bede");
  for (const link of links.slice(1)) {
    await bede.page.goto(link);
    await bede.button("Join").press("Enter");
    await expect(bede.box).toBeVisible();
  }
  await bede.button("Your settings").click();
  await bede.button("Set a passphrase").click();
  await bede.page.getByLabel("Passphrase", { exact: true }).fill(secret);
  await bede.page.getByLabel("Passphrase again").fill(secret);
  await bede.submit("Set passphrase");

  await bede.page.reload();
  await bede.page.getByLabel("Passphrase").fill(secret);
  await bede.button("Unlock").click();
  await expect(bede.page.locator(".rail").getByRole("link")).toHaveCount(7);
});

test("a backup unlocks a browser whose passphrase is forgotten, and another's backup does not", async ({ site }) => {
  const [, link] = await site.community();
  const [bede, cuthbert, secret] = [await site.visitor(link), await site.visitor(link), "ebb and flow and ebb"];
  const backups = [];
  for (const tab of [cuthbert, bede]) {
    await tab.join("Bede");
    await tab.button("Save a backup").click();
    backups.push(await saveBackup(tab, secret));
    await tab.submit("Done");
  }
  await bede.button("Your settings").click();
  await bede.inspect("site-settings");
  await bede.button("Set a passphrase").click();
  await bede.page.getByLabel("Passphrase", { exact: true }).fill("soon forgotten");
  await bede.page.getByLabel("Passphrase again").fill("soon forgotten");
  await bede.submit("Set passphrase");

  await bede.page.reload();
  for (const [i, backup] of backups.entries()) {
    await bede.page.locator("input[type=file]").setInputFiles(backup);
    await bede.page.getByLabel("The backup’s passphrase").fill(secret);
    await bede.button("Unlock").click();
    await expect(i === 0 ? bede.text("That backup is not of the account") : bede.box).toBeVisible();
    if (i === 0) await bede.inspect("site-unlock");
  }

  await bede.page.reload();
  await bede.page.locator("input[type=file]").setInputFiles(backups[0] ?? "");
  await bede.page.getByLabel("The backup’s passphrase").fill(secret);
  await bede.button("Unlock").click();
  await expect(bede.box, "her own passphrase still works").toBeVisible();
});

test("a browser that refuses storage is told so before it asks to join", async ({ site, browser }) => {
  const [, link] = await site.community();
  const profile = await browser.newContext();
  await beforeWorker(profile, "navigator.storage.getDirectory = () => Promise.reject(new DOMException('refused'))");
  const bede = await site.tab(profile, link);
  await expect(bede.text("Folkmoot cannot use this browser’s storage")).toBeVisible();
  await bede.inspect("site-refused");
});

for (const hidden of ["date", "document"]) {
  test(`a wrong clock is set by the site's host, where relays hide their ${hidden}`, async ({ world, site }) => {
    const fronts = await world.front();
    for (const front of fronts) front[hidden === "date" ? "exposesDate" : "allowsPages"] = false;
    const [ada, link] = await site.community(fronts.map(({ url }) => url));
    const bede = await site.visitor(link);
    await expect(bede.text("Tidewater Commons")).toBeVisible();
    await bede.page.workers()[0]?.evaluate("{ const now = Date.now; Date.now = () => now() - 3_600_000 }");
    await bede.join("Bede");
    const before = Date.now();
    await bede.say("What time is it?");
    await ada.hears("What time is it?");
    const [post] = await ada.bot.call("search", { text: "What time", limit: 1 });
    expect(post?.at).toBeGreaterThan(before - 60_000);
  });
}

/** It begins again if the browser deletes something under it. */
function holders(folder: string, text: string): string[] {
  try {
    return readdirSync(folder, { recursive: true, withFileTypes: true })
      .filter((file) => file.isFile())
      .map(({ parentPath, name }) => join(parentPath, name))
      .filter((path) => readFileSync(path, "latin1").replaceAll("\0", "").includes(text));
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code !== "ENOENT" || !existsSync(folder)) throw error;
    return holders(folder, text);
  }
}

test("deleted text leaves the disk, and a passphrase encrypts the rest", async ({ world, site }) => {
  const [[ada, link], folder] = [await site.community(), join(world.folder, "profile")];
  const profile = await chromium.launchPersistentContext(folder);
  const bede = await site.tab(profile, link);
  await bede.join("Bede");
  const doomed = await ada.bot.say("quokka7731");
  await ada.bot.say("wombat5512");
  await expect(bede.post("wombat5512")).toBeVisible();
  expect(holders(folder, "quokka7731")).not.toEqual([]);
  await terminal(ada.app.home)("delete", doomed);
  await expect.poll(() => holders(folder, "quokka7731")).toEqual([]);

  await bede.button("Your settings").click();
  await bede.button("Set a passphrase").click();
  for (const label of ["Passphrase", "Passphrase again"])
    await bede.page.getByLabel(label, { exact: true }).fill("ebb and flow and ebb");
  await bede.submit("Set passphrase");
  await ada.bot.say("numbat9034");
  await expect(bede.post("numbat9034")).toBeVisible();
  expect(["wombat5512", "numbat9034"].flatMap((text) => holders(folder, text))).toEqual([]);

  await Promise.all(world.relays.map((relay) => relay.kill()));
  await bede.page.reload();
  await bede.page.getByLabel("Passphrase").fill("ebb and flow and ebb");
  await bede.button("Unlock").click();
  await expect(bede.post(/wombat|numbat/)).toHaveCount(2);
  await profile.close();
});

test("a flipped bit in a stored post is made good", async ({ world, site }) => {
  const [[ada, link], folder] = [await site.community(), join(world.folder, "profile")];
  let profile = await chromium.launchPersistentContext(folder);
  let bede = await site.tab(profile, link);
  await bede.join("Bede");
  await ada.bot.say("pay 1000 to Ada");
  // A deletion has the log of writes copied into the database.
  const doomed = await ada.bot.say("quokka7731");
  await expect(bede.post("quokka7731")).toBeVisible();
  await terminal(ada.app.home)("delete", doomed);
  await expect.poll(() => holders(folder, "quokka7731")).toEqual([]);
  await profile.close();
  const damaged = holders(folder, "pay 1000");
  expect(damaged).not.toEqual([]);
  for (const path of damaged)
    writeFileSync(path, readFileSync(path, "latin1").replaceAll("pay 1000", "pay 0000"), "latin1");

  profile = await chromium.launchPersistentContext(folder);
  bede = await site.tab(profile);
  await expect(bede.post(/pay \d+/)).toHaveText([/pay 1000 to Ada/]);
  await profile.close();
});

test("a lost page of the schema is mended, and a passphrase seals a damaged state", async ({ world, site }) => {
  const [[ada, link], folder] = [await site.community(), join(world.folder, "profile")];
  let profile = await chromium.launchPersistentContext(folder);
  // The settings are shown only beside a community that opens.
  let bede = await site.tab(profile, (await site.community())[1]);
  await bede.join("Bede");
  await bede.page.goto(link);
  await bede.button("Join").press("Enter");
  await expect(bede.page.locator(".rail").getByRole("link")).toHaveCount(2);
  await expect(bede.box).toBeVisible();
  await ada.bot.say("wombat5512");
  const doomed = await ada.bot.say("quokka7731");
  await expect(bede.post("quokka7731")).toBeVisible();
  await terminal(ada.app.home)("delete", doomed);
  await expect.poll(() => holders(folder, "quokka7731")).toEqual([]);
  await Promise.all(world.relays.map((relay) => relay.kill()));
  const [PAGE, POOL_HEADER, id] = [2048, 4096, ada.bot.community?.id ?? ""];
  const reopenAfter = async (name: string, damage: (bytes: Buffer) => Buffer) => {
    await profile.close();
    // The pool begins each file with its name.
    const isIt = (path: string) => readFileSync(path).subarray(0, POOL_HEADER).includes(`${id}/${name}\0`);
    const [path = ""] = holders(folder, name).filter(isIt);
    writeFileSync(path, damage(readFileSync(path)));
    profile = await chromium.launchPersistentContext(folder);
    bede = await site.tab(profile);
  };

  await reopenAfter("messages.db", (bytes) => {
    const start = Math.floor(bytes.lastIndexOf("CREATE TABLE posts") / PAGE) * PAGE;
    return bytes.fill(0, start, start + PAGE);
  });
  await expect(bede.post("wombat5512")).toBeVisible();

  await reopenAfter("state.db", (bytes) => bytes.fill("numbat9034", POOL_HEADER));
  await expect(bede.button("fetch it again")).toBeVisible();
  await bede.button("Your settings").click();
  await bede.button("Set a passphrase").click();
  for (const label of ["Passphrase", "Passphrase again"])
    await bede.page.getByLabel(label, { exact: true }).fill("ebb and flow and ebb");
  await bede.submit("Set passphrase");
  expect(["wombat5512", "numbat9034"].flatMap((text) => holders(folder, text))).toEqual([]);
  await profile.close();
});

test("a long log is saved folded, outlives damage to that, and is removed with its community", async ({
  world,
  site,
}) => {
  test.slow();
  const [[ada, link], folder] = [await site.community(), join(world.folder, "profile")];
  let profile = await chromium.launchPersistentContext(folder);
  let bede = await site.tab(profile, link);
  await bede.join("Bede");
  for (let tide = 1; tide <= 560; tide++) await ada.bot.call("configure", { change: { name: `Tide ${tide}` } });
  await expect(bede.button("Tide 560 menu")).toBeVisible();
  // The pool begins each file with its name.
  const [POOL_HEADER, name] = [4096, `${ada.bot.community?.id}/fold.db`];
  const isIt = (path: string) => readFileSync(path).subarray(0, POOL_HEADER).includes(`${name}\0`);
  await expect.poll(() => holders(folder, name).filter(isIt)).toHaveLength(1);

  const half = (bytes: Buffer) => Math.floor(bytes.length / 2);
  const damages = [(bytes: Buffer) => bytes, (bytes: Buffer) => bytes.fill(0, half(bytes), half(bytes) + 9000)];
  for (const [round, damage] of [...damages, ...damages].entries()) {
    await profile.close();
    // There is none if the browser closed while it was being remade.
    for (const path of holders(folder, name).filter(isIt)) writeFileSync(path, damage(readFileSync(path)));
    profile = await chromium.launchPersistentContext(folder);
    bede = await site.tab(profile);
    await expect(bede.button("Tide 560 menu")).toBeVisible();
    await bede.say(`Back for round ${round}`);
    await ada.hears(`Back for round ${round}`);
  }

  await bede.menu("Leave");
  await bede.submit("Leave");
  await expect(bede.text("You left this community.")).toBeVisible();
  await bede.menu("Remove from this device");
  await bede.submit("Remove");
  await expect.poll(() => holders(folder, name)).toEqual([]);
  await profile.close();
});
