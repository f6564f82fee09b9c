// The files that the member has attached, and the messages that wait for theirs. An upload begins at once.

import { create } from "zustand";
import { call } from "../api/connection";
import { upload } from "../api/files";
import { complain, messageOf } from "../state/overlays";

const MOST_FILES = 10;
const MOST_BYTES = 100 << 20;
/** A browser has six connections to `moot app`, and thumbnails need some. */
const AT_ONCE = 3;

export type UploadState =
  | { is: "waiting" }
  | { is: "uploading"; done: number; stop: AbortController }
  | { is: "failed"; why: string }
  | { is: "ready"; record: string; isPicture: boolean };

export interface Staged {
  id: number;
  community: string;
  /** The draft that it belongs to. */
  draft: string;
  file: File;
  state: UploadState;
  /** Set once the member has pressed send. */
  message?: Outgoing;
}

export interface Outgoing {
  text: string;
  send(records: string[]): Promise<unknown>;
  /** Puts the words back in the box. */
  giveBack(): void;
}

export const useUploads = create<{ all: Staged[] }>(() => ({ all: [] }));

const all = () => useUploads.getState().all;
let nextId = 0;

addEventListener("beforeunload", (event) => all().some(({ message }) => message) && event.preventDefault());

function change(which: (one: Staged) => boolean, to: Partial<Staged>) {
  useUploads.setState({ all: all().map((one) => (which(one) ? { ...one, ...to } : one)) });
  advance();
}

const setState = (id: number, state: UploadState) => change((one) => one.id === id, { state });

function take(which: (one: Staged) => boolean): Staged[] {
  const taken = all().filter(which);
  useUploads.setState({ all: all().filter((one) => !which(one)) });
  return taken;
}

const recordOf = ({ state }: Staged) => (state.is === "ready" ? [state.record] : []);

/** Begins the next upload, and sends each message whose files are all ready. */
function advance() {
  for (const message of new Set(all().flatMap(({ message }) => message ?? []))) {
    const isOwn = (one: Staged) => one.message === message;
    if (all().some((one) => isOwn(one) && one.state.is !== "ready")) continue;
    const files = take(isOwn);
    message.send(files.flatMap(recordOf)).catch(() => {
      useUploads.setState({ all: [...files.map((one) => ({ ...one, message: undefined })), ...all()] });
    });
  }
  const next = all().find(({ state }) => state.is === "waiting");
  if (next && all().filter(({ state }) => state.is === "uploading").length < AT_ONCE) begin(next);
}

function begin({ id, community, file }: Staged) {
  const stop = new AbortController();
  const onProgress = (done: number) => setState(id, { is: "uploading", done, stop });
  onProgress(0);
  upload(community, file, { signal: stop.signal, onProgress }).then(
    ({ record, file }) => setState(id, { is: "ready", record, isPicture: file.picture !== null }),
    (error) => setState(id, { is: "failed", why: messageOf(error) }),
  );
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

export const retry = ({ id }: Staged) => setState(id, { is: "waiting" });

export function remove({ id }: Staged) {
  for (const { community, state } of take((one) => one.id === id)) {
    if (state.is === "uploading") state.stop.abort();
    // If this fails, the servers are only left with bytes that nobody can read.
    if (state.is === "ready") call("discard", { record: state.record }, community).catch(console.warn);
  }
  advance();
}

export const sendWhenReady = (draft: string, message: Outgoing) => change(isInDraft(draft), { message });

/** Puts a message that is still waiting back in the box, with its files. */
export function takeBack(message: Outgoing) {
  change((one) => one.message === message, { message: undefined });
  message.giveBack();
}

export const waitingTexts = () => [...new Set(all().flatMap(({ message }) => message ?? []))].map(({ text }) => text);
