// Keeping what is read of reports, notes and appeals up to date.

import { use, useEffect, useRef, useState } from "react";
import { onPush, type Params, type Result } from "../api/connection";
import type { Cases, Filed } from "../api/types";
import { CommunityId, useAsk, useCommunity, useQuery } from "../state/community";
import { toast } from "../state/overlays";
import { useStore } from "../state/store";

/** In bytes. The client refuses a longer text, and says so. */
export const MAX_TEXT = 1500;

/** Asks the relays once, and again every `everyMs`. Meanwhile it shows what the device has, whenever that changes. */
export function useFiled<M extends "reports" | "notes" | "ownBan">(method: M, params: Params<M>, everyMs?: number) {
  const ask = useAsk();
  const id = use(CommunityId);
  const query = useQuery(method, { ...params, fetch: false });
  const held = useRef(query.data);
  held.current = query.data;
  const [fetched, setFetched] = useState<{ request: string; data?: Result<M>; replaces?: Result<M> }>();
  const request = JSON.stringify(params);
  // biome-ignore lint/correctness/useExhaustiveDependencies: `retry` always does the same
  useEffect(() => {
    const done = (data?: Result<M>) => {
      setFetched({ request, data, replaces: held.current });
      query.retry();
    };
    // The query meets the same failure, and shows it.
    const fetch = () => ask(method, JSON.parse(request)).then(done, () => done());
    fetch();
    const timer = everyMs && setInterval(fetch, everyMs);
    const stop = onPush((push) => push.event === "reports" && push.community === id && query.retry());
    return () => {
      clearInterval(timer);
      stop();
    };
  }, [ask, id, method, request, everyMs]);
  const isFetching = fetched?.request !== request;
  // The query rests between two answers, and its last is from before the relays were asked.
  const isStale = !isFetching && fetched.data !== undefined && fetched.replaces === query.data;
  return { ...query, data: isStale ? fetched.data : query.data, isFetching };
}

/** How many reported posts and appeals wait. For staff, this is what has the client watch for more. */
export function useWaitingCases(): number {
  const ask = useAsk();
  const { id, permissions } = useCommunity();
  const isOpen = useStore((store) => store.link === "open");
  const isStaff = permissions.length > 0;
  const [waiting, setWaiting] = useState<{ id: string; count: number }>();
  useEffect(() => {
    if (!isStaff || !isOpen) return;
    const show = ({ waiting, appeals }: Cases) => setWaiting({ id, count: waiting + appeals });
    const load = (fetch: boolean) => ask("reports", { limit: 0, fetch }).then(show, () => setWaiting(undefined));
    load(true);
    return onPush((push) => push.event === "reports" && push.community === id && load(false));
  }, [ask, id, isStaff, isOpen]);
  return isStaff && waiting?.id === id ? waiting.count : 0;
}

/** Says how a filing went. */
export function told(text: string) {
  return ({ saved, unproven }: Filed) => {
    if (!saved) toast("Not sent yet. Folkmoot keeps at it until most of the relays have it.", "trouble");
    else if (unproven)
      toast(`${text} The relays no longer have all of that message, so some of it is not proven.`, "trouble");
    else toast(text);
  };
}
