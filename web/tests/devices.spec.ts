// One member on several devices.

import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Backup } from "../src/api/types.ts";
import { lastCode, link, passes } from "./devices.ts";
import type { Front } from "./front.ts";
import { expect, invite, type Member, NATIVE, test, type World } from "./world.ts";

const SECRET = "ebb and flow and ebb";
const ready = ({ bot: { account } }: Member) => (account?.state === "ready" ? account : undefined);
const SOON = { timeout: 1000 };

async function restore(world: World, file: string): Promise<Member> {
  const [device, { name, key, communities }] = [
    await world.newcomer(),
    JSON.parse(readFileSync(file, "utf8")) as Backup,
  ];
  await device.bot.call("start", { name, key, passphrase: SECRET, addresses: communities.map((one) => one.address) });
  return device;
}

test("a code and its digits link a device, and the token alone does not", NATIVE, async ({ world }) => {
  const [[ada], phone] = await Promise.all([world.community("Ada"), world.newcomer()]);
  await ada.say("Written on the laptop");
  expect(await ada.bot.call("offerLink", {})).toBeNull();
  await expect.poll(() => lastCode(ada)).toContain("@");
  const replaced = lastCode(ada);
  await ada.button("Your settings").click();
  await ada.button("Link a device").click();
  await ada.inspect("link-begin");
  await ada.button("Make a code").click();
  await expect.poll(() => lastCode(ada)).not.toBe(replaced);

  await phone.page.getByText("I have a device", { exact: true }).click();
  await phone.page.getByLabel("Code").fill(lastCode(ada).replace(/^..../, "2222"));
  await phone.button("Continue").click();
  await expect(phone.text("No device is offering that code.")).toBeVisible();
  await phone.inspect("link-code");
  await phone.page.getByLabel("Code").fill(lastCode(ada).toLowerCase());
  await phone.button("Continue").click();
  const digits = await phone.page.locator(".device-digits").innerText();
  await phone.inspect("link-digits");

  await ada.page.getByLabel("The six digits").fill(digits.replace(/\d/, (digit) => String((Number(digit) + 1) % 10)));
  await ada.button("Link it").click();
  await expect(ada.text("Those are not the digits")).toBeVisible();
  await ada.inspect("link-confirm");
  expect(phone.bot.account?.state).toBe("absent");
  await ada.page.getByLabel("The six digits").fill(digits);
  await ada.submit("Link it");
  await expect(phone.post("Written on the laptop")).toBeVisible();
  await expect.poll(() => phone.key).toBe(ada.key);
  for (const device of [ada, phone]) await expect.poll(() => ready(device)?.otherDevices).toBe(1);
});

test("a name, settings and new communities follow the member, though three relays are down", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const phone = await link(world, ada);
  await Promise.all(world.relays.slice(0, 3).map((relay) => relay.kill()));
  await phone.bot.call("rename", { name: "Adelaide" });
  await phone.button("Mute this channel").click();
  await phone.button("Your settings").click();
  await phone.dialog.getByText("Dark").click();
  await passes(phone, ada, async () => {
    await expect(ada.page.locator("html")).toHaveAttribute("data-theme", "dark", SOON);
    await expect(ada.button("Mute this channel")).toHaveAttribute("aria-pressed", "true", SOON);
    expect(ready(ada)?.name).toBe("Adelaide");
  });
  await ada.bot.call("create", { name: "Allotments", relays: world.relays.slice(5).map(({ url }) => url) });
  await passes(ada, phone, async () => expect(ready(phone)?.communities).toHaveLength(2));
});

test("what is read on one device is read on the other, but not a mention that neither has shown", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  for (const name of ["news", "asks"]) await ada.bot.call("createChannel", { private: false, change: { name } });
  const phone = await link(world, bede);
  await expect.poll(() => bede.bot.channel("asks")).not.toBe("");
  await ada.bot.say("The tide is in", "news");
  await ada.bot.say("Where are you, @Bede?", "asks");
  for (const device of [bede, phone]) {
    await expect(device.channel("news")).toHaveAttribute("data-unread", "true");
    await expect(device.channel("asks")).toContainText("1");
  }

  await expect.poll(() => phone.bot.mentions).toHaveLength(1);
  // The phone has shown only what came after the mention.
  const [asks, after] = [bede.bot.channel("asks"), (phone.bot.mentions[0]?.at ?? 0) + 1];
  await phone.bot.call("markRead", { channel: asks, from: after, at: after + 1 });
  await phone.channel("news").click();
  await expect(phone.post("The tide is in")).toBeVisible();
  await passes(phone, bede, () => expect(bede.channel("news")).toHaveAttribute("data-unread", "false", SOON));
  await expect(bede.channel("asks")).toContainText("1");

  await phone.channel("asks").click();
  await passes(phone, bede, () => expect(bede.channel("asks")).toHaveAttribute("data-unread", "false", SOON));
});

