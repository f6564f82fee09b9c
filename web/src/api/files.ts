// The bytes of files, which go beside the API's calls. Each transport carries them in its own way.

import { call, LOST, type Loose, onPush, reached } from "./connection";
import type { Download, Upload, Uploaded } from "./types";

export type FileJob = { community: string } & (
  | { about: Loose<Upload>; file: Blob }
  | { about: Loose<Download>; file?: undefined }
);

/** Gives the JSON of an `Uploaded`, or what was downloaded. */
export type Carrier = (job: FileJob, signal?: AbortSignal) => Promise<string | Blob>;

export interface Watch {
  signal?: AbortSignal;
  /** From 0 to 1. */
  onProgress?(done: number): void;
}

let carrier: Carrier | undefined;

/** Only while the transport has the client. Once `moot app` has stopped, anyone on this computer can take its port. */
export function carryFiles(by?: Carrier) {
  carrier = by;
}

function watched<T>({ onProgress }: Watch, begin: (transfer?: string) => Promise<T>) {
  const transfer = onProgress && crypto.randomUUID();
  const stop = onPush(
    (push) => push.event === "transfer" && push.transfer === transfer && onProgress?.(push.done / push.total),
  );
  return begin(transfer).finally(stop);
}

const carry = (job: FileJob, watch: Watch) =>
  watched(watch, async (transfer) => {
    await reached();
    if (!carrier) throw new Error(LOST);
    return carrier({ ...job, about: { ...job.about, transfer } } as FileJob, watch.signal);
  });

/** Hands a file to the client, which encrypts it. */
export async function pack(community: string, file: File, keepMetadata: boolean, watch: Watch): Promise<Uploaded> {
  const about = { name: file.name, type: file.type, keepMetadata, later: true };
  return JSON.parse((await carry({ community, about, file }, watch)) as string);
}

export const place = (community: string, record: string, watch: Watch) =>
  watched(watch, (transfer) => call("place", { record, transfer }, community));

/** The client gives the blob its type, which is never one that a browser would run. */
export const download = (community: string, about: Loose<Download>, watch: Watch) =>
  carry({ community, about }, watch) as Promise<Blob>;
