// Images and files in the app. site/files.spec.ts has what is peculiar to the static site.

import { randomBytes } from "node:crypto";
import { truncateSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expectPixels, filesOf, forged, given, hand, PAGE, PLACE, photo, pick, saved, tray } from "./files.ts";
import { expect, NATIVE, test } from "./world.ts";

test("files are picked, pasted and dropped, and others see and save them", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const archive = given("tide tables 2027.zip", randomBytes(5_000_000), "application/zip");
  await pick(ada, [await photo(ada.page), archive]);
  await hand(ada, "paste", given("pasted.txt", "low water"));
  await hand(ada, "dragover", given("dropped.txt", ""));
  await expect(ada.text("Drop to attach in #general")).toBeVisible();
  await ada.inspect("files-dropping");
  await hand(ada, "drop", given("dropped.txt", ""));
  await expect(tray(ada).locator("[data-state=ready]")).toHaveCount(4);
  await ada.inspect("files-attached");
  await ada.button("Remove pasted.txt").click();
  await ada.say("From this morning");
  await expect(ada.post("From this morning")).toContainText("Saved on");
  await expect(tray(ada)).toBeHidden();

  const post = bede.post("From this morning");
  await expectPixels(post.locator("img"), [480, 640]);
  await expect(post).not.toContainText("pasted.txt");
  await bede.inspect("files-post");
  const [name, contents] = await saved(bede.button(`Download ${archive.name}`));
  expect([name, contents.equals(archive.buffer)]).toEqual([archive.name, true]);
  await bede.button("Open harbour.jpg").click();
  await expectPixels(bede.dialog.locator("img"), [1500, 2000]);
  await bede.inspect("files-viewer");
  expect((await saved(bede.button(/^Download [\d.]+ [KM]B$/)))[1].includes(PLACE)).toBe(false);
  await bede.page.setViewportSize({ width: 390, height: 780 });
  await bede.inspect("files-viewer-phone");
  await bede.page.keyboard.press("Escape");

  await hand(bede, "paste", await photo(bede.page));
  await expect(tray(bede).locator("img")).toBeVisible();
  await bede.inspect("files-post-phone");
  await bede.button("Send").click();
  await expect(ada.button("Open harbour.jpg")).toHaveCount(2);
});

test("offline-file-is-never-sent, closed-tab-loses-post and text-overtakes-an-upload", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  const [down, minutes] = [world.relays.slice(2), given("minutes.bin", randomBytes(2_500_000))];
  await Promise.all(down.map((relay) => relay.kill()));
  await pick(ada, [given("regretted.txt", "nothing was decided")]);
  await expect(tray(ada)).toContainText("The file needs 3 of the servers, and 2 took it");
  await expect(ada.page.locator("input[type=file]"), "unsent-file-bare").toHaveValue("");
  await ada.inspect("files-failed");
  await ada.page.setViewportSize({ width: 390, height: 780 });
  await ada.inspect("files-failed-phone");
  await ada.say("Regretted");
  await ada.post("Regretted").getByRole("button", { name: "Cancel" }).click();
  await expect(ada.post("Regretted")).toBeHidden();
  await pick(ada, [minutes, await photo(ada.page)]);
  await ada.say("The minutes");
  await ada.say("Afterwards");
  await expect(ada.post(/minutes|Afterwards/)).toHaveText([/The minutes.*Queued/, /Afterwards.*Queued/]);

  await ada.client.kill();
  await ada.restart();
  await expect(ada.post("The minutes")).toContainText("Queued");
  await Promise.all(down.map((relay) => relay.start()));
  await expect(bede.post(/./)).toHaveText([/The minutes/, /Afterwards/]);
  await expectPixels(bede.post("The minutes").locator("img"), [480, 640]);
  expect((await saved(bede.button("Download minutes.bin")))[1].equals(minutes.buffer)).toBe(true);
});

test("a thumbnail that no server gave at first comes by itself", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await pick(ada, [await photo(ada.page)]);
  await ada.say("From this morning");
  await expect(ada.post("From this morning")).toContainText("Saved on");
  await Promise.all(world.relays.map((relay) => relay.kill()));
  await ada.page.reload();
  await expect(ada.button("Open harbour.jpg")).toHaveText("No preview");
  await Promise.all(world.relays.map((relay) => relay.start()));
  await expectPixels(ada.post("From this morning").locator("img"), [480, 640]);
});

test("a video that cannot be cleaned waits for its sender's word, and can be taken back", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await pick(ada, [given("film.avi", Buffer.concat([Buffer.from("RIFF\0\0\0\0AVI "), Buffer.alloc(100)]))]);
  await ada.say("The film");
  await expect(ada.text("Not sent, since a file was refused: The film")).toBeVisible();
  await ada.inspect("files-waiting");
  await ada.page.setViewportSize({ width: 390, height: 780 });
  await ada.inspect("files-waiting-phone");
  await ada.button("Take the message back").click();
  await expect(ada.box).toHaveValue("The film");
  await ada.box.press("Enter");
  await ada.say("Afterwards");
  await expect(ada.post("Afterwards"), "refused-file-holds-texts").toContainText("Saved on");
  await ada.button("Send with its metadata").click();
  await expect(ada.post(/./)).toHaveText([/Afterwards/, /film.avi.*Saved on/]);
});

