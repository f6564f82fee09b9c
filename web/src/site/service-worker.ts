// Serves the site from the browser's own copy, takes pushes, and brings a tab forward when a notification is pressed.
//
// It is also registered under a scope of its own for each watcher, where it only takes that watcher's pushes.

import { takePush } from "./push/receive";
import { PUSHES, write } from "./push/stored";
import { POINTERS, point, version } from "./versions";

/** Filled in by `vite.site.ts`. Each file comes with the hash that it must have. */
declare const BUILD: { version: string; files: Record<string, string> };

// What this needs of the `webworker` library, which cannot be loaded beside `dom`.
interface Lasting extends Event {
  waitUntil(work: Promise<unknown>): void;
}
interface Tab {
  url: string;
  focus(): Promise<unknown>;
  postMessage(message: unknown): void;
}
declare const self: {
  registration: ServiceWorkerRegistration;
  clients: {
    claim(): Promise<void>;
    matchAll(which: object): Promise<Tab[]>;
    openWindow(url: string): Promise<unknown>;
  };
  skipWaiting(): Promise<void>;
  oninstall(event: Lasting): void;
  onactivate(event: Lasting): void;
  onfetch(event: { request: Request; respondWith(response: Promise<Response>): void }): void;
  onpush(event: Lasting & { data: { arrayBuffer(): ArrayBuffer } | null }): void;
  onnotificationclick(event: Lasting & { notification: Notification }): void;
};

const site = new URL(".", location.href).href;
const isForSite = self.registration.scope === site;

async function download() {
  const requests = Object.entries(BUILD.files).map(
    ([path, integrity]) => new Request(path, { integrity, cache: "no-cache" }),
  );
  await (await caches.open(BUILD.version)).addAll(requests);
  const inUse = (await version("in-use")) ?? BUILD.version;
  await point("in-use", inUse);
  await point("latest", BUILD.version);
  for (const name of await caches.keys())
    if (![POINTERS, PUSHES, inUse, BUILD.version].includes(name)) await caches.delete(name);
  await self.skipWaiting();
}

async function serve(request: Request): Promise<Response> {
  const page = request.url.split(/[?#]/)[0]?.replace(/index\.html$/, "") ?? "";
  const cacheName = await version("in-use");
  return (await caches.match(page, { cacheName, ignoreVary: true })) ?? fetch(request);
}

/** The client's module of this worker's own version, which is in the browser's copy unless that has moved on. */
async function module(): Promise<Response> {
  const [path = "", integrity] = Object.entries(BUILD.files).find(([path]) => path.endsWith(".wasm")) ?? [];
  return (await caches.match(path, { ignoreVary: true })) ?? fetch(path, { integrity });
}

/** Other pages may share the origin. */
async function tabs(): Promise<Tab[]> {
  const all = await self.clients.matchAll({ includeUncontrolled: true });
  return all.filter(({ url }) => url.split(/[?#]/)[0]?.replace(/index\.html$/, "") === site);
}

async function show(route: string, unopened?: object) {
  if (unopened) await write("pressed", JSON.stringify(unopened));
  const [tab] = await tabs();
  tab?.postMessage(route);
  await (tab?.focus() ?? self.clients.openWindow(`./${route}`));
}

self.oninstall = (event) => event.waitUntil(isForSite ? download() : self.skipWaiting());
self.onactivate = (event) => event.waitUntil(self.clients.claim());
self.onfetch = (event) => {
  const { request } = event;
  if (request.url.startsWith(self.registration.scope) && request.method === "GET") event.respondWith(serve(request));
};
self.onpush = (event) => {
  const payload = new Uint8Array(event.data?.arrayBuffer() ?? new ArrayBuffer(0));
  event.waitUntil(takePush(payload, { registration: self.registration, isForSite, module, tabs }));
};
self.onnotificationclick = (event) => {
  event.notification.close();
  // One that an earlier version has shown has only the route.
  const { data } = event.notification;
  event.waitUntil(show(data.route ?? data, data.unopened));
};
