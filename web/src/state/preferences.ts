// What this browser remembers. None of it is secret, and none leaves the device.

import { create } from "zustand";
import { persist } from "zustand/middleware";

export const THEMES = ["system", "light", "dark"] as const;
export type Theme = (typeof THEMES)[number];

interface Preferences {
  theme: Theme;
  notify: boolean;
  /** Relays notify this browser while the site is closed. */
  whileClosed?: boolean;
  /** They share one push subscription. If unset, that depends on the browser. */
  oneSubscription?: boolean;
  /** The identity whose backup has been saved or put off. */
  backupSeen?: string;
  /** The identity whose key has been saved from here, though perhaps with no community. */
  keySaved?: string;
  /** When the site's reminder to save a backup was last put off, in Unix milliseconds. */
  backupPutOffAt?: number;
  /** The member’s own void actions that they have been told of. */
  voidSeen?: string[];
  /** The notices about checkpoints that have been dismissed, as COMMUNITY/KIND. */
  checkpointSeen?: string[];
  lastCommunity?: string;
  lastChannel: Record<string, string>;
  /** Closed categories, as COMMUNITY/CATEGORY. */
  collapsed: Record<string, boolean>;
}

export const usePreferences = create<Preferences>()(
  persist((): Preferences => ({ theme: "system", notify: true, lastChannel: {}, collapsed: {} }), {
    name: "preferences",
  }),
);

export function prefer(change: Partial<Preferences> | ((now: Preferences) => Partial<Preferences>)) {
  // It writes all of them, and a tab that was frozen has missed the others' changes.
  usePreferences.persist?.rehydrate();
  usePreferences.setState(change);
}

addEventListener("storage", ({ key }) => key === "preferences" && usePreferences.persist.rehydrate());