test("closed-tab-loses-post, while its file is being read", NATIVE, async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.page.route("**/*", (route) => route.request().method() === "GET" && route.continue());
  await pick(ada, [given("minutes.txt", "nothing was decided")]);
  await ada.say("The minutes");
  await expect(ada.text("Keep this tab open until the files are read: The minutes")).toBeVisible();
  ada.page.on("dialog", (dialog) => dialog.accept());
  await ada.page.reload();
  await expect(ada.box).toHaveValue("The minutes");
  await expect(ada.page.getByText("Attach its files again")).toBeVisible();
  await ada.page.reload();
  await expect(ada.box).toHaveValue("The minutes");
  test.fail();
  await expect(ada.post("The minutes")).toBeVisible({ timeout: 3000 });
});

test("messages that come back to the box keep their order", NATIVE, async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.page.route("**/files/**", () => {});
  for (const text of ["First", "Second", "Third"]) {
    await pick(ada, [given(`${text}.txt`, text)]);
    await ada.say(text);
  }
  await ada.box.fill("Typed since");
  for (const place of [1, 0, 0]) await ada.button("Take the message back").nth(place).click();
  await expect(ada.box).toHaveValue("First\nSecond\nThird\nTyped since");
});

test("leave-in-the-tab-drops-sent-posts", NATIVE, async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  await bede.page.route("**/files/**", (route) => released.then(() => route.continue()));
  await pick(bede, [given("minutes.txt", "nothing was decided")]);
  await bede.say("Goodbye");
  await bede.menu("Leave community");
  await bede.page.getByRole("button", { name: "Leave", exact: true }).click();
  await expect(bede.page.getByText("still waiting for its files")).toBeVisible();
  release();
  await expect(ada.post("Goodbye")).toBeVisible();
  await bede.submit("Leave");
});

test("a forged, oversized or removed member's file does no harm", NATIVE, async ({ world }) => {
  const [ada, xan] = await world.community("Ada", "Xan");
  const [community, channel] = [ada.bot.community?.id ?? "", ada.bot.channel("general")];
  const [adas, xans] = [filesOf(ada.app, community), filesOf(xan.app, community)];
  const page = await xans.upload(PAGE);
  const files = [forged(page, "../..\u202egnp.<b>html"), page.record];
  const post = await xan.bot.call("send", { channel, text: "Look", mentions: [], files });

  const claimed = ada.button("Open _..gnp._b_html");
  await expect(claimed).toHaveText("No preview");
  expect((await claimed.boundingBox())?.width).toBeLessThanOrEqual(400);
  await claimed.click();
  await expect(ada.dialog).toContainText("That is not a picture that can be shown.");
  await ada.inspect("files-forged");
  await ada.page.keyboard.press("Escape");
  await expect(ada.post("Look").locator("img")).toHaveCount(0);
  const { headers } = await adas.download({ post, index: 1, part: "file" });
  expect(headers.get("content-type")).toBe("application/octet-stream");
  expect((await adas.ask({ post, index: 1, part: "file" }, undefined, xan.app.token)).status).toBe(401);

  const huge = join(world.folder, "huge.bin");
  writeFileSync(huge, "");
  truncateSync(huge, (100 << 20) + 1);
  await pick(xan, huge);
  await expect(xan.text("is too large. A file may have at most 100 MB.")).toBeVisible();
  const eleven = { channel, text: "", mentions: [], files: Array(11).fill(page.record) };
  await expect(xan.bot.call("send", eleven)).rejects.toThrow("over its limit of 10");

  await ada.bot.call("ban", { members: [xan.key], purge: true, reason: "" });
  await expect(ada.post("Look")).toBeHidden();
  expect(await (await adas.download({ post, index: 1, part: "file" })).text()).toContain("no such file");
  await expect(xan.box).toBeHidden();
  expect(await (await xans.ask({ name: "again" }, PAGE.buffer)).text()).toContain("only members");
});

test("the owner lists other servers, and the files go with them", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await pick(ada, [given("minutes.txt", "nothing was decided")]);
  await ada.button("Send").click();
  await expect(ada.post("minutes.txt")).toContainText("Saved on");
  const server = world.relays[0]?.url.replace("ws", "http") ?? "";
  await ada.menu("Trust");
  await ada.button("Change servers").click();
  await ada.page.getByLabel("Blossom servers").fill(server);
  await ada.inspect("files-servers-dialog");
  await ada.submit("Copy files and save");
  await ada.text(server).scrollIntoViewIfNeeded();
  await ada.inspect("files-servers");
  await Promise.all(world.relays.slice(1).map((relay) => relay.kill()));
  await ada.text("Back to channels").click();
  expect(String((await saved(ada.button("Download minutes.txt")))[1])).toBe("nothing was decided");
});

test("an edit can remove a file's caption, but not empty a message", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await pick(ada, [given("tides.txt", "low water")]);
  await expect(tray(ada).locator("[data-state=ready]")).toHaveCount(1);
  const emptyLast = async (text: string) => {
    await ada.say(text);
    await expect(ada.post(text)).toContainText("Saved on");
    await ada.box.press("ArrowUp");
    await expect(ada.box).toHaveValue(text);
    await ada.say("");
  };
  await emptyLast("A caption");
  await expect(ada.post("tides.txt")).not.toContainText("A caption");
  await emptyLast("Plain");
  await expect(ada.text("The message is empty")).toBeVisible();
  await expect(ada.text("Editing your message")).toBeVisible();
});
