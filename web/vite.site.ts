// Builds the static site: the same app, with the client that `make web` has compiled into `wasm/`.

import { hash } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join, relative } from "node:path";
import { fileURLToPath } from "node:url";
import { brotliCompressSync, constants } from "node:zlib";
import { build, mergeConfig, type Plugin, type UserConfig } from "vite";
import app from "./vite.config.ts";

/** Relays can be anywhere. Only on the member's own machine may they go without TLS. */
const RELAYS = "wss: https: ws://127.0.0.1:* http://127.0.0.1:* ws://localhost:* http://localhost:*";

const POLICY = [
  "default-src 'none'",
  "script-src 'self' 'wasm-unsafe-eval'",
  "style-src 'self'",
  "font-src 'self'",
  "manifest-src 'self'",
  "img-src 'self' blob:",
  `connect-src 'self' ${RELAYS}`,
  "base-uri 'none'",
  "form-action 'none'",
  "require-trusted-types-for 'script'",
  "trusted-types own-script",
].join("; ");

const HEADERS = [
  `Content-Security-Policy: ${POLICY}; frame-ancestors 'none'`,
  "Cross-Origin-Opener-Policy: same-origin",
  "X-Content-Type-Options: nosniff",
];

/** The largest window that browsers take. Like functions can be megabytes apart in the module. */
const BROTLI = { params: { [constants.BROTLI_PARAM_LGWIN]: 24 } };

const alias = { "folkmoot-browser": fileURLToPath(new URL("wasm/folkmoot_browser.js", import.meta.url)) };

const entry: Plugin = {
  name: "entry",
  transformIndexHtml: { order: "pre", handler: (html) => html.replace("/src/main.ts", "/src/site/main.ts") },
};

/** The page carries its own policy, so that a host need set nothing. `_headers` adds what only a header can say. */
const policy: Plugin = {
  name: "policy",
  transformIndexHtml: () => [
    { tag: "meta", attrs: { "http-equiv": "Content-Security-Policy", content: POLICY } },
    { tag: "meta", attrs: { name: "referrer", content: "no-referrer" } },
  ],
  generateBundle() {
    this.emitFile({ type: "asset", fileName: "_headers", source: `${["/*", ...HEADERS].join("\n  ")}\n` });
  },
};

/** Builds the service worker last, since it holds the hash of every other file. */
const installable: Plugin = {
  name: "installable",
  transformIndexHtml: () => [
    { tag: "link", attrs: { rel: "manifest", href: "manifest.webmanifest" } },
    { tag: "link", attrs: { rel: "apple-touch-icon", href: "icon-512.png" } },
  ],
  async writeBundle({ dir = "" }) {
    const paths = readdirSync(dir, { recursive: true, withFileTypes: true })
      .filter((entry) => entry.isFile() && entry.name !== "_headers")
      .map((entry) => relative(dir, join(entry.parentPath, entry.name)))
      .sort();
    const integrity = (path: string) => `sha256-${hash("sha256", readFileSync(join(dir, path)), "base64")}`;
    const files = Object.fromEntries(paths.map((path) => [path === "index.html" ? "./" : path, integrity(path)]));
    await build({
      configFile: false,
      publicDir: false,
      resolve: { alias },
      // The module's glue would look for it by this, but is handed it.
      define: { "import.meta.url": "location.href", BUILD: { version: hash("sha256", JSON.stringify(files)), files } },
      build: {
        outDir: dir,
        emptyOutDir: false,
        rolldownOptions: {
          input: "src/site/service-worker.ts",
          output: { format: "iife", entryFileNames: "service-worker.js" },
        },
      },
    });
    // A host that compresses as it serves makes the module over a third larger than this.
    for (const path of paths.filter((path) => /\.(wasm|js|css|json)$/.test(path)))
      writeFileSync(join(dir, `${path}.br`), brotliCompressSync(readFileSync(join(dir, path)), BROTLI));
  },
};

export default mergeConfig(app, {
  mode: "site",
  plugins: [entry, policy, installable],
  resolve: { alias },
  worker: { format: "es" },
  build: { outDir: "site" },
} satisfies UserConfig);
