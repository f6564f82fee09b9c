import { expect, test } from "./world.ts";

test("a name that is typed, and not picked from the list, is a mention too", async ({ world }) => {
  const [ada, olive] = await world.community("Ada", "Olive");
  await expect(ada.page.getByRole("list", { name: "Members" })).toContainText("Olive");
  await ada.say("Ask @olive, she knows");
  await expect(olive.post("she knows")).toHaveAttribute("data-mentioned");
  await expect(olive.post("she knows").locator(".mention")).toHaveText("@Olive");
});

test("a completed name that has been deleted is not mentioned by a longer one", async ({ world }) => {
  const [ada, , anabel] = await world.community("Ada", "Ana", "Anabel");
  await ada.box.pressSequentially("@An");
  await ada.page.getByRole("option", { name: "Ana", exact: true }).click();
  await expect(ada.box).toHaveValue("@Ana ");
  await ada.box.press("Backspace");
  await ada.box.pressSequentially("bel about the surprise");
  await ada.box.press("Enter");
  await expect(anabel.post("about the surprise")).toBeVisible();
  const [post] = await anabel.bot.call("search", { text: "surprise", limit: 1 });
  expect(post?.mentions.map(({ name }) => name)).toEqual(["Anabel"]);
});

test("the app says so for as long as older mentions are still coming", async ({ world }) => {
  const [ada] = await world.community("Ada");
  let areComing = true;
  await ada.intercept({
    toPage: (text, pass) => pass(text.replace(/"mentionsComing":\w+/, `"mentionsComing":${areComing}`)),
  });
  await expect(ada.text("Older mentions are still coming")).toBeVisible();
  await ada.inspect("mentions-coming");
  areComing = false;
  await ada.bot.call("createChannel", { private: false, change: { name: "log" } });
  await expect(ada.text("Older mentions are still coming")).toBeHidden();
});
