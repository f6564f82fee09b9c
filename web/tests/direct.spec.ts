// Direct messages.

import { link, passes } from "./devices.ts";
import { expect, type Member, test } from "./world.ts";

const list = ({ page }: Member) => page.getByRole("region", { name: "Direct messages" });
const entry = (member: Member, name: string) => list(member).getByRole("link", { name });
const PHONE = { width: 390, height: 780 };

async function inspectBoth(member: Member, screen: string) {
  const usual = member.page.viewportSize() ?? PHONE;
  await member.inspect(screen);
  await member.page.setViewportSize(PHONE);
  await member.inspect(`${screen}-phone`);
  await member.page.setViewportSize(usual);
}

async function dm(from: Member, to: Member, text: string) {
  const channel = await from.bot.call("converse", { member: to.key });
  return { channel, post: await from.bot.call("send", { channel, text, mentions: [] }) };
}

test("a request becomes a conversation, with unread marks that follow the member to another device", async ({
  world,
}) => {
  const [ada, bede, cyn] = await world.community("Ada", "Bede", "Cyn");
  const log = () => ada.bot.call("audit", { voidOnly: false, offset: 0, limit: 100 });
  const before = await log();
  await bede.button("New direct message").click();
  await expect(bede.dialog.getByRole("button", { name: "Cyn" })).toBeVisible();
  await inspectBoth(bede, "direct-new");
  await bede.dialog.getByRole("button", { name: "Cyn" }).click();
  await expect(bede.text("This is where your conversation with Cyn begins")).toBeVisible();
  await bede.say("Shall we take the <b>small</b> boat?");
  await expect(bede.post("Shall we")).toContainText("Saved on");

  await expect(entry(cyn, "Direct messages")).toContainText("1 requests");
  await entry(cyn, "Direct messages").click();
  await inspectBoth(cyn, "direct-requests");
  await cyn.page.getByRole("main").getByRole("link", { name: "Bede" }).click();
  await expect(cyn.post("Shall we take the <b>small</b> boat?")).toBeVisible();
  await inspectBoth(cyn, "direct-request");
  await bede.channel("general").click();
  await cyn.say("Yes");
  await expect(cyn.button("Accept")).toBeHidden();
  await cyn.say("At dawn");
  await expect(entry(bede, "Cyn")).toContainText("2 unread");
  await expect.poll(() => bede.bot.directs.map(({ text }) => text)).toEqual(["Yes", "At dawn"]);
  await bede.inspect("direct-unread");

  const phone = await link(world, bede);
  await expect(entry(phone, "Cyn")).toContainText("2 unread");
  await entry(phone, "Cyn").click();
  await expect(phone.post("Shall we")).toBeVisible();
  await cyn.actOn("At dawn", "Edit");
  await cyn.say("At noon");
  await expect(phone.post("At noon")).toBeVisible();
  await inspectBoth(phone, "direct");
  await phone.page.setViewportSize(PHONE);
  await phone.button("Communities and channels").click();
  await phone.inspect("direct-drawer-phone");
  await passes(phone, bede, () => expect(entry(bede, "Cyn")).not.toContainText("unread", { timeout: 1000 }));

  expect(await log()).toEqual(before);
  expect(ada.bot.directs).toEqual([]);
});

test("a blocked member and a banned one get no more through, and staff have no powers inside", async ({ world }) => {
  const [ada, bede, xan] = await world.community("Ada", "Bede", "Xan");
  await dm(xan, bede, "Buy my coin");
  await entry(bede, "Direct messages").click();
  await expect.poll(() => bede.bot.directs.length).toBe(1);
  await bede.button("Block").click();
  await inspectBoth(bede, "direct-block");
  await bede.submit("Block");
  await expect(bede.button("Unblock")).toBeVisible();
  await dm(xan, bede, "Last chance");

  await ada.profile("Xan");
  await ada.button("Message").click();
  await expect(ada.text("This is where your conversation with Xan begins")).toBeVisible();
  await ada.say("Please stop");
  const { channel, post } = await dm(xan, ada, "Never");
  await ada.actOn("Never", "More");
  await expect(ada.page.getByRole("menuitem")).toHaveText(["Copy text", "Copy link", "About the author", "Report"]);
  await ada.page.keyboard.press("Escape");
  await expect(ada.bot.call("removePost", { author: xan.key, post })).rejects.toThrow("no powers");
  await expect(bede.bot.call("send", { channel, text: "Me too", mentions: [] })).rejects.toThrow("no such channel");
  await expect(bede.bot.call("converse", { member: "f".repeat(64) })).rejects.toThrow("nobody's key");

  await ada.bot.call("ban", { members: [xan.key], purge: false, reason: "" });
  await expect(ada.text("Xan is no longer a member, so this conversation has ended.")).toBeVisible();
  await expect(ada.post("Never")).toBeVisible();
  await inspectBoth(ada, "direct-ended");
  await expect(dm(ada, xan, "Goodbye")).rejects.toThrow("not a member");
  await expect.poll(() => xan.bot.community?.membership).toBe("banned");
  await expect(dm(xan, ada, "Let me back")).rejects.toThrow("banned");
  expect(bede.bot.directs.map(({ text }) => text)).toEqual(["Buy my coin"]);
});

// About one in ten is stored before its conversation is.
test("every first message is announced", async ({ world }) => {
  const all = await world.community("Ada", "Bede", "Cyn", "Dot", "Edda");
  for (const [index, to] of all.entries()) {
    await Promise.all(all.slice(0, index).map((from) => dm(from, to, "Hello")));
    await expect.poll(() => to.bot.directs.length).toBe(index);
  }
});

test("requests that there was no room for are fetched page by page, and can be read", async ({ world }) => {
  const [ada, bede, cyn] = await world.community("Ada", "Bede", "Cyn");
  // hostile::direct has the crowd that it takes.
  const pages = [bede, cyn].map(({ bot }, i) => ({
    requests: [{ from: bot.community?.me, at: Date.now() }],
    next: i === 0 ? 1000 : null,
    partial: false,
  }));
  const asked = new Map<number, number | null>();
  await ada.intercept({
    toClient(text, pass) {
      const { id, method, before } = JSON.parse(text);
      if (method === "olderRequests") asked.set(id, before);
      pass(text);
    },
    toPage(text, pass) {
      const frame = JSON.parse(text.replace('"moreRequests":false', '"moreRequests":true'));
      pass(JSON.stringify(asked.has(frame.id) && frame.result ? { ...frame, result: pages.shift() } : frame));
    },
  });
  await entry(ada, "Direct messages").click();
  for (const name of ["Bede", "Cyn"]) {
    await ada.button("Show older requests").click();
    await expect(ada.page.getByRole("main").getByText(name)).toBeVisible();
  }
  await expect(ada.text("There are no older ones.")).toBeVisible();
  expect([...asked.values()]).toEqual([null, 1000]);
  await inspectBoth(ada, "direct-older");
  await ada.button("Read").last().click();
  await expect(ada.box).toHaveAccessibleName("Message @Cyn");
});
