// Where the member is, kept in the address bar: #/COMMUNITY/CHANNEL or #/COMMUNITY/PAGE.

import { create } from "zustand";
import type { Cursor } from "../api/types";
import { setDrawer } from "./overlays";

interface Route {
  community?: string;
  place?: string;
  /** A post to show, in place of the newest. */
  post?: Cursor;
}

function read(): Route {
  const [, community, place, at, id] = location.hash.split("/");
  return { community: community || undefined, place, post: id ? { at: Number(at), id } : undefined };
}

export const useRoute = create<Route>(read);

addEventListener("hashchange", () => useRoute.setState(read(), true));

export function href(community: string, place?: string, post?: Cursor): string {
  return ["#", community, place, post?.at, post?.id].filter((part) => part !== undefined).join("/");
}

export function go(community: string, place?: string, post?: Cursor) {
  const target = href(community, place, post);
  setDrawer(false);
  if (target === location.hash) useRoute.setState(read(), true);
  else location.hash = target;
}
