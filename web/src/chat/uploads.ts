// The files that the member has attached. An upload begins at once.
//
// A message waits here only until the client has encrypted its files. From then on the client keeps both on its disk.

import { create } from "zustand";
import { call } from "../api/connection";
import { pack, place } from "../api/files";
import type { Uploaded } from "../api/types";
import { complain, messageOf } from "../state/overlays";
import { askBeforeLeaving, useStore } from "../state/store";
import { noteWaiting } from "./drafts";

const MOST_FILES = 10;
const MOST_BYTES = 100 << 20;
/** A browser has six connections to `moot app`, and thumbnails need some. */
const AT_ONCE = 3;

export type UploadState =
  | { is: "waiting" | "ready" }
  | { is: "uploading"; done: number; stop: AbortController }
  | { is: "failed"; why: string };

export interface Staged {
  id: number;
  community: string;
  /** The draft that it belongs to. */
  draft: string;
  file: File;
  keepMetadata?: boolean;
  state: UploadState;
  /** Set once the client has it. */
  packed?: Uploaded;
  /** Set once the member has pressed send. */
  message?: Outgoing;
}

export interface Outgoing {
  draft: string;
  text: string;
  send(files: string[], unplaced: string[]): Promise<unknown>;
  /** Puts the words back in the box. */
  giveBack(): void;
}

export const useUploads = create<{ all: Staged[]; messages: Outgoing[] }>(() => ({ all: [], messages: [] }));

const all = () => useUploads.getState().all;
const messages = () => useUploads.getState().messages;
let nextId = 0;

askBeforeLeaving(() => messages().length > 0);

useUploads.subscribe((now, before) => {
  if (now.messages === before.messages) return;
  for (const draft of new Set([...before.messages, ...now.messages].map((one) => one.draft)))
    noteWaiting(
      draft,
      now.messages.flatMap((one) => (one.draft === draft ? one.text : [])),
    );
});

function change(which: (one: Staged) => boolean, to: Partial<Staged>) {
  useUploads.setState({ all: all().map((one) => (which(one) ? { ...one, ...to } : one)) });
  advance();
}

const set = (id: number, to: Partial<Staged>) => change((one) => one.id === id, to);

function take(which: (one: Staged) => boolean): Staged[] {
  const taken = all().filter(which);
  useUploads.setState({ all: all().filter((one) => !which(one)) });
  return taken;
}

const unlist = (message: Outgoing) => useUploads.setState({ messages: messages().filter((one) => one !== message) });
const recordOf = ({ packed }: Staged) => packed?.record ?? [];
const isUnplaced = ({ state }: Staged) => state.is !== "ready";
export const isRefused = ({ state, packed }: Staged) => state.is === "failed" && !packed;

function hand(message: Outgoing) {
  unlist(message);
  const files = take((one) => one.message === message);
  message.send(files.flatMap(recordOf), files.filter(isUnplaced).flatMap(recordOf)).catch(() => {
    files.filter(isUnplaced).forEach(discard);
    const afresh = (one: Staged): Staged => ({ ...one, id: nextId++, packed: undefined, state: { is: "waiting" } });
    const back = files.map((one) => ({ ...(isUnplaced(one) ? afresh(one) : one), message: undefined }));
    useUploads.setState({ all: [...back, ...all()] });
    advance();
  });
}

/** Sends the messages whose files the client has, in their order, and begins the next upload. */
function advance() {
  // The client is going. What waits here comes back to the box of the next page.
  if (useStore.getState().isEnding) return;
  const held = new Set<string>();
  for (const message of messages()) {
    // It waits for its sender's word, and later ones must not wait with it where a closed tab would lose them.
    if (all().some((one) => one.message === message && isRefused(one))) continue;
    if (all().some((one) => one.message === message && !one.packed)) held.add(message.draft);
    if (!held.has(message.draft)) hand(message);
  }
  const waiting = all().filter(({ state }) => state.is === "waiting");
  const busy = all().filter(({ state }) => state.is === "uploading");
  // A message that has been sent must not wait for the servers before it is safe.
  const urgent = waiting.find(({ message }) => message);
  if (urgent && busy.filter(({ packed }) => !packed).length < AT_ONCE) begin(urgent);
  else if (waiting[0] && busy.length < AT_ONCE) begin(waiting[0]);
}

async function begin({ id, community, file, keepMetadata = false }: Staged) {
  const stop = new AbortController();
  const onProgress = (done: number) => set(id, { state: { is: "uploading", done, stop } });
  onProgress(0);
  try {
    const packed = await pack(community, file, keepMetadata, { signal: stop.signal });
    set(id, { packed });
    if (all().some((one) => one.id === id)) await place(community, packed.record, { onProgress });
    set(id, { state: { is: "ready" } });
  } catch (error) {
    set(id, { state: { is: "failed", why: messageOf(error) } });
  }
}

export const isInDraft = (draft: string) => (one: Staged) => one.draft === draft && !one.message;

export function attach(community: string, draft: string, files: Iterable<File>) {
  for (const file of files) {
    if (file.size > MOST_BYTES) complain(`${file.name} is too large. A file may have at most 100 MB`);
    else if (all().filter(isInDraft(draft)).length >= MOST_FILES) complain(`A message can have ${MOST_FILES} files`);
    else useUploads.setState({ all: [...all(), { id: nextId++, community, draft, file, state: { is: "waiting" } }] });
  }
  advance();
}

function discard({ community, state, packed }: Staged) {
  if (state.is === "uploading") state.stop.abort();
  // If this fails, the servers are only left with bytes that nobody can read.
  if (packed) call("discard", { record: packed.record }, community).catch(console.warn);
}

export function retry(staged: Staged, keepMetadata = staged.keepMetadata) {
  discard(staged);
  set(staged.id, { keepMetadata, packed: undefined, state: { is: "waiting" } });
}

export function remove({ id }: Staged) {
  take((one) => one.id === id).forEach(discard);
  advance();
}

/** Sends a message with the files of its draft, if it has any, after those before it. */
export function sendInTurn(message: Outgoing) {
  useUploads.setState({ messages: [...messages(), message] });
  change(isInDraft(message.draft), { message });
}

/** Puts a message that is still waiting back in the box, with its files. */
export function takeBack(message: Outgoing) {
  unlist(message);
  change((one) => one.message === message, { message: undefined });
  message.giveBack();
}

export const waitingTexts = () => messages().map(({ text }) => text);

/** Call it before anything after which a community, or one channel of it, takes no more messages. */
export function ensureNoneWaits(community: string, channel = "") {
  if (all().some((one) => one.message && one.community === community && one.draft.includes(channel)))
    throw new Error("A message of yours is still waiting for its files. Wait for it, or take it back");
}
