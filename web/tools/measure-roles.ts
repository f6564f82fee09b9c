// Uses member roles inside scenarios/visit.toml, and prints how long things take. `make bench-web` runs it.

import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";
import { test } from "@playwright/test";
import { MOOT } from "../tests/processes.ts";
import { expect, World } from "../tests/world.ts";
import { timed, visit } from "./timing.ts";

const soon = (check: () => unknown) => expect.poll(check, { intervals: [20] }).toBeTruthy();

test("member roles in a community of 40,000", async ({ browser }) => {
  test.setTimeout(900_000);
  const { lab, invite, address, owner_key } = await visit("../scenarios/visit.toml");
  const world = new World(browser);
  try {
    const [owner, guest] = [await world.newcomer(), await world.newcomer()];
    await owner.bot.call("start", { name: "Owner", key: owner_key });
    await owner.bot.call("join", { link: address });
    await guest.bot.call("start", { name: "Visitor" });
    await guest.bot.call("join", { link: invite });
    for (const member of [owner, guest]) await member.menu("Roles");
    const moot = (...args: string[]) =>
      timed(`moot ${args.join(" ").slice(0, 40)}`, () =>
        promisify(execFile)(MOOT, ["--home", join(world.folder, "home-0"), ...args], { maxBuffer: 1e8 }),
      );
    const saved = async (text: string) => {
      const [id, channel] = [await owner.bot.say(text, "deck"), owner.bot.channel("deck")];
      const page = () => owner.bot.call("posts", { channel, anchor: "newest", limit: 1, fetch: false });
      await soon(async () => (await page()).posts[0]?.id === id);
    };

    const members = (await owner.bot.call("select", {})).map(({ key }) => key).filter((key) => key !== guest.key);
    const make = async (name: string) =>
      (await owner.bot.call("saveMemberRole", { change: { name, open: true } })).role ?? "";
    const role = await make("Crew");
    await timed("making 249 more roles", () => Promise.all(Array.from({ length: 249 }, (_, n) => make(`Guild ${n}`))));
    await expect(make("One too many")).rejects.toThrow("at most 250");
    await timed("making a role's channel", () =>
      owner.bot.call("createChannel", { private: true, role, change: { name: "deck" } }),
    );
    await timed(`giving the role to ${members.length} in one call`, async () => {
      const present = (await owner.bot.call("select", {})).filter(({ present, key }) => present && key !== guest.key);
      await owner.bot.call("giveRole", { role, members: present.map(({ key }) => key) });
      await soon(() => (guest.bot.layout?.memberRoles[0]?.holders ?? 0) > 0.99 * present.length);
    });
    await timed("the next message there", () => saved("Welcome aboard"));
    await timed("picking it in the app, until its channel is named", async () => {
      await guest.button("Pick").first().click();
      await expect(guest.text("Opens #deck")).toBeVisible();
    });
    await timed("listing its holders in the app", async () => {
      await guest
        .button(/ holders$/)
        .first()
        .click();
      await expect(guest.dialog.getByRole("button", { name: /^member-/ }).first()).toBeVisible();
    });
    const holders = (await owner.bot.call("members", { role, offset: 1000, limit: 200 })).people.map(({ key }) => key);
    for (const losers of [holders.slice(0, 1), holders.slice(1, 2), holders.slice(100)])
      await timed(`taking it from ${losers.length}, until a message is saved under the new key`, async () => {
        await owner.bot.call("takeRole", { role, members: losers });
        await saved("Carry on");
      });
    for (const text of ["@everyone", "@Crew"]) {
      await timed(`${text}, until a member who follows nothing is notified`, async () => {
        await owner.bot.say(text, "channel-900");
        await soon(() => guest.bot.mentions.some((post) => post.text === text));
      });
      await owner.bot.call("saveMemberRole", { role, change: { mentionable: true } });
      await soon(() => guest.bot.layout?.memberRoles[0]?.mentionable);
    }
    await moot("status");
    await moot("roles");
    await moot("members", "--role", "Crew");
    await moot("role", "give", "Guild 7", guest.key);
    await moot("role", "take", "Crew", guest.key);
  } finally {
    lab.kill();
    await world.end();
  }
});
