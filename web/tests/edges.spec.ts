// Small things that people meet in their first week.

import { expect, invite, type Member, promote, test, write } from "./world.ts";

test("staff are told while theirs is the only steward", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.button("No other steward is online").click();
  await expect(ada.dialog).toContainText("moot steward");
  await ada.inspect("stewards");
  await ada.button("Close").click();
  await expect(bede.button("No other steward is online")).toBeHidden();
  await promote(ada, bede);
  await expect(ada.button("No other steward is online")).toBeHidden();
});

test("only the owner chooses the app that invites open", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await promote(ada, bede, "Admin");
  await expect(bede.bot.call("configure", { change: { appUrl: "https://thief.example/" } })).rejects.toThrow();
  await ada.menu("Settings");
  await ada.page.getByLabel("The web app that invites open").fill("https://chat.example.org/#/12ab/34cd ");
  await ada.button("Save changes").click();
  await expect.poll(() => bede.bot.community?.appUrl).toBe("https://chat.example.org/");
  await bede.menu("Invite people");
  await bede.button("Create link").click();
  await expect(bede.page.getByLabel("Invite link", { exact: true })).toHaveValue(
    /^https:\/\/chat.example.org\/#folkmoot:/,
  );
  expect(await invite(ada.bot)).toMatch(/^folkmoot:invite/);
});

test("an unread channel shows through a closed category and a closed drawer, unless it is muted", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.bot.call("createChannel", { private: false, change: { name: "tides", category: "Harbour" } });
  await bede.button(/^Harbour/).click();
  await ada.bot.say("High at noon", "tides");
  await expect(bede.button(/^Harbour/)).toHaveAttribute("data-unread", "true");
  await bede.page.setViewportSize({ width: 390, height: 780 });
  await expect(bede.button("Communities and channels")).toHaveAttribute("data-unread", "true");
  await bede.inspect("phone-unread");
  await bede.bot.call("prefer", { key: `mute/${ada.bot.channel("tides")}`, value: "on" });
  await expect(bede.button("Communities and channels")).toHaveAttribute("data-unread", "false");
});

test("an edit that changes nothing is not sent, and no toolbar outlasts the emoji picker", async ({ world }) => {
  const [ada] = await world.community("Ada");
  for (const text of ["First", "Second", "Third"]) await ada.say(text);
  await expect(ada.post("Third")).toContainText("Saved on");
  await ada.actOn("First", "Edit");
  await ada.box.press("Enter");
  for (const text of ["First", "Second"]) {
    await ada.actOn(text, "React");
    await ada.page.getByRole("option").first().click();
    await expect(ada.post(text)).toContainText("👍");
  }
  await ada.box.click();
  await expect(ada.page.getByRole("toolbar", { name: "Message actions" })).toHaveCount(0);
  await expect(ada.post("First")).not.toContainText("edited");
});

async function linkToTheNewest(ada: Member, bede: Member) {
  await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
  await write(ada, 0, 40);
  await ada.bot.say("Look, @Bede", "log");
  await expect.poll(() => bede.bot.mentions).toHaveLength(1);
  const route = bede.bot.mentions.map(({ channel, at, id }) => `#/${bede.bot.community?.id}/${channel}/${at}/${id}`);
  await bede.page.evaluate((hash) => (location.hash = hash), String(route));
  await expect(bede.post("Look, ")).toBeFocused();
  await write(ada, 40, 70);
  await expect(bede.post("Entry 69.")).toBeInViewport();
}

test("a link to the newest post leaves the timeline following", async ({ world }) => {
  await linkToTheNewest(...(await world.community("Ada", "Bede")));
});

test("so it does if the first page cannot tell that the post is the newest", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await bede.intercept({
    toPage(text, pass) {
      const frame = JSON.parse(text);
      if (frame.result?.posts?.[0]?.text === "Look, @Bede") frame.result.more = true;
      pass(JSON.stringify(frame));
    },
  });
  await linkToTheNewest(ada, bede);
});

