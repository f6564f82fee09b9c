// Turns a post's Markdown into a small tree. Any text gives a tree of bounded size and depth, and every link in it is
// a valid web address, so that drawing the tree cannot fail.

import markdownIt, { type Token } from "markdown-it";

const TAGS = ["p", "blockquote", "ul", "li", "em", "strong", "s"] as const;

export type Markup =
  | { kind: "text" | "code" | "pre"; text: string }
  | { kind: "break" }
  | { kind: (typeof TAGS)[number] | "heading" | "group"; children: Markup[] }
  | { kind: "ol"; start: number; children: Markup[] }
  /** `masked` is true if the link's words are not its address. */
  | { kind: "link"; href: string; host: string; masked: boolean; children: Markup[] };

/** Emphasis can nest without limit, and a deep enough tree overflows the stack. Deeper formatting is dropped. */
export const MAX_DEPTH = 24;

/**
 * The parser's time and the tree's size grow with the number of characters that can start or end some formatting.
 * A text with more of them than this is shown as it was written, without being parsed.
 */
export const MAX_MARKS = 2000;
const MARKS = /[\n\r\\`*_~[\]>#+\-.):@]|\/\//g;

const isWebAddress = (url: string) => /^https?:\/\//i.test(url) && URL.canParse(url);

const parser = markdownIt("zero", { breaks: true, linkify: true, maxNesting: 12 }).enable([
  "backticks",
  "blockquote",
  "emphasis",
  "escape",
  "fence",
  "heading",
  "link",
  "linkify",
  "list",
  "newline",
  "strikethrough",
]);
parser.validateLink = isWebAddress;

export function parse(text: string): Markup[] {
  if ((text.match(MARKS)?.length ?? 0) > MAX_MARKS) return [{ kind: "pre", text }];
  const tokens = parser.parse(text, {}).flatMap((token) => (token.type === "inline" ? (token.children ?? []) : token));
  const root: Markup[] = [];
  const open = [root];
  let dropped = 0;
  for (const token of tokens) {
    const siblings = open.at(-1) ?? root;
    if (token.nesting === 0) {
      siblings.push(leaf(token));
    } else if (dropped > 0 || open.length + token.nesting > MAX_DEPTH) {
      dropped += token.nesting;
    } else if (token.nesting === 1) {
      const children: Markup[] = [];
      siblings.push(branch(token, children));
      open.push(children);
    } else {
      open.pop();
    }
  }
  return root;
}

function branch(token: Token, children: Markup[]): Markup {
  if (token.type === "link_open") {
    // The parser does not call `validateLink` for every link: `[x]()` comes through with an empty address.
    const href = String(token.attrGet("href"));
    if (!isWebAddress(href)) return { kind: "group", children };
    return { kind: "link", href, host: new URL(href).host, masked: token.markup !== "linkify", children };
  }
  if (token.type === "heading_open") return { kind: "heading", children };
  if (token.tag === "ol") return { kind: "ol", start: Number(token.attrGet("start") ?? 1), children };
  const tag = token.hidden ? undefined : TAGS.find((tag) => tag === token.tag);
  return { kind: tag ?? "group", children };
}

function leaf({ type, content }: Token): Markup {
  if (type === "softbreak" || type === "hardbreak") return { kind: "break" };
  if (type === "code_inline") return { kind: "code", text: content };
  return { kind: type === "fence" ? "pre" : "text", text: content };
}

const BLOCKS = new Set<Markup["kind"]>(["p", "li", "heading", "pre"]);

/** The words alone, for places that show only a line. */
export function plain(text: string): string {
  const words = (node: Markup): string => {
    if (node.kind === "break") return " ";
    const inside = "text" in node ? node.text : node.children.map(words).join("");
    return BLOCKS.has(node.kind) ? ` ${inside} ` : inside;
  };
  return parse(text).map(words).join("").replace(/ +/g, " ").trim();
}
