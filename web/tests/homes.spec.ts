// `moot app` beside other programs on its home, and what backups and new devices get of it. No window is opened.

import { cpSync, readFileSync } from "node:fs";
import type { Backup } from "../src/api/types.ts";
import { Bot } from "./processes.ts";
import { terminal } from "./site/site.ts";
import { expect, invite, NATIVE, test, type World } from "./world.ts";

const SECRET = "ebb and flow and ebb";
const ready = ({ account }: Bot) => (account?.state === "ready" ? account : undefined);

async function device(world: World, name?: string) {
  const app = await world.app();
  const bot = await Bot.connect(app);
  if (name) await bot.call("start", { name });
  return { app, bot, moot: terminal(app.home) };
}

async function found(world: World, bot: Bot, relay: number) {
  const id = await bot.call("create", { name: `On ${relay}`, relays: [world.relays[relay]?.url ?? ""] });
  await expect.poll(() => bot.community?.id === id && bot.community.hold).toBeNull();
  return id;
}

async function backUp(bot: Bot): Promise<Backup> {
  return JSON.parse(readFileSync((await bot.call("backup", { passphrase: SECRET })).file, "utf8"));
}

async function restore(world: World, { name, key, communities }: Backup) {
  const { bot } = await device(world);
  await bot.call("start", { name, key, passphrase: SECRET, addresses: communities.map(({ address }) => address) });
  return bot;
}

test("running-app-misses-a-join and running-app-keeps-the-old-name", NATIVE, async ({ world }) => {
  const [ada, bede] = [await device(world, "Ada"), await device(world, "Bede")];
  const id = await found(world, ada.bot, 0);
  await bede.moot("join", await invite(ada.bot));
  expect((await backUp(bede.bot)).communities).toHaveLength(1);
  expect(ready(bede.bot)?.communities).toEqual([id]);
  await bede.moot("name", "Anonymous");
  await bede.bot.say("Hello, @Ada");
  await expect.poll(() => ada.bot.mentions.map(({ author }) => author.name)).toEqual(["Anonymous"]);
});

test("offline-forget-unlists-for-good", NATIVE, async ({ world }) => {
  const { bot: laptop } = await device(world, "Ada");
  await found(world, laptop, 0);
  const [backup, second] = [
    await backUp(laptop),
    await laptop.call("create", { name: "Second", relays: [world.relays[1]?.url ?? ""] }),
  ];
  await expect.poll(() => ready(laptop)?.restorable).toContain(second);
  await world.relays[1]?.kill();
  const phone = await restore(world, backup);
  await expect.poll(() => ready(phone)?.communities).toContain(second);
  await phone.call("forget", { target: second });
  await phone.call("prefer", { key: "theme", value: "dark" });
  await expect
    .poll(() =>
      laptop
        .call("syncDevices", {})
        .then(() => laptop.call("prefer", { key: "n", value: `${Date.now()}` }))
        .then(() => ready(laptop)?.settings.theme),
    )
    .toBe("dark");
  const tablet = await restore(world, backup);
  await expect.poll(() => ready(tablet)?.communities).toContain(second);
});

test("rejoined-community-does-not-follow", NATIVE, async ({ world }) => {
  const [ada, { bot: laptop }] = [await device(world, "Ada"), await device(world, "Bede")];
  const [id, link] = [await found(world, ada.bot, 0), await invite(ada.bot)];
  await laptop.call("join", { link });
  await expect.poll(() => laptop.community?.hold).toBeNull();
  const backup = await backUp(laptop);
  await expect.poll(() => ready(laptop)?.restorable).toEqual([id]);
  const phone = await restore(world, backup);
  await expect.poll(() => phone.call("syncDevices", {}).then(() => ready(phone)?.otherDevices)).toBe(1);
  await laptop.call("leave", {});
  for (const bot of [laptop, phone]) await expect.poll(() => bot.community?.membership).toBe("left");
  await phone.call("forget", { target: id });
  const onlooker = await restore(world, { ...backup, communities: [] });
  await expect.poll(() => onlooker.call("restore", { from: link }).then(String, String)).toContain("no community");
  await laptop.call("join", { link });
  await expect.poll(() => phone.call("syncDevices", {}).then(() => ready(phone)?.communities)).toEqual([id]);
});

