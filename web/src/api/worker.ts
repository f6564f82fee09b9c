// The transport to a client in the browser. `site/messages.ts` says how tabs share one.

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
} from "../site/messages";
import script from "../site/worker?worker&url";
import { attach, detach, type Link, LOST, receive } from "./connection";
import { type Carrier, carryFiles } from "./files";
import { ownScript } from "./scripts";

const VERSION = new URL(script, location.href).href;

/** The waits before each new worker. The one that a reload has just ended may hold its files for a few seconds more. */
const RESTARTS_MS = [50, 200, 500, 1000, 2000];
/** A worker that lasted this long was not failing as it started, so the count of restarts begins again. */
const STEADY_MS = 60_000;

/** How long a community stays closed after each crash that it causes, so that the others can be used. */
const CLOSED_MS = [0, 2 * STEADY_MS, 10 * STEADY_MS, 60 * STEADY_MS];

const crashes = new Map<string, { panic: string; times: number; until: number }>();
let nextTransfer = 0;

function noteCrash(community: string, panic = "") {
  const times = crashes.get(community)?.times ?? 0;
  const until = performance.now() + (CLOSED_MS[times] ?? Math.max(...CLOSED_MS));
  crashes.set(community, { panic, times: times + 1, until });
}

const closures = (): Closures =>
  [...crashes].map(([community, { panic, until }]) => [community, panic, Math.max(0, until - performance.now())]);

interface Watcher {
  onLink(link: Link): void;
  onBreakdown(breakdown: Breakdown): void;
  onCleared(): void;
}

/** Connects, and reconnects whenever another worker takes over. */
export function connect(watcher: Watcher) {
  const stop = new AbortController();
  const giveUp = (breakdown: Breakdown) => {
    stop.abort();
    watcher.onBreakdown(breakdown);
  };
  // A frozen tab's worker would keep the home, and answer no other tab.
  const sleep = () => {
    stop.abort();
    document.addEventListener("resume", () => connect(watcher), { once: true });
  };
  document.addEventListener("freeze", sleep, { signal: stop.signal });
  keepWorker(stop.signal, giveUp);
  keepLine(stop.signal, { ...watcher, onBreakdown: giveUp });
}

/** Runs this tab's worker, and replaces it if it fails. All that it had confirmed is stored. */
function keepWorker(stop: AbortSignal, giveUp: Watcher["onBreakdown"], failures = 0) {
  if (stop.aborted) return;
  const worker = new Worker(ownScript(script), { type: "module", name: JSON.stringify(closures()) });
  const startedAt = performance.now();
  const end = () => Object.assign(worker, { onmessage: null, onerror: null }).terminate();
  const restart = (breakdown: Breakdown) => {
    end();
    console.warn("The client stopped.", breakdown.cause, breakdown.detail);
    if (breakdown.community) noteCrash(breakdown.community, breakdown.detail);
    const inARow = performance.now() - startedAt > STEADY_MS ? 0 : failures;
    if (inARow < RESTARTS_MS.length) setTimeout(keepWorker, RESTARTS_MS[inARow], stop, giveUp, inARow + 1);
    else giveUp(breakdown);
  };
  stop.addEventListener("abort", end);
  worker.onmessage = ({ data }: MessageEvent<Breakdown>) => restart(data);
  worker.onerror = ({ message }) => restart({ cause: "download", detail: message });
}

/** Keeps a channel to whichever worker serves. */
function keepLine(stop: AbortSignal, watcher: Watcher) {
  const [tab, closed] = [crypto.randomUUID(), Promise.withResolvers<void>()];
  const [door, line] = [new BroadcastChannel(DOOR), new BroadcastChannel(tab)];
  const transfers = new Map<number, (outcome: Omit<FileOutcome, "number">) => void>();
  const carrier: Carrier = (job, signal) =>
    new Promise((resolve, reject) => {
      const number = nextTransfer++;
      transfers.set(number, ({ result, error }) => {
        transfers.delete(number);
        result === undefined ? reject(new Error(error)) : resolve(result);
      });
      signal?.addEventListener(
        "abort",
        () => transfers.has(number) && line.postMessage({ number } satisfies FileOrder),
      );
      line.postMessage({ number, job } satisfies FileOrder);
    });
  const close = () => {
    stop.removeEventListener("abort", close);
    door.close();
    line.close();
    closed.resolve();
    detach();
    carryFiles();
    for (const end of transfers.values()) end({ error: LOST });
    watcher.onLink("connecting");
  };
  stop.addEventListener("abort", close);

  line.onmessage = async ({ data }: MessageEvent<Greeting | string | FileOutcome | Cleared>) => {
    if (typeof data === "string") return receive(data);
    if ("number" in data) return transfers.get(data.number)?.(data);
    if ("isCleared" in data) return watcher.onCleared();
    if (data.version !== VERSION) return watcher.onBreakdown({ cause: "otherVersion" });
    door.close();
    attach((text) => line.postMessage(text));
    carryFiles(carrier);
    watcher.onLink("open");
    await gone(data.worker);
    if (stop.aborted) return;
    close();
    keepLine(stop, watcher);
  };
  const knock = () => {
    door.onmessage = ({ data }: MessageEvent<Knock>) => data.tab || knock();
    if (!stop.aborted) door.postMessage({ tab } satisfies Knock);
  };
  hold(tab, closed.promise).then(knock, ({ message }) => watcher.onBreakdown({ cause: "storage", detail: message }));
}