test("a thread that is read on one device is read on the other, with its mention", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const phone = await link(world, bede);
  await phone.client.kill();
  const thread = await ada.bot.say("Who is rowing?");
  await ada.bot.call("send", { channel: ada.bot.channel("general"), thread, text: "You?", mentions: [bede.key] });
  const line = ({ page }: Member) => page.getByRole("link", { name: /1 reply/ });
  await expect(line(bede)).toContainText("1 new");
  await line(bede).click();
  await expect(bede.post("You?")).toBeVisible();
  await phone.restart();
  await passes(bede, phone, async () => {
    await expect(line(phone)).not.toContainText("new", SOON);
    await expect(phone.button("1 unseen mention")).toBeHidden(SOON);
  });
});

test("a backup made at any time restores every community, also after a change of all the relays", async ({ world }) => {
  const urls = world.relays.map(({ url }) => url);
  const ada = await world.newcomer();
  await ada.bot.call("start", { name: "Ada" });
  const keyOnly = await ada.backup(SECRET);
  const first = await ada.bot.call("create", { name: "Tidewater Commons", relays: urls.slice(0, 3) });
  await expect(ada.box).toBeVisible();
  await ada.say("Before the move");
  await expect(ada.post("Before the move")).toContainText("Saved on");
  const early = await ada.backup(SECRET);
  await ada.bot.call("setRelays", { relays: urls.slice(3, 6), anyway: false });
  await expect.poll(() => ada.bot.community?.relays, { timeout: 60_000 }).toEqual(urls.slice(3, 6));
  await expect.poll(async () => (await ada.bot.call("trust", {})).formerRelays, { timeout: 60_000 }).toEqual([]);
  await ada.bot.call("create", { name: "Allotments", relays: urls.slice(6) });

  const second = await restore(world, early);
  await passes(ada, second, async () => expect(ready(second)?.communities).toHaveLength(2));
  await Promise.all([second.client, ada.client, ...world.relays.slice(0, 3)].map((process) => process.kill()));

  const third = await restore(world, keyOnly);
  await third.button("Later").click();
  await third.text("Get mine back").click();
  await third.page.getByLabel("A relay or an invite").fill(urls[0] as string);
  await third.button("Find my communities").click();
  await expect(third.text("cannot be reached")).toBeVisible();
  await third.inspect("restore-from-a-relay");
  await third.page.getByLabel("A relay or an invite").fill(` ${urls[4]}/ `);
  await third.button("Find my communities").click();
  await expect.poll(() => ready(third)?.communities).toHaveLength(2);
  await third.page.locator(`.rail a[href$="${first}"]`).click();
  await expect(third.post("Before the move")).toBeVisible();
});

test("a community that the member has left and removed does not come back", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const [left, kept] = [bede.bot.community?.id ?? "", await world.newcomer()];
  await kept.bot.call("start", { name: "Cuthbert" });
  await kept.bot.call("create", { name: "Allotments", relays: [world.relays[0]?.url ?? ""] });
  await expect.poll(() => kept.bot.community?.hold).toBeNull();
  await bede.bot.call("leave", {});
  await expect(bede.text("You left this community.")).toBeVisible();
  await bede.bot.call("forget", { target: left });
  const stays = await bede.bot.call("join", { link: await invite(kept.bot) });
  await expect(bede.box).toBeVisible();
  const file = await bede.backup(SECRET);
  await expect.poll(() => ready(bede)?.restorable).toEqual([stays]);

  const device = await restore(world, file);
  expect(await device.bot.call("restore", { from: await invite(ada.bot) })).toEqual([stays]);
  for (const each of [bede, device]) expect(ready(each)?.communities).toEqual([stays]);
});

test("the relays of a community that the member has left are told so, though no other uses them", async ({ world }) => {
  const [, bede] = await world.community("Ada", "Bede");
  const [left, from] = [bede.bot.community?.id ?? "", world.relays[7]?.url ?? ""];
  await expect(() => bede.bot.call("restore", { from })).toPass();
  await bede.bot.call("leave", {});
  await expect(bede.text("You left this community.")).toBeVisible();
  await bede.bot.call("forget", { target: left });
  const keyOnly = await bede.backup(SECRET);
  // Each round begins when the one before it has ended, so the second of these shows that the first after `forget` is over.
  for (const relay of world.relays.slice(0, 2)) {
    const id = await bede.bot.call("create", { name: "Allotments", relays: [relay.url] });
    await bede.backup(SECRET);
    await expect.poll(() => ready(bede)?.restorable).toContain(id);
  }
  const device = await restore(world, keyOnly);
  expect(await device.bot.call("restore", { from }).catch(String)).not.toContain(left);
  expect(ready(device)?.communities).not.toContain(left);
});

