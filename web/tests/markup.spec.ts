// No post can take down more than itself.

import fc from "fast-check";
import { MAX_DEPTH, MAX_MARKS, type Markup, parse, plain } from "../src/chat/markup.ts";
import { expect, test } from "./world.ts";

const MAX_MESSAGE_BYTES = 32_000;
const SYNTAX = [
  ..."[]()<>*_`~\\#!:@&|\"' \t\n\r\0x\u202e\u0301天",
  ...["](", "]()", "[x]", "[x](", "**", "~~", "```", "\n\n", "> ", "- ", "1. ", "999999999) ", "# ", "&#0;", "%"],
  ...["http://", "https://", "//", "mailto:", "javascript:", "a.example", "xn--", "[::1]", ":99999", "\ud800"],
];

const phrase = fc
  .array(fc.oneof({ arbitrary: fc.constantFrom(...SYNTAX), weight: 9 }, fc.string({ unit: "binary", maxLength: 3 })))
  .map((pieces) => pieces.join(""));
/** Repeating an opening and a closing around some text makes both deep nesting and long runs. */
const nested = fc
  .tuple(phrase, phrase, phrase, fc.integer({ min: 1, max: 3000 }))
  .map(([open, inside, close, times]) => open.repeat(times) + inside + close.repeat(times));
const posts = fc
  .oneof({ arbitrary: fc.array(phrase).map((phrases) => phrases.join("")), weight: 4 }, nested)
  .map((text) => text.slice(0, MAX_MESSAGE_BYTES));

const children = (node: Markup) => ("children" in node ? node.children : []);
const everyNode = (nodes: Markup[]): Markup[] => nodes.flatMap((node) => [node, ...everyNode(children(node))]);
const depth = (nodes: Markup[]): number => nodes.reduce((most, node) => Math.max(most, 1 + depth(children(node))), 0);

test("any text parses to a tree of bounded size and depth, whose links are all web addresses", () => {
  const isSound = (text: string) => {
    const tree = parse(text);
    const nodes = everyNode(tree);
    const links = nodes.filter((node) => node.kind === "link");
    return (
      depth(tree) <= MAX_DEPTH &&
      nodes.length <= 4 * MAX_MARKS &&
      links.every(({ href, host }) => /^https?:$/.test(new URL(href).protocol) && new URL(href).host === host) &&
      typeof plain(text) === "string"
    );
  };
  fc.assert(fc.property(posts, isSound), { numRuns: 10_000 });
});

test("formatting that is too deep or too dense is dropped, and the words are kept", () => {
  expect(plain(`${"*".repeat(500)}deep${"*".repeat(500)}`)).toBe("deep");
  const dense = "*a* ".repeat(MAX_MARKS);
  expect(parse(dense)).toEqual([{ kind: "pre", text: dense }]);
  expect(plain("# One\n\n- **two**\n- `three`\nfour")).toBe("One two three four");
});

test("text that only happens to look like Markdown is shown as it was typed", () => {
  const paths = [String.raw`C:\Users\_me\.ssh`, String.raw`\\server\share\*.txt`, String.raw`¯\_(ツ)_/¯`];
  const marks = ["+", "-", "*", "#", ">", "42.", "```", "~~~ wavy", "# #"];
  for (const text of [...paths, ...marks, ">_<", ">5 people", "+ 1 more", "# of bugs in C #", "2*3*4"])
    expect(plain(text)).toBe(text);
  expect(plain("```error: no such file\n  at main\n```")).toMatch(/^error: no such file\s+at main$/);
  expect(plain('[docs](https://a.example "read this first")')).toBe('docs "read this first"');
  expect(everyNode(parse("1999. then\n7. now")).filter(({ kind }) => kind === "li")).toMatchObject([
    { marker: "1999." },
    { marker: "7." },
  ]);
  const kinds = everyNode(parse("# a\n> b\n- *c*\n```\nd\n```")).map(({ kind }) => kind);
  expect(kinds).toEqual(expect.arrayContaining(["heading", "blockquote", "ul", "em", "pre"]));
});