test("refused-forget-ends-follows", NATIVE, async ({ world }) => {
  const ada = await device(world, "Ada");
  const id = await found(world, ada.bot, 0);
  await ada.bot.say("First");
  await ada.bot.call("follow", { channel: ada.bot.channel("general") });
  await expect(ada.bot.call("forget", { target: id })).rejects.toThrow("would be lost");
  const beside = await Bot.connect(await world.app(ada.app.home));
  await expect(ada.bot.call("forget", { target: id, force: true })).rejects.toThrow("another program");
  await expect.poll(() => beside.community?.hold).toBeNull();
  const [phone, before] = [await restore(world, await backUp(ada.bot)), ada.bot.heard];
  await phone.say("Second");
  await expect.poll(() => ada.bot.heard).toBeGreaterThan(before);
});

test("link-claims-a-device", NATIVE, async ({ world }) => {
  const [laptop, phone] = [await device(world, "Ada"), await device(world)];
  await found(world, laptop.bot, 0);
  await laptop.bot.call("offerLink", {});
  const code = () => /new device: (\S+)\n/.exec(laptop.app.terminal)?.[1] ?? "";
  await expect.poll(code).toContain("@");
  await laptop.bot.call("confirmLink", { digits: await phone.bot.call("requestLink", { code: code() }) });
  expect(ready(laptop.bot)?.otherDevices).toBe(0);
  await Promise.all([phone.bot.call("awaitLink", {}), laptop.bot.call("awaitReceipt", {})]);
  expect(ready(laptop.bot)?.otherDevices).toBe(1);
});

test("app-ignores-the-passphrase-of-a-new-home", NATIVE, async ({ world }) => {
  const { app, bot } = await device(world);
  await bot.call("start", { name: "Ada", passphrase: SECRET });
  expect(readFileSync(`${app.home}/profile.json`, "utf8")).toContain("ncryptsec1");
});

test("late-mention-counts-as-read", NATIVE, async ({ world }) => {
  const [{ bot: ada }, { bot: laptop }] = [await device(world, "Ada"), await device(world, "Bede")];
  await found(world, ada, 0);
  await laptop.call("join", { link: await invite(ada) });
  await expect.poll(() => laptop.community?.hold).toBeNull();
  const phone = await restore(world, await backUp(laptop));
  await ada.say("One, @Bede");
  for (const bot of [laptop, phone]) await expect.poll(() => bot.unread[0]?.mentions).toBe(1);
  // The stretch covers the date of a mention that has yet to come.
  const at = Date.now() + 600_000;
  await laptop.call("markRead", { channel: laptop.channel("general"), at });
  const compare = () =>
    Promise.all([laptop, phone].map((bot) => bot.call("prefer", { key: "n", value: `${Math.random()}` })));
  await expect.poll(() => compare().then(() => phone.unread)).toEqual([]);
  await ada.say("Two, @Bede");
  await expect.poll(() => phone.unread[0]?.mentions).toBe(1);
});

async function mentionBoth(ada: Bot, [reader, other]: [Bot, Bot]) {
  await ada.say("Are you there, @Bede?");
  for (const bot of [reader, other]) await expect.poll(() => bot.unread[0]?.mentions).toBe(1);
  await reader.call("markRead", { channel: reader.channel("general"), at: reader.unread[0]?.firstMention?.at ?? 0 });
}

