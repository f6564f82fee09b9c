// What is typed is what is sent and shown, in any script, zone and keyboard.

import type { Locator } from "@playwright/test";
import { folded } from "../src/chat/fold.ts";
import { type Markup, parse, plain } from "../src/chat/markup.ts";
import { expect, test } from "./world.ts";

const linksIn = (nodes: Markup[]): string[] =>
  nodes.flatMap((node) => (node.kind === "link" ? node.href : "children" in node ? linksIn(node.children) : []));

/** The characters of `words`, as they stand from left to right. */
const drawn = (within: Locator, words: string) =>
  within.evaluate((root, words) => {
    const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
    while (walker.nextNode()) {
      const from = walker.currentNode.textContent?.indexOf(words) ?? -1;
      if (from < 0) continue;
      const places = [...words].map((letter, at) => {
        const range = new Range();
        range.setStart(walker.currentNode, from + at);
        range.setEnd(walker.currentNode, from + at + 1);
        return { letter, left: range.getBoundingClientRect().left };
      });
      return places
        .sort((a, b) => a.left - b.left)
        .map(({ letter }) => letter)
        .join("");
    }
  }, words);

test("a link is whole or absent, wherever the fold falls and whatever login it has", () => {
  const address = "https://files.example.org/minutes";
  for (let words = 385; words < 405; words++) {
    const head = folded(parse(`${"word ".repeat(words)}${address} ${"more ".repeat(30)}`)) ?? [];
    expect(head).not.toEqual([]);
    expect(linksIn(head)).toEqual(words * 5 + address.length <= 2000 ? [address] : []);
  }
  for (const login of ["guest:tide", "guest", "a.example", "guest:1234", "guest:ti/de", `x:${"y".repeat(90)}`])
    expect(linksIn(parse(`see https://${login}@files.example.org/minutes`)), login).toEqual([]);
  const sound = ["https://a.example/@ann", "https://a.example:8080", "https://a.example"];
  expect(linksIn(parse(`${sound.join(", ")}: @ann`))).toEqual(sound);
  expect(folded(parse("line\n".repeat(20)))).toBeUndefined();
  for (const tall of ["line\n".repeat(21), "- a\n".repeat(21), `\`\`\`\n${"a\n".repeat(21)}`, "天".repeat(2001)])
    expect(folded(parse(tall)), tall).toBeDefined();
  expect(plain("```rust\nlet a;\n```")).toBe("let a;");
});

test("each line and each piece of code keeps its direction, and times follow the device", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const [english, code] = ["3 boats leave at noon!", "./tidy.sh --all;"];
  const log = ada.page.getByRole("log");
  for (const [text, words] of [
    [`בוקר טוב\n\n${english}`, english],
    [`בוקר טוב\n${english}`, english],
    [`- בוקר טוב\n- ${english}`, english],
    [`1. בוקר טוב\n2. ${english}`, english],
    [`תריץ \`${code}\``, code],
    [`תריץ:\n\`\`\`sh\n${code}\n\`\`\``, code],
  ] as const) {
    const post = log.locator(`[data-post="${await ada.bot.say(text)}"]`);
    expect(await drawn(post, words), text).toBe(words);
  }
  await expect(log.locator("pre")).toHaveText(code);
  await ada.button("Search").click();
  await ada.page.keyboard.type("boats");
  await expect(ada.page.locator(".result")).toHaveCount(4);
  expect(await drawn(ada.page.locator(".result").last(), " leave at noon!")).toBe(" leave at noon!");

  const [first] = await ada.bot.call("search", { text: "boats", limit: 9 }).then((posts) => posts.toReversed());
  const devtools = await ada.page.context().newCDPSession(ada.page);
  for (const timeZone of ["Asia/Tokyo", "America/St_Johns"]) {
    await devtools.send("Emulation.setTimezoneOverride", { timezoneId: timeZone });
    const there = new Date(first?.at ?? 0).toLocaleTimeString("en-US", { timeStyle: "short", timeZone });
    await expect(log.locator("time").first()).toHaveText(there);
  }
});

test("Enter completes the name that was typed, and sends only what is finished", async ({ world }) => {
  const [ada, ann, anna, annMarie] = await world.community("Ada", "Ann", "Anna", "Ann Marie");
  for (const member of [ann, annMarie, anna]) {
    const post = await member.bot.say("Hello");
    await expect(ada.page.locator(`[data-post="${post}"]`)).toBeVisible();
  }
  let delay = 0;
  await ada.intercept({
    toClient: (text, pass) => (JSON.parse(text).method === "members" ? void setTimeout(pass, delay, text) : pass(text)),
  });
  await expect(ada.post("Hello")).toHaveCount(3);
  const mentioned = async (text: string) => {
    await ada.box.press("Enter");
    await expect(ada.post(text)).toContainText("Saved on");
    return (await ada.bot.call("search", { text, limit: 1 }))[0]?.mentions.map(({ name }) => name);
  };
  const complete = async () => {
    await ada.box.pressSequentially("@An");
    await expect(ada.page.getByRole("option").first()).toContainText("Anna");
    await ada.box.press("n");
    await ada.box.press("Enter");
    await expect(ada.box).toHaveValue("@Ann ");
  };

  await test.step("also before the list has caught up", async () => {
    delay = 500;
    await complete();
    delay = 0;
    await ada.box.pressSequentially("thanks");
    expect(await mentioned("thanks")).toEqual(["Ann"]);
  });
  await test.step("a name that is typed on is another's", async () => {
    await complete();
    await ada.box.pressSequentially("Marie, welcome", { delay: 50 });
    expect(await mentioned("welcome")).toEqual(["Ann Marie"]);
    await complete();
    await ada.box.press("Backspace");
    await ada.box.pressSequentially("-sophie is away");
    await expect(ada.box).toHaveValue("@Ann-sophie is away");
    expect(await mentioned("away")).toEqual([]);
  });
  await test.step("the list closes when the caret leaves", async () => {
    for (const key of ["Control+ArrowLeft", "Home"]) {
      await ada.box.pressSequentially("see you tomorrow @an");
      await expect(ada.page.getByRole("option").first()).toBeVisible();
      await ada.box.press(key);
      await ada.box.press("Enter");
      await expect(ada.box).toHaveValue("");
    }
    await expect(ada.post("see you tomorrow @an")).toHaveCount(2);
  });

  const devtools = await ada.page.context().newCDPSession(ada.page);
  await test.step("Safari reports the Enter that confirms a word after the word", async () => {
    await devtools.send("Input.imeSetComposition", { text: "あした", selectionStart: 3, selectionEnd: 3 });
    await devtools.send("Input.insertText", { text: "明日" });
    await devtools.send("Input.dispatchKeyEvent", { type: "rawKeyDown", key: "Enter", windowsVirtualKeyCode: 229 });
    await expect(ada.box).toHaveValue("明日");
  });
  await test.step("on a touch screen it begins a line", async () => {
    await devtools.send("Emulation.setTouchEmulationEnabled", { enabled: true });
    await expect.poll(() => ada.page.evaluate(() => matchMedia("(pointer: coarse)").matches)).toBe(true);
    await ada.box.pressSequentially("\ntea");
    await expect(ada.box).toHaveValue("明日\ntea");
    await ada.button("Send").click();
    await expect(ada.post("tea")).toContainText("Saved on");
    await expect(ada.box).toBeFocused();
  });
});
