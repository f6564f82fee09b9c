// A newcomer's first search in the static site, among MESSAGES=200000 in 40 channels. `make bench-search` runs it.

import { expect, test } from "../tests/site/site.ts";
import { timed } from "./timing.ts";

const MESSAGES = Number(process.env.MESSAGES ?? 200_000);
const CHANNELS = 40;
const RELAYS = 3;
const FILLER = "the tide turns at noon so bring rope oars and a dry coat to the north quay".split(" ");

/** One in 500 has the word that is searched for, and the first has a word of its own. */
function text(number: number): string {
  const words = Array.from({ length: 12 }, () => FILLER[Math.floor(Math.random() * FILLER.length)]);
  return `${words.join(" ")} ${number}${number % 500 === 499 ? " kraken" : ""}${number === 0 ? " primeval" : ""}`;
}

test("the first search", async ({ world, site }) => {
  const [{ bot }, link] = await site.community(world.relays.slice(0, RELAYS).map(({ url }) => url));
  const names = Array.from({ length: CHANNELS }, (_, i) => `room-${i}`);
  for (const name of names) await bot.call("createChannel", { private: false, change: { name } });
  for (let sent = 0; sent < MESSAGES; sent += CHANNELS) {
    await Promise.all(names.map((name, i) => bot.say(text(sent + i), name)));
    while (sent % 2000 === 0 && (await bot.call("queue", {})).length > 1000) await bot.call("typing", {});
  }
  await expect.poll(() => bot.call("queue", {}), { timeout: 0 }).toHaveLength(0);

  const tab = await site.visitor(link);
  await tab.join("Visitor");
  await tab.button("Search").click();
  const [box, hits, further] = [
    tab.page.getByRole("searchbox"),
    tab.page.locator(".result"),
    tab.button("Search further"),
  ];
  const wait = { timeout: 0 };
  await timed("until the recent messages are searched", async () => {
    await timed("until the first hit", () => box.fill("kraken").then(() => hits.first().waitFor(wait)));
    await further.waitFor(wait);
  });
  console.log(`hits by then: ${await hits.count()}`);
  await timed("until all are searched", async () => {
    await timed("until 30 hits", () => further.click().then(() => hits.nth(29).waitFor(wait)));
    await tab.button("Stop").waitFor({ ...wait, state: "hidden" });
  });
  await timed("another word", () => box.fill("primeval").then(() => hits.getByText("primeval").waitFor(wait)));
});