test("read-on-one-device", NATIVE, async ({ world }) => {
  const [{ bot: ada }, { bot: laptop }] = [await device(world, "Ada"), await device(world, "Bede")];
  await found(world, ada, 0);
  await laptop.call("join", { link: await invite(ada) });
  await expect.poll(() => laptop.community?.hold).toBeNull();
  const phone = await restore(world, await backUp(laptop));
  const others = (bot: Bot) =>
    bot.call("prefer", { key: "n", value: `${Math.random()}` }).then(() => ready(bot)?.otherDevices);
  await expect.poll(() => Promise.all([laptop, phone].map(others))).toEqual([1, 1]);
  await mentionBoth(ada, [laptop, phone]);
  await expect.poll(() => phone.unread).toEqual([]);
});

for (const reader of ["older", "newer"])
  test(`read-on-one-device, on the ${reader} of two that have just met`, NATIVE, async ({ world }) => {
    const [{ bot: ada }, { bot: laptop }] = [await device(world, "Ada"), await device(world, "Bede")];
    const id = await found(world, ada, 0);
    await laptop.call("join", { link: await invite(ada) });
    await expect.poll(() => laptop.community?.hold).toBeNull();
    const backup = await backUp(laptop);
    await expect.poll(() => ready(laptop)?.restorable).toEqual([id]);
    // The laptop's first rounds are over by then.
    await new Promise((resolve) => setTimeout(resolve, 5000));
    const phone = await restore(world, backup);
    await expect.poll(() => ready(phone)?.otherDevices).toBe(1);
    const [first, idle] = reader === "older" ? [laptop, phone] : [phone, laptop];
    await mentionBoth(ada, [first, idle]);
    await expect.poll(() => idle.unread).toEqual([]);
  });

test("copied-home-shares-no-read-marks", NATIVE, async ({ world }) => {
  const [{ bot: ada }, first] = [await device(world, "Ada"), await device(world, "Bede")];
  await found(world, ada, 0);
  await first.bot.call("join", { link: await invite(ada) });
  await expect.poll(() => first.bot.community?.hold).toBeNull();
  await first.bot.call("prefer", { key: "theme", value: "dark" });
  await first.app.kill();
  cpSync(first.app.home, `${first.app.home}-copy`, { recursive: true });
  const copy = await Bot.connect(await world.app(`${first.app.home}-copy`));
  await expect.poll(() => copy.community?.hold).toBeNull();
  expect(ready(copy)?.otherDevices, "a home that was only moved still needs a backup").toBe(0);
  const original = await Bot.connect(await world.app(first.app.home));
  await mentionBoth(ada, [copy, original]);
  const compare = () => original.call("prefer", { key: "n", value: `${Math.random()}` });
  await expect.poll(() => compare().then(() => original.unread)).toEqual([]);
});

test("get-mine-back-after-a-move", NATIVE, async ({ world }) => {
  const [ada, from] = [await device(world, "Ada"), world.relays[1]?.url ?? ""];
  const id = await found(world, ada.bot, 0);
  const backup = await backUp(ada.bot);
  await ada.moot("relays", "set", from);
  await world.relays[0]?.kill();
  const onlooker = await restore(world, { ...backup, communities: [] });
  await expect.poll(() => onlooker.call("restore", { from }).catch(String)).toEqual([id]);
  const phone = await restore(world, backup);
  await expect.poll(() => phone.community?.hold).toBeTruthy();
  // Its first round, which would see to the move, is over by then.
  await new Promise((resolve) => setTimeout(resolve, 3000));
  expect(await phone.call("restore", { from })).toEqual([id]);
  await expect.poll(() => phone.community?.hold).toBeNull();
});

test("first-dm-is-refused, among many channels", NATIVE, async ({ world }) => {
  const [ada, bede] = [await device(world, "Ada"), await device(world, "Bede")];
  await found(world, ada.bot, 0);
  for (let n = 0; n < 256; n++) await ada.bot.call("createChannel", { change: { name: `c${n}` }, private: false });
  await bede.moot("join", await invite(ada.bot));
  await bede.moot("dm", "Ada", "Hello");
});
