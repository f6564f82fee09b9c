// Locking `moot app`. The site's own test is in `site/ending.spec.ts`.

import { Bot } from "./processes.ts";
import { expect, NATIVE, openApp, Screen, test } from "./world.ts";

const SECRET = "ebb and flow and ebb";

for (const where of ["first", "second"] as const)
  test(`locking in the ${where} of two apps on a home ends both, and empties every tab`, NATIVE, async ({ world }) => {
    const [ada] = await world.community("Ada");
    await ada.say("Before");
    await expect(ada.post("Before")).toContainText("Saved on");
    await expect(ada.bot.call("lock", {})).rejects.toThrow("no passphrase");
    await ada.box.fill("Half a thought");
    const secondApp = await world.app(ada.app.home);
    const second = new Screen(await ada.page.context().newPage());
    await openApp(second.page, secondApp);
    await expect(second.post("Before")).toBeVisible();

    const locker = where === "first" ? ada : second;
    await locker.button("Your settings").click();
    await locker.inspect("app-settings");
    await locker.button("Lock").click();
    await locker.page.getByLabel("Passphrase", { exact: true }).fill(SECRET);
    await locker.page.getByLabel("Passphrase again").fill(SECRET);
    await locker.button("Set it and lock").click();

    for (const app of [ada.app, secondApp]) {
      await expect.poll(() => app.exitCode).toBe(0);
      await expect.poll(() => app.terminal).toContain("Folkmoot is locked");
    }
    for (const { page } of [ada, second]) {
      await expect(page).toHaveTitle("Folkmoot is locked");
      await expect(page.locator("body")).not.toContainText(/Before|Half a thought/);
    }

    await ada.app.start();
    const bot = await Bot.connect(ada.app);
    expect(bot.account?.state).toBe("locked");
    await bot.call("unlock", { passphrase: SECRET });
    await openApp(ada.page, ada.app);
    await expect(ada.post("Before")).toBeVisible();
    await expect(ada.box).toHaveValue("Half a thought");
  });
