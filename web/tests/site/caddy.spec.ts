// The site and its relays as the hosting guide sets them up: behind Caddy, over TLS, with the site's headers.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { claimPort } from "../ports.ts";
import type { World } from "../world.ts";
import { expect, PHONE, terminal, test } from "./site.ts";

const CADDY = process.env.CADDY ?? "caddy";

function caddyfile({ folder, relays }: World, host: string): string {
  const headers = readFileSync("site/_headers", "utf8").matchAll(/^ +([\w-]+): (.*)$/gm);
  return `{
    admin off
    auto_https disable_redirects
    skip_install_trust
    storage file_system ${join(folder, "caddy")}
    servers {
      protocols h1 h2
    }
  }
  ${host} {
    bind 127.0.0.1
    tls internal
    root * ${resolve("site")}
    file_server {
      precompressed br
    }
    ${Array.from(headers, ([, name, value]) => `header ${name} "${value}"`).join("\n")}
    ${relays.map(({ url }, i) => `reverse_proxy /relay-${i} ${new URL(url).host}`).join("\n")}
  }`;
}

test("browsers and a native member talk over HTTPS and wss://", async ({ world, site, playwright }) => {
  const host = `localhost:${await claimPort()}`;
  writeFileSync(join(world.folder, "Caddyfile"), caddyfile(world, host));
  const env = { PATH: process.env.PATH, HOME: world.folder };
  const caddy = spawn(CADDY, ["run"], { cwd: world.folder, env, stdio: "ignore" });
  const ended = once(caddy, "exit");
  try {
    // Caddy signs with an authority of its own.
    const trusting = { ignoreHTTPSErrors: true };
    const probe = await playwright.request.newContext(trusting);
    await expect(() => probe.get(`https://${host}/`, { failOnStatusCode: true })).toPass();

    const ada = await site.visitor(`https://${host}/`, trusting);
    await ada.found(world.relays.map((_, i) => `wss://${host}/relay-${i}`));
    const link = await ada.invite();
    expect(link).toContain(`https://${host}/#`);
    const bede = await site.visitor(link, { ...trusting, ...PHONE });
    await bede.join("Bede");
    await bede.say("Hello over TLS");
    await expect(bede.post("Hello over TLS")).toContainText("Saved on 8 of 8");

    const dot = terminal(join(world.folder, "dot"), {
      SSL_CERT_FILE: join(world.folder, "caddy/pki/authorities/local/root.crt"),
    });
    await dot("init", "--name", "Dot");
    await dot("join", link);
    expect(await dot("read", "general")).toContain("Hello over TLS");
  } finally {
    caddy.kill("SIGKILL");
    await ended;
  }
});
