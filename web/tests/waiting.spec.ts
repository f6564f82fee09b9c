// Each reason for which a member may have to wait, brought about for real, said plainly, and then ended.

import { type Frame, STORED } from "./records.ts";
import { expect, promote, test } from "./world.ts";

const addresses = ([type, , event]: Frame) =>
  type === "EVENT" && event?.kind === STORED
    ? event.tags.filter(([letter]) => letter === "z").map(([, address]) => address)
    : [];

test("slow and withholding relays are shown for what they are", async ({ world }) => {
  const fronts = await world.front();
  const [ada, bede] = await world.community("Ada", "Bede");
  const hold = (which: (frame: Frame) => boolean) => {
    for (const front of fronts) front.holds = which;
  };
  const release = () => {
    for (const front of fronts) front.release();
  };

  await test.step("a message that no relay has acknowledged is still being sent", async () => {
    hold(([type]) => type === "OK");
    await bede.say("Is this thing on?");
    await expect(bede.post("Is this thing on?")).toContainText("Sending…");
    await bede.inspect("sending");
    await expect(bede.post("Is this thing on?")).toContainText("Sending…");
    release();
    await expect(bede.post("Is this thing on?")).toContainText("Saved on 8 of 8");
  });

  await test.step("relays that connect but do not answer leave a returning member catching up", async () => {
    await bede.client.kill();
    hold(() => true);
    await bede.restart();
    await expect(bede.text("Catching up.")).toBeVisible();
    await bede.say("Back again");
    await expect(bede.post("Back again")).toContainText("Queued");
    await bede.inspect("catching-up");
    release();
    await expect(ada.post("Back again")).toBeVisible();
    await expect(bede.text("Catching up.")).toBeHidden();
  });

  await test.step("a member who hears of a new key but is not given it is told so", async () => {
    // A relay cannot read events, but it can learn where the staff's actions go and pass on nothing else.
    const control = new Set<string | undefined>();
    hold((frame) => {
      for (const address of addresses(frame)) control.add(address);
      return false;
    });
    await ada.bot.call("configure", { change: { name: "Low Tide" } });
    await expect(bede.button("Low Tide menu")).toBeVisible();
    hold((frame) => frame[0] === "EVENT" && !addresses(frame).some((address) => control.has(address)));
    await ada.bot.call("rotate", {});
    await expect(bede.text("You don’t have the newest key yet.")).toBeVisible();
    await ada.say("Under the new key");
    await bede.say("Not under the old key");
    await expect(bede.post("Not under the old key")).toContainText("Queued");
    await bede.inspect("no-key");
    release();
    await expect(bede.post("Under the new key")).toBeVisible();
    await expect(ada.post("Not under the old key")).toBeVisible();
    await expect(bede.text("You don’t have the newest key yet.")).toBeHidden();
  });
});

test("the trust page counts what a relay withheld, and the message arrives anyway", async ({ world }) => {
  const fronts = await world.front();
  const [ada, bede] = await world.community("Ada", "Bede");
  await bede.say("Before");
  await expect(ada.post("Before")).toBeVisible();
  const relays = async () => (await bede.bot.call("trust", {})).relays;
  const main = (await relays()).find(({ primary }) => primary)?.url ?? "";
  for (const front of fronts) front.holds = ([type]) => front.url === main && type === "EVENT";

  // A relay is blamed only for what came after it had had time to start sending.
  let said = 0;
  await expect(async () => {
    await ada.bot.say(`Number ${++said}.`);
    await expect(bede.post(`Number ${said}.`)).toBeVisible();
    expect((await relays()).find(({ url }) => url === main)?.withheld).toBeGreaterThan(0);
  }).toPass({ timeout: 60_000 });
  await bede.menu("Trust");
  const row = bede.page.getByRole("row").filter({ hasText: new URL(main).host });
  await expect(row).toContainText("Unreliable");
  await expect(row.getByRole("cell").nth(2)).toHaveText(/^[1-9]/);
  await row.scrollIntoViewIfNeeded();
  await bede.inspect("unreliable-relay");
});

test("when a role ends, messages wait for someone who can change the key", async ({ world }) => {
  const [ada, bede, cole] = await world.community("Ada", "Bede", "Cole");
  await ada.bot.call("saveRole", { change: { name: "Reeve", rank: 20, permissions: ["demote"] } });
  await expect.poll(() => ada.bot.layout?.roles.map(({ name }) => name)).toContain("Reeve");
  await promote(ada, bede, "Reeve");
  await promote(ada, cole);
  await expect.poll(async () => (await bede.bot.call("member", { member: cole.key })).role).toBe("Moderator");

  await test.step("the only one who can is away", async () => {
    await ada.client.kill();
    await bede.bot.call("demote", { member: cole.key });
    await expect(cole.text("Waiting for a new key.")).toBeVisible();
    await cole.say("No hard feelings");
    await expect(cole.post("No hard feelings")).toContainText("Queued");
    await cole.inspect("awaiting-key");
  });

  await test.step("stepping down waits for someone senior too", async () => {
    await bede.menu("Roles");
    await bede.button("Step down").click();
    await bede.submit("Step down");
    await expect(bede.text("You are stepping down.")).toBeVisible();
    await expect(bede.button("Step down")).toBeHidden();
    await bede.inspect("stepping-down");
  });

  await test.step("the owner returns", async () => {
    await ada.restart();
    await expect(ada.post("No hard feelings")).toBeVisible();
    await expect(bede.text("You are Reeve")).toBeHidden();
    await expect(cole.text("Waiting for a new key.")).toBeHidden();
    await ada.menu("Audit log");
    await expect(ada.page.getByRole("listitem").filter({ hasText: /Bede.*resigned/ })).toBeVisible();
    await ada.inspect("stepped-down");
  });
});
