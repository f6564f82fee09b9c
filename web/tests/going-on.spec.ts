// What the owner is asked after the relays have lost their data.

import { rmSync } from "node:fs";
import { expect, NATIVE, test } from "./world.ts";

test("an owner who was away when the relays were wiped says that the community goes on", NATIVE, async ({ world }) => {
  const [olive, ana] = await world.community("Olive", "Ana");
  await olive.app.kill();
  await Promise.all(world.relays.map((relay) => relay.kill()));
  for (const relay of world.relays) {
    rmSync(relay.data, { recursive: true });
    await relay.start();
  }
  await olive.restart();
  await expect(ana.text("Some relays have lost their data.")).toBeVisible();
  await ana.say("Is anyone there?");

  await olive.button("Go on from this device").click();
  await olive.submit("Go on");
  await expect(olive.post("Is anyone there?")).toBeVisible();
  await expect(olive.text("Most relays have lost data.")).toBeHidden();
});
