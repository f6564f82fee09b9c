// The static site on a host that sets no headers, and visitors who have nothing but a browser.

import { execFile } from "node:child_process";
import { promisify } from "node:util";
import type { Browser, BrowserContext, BrowserContextOptions } from "@playwright/test";
import type { PreviewServer } from "vite";
import { serveSite } from "../backends.ts";
import { type App, Bot, MOOT } from "../processes.ts";
import { test as base, expect, Screen, type World } from "../world.ts";

export { expect };

export const PHONE = { viewport: { width: 390, height: 780 } };

export class Tab extends Screen {
  /** Key by key. In Firefox, Playwright's `fill` sets a value in a way that React does not see. */
  async say(text: string) {
    await this.box.pressSequentially(text);
    await this.box.press("Enter");
  }

  /** All that a newcomer does after the click. */
  async join(name: string) {
    await this.page.getByLabel("Your name").pressSequentially(name);
    await this.button("Join").click();
    await expect(this.box).toBeVisible();
  }

  async found(relays: string[]) {
    await this.page.getByLabel("Your name").fill("Ada");
    await this.button("Continue").click();
    await this.button("Later").press("Enter");
    await this.text("Start your own").click();
    await this.page.getByLabel("Community name").fill("Tidewater Commons");
    await this.page.getByLabel("Relays").fill(relays.join("\n"));
    await this.button("Create community").click();
    await expect(this.box).toBeVisible();
  }

  /** Leaves its dialog open. */
  async invite(): Promise<string> {
    await this.menu("Invite people");
    await this.button("Create link").click();
    return this.page.getByLabel("Invite link", { exact: true }).inputValue();
  }
}

/** The native owner of a community, on the local API and the command line. */
export class Owner {
  constructor(
    readonly app: App,
    readonly bot: Bot,
  ) {}

  async hears(text: string) {
    await expect.poll(() => this.bot.call("search", { text, limit: 10 })).toHaveLength(1);
  }
}

/** Runs commands on one home, and gives what each prints. */
export function terminal(home: string, env = {}) {
  return async (...args: string[]) =>
    (await promisify(execFile)(MOOT, ["--home", home, "--timeout", "2m", ...args], { env })).stdout.trim();
}

export class Site {
  constructor(
    readonly host: PreviewServer,
    private readonly world: World,
    private readonly browser: Browser,
  ) {}

  get address() {
    return this.host.resolvedUrls?.local[0] ?? "";
  }

  /** The same world, with a site that is served from another folder. */
  async at(folder: string): Promise<Site> {
    return new Site(await serveSite(folder), this.world, this.browser);
  }

  /** Gives the owner, and an invite that opens in this site. */
  async community(relays = this.world.relays.map(({ url }) => url)): Promise<[Owner, string]> {
    const app = await this.world.app();
    const bot = await Bot.connect(app);
    await bot.call("start", { name: "Ada" });
    await bot.call("create", { name: "Tidewater Commons", relays });
    await expect.poll(() => bot.community?.hold === null && bot.channel("general") !== "").toBe(true);
    await bot.call("follow", { channel: bot.channel("general") });
    return [new Owner(app, bot), await terminal(app.home)("invite", "--web-app", this.address)];
  }

  /** The first tab of a new browser profile. */
  async visitor(link = this.address, options?: BrowserContextOptions): Promise<Tab> {
    return this.tab(await this.browser.newContext(options), link);
  }

  async tab(profile: BrowserContext, link = this.address): Promise<Tab> {
    const [page, { complaints }] = [await profile.newPage(), this.world];
    page.on("pageerror", (error) => {
      // Firefox reports a relay that is down, or a socket that a reload cuts, as if a script had failed.
      if (!/connection to (the server at )?ws:|CORS request did not succeed/.test(error.message))
        complaints.push(String(error));
    });
    page.on("console", (message) => {
      if (/Content.Security.Policy|Trusted|panicked/.test(message.text())) complaints.push(message.text());
    });
    await page.goto(link);
    return new Tab(page);
  }
}

export const test = base.extend<{ site: Site }>({
  site: async ({ world, browser }, use) => {
    const host = await serveSite();
    await use(new Site(host, world, browser));
    await host.close();
  },
});
