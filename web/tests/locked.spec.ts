// The page's care of what the service worker keeps, by itself, with the account's state played by hand.

import { fileURLToPath } from "node:url";
import { expect, test } from "@playwright/test";
import { build } from "vite";

/** Gives a script that sets a global of this name to the module's exports. */
async function bundle(name: string, entry: string): Promise<string> {
  const built = await build({
    configFile: false,
    logLevel: "error",
    define: { "process.env.NODE_ENV": '"production"' },
    build: { write: false, lib: { name, entry: fileURLToPath(new URL(entry, import.meta.url)), formats: ["iife"] } },
  });
  const [first] = [built].flat();
  return first && "output" in first ? first.output[0].code : "";
}

test("a lock that follows a new passphrase at once leaves the service worker no key", async ({ page }) => {
  await page.route("**/*", (route) => route.fulfill({ contentType: "text/html", body: "" }));
  await page.goto("http://localhost/");
  await page.evaluate(async () => {
    Object.defineProperty(Notification, "permission", { value: "granted" });
    localStorage.setItem("preferences", JSON.stringify({ state: { notify: true, whileClosed: true }, version: 0 }));
    const cache = await caches.open("pushes");
    await cache.put("plan", Response.json({ commons: { watchers: [] } }));
    await cache.put("briefing/commons", new Response("the member's key"));
  });
  await page.addScriptTag({ content: await bundle("Page", "./locked-page.ts") });
  await page.evaluate("Page.startLocked()");

  const kept = () =>
    page.evaluate(async () => (await (await caches.open("pushes")).keys()).map(({ url }) => new URL(url).pathname));
  await expect.poll(kept).toEqual(["/plan"]);
});
