// A newcomer's first search in the static site, among 200,000 messages in 40 channels. `make bench-search` runs it.

import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { chromium, test } from "@playwright/test";
import { serveSite } from "../tests/backends.ts";
import { Tab } from "../tests/site/site.ts";
import { timed, visit } from "./timing.ts";

const SCENARIO = {
  members: 5000,
  channels: 40,
  bans: 1000,
  messages: 200_000,
  duration_s: 3000,
  online_fraction: "[[0, 0.002]]",
  channel_zipf: 1.0,
  rate: "[[0, 0.1]]",
  joins_per_min: 0,
  leaves_per_min: 0,
  reconnects_per_min: 0,
};

test("the first search", async () => {
  const folder = mkdtempSync(join(tmpdir(), "folkmoot-search-"));
  let scenario = readFileSync("../scenarios/visit.toml", "utf8");
  for (const [key, value] of Object.entries(SCENARIO))
    scenario = scenario.replace(new RegExp(`^${key} = .*`, "m"), `${key} = ${value}`);
  writeFileSync(join(folder, "visit.toml"), scenario);
  const [{ lab, invite }, host] = await Promise.all([visit(join(folder, "visit.toml")), serveSite()]);
  const profile = await chromium.launchPersistentContext(join(folder, "profile"));
  try {
    const tab = new Tab(await profile.newPage());
    await tab.page.goto(`${host.resolvedUrls?.local[0]}#${invite}`);
    await tab.join("Visitor");
    await tab.button("Search").click();
    tab.page.setDefaultTimeout(0);
    const [box, hits] = [tab.page.getByRole("searchbox"), tab.page.locator(".result")];
    // The lab's texts are random. About one in a hundred has a word that begins with two given letters.
    await timed("until the recent messages are searched", async () => {
      await timed("until the first hit", () => box.fill("ab").then(() => hits.first().waitFor()));
      await tab.button("Search further").waitFor();
    });
    console.log(`hits by then: ${await hits.count()}`);
    await timed("until all are searched", async () => {
      await tab.button("Search further").click();
      await tab.button("Stop").waitFor();
      await tab.button("Stop").waitFor({ state: "hidden" });
    });
    await timed("another word", () =>
      box.fill("cde").then(() => hits.locator("mark", { hasText: "cde" }).first().waitFor()),
    );
  } finally {
    lab.kill();
    await Promise.all([profile.close(), host.close()]);
    rmSync(folder, { recursive: true });
  }
});
