// A moderator's app when something else has gone wrong too: it is offline, its files are damaged, or it has two communities.

import { truncateSync } from "node:fs";
import { join } from "node:path";
import { App } from "./processes.ts";
import { expect, type Member, NATIVE, promote, test, type World } from "./world.ts";

async function goOffline(world: World, member: Member) {
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await expect(member.text("You’re offline.")).toBeVisible();
}

/** Gives the ids of the member's first community and of the new one. */
async function foundAnother(world: World, member: Member) {
  const first = member.bot.community?.id ?? "";
  const second = await member.bot.call("create", { name: "Other", relays: world.relays.map(({ url }) => url) });
  return { first, second };
}

test("a dialog does not follow the member into another community", async ({ world }) => {
  const [ada] = await world.community("Ada", "Bede");
  const { first, second } = await foundAnother(world, ada);
  for (const id of [second, first]) await ada.page.locator(`.rail a[href="#/${id}"]`).click();
  await ada.profile("Bede");
  await ada.dialog.getByRole("button", { name: "Ban" }).click();
  await expect(ada.text("Ban Bede?")).toBeVisible();
  await ada.page.evaluate(() => history.back());
  await expect(ada.page).toHaveTitle(/Other/);
  await expect(ada.dialog).toBeHidden();
});

for (const how of ["deleted", "removed by staff"]) {
  test(`open search results lose a message that is ${how}`, async ({ world }) => {
    const [ada, bede] = await world.community("Ada", "Bede");
    const post = await bede.bot.say("My number is 555 0100");
    await expect(ada.post("555 0100")).toBeVisible();
    await ada.button("Search").click();
    await ada.page.getByRole("searchbox", { name: "Search messages" }).fill("number");
    await expect(ada.page.locator(".result")).toContainText("555 0100");
    if (how === "deleted") await bede.bot.call("delete", { channel: bede.bot.channel("general"), post });
    else await ada.bot.call("removePost", { post, author: bede.key });
    await expect(ada.text("Nothing found")).toBeVisible();
  });
}

test("raiders are not chosen by a clock that cannot be checked", async ({ world }) => {
  const [ada] = await world.community("Ada", "Bede");
  await ada.menu("Raid tools");
  await expect(ada.button("Ban 1 account")).toBeEnabled();
  await goOffline(world, ada);
  await expect(ada.button("Ban 1 account")).toBeDisabled();
  await expect(ada.text("cannot check this computer’s clock")).toBeVisible();
});

test("an undo is not called done while what there is to undo cannot be known", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await promote(ada, bede);
  await goOffline(world, ada);
  await expect(ada.bot.call("undo", { by: bede.key, since: 0 })).rejects.toThrow("too few relays");
});

for (const size of [0, 5000]) {
  test(
    `a community whose database is cut to ${size} bytes is not left out without a word`,
    NATIVE,
    async ({ world }) => {
      const [ada] = await world.community("Ada");
      const { first } = await foundAnother(world, ada);
      await ada.app.kill();
      const file = join(ada.app.home, "communities", first, "state.db");
      truncateSync(file, size);
      truncateSync(`${file}-wal`, 0);
      await ada.restart();
      await expect(ada.box).toBeVisible();
      await expect(ada.text(`${file} is damaged`)).toBeVisible();
    },
  );
}

test(
  "a community that cannot be removed, since another program has it open, stays in the app",
  NATIVE,
  async ({ world }) => {
    const [ada] = await world.community("Ada");
    const other = new App(ada.app.home);
    await other.start();
    try {
      await expect(ada.bot.call("forget", { target: ada.bot.community?.id ?? "" })).rejects.toThrow("another program");
    } finally {
      await other.kill();
    }
    await ada.bot.say("Still here");
    await expect(ada.post("Still here")).toBeVisible();
  },
);
