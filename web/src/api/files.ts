// The bytes of files, which go beside the API's calls. Each transport carries them in its own way.

import { LOST, type Loose, onPush } from "./connection";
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

async function carry(job: FileJob, { signal, onProgress }: Watch) {
  if (!carrier) throw new Error(LOST);
  const transfer = onProgress && crypto.randomUUID();
  const stop = onPush(
    (push) => push.event === "transfer" && push.transfer === transfer && onProgress?.(push.done / push.total),
  );
  return carrier({ ...job, about: { ...job.about, transfer } } as FileJob, signal).finally(stop);
}

export async function upload(community: string, file: File, watch: Watch): Promise<Uploaded> {
  return JSON.parse((await carry({ community, about: { name: file.name, type: file.type }, file }, watch)) as string);
}

/** The client gives the blob its type, which is never one that a browser would run. */
export const download = (community: string, about: Loose<Download>, watch: Watch) =>
  carry({ community, about }, watch) as Promise<Blob>;
