// What has been typed in each channel and not sent. It outlasts the tab.

import { create } from "zustand";
import type { Person, Post } from "../api/types";
import { complain } from "../state/overlays";
import { keepSealed } from "../state/sealed";
import { useStore } from "../state/store";

export type Editable = Pick<Post, "id" | "text">;
/** An edit holds its own text, so that it never replaces what was being written. */
export type Intent =
  { kind: "reply"; post: Pick<Post, "id" | "author"> } | { kind: "edit"; post: Editable; isChanged?: boolean };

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
  /** Those that it has interrupted, which come back in turn. */
  shelved?: Intent[];
  /** The words of the messages that were sent, and that only this page has. */
  waiting?: string;
}

const EMPTY: Draft = { text: "", named: [] };

type Drafts = Record<string, Draft>;

const joined = (...texts: string[]) => texts.filter(Boolean).join("\n");
const intentsOf = ({ intent, shelved = [] }: Draft) => [...shelved, ...(intent ? [intent] : [])];
const withIntents = (all: Intent[]) => ({ intent: all.at(-1), shelved: all.slice(0, -1) });
const isBlank = ({ text, intent, waiting }: Draft) => text === "" && !intent && waiting === undefined;

/** A page's files end with it, so only the words of its waiting messages come back. */
function adopt(own: Drafts, left: Drafts): Drafts {
  const all = { ...own };
  for (const [channel, draft] of Object.entries(left)) {
    if (isBlank(draft)) continue;
    const since = own[channel] ?? EMPTY;
    all[channel] = {
      ...since,
      ...withIntents([...intentsOf(draft), ...intentsOf(since)]),
      text: joined(draft.waiting ?? "", draft.text, since.text),
      named: [...draft.named, ...since.named],
    };
    if (draft.waiting !== undefined)
      complain("A message was not sent before the page closed. Any words are back in the box. Attach its files again");
  }
  return all;
}

const useDrafts = create<Drafts>(() => ({}));
export const DRAFTS = "sealed-drafts";
const ofOtherTabs = keepSealed(DRAFTS, useDrafts, adopt);

export const useChannelDraft = (channel: string) => useDrafts((drafts) => drafts[channel] ?? EMPTY);

const draftIn = (channel: string) => useDrafts.getState()[channel] ?? EMPTY;

function keepOnly(isKept: (channel: string, draft: Draft) => boolean, drafts = useDrafts.getState()) {
  useDrafts.setState(Object.fromEntries(Object.entries(drafts).filter((entry) => isKept(...entry))), true);
}

export function amend(channel: string, change: Partial<Draft>) {
  keepOnly((_, draft) => !isBlank(draft), { ...useDrafts.getState(), [channel]: { ...draftIn(channel), ...change } });
}

/** Deletes those of these channels, and of their threads. */
export const dropDrafts = (channels: string[]) => keepOnly((name) => !channels.some((id) => name.startsWith(id)));

/** Begins a reply or an edit, or without one ends the present one. An edit that was under way waits behind it. */
export function intend(channel: string, next?: Intent) {
  const all = intentsOf(draftIn(channel));
  if (!next) return amend(channel, withIntents(all.slice(0, -1)));
  // A draft is stored, and must not keep the words that it answers once they are deleted.
  const begun: Intent =
    next.kind === "reply" ? { ...next, post: { id: next.post.id, author: next.post.author } } : next;
  const isReplaced = ({ kind, post }: Intent) => kind === next.kind && (kind === "reply" || post.id === next.post.id);
  const worthKeeping = all.filter((intent) => intent.kind === "reply" || intent.isChanged);
  const resumed = next.kind === "edit" && !next.isChanged ? worthKeeping.find(isReplaced) : undefined;
  amend(channel, withIntents([...worthKeeping.filter((intent) => !isReplaced(intent)), resumed ?? begun]));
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

/** For a tab that cannot go on. */
export function draftTexts(drafts = useDrafts.getState()): string[] {
  return Object.values(drafts)
    .flatMap((draft) => [draft.text, ...intentsOf(draft).flatMap((it) => (it.kind === "edit" ? it.post.text : []))])
    .filter((text) => text.trim());
}

/** The drafts of the other tabs, and the words of their messages that still wait. */
export async function otherTabsTexts(): Promise<string[]> {
  const waiting = (drafts: Drafts) => Object.values(drafts).flatMap((draft) => draft.waiting ?? []);
  return (await ofOtherTabs()).flatMap((drafts) => [...draftTexts(drafts), ...waiting(drafts)]);
}
