// The part of Markdown that suits chat. Its rules for documents swallow text that people type with no thought of
// formatting, such as `>_<`, a lone `+` or a Windows path. Here a mark counts only where it plainly formats something.

import markdownIt, { type StateBlock, type StateInline } from "markdown-it";

export const isWebAddress = (url: string) => /^https?:\/\//i.test(url) && URL.canParse(url);

/** How a line must look to open each kind of block. */
const OPENINGS = {
  blockquote: /^>+ +\S/,
  fence: /^```/,
  heading: /^#+ +\S(?!.*#\s*$)(?<!#)/,
  list: /^([-*]|\d+\.) +\S/,
};

export const parser = markdownIt("zero", { breaks: true, linkify: true, maxNesting: 12 }).enable([
  ...Object.keys(OPENINGS),
  "backticks",
  "emphasis",
  "link",
  "linkify",
  "newline",
  "strikethrough",
]);
parser.validateLink = isWebAddress;

const lineAt = ({ src, bMarks, tShift, eMarks }: StateBlock, line: number) =>
  src.slice((bMarks[line] ?? 0) + (tShift[line] ?? 0), eMarks[line]);

for (const [name, opening] of Object.entries(OPENINGS)) {
  const [rule] = markdownIt("zero").enable(name).block.ruler.getRules("");
  parser.block.ruler.at(
    name,
    (state, line, end, silent) => opening.test(lineAt(state, line)) && Boolean(rule?.(state, line, end, silent)),
    { alt: name === "list" ? ["paragraph", "blockquote"] : ["paragraph", "blockquote", "list"] },
  );
}

/** A backslash stops the next mark from formatting, and both are shown. Asterisks between digits multiply. */
const LITERAL = /\\[\\`*_~[\]]|(?<=\d)\*+(?=\d)/y;

parser.inline.ruler.before("backticks", "literal", (state: StateInline, silent: boolean) => {
  LITERAL.lastIndex = state.pos;
  const [text] = LITERAL.exec(state.src) ?? [];
  if (!text || state.pos + text.length > state.posMax) return false;
  if (!silent) state.pending += text;
  state.pos += text.length;
  return true;
});
