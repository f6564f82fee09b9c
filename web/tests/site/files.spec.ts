// Images and files where the whole client is in the browser, under the site's content security policy.

import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expectPixels, filesOf, forged, given, hand, PAGE, PLACE, photo, pick, saved, tray } from "../files.ts";
import { expect, terminal, test } from "./site.ts";

test("pictures go both ways between a browser and a terminal, and a forged one is not shown", async ({
  world,
  site,
}) => {
  const [ada, link] = await site.community();
  const [bede, moot] = [await site.visitor(link), terminal(ada.app.home)];
  await bede.join("Bede");
  const [picture, path] = [await photo(bede.page), join(world.folder, "harbour.jpg")];
  await hand(bede, "drop", picture);
  await hand(bede, "paste", given("large.bin", Buffer.alloc(300_000, 7)));
  await bede.say("From a browser");
  await expectPixels(bede.post("From a browser").locator("img"), [480, 640]);
  await ada.hears("browser");
  const [post] = await ada.bot.call("search", { text: "browser", limit: 1 });
  expect(post?.files[0]?.picture).toEqual({ width: 1500, height: 2000 });
  await moot("download", post?.id ?? "", "--number", "1", "--to", path);
  expect([readFileSync(path).includes(PLACE), readFileSync(path).length > 10_000]).toEqual([false, true]);

  writeFileSync(path, picture.buffer);
  await moot("send", "general", "From a terminal", "--file", path);
  await expectPixels(bede.post("From a terminal").locator("img"), [480, 640]);
  await bede.post("From a terminal").locator("img").click();
  await expectPixels(bede.dialog.locator("img"), [1500, 2000]);
  await bede.page.keyboard.press("Escape");

  const files = [forged(await filesOf(ada.app, ada.bot.community?.id ?? "").upload(PAGE), "cat.png")];
  await ada.bot.call("send", { channel: ada.bot.channel("general"), text: "", mentions: [], files });
  await expect(bede.button("Open cat.png")).toHaveText("No preview");
});

test("a large file crosses from a second tab, after a refusal, and leaves nothing in storage", async ({
  world,
  site,
  browserName,
}) => {
  test.skip(browserName === "firefox", "Playwright cannot pick or save a file there");
  const [, link] = await site.community();
  const [first, cole] = [await site.visitor(link), await site.visitor(link)];
  await Promise.all([first.join("Bede"), cole.join("Cole")]);
  const bede = await site.tab(first.page.context());
  await expect(bede.box).toBeVisible();
  const [contents, path, down] = [randomBytes(30_000_000), join(world.folder, "film.bin"), world.relays.slice(2)];
  writeFileSync(path, contents);

  await Promise.all(down.map((relay) => relay.kill()));
  await pick(bede, path);
  await expect(tray(bede)).toContainText("The file needs 3 of the servers");
  await Promise.all(down.map((relay) => relay.start()));
  await bede.button("Retry").click();
  await bede.button("Send").click();
  expect((await saved(cole.button("Download film.bin")))[1].equals(contents)).toBe(true);
  const scratch = async () => {
    const folder = await (await navigator.storage.getDirectory()).getDirectoryHandle("scratch");
    return (await folder.keys().next()).value;
  };
  await expect.poll(() => bede.page.evaluate(scratch)).toBeUndefined();
});
