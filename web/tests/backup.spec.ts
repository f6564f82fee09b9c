// A backup says what it holds, and the key never crosses the API.

import { spawn } from "node:child_process";
import { readFileSync, statSync } from "node:fs";
import { Bot, MOOT } from "./processes.ts";
import { expect, invite, type Member, NATIVE, test } from "./world.ts";

const SECRET = "ebb and flow and ebb";

async function saveBackup(member: Member, holds: string): Promise<string> {
  await member.page.getByLabel("Passphrase", { exact: true }).fill(SECRET);
  await member.page.getByLabel("Passphrase again").fill(SECRET);
  const file = await member.saveBackup();
  await expect(member.text(holds)).toBeVisible();
  await member.inspect("backup-saved");
  await member.button("Done").click();
  return file;
}

test("a backup and a restore say what they hold, and a join or a create asks for a new one", async ({ world }) => {
  const [[ada], bede, laptop] = await Promise.all([world.community("Ada"), world.newcomer(), world.newcomer()]);
  await expect(ada.button(world.site ? "Save a backup" : "Save a new backup")).toBeVisible();

  await bede.bot.call("start", { name: "Bede" });
  await bede.inspect("backup-first");
  const early = await saveBackup(bede, "holds your key, but no communities");
  await bede.bot.call("join", { link: await invite(ada.bot) });
  await expect(bede.button("Save a new backup")).toBeVisible();
  await bede.inspect("backup-offer");
  await bede.button("Save a new backup").click();
  const late = await saveBackup(bede, "holds your key and 1 community: Tidewater Commons");
  await expect(bede.button("Save a new backup")).toBeHidden();

  await laptop.text("I have a key").click();
  await laptop.page.locator("input[type=file]").setInputFiles(early);
  await expect(laptop.text("holds your key, but no communities")).toBeVisible();
  await laptop.page.locator("input[type=file]").setInputFiles(late);
  await expect(laptop.text("1 community: Tidewater Commons")).toBeVisible();
  await laptop.inspect("restore");
  await laptop.page.getByLabel("The key’s passphrase").fill(SECRET);
  await laptop.button("Continue").click();
  await expect(laptop.box).toBeVisible();
  await expect(laptop.button("Save a new backup")).toBeHidden();
});

test("a backup whose tab was closed counts only if its file was written", async ({ world }) => {
  const [ada] = await world.community("Ada");
  let isMade = false;
  await ada.intercept({
    toPage(text, pass) {
      if (JSON.parse(text).result?.file) isMade = true;
      else pass(text);
    },
  });
  await ada.button(world.site ? "Save a backup" : "Save a new backup").click();
  await ada.page.getByLabel("Passphrase", { exact: true }).fill(SECRET);
  await ada.page.getByLabel("Passphrase again").fill(SECRET);
  await ada.button("Save backup").click();
  await expect.poll(() => isMade).toBe(true);
  await ada.page.close();
  // The account is pushed ahead of the reply.
  await ada.bot.call("draftKey", {});
  expect(ada.bot.account).toMatchObject({ backedUp: world.site ? [] : [ada.bot.community?.id] });
});

test("the token alone neither gets the key nor changes its passphrase", NATIVE, async ({ world }) => {
  const [ada] = await world.community("Ada");
  const answer = await ada.bot.call("backup", { passphrase: "chosen by a thief" });
  expect(JSON.stringify(answer)).not.toContain("ncryptsec");
  expect(readFileSync(answer.file, "utf8")).toContain("ncryptsec");
  expect(statSync(answer.file).mode & 0o077).toBe(0);

  await ada.bot.call("protect", { passphrase: SECRET });
  for (const current of [null, "a guess"]) {
    await expect(ada.bot.call("backup", { passphrase: "chosen by a thief", current })).rejects.toThrow("passphrase");
    await expect(ada.bot.call("protect", { current })).rejects.toThrow("passphrase");
  }

  await ada.button("Your settings").click();
  await ada.button("Stop asking for a passphrase").click();
  await ada.page.getByLabel("The passphrase that unlocks Folkmoot").fill(SECRET);
  await ada.inspect("unprotect");
  await ada.submit("Stop asking");
  await expect.poll(() => ada.bot.account).toMatchObject({ protected: false });
});

test("in a terminal, moot app asks there for the passphrase of a protected home", NATIVE, async ({ world }) => {
  const app = await world.app();
  const bot = await Bot.connect(app);
  await bot.call("start", { name: "Ada" });
  await bot.call("protect", { passphrase: SECRET });
  await app.kill();
  const env = { PATH: process.env.PATH, MOOT, MOOT_HOME: app.home };
  const terminal = spawn("script", ["-qec", 'exec "$MOOT" app --no-open --port 0', "/dev/null"], { env });
  let screen = "";
  terminal.stdout.on("data", (text) => (screen += text));
  try {
    await expect.poll(() => screen).toContain("Passphrase:");
    terminal.stdin.write(`${SECRET}\n`);
    const link = /:(\d+)\/#token=(\w+)\s/;
    await expect.poll(() => screen).toMatch(link);
    const [, port, token = ""] = link.exec(screen) ?? [];
    const { account } = await Bot.connect({ api: `ws://127.0.0.1:${port}/api`, token });
    expect(account).toMatchObject({ state: "ready", protected: true });
  } finally {
    terminal.kill();
  }
});
