// Times the sending and fetching of files through each way in. `make bench-files` runs it.

import { randomBytes } from "node:crypto";
import { openAsBlob, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Uploaded } from "../src/api/types.ts";
import { filesOf, photo, pick, saved } from "../tests/files.ts";
import { expect, terminal, test } from "../tests/site/site.ts";
import { invite, type Screen } from "../tests/world.ts";

const RUNS = 3;

async function timed<T>(times: number[], work: () => Promise<T>): Promise<T> {
  const began = performance.now();
  const result = await work();
  times.push(Math.round(performance.now() - began));
  return result;
}

test("files, small and large", async ({ world, site }) => {
  const [ada] = await world.community("Ada");
  const [moot, community, channel] = [terminal(ada.app.home), ada.bot.community?.id ?? "", ada.bot.channel("general")];
  const bede = await site.visitor(`${site.address}#${await invite(ada.bot)}`);
  await bede.join("Bede");
  const files = {
    "10 KB.bin": () => Promise.resolve(randomBytes(10_000)),
    "100 MB.bin": () => Promise.resolve(randomBytes(100 << 20)),
    "photo.jpg": async () => (await photo(ada.page)).buffer,
  };
  let serial = 0;
  type Way = (path: string, name: string, up: number[], down: number[]) => Promise<Buffer | undefined>;
  const onScreen =
    (screen: Screen): Way =>
    async (path, name, up, down) => {
      await timed(up, async () => {
        await pick(screen, path);
        await screen.box.press("Enter");
        const isSaved = () => !document.querySelector(".tray, .outgoing, .post.pending, .progress");
        await screen.page.waitForFunction(isSaved);
      });
      if (name.endsWith(".bin")) return (await timed(down, () => saved(screen.button(`Download ${name}`))))[1];
    };
  const ways: Record<string, Way> = {
    "command line": async (path, _, up, down) => {
      const { id } = JSON.parse(await timed(up, () => moot("--json", "send", "general", "--file", path)));
      await timed(down, () => moot("download", id, "--to", `${path}.got`));
      return readFileSync(`${path}.got`);
    },
    "local API": async (path, name, up, down) => {
      const [route, body] = [filesOf(ada.app, community), await openAsBlob(path)];
      const post = await timed(up, async () => {
        const { record } = (await (await route.ask({ name }, body)).json()) as Uploaded;
        return ada.bot.call("send", { channel, text: "", mentions: [], files: [record] });
      });
      await expect(ada.button(new RegExp(name))).toBeAttached();
      const download = async () => (await route.download({ post, index: 0, part: "file" })).arrayBuffer();
      return Buffer.from(await timed(down, download));
    },
    "moot app": onScreen(ada),
    "static site": onScreen(bede),
  };
  for (const [kind, make] of Object.entries(files)) {
    const contents = await make();
    for (const [way, go] of Object.entries(ways)) {
      const [up, down]: [number[], number[]] = [[], []];
      for (let run = 0; run < RUNS; run++) {
        const name = `${serial++} ${kind}`;
        const path = join(world.folder, name);
        writeFileSync(path, contents);
        const got = await go(path, name, up, down);
        if (name.endsWith(".bin")) expect(got?.equals(contents)).toBe(true);
        for (const used of [path, `${path}.got`]) rmSync(used, { force: true });
      }
      console.log(`${kind}, ${way}: sent in ${up.join(", ")} ms; fetched in ${down.join(", ") || "-"} ms`);
    }
  }
});
