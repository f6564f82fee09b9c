// The whole client. It is a dedicated worker because no other kind may use files synchronously, as SQLite must.

import init, { type App, convertKey, keepClosed, open } from "folkmoot-browser";
import { ownScript } from "../api/scripts";
import {
  type Breakdown,
  type Cleared,
  type Closures,
  DOOR,
  type FileOrder,
  type FileOutcome,
  type Greeting,
  gone,
  hold,
  type Knock,
  WORKERS,
} from "./messages";
import { cleared, refusal, watchHome } from "./presence";

const HOME_LOCK = "home";
/** The channel on which workers that wait for the home ask for its key, so that taking over needs no passphrase. */
const HEIRS = "heirs";
/** The name under which this script works on one passphrase, and does nothing else. */
const ASIDE = "passphrase";

/** What a failure at this point would be put down to. */
let cause: Breakdown["cause"] = "download";

/** The tab ends this worker in answer, which frees its locks and its files. */
function breakDown(error: unknown, community?: string) {
  postMessage({ cause, detail: error instanceof Error ? error.message : String(error), community } satisfies Breakdown);
}

/** `transfers` has what stops each of the tab's. */
async function transfer(
  app: App,
  { number, job }: FileOrder,
  transfers: Map<number, () => void>,
  line: BroadcastChannel,
) {
  if (!job) return transfers.get(number)?.();
  const [about, stop] = [JSON.stringify(job.about), Promise.withResolvers<void>()];
  transfers.set(number, stop.resolve);
  const work = job.file
    ? app.upload(job.community, about, job.file, stop.promise)
    : app.download(job.community, about, stop.promise).then(([type, file]) => file.slice(0, file.size, type));
  const outcome = await work.then(
    (result) => ({ result }),
    ({ message }) => ({ error: message }),
  );
  stop.resolve();
  if (transfers.delete(number)) line.postMessage({ number, ...outcome } satisfies FileOutcome);
}

function serveTabs(app: App, greeting: Greeting) {
  const [door, served] = [new BroadcastChannel(DOOR), new Set<string>()];
  door.onmessage = async ({ data: { tab } }: MessageEvent<Knock>) => {
    if (!tab || served.has(tab)) return;
    served.add(tab);
    const line = new BroadcastChannel(tab);
    line.postMessage(greeting);
    const caller = app.accept(line);
    const transfers = new Map<number, () => void>();
    let inOrder = Promise.resolve();
    const take = async (call: string) => {
      const reply = await refusal(call);
      reply ? line.postMessage(reply) : caller.call(call);
    };
    line.onmessage = ({ data }: MessageEvent<string | FileOrder>) => {
      if (typeof data === "string") inOrder = inOrder.then(() => take(data));
      else transfer(app, data, transfers, line);
    };
    cleared.then(() => served.has(tab) && line.postMessage({ isCleared: true } satisfies Cleared));
    await gone(tab);
    line.onmessage = null;
    await inOrder;
    for (const stop of transfers.values()) stop();
    transfers.clear();
    served.delete(tab);
    line.close();
    caller.free();
  };
  door.postMessage({} satisfies Knock);
}

async function run() {
  new BroadcastChannel(WORKERS).onmessage = () => close();
  // The browser opens its file system while the module is compiled. A failure shows again when the home is opened.
  navigator.storage?.getDirectory?.().catch(() => {});
  cause = "storage";
  await hold(WORKERS, undefined, "shared");
  cause = "download";
  const [id, heirs] = [crypto.randomUUID(), new BroadcastChannel(HEIRS)];
  let inherited: string | undefined;
  heirs.onmessage = ({ data }: MessageEvent<string | null>) => {
    inherited = data ?? inherited;
  };
  heirs.postMessage(null);
  await init();
  for (const closure of JSON.parse(self.name || "[]") as Closures) keepClosed(...closure);
  cause = "storage";
  await hold(id);
  await hold(HOME_LOCK);
  const app = await open(inherited);
  cause = "crash";
  app.key().then((key) => {
    heirs.onmessage = ({ data }) => data ?? heirs.postMessage(key);
    heirs.postMessage(key);
  });
  watchHome();
  serveTabs(app, { worker: id, version: location.href });
}

function convertKeyAside(text: string, passphrase: string): Promise<string | undefined> {
  const worker = new Worker(ownScript(location.href), { type: "module", name: ASIDE });
  const { promise, resolve, reject } = Promise.withResolvers<string | undefined>();
  worker.onmessage = ({ data }: MessageEvent<Breakdown | string | undefined>) =>
    typeof data === "object" ? reject(data) : resolve(data);
  worker.onerror = (event) => {
    event.preventDefault();
    reject(event);
  };
  worker.postMessage([text, passphrase]);
  return promise.finally(() => worker.terminate());
}

async function runAside({ data }: MessageEvent<[text: string, passphrase: string]>) {
  await init();
  postMessage(convertKey(...data));
}

// What the module imports.
const offerFile = (text: string) => URL.createObjectURL(new Blob([text], { type: "application/json" }));
Object.assign(self, { folkmoot: { offerFile, convertKeyAside, crashed: breakDown } });

// Running out of memory or stack is a trap, which no panic reports.
addEventListener("error", (event) => {
  event.preventDefault();
  breakDown(event.error);
});
addEventListener("unhandledrejection", ({ reason }) => breakDown(reason));
if (self.name === ASIDE) addEventListener("message", runAside);
else run().catch(breakDown);
