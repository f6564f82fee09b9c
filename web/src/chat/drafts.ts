// What has been typed in each channel and not sent. It outlasts a reload, and ends with the tab.

import { create } from "zustand";
import type { Person, Post } from "../api/types";
import { keepSealed } from "../state/sealed";
import { useStore } from "../state/store";

export type Editable = Pick<Post, "id" | "text">;
/** An edit holds its own text, so that it never replaces what was being written. */
export type Intent = { kind: "reply"; post: Pick<Post, "id" | "author"> } | { kind: "edit"; post: Editable };

/** An edit goes on from the last one that waits to be sent. */
export function editOf(community: string, { id, text }: Editable): Intent {
  for (const { change, progress } of useStore.getState().seats[community]?.deliveries.values() ?? []) {
    const waits = progress.state === "queued" || progress.state === "sending";
    if (waits && change?.kind === "edit" && change.post === id) text = change.text;
  }
  return { kind: "edit", post: { id, text } };
}

export interface Draft {
  text: string;
  /** Who each completed `@name` meant. */
  named: Person[];
  intent?: Intent;
}

const EMPTY: Draft = { text: "", named: [] };

const STORED_AS = "sealed-drafts";

/** Earlier versions stored them in the clear. */
function takeBare(): Record<string, Draft> {
  const bare = sessionStorage.getItem("drafts");
  sessionStorage.removeItem("drafts");
  return bare ? JSON.parse(bare).state : {};
}

const useDrafts = create<Record<string, Draft>>(() => ({}));
keepSealed(STORED_AS, useDrafts, takeBare);

export const useChannelDraft = (channel: string) => useDrafts((drafts) => drafts[channel] ?? EMPTY);

const draftIn = (channel: string) => useDrafts.getState()[channel] ?? EMPTY;

export function amend(channel: string, change: Partial<Draft>) {
  useDrafts.setState({ [channel]: { ...draftIn(channel), ...change } });
}

/** Puts words back in the box, ahead of anything typed since. */
export function giveBack(channel: string, text: string, named: Person[] = []) {
  const since = draftIn(channel);
  amend(channel, { text: `${text}\n${since.text}`.trim(), named: [...named, ...since.named] });
}

/** For a tab that is leaving this origin, which others may serve next. */
export function takeDrafts(): string[] {
  sessionStorage.removeItem(STORED_AS);
  return Object.values(useDrafts.getState())
    .flatMap(({ text, intent }) => (intent?.kind === "edit" ? [text, intent.post.text] : text))
    .filter((text) => text.trim());
}
