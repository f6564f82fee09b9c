// Locking the app and signing out, with a second tab open.

import type { Page } from "@playwright/test";
import { expect, test } from "./site.ts";

const SECRET = "ebb and flow and ebb";

const storedKeys = (page: Page) => page.evaluate(() => Object.keys(localStorage));

test("locking and signing out reach every tab, and another account can then be made", async ({ site }) => {
  const [, link] = await site.community();
  const bede = await site.visitor(link);
  await bede.join("Bede");
  await bede.say("Before");
  await expect(bede.post("Before")).toContainText("Saved on");
  const second = await site.tab(bede.page.context());
  await expect(second.post("Before")).toBeVisible();

  await second.button("Your settings").click();
  await second.button("Lock").click();
  await second.page.getByLabel("Passphrase", { exact: true }).fill(SECRET);
  await second.page.getByLabel("Passphrase again").fill(SECRET);
  await second.button("Set it and lock").click();
  for (const tab of [bede, second]) await expect(tab.button("Unlock")).toBeVisible();
  await second.inspect("site-locked");
  await second.page.getByLabel("Passphrase").fill(SECRET);
  await second.button("Unlock").click();
  for (const tab of [bede, second]) await expect(tab.post("Before")).toBeVisible();

  await second.box.fill("Half a thought");
  await expect.poll(() => storedKeys(second.page)).toContainEqual(expect.stringContaining("drafts"));
  await second.button("Your settings").click();
  await second.button("Sign out").click();
  await expect(second.dialog).toContainText(/no backup or other device has it.*1 draft/);
  await expect(second.button("Sign out")).toBeDisabled();
  await second.inspect("site-sign-out");
  await second.text("Delete it anyway").click();
  await second.button("Sign out").click();
  for (const tab of [bede, second]) await expect(tab.text("I have a key")).toBeVisible();
  expect(await storedKeys(second.page)).not.toContainEqual(expect.stringContaining("drafts"));

  await second.page.goto(link);
  await second.join("Cole");
  await expect(second.page.locator(".me")).toContainText("Cole");
});

test("signing out lets a renewal of notifications end, which takes the worker", async ({ site }) => {
  const [, link] = await site.community();
  const bede = await site.visitor(link);
  await bede.join("Bede");
  await bede.page.evaluate(async () => {
    sessionStorage.setItem("raids", "{}");
    const renew = async (begun: () => void) => {
      begun();
      for (;;) {
        const isClosing = document.body.textContent.includes("Closing Folkmoot");
        // By then a sign-out that did not wait has ended the worker.
        if (isClosing) await new Promise((resolve) => setTimeout(resolve, 1000));
        const { held = [] } = await navigator.locks.query();
        if (isClosing && held.some(({ name, mode }) => name === "workers" && mode === "shared")) return;
        await new Promise((resolve) => setTimeout(resolve, 50));
      }
    };
    await new Promise<void>((begun) => navigator.locks.request("pushes", () => renew(begun)));
  });
  await bede.button("Your settings").click();
  await bede.button("Sign out").click();
  await bede.text("Delete it anyway").click();
  await bede.button("Sign out").click();
  await expect(bede.text("I have a key")).toBeVisible();
  expect(await bede.page.evaluate(() => sessionStorage.getItem("raids"))).toBeNull();
});
