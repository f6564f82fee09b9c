// Turns a post's Markdown into a small tree. Any text gives a tree of bounded size and depth, and every link in it is
// a valid web address, so that drawing the tree cannot fail.

import type { Token } from "markdown-it";
import { isWebAddress, parser } from "./dialect.ts";

const TAGS = ["p", "blockquote", "ul", "ol", "em", "strong", "s"] as const;

export type Markup =
  | { kind: "text" | "code"; text: string }
  | { kind: "pre"; text: string; language?: string }
  | { kind: "break" }
  | { kind: (typeof TAGS)[number] | "heading" | "group"; children: Markup[] }
  /** In a numbered list, `marker` is the number as it was typed. */
  | { kind: "li"; marker?: string; children: Markup[] }
  /** `masked` is true unless the link's words plainly begin with its host. */
  | { kind: "link"; href: string; host: string; masked: boolean; children: Markup[] };

/** Emphasis can nest without limit, and a deep enough tree overflows the stack. Deeper formatting is dropped. */
export const MAX_DEPTH = 24;

/**
 * The parser's time and the tree's size grow with the number of characters that can start or end some formatting.
 * A text with more of them than this is shown as it was written, without being parsed.
 */
export const MAX_MARKS = 2000;
const MARKS = /[\n\r\\`*_~[\]>#+\-.):@]|\/\//g;
/** These change the order in which the characters after them are drawn. */
const STEERING = /[\u202a-\u202e\u2066-\u2069]/;
const LANGUAGE = /^[a-z][\w+#.-]{0,19}$/i;
const RIGHT_TO_LEFT = /[\p{scx=Hebr}\p{scx=Arab}\p{scx=Syrc}\p{scx=Thaa}\p{scx=Nkoo}\p{scx=Adlm}]/u;

export function parse(text: string): Markup[] {
  if ((text.match(MARKS)?.length ?? 0) > MAX_MARKS) return [{ kind: "pre", text }];
  const tokens = parser.parse(text, {}).flatMap((token) => (token.type === "inline" ? (token.children ?? []) : token));
  const root: Markup[] = [];
  const open = [root];
  let dropped = 0;
  const isSteered = STEERING.test(text);
  for (const [at, token] of tokens.entries()) {
    const siblings = open.at(-1) ?? root;
    if (token.nesting === 0) {
      siblings.push(leaf(token));
    } else if (dropped > 0 || open.length + token.nesting > MAX_DEPTH) {
      dropped += token.nesting;
    } else if (token.nesting === 1) {
      const children: Markup[] = [];
      siblings.push(branch(token, children, isSteered ? "" : (tokens[at + 1]?.content ?? "")));
      const title = token.attrGet("title");
      if (title) siblings.push({ kind: "text", text: ` "${title}"` });
      open.push(children);
    } else {
      open.pop();
    }
  }
  return root;
}

/** `words` is the text that comes first in it. */
function branch(token: Token, children: Markup[], words: string): Markup {
  if (token.type === "link_open") {
    // The parser does not call `validateLink` for every link: `[x]()` comes through with an empty address.
    const href = String(token.attrGet("href"));
    if (!isWebAddress(href)) return { kind: "group", children };
    const [{ host }, shown] = [new URL(href), /^(?:https?:\/\/)?([^/?#]*)/i.exec(words)?.[1]?.toLowerCase()];
    return { kind: "link", href, host, masked: token.markup !== "linkify" || shown !== host, children };
  }
  if (token.type === "heading_open") return { kind: "heading", children };
  if (token.tag === "li") return { kind: "li", marker: token.info ? token.info + token.markup : undefined, children };
  const tag = token.hidden ? undefined : TAGS.find((tag) => tag === token.tag);
  return { kind: tag ?? "group", children };
}

function leaf({ type, content, info, markup }: Token): Markup {
  if (type === "softbreak" || type === "hardbreak") return { kind: "break" };
  if (type === "code_inline") return { kind: "code", text: content };
  if (type !== "fence") return { kind: "text", text: content };
  if (LANGUAGE.test(info.trim()) && content.trim()) return { kind: "pre", text: content, language: info.trim() };
  // Anything else on the opening line is where a paste begins.
  const text = info.trim() ? `${info}\n${content}` : content;
  return text.trim() ? { kind: "pre", text } : { kind: "text", text: markup };
}

export const BLOCKS = new Set<Markup["kind"]>(["p", "li", "heading", "pre"]);

/** The words alone, for places that show only a line. Each of its lines, and its code, keeps its own direction. */
export function plain(text: string): string {
  const isMixed = RIGHT_TO_LEFT.test(text);
  const words = (node: Markup): string => {
    if (node.kind === "break") return "\n";
    let inside = "text" in node ? node.text : node.children.map(words).join("");
    if (isMixed && (node.kind === "code" || node.kind === "pre")) inside = inside.replace(/.+/g, "\u2066$&\u2069");
    if (node.kind === "li" && node.marker) return `\n${node.marker} ${inside}\n`;
    return BLOCKS.has(node.kind) ? `\n${inside}\n` : inside;
  };
  const lines = parse(text).map(words).join("").trim().split(/\n+/);
  const isolated = isMixed && lines.length > 1 ? lines.map((line) => `\u2068${line}\u2069`) : lines;
  return isolated.join(" ").replace(/ +/g, " ");
}

/** The text outside code and links, which alone can mention anyone. */
export function prose(text: string): string {
  const words = (node: Markup): string[] => {
    if (node.kind === "text") return [node.text];
    return "children" in node && node.kind !== "link" ? node.children.flatMap(words) : [];
  };
  return parse(text).flatMap(words).join("\n");
}

/** A post's text, or without any the name of its first file. */
export const gist = ({ text, files }: { text: string; files: { name: string }[] }) => text || (files[0]?.name ?? "");
