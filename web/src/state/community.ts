// Hooks for screens inside one community.

import { createContext, use, useCallback, useEffect, useMemo, useRef, useState } from "react";
import { type CommunityMethod, call, type Params, type Result } from "../api/connection";
import type { Community, Done, Permission, Person, Unread } from "../api/types";
import { messageOf, toast } from "./overlays";
import { isMuted, settingsOf } from "./settings";
import { type Seat, useStore } from "./store";

export const CommunityId = createContext("");

export function useSeat<T>(select: (seat: Seat) => T): T {
  const id = use(CommunityId);
  return useStore((store) => select(store.seats[id] as Seat));
}

export const useCommunity = () => useSeat((seat) => seat.community);
export const useChannels = () => useSeat((seat) => seat.layout.channels);

/** The channels to show as unread. A muted one is so only for a mention. */
export function useUnread(community: string): ReadonlyMap<string, Unread> {
  const unread = useStore((store) => store.seats[community]?.unread);
  const settings = useStore(settingsOf);
  return useMemo(
    () => new Map([...(unread ?? [])].filter(([channel, { mentions }]) => mentions > 0 || !isMuted(settings, channel))),
    [unread, settings],
  );
}

/** Whether to offer an action. Every other client checks it again. */
export function may(community: Community, permission: Permission, target?: Person): boolean {
  return community.permissions.includes(permission) && (!target || target.rank < community.me.rank);
}

export type Ask = <M extends CommunityMethod>(method: M, params: Params<M>) => Promise<Result<M>>;

export function useAsk(): Ask {
  const id = use(CommunityId);
  return useCallback((method, params) => call(method, params, id), [id]);
}

/** Says how a staff action went. */
export function report(
  text: string,
  unfinished = "Not finished yet. Folkmoot keeps at it until most of the relays have it. See the audit log.",
) {
  return ({ saved, stillReading }: Done) => {
    if (!saved) toast(unfinished, "trouble");
    else if (stillReading) toast(`${text} They can still read until the key changes.`, "trouble");
    else toast(text);
  };
}

export interface Query<T> {
  data?: T;
  error?: string;
  /** False while `data` is still the answer to earlier parameters. */
  current: boolean;
  retry(): void;
}

/** A busy community changes many times a second, which is more often than a list is worth reading. */
const REFRESH_MS = 700;

/** Asks now, and again as the community changes. Keeps the last answer on screen meanwhile. */
export function useQuery<M extends CommunityMethod>(method: M, params: Params<M>, everyMs?: number): Query<Result<M>> {
  const ask = useAsk();
  const id = use(CommunityId);
  const [state, setState] = useState<{ data?: Result<M>; error?: string; answers?: string }>({});
  const reload = useRef(() => {});
  const request = JSON.stringify(params);

  useEffect(() => {
    let live = true;
    let busy = false;
    let due = false;
    const load = async () => {
      due = true;
      if (busy) return;
      busy = true;
      while (due && live) {
        due = false;
        const next = await ask(method, JSON.parse(request)).then(
          (data) => ({ data }),
          (error) => ({ error: messageOf(error) }),
        );
        if (live) setState({ ...next, answers: request });
        await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
      }
      busy = false;
    };
    reload.current = load;
    load();
    const timer = everyMs && setInterval(load, everyMs);
    const unsubscribe = useStore.subscribe((now, before) => {
      if (now.link !== before.link || now.seats[id]?.community !== before.seats[id]?.community) load();
    });
    return () => {
      live = false;
      clearInterval(timer);
      unsubscribe();
    };
  }, [ask, id, method, request, everyMs]);

  return { data: state.data, error: state.error, current: state.answers === request, retry: () => reload.current() };
}
