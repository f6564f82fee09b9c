// What has been typed in each channel and not sent. It outlasts a reload, and ends with the tab.

import { create } from "zustand";
import type { Person, Post } from "../api/types";
import { complain } from "../state/overlays";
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
  /** The words of the messages that were sent, and that only this page has. */
  waiting?: string;
}

const EMPTY: Draft = { text: "", named: [] };

const STORED_AS = "sealed-drafts";

/** Earlier versions stored them in the clear. */
function takeBare(): Record<string, Draft> {
  const bare = sessionStorage.getItem("drafts");
  sessionStorage.removeItem("drafts");
  return bare ? JSON.parse(bare).state : {};
}

const joined = (...texts: string[]) => texts.filter(Boolean).join("\n");

/** A page's files end with it, so only the words of its waiting messages come back. */
function revive(drafts: Record<string, Draft>): Record<string, Draft> {
  for (const [channel, { waiting, ...draft }] of Object.entries(drafts)) {
    if (waiting === undefined) continue;
    drafts[channel] = { ...draft, text: joined(waiting, draft.text) };
    complain("A message was not sent before the page closed. Any words are back in the box. Attach its files again");
  }
  return drafts;
}

const useDrafts = create<Record<string, Draft>>(() => ({}));
keepSealed(STORED_AS, useDrafts, takeBare, revive);

export const useChannelDraft = (channel: string) => useDrafts((drafts) => drafts[channel] ?? EMPTY);

const draftIn = (channel: string) => useDrafts.getState()[channel] ?? EMPTY;

export function amend(channel: string, change: Partial<Draft>) {
  useDrafts.setState({ [channel]: { ...draftIn(channel), ...change } });
}

export function noteWaiting(channel: string, texts: string[]) {
  amend(channel, { waiting: texts.length > 0 ? joined(...texts) : undefined });
}

/** What was last put back in each box. */
const returned = new Map<string, { text: string; sentAt: number }[]>();

/** Puts words back in the box in the order in which they were sent, ahead of anything typed since. */
export function giveBack(channel: string, text: string, sentAt: number, named: Person[] = []) {
  const since = draftIn(channel);
  const wordsOf = (all: { text: string }[]) => joined(...all.map((one) => one.text));
  const last = returned.get(channel) ?? [];
  const kept = `${since.text}\n`.startsWith(`${wordsOf(last)}\n`) ? last : [];
  const typed = since.text.slice(wordsOf(kept).length).replace(/^\n/, "");
  const all = [...kept, { text: text.trim(), sentAt }].sort((one, other) => one.sentAt - other.sentAt);
  returned.set(channel, all);
  amend(channel, { text: joined(wordsOf(all), typed), named: [...named, ...since.named] });
}

/** For a tab that is leaving this origin, which others may serve next. */
export function takeDrafts(): string[] {
  sessionStorage.removeItem(STORED_AS);
  return Object.values(useDrafts.getState())
    .flatMap(({ text, intent }) => (intent?.kind === "edit" ? [text, intent.post.text] : text))
    .filter((text) => text.trim());
}
