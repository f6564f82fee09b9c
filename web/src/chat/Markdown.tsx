// Members' words on screen. The parsed tree becomes React elements from a fixed list, never HTML, so no text can add
// a script, a style or a request.

import { createElement, Fragment, memo, type ReactNode, useState } from "react";
import { useShallow } from "zustand/shallow";
import type { Person, Post } from "../api/types";
import { showProfile } from "../people/Profile";
import { useSeat } from "../state/community";
import { folded } from "./fold";
import { asMessageLink, withMessageLinks } from "./links";
import { type Markup, parse } from "./markup";
import { namedAt } from "./named";

type Mention = Person | { name: string };

const group = (children: ReactNode[]) => createElement(Fragment, null, ...children);

const draw = (nodes: Markup[], mentions: Mention[]) => group(nodes.map((node) => element(node, mentions)));

function element(node: Markup, mentions: Mention[]): ReactNode {
  switch (node.kind) {
    case "text":
      return withMessageLinks(node.text, (text) => withMentions(text, mentions));
    case "code":
      return <code dir="ltr">{node.text}</code>;
    case "pre":
      return (
        <>
          {node.language && <p className="language">{node.language}</p>}
          <pre dir="ltr">{node.text}</pre>
        </>
      );
    case "blockquote":
    case "ul":
    case "ol":
      return createElement(node.kind, { dir: "auto" }, draw(node.children, mentions));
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
      return (!node.masked && asMessageLink(node.href)) || <Link {...node}>{draw(node.children, [])}</Link>;
    default:
      return createElement(node.kind, null, draw(node.children, mentions));
  }
}

/** Marks each `@name` of a person or a role that the message really notifies. */
function withMentions(text: string, mentions: Mention[]): ReactNode {
  if (mentions.length === 0) return text;
  return group(
    text.split(/(?=@)/).map((part) => {
      const [named] = part.startsWith("@") ? namedAt(part.slice(1), mentions) : [];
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
  unfolded,
}: {
  text: string;
  mentions?: Pick<Post, "mentions" | "mentionsRoles" | "mentionsEveryone">;
  edited?: boolean;
  unfolded?: boolean;
}) {
  const [whole, setWhole] = useState(false);
  const roles = useSeat(
    useShallow(({ layout }) =>
      post?.mentionsRoles.map((role) => layout.memberRoles.find(({ id }) => id === role)?.name ?? ""),
    ),
  );
  const crowds = [...(roles ?? []), ...(post?.mentionsEveryone ? ["everyone"] : [])];
  const mentions = [...crowds.map((name) => ({ name })), ...(post?.mentions ?? [])];
  if (unfolded && !whole) setWhole(true);
  const tree = parse(text);
  const head = whole ? undefined : folded(tree);
  return (
    <div className="markdown" dir="auto" data-edited={edited || undefined}>
      {draw(head ?? tree, mentions)}
      {edited && <span className="edited"> (edited)</span>}
      {head && (
        <button type="button" className="link unfold" onClick={() => setWhole(true)}>
          Show the rest
        </button>
      )}
    </div>
  );
});
