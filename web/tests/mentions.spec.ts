import { expect, test } from "./world.ts";

test("a name that is typed, and not picked from the list, is a mention too", async ({ world }) => {
  const [ada, olive] = await world.community("Ada", "Olive");
  await expect(ada.page.getByRole("list", { name: "Members" })).toContainText("Olive");
  await ada.say("Ask @olive, she knows");
  await expect(olive.post("she knows")).toHaveAttribute("data-mentioned");
  await expect(olive.post("she knows").locator(".mention")).toHaveText("@Olive");
});
