// No screen is a dead end.

import { expect, promote, test } from "./world.ts";

test("Back, Esc and an unknown address lead where they should, and a phone reaches every control", async ({
  world,
}) => {
  const [ada] = await world.community("Ada");
  await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
  await ada.channel("log").click();
  await expect(ada.box).toHaveAccessibleName("Message #log");
  await ada.page.goBack();
  await expect(ada.box).toHaveAccessibleName("Message #general");

  await ada.button("Your settings").click();
  await ada.page.getByLabel("Your name").fill("Adelaide");
  await ada.button("Rename").click();
  await expect(ada.button("Rename")).toBeDisabled();
  await ada.page.keyboard.press("Escape");
  await expect(ada.dialog).toBeHidden();

  await ada.page.setViewportSize({ width: 320, height: 500 });
  await ada.button("Members").click();
  await ada.page.goBack();
  await expect(ada.page.getByRole("complementary")).toBeHidden();
  await expect(ada.box).toHaveAccessibleName("Message #general");
  await ada.bot.say(`Tall ${"word ".repeat(380)}`);
  const log = await ada.page.getByRole("log").boundingBox();
  await expect(ada.post("Tall")).toContainText("Saved on");
  await ada.page.mouse.click(100, (log?.y ?? 0) + 100);
  await expect(ada.button("Reply")).toBeInViewport();
  await ada.button("Communities and channels").click();
  await ada.button("Add a community").click();
  await expect(ada.text("Get mine back")).toBeInViewport({ ratio: 1 });
  await ada.submit("Close");

  await ada.page.evaluate((hash) => (location.hash = hash), `#/${ada.bot.community?.id}/${"0".repeat(32)}`);
  await expect(ada.text("This channel is not here")).toBeVisible();
});

test("staff undo someone who was demoted meanwhile, and see to a channel that they are not in", async ({ world }) => {
  const [ada, bede, cole] = await world.community("Ada", "Bede", "Cole");
  await promote(ada, bede, "Admin");
  const { channel } = await bede.bot.call("createChannel", { private: true, change: { name: "den" } });
  await bede.channel("den").click();
  await bede.button("Add people").click();
  await bede.page.waitForTimeout(1000);
  await bede.dialog.getByRole("button", { name: "Cole" }).dblclick();
  await expect(cole.channel("den")).toBeVisible();
  const log = await bede.bot.call("audit", { by: bede.key, voidOnly: false, offset: 0, limit: 9 });
  expect(log.filter(({ summary }) => summary.includes("Cole"))).toHaveLength(1);

  await ada.menu("Channels");
  await ada.button(/^Who is in/).click();
  await ada.dialog.getByRole("button", { name: "Cole" }).click();
  await ada.button(/^Remove from/).click();
  await ada.submit("Remove");
  await expect.poll(() => ada.bot.call("channelMembers", { channel: channel ?? "" })).toEqual([bede.key]);

  await bede.bot.call("createChannel", { private: false, change: { name: "spam" } });
  await ada.menu("Audit log");
  await ada.button("Only actions by Bede").first().click();
  await ada.bot.call("demote", { member: bede.key });
  await ada.button("Undo their actions").click();
  await ada.submit("Undo");
  await expect(cole.channel("spam")).toBeHidden();
});

test("a queued reply shows what it answers, and a backup replaces a key that was typed", async ({ world }) => {
  const [[ada], laptop] = await Promise.all([world.community("Ada"), world.newcomer()]);
  await ada.bot.say("Who has the oars?");
  await expect(ada.post("oars")).toContainText("Saved on");
  await laptop.text("I have a key").click();
  await laptop.page.getByLabel("Secret key").fill("nsec1");
  await laptop.page.locator("input[type=file]").setInputFiles(await ada.backup("correct horse"));
  await expect(laptop.text("1 community: Tidewater Commons")).toBeVisible();

  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(ada.text("the community may have moved")).toBeVisible();
  await ada.actOn("oars", "Reply");
  await ada.say("I have");
  await expect(ada.post("I have")).toContainText("Queued");
  await expect(ada.post("I have").locator(".quote")).toContainText("oars");
});
