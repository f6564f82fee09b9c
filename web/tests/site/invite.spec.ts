// The page that an invite's link opens, and the links that the site makes.

import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { createInterface } from "node:readline";
import type { Locator } from "@playwright/test";
import jsQR from "jsqr";
import { MOOT } from "../processes.ts";
import { invite } from "../world.ts";
import { expect, PHONE, test } from "./site.ts";

/** Reads a QR code from the pixels on the screen. */
async function scan(code: Locator) {
  const { pixels, width, height } = await code.page().evaluate(
    async (png) => {
      const picture = await createImageBitmap(new Blob([new Uint8Array(png)]));
      const { width, height } = picture;
      const canvas = new OffscreenCanvas(width, height).getContext("2d") as OffscreenCanvasRenderingContext2D;
      canvas.drawImage(picture, 0, 0);
      return { pixels: new Uint8Array(canvas.getImageData(0, 0, width, height).data), width, height };
    },
    [...(await code.screenshot())],
  );
  return jsQR(new Uint8ClampedArray(pixels), width, height)?.data;
}

test("a name can be given while the client downloads, and nothing comes from other sites", async ({
  world,
  site,
  browser,
}) => {
  const [, link] = await site.community();
  const profile = await browser.newContext(PHONE);
  const [network, asked] = [new EventEmitter(), new Set<string>()];
  const downloaded = once(network, "done");
  await profile.route("**/worker-*.js", (route) => downloaded.then(() => route.continue()));
  profile.on("request", (request) => asked.add(new URL(request.url()).host));
  const bede = await site.tab(profile, link);
  await bede.page.getByLabel("Your name").fill("Bede");
  await bede.inspect("site-invited-loading");
  await expect(bede.page.getByRole("button")).toHaveText(["Join", "Copy the invite", "I have a device"]);
  await bede.button("Join").click();
  network.emit("done");
  await expect(bede.box).toBeVisible();
  await bede.inspect("site-joined");
  const known = [link, ...world.relays.map(({ url }) => url)].map((url) => new URL(url).host);
  expect(known).toEqual(expect.arrayContaining([...asked]));
});

test("a damaged link makes no account, and escaped and plain links work", async ({ site }) => {
  const [ada, link] = await site.community();
  const bede = await site.visitor(link.slice(0, -9), PHONE);
  await expect(bede.page.getByRole("alert")).toContainText("The link is damaged or cut short");
  await bede.inspect("site-damaged-link");
  await bede.button("Go on without it").click();
  await bede.page.getByLabel("Your name").fill("Bede");
  await bede.button("Continue").click();
  await bede.button("Later").click();
  await bede.page.getByLabel("Invite link").fill(await invite(ada.bot));
  await bede.button("Ask to join").click();
  await expect(bede.box).toBeVisible();

  await bede.page.goto(link);
  await bede.button("Open").click();
  await expect(bede.box).toBeVisible();

  const cole = await site.visitor(link.replace("folkmoot:invite/", encodeURIComponent), PHONE);
  await expect(cole.page.getByRole("heading", { name: "Tidewater Commons" })).toBeVisible();
  await cole.inspect("site-invited");
  await cole.join("Cole");
});

test("an owner in a browser makes a QR code and a link, which `moot app` takes", async ({ world, site }) => {
  const ada = await site.visitor(site.address, { deviceScaleFactor: 2 });
  await ada.found(world.relays.map(({ url }) => url));
  await ada.say("Welcome, everyone");
  const link = await ada.invite();
  await ada.inspect("site-invite-link");
  expect(link).toContain(`${site.address}#folkmoot:invite/`);
  expect(await scan(ada.page.getByRole("img", { name: "The invite as a QR code" }))).toBe(link);

  const bede = await world.newcomer();
  await bede.bot.call("start", { name: "Bede" });
  await bede.bot.call("join", { link });
  await expect(bede.post("Welcome, everyone")).toBeVisible();
});

test("the demo makes its first visitor an admin, and has a link for a second", async ({ site }) => {
  const options = ["--site", "site", "--json", "--no-open", "--port", "0"];
  const demo = spawn(MOOT, ["demo", ...options], { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(demo, "exit");
  try {
    const [line] = await Promise.race([once(createInterface(demo.stdout), "line"), ended]);
    const { admin_link, member_link } = JSON.parse(line);
    const [first, second] = [await site.visitor(admin_link), await site.visitor(member_link)];
    await second.join("Cole");
    await first.join("Bede");
    await first.say("Who is in charge?");
    await expect(second.post("Who is in charge?").first()).toContainText("Admin");
    await expect(first.post("Heard you, Bede")).toBeVisible();
    await first.inspect("site-demo");
  } finally {
    demo.kill("SIGINT");
    await ended;
  }
});
