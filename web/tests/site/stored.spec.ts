// A browser's storage as an earlier release left it. To store this release's, run this file with STORE=NAME.

import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { brotliCompressSync, brotliDecompressSync } from "node:zlib";
import { expect, test } from "./site.ts";

const FOLDER = "tests/site/stored";
const SECRET = "ebb and flow and ebb";

/** Runs in a page, while no worker has the files open. */
async function readFiles() {
  const files: Record<string, number[]> = {};
  async function walk(folder: FileSystemDirectoryHandle, path: string) {
    for await (const [name, entry] of folder.entries())
      if (entry instanceof FileSystemDirectoryHandle) await walk(entry, `${path}${name}/`);
      else files[path + name] = [...(await (await (entry as FileSystemFileHandle).getFile()).bytes())];
  }
  await navigator.locks.request("home", async () => walk(await navigator.storage.getDirectory(), ""));
  return JSON.stringify(files);
}

async function writeFiles(json: string) {
  for (const [path, bytes] of Object.entries<number[]>(JSON.parse(json))) {
    let folder = await navigator.storage.getDirectory();
    const names = path.split("/");
    for (const name of names.slice(0, -1)) folder = await folder.getDirectoryHandle(name, { create: true });
    const file = await (await folder.getFileHandle(names.at(-1) ?? "", { create: true })).createWritable();
    await file.write(Uint8Array.from(bytes));
    await file.close();
  }
}

const holds = (json: string, text: string) =>
  Object.values<number[]>(JSON.parse(json)).some((bytes) => Buffer.from(bytes).includes(text));

if (process.env.STORE)
  test("stores this release's", async ({ world, site }) => {
    const [ada, link] = await site.community();
    const bede = await site.visitor(link);
    await bede.join("Bede");
    await ada.bot.say("Before the upgrade");
    await expect(bede.post("Before the upgrade")).toBeVisible();
    await bede.button("Your settings").click();
    await bede.button("Set a passphrase").click();
    for (const label of ["Passphrase", "Passphrase again"])
      await bede.page.getByLabel(label, { exact: true }).fill(SECRET);
    await bede.submit("Set passphrase");
    await Promise.all(world.relays.map((relay) => relay.kill()));
    await expect(bede.text("You’re offline.")).toBeVisible();
    await bede.say("Written in a tunnel");
    await expect(bede.post("Written in a tunnel")).toContainText("Queued");
    await bede.page.goto(`${site.address}icon.svg`);
    writeFileSync(`${FOLDER}/${process.env.STORE}.json.br`, brotliCompressSync(await bede.page.evaluate(readFiles)));
  });

for (const name of readdirSync(FOLDER))
  test(`${name} opens whole, and keeps no bare key or message`, async ({ site }) => {
    const bede = await site.visitor(`${site.address}icon.svg`);
    await bede.page.evaluate(writeFiles, String(brotliDecompressSync(readFileSync(`${FOLDER}/${name}`))));
    // Its relays' ports may be anyone's by now.
    await bede.page.context().route("**/worker-*.js", async (route) => {
      const response = await route.fetch();
      await route.fulfill({
        response,
        headers: { ...response.headers(), "content-security-policy": "connect-src 'self'" },
      });
    });
    bede.page.removeAllListeners("console");
    await bede.page.goto(site.address);
    await bede.page.getByLabel("Passphrase").fill(SECRET);
    await bede.button("Unlock").click();
    await expect(bede.post(/./)).toHaveText([/Before the upgrade/, /Written in a tunnel.*Queued/]);
    await bede.page.goto(`${site.address}icon.svg`);
    const files = await bede.page.evaluate(readFiles);
    expect(["nsec1", "Before the upgrade", "Bede"].filter((text) => holds(files, text))).toEqual([]);
  });
