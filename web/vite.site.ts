// Builds the static site: the same app, with the client that `make web` has compiled into `wasm/`.

import { fileURLToPath } from "node:url";
import { defaultClientConditions, mergeConfig, type Plugin, type UserConfig } from "vite";
import app from "./vite.config.ts";

/** Relays can be anywhere. Only on the member's own machine may they go without TLS. */
const RELAYS = "wss: https: ws://127.0.0.1:* http://127.0.0.1:* ws://localhost:* http://localhost:*";

const POLICY = [
  "default-src 'none'",
  "script-src 'self' 'wasm-unsafe-eval'",
  "style-src 'self'",
  "font-src 'self'",
  "img-src 'self'",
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

export default mergeConfig(app, {
  mode: "site",
  plugins: [policy],
  resolve: {
    conditions: ["site", ...defaultClientConditions],
    alias: { "folkmoot-browser": fileURLToPath(new URL("wasm/folkmoot_browser.js", import.meta.url)) },
  },
  worker: { format: "es" },
  build: { outDir: "site" },
} satisfies UserConfig);
