// Staff's clicks do what they say, to those whom they were aimed at, and to nobody else.

import type { Locator } from "@playwright/test";
import { Bot } from "./processes.ts";
import { expect, invite, type Member, promote, test, type World } from "./world.ts";

async function apply(world: World, name: string, link: string): Promise<Bot> {
  const bot = await Bot.connect(await world.app());
  await bot.call("start", { name });
  await bot.call("join", { link });
  return bot;
}

const row = (member: Member, text: string | RegExp) => member.page.getByRole("listitem").filter({ hasText: text });

/** Rests the pointer on a control, and gives the place. */
async function aimAt(control: Locator) {
  await control.hover();
  return control.evaluate((element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return { x: x + width / 2, y: y + height / 2 };
  });
}

test("a click answers only the applicant at whom it was aimed, and no answer passes a limit", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const { link } = await ada.bot.call("createInvite", { maxUses: 2, needsApproval: true, withholdsHistory: false });
  await Promise.all(["Bede", "Cole", "Dara", "Eli"].map((name) => apply(world, name, link ?? "")));
  await ada.menu("Invites");
  await expect(ada.button("Approve")).toHaveCount(4);
  const queue = async () => (await ada.bot.call("applicants", {})).map(({ person }) => person);
  const [, second, third, fourth] = await queue();

  await test.step("the second half of a double click finds another row there", async () => {
    await aimAt(ada.button("Approve").first());
    for (const clickCount of [1, 2]) {
      await ada.page.mouse.down({ clickCount });
      await ada.page.mouse.up({ clickCount });
      await expect(ada.button("Approve")).toHaveCount(3);
      await aimAt(ada.button("Approve").first());
    }
    // Staff work is done in order, so a second approval would be over by the end of this.
    await ada.bot.call("configure", { change: { description: "By the sea" } });
    expect(await queue()).toEqual([second, third, fourth]);
  });

  await test.step("someone else's answer moves a row under the pointer", async () => {
    const place = await aimAt(ada.button("Approve").first());
    // What a click would hit in the first frame that shows the next row there.
    const watch = await ada.page.evaluateHandle(({ x, y }) => {
      const aimedAt = document.elementFromPoint(x, y);
      const hit = (async () => {
        while (aimedAt?.isConnected) await new Promise(requestAnimationFrame);
        return document.elementFromPoint(x, y)?.closest("button")?.textContent ?? "nothing";
      })();
      return { hit };
    }, place);
    await ada.bot.call("decline", { members: [second?.key ?? ""] });
    expect(await watch.evaluate(({ hit }) => hit)).toBe("nothing");
  });

  await test.step("two wait, and the invite has one use left", async () => {
    const members = (await queue()).map(({ key }) => key);
    await expect(ada.bot.call("approve", { members })).rejects.toThrow("has room for 1 more");
    await ada.inspect("applicants");
    await ada.button("Drop approval").click();
    await expect(ada.dialog).toContainText(fourth?.name ?? "");
    await ada.inspect("reopen-invite");
    await ada.button("Cancel").click();
    await ada.button("Approve all 2").click();
    await expect(ada.dialog).toContainText(new RegExp(`let in${third?.name}.*used up${fourth?.name}`));
    await ada.inspect("approve-all");
    await ada.submit("Approve");
    await expect(row(ada, "2 of 2 uses")).toContainText("Used up");
  });
});

test("a badge gives no rights, and a role is replaced or deleted only after a word on who loses it", async ({
  world,
}) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.bot.call("saveRole", { change: { name: "Contributor", rank: 1 } });
  await ada.bot.call("configure", { change: { lockedDown: true } });
  await promote(ada, bede);
  await expect(bede.box).toBeVisible();

  await ada.profile("Bede");
  await ada.button("Change role").click();
  await ada.choose("Moderator", /Contributor/);
  await expect(ada.dialog).toContainText("no longer be Moderator");
  await ada.inspect("replace-role");
  await ada.submit("Replace role");
  await expect(bede.text("Only staff can post during a lockdown.")).toBeVisible();
  await expect(bede.bot.say("Still me")).rejects.toThrow("locked down");

  await ada.menu("Roles");
  await ada.button("Edit Contributor").click();
  await ada.button("Delete role").click();
  await expect(ada.dialog).toContainText(/will lose it.*Bede/);
  await ada.inspect("delete-role");
  await ada.submit("Delete");
  expect((await ada.bot.call("member", { member: bede.key })).rank).toBe(0);

  await promote(ada, bede);
  await ada.client.kill();
  await bede.bot.call("leave", {});
  await expect(bede.text("the app of someone senior to you")).toBeVisible();
});

test("the raid tools list a raider who has left, and remember who was unticked", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const link = await invite(ada.bot);
  const post = async (name: string) => {
    const bot = await apply(world, name, link);
    await expect.poll(() => bot.community?.hold === null && bot.channel("general")).toBeTruthy();
    await bot.say(`From ${name}`);
    return bot;
  };
  const [leaver] = await Promise.all(["coins-1", "coins-2", "coins-3", "coins-4", "Bede"].map(post));
  await expect(ada.post(/From/)).toHaveCount(5);
  await leaver?.call("leave", {});
  await expect.poll(() => leaver?.community?.membership).toBe("left");

  await ada.menu("Raid tools");
  await expect(row(ada, "coins-1")).toContainText("No longer a member");
  await row(ada, "Bede").getByText("Bede").click();
  await ada.text("Back to channels").click();
  await expect(ada.box).toBeVisible();
  await ada.page.goBack();
  await expect(ada.page.getByRole("checkbox", { name: "Bede" })).not.toBeChecked();
  await ada.inspect("raid-leaver");
  await ada.button("Ban 4 accounts").click();
  await ada.text("Hide everything they posted").click();
  await ada.text("Revoke the invite they came by").click();
  await expect(ada.dialog).toContainText("the invites made so far will need a moderator’s approval");
  await ada.inspect("ban-holds-invites");
  await ada.submit("Ban");

  await test.step("a banned account's posts are hidden afterwards", async () => {
    await ada.text("Back to channels").click();
    await ada.post("From coins-1").getByRole("button", { name: "coins-1" }).click();
    await expect(ada.button("Hide their posts")).toBeVisible();
    await ada.inspect("banned-profile");
    await ada.button("Hide their posts").click();
    await ada.submit("Hide");
    await expect(ada.post(/From/)).toHaveCount(4);
    await expect(ada.post("From coins-1")).toBeHidden();
  });

  await test.step("the ban's entry names them all, and is undone alone", async () => {
    await ada.menu("Audit log");
    const entry = row(ada, /banned .* and 1 more/);
    await entry.getByRole("button", { name: "Show all" }).click();
    await expect(entry.getByRole("listitem")).toHaveText([/coins/, /coins/, /coins/, /coins/]);
    await ada.inspect("audit-expanded");
    await entry.getByRole("button", { name: "Undo this action" }).click();
    await expect(ada.dialog).toContainText(/coins-2.*still needs: an invite.*Still banned.*coins-1/);
    await ada.inspect("undo-entry");
    await ada.submit("Undo");
    await expect(ada.text("Undid that action in part.")).toBeVisible();
    const { people } = await ada.bot.call("banned", { offset: 0, limit: 10 });
    expect(people.map(({ name }) => name)).toEqual(["coins-1"]);
  });
});
