// What tabs and workers tell each other, beside the local API.
//
// Every tab starts a worker. The one that gets the home's lock serves all the tabs, and when its tab closes the next
// takes over. Each tab and each worker also holds a lock under its own id, which is how others learn that it has gone.

import type { FileJob } from "../api/files";

/** The channel on which tabs and the serving worker find each other. A tab's own channel is named by its id. */
export const DOOR = "door";

/** Every worker shares this lock for as long as it could have the key. Anything on the channel of that name ends them all. */
export const WORKERS = "workers";

/** A tab asks to be served. Without a tab, a worker has begun to serve, and tabs should ask again. */
export interface Knock {
  tab?: string;
}

/** The first message on a tab's own channel. The others are the API's text, or about a file. */
export interface Greeting {
  worker: string;
  /** The address of the worker's script, which has a hash of the whole client in it. */
  version: string;
}

/** A worker tells each tab when the browser has deleted its files. */
export interface Cleared {
  isCleared: true;
}

/** A tab begins a transfer, or without `job` stops it. */
export interface FileOrder {
  number: number;
  job?: FileJob;
}

/** How a transfer ended. A `Blob` crosses between tab and worker without being copied. */
export interface FileOutcome {
  number: number;
  result?: string | Blob;
  error?: string;
}

/** Why the client cannot run. A worker sends it to the tab that started it. */
export interface Breakdown {
  cause: "framed" | "insecure" | "download" | "storage" | "cleared" | "otherVersion" | "crash" | "signOut";
  detail?: string;
  /** The one whose work has crashed the client, if that is known. */
  community?: string;
}

/** The communities that a new worker is to leave closed, and for how long. Its name is the JSON of this. */
export type Closures = [community: string, panic: string, ms: number][];

/** Resolves once the lock is ours. It is held until `released`, or else for the life of this tab or worker. */
export function hold(lock: string, released = new Promise<void>(() => {}), mode?: LockMode): Promise<void> {
  return new Promise((resolve, reject) => {
    const keep = () => {
      resolve();
      return released;
    };
    navigator.locks.request(lock, { mode }, keep).catch(reject);
  });
}

/** Resolves once the tab or worker with this id has gone. */
export const gone = (id: string) => navigator.locks.request(id, { mode: "shared" }, () => {});