test("a restore waits for a slow relay, whose list may be the only one with a community", async ({ world }) => {
  const [slow] = (await world.front()) as [Front];
  const [ada] = await world.community("Ada");
  const [first, from] = [ada.bot.community?.id ?? "", await invite(ada.bot)];
  const file = await ada.backup(SECRET);
  await expect.poll(() => ready(ada)?.restorable).toEqual([first]);
  await ada.client.kill();
  writeFileSync(file, JSON.stringify({ ...JSON.parse(readFileSync(file, "utf8")), communities: [] }));
  const device = await restore(world, file);

  slow.holds = () => true;
  const restored = device.bot.call("restore", { from });
  expect(await Promise.race([restored, sleep(2000, "waiting")])).toBe("waiting");
  slow.release();
  expect(await restored).toEqual([first]);
});

test("a relay's old list does not bring back a community that the member has left", async ({ world }) => {
  const [, bede] = await world.community("Ada", "Bede");
  const [left, [fresh, stale]] = [bede.bot.community?.id ?? "", world.relays];
  await bede.backup(SECRET);
  await expect(() => bede.bot.call("restore", { from: stale?.url ?? "" })).toPass();
  await stale?.kill();
  await bede.bot.call("leave", {});
  await expect(bede.text("You left this community.")).toBeVisible();
  await bede.bot.call("forget", { target: left });
  const stays = await bede.bot.call("create", { name: "Allotments", relays: [fresh?.url ?? ""] });
  await bede.backup(SECRET);
  await expect(async () =>
    expect(await bede.bot.call("restore", { from: fresh?.url ?? "" })).toEqual([stays]),
  ).toPass();
  await stale?.start();
  expect(await bede.bot.call("restore", { from: stale?.url ?? "" })).not.toContain(left);
  expect(ready(bede)?.communities).toEqual([stays]);
});

test("a community whose files are damaged is fetched again from the list", NATIVE, async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.say("Before the damage");
  await expect(ada.post("Before the damage")).toContainText("Saved on");
  await ada.bot.call("backup", { passphrase: SECRET });
  await expect.poll(() => ready(ada)?.restorable).toHaveLength(1);
  await ada.bot.call("prefer", { key: "theme", value: "dark" });
  const folder = join(ada.app.home, "communities", ada.bot.community?.id ?? "");
  await ada.app.kill();
  rmSync(join(folder, "state.db-wal"), { force: true });
  writeFileSync(join(folder, "state.db"), "not a database ".repeat(1000));
  await ada.restart();
  await ada.button("fetch it again").click();
  await ada.inspect("refetch");
  await ada.submit("Fetch again");
  await expect(ada.post("Before the damage")).toBeVisible();
  const [aside = ""] = readdirSync(join(ada.app.home, "damaged"));
  expect(readFileSync(join(ada.app.home, "damaged", aside, "state.db"), "utf8")).toContain("not a database");
});

/** Someone whose request to join waits for approval. */
async function applicant(world: World): Promise<Member> {
  const [[ada], bede] = await Promise.all([world.community("Ada"), world.newcomer()]);
  const { link } = await ada.bot.call("createInvite", { needsApproval: true, withholdsHistory: false });
  await bede.bot.call("start", { name: "Bede" });
  await bede.bot.call("join", { link: link ?? "" });
  await expect(bede.text("Waiting for a moderator to approve")).toBeVisible();
  return bede;
}

test("a request is listed before its backup is given, so a restored device never says no", async ({ world }) => {
  const bede = await applicant(world);
  await expect.poll(() => bede.bot.community?.caughtUp).toBe(true);
  const file = await bede.backup(SECRET);
  await bede.client.kill();
  const phone = await restore(world, file);
  const verdict = phone.text(/You asked to join on another device|You are not a member/);
  await expect(verdict).toContainText("You asked to join");
});

test("a restored device looks again for a request that was listed late", async ({ world }) => {
  const bede = await applicant(world);
  const { file } = await bede.bot.call("backup", { passphrase: SECRET, uncounted: true });
  const phone = await restore(world, await bede.client.fetch(file));
  await expect(phone.text("You are not a member")).toBeVisible();
  await bede.bot.call("countBackup", { file });
  await expect(phone.text("You asked to join on another device.")).toBeVisible();
});

test("a device that is restored while a request waits says so, and drops it once it is withdrawn", async ({
  world,
}) => {
  const bede = await applicant(world);
  const phone = await restore(world, await bede.backup(SECRET));
  await expect(phone.text("You asked to join on another device.")).toBeVisible();

  await bede.bot.call("leave", {});
  await passes(bede, phone, () => expect.poll(() => ready(phone)?.communities, SOON).toEqual([]));
});

test("a backup that holds a community since left opens the present one", async ({ world }) => {
  const [, bede] = await world.community("Ada", "Bede");
  const file = await bede.backup(SECRET);
  await bede.bot.call("leave", {});
  await expect.poll(() => bede.bot.community?.membership).toBe("left");
  const later = await bede.bot.call("create", { name: "Allotments", relays: world.relays.map(({ url }) => url) });
  await expect.poll(() => ready(bede)?.restorable).toContain(later);
  const phone = await restore(world, file);
  await expect(phone.box).toBeVisible();
});
