// What is drawn of a long message until the reader asks for the rest, so that nobody can take over the screen.
// The tree is cut and not the text, since half of a link or of some formatting would mean something else.

import { BLOCKS, type Markup } from "./markup.ts";

const FOLD = { characters: 2000, lines: 20 };
/** A word that the fold would split is left out, unless it is longer than this. A link to a message is shorter. */
const SPLIT_WORD = /(?<!\S)\S{1,200}$|[\ud800-\udbff]$/;

const sizeOf = (node: Markup): number =>
  "text" in node ? node.text.length : "children" in node ? node.children.reduce((sum, it) => sum + sizeOf(it), 0) : 0;

/** The beginning of a message, or nothing if all of it fits. */
export function folded(tree: Markup[]): Markup[] | undefined {
  let { characters, lines } = FOLD;
  let isCut = false;
  const takeText = (text: string) => {
    const taken = text.slice(0, characters).split("\n", lines + 1);
    const head = taken.join("\n");
    characters -= head.length;
    lines -= taken.length - 1;
    const rest = text.slice(head.length);
    isCut = rest.trim() !== "";
    return /^\S/.test(rest) ? head.replace(SPLIT_WORD, "") : head;
  };
  const take = (node: Markup): Markup | [] => {
    if (isCut) return [];
    if (node.kind === "break" || BLOCKS.has(node.kind)) lines--;
    isCut = lines < 0 || (node.kind === "link" && sizeOf(node) > characters);
    if (isCut) return [];
    if ("text" in node) return { ...node, text: takeText(node.text) };
    return "children" in node ? { ...node, children: node.children.flatMap(take) } : node;
  };
  const head = tree.flatMap(take);
  return isCut ? head : undefined;
}
