// A report from its filing to the answer of an appeal, on a desktop and on a phone.

import { expect, test } from "./world.ts";

test("a reported post outlasts its deletion, staff ban from the queue, and the banned appeal", async ({ world }) => {
  const [ada, yul, xan] = await world.community("Ada", "Yul", "Xan");
  const text = "<b>Pay up</b> or else";
  const post = await xan.bot.say(text);
  await yul.actOn("or else", "More");
  await yul.page.getByRole("menuitem", { name: "Report" }).click();
  await yul.dialog.getByRole("textbox", { name: "What is wrong with it?" }).fill("A threat");
  await yul.inspect("report");
  await yul.submit("Report");
  await expect(ada.channel("Reports")).toContainText("1");
  await xan.bot.call("delete", { channel: xan.bot.layout?.channels[0]?.id ?? "", post });
  await expect(ada.text("Deleted by its author")).toBeVisible();
  await expect(yul.channel("Reports")).toHaveCount(0);

  await ada.channel("Reports").click();
  const card = ada.page.getByRole("article");
  await expect(card.getByRole("blockquote")).toContainText(text);
  await expect(card).toContainText("A threat");
  await ada.inspect("reports");
  for (const { page } of [ada, xan]) await page.setViewportSize({ width: 375, height: 700 });
  await ada.inspect("reports-phone");
  await ada.button("Notes").click();
  await ada.dialog.getByRole("textbox", { name: "New note" }).fill("Warned before");
  await ada.button("Add note").click();
  await expect(ada.dialog.locator(".statement")).toContainText("Warned before");
  await ada.inspect("notes-phone");
  await ada.dialog.getByRole("button", { name: "Close" }).click();
  await ada.button("Ban").click();
  await ada.dialog.getByRole("textbox", { name: "Reason" }).fill("Threats");
  await ada.submit("Ban");
  await expect(ada.text("No reports are waiting")).toBeVisible();

  await xan.button("See why, or appeal").click();
  await expect(xan.dialog).toContainText("Threats");
  await xan.dialog.getByRole("textbox", { name: "Your appeal" }).fill("It was a joke");
  await xan.inspect("appeal-phone");
  await xan.button("Send appeal").click();
  await ada.text("Appeals (1)").click();
  await expect(card).toContainText("It was a joke");
  await ada.button("Turn down").click();
  await ada.dialog.getByRole("textbox", { name: "Remark" }).fill("Nobody laughed");
  await ada.submit("Turn down");
  await expect(xan.dialog).toContainText("Nobody laughed");
  await expect(xan.button("Send appeal")).toHaveCount(0);
  await ada.page.getByText("Closed", { exact: true }).click();
  await expect(card.filter({ hasText: "Resolved by Ada" })).toContainText(text);
});
