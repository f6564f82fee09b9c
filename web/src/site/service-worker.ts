// Serves the site from the browser's own copy, and brings a tab forward when a notification is pressed.

import { POINTERS, point, version } from "./versions";

/** Filled in by `vite.site.ts`. Each file comes with the hash that it must have. */
declare const BUILD: { version: string; files: Record<string, string> };

// What this needs of the `webworker` library, which cannot be loaded beside `dom`.
interface Lasting extends Event {
  waitUntil(work: Promise<unknown>): void;
}
interface Tab {
  focus(): Promise<unknown>;
  postMessage(message: unknown): void;
}
declare const self: {
  registration: { scope: string };
  clients: { claim(): Promise<void>; matchAll(): Promise<Tab[]>; openWindow(url: string): Promise<unknown> };
  skipWaiting(): Promise<void>;
  oninstall(event: Lasting): void;
  onactivate(event: Lasting): void;
  onfetch(event: { request: Request; respondWith(response: Promise<Response>): void }): void;
  onnotificationclick(event: Lasting & { notification: Notification }): void;
};

async function download() {
  const requests = Object.entries(BUILD.files).map(
    ([path, integrity]) => new Request(path, { integrity, cache: "no-cache" }),
  );
  await (await caches.open(BUILD.version)).addAll(requests);
  const inUse = (await version("in-use")) ?? BUILD.version;
  await point("in-use", inUse);
  await point("latest", BUILD.version);
  for (const name of await caches.keys())
    if (![POINTERS, inUse, BUILD.version].includes(name)) await caches.delete(name);
  await self.skipWaiting();
}

async function serve(request: Request): Promise<Response> {
  const page = request.url.split(/[?#]/)[0]?.replace(/index\.html$/, "") ?? "";
  const cacheName = await version("in-use");
  return (await caches.match(page, { cacheName, ignoreVary: true })) ?? fetch(request);
}

async function show(route: string) {
  const [tab] = await self.clients.matchAll();
  tab?.postMessage(route);
  await (tab?.focus() ?? self.clients.openWindow(`./${route}`));
}

self.oninstall = (event) => event.waitUntil(download());
self.onactivate = (event) => event.waitUntil(self.clients.claim());
self.onfetch = (event) => {
  const { request } = event;
  if (request.url.startsWith(self.registration.scope) && request.method === "GET") event.respondWith(serve(request));
};
self.onnotificationclick = (event) => {
  event.notification.close();
  // One that an earlier version has shown has only the route.
  const { data } = event.notification;
  event.waitUntil(show(data.route ?? data));
};
