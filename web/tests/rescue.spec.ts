import { expect, test } from "./world.ts";

test("an owner moves the community from its last relay, after accepting the risks", async ({ world }) => {
  const spare = world.relays.splice(5);
  const [ada, ben] = await world.community("Ada", "Ben");
  world.relays.push(...spare);
  await Promise.all(world.relays.slice(1, 5).map((relay) => relay.kill()));
  await expect(ada.text("You’re offline.")).toBeVisible();
  await ben.say("Is anyone there?");

  const relays = spare.map(({ url }) => url);
  await expect(ada.bot.call("rescueRelays", { relays, acceptRisk: false })).rejects.toThrow("banned account");
  await ada.menu("Trust");
  await ada.button("Change relays").click();
  await ada.dialog.getByRole("textbox", { name: "New relays" }).fill(relays.join("\n"));
  await expect(ada.dialog.getByText("a banned account can read there")).toBeVisible();
  await expect(ada.button("Move")).toBeDisabled();
  await ada.dialog.getByText("I accept these risks").click();
  await ada.inspect("rescue");
  await ada.submit("Move");
  await expect(ben.page.getByTitle("3 of 3 relays")).toBeVisible();

  await expect(ada.page.getByText("Nothing can be copied from what is out of reach")).toBeVisible();
  await ada.button("Retire them").scrollIntoViewIfNeeded();
  await ada.inspect("former-relays");
  await ada.button("Retire them").click();
  await ada.dialog.getByText("Retire them even if copying fails").click();
  await ada.inspect("retire");
  await ada.submit("Retire");
  await expect(ada.button("Retire them")).toBeHidden();
  await ada.text("Back to channels").click();
  await expect(ada.post("Is anyone there?")).toBeVisible();
});
