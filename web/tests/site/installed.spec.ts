// The site as an installed app on a phone: offline, through an update, by touch, and with notifications.

import { createHash } from "node:crypto";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, PHONE, type Tab, test } from "./site.ts";

const isKept = (tab: Tab) => tab.page.waitForFunction(() => navigator.serviceWorker.controller !== null);
const integrity = (text: string) => createHash("sha256").update(text).digest("base64");

/** Changes the site in `folder` as a new build would. */
function release(folder: string) {
  const [page, worker] = [join(folder, "index.html"), join(folder, "service-worker.js")];
  const before = readFileSync(page, "utf8");
  const after = before.replace("<html", '<html data-release="second"');
  writeFileSync(page, after);
  const script = readFileSync(worker, "utf8").replaceAll(integrity(before), integrity(after));
  writeFileSync(worker, script.replace(/\b[0-9a-f]{64}\b/g, "second"));
}

test("the app can be installed, and opens with its messages though its host and relays are gone", async ({
  world,
  site,
}) => {
  const [ada, link] = await site.community();
  const bede = await site.visitor(link, PHONE);
  await bede.join("Bede");
  await ada.bot.say("Kept for the tunnel");
  await expect(bede.post("Kept for the tunnel")).toBeVisible();
  await isKept(bede);
  const devtools = await bede.page.context().newCDPSession(bede.page);
  const { installabilityErrors } = await devtools.send("Page.getInstallabilityErrors");
  expect(installabilityErrors.filter(({ errorId }) => errorId !== "in-incognito")).toEqual([]);

  await Promise.all([site.host.close(), ...world.relays.map((relay) => relay.kill())]);
  await bede.page.reload();
  await expect(bede.post("Kept for the tunnel")).toBeVisible();
  await expect(bede.text("You’re offline.")).toBeVisible();
});

test("a passphrase is worked on aside, with no host in reach", async ({ site }) => {
  const [, link] = await site.community();
  const bede = await site.visitor(link);
  await bede.join("Bede");
  await isKept(bede);
  await site.host.close();
  await bede.page.reload();
  await bede.button("Save a backup").click();
  for (const label of ["Passphrase", "Passphrase again"])
    await bede.page.getByLabel(label, { exact: true }).fill("ebb and flow");
  const aside = bede.page.waitForEvent("worker").then((worker) => worker.waitForEvent("close"));
  await Promise.all([aside, bede.page.waitForEvent("download"), bede.button("Save backup").click()]);
});

test("a member keeps their version until they accept another", async ({ world, site }) => {
  const folder = join(world.folder, "site");
  cpSync("site", folder, { recursive: true });
  const own = await site.at(folder);
  const bede = await own.visitor((await own.community())[1], PHONE);
  await bede.join("Bede");
  await isKept(bede);

  release(folder);
  const profile = bede.page.context();
  await bede.page.close();
  for (const _ of ["finds it", "still has the first"]) {
    const tab = await own.tab(profile);
    await expect(tab.text("This site has a new version")).toBeVisible();
    await expect(tab.page.locator("html")).not.toHaveAttribute("data-release");
    await tab.page.close();
  }
  const forced = await own.tab(profile);
  await expect(forced.box).toBeVisible();
  const reloaded = forced.page.waitForEvent("framenavigated");
  await (await profile.newCDPSession(forced.page)).send("Page.reload", { ignoreCache: true });
  await reloaded;
  await expect(forced.box).toBeVisible();
  await expect(forced.page.locator("html"), "forced-reload-takes-the-new-version").not.toHaveAttribute("data-release");
  await forced.page.close();
  const [one, other] = [await own.tab(profile), await own.tab(profile)];
  await expect(other.box).toBeVisible();
  await one.inspect("site-update");
  await one.button("update").click();
  for (const tab of [one, other]) {
    await expect(tab.page.locator("html")).toHaveAttribute("data-release", "second");
    await expect(tab.box).toBeVisible();
    await expect(tab.text("This site has a new version")).toBeHidden();
  }
  await own.host.close();
});

test("hosts-blip-ends-notifications", async ({ world, site }) => {
  const folder = join(world.folder, "site");
  cpSync("site", folder, { recursive: true, filter: (path) => !path.endsWith("service-worker.js") });
  const own = await site.at(folder);
  const bede = await own.visitor((await own.community())[1]);
  const failed = bede.page.waitForEvent("console", (message) => message.text().includes("ServiceWorker"));
  await Promise.all([failed, bede.join("Bede")]);
  cpSync("site/service-worker.js", join(folder, "service-worker.js"));
  await isKept(bede);
  await own.host.close();
});

