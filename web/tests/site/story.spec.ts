// The whole story for people who have only a browser, in a community whose owner runs `moot app`.

import { join } from "node:path";
import { expect, PHONE, type Tab, terminal, test } from "./site.ts";

test("browsers and native members join, talk, promote, ban, go offline and return", async ({ world, site }) => {
  const [ada, link] = await site.community();
  await ada.bot.say("Welcome, everyone");
  const bede = await site.visitor(link);
  const dot = terminal(join(world.folder, "dot"));
  let cole: Tab;

  await test.step("from the command line's link to the first message is a name and one button", async () => {
    await bede.join("Bede");
    expect(bede.page.url()).not.toContain("invite");
    await expect(bede.post("Welcome, everyone")).toBeVisible();
    await bede.say("Hello from a browser");
    await ada.hears("Hello from a browser");
  });

  await test.step("the owner promotes, and the moderator's tab lets people in while she is away", async () => {
    const role = ada.bot.layout?.roles.find(({ name }) => name === "Moderator")?.id ?? "";
    const [post] = await ada.bot.call("search", { text: "Hello", limit: 1 });
    await ada.bot.call("grant", { member: post?.author.key ?? "", role });
    await expect(bede.post("Hello from a browser")).toContainText("Moderator");
    await ada.app.kill();

    const made = await bede.invite();
    await bede.page.keyboard.press("Escape");
    cole = await site.visitor(made, PHONE);
    await cole.join("Cole");
    await dot("init", "--name", "Dot");
    await dot("join", made);
    await dot("send", "general", "Hello from a terminal");
    await expect(cole.post("Hello from a terminal")).toBeVisible();
  });

  await test.step("the moderator bans, and the banned member is locked out", async () => {
    await cole.say("Buy my coin");
    await expect(bede.post("Buy my coin")).toBeVisible();
    await bede.profile("Cole");
    await bede.button("Ban").click();
    await bede.submit("Ban");
    await expect(cole.text("You were banned from this community.")).toBeVisible();
    await expect(cole.box).toBeHidden();
    await bede.menu("Raid tools");
    await expect(bede.text("1 banned and locked out")).toBeVisible();
    await bede.text("Back to channels").click();
    await bede.say("Now that it is quiet");
    await expect.poll(() => dot("read", "general")).toContain("Now that it is quiet");
    await cole.page.reload();
    await expect(cole.post("Hello from a terminal")).toBeVisible();
    await expect(cole.text("You were banned from this community.")).toBeVisible();
    await expect(cole.post("Now that it is quiet")).toBeHidden();
  });

  await test.step("a message written offline is queued, survives a reload, and is sent on return", async () => {
    await Promise.all(world.relays.map((relay) => relay.kill()));
    await expect(bede.text("You’re offline.")).toBeVisible();
    await bede.say("Written in a tunnel");
    await expect(bede.post("Written in a tunnel")).toContainText("Queued: offline");
    await bede.page.reload();
    await expect(bede.post("Welcome, everyone")).toBeVisible();
    await expect(bede.post("Written in a tunnel")).toContainText("Queued");
    await Promise.all(world.relays.map((relay) => relay.start()));
    await expect(bede.post("Written in a tunnel")).toContainText("Saved on");
  });

  await test.step("two tabs share one client, and the second goes on when the first closes", async () => {
    const second = await site.tab(bede.page.context());
    await second.say("From the second tab");
    await expect(bede.post("From the second tab")).toContainText("Saved on");
    await bede.page.close();
    await dot("send", "general", "Still there?");
    await expect(second.post("Still there?")).toBeVisible();
    await second.say("Alone now");
    await expect(second.post("Alone now")).toContainText("Saved on");
  });

  await test.step("the owner returns, and has each message once", async () => {
    const read = await terminal(ada.app.home)("read", "general");
    for (const text of ["Now that it is quiet", "Written in a tunnel", "From the second tab", "Alone now"])
      expect(read.split(text), text).toHaveLength(2);
    await expect(cole.post(/quiet|tunnel|Alone/)).toHaveCount(0);
  });
});
