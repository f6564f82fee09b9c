// What the page leaves for the service worker, and what both ask of a watcher. docs/reference/notifications.md explains it.

import type { Subject } from "../../api/types";

/** The name of the cache, and of the channel on which the worker asks open tabs whether they have shown a post themselves. */
export const PUSHES = "pushes";
/** Held while the memory of pushes is read and written. */
export const MEMORY_LOCK = "push memory";

const PATIENCE_MS = 10_000;

/** A browser's subscription, with the key that lets its holder push to it. */
export interface Subscription {
  endpoint: string;
  p256dh: string;
  auth: string;
  vapidPublic: string;
  vapidSecret: string;
}

/** A relay that notifies this device for one community. */
export interface Watcher {
  relay: string;
  token: string;
  /** Of the service worker's registration that its pushes come to. */
  scope: string;
  subscription: Subscription;
  /** The seconds that it gives the watchers before it. */
  delay: number;
}

export interface Watched {
  watchers: Watcher[];
  event: string;
  digest: string;
  /** The community's relays, when the watchers were chosen. */
  relays: string[];
  renewedAt: number;
}

/** By community. Only the page writes it. */
export type Plan = Record<string, Watched>;

/** A push that the worker hands to a page. */
export interface Unopened {
  community: string;
  payload: string;
}

type Name = "plan" | "pressed" | `briefing/${string}` | `memory/${string}`;

export const read = (name: Name) => caches.match(name, { cacheName: PUSHES });

export async function write(name: Name, contents?: BodyInit) {
  const cache = await caches.open(PUSHES);
  await (contents === undefined ? cache.delete(name) : cache.put(name, new Response(contents)));
}

export const readPlan = async (): Promise<Plan> => (await (await read("plan"))?.json()) ?? {};

export const toHex = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

export function routeTo(community: string, subject?: Subject | null): string {
  if (subject?.kind !== "post") return `#/${community}${subject ? "/invites" : ""}`;
  const { channel, thread, post } = subject;
  return `#/${community}/${channel}${thread ? `/thread/${thread}` : ""}/${post.at}/${post.id}`;
}

export function fetchFrom(relay: string, path: string, request: RequestInit): Promise<Response> {
  const url = new URL(relay.replace(/^ws/, "http"));
  if (path) url.pathname = url.pathname.replace(/\/?$/, `/${path}`);
  const signal = AbortSignal.timeout(PATIENCE_MS);
  return fetch(url, { ...request, signal, credentials: "omit", redirect: "error", cache: "no-store" });
}

export const tell = ({ relay, token }: Watcher, call: object) =>
  fetchFrom(relay, "push", { method: "POST", body: JSON.stringify({ token, ...call }) });

export const watch = (watcher: Watcher, event: string) =>
  tell(watcher, { call: "watch", delay: watcher.delay, subscription: watcher.subscription, event });