test("other-tab-turns-notifications-on", async ({ site }) => {
  const [ada, link] = await site.community();
  await ada.bot.call("createChannel", { private: false, change: { name: "news" } });
  const one = await site.visitor(link, { permissions: ["notifications"] });
  await one.join("Bede");
  const two = await site.tab(one.page.context());
  const isOn = () => one.page.evaluate(() => JSON.parse(localStorage.preferences).state.notify);
  await two.button("Your settings").click();
  await two.dialog.getByText("Notifications", { exact: true }).click();
  await expect.poll(isOn).toBe(false);
  await one.channel("news").click();
  await expect(one.text("This is where #news begins")).toBeVisible();
  expect(await isOn()).toBe(false);
});

test("a mention notifies through the service worker, unless its channel is muted", async ({ site }) => {
  const [ada, link] = await site.community();
  for (const name of ["noisy", "news"]) await ada.bot.call("createChannel", { private: false, change: { name } });
  const bede = await site.visitor(link, { permissions: ["notifications"] });
  await bede.page.evaluate(() => {
    const bodies: unknown[] = [];
    ServiceWorkerRegistration.prototype.showNotification = async (_, options) => void bodies.push(options?.body);
    Object.assign(window, { bodies, Notification: { permission: "granted" } });
  });
  await bede.join("Bede");
  await bede.channel("noisy").click();
  await bede.button("Mute this channel").click();
  await expect(bede.button("Mute this channel")).toHaveAttribute("aria-pressed", "true");
  await bede.channel("general").click();
  await ada.bot.say("Again, @Bede", "noisy");
  await expect(bede.channel("noisy")).toContainText("1");
  await ada.bot.say("For **you**, @Bede", "news");
  await expect.poll(() => bede.page.evaluate("bodies")).toEqual(["For you, @Bede"]);
});

test("a phone is linked to a laptop, and is used by touch alone", async ({ site }) => {
  const [ada, link] = await site.community();
  await ada.bot.call("rename", { name: "Adelaide Wilhelmina Featherstonehaugh-Chumley" });
  const [laptop, phone] = [
    await site.visitor(link),
    await site.visitor(undefined, { ...PHONE, hasTouch: true, isMobile: true }),
  ];
  await laptop.join("Bede");
  await laptop.button("link a device").click();
  await laptop.button("Make a code").click();
  const code = await laptop.page.locator(".device-code").innerText();
  await laptop.inspect("site-link-code");
  await phone.page.getByText("I have a device", { exact: true }).tap();
  await phone.page.getByLabel("Code").fill(code);
  await phone.inspect("site-link-phone");
  await phone.button("Continue").tap();
  await laptop.page.getByLabel("The six digits").fill(await phone.page.locator(".device-digits").innerText());
  await laptop.submit("Link it");
  await expect(laptop.text("Your account is only here")).toBeHidden();

  await expect(phone.box).toBeVisible();
  await ada.bot.say("Who has the oars?");
  await phone.post("Who has the oars?").locator(".post-body").tap();
  await phone.button("Reply").tap();
  await expect(phone.page.locator(".intent").getByRole("button")).toBeInViewport({ ratio: 1 });
  for (const button of await phone.page.locator(".icon-button:visible").all())
    expect((await button.boundingBox())?.height).toBeGreaterThanOrEqual(40);
  await phone.inspect("site-touch");
  await phone.box.fill("I do");
  await phone.button("Send").tap();
  await expect(laptop.post("I do")).toBeVisible();
  await phone.button("Communities and channels").tap();
  await phone.inspect("site-touch-drawer");
});

test("deleted-mention-stays-notified", async ({ site, browser }) => {
  const [ada, link] = await site.community();
  const profile = await browser.newContext();
  // A headless browser shows none, so the one that would be open is kept where a reload spares it.
  await profile.addInitScript(() => {
    Object.assign(window, { Notification: { permission: "granted" } });
    const close = () => localStorage.removeItem("notified");
    Object.assign(globalThis.ServiceWorkerRegistration?.prototype ?? {}, {
      showNotification: async (_: string, options: object) => localStorage.setItem("notified", JSON.stringify(options)),
      getNotifications: async () => (localStorage.notified ? [{ ...JSON.parse(localStorage.notified), close }] : []),
    });
    document.hasFocus = () => false;
  });
  const bede = await site.tab(profile, link);
  await bede.join("Bede");
  await bede.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  const notified = () => bede.page.evaluate(() => localStorage.notified ?? "");
  const [channel, mentions] = [ada.bot.channel("general"), (await ada.bot.call("select", {})).map(({ key }) => key)];
  const post = await ada.bot.call("send", { channel, text: "My number is 555 0100", mentions });
  await expect.poll(notified).toContain("555 0100");
  await bede.page.reload();
  await expect(bede.post("555 0100")).toBeVisible();
  expect(await notified()).toContain("555 0100");
  await ada.bot.call("delete", { channel, post });
  await expect.poll(notified).toBe("");
});
