// Filters, as staff set them and as members meet them.

import { expect, test } from "./world.ts";

test("a blocked domain folds what was posted and stops what is typed, and staff remove the rest", async ({ world }) => {
  const [ada, xan] = await world.community("Ada", "Xan");
  await xan.bot.say("Free coins at https://scam.example");
  await expect(ada.post("Free coins")).toBeVisible();

  await ada.menu("Filters");
  await ada.page.getByRole("textbox", { name: "Domains" }).fill("https://SCAM.example/x");
  await ada.button("Save lists").click();
  await expect(ada.page.getByRole("textbox", { name: "Domains" })).toHaveValue("scam.example");
  await ada.page.getByRole("textbox", { name: "Try a message" }).fill("www.scam.example");
  await expect(ada.text("Blocked for the domain scam.example.")).toBeVisible();
  await ada.choose("A steward times out a flooder for", "10 minutes");
  await ada.button("Save limits").click();
  await expect.poll(async () => (await xan.bot.call("filters", {})).floodTimeoutSeconds).toBe(600);
  await ada.inspect("filters");

  await expect(xan.post("Filtered: it has a blocked domain")).toBeVisible();
  await xan.say("Again: scam.example");
  await expect(xan.text(/this community blocks the domain scam\.example/i)).toBeVisible();

  await ada.text("Back to channels").click();
  const folded = ada.post("Filtered: it has a blocked domain");
  await expect(folded).not.toContainText("Free coins");
  await folded.getByRole("button", { name: "Show" }).click();
  await expect(folded).toContainText("Free coins");
  await ada.profile("Xan");
  await ada.button("Remove recent posts").click();
  await ada.dialog.getByRole("button", { name: "Remove", exact: true }).click();
  await expect(xan.post("Filtered")).toHaveCount(0);
});
