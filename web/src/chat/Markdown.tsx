// Members' words on screen. The parsed tree becomes React elements from a fixed list, never HTML, so no text can add
// a script, a style or a request.

import { createElement, Fragment, memo, type ReactNode, useState } from "react";
import { useShallow } from "zustand/shallow";
import type { Person, Post } from "../api/types";
import { showProfile } from "../people/Profile";
import { useSeat } from "../state/community";
import { withMessageLinks } from "./links";
import { type Markup, parse } from "./markup";

/** What is drawn of a long message until the reader asks for the rest, so that nobody can take over the screen. */
const FOLD = { characters: 2000, lines: 20 };

type Mention = Person | { name: string };

const group = (children: ReactNode[]) => createElement(Fragment, null, ...children);

const draw = (nodes: Markup[], mentions: Mention[]) => group(nodes.map((node) => element(node, mentions)));

function element(node: Markup, mentions: Mention[]): ReactNode {
  switch (node.kind) {
    case "text":
      return withMessageLinks(node.text, (text) => withMentions(text, mentions));
    case "code":
    case "pre":
      return createElement(node.kind, null, node.text);
    case "break":
      return <br />;
    case "group":
      return draw(node.children, mentions);
    case "heading":
      return <p className="heading">{draw(node.children, mentions)}</p>;
    case "li":
      if (!node.marker) return <li>{draw(node.children, mentions)}</li>;
      return (
        <li>
          {node.marker} {draw(node.children, mentions)}
        </li>
      );
    case "link":
      return <Link {...node}>{draw(node.children, [])}</Link>;
    default:
      return createElement(node.kind, null, draw(node.children, mentions));
  }
}

/** Marks each `@name` of a person or a role that the message really notifies. */
function withMentions(text: string, mentions: Mention[]): ReactNode {
  if (mentions.length === 0) return text;
  const longestFirst = mentions.filter(({ name }) => name).sort((a, b) => b.name.length - a.name.length);
  return group(
    text.split(/(?=@)/).map((part) => {
      const named = longestFirst.find(
        ({ name }) => part.slice(0, name.length + 1).toLowerCase() === `@${name.toLowerCase()}`,
      );
      if (!named) return part;
      const mention =
        "key" in named ? (
          <button type="button" className="mention" tabIndex={-1} onClick={() => showProfile(named)}>
            @<bdi>{named.name}</bdi>
          </button>
        ) : (
          <span className="mention">
            @<bdi>{named.name}</bdi>
          </span>
        );
      return group([mention, part.slice(named.name.length + 1)]);
    }),
  );
}

/** Also shows where it really leads, if its words are not its address or its address could pass for another. */
function Link({ href, host, masked, children }: { href: string; host: string; masked: boolean; children: ReactNode }) {
  const misleading = masked || host.includes("xn--");
  return (
    <a href={href} target="_blank" rel="noopener noreferrer" dir={masked ? undefined : "ltr"}>
      {children}
      {misleading && " "}
      {misleading && <bdi className="link-host">({host})</bdi>}
    </a>
  );
}

export const Markdown = memo(function Markdown({
  text,
  mentions: post,
  edited,
}: {
  text: string;
  mentions?: Pick<Post, "mentions" | "mentionsRoles" | "mentionsEveryone">;
  edited?: boolean;
}) {
  const [whole, setWhole] = useState(false);
  const roles = useSeat(
    useShallow(({ layout }) =>
      post?.mentionsRoles.map((role) => layout.memberRoles.find(({ id }) => id === role)?.name ?? ""),
    ),
  );
  const crowds = [...(roles ?? []), ...(post?.mentionsEveryone ? ["everyone"] : [])];
  const mentions = [...crowds.map((name) => ({ name })), ...(post?.mentions ?? [])];
  const shown = whole ? text : text.slice(0, FOLD.characters).split("\n", FOLD.lines).join("\n");
  return (
    <div className="markdown" dir="auto" data-edited={edited || undefined}>
      {draw(parse(shown), mentions)}
      {edited && <span className="edited"> (edited)</span>}
      {shown.length < text.length && (
        <button type="button" className="link unfold" onClick={() => setWhole(true)}>
          Show the rest
        </button>
      )}
    </div>
  );
});
