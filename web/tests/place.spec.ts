// What the member does in one place must not act on another: not on her place in a channel, nor on a row that has moved.

import { expect, test } from "./world.ts";

test("a reply from the middle of a backlog leaves the rest unread", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.bot.call("createChannel", { change: { name: "log" }, private: false });
  await expect.poll(() => ada.bot.channel("log")).not.toBe("");
  for (let n = 1; n <= 80; n++) await ada.bot.say(n === 30 ? "Over to you, @Bede" : `Entry ${n}.`, "log");
  await ada.bot.say("That is all");
  await expect(bede.post("That is all")).toBeVisible();
  await bede.channel("log").click();

  for (const [jump, reply] of [
    ["1 unseen mention", "On it"],
    ["First unread", "So it began"],
  ] as const) {
    await bede.button(jump).click();
    await expect(bede.button("Jump to newest")).toBeVisible();
    await bede.say(reply);
    await expect(bede.post(reply)).toBeInViewport();
    await expect(bede.post(reply)).toContainText("Saved on");
    // A key has the page mark whatever it is going to.
    await bede.page.keyboard.press("Shift");
    await expect(bede.button("First unread")).toBeVisible();
  }
  await bede.page.reload();
  await bede.button("First unread").click();
  await expect(bede.page.locator(".divider.news + article")).toContainText(/Entry [12]?\d\./);
});

test("the timeline keeps following while a second line is typed", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  for (let n = 1; n <= 40; n++) await ada.bot.say(`Entry ${n}.`);
  await expect(bede.post("Entry 40.")).toBeInViewport();
  await bede.box.pressSequentially("One");
  await bede.box.press("Shift+Enter");
  await bede.box.pressSequentially("Two", { delay: 50 });
  for (let n = 41; n <= 45; n++) await ada.bot.say(`Entry ${n}.`);
  await expect(bede.post("Entry 45.")).toBeInViewport();
});

test("a click that was aimed at one case does not remove the post of the next", async ({ world }) => {
  const [ada, yul, xan] = await world.community("Ada", "Yul", "Xan");
  for (const text of ["Rude", "Fair"]) {
    await xan.bot.say(text);
    await yul.actOn(text, "More");
    await yul.page.getByRole("menuitem", { name: "Report" }).click();
    await yul.submit("Report");
  }
  await ada.channel("Reports").click();
  const cards = ada.page.getByRole("article");
  await expect(cards).toHaveCount(2);
  const aim = cards.first().getByRole("button", { name: "Remove message" });
  await aim.hover();

  // What the pointer is over in the moment after the first card has gone.
  const hit = aim.evaluate((button) => {
    const { x, y, width, height } = button.getBoundingClientRect();
    const { promise, resolve } = Promise.withResolvers<string | undefined>();
    const look = () => document.elementFromPoint(x + width / 2, y + height / 2)?.closest("button")?.textContent;
    new MutationObserver(() => button.isConnected || queueMicrotask(() => resolve(look()))).observe(document.body, {
      childList: true,
      subtree: true,
    });
    return promise;
  });
  const { cases } = await ada.bot.call("reports", { list: "waiting", offset: 0, limit: 1 });
  await ada.bot.call("decide", { cases: cases.map(({ id }) => id), ruling: "dismissed", text: "" });
  expect(await hit).toBeUndefined();
  await expect(cards).toHaveCount(1);
});
