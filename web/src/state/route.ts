// Where the member is, kept in the address bar: #/COMMUNITY/CHANNEL, with /thread/ROOT after it in a thread, or #/COMMUNITY/PAGE, or an invite or a message's link.

import { create } from "zustand";
import type { Cursor } from "../api/types";
import { closeCoveringPanel, uncover } from "./overlays";

interface Route {
  community?: string;
  place?: string;
  /** The root of the thread to show. */
  thread?: string;
  /** A post to show, in place of the newest. */
  post?: Cursor;
  /** The invite that the page was opened with. */
  invite?: string;
}

function read(): Route {
  // Some programs escape the punctuation of a link that they pass on.
  const [, code] = /^#folkmoot(?::|%3A)invite(?:\/|%2F)(.*)/i.exec(location.hash) ?? [];
  if (code !== undefined) return { invite: `folkmoot:invite/${code}` };
  const [, community, place, ...rest] = location.hash.replace(/^#folkmoot:message/, "#").split("/");
  const thread = rest[0] === "thread" ? rest.splice(0, 2)[1] : undefined;
  const [at, id] = rest;
  return { community: community || undefined, place, thread, post: id ? { at: Number(at), id } : undefined };
}

export const useRoute = create<Route>(read);

addEventListener("popstate", () => history.state?.isPanel || closeCoveringPanel());
addEventListener("hashchange", () => {
  const route = read();
  // One who has only chosen a community has yet to choose a channel.
  if (route.place) uncover();
  useRoute.setState(route, true);
});

export function href(community: string, place?: string, post?: Cursor): string {
  return ["#", community, place, post?.at, post?.id].filter((part) => part !== undefined).join("/");
}

export const threadHref = (community: string, channel: string, root: string, post?: Cursor) =>
  href(community, `${channel}/thread/${root}`, post);

/** Goes on to where the present address really leads, so that the Back button skips it. */
export function redirect(target: string) {
  history.replaceState(null, "", location.href.replace(/#.*|$/, target));
  useRoute.setState(read(), true);
}

/** Takes the invite out of the address bar, and out of reach of the Back button. */
export function leaveInvite(community = "") {
  history.replaceState(null, "", href(community));
  useRoute.setState(read(), true);
}

export function go(community: string, place?: string, post?: Cursor) {
  goTo(href(community, place, post));
}

export function goTo(target: string) {
  uncover();
  if (target === location.hash) useRoute.setState(read(), true);
  else location.hash = target;
}
