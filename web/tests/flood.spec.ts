// What the app says when the client reports a flood of junk. The client's side is tested in the lab.

import type { Person } from "../src/api/types.ts";
import { expect, type Member, test } from "./world.ts";

async function reportFlood(member: Member, floodedBy: Person[]) {
  const flooded = `"floodedBy":${JSON.stringify(floodedBy)}`;
  await member.intercept({ toPage: (text, pass) => pass(text.replace('"floodedBy":null', () => flooded)) });
}

test("a flood is explained to all, and staff are told what to do", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const culprit = bede.bot.community?.me as Person;
  await Promise.all([reportFlood(ada, [culprit]), reportFlood(bede, [])]);
  await expect(ada.text("It is signed by Bede")).toBeVisible();
  await ada.inspect("flood");
  await expect(bede.text("A member is flooding the chat")).toBeVisible();
  await expect(bede.text("raid tools")).toBeHidden();
});

test("a marked post is folded until it is asked for", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await bede.intercept({
    toPage(text, pass) {
      const frame = JSON.parse(text, (_, it) => (it?.text === "Buy now" ? { ...it, mark: "overSlowMode" } : it));
      if (frame.event === "posts" && frame.new[0]?.mark) Object.assign(frame, { new: [], marked: frame.new });
      pass(JSON.stringify(frame));
    },
  });
  await ada.say("Hello");
  await expect(bede.post("Hello")).toBeVisible();
  await ada.say("Buy now");
  await expect(bede.text("Sent faster than slow mode allows")).toBeVisible();
  await expect(bede.text("Buy now")).toBeHidden();
  await bede.post("Sent faster").getByRole("button", { name: "Show", exact: true }).click();
  await expect(bede.post("Buy now")).toBeVisible();
});
