// Member roles: made, picked, given, mentioned and taken away.

import { expect, type Member, promote, test } from "./world.ts";

const row = ({ page }: Member, role: string) =>
  page.getByRole("list", { name: "Member roles" }).getByRole("listitem").filter({ hasText: role });

async function inspectAtBothWidths(member: Member, screen: string) {
  await member.inspect(screen);
  await member.page.setViewportSize({ width: 390, height: 844 });
  await member.inspect(`${screen}-phone`);
  await member.page.setViewportSize({ width: 1280, height: 800 });
}

test("a member picks a role that opens a channel, and reads nothing there once it is taken", async ({ world }) => {
  const [ada, bede] = await world.community("Ada", "Bede");
  await ada.bot.call("saveMemberRole", { change: { name: "Harbour council", colour: 0xd9a023 } });
  await ada.menu("Roles");
  await ada.button("New member role").click();
  await ada.dialog.getByRole("textbox", { name: "Name" }).fill("Sailors");
  await ada.dialog.getByText("Anyone can pick it").click();
  await inspectAtBothWidths(ada, "new-member-role");
  await ada.submit("Save role");

  await ada.menu("New channel");
  await ada.dialog.getByRole("textbox", { name: "Name" }).fill("boathouse");
  await ada.dialog.getByText("Private", { exact: true }).click();
  await ada.choose("People you add", "Holders of Sailors");
  await inspectAtBothWidths(ada, "role-channel");
  await ada.submit("Create channel");
  await expect(ada.box).toHaveAccessibleName("Message #boathouse");
  await ada.say("The code is 1234");

  await expect(bede.channel("boathouse")).toHaveCount(0);
  await bede.menu("Roles");
  await expect(row(bede, "Harbour council").getByRole("button", { name: "Pick" })).toHaveCount(0);
  await row(bede, "Sailors").getByRole("button", { name: "Pick" }).click();
  await expect(row(bede, "Sailors")).toContainText(/Yours.*Opens #boathouse/);
  await inspectAtBothWidths(bede, "member-roles");
  await bede.text("Back to channels").click();
  await bede.channel("boathouse").click();
  await expect(bede.post("The code is 1234")).toBeVisible();
  const channel = bede.bot.channel("boathouse");
  const role = bede.bot.community?.me.roles[0] ?? "";

  await ada.menu("Roles");
  await ada.button("Edit Sailors").click();
  await ada.dialog.getByText("Anyone can pick it").click();
  await ada.submit("Save role");
  await inspectAtBothWidths(ada, "member-roles-staff");
  await row(ada, "Sailors").getByRole("button", { name: "2 holders" }).click();
  await expect(ada.dialog.getByRole("button", { name: "Bede" })).toBeVisible();
  await inspectAtBothWidths(ada, "role-holders");
  await ada.profile("Bede");
  await expect(ada.button("Member roles")).toBeVisible();
  await inspectAtBothWidths(ada, "profile-with-roles");
  await ada.button("Member roles").click();
  await ada.dialog.getByText("Sailors").click();
  await inspectAtBothWidths(ada, "held-roles");
  await ada.submit("Save");
  await expect(bede.text("This channel is gone")).toBeVisible();

  await ada.text("Back to channels").click();
  await ada.channel("boathouse").click();
  await ada.say("The code is now 5678");
  await expect(ada.post("5678")).toContainText("Saved on");
  const { posts } = await bede.bot.call("posts", { channel, anchor: "newest", limit: 50, fetch: true });
  expect(posts.map(({ text }) => text)).toEqual(["The code is 1234"]);
  await expect(bede.bot.call("send", { channel, text: "Still here", mentions: [] })).rejects.toThrow("not in this");
  await expect(bede.bot.call("pickRole", { role, on: true })).rejects.toThrow("not open");
  await expect(bede.bot.call("giveRole", { role, members: [bede.key] })).rejects.toThrow("does not allow");
});

test("a role gives the right to post, and only moderators mention everyone", async ({ world }) => {
  const [ada, bede, cy] = await world.community("Ada", "Bede", "Cy");
  const change = { name: "Heralds", mentionable: true, colour: 0xc2569b };
  const role = (await ada.bot.call("saveMemberRole", { change })).role ?? "";
  await ada.menu("New channel");
  await ada.dialog.getByRole("textbox", { name: "Name" }).fill("news");
  await ada.dialog.getByText("Announcements only").click();
  await ada.dialog.getByText("Heralds").click();
  await inspectAtBothWidths(ada, "posters");
  await ada.submit("Create channel");
  await bede.channel("news").click();
  await expect(bede.text("Only staff and certain roles can post")).toBeVisible();
  await ada.bot.call("giveRole", { role, members: [bede.key, cy.key] });

  await bede.say("Hear me, @everyone!");
  await bede.box.pressSequentially("To horse, @her");
  await expect(bede.page.getByRole("option", { name: "@Heralds 2 members" })).toBeVisible();
  await inspectAtBothWidths(bede, "mention-a-role");
  await bede.box.press("Enter");
  await bede.box.press("Enter");
  await expect(cy.channel("news")).toContainText("1");
  const forged = { channel: bede.bot.channel("news"), text: "Forged", mentions: ["0".repeat(64)] };
  await expect(bede.bot.call("send", forged)).rejects.toThrow("only moderators may mention everyone");

  await promote(ada, bede);
  await bede.say("Now hear me, @everyone!");
  await expect(cy.channel("news")).toContainText("2");
  await expect
    .poll(() => cy.bot.mentions.map(({ text }) => text))
    .toEqual(["To horse, @Heralds", "Now hear me, @everyone!"]);
  await cy.channel("news").click();
  await expect(cy.page.getByRole("article")).toHaveCount(3);
  await expect(cy.page.locator("article[data-mentioned] .mention")).toHaveText(["@Heralds", "@everyone"]);
  await expect(cy.page.locator("article .mention")).toHaveCount(2);
  await inspectAtBothWidths(cy, "role-mentions");
});
