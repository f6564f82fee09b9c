// Whom staff have picked out as raiders. It lasts as long as the tab, since they look at the channels in between.

import { create } from "zustand";
import { createJSONStorage, persist } from "zustand/middleware";
import { useCommunity } from "../state/community";
import { HOUR } from "../ui/format";
import type { Window } from "./Arrivals";

export const ANY_TIME = 0;
export const ANY_INVITE = "any";
export const WHOLE_SPAN: Window = { since: null, until: null };

/** The part of a window that the chart still shows. Nobody must be chosen by a time that cannot be seen. */
export function onChart({ since, until }: Window, start: number | null): Window {
  const isShown = (at: number | null) => at !== null && start !== null && at > start;
  return { since: isShown(since) ? since : null, until: isShown(until) ? until : null };
}

interface Choice {
  /** How many seconds the chart goes back. */
  span: number;
  window: Window;
  invite: string;
  /** The keys of those who were unticked. */
  spared: string[];
  /** The keys of those who were ticked, though they would be left out. */
  added?: string[];
}

const FIRST: Choice = { span: HOUR, window: WHOLE_SPAN, invite: ANY_INVITE, spared: [] };

const useChoices = create<Record<string, Choice>>()(
  persist(() => ({}), { name: "raids", storage: createJSONStorage(() => sessionStorage) }),
);

export function useRaidChoice() {
  const { id } = useCommunity();
  const choice = useChoices((choices) => choices[id] ?? FIRST);
  const change = (changes: Partial<Choice>) => useChoices.setState({ [id]: { ...choice, ...changes } });
  return [choice, change] as const;
}
