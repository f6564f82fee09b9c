// Threads, pins and links to messages.

import { expect, invite, type Member, test } from "./world.ts";

async function choose(member: Member, post: string, item: string) {
  await member.actOn(post, "More");
  await member.page.getByRole("menuitem", { name: item }).click();
}

async function listThreads(member: Member) {
  await member.button("Pins and threads").click();
  await member.page.getByText("Threads", { exact: true }).click();
}

test("a thread has its own view, draft and unread mark, and keeps a mention until it is opened", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.say("Who is rowing on Saturday?");
  await bede.box.fill("A draft for the channel");
  await bede.actOn("Who is rowing", "Reply in a thread");
  await expect(bede.button("Back to #general")).toBeVisible();
  await expect(bede.box).toHaveValue("");
  await bede.say("I am");
  await bede.say("And you, @Ada ?");
  await expect(bede.post("And you")).toContainText("Saved on");
  await bede.inspect("thread");

  const line = ada.page.getByRole("link", { name: /2 replies/ });
  await expect(line).toContainText("2 new");
  await expect(ada.post("I am")).toBeHidden();
  await ada.say("Something else");
  await expect(ada.button("2 unseen mentions")).toBeVisible();
  await listThreads(ada);
  await expect(ada.page.getByRole("complementary", { name: "Pins and threads" })).toContainText("Who is rowing");
  await ada.inspect("threads");
  await ada.button("2 unseen mentions").click();
  await expect(ada.post("I am")).toBeVisible();
  await expect(ada.post("Something else")).toBeHidden();
  await expect(ada.channel("general")).not.toContainText("mention");
  await ada.button("Back to #general").click();
  await expect(line).not.toContainText("new");

  await bede.page.setViewportSize({ width: 390, height: 780 });
  await bede.inspect("thread-phone");
  await bede.button("Back to #general").click();
  await expect(bede.box).toHaveValue("A draft for the channel");
  await bede.inspect("threads-phone");
});

test("a reply that is sent before its thread has loaded mentions whoever began it", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await bede.intercept({ toClient: (text, pass) => /"method":"posts".*"thread":"/.test(text) || pass(text) });
  await ada.say("Who is rowing on Saturday?");
  await bede.actOn("Who is rowing", "Reply in a thread");
  await expect(bede.button("Back to #general")).toBeVisible();
  await bede.say("I am");
  await expect.poll(() => ada.bot.mentions.map(({ text }) => text)).toEqual(["I am"]);
  await expect(bede.post("Who is rowing")).toBeHidden();
});

test("so does one in a thread whose first post this device has never had", async ({ world }) => {
  const [[ada], bede] = await Promise.all([world.community("Ada"), world.newcomer()]);
  await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
  const thread = await ada.bot.say("Who is rowing on Saturday?", "log");
  await ada.channel("log").click();
  await expect(ada.post("Who is rowing")).toContainText("Saved on");
  await bede.bot.call("start", { name: "Bede" });
  await bede.bot.call("join", { link: await invite(ada.bot) });
  await expect.poll(() => bede.bot.community).toMatchObject({ membership: "member", hold: null });
  const channel = ada.bot.channel("log");
  await bede.bot.call("send", { channel, text: "I am", mentions: [], thread, mentionRoot: true });
  await expect.poll(() => ada.bot.mentions.map(({ text }) => text)).toEqual(["I am"]);
});

test("pins and links lead to their message, and a removed member's replies and forged links to nothing", async ({
  world,
}) => {
  const [ada, xan] = await world.community("Ada", "Xan");
  const channel = ada.bot.channel("general");
  const thread = await ada.bot.say("The rules");
  await ada.bot.call("send", { channel, text: "Rule one: be kind", mentions: [], thread });
  await xan.bot.call("send", { channel, text: "Buy my coin", mentions: [], thread });
  await xan.bot.call("send", { channel, text: "Under no root", mentions: [], thread: "0".repeat(40) });
  await expect(xan.bot.call("pin", { channel, post: thread, at: Date.now(), on: true })).rejects.toThrow(
    "does not allow",
  );
  await ada.page.getByRole("link", { name: /2 replies/ }).click();
  await choose(ada, "Rule one", "Pin");
  await expect(ada.post("Rule one")).toContainText("Pinned");
  await choose(ada, "Rule one", "Copy link");
  const link = await ada.page.evaluate(() => navigator.clipboard.readText());
  await ada.button("Back to #general").click();
  await ada.say(`See ${link} and ${link.replace(channel, "0".repeat(32))} and ${link.slice(0, -40)}${"0".repeat(40)}`);

  await xan.button("Pins and threads").click();
  const pins = xan.page.getByRole("complementary", { name: "Pins and threads" });
  await expect(pins).toContainText("Rule one");
  await expect(xan.post("See")).toContainText("A link to a message that you cannot read");
  await xan.inspect("pins");
  await xan.button("Message in #general").last().click();
  await expect(xan.text("That message is hidden, or could not be fetched.")).toBeVisible();
  await xan.button("Message in #general").first().click();
  await expect(xan.post("Rule one")).toHaveAttribute("data-sought");

  await listThreads(ada);
  await expect(ada.text("Under no root")).toBeVisible();
  await ada.bot.call("ban", { members: [xan.key], purge: true, reason: "" });
  await expect(ada.page.getByRole("link", { name: /1 reply/ })).toBeVisible();
  await expect(ada.text("Under no root")).toBeHidden();
});
