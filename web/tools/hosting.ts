// The site's host and the community that its benchmarks visit.

import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";

const TYPES: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".wasm": "application/wasm",
  ".svg": "image/svg+xml",
};

export const SMALL = {
  members: 400,
  admins: 3,
  moderators: 5,
  channels: 20,
  epochs: 20,
  bans: 100,
  online_fraction: "[[0, 0.4]]",
};

/** Serves the site as the hosting guide does, and counts what it sends. */
export async function host() {
  const sent = { bytes: 0 };
  const server = createServer(({ url = "/", headers }, reply) => {
    const path = join("site", url === "/" ? "index.html" : url);
    if (!existsSync(path)) return reply.writeHead(404).end();
    if (headers["if-none-match"]) return reply.writeHead(304).end();
    const isPacked = existsSync(`${path}.br`);
    const body = readFileSync(isPacked ? `${path}.br` : path);
    sent.bytes += body.length;
    const type = TYPES[extname(path)] ?? "application/octet-stream";
    reply
      .writeHead(200, { "content-type": type, etag: '"1"', ...(isPacked && { "content-encoding": "br" }) })
      .end(body);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return { sent, address: `http://127.0.0.1:${(server.address() as AddressInfo).port}/` };
}

/** Writes `visit.toml` with other values into a folder, and gives its path. */
export function changed(folder: string, changes: Record<string, string | number>): string {
  let scenario = readFileSync("../scenarios/visit.toml", "utf8");
  for (const [key, value] of Object.entries(changes))
    scenario = scenario.replace(new RegExp(`^${key} = .*`, "m"), `${key} = ${value}`);
  writeFileSync(join(folder, "visit.toml"), scenario);
  return join(folder, "visit.toml");
}
