import { watchNotifications } from "./notifications.ts";
import { entries, expect, test } from "./world.ts";

test("a long channel pages back without a gap or a jump, while more arrives", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
  const TOTAL = 600;
  for (let n = 0; n < TOTAL; n++) await ada.bot.say(`Entry ${n}${"\nand more".repeat(n % 4)}`, "log");
  await expect
    .poll(async () => (await ada.bot.call("search", { text: `Entry ${TOTAL - 1}`, limit: 1 }))[0]?.progress?.state)
    .toBe("saved");

  await bede.channel("log").click();
  await expect(bede.post(`Entry ${TOTAL - 1}`)).toBeInViewport();
  // The posts of one second arrive in any order, and one that fills a hole has to move its neighbours.
  const isWhole = (all: number[]) => all.length >= 50 && all.every((n, i) => n === TOTAL - all.length + i);
  await expect.poll(async () => isWhole(await entries(bede))).toBe(true);
  const log = bede.page.getByRole("log");
  const seen = new Set<number>();
  for (let extra = TOTAL; !seen.has(0); extra++) {
    // Goes to the top of what is loaded, and notes where a row is before the next page comes.
    const [id, top] = await log.evaluate((box) => {
      box.scrollTop = 0;
      const row = box.querySelectorAll("article")[2] as HTMLElement;
      return [row.dataset.post, row.getBoundingClientRect().top] as const;
    });
    const oldest = Math.min(...(await entries(bede)));
    await ada.bot.say(`Entry ${extra}`, "log");
    await expect
      .poll(
        async () =>
          oldest === 0 ||
          Math.min(...(await entries(bede))) < oldest ||
          (await log.evaluate((box) => box.scrollTop > 0)),
      )
      .toBe(true);
    expect(Math.abs(((await log.locator(`[data-post="${id}"]`).boundingBox())?.y ?? 0) - top)).toBeLessThan(1.5);
    const shown = await entries(bede);
    expect(shown.length).toBeLessThanOrEqual(300);
    for (const n of shown) seen.add(n);
  }
  expect([...seen].filter((n) => n < TOTAL)).toHaveLength(TOTAL);

  await bede.button(/new message/).click();
  await ada.bot.say("The last word", "log");
  await expect(bede.post("The last word")).toBeInViewport();
});

test("mentions and unread marks come from channels that are not open", async ({ world }) => {
  const [ada, sam, otherSam] = await world.community("Ada", "Sam", "Sam");
  for (const name of ["boats", "tides"])
    await ada.bot.call("createChannel", { private: false, change: { name, category: "On the water" } });
  const notified = await watchNotifications(sam, "title");

  await test.step("by keyboard alone, and of two members with one name only the one chosen", async () => {
    const { keyboard } = ada.page;
    await expect(ada.channel("tides")).toBeVisible();
    await keyboard.press("Control+k");
    await keyboard.type("bts");
    await expect(ada.page.getByRole("menuitem", { name: "boats" })).toHaveAttribute("data-focused");
    await ada.inspect("switcher");
    await keyboard.press("Enter");
    await expect(ada.page.getByRole("textbox", { name: "Message #boats" })).toBeFocused();
    await keyboard.type("Ahoy @sa");
    const options = ada.page.getByRole("option");
    await expect(options).toHaveText([sam.key, otherSam.key].sort().map((key) => new RegExp(`Sam ${key.slice(0, 6)}`)));
    await ada.inspect("mention");
    if (sam.key > otherSam.key) await keyboard.press("ArrowDown");
    await keyboard.press("Enter");
    await keyboard.press("Enter");
    await expect(ada.post("Ahoy @Sam")).toContainText("Saved on");

    await keyboard.press("Shift+Tab");
    await keyboard.press("ArrowUp");
    await expect(ada.post("Ahoy @Sam")).toBeFocused();
    await expect(ada.post("Ahoy @Sam").getByRole("toolbar")).toBeVisible();
    for (const key of ["Tab", "Tab", "ArrowRight", "Enter"]) await keyboard.press(key);
    await expect(ada.text("Replying to")).toBeVisible();
    await keyboard.press("Escape");
    await keyboard.press("Alt+ArrowDown");
    await expect(ada.page.getByRole("textbox", { name: "Message #tides" })).toBeFocused();
    await keyboard.type("High water at six\n");
    await keyboard.press("Control+k");
    await keyboard.insertText("generall");
    await keyboard.press("Backspace");
    await keyboard.press("Enter");
    await expect(ada.page.getByRole("textbox", { name: "Message #general" })).toBeFocused();
  });

  await expect(sam.channel("boats")).toContainText("1 mentions");
  await expect(sam.page).toHaveTitle(/^\(1\)/);
  await expect.poll(notified).toEqual(["Ada in #boats · Tidewater Commons"]);
  await expect(otherSam.channel("tides")).toContainText("unread");
  await expect(otherSam.channel("boats")).toContainText("unread");
  await expect(otherSam.channel("boats")).not.toContainText("mentions");

  await test.step("at phone width", async () => {
    await sam.page.setViewportSize({ width: 375, height: 720 });
    await sam.page.reload();
    await sam.button("Communities and channels").click();
    await sam.inspect("phone-channels");
    await sam.channel("boats").click();
    await expect(sam.post("Ahoy @Sam")).toBeInViewport();
    await expect(sam.page).toHaveTitle(/^#boats/);
    await sam.inspect("phone-chat");
    await sam.button("Communities and channels").click();
    await sam.menu("Trust");
    await expect(sam.text("The current key")).toBeVisible();
    await sam.inspect("phone-trust");
  });
});

test("a newcomer is told who they are waiting for, and why some history is missing", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.say("Before your time");
  await expect(ada.post("Before your time")).toContainText("Saved on 8 of 8");
  const { link } = await ada.bot.call("createInvite", { needsApproval: false, withholdsHistory: true });
  await ada.bot.call("rotate", {});
  await ada.client.kill();

  const bede = await world.newcomer();
  await bede.bot.call("start", { name: "Bede" });
  await bede.bot.call("join", { link: link ?? "" });
  await expect(bede.text("as soon as one is online")).toBeVisible();
  await ada.restart();
  // What Ada says before he is in is rightly withheld from him, so she answers him.
  await bede.say("Hello");
  await expect(ada.post("Hello")).toBeVisible();
  await ada.say("Welcome");
  await expect(bede.post("Welcome")).toBeVisible();
  await expect(bede.text(/before you joined/)).toBeVisible();
  await expect(bede.post("Before your time")).toBeHidden();
  await bede.inspect("withheld");
});
