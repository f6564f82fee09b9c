// Locking and signing out lose nothing that the member has not been asked about.

import { given, pick } from "../files.ts";
import { expect, type Tab, test } from "./site.ts";

const SECRET = "ebb and flow and ebb";

async function lock(tab: Tab) {
  await tab.button("Your settings").click();
  await tab.button("Lock").click();
  await tab.page.getByLabel("Passphrase", { exact: true }).fill(SECRET);
  await tab.page.getByLabel("Passphrase again").fill(SECRET);
  await tab.button("Set it and lock").click();
  await expect(tab.button("Unlock")).toBeVisible();
}

async function unlock(tab: Tab) {
  await tab.page.getByLabel("Passphrase").fill(SECRET);
  await tab.button("Unlock").click();
}

/** Keeps the page's messages that `picks` from the client, which then never answers them. */
const withhold = (tab: Tab, picks: "files" | "sends") =>
  tab.page.evaluate((picks) => {
    const post = BroadcastChannel.prototype.postMessage;
    BroadcastChannel.prototype.postMessage = function (message) {
      const isPicked = picks === "files" ? message?.job : String(message).includes('"method":"send"');
      if (!isPicked) post.call(this, message);
    };
  }, picks);

test("signing out asks first if there is no backup, though another device once had the account", async ({ site }) => {
  const [, link] = await site.community();
  const [bede, phone] = [await site.visitor(link), await site.visitor()];
  await bede.join("Bede");
  await bede.button("Your settings").click();
  await bede.button("Link a device").click();
  await bede.button("Make a code").click();
  await phone.page.getByText("I have a device", { exact: true }).click();
  await phone.page.getByLabel("Code").fill(await bede.page.locator(".device-code").innerText());
  await phone.button("Continue").click();
  await bede.page.getByLabel("The six digits").fill(await phone.page.locator(".device-digits").innerText());
  await bede.submit("Link it");
  await expect(phone.box).toBeVisible();
  await bede.button("Your settings").click();
  await expect(bede.dialog).toContainText("1 other device");

  // A locked device cannot tell the others that it has gone.
  await lock(phone);
  await phone.button("Sign out").click();
  await phone.text("Delete it anyway").click();
  await phone.dialog.getByRole("button", { name: "Sign out" }).click();
  await expect(phone.text("I have a key")).toBeVisible();

  await bede.button("Sign out").click();
  await expect(bede.dialog).toContainText("Your account, unless another device still has it");
  await expect(bede.button("Sign out")).toBeDisabled();
  await expect(bede.button("Save a backup first")).toBeVisible();
});

for (const withheld of ["files", "sends"] as const)
  test(`locking puts all words back in the box, while the client has yet to take ${withheld}`, async ({ site }) => {
    const [, link] = await site.community();
    const bede = await site.visitor(link);
    await bede.join("Bede");
    await withhold(bede, withheld);
    if (withheld === "files") await pick(bede, [given("minutes.txt", "nothing was decided")]);
    await bede.say("The minutes");
    await bede.say("Any remarks?");
    // If the browser asked whether to leave, this would answer no.
    bede.page.on("dialog", (dialog) => dialog.dismiss());
    await lock(withheld === "files" ? bede : await site.tab(bede.page.context()));
    await unlock(bede);
    await expect(bede.box).toHaveValue("The minutes\nAny remarks?");
  });

test("each tab keeps its own drafts over a lock, and signing out counts those of all tabs", async ({ site }) => {
  const [, link] = await site.community();
  const first = await site.visitor(link);
  await first.join("Bede");
  const second = await site.tab(first.page.context());
  await first.box.fill("Half a thought");
  await second.box.fill("Another");
  await lock(second);
  await expect(first.button("Unlock")).toBeVisible();
  // The second tab is ahead, as the one in front usually is.
  await first.page.evaluate(() => {
    const { importKey } = crypto.subtle;
    const later = new Promise((resolve) => addEventListener("go", resolve));
    crypto.subtle.importKey = (...given: unknown[]) => later.then(() => Reflect.apply(importKey, crypto.subtle, given));
  });
  await unlock(second);
  await expect(second.box).toHaveValue("Another");
  await first.page.evaluate(() => dispatchEvent(new Event("go")));
  await expect(first.box).toHaveValue("Half a thought");

  await second.button("Your settings").click();
  await second.button("Sign out").click();
  await expect(second.dialog).toContainText("2 drafts");
});
