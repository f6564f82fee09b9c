// The copies of the site that this browser keeps. Each is a cache, named by a hash of its files.
//
// The service worker downloads each new version, and serves the one in use until the member accepts the latest.

type Pointer = "in-use" | "latest";

export const POINTERS = "pointers";

export async function version(pointer: Pointer): Promise<string | undefined> {
  return (await caches.match(pointer, { cacheName: POINTERS }))?.text();
}

export async function point(pointer: Pointer, version: string) {
  await (await caches.open(POINTERS)).put(pointer, new Response(version));
}
