import { useEffect, useState, useSyncExternalStore } from "react";
import { create } from "zustand";
import { useCommunity } from "./community";
import { useStore } from "./store";

/** The time by a community's relays. This device's own clock may be wrong. */
export function nowIn(community: string): number {
  return Date.now() + (useStore.getState().seats[community]?.community.clockCorrection ?? 0);
}

/** The value once it has stopped changing for a while. */
export function useSettled<T>(value: T, ms: number, initial: T = value): T {
  const [settled, setSettled] = useState(initial);
  useEffect(() => {
    const timer = setTimeout(() => setSettled(value), ms);
    return () => clearTimeout(timer);
  }, [value, ms]);
  return settled;
}

/** A glance at another tab is not worth catching up after. */
const LONG_HIDDEN_MS = 60_000;

function onVisibilityChange(listener: () => void) {
  document.addEventListener("visibilitychange", listener);
  return () => document.removeEventListener("visibilitychange", listener);
}

/** Whether this tab has been out of sight for a while. */
export function useLongHidden(): boolean {
  const hidden = useSyncExternalStore(onVisibilityChange, () => document.hidden);
  return useSettled(hidden, hidden ? LONG_HIDDEN_MS : 0, false) && hidden;
}

/** A browser has no event for a change of zone. */
const ZONE_CHECK_MS = 2000;
const zone = () => new Date().getTimezoneOffset();

/** Draws its caller again when the device moves to another time zone. */
export const useZone = create(zone);
setInterval(() => useZone.setState(zone(), true), ZONE_CHECK_MS);

export function useNow(everyMs: number): number {
  const { clockCorrection } = useCommunity();
  const [now, setNow] = useState(Date.now);
  useEffect(() => {
    const timer = setInterval(() => setNow(Date.now()), everyMs);
    return () => clearInterval(timer);
  }, [everyMs]);
  return now + clockCorrection;
}
