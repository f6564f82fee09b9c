import { expect, test } from "./world.ts";

const CHANNELS = 120;
const name = (n: number) => `quay-${String(n).padStart(3, "0")}`;

test("a long list of channels has the right marks wherever it is scrolled, and looks for few others", async ({
  world,
}) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  // A connection that says nothing would have every mark looked for.
  await bede.bot.call("watchUnread", { channels: [], firstOf: [] });
  const all = Array.from({ length: CHANNELS }, (_, n) => n);
  await Promise.all(all.map((n) => ada.bot.call("createChannel", { private: false, change: { name: name(n) } })));
  await expect.poll(() => bede.bot.layout?.channels.length).toBe(CHANNELS + 1);
  const order = bede.bot.layout?.channels.map(({ name }) => name).filter((it) => it !== "general") ?? [];
  const list = bede.page.getByRole("list", { name: "Channels", exact: true });
  const scrollTo = (share: number) =>
    list.evaluate((rows, share) => rows.parentElement?.scrollTo(0, share * rows.clientHeight), share);
  const open = async (channel: string) => {
    await bede.page.keyboard.press("Control+k");
    await bede.page.keyboard.insertText(channel);
    await bede.page.keyboard.press("Enter");
    await expect(bede.box).toHaveAccessibleName(`Message #${channel}`);
  };
  const isKnown = (channel: string) => bede.bot.unread.some((it) => it.channel === bede.bot.channel(channel));
  /** The drawn rows whose mark is wrong. */
  const wrong = (unread: string[]) =>
    list
      .getByRole("link")
      .evaluateAll(
        (rows, unread) =>
          rows
            .map((row) => [row.querySelector("bdi")?.textContent ?? "", row.dataset.unread === "true"] as const)
            .filter(([name, isMarked]) => isMarked !== unread.includes(name)),
        unread,
      );
  await open(order[0] as string);

  await test.step("the next unread channel is found far off screen", async () => {
    const far = order[100] as string;
    await ada.bot.say("Over here", far);
    await expect(bede.page.getByRole("link", { name: "Tidewater Commons, unread" })).toBeVisible();
    await expect(bede.channel(far)).toBeHidden();
    await bede.page.keyboard.press("Alt+Shift+ArrowDown");
    await expect(bede.post("Over here")).toBeVisible();
    await expect.poll(() => isKnown(far)).toBe(false);
    await open(order[0] as string);
  });

  const spoken = order.filter((_, row) => row % 3 !== 0);
  await test.step("rows that are drawn are marked, and the far ones are left until then", async () => {
    await ada.bot.say("News", spoken[0]);
    await expect(bede.channel(spoken[0] as string)).toHaveAttribute("data-unread", "true");
    for (const channel of spoken.slice(1)) await ada.bot.say("News", channel);
    await expect.poll(() => wrong(spoken)).toEqual([]);
    expect(order.slice(60).filter(isKnown)).toEqual([]);
    for (const row of [60, 80]) {
      await scrollTo(row / CHANNELS);
      await expect(bede.channel(order[row + 5] as string)).toBeVisible();
      await expect.poll(() => wrong(spoken)).toEqual([]);
    }
  });

  await test.step("marking all as read reaches channels that were never drawn", async () => {
    await bede.menu("Mark all as read");
    const last = bede.bot.channel(spoken.at(-1) as string);
    const saidAt = (await ada.bot.call("search", { text: "News", channel: last, limit: 1 }))[0]?.at ?? Infinity;
    await expect.poll(() => bede.bot.call("readMark", { channel: last })).toBeGreaterThanOrEqual(saidAt);
    await expect.poll(() => bede.bot.unread).toEqual([]);
  });

  await test.step("a program that says nothing is still told of all", async () => {
    for (const channel of spoken) await bede.bot.say("Answer", channel);
    await expect.poll(() => ada.bot.unread.length).toBe(spoken.length);
  });
});
