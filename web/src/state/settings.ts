// The settings that follow a member from device to device. Those of one browser are in `preferences.ts`.

import { call, onPush } from "../api/connection";
import type { Account } from "../api/types";
import { complain } from "./overlays";
import { prefer, THEMES, type Theme } from "./preferences";
import { useStore } from "./store";

const NONE: Record<string, string> = {};
const muteKey = (channel: string) => `mute/${channel}`;
const chosenKey = (channel: string) => `notify/${channel}`;

export const settingsOf = ({ account }: { account?: Account }) =>
  account?.state === "ready" ? account.settings : NONE;

export const isMuted = (settings: Record<string, string | undefined>, channel: string) => muteKey(channel) in settings;

export const mute = (channel: string, muted: boolean) =>
  call("prefer", { key: muteKey(channel), value: muted ? "on" : null }).catch(complain);

export const isChosen = (settings: Record<string, string | undefined>, channel: string) =>
  chosenKey(channel) in settings;

/** Whether every post in a channel notifies, wherever notifications come while the site is closed. */
export const choose = (channel: string, chosen: boolean) =>
  call("prefer", { key: chosenKey(channel), value: chosen ? "on" : null }).catch(complain);

export function chooseTheme(theme: Theme) {
  prefer({ theme });
  call("prefer", { key: "theme", value: theme }).catch(complain);
}

/** Someone who has not touched this window for so long may have been at another device. */
const AWAY_MS = 60_000;

/** Tells the client when the member comes or goes, since that is when their devices should compare notes. */
export function followMember() {
  const sync = () => useStore.getState().account?.state === "ready" && call("syncDevices", {}).catch(console.warn);
  let touchedAt = Date.now();
  const onTouch = () => {
    if (Date.now() - touchedAt > AWAY_MS) sync();
    touchedAt = Date.now();
  };
  for (const event of ["focus", "blur"]) addEventListener(event, sync);
  for (const event of ["pointerdown", "keydown"]) addEventListener(event, onTouch, true);
  document.addEventListener("visibilitychange", sync);
  // The browser keeps a copy of the theme, to draw the page before the client has started.
  onPush((push) => {
    const theme = push.event === "account" && THEMES.find((theme) => theme === settingsOf(push).theme);
    if (theme) prefer({ theme });
  });
}
