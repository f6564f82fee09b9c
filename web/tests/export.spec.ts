// Exporting from the app.

import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { saved } from "./files.ts";
import { MOOT } from "./processes.ts";
import { expect, NATIVE, test, write } from "./world.ts";

test(
  "the app's archive unpacks to what the command line writes, and says when it lacks something",
  NATIVE,
  async ({ world }) => {
    const [ada, bede] = await world.community("Ada", "Bede");
    const at = (name: string) => join(world.folder, name);
    const moot = (...args: string[]) => execFileSync(MOOT, ["--home", ada.app.home, ...args], { stdio: "pipe" });
    const unpack = async (folder: string) => {
      const [name, input] = await saved(bede.dialog.getByRole("button", { name: "Export", exact: true }));
      mkdirSync(at(folder));
      execFileSync("tar", ["-x", "--strip-components=1", "-C", at(folder)], { input });
      return name;
    };
    const index = (folder: string) => JSON.parse(readFileSync(at(`${folder}/index.json`), "utf8"));
    await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
    await expect(bede.channel("log")).toBeVisible();
    await write(ada, 0, 600);
    const file = at(`${"Gezeiten für Ærø ".repeat(7)}.txt`);
    writeFileSync(file, "low at noon");
    moot("send", "general", "--file", file);

    await bede.menu("Export messages");
    await bede.inspect("export");
    await unpack("app");
    moot("export-history", at("cli"));
    execFileSync("diff", ["-r", "-x", "index.json", at("app"), at("cli")]);
    expect(index("app")).toEqual(index("cli"));
    await expect(bede.text("Exported 601 messages.")).toBeVisible();

    await Promise.all(world.relays.map((relay) => relay.kill()));
    await bede.menu("Export messages");
    await bede.page.setViewportSize({ width: 390, height: 780 });
    await bede.inspect("export-phone");
    expect(await unpack("offline")).toContain("incomplete");
    expect(index("offline").incomplete.join()).toContain("log.jsonl could not be fetched");
  },
);
