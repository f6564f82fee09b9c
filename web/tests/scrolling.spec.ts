// The window over a channel sheds its oldest rows while the reader follows the newest. Here the reader goes up to those
// rows at the worst moments.

import { entries, expect, type Member, test, type World, write } from "./world.ts";

const ENTRIES = 130;

/** Waits until `reader` shows at least `rows` entries, in order and none missing, with `last` at the end. */
const showsWhole = (reader: Member, rows: number, last: number) =>
  expect
    .poll(async () => {
      const all = await entries(reader);
      return all.length >= rows && all.every((n, i) => n === last + 1 - all.length + i);
    })
    .toBe(true);

/** Holds back those of a page's readings of posts that `holds` picks. */
async function slowReadings(member: Member) {
  const held: (() => void)[] = [];
  const slow = {
    holds: (_: { anchor: unknown; fetch: boolean }) => false,
    held,
    release() {
      slow.holds = () => false;
      for (const pass of held.splice(0)) pass();
    },
  };
  await member.intercept({
    toClient(text, pass) {
      const call = JSON.parse(text);
      if (call.method === "posts" && slow.holds(call)) held.push(() => pass(text));
      else pass(text);
    },
  });
  return slow;
}

/** Ada writes while Bede, the owner, follows, so that his window is full. */
async function following(world: World) {
  const [bede, ada] = await world.community("Bede", "Ada");
  const slow = await slowReadings(bede);
  await bede.bot.call("createChannel", { private: false, change: { name: "log" } });
  await bede.channel("log").click();
  await expect(bede.text("This is where #log begins")).toBeVisible();
  await expect(ada.channel("log")).toBeVisible();
  await write(ada, 0, ENTRIES);
  await showsWhole(bede, 60, ENTRIES - 1);
  return { ada, bede, slow };
}

/** Goes to the top of what is loaded, and returns a check that a row there has not moved since. */
async function goToTop(reader: Member) {
  const log = reader.page.getByRole("log");
  const [row, top] = await log.evaluate((box) => {
    box.scrollTop = 0;
    const row = box.querySelectorAll("article")[2] as HTMLElement;
    return [row.dataset.post, row.getBoundingClientRect().top] as const;
  });
  return async () => {
    const now = await log.locator(`[data-post="${row}"]`).boundingBox();
    expect(Math.abs((now?.y ?? 0) - top)).toBeLessThan(1.5);
  };
}

test("a post that comes between a scroll and its event moves nothing", async ({ world }) => {
  const { ada, bede } = await following(world);
  await bede.page.evaluate(() => addEventListener("scroll", (event) => event.stopPropagation(), true));
  const hasNotMoved = await goToTop(bede);
  await write(ada, ENTRIES, ENTRIES + 1);
  await showsWhole(bede, 100, ENTRIES);
  await hasNotMoved();
});

test("a second reading that began at the bottom moves nothing once the reader has left it", async ({ world }) => {
  const { ada, bede, slow } = await following(world);
  slow.holds = ({ anchor, fetch }) => anchor === "newest" && !fetch;
  await bede.bot.call("rotate", {});
  await expect.poll(() => slow.held.length).toBe(1);
  const hasNotMoved = await goToTop(bede);
  await showsWhole(bede, 100, ENTRIES - 1);
  slow.release();
  await write(ada, ENTRIES, ENTRIES + 1);
  await showsWhole(bede, 100, ENTRIES);
  await hasNotMoved();
});

/** Bede opens the channel again, and Ada writes on before the relays have been asked for its newest page. */
async function readingWhatTheDeviceHad(world: World) {
  const { ada, bede, slow } = await following(world);
  await bede.channel("general").click();
  await expect(bede.text("This is where #general begins")).toBeVisible();
  slow.holds = ({ anchor, fetch }) => anchor === "newest" && fetch;
  await bede.channel("log").click();
  await expect.poll(() => slow.held.length).toBe(1);
  await showsWhole(bede, 50, ENTRIES - 1);
  await write(ada, ENTRIES, ENTRIES + 5);
  await showsWhole(bede, 55, ENTRIES + 4);
  return { ada, bede, slow };
}

test("the relays' late answer moves nothing for a reader of what the device had", async ({ world }) => {
  const { bede, slow } = await readingWhatTheDeviceHad(world);
  const hasNotMoved = await goToTop(bede);
  slow.release();
  await showsWhole(bede, 100, ENTRIES + 4);
  await hasNotMoved();
});

test("a post that is removed while those pages are on their way does not come back with them", async ({ world }) => {
  const { ada, bede, slow } = await readingWhatTheDeviceHad(world);
  await goToTop(bede);
  slow.holds = ({ anchor, fetch }) => anchor !== "newest" && fetch;
  slow.held.pop()?.();
  await expect.poll(() => slow.held.length).toBe(1);
  const [post] = await bede.bot.call("search", { text: "Entry 120.", limit: 1 });
  await bede.bot.call("removePost", { author: ada.key, post: post?.id ?? "" });
  await expect(bede.post("Entry 120.")).toBeHidden();
  slow.release();
  await expect.poll(async () => (await entries(bede)).length).toBeGreaterThan(90);
  await expect(bede.post("Entry 120.")).toBeHidden();
});