test("asterisks-vanish, leading-number-loses-digits and link-is-not-shown-as-typed", () => {
  const code = [
    "rm build/*.o cache/*.o",
    "rm *.o lib*",
    "x = a*b + c*d",
    "x**2 + y**2",
    "/* a */ b /* c */",
    "see __init__.py",
    ">_< sorry >_<",
    "^_^ thanks ^_^",
    "* * * * * backup.sh",
    `'_' to '_', "*" or "*"`,
    "[*] a [*] b",
    'apiGroups: ["*"], verbs: ["*"]',
    '{"*": 1} and {"*": 2}',
    "*_*",
  ];
  for (const text of [...code, "9500. That is my offer", "007. Bond", "https://a.example/a%20b%22c"])
    expect(plain(text)).toBe(text);
  expect(plain('*a*, (**b**) "_c_" ***d***! **_e_** 这是**重点**内容')).toBe('a, (b) "c" d! e 这是重点内容');
  expect(plain("**'Dune'**'s author")).toBe("'Dune''s author");
  const words = "**Bob**'s **must**-have **100**% [**docs**](https://a.example) so...*maybe* **yes**/**no** **نعم**،";
  expect(plain(words)).toBe("Bob's must-have 100% docs so...maybe yes/no نعم،");
});

test("reversed-link-shows-another-host", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await ada.bot.say("one \u202e https://evil.example/#/nigol/elpmaxe.knab//:sptth");
  await ada.bot.say("three https://Good.example/a");
  const hosts = ada.page.locator(".link-host");
  await expect(ada.post("three")).toBeVisible();
  await expect(hosts).toHaveText(["(evil.example)"]);
});

test("pasted-code-loses-indentation", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const code = "  def greet(name):\n      if name:\n\tprint(name)\n\n      return  name";
  await ada.box.fill(`\n${code}\n`);
  await ada.box.press("Enter");
  await expect(ada.post("def greet")).toContainText("Saved on");
  expect(await ada.post("def greet").locator(".markdown").innerText()).toBe(code);
});

test("half-an-emoji-loses-the-message", async ({ world }) => {
  const [ada] = await world.community("Ada");
  await expect(ada.bot.say("Cut \ud83d")).rejects.toThrow("JSON");
  await ada.box.focus();
  await ada.page.evaluate(() => document.execCommand("insertText", false, `Minutes ${"😀".slice(0, 1)} end`));
  await ada.box.press("Enter");
  await expect(ada.post("Minutes \ufffd end")).toContainText("Saved on");
});

test("a link with no address, and generated posts, are all drawn", async ({ world }) => {
  const [ada] = await world.community("Ada");
  const generated = fc.sample(posts, 40).map((text) => `${text.slice(0, MAX_MESSAGE_BYTES / 4).toWellFormed()}.`);
  for (const text of ["[x]()", ...generated, "That is all"]) await ada.bot.say(text);
  await expect(ada.post("That is all")).toBeVisible();
  await expect(ada.page.getByRole("log").locator("article .markdown")).toHaveCount(generated.length + 2);
});

test("a post that fails to draw leaves the rest of the channel working", async ({ world }) => {
  const [ada] = await world.community("Ada");
  // No text is known to fail, so one post is damaged on its way to the page.
  const damage = (_: string, value: { text?: string } | null) =>
    value?.text === "Damaged" ? { ...value, reactions: null } : value;
  await ada.intercept({ toPage: (text, pass) => pass(JSON.stringify(JSON.parse(text, damage))) });
  for (const text of ["Before", "Damaged"]) await ada.bot.say(text);
  await expect(ada.post("This message cannot be shown.")).toContainText("Ada");
  await ada.say("After");
  await expect(ada.post(/Before|After/)).toHaveCount(2);
  await ada.inspect("unshowable-post");
});
