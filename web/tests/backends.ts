// The two places where a member's client can run: in `moot app`, or in the browser itself.

import { EventEmitter } from "node:events";
import { readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { preview } from "vite";
import { DOOR } from "../src/site/messages.ts";
import { type App, Bot } from "./processes.ts";

/** Is given each message of the local API, and passes on what it likes, when it likes. */
type Gate = (text: string, pass: (text: string) => void) => void;
export interface Gates {
  toPage?: Gate;
  toClient?: Gate;
}
const open: Gate = (text, pass) => pass(text);

export interface Client {
  /** Where its page may fetch from. */
  origins: string[];
  /** Starts it if it is not running, and shows it in the page. */
  open(): Promise<Bot>;
  /** As a crash would. */
  kill(): Promise<void>;
  /** Applies from the page's next load. */
  intercept(gates: Gates): Promise<void>;
  /** The path of a file that a call has named. */
  fetch(file: string): Promise<string>;
}

export async function openApp(page: Page, app: App) {
  await page.goto(app.link, { waitUntil: "commit" });
  await page.waitForURL((url) => url.protocol === "blob:" && url.origin === app.origin);
}

export const hasLeft = (page: Page) => expect(page).toHaveTitle("Folkmoot is out of touch");

export class NativeClient implements Client {
  constructor(
    readonly app: App,
    private readonly page: Page,
  ) {}

  get origins() {
    return [this.app.origin, new URL(this.app.link).origin];
  }

  async open() {
    if (!this.app.isRunning) {
      await hasLeft(this.page);
      await this.app.start();
    }
    const bot = await Bot.connect(this.app);
    await openApp(this.page, this.app);
    return bot;
  }

  kill() {
    return this.app.kill();
  }

  async intercept({ toPage = open, toClient = open }: Gates) {
    await this.page.routeWebSocket(/\/api$/, (page) => {
      const app = page.connectToServer();
      app.onMessage((frame) => toPage(String(frame), (text) => page.send(text)));
      page.onMessage((frame) => toClient(String(frame), (text) => app.send(text)));
    });
  }

  async fetch(file: string) {
    return file;
  }
}

/** Below the root, as on a host that gives each project a folder. */
export function serveSite(outDir = "site") {
  const options = { base: "/chat/", appType: "mpa", build: { outDir } } as const;
  return preview({ ...options, configFile: false, preview: { host: "127.0.0.1", port: 0 } });
}

/** What these tests add to a page. */
declare const tested: Record<"hear" | "toPage" | "toClient" | "showPage" | "tellClient", (text: string) => void>;

/** The bot has a tab of its own, whose worker serves the member's tab too. So a reload does not cut the bot off. */
export class BrowserClient implements Client {
  private botTab?: Page;

  constructor(
    private readonly site: string,
    private readonly page: Page,
    private readonly downloads: string,
  ) {}

  get origins() {
    return [new URL(this.site).origin];
  }

  async open() {
    const [tab, line] = [await this.page.context().newPage(), new EventEmitter()];
    this.botTab = tab;
    await tab.exposeFunction("hear", (text: string) => void line.emit("message", text));
    await tab.addInitScript("globalThis.tested = globalThis");
    await tab.goto(`${this.site}icon.svg`);
    const worker = `${this.site}assets/${readdirSync("site/assets").find((name) => /^worker-.*\.js$/.test(name))}`;
    const send = (text: string) => void tab.evaluate((text) => tested.tellClient(text), text).catch(console.warn);
    // It listens before the worker can speak.
    const greeted = Bot.over(Object.assign(line, { send }));
    await tab.evaluate(
      async ([worker, doorName]) => {
        const [door, line] = [new BroadcastChannel(doorName), new BroadcastChannel("bot")];
        await new Promise((held) => navigator.locks.request("bot", () => new Promise(() => held(0))));
        door.onmessage = ({ data }) => data.tab || door.postMessage({ tab: "bot" });
        line.onmessage = ({ data }) => typeof data === "string" && tested.hear(data);
        tested.tellClient = (text) => line.postMessage(text);
        Object.assign(tested, { door, worker: new Worker(worker, { type: "module" }) });
      },
      [worker, DOOR] as const,
    );
    const bot = await greeted;
    await this.page.goto(this.site);
    await this.page.bringToFront();
    return bot;
  }

  async kill() {
    await this.page.goto("about:blank");
    await this.botTab?.close();
  }

  async intercept({ toPage = open, toClient = open }: Gates) {
    const { page } = this;
    // What is on its way during a reload is lost, as on a socket.
    const pass = (way: "showPage" | "tellClient") => (text: string) =>
      void page.evaluate(([way, text]) => tested[way](text), [way, text] as const).catch(() => {});
    await page.exposeFunction("toPage", (text: string) => toPage(text, pass("showPage")));
    await page.exposeFunction("toClient", (text: string) => toClient(text, pass("tellClient")));
    await page.addInitScript(() => {
      class Gated extends BroadcastChannel {
        constructor(name: string) {
          super(name);
          this.addEventListener("message", (event) => {
            if (!event.isTrusted || typeof event.data !== "string") return;
            event.stopImmediatePropagation();
            tested.showPage = (data) => this.dispatchEvent(new MessageEvent("message", { data }));
            tested.toPage(event.data);
          });
        }
        postMessage(message: unknown) {
          if (typeof message !== "string") return super.postMessage(message);
          tested.tellClient = (text) => super.postMessage(text);
          tested.toClient(message);
        }
      }
      Object.assign(window, { BroadcastChannel: Gated, tested: window });
    });
  }

  /** It is an address in the browser's memory. */
  async fetch(file: string) {
    const path = join(this.downloads, crypto.randomUUID());
    writeFileSync(path, (await this.botTab?.evaluate(async (file) => (await fetch(file)).text(), file)) ?? "");
    return path;
  }
}
