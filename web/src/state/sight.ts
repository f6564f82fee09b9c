// Tells the client which unread marks this page can show. Each costs a download, so it looks for no others.

import { useEffect, useMemo } from "react";
import { create } from "zustand";
import { call } from "../api/connection";
import { isMuted, settingsOf } from "./settings";
import { useStore } from "./store";

export interface Sight {
  /** The channels whose rows are drawn. */
  channels: string[];
  /** Of each list, only the first unread channel matters. */
  firstOf: string[][];
}

/** The rows that fly past in a scroll are not asked about. */
const SETTLE_MS = 120;

const useSights = create<Record<string, Sight | undefined>>(() => ({}));

/** For the list of a community's channels, while that is on the page. */
export function useShowing(community: string, sight: Sight) {
  useEffect(() => {
    useSights.setState({ [community]: sight });
    return () => useSights.setState({ [community]: undefined });
  }, [community, sight]);
}

/** For each community in the rail. Its dot needs one unread channel, wherever that is. */
export function useWatchingUnread(community: string) {
  const shown = useSights((sights) => sights[community]);
  const all = useStore((store) => store.seats[community]?.layout.channels);
  const settings = useStore(settingsOf);
  const linked = useStore((store) => store.link === "open");
  const request = useMemo(() => {
    if (!all) return;
    const { channels = [], firstOf = [] } = shown ?? {};
    const listed = new Set([...channels, ...firstOf.flat()]);
    const rest = all.filter(({ id, readable }) => readable && !listed.has(id)).map(({ id }) => id);
    const unmuted = (ids: string[]) => ids.filter((id) => !isMuted(settings, id));
    return JSON.stringify({ channels: unmuted(channels), firstOf: [...firstOf, rest].map(unmuted) });
  }, [shown, all, settings]);

  useEffect(() => {
    if (!request || !linked) return;
    const tell = () => call("watchUnread", JSON.parse(request), community).catch(console.warn);
    const timer = setTimeout(tell, SETTLE_MS);
    return () => clearTimeout(timer);
  }, [community, request, linked]);
}
