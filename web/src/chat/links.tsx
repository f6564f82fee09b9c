// Links to messages. One holds no key and no text, so it is of use only to those who can read the channel.

import { Link2 } from "lucide-react";
import { createElement, Fragment, type ReactNode } from "react";
import type { Community, Post } from "../api/types";
import { placeName } from "../direct/conversations";
import { siteAddress } from "../site/mode";
import { go } from "../state/route";
import { useStore } from "../state/store";

const PREFIX = "folkmoot:message/";
const LINK = /(folkmoot:message\/[0-9a-f]{64}\/[0-9a-f]{32}\/\d{1,15}\/[0-9a-f]{40})/;

/** It is a web address if the community has a web app, or this is one. */
export function linkTo({ id: community, appUrl }: Community, { channel, at, id }: Post): string {
  const app = appUrl ?? siteAddress();
  return `${app ? `${app}#` : ""}${PREFIX}${[community, channel, at, id].join("/")}`;
}

/** What to draw for a web address that ends in such a link. It opens here, whichever app the address names. */
export function asMessageLink(address: string): ReactNode {
  const [before, link, after] = address.split(LINK);
  return link && before?.endsWith("#") && after === "" ? <MessageLink link={link} /> : undefined;
}

/** Has `draw` make the text between the links. */
export function withMessageLinks(text: string, draw: (text: string) => ReactNode): ReactNode {
  if (!text.includes(PREFIX)) return draw(text);
  const parts = text.split(LINK).map((part, i) => (i % 2 ? createElement(MessageLink, { link: part }) : draw(part)));
  return createElement(Fragment, null, ...parts);
}

function MessageLink({ link }: { link: string }) {
  const [community = "", channel, at, id = ""] = link.slice(PREFIX.length).split("/");
  const name = useStore(({ seats }) => placeName(seats[community], channel));
  if (name === undefined) return <i className="help">A link to a message that you cannot read</i>;
  return (
    <button type="button" className="mention" onClick={() => go(community, channel, { at: Number(at), id })}>
      <Link2 /> Message in {name[0]}
      <bdi>{name.slice(1)}</bdi>
    </button>
  );
}
