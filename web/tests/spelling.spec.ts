import { expect, test } from "./world.ts";

test("a name is found without its accents, and however they are spelt", async ({ world }) => {
  const [ada] = await world.community("Ada", "Zo\u00eb");
  for (const query of ["zo\u00eb", "zoe", "ZOE\u0308"])
    await expect
      .poll(async () => (await ada.bot.call("members", { query, offset: 0, limit: 9 })).people.map(({ name }) => name))
      .toEqual(["Zo\u00eb"]);

  await ada.bot.call("createChannel", { private: false, change: { name: "caf\u00e9" } });
  await expect(ada.channel("caf\u00e9")).toBeVisible();
  await ada.page.keyboard.press("Control+k");
  await ada.page.keyboard.type("cafe");
  await expect(ada.page.getByRole("menuitem", { name: "caf\u00e9" })).toHaveAttribute("data-focused");
});
