// Requests, invites and backups that outlive what they were made for.

import { expect, invite, test } from "./world.ts";

const OPEN = { needsApproval: false, withholdsHistory: false };

test("removing a community while waiting for approval ends the request", async ({ world }) => {
  const [[ada], cole] = await Promise.all([world.community("Ada"), world.newcomer()]);
  const { link } = await ada.bot.call("createInvite", { ...OPEN, needsApproval: true });
  await cole.bot.call("start", { name: "Cole" });
  await cole.bot.call("join", { link: link ?? "" });
  await expect.poll(() => ada.bot.community?.applicants).toBe(1);
  await cole.button("Remove from this device").click();
  await cole.submit("Remove");
  await expect.poll(() => ada.bot.community?.applicants).toBe(0);
});

test("an expired invite leaves the history of a community that one has left readable", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const { link } = await ada.bot.call("createInvite", { ...OPEN, seconds: 1 });
  await ada.say("Minutes of the meeting");
  await expect(bede.post("Minutes of the meeting")).toBeVisible();
  await ada.menu("Invites");
  await expect(ada.page.getByText("Expired", { exact: true })).toBeVisible();
  await bede.bot.call("leave", {});
  await expect(bede.text("You left this community.")).toBeVisible();
  await bede.bot.call("join", { link: link ?? "" });
  await expect(bede.text("The invite has expired.")).toBeVisible();
  await expect(bede.post("Minutes of the meeting")).toBeVisible();
});

test("an invite that fails while the relays are down is not made later", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect.poll(() => ada.bot.community?.relaysReached).toBe(0);
  await expect(invite(ada.bot)).rejects.toThrow("cannot make an invite");
  expect(await ada.bot.call("queuedWork", {})).toEqual([]);
  expect(await ada.bot.call("invites", {})).toHaveLength(1);
});

test("after a change of all the relays, old invites and backups are called out of date, and do not hang", async ({
  world,
}) => {
  const [ada, cole] = await Promise.all([world.newcomer(), world.newcomer()]);
  const urls = world.relays.map(({ url }) => url);
  await ada.bot.call("start", { name: "Ada" });
  await ada.bot.call("create", { name: "Commons", relays: urls.slice(0, 1) });
  await expect.poll(() => ada.bot.community?.hold).toBeNull();
  const link = await invite(ada.bot);
  await ada.bot.call("backup", { passphrase: "correct horse" });
  await expect(ada.button("Save a new backup")).toBeHidden();

  await ada.bot.call("setRelays", { relays: urls.slice(1, 2), anyway: false });
  await expect(ada.text("your last backup cannot find it")).toBeVisible();
  await ada.bot.call("backup", { passphrase: "correct horse" });
  await expect(ada.button("Save a new backup")).toBeHidden();
  await ada.menu("Invites");
  await expect(ada.text("Relays replaced")).toBeVisible();

  await world.relays[0]?.kill();
  await cole.bot.call("start", { name: "Cole" });
  await cole.bot.call("join", { link });
  await expect(cole.text("the community has probably moved")).toBeVisible();
  await cole.button("Try another invite").click();
  await cole.page.getByLabel("Invite link").fill(await invite(ada.bot));
  await cole.submit("Ask to join");
  await expect(cole.box).toBeVisible();
});
