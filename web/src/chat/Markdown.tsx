// Members' words on screen. The parser's tokens become React elements from a fixed list, never HTML, so no text can
// add a script, a style or a request.

import markdownIt, { type Token } from "markdown-it";
import { createElement, Fragment, memo, type ReactNode, useState } from "react";
import type { Person } from "../api/types";
import { showProfile } from "../people/Profile";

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
parser.validateLink = (url) => /^https?:\/\//i.test(url) && URL.canParse(url);

const TAGS = new Set(["p", "blockquote", "ul", "ol", "li", "em", "strong", "s"]);
/** Emphasis can nest without limit, and a deep enough tree overflows the stack. */
const DEEPEST = 24;
/** What is drawn of a long message until the reader asks for the rest, so that nobody can take over the screen. */
const FOLD = { characters: 2000, lines: 20 };

function draw(tokens: Token[], mentions: Person[]): ReactNode[] {
  const stack: { open?: Token; children: ReactNode[] }[] = [];
  let level: (typeof stack)[number] = { children: [] };
  let ignored = 0;
  for (const token of tokens) {
    if (token.nesting !== 0 && (ignored > 0 || stack.length + token.nesting > DEEPEST)) {
      ignored += token.nesting;
    } else if (token.nesting === 1) {
      stack.push(level);
      level = { open: token, children: [] };
    } else if (token.nesting === -1) {
      const element = enclose(level.open ?? token, level.children);
      level = stack.pop() ?? level;
      level.children.push(element);
    } else {
      level.children.push(leaf(token, mentions));
    }
  }
  return level.children;
}

/** The words alone, for places that show only a line. */
export function plain(text: string): string {
  const words = ({ children, content, type }: Token): string =>
    children?.map(words).join("") ?? (type.endsWith("break") ? " " : content);
  return parser.parse(text, {}).map(words).filter(Boolean).join(" ");
}

const group = (children: ReactNode[]) => createElement(Fragment, null, ...children);

function enclose(open: Token, children: ReactNode[]): ReactNode {
  if (open.type === "link_open")
    return <Link href={String(open.attrGet("href"))} masked={open.markup !== "linkify"} label={group(children)} />;
  if (open.type === "heading_open") return <p className="heading">{group(children)}</p>;
  if (open.hidden || !TAGS.has(open.tag)) return group(children);
  return createElement(open.tag, open.tag === "ol" ? { start: Number(open.attrGet("start") ?? 1) } : null, ...children);
}

function leaf(token: Token, mentions: Person[]): ReactNode {
  switch (token.type) {
    case "inline":
      return group(draw(token.children ?? [], mentions));
    case "code_inline":
      return <code>{token.content}</code>;
    case "fence":
      return <pre>{token.content}</pre>;
    case "softbreak":
    case "hardbreak":
      return <br />;
    default:
      return withMentions(token.content, mentions);
  }
}

/** Marks each `@name` of someone whom the message really notifies. */
function withMentions(text: string, mentions: Person[]): ReactNode {
  if (mentions.length === 0) return text;
  const longestFirst = mentions.filter(({ name }) => name).sort((a, b) => b.name.length - a.name.length);
  return group(
    text.split(/(?=@)/).map((part) => {
      const person = longestFirst.find(({ name }) => part.startsWith(`@${name}`));
      if (!person) return part;
      const mention = (
        <button type="button" className="mention" tabIndex={-1} onClick={() => showProfile(person)}>
          @<bdi>{person.name}</bdi>
        </button>
      );
      return group([mention, part.slice(person.name.length + 1)]);
    }),
  );
}

/** Also shows where it really leads, if its words are not its address or its address could pass for another. */
function Link({ href, masked, label }: { href: string; masked: boolean; label: ReactNode }) {
  const { host } = new URL(href);
  const misleading = masked || host.includes("xn--");
  return (
    <a href={href} target="_blank" rel="noopener noreferrer">
      {label}
      {misleading && <bdi className="link-host"> ({host})</bdi>}
    </a>
  );
}

export const Markdown = memo(function Markdown({
  text,
  mentions = [],
  edited,
}: {
  text: string;
  mentions?: Person[];
  edited?: boolean;
}) {
  const [whole, setWhole] = useState(false);
  const shown = whole ? text : text.slice(0, FOLD.characters).split("\n", FOLD.lines).join("\n");
  return (
    <div className="markdown" dir="auto" data-edited={edited || undefined}>
      {group(draw(parser.parse(shown, {}), mentions))}
      {edited && <span className="edited"> (edited)</span>}
      {shown.length < text.length && (
        <button type="button" className="link unfold" onClick={() => setWhole(true)}>
          Show the rest
        </button>
      )}
    </div>
  );
});
