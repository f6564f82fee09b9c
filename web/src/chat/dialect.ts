// The part of Markdown that suits chat. Its rules for documents swallow text that people type with no thought of
// formatting, such as `>_<`, a lone `+` or a Windows path. Here a mark counts only where it plainly formats something.

import markdownIt, { type StateBlock, type StateInline } from "markdown-it";

export const isWebAddress = (url: string) => /^https?:\/\//i.test(url) && URL.canParse(url);

/** How a line must look to open each kind of block. */
const OPENINGS = {
  blockquote: /^>+ +\S/,
  fence: /^```/,
  heading: /^#+ +\S(?!.*#\s*$)(?<!#)/,
  list: /^([-*]|\d+\.) +(?!\* )\S/,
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
parser.normalizeLinkText = (text) => text;

/** What follows a match that has taken a login, as in `https://guest:tide@files.example`, for the host. */
const REST_OF_LOGIN = /^(:\w|[^\s/?#]*@)/;
const stock = markdownIt().linkify;
for (const scheme of ["http:", "https:"])
  parser.linkify.add(scheme, {
    validate(text, at) {
      const end = at + stock.testSchemaAt(text, scheme, at);
      const endsInHost = !/[/?#]/.test(text.slice(at + "//".length, end));
      return endsInHost && REST_OF_LOGIN.test(text.slice(end)) ? 0 : end - at;
    },
  });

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

/** Markdown drops the spaces that begin each line of a paragraph, which pasted code cannot do without. */
parser.inline.ruler.at("newline", (state: StateInline, silent: boolean) => {
  if (state.src[state.pos] !== "\n") return false;
  if (!silent) state.push("softbreak", "br", 0);
  state.pos += 1;
  return true;
});
parser.core.ruler.after("block", "indentation", ({ src, tokens }) => {
  const lines = src.split("\n");
  for (const [at, { type, level, map }] of tokens.entries()) {
    const words = tokens[at + 1];
    if (type === "paragraph_open" && level === 0 && map && words)
      words.content = /^[ \t]*/.exec(lines[map[0]] ?? "")?.[0] + words.content;
  }
});

/** A backslash stops the next mark from formatting, and both are shown. `__init__` is a name, `"*"` a quoted mark, and `*_*` a face. */
const LITERAL = /\\[\\`*_~[\]]|__[a-z]+__|(?<=(?:^|[\s(=,[{])(["']))[*_]+(?=\1)|(?<=\[)[*_]+(?=\])|\*_+\*/y;
const RUN = /\*+|_+/y;

/** A space, or a character of a script that is written without any. */
const EDGE = String.raw`[\s\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{scx=Hang}\p{scx=Thai}\p{ExtPict}\uff01-\uff1f—]`;
/** Emphasis begins only where a word does, and ends only where one does. Elsewhere an asterisk multiplies, or names files. */
const OPENS = new RegExp(
  String.raw`(?<=(^|${EDGE}|\.\.|…|\p{L}[*_]+/)[*_~"'¿¡\p{Ps}\p{Pi}]*)(\*+(?!\*)|_+(?!_))(?![\s/,;)]|\.\w|$)`,
  "uy",
);
const CLOSES = new RegExp(String.raw`(?<![\s/(]|^)[*_](?=[*_]*($|${EDGE}|[^*_\p{L}\p{N}\p{Ps}]))`, "uy");

function literalAt({ src, pos }: StateInline): string | undefined {
  const match = (pattern: RegExp) => Object.assign(pattern, { lastIndex: pos }).exec(src)?.[0];
  const run = match(RUN);
  return match(LITERAL) ?? (run && !match(OPENS) && !match(CLOSES) ? run : undefined);
}

parser.inline.ruler.before("backticks", "literal", (state: StateInline, silent: boolean) => {
  const text = literalAt(state);
  if (!text || state.pos + text.length > state.posMax) return false;
  if (!silent) state.pending += text;
  state.pos += text.length;
  return true;
});

/** A mark that can only close is left to Markdown's own rules, which would let it open too, as in `^_^ thanks ^_^`. */
parser.inline.State = class extends parser.inline.State {
  override scanDelims(start: number, canSplitWord: boolean) {
    const run = super.scanDelims(start, canSplitWord);
    const opens = this.src[start] === "~" || Object.assign(OPENS, { lastIndex: start }).test(this.src);
    return { ...run, can_open: run.can_open && opens };
  }
};
