// Notifications while the site is closed. They run in Firefox alone, since only its push service can be replaced by a mock.

import type { BrowserContext } from "@playwright/test";
import type { Plan, Watcher } from "../../src/site/push/stored.ts";
import { PushService } from "./push-service.ts";
import { test as base, expect, type Owner, type Site, type Tab, terminal } from "./site.ts";

interface Shown {
  title: string;
  route: string;
}

const test = base.extend<{ service: PushService; profile: BrowserContext }>({
  service: async ({ world }, use) => {
    const service = await PushService.start();
    const restarts = world.relays.map(async (relay) => {
      await relay.kill();
      relay.flags = ["--push-mock", service.address];
      await relay.start();
    });
    await Promise.all(restarts);
    await use(service);
    service.close();
  },
  profile: async ({ playwright, browserName, launchOptions, channel, service }, use) => {
    expect(browserName).toBe("firefox");
    const firefoxUserPrefs = {
      "dom.push.serverURL": `ws://${service.address}`,
      "dom.push.testing.allowInsecureServerURL": true,
      // Remote control would otherwise switch the connection to the push service off.
      "remote.prefs.recommended": false,
      "network.manage-offline-status": false,
      "permissions.default.desktop-notification": 1,
      "alerts.useSystemBackend": false,
    };
    const profile = await playwright.firefox.launchPersistentContext("", {
      ...launchOptions,
      channel,
      firefoxUserPrefs,
    });
    await use(profile);
    await profile.close();
  },
});

/** A page of the same origin that runs nothing of the app, and is no tab of it. */
async function onlooker(site: Site, profile: BrowserContext) {
  const page = await profile.newPage();
  await page.goto(`${site.address}icon.svg`);
  // A notice leaves the screen by itself, so the page notes each that it sees.
  await page.evaluate(() => {
    const seen = new Map<string, Shown>();
    const look = async () => {
      for (const registration of await navigator.serviceWorker.getRegistrations())
        for (const { title, data } of await registration.getNotifications())
          if (data?.isPushed) seen.set(title + data.route, { title, route: data.route });
    };
    Object.assign(window, { shown: () => look().then(() => [...seen.values()]) });
    setInterval(look, 200);
  });
  const shown = () => page.evaluate<Shown[]>("shown()");
  return {
    shown,
    titles: async () => (await shown()).map(({ title }) => title.replace(" · Tidewater Commons", "")),
    plan: () => page.evaluate<Plan>(async () => (await caches.match(new URL("plan", location.href)))?.json() ?? {}),
    hasBriefing: () =>
      page.evaluate(async () =>
        (await (await caches.open("pushes")).keys()).some(({ url }) => url.includes("briefing")),
      ),
  };
}

const watchersIn = (plan: Plan): Watcher[] => Object.values(plan).flatMap(({ watchers }) => watchers);

async function switchOn(bo: Tab) {
  await bo.button("Your settings").click();
  await bo.text("Also while Folkmoot is closed").click();
  await expect(bo.text(/They learn no names and no text/)).toBeVisible();
  await expect(bo.text("4 relays will notify you.")).toBeVisible();
}

async function joined(site: Site, profile: BrowserContext): Promise<[Owner, Tab]> {
  const [ada, link] = await site.community();
  const bo = await site.tab(profile, link);
  await bo.join("Bo");
  await bo.say("Good night.");
  await ada.hears("Good night");
  return [ada, bo];
}

test("with no tab open, a mention comes through eight relays of which three lie or are down", async ({
  world,
  site,
  service,
  profile,
}) => {
  const [ada, bo] = await joined(site, profile);
  await switchOn(bo);
  const phone = await onlooker(site, profile);
  await bo.page.close();
  const watchers = watchersIn(await phone.plan());
  expect(new Set(watchers.map(({ subscription }) => subscription.endpoint)).size).toBe(4);

  // A briefing holds keys, which never leave a native client.
  expect(await ada.bot.call("watch", { muted: [], chosen: [] })).toMatchObject({ briefing: null });

  const moot = terminal(ada.app.home);
  await moot("rotate");
  const [night] = await ada.bot.call("search", { text: "Good night", limit: 1 });
  await moot("reply", night?.id ?? "", "Sleep well.");
  await expect.poll(phone.titles).toEqual(["Ada replied to you in #general"]);

  // The first is down, and of the next two nothing arrives.
  const [first, second, third, fourth] = watchers as [Watcher, Watcher, Watcher, Watcher];
  const relay = (watcher: Watcher) => world.relays.find(({ url }) => url === watcher.relay);
  await relay(first)?.kill();
  service.dropped.add(second.subscription.endpoint).add(third.subscription.endpoint);
  await ada.bot.say("@Bo the tide is in.");
  await expect.poll(phone.titles, { timeout: 120_000 }).toContain("Ada mentioned you in #general");
  expect(service.taken.at(-1)).toBe(fourth.subscription.endpoint);

  const route = (await phone.shown()).at(-1)?.route;
  const again = await site.tab(profile, site.address + route);
  await expect(again.post("the tide is in")).toBeVisible();
  const relays = async () => watchersIn(await phone.plan()).map(({ relay }) => relay);
  await expect.poll(relays).not.toContain(first.relay);

  await again.button("Your settings").click();
  await again.text("Also while Folkmoot is closed").click();
  await expect.poll(() => service.subscriptions.size).toBe(0);
  await expect.poll(phone.hasBriefing).toBe(false);
});

test("a browser that gives one subscription shares it, and a passphrase leaves the worker no key", async ({
  site,
  service,
  profile,
}) => {
  service.mostSubscriptions = 1;
  const [ada, bo] = await joined(site, profile);
  await switchOn(bo);
  const phone = await onlooker(site, profile);
  await expect
    .poll(async () => watchersIn(await phone.plan()).map(({ scope }) => scope))
    .toEqual(Array(4).fill(site.address));
  await bo.page.bringToFront();
  await bo.page.keyboard.press("Escape");
  const renewed = async (change: () => Promise<void>) => {
    const watched = async () => Object.values(await phone.plan())[0];
    const before = await watched();
    await change();
    await expect.poll(watched).not.toMatchObject({ digest: before?.digest });
    await expect.poll(async () => (await watched())?.renewedAt).toBeGreaterThan(0);
  };
  await renewed(() => bo.button("Notify me of every message").click());
  await bo.page.close();
  // Only the first post in each ten seconds rings for its channel.
  await expect
    .poll(() => ada.bot.say("Low water.").then(phone.titles), { intervals: [3000] })
    .toContain("New messages in #general");

  const again = await site.tab(profile);
  await again.button("Your settings").click();
  await again.button("Set a passphrase").click();
  for (const field of await again.dialog.locator("input[type=password]").all())
    await field.pressSequentially("seven gulls on a wall");
  await again.submit("Set passphrase");
  await expect.poll(phone.hasBriefing).toBe(false);
  await again.page.close();
  await ada.bot.say("@Bo are you there?");
  await expect.poll(phone.titles).toContain("There is something new in Folkmoot");
});
