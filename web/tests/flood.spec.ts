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