test("a quote comes alive when the post that it quotes is loaded", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
  const question = await ada.bot.say("The question", "log");
  await write(ada, 0, 205);
  await ada.bot.call("send", { channel: ada.bot.channel("log"), text: "The answer", replyTo: question, mentions: [] });
  await ada.channel("log").click();
  await expect(ada.post("The answer")).toContainText("Saved on");
  const bede = await world.newcomer();
  await bede.bot.call("start", { name: "Bede" });
  await bede.bot.call("join", { link: await invite(ada.bot) });
  await bede.channel("log").click();
  await expect(bede.post("The answer")).toBeVisible();
  await expect(async () => {
    await bede.page.getByRole("log").getByRole("article").first().scrollIntoViewIfNeeded();
    await expect(bede.post("The question")).toBeAttached({ timeout: 500 });
  }).toPass();
  await expect(bede.post("The answer").locator(".quote")).toContainText("The question");
});

test("a tooltip that is left where a wider window had it does not widen the page", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.box.click();
  await ada.button("Search").hover();
  const overflow = await ada.page.getByRole("tooltip").evaluate(({ style }) => {
    style.left = `${innerWidth + 100}px`;
    return document.documentElement.scrollWidth - innerWidth;
  });
  expect(overflow).toBe(0);
});

test("Escape closes a menu that is still fading in, though that is then cut short", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.say("First");
  await expect(ada.post("First")).toContainText("Saved on");
  const devtools = await ada.page.context().newCDPSession(ada.page);
  await devtools.send("Animation.setPlaybackRate", { playbackRate: 0.001 });
  await ada.actOn("First", "More");
  await expect(ada.page.getByRole("menu")).toBeVisible();
  await ada.page.keyboard.press("Escape");
  await ada.page.emulateMedia({ reducedMotion: "reduce" });
  await expect(ada.page.getByRole("menu")).toBeHidden();
});

test("raid-tools-choose-role-holders", async ({ world }) => {
  const [ada, bede, cyn] = await world.community("Ada", "Bede", "Cyn");
  for (const [member, name, open] of [
    [bede, "Crew", false],
    [cyn, "Fans", true],
  ] as const) {
    await ada.bot.call("saveMemberRole", { change: { name, open } });
    const role = () => ada.bot.layout?.memberRoles.find((role) => role.name === name)?.id ?? "";
    await expect.poll(role).not.toBe("");
    await ada.bot.call("giveRole", { role: role(), members: [member.key] });
  }
  await ada.menu("Raid tools");
  await ada.button("Ban 1 account").click();
  await expect(ada.dialog).toContainText("Cyn");
});

test("thread-loses-the-place", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
  const root = await ada.bot.say("The question", "log");
  await write(ada, 0, 70);
  await ada.channel("log").click();
  await expect(ada.post("Entry 69.")).toContainText("Saved on");
  await ada.page.evaluate(
    (hash) => (location.hash = hash),
    `#/${ada.bot.community?.id}/${ada.bot.channel("log")}/thread/${root}`,
  );
  await expect(ada.post("The question")).toBeVisible();
  await ada.button("Back to #log").click();
  await expect(ada.post("Entry 0.")).toBeInViewport();
});

test("blank-channel-name, click-is-lost-after-an-error and undo-vanishes-after-a-demotion", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.menu("New channel");
  const [name, error] = [ada.dialog.getByRole("textbox", { name: "Name" }), ada.dialog.locator(".help.trouble")];
  await ada.dialog.getByRole("textbox", { name: "Topic" }).fill("Tides");
  await name.fill("  ");
  await ada.button("Create channel").click();
  await expect(error).toBeVisible();
  await name.pressSequentially("tides");
  await expect(error).toBeHidden();
  await ada.submit("Create channel");

  await promote(ada, bede);
  await bede.bot.call("configure", { change: { lockedDown: true } });
  await ada.bot.call("demote", { member: bede.key });
  await expect(ada.page.getByRole("list", { name: "Members" })).not.toContainText("Moderator");
  await ada.profile("Bede");
  await expect(ada.button("Undo their actions")).toBeVisible();
});
