// The dialog and the toasts above the screen, and the panels beside it.

import type { ReactNode } from "react";
import { create } from "zustand";

interface Toast {
  id: number;
  text: string;
  tone: "good" | "trouble";
}

interface Overlays {
  dialog: ReactNode;
  toasts: Toast[];
  /** Whether the channel list covers the screen, which it does only at phone width. */
  drawer: boolean;
  panel: "members" | "search" | "kept" | null;
}

const TOAST_MS = { good: 4000, trouble: 9000 };
let nextToast = 0;

const wide = matchMedia("(min-width: 1100px)");
const roomForPanel = () => wide.matches;

export const useOverlays = create<Overlays>(() => ({
  dialog: null,
  toasts: [],
  drawer: false,
  panel: roomForPanel() ? "members" : null,
}));

export const openDialog = (dialog: ReactNode) => useOverlays.setState({ dialog });
export const closeDialog = () => openDialog(null);
export const setDrawer = (drawer: boolean) => useOverlays.setState({ drawer });

/** One that covers the conversation is a step in the history, so that Back closes it. */
export function setPanel(panel: Overlays["panel"]) {
  const isStep = history.state?.isPanel === true;
  if (panel && !isStep && !roomForPanel()) history.pushState({ isPanel: true }, "");
  if (!panel && isStep) history.back();
  useOverlays.setState({ panel });
}

export const closeCoveringPanel = () => roomForPanel() || useOverlays.setState({ panel: null });

/** In a narrow window the drawer and a panel cover the conversation. */
export function uncover() {
  setDrawer(false);
  closeCoveringPanel();
}

wide.addEventListener("change", uncover);

export function toast(text: string, tone: Toast["tone"] = "good") {
  const id = nextToast++;
  useOverlays.setState(({ toasts }) => ({
    toasts: [...toasts.filter((old) => old.text !== text), { id, text, tone }],
  }));
  setTimeout(
    () => useOverlays.setState(({ toasts }) => ({ toasts: toasts.filter((old) => old.id !== id) })),
    TOAST_MS[tone],
  );
}

/** The client's sentences have in brackets what only the command line needs. */
export const withoutCommands = (text: string) => text.replace(/ \((?:--|`moot )[^)]*\)/g, "");

export function messageOf(error: unknown): string {
  const text = withoutCommands(error instanceof Error ? error.message : String(error));
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}${/[.?]$/.test(text) ? "" : "."}`;
}

export const complain = (error: unknown) => toast(messageOf(error), "trouble");
