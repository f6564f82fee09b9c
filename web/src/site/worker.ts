// The whole client. It is a dedicated worker because no other kind may use files synchronously, as SQLite must.

import init, { type App, open } from "folkmoot-browser";
import { type Breakdown, DOOR, type Greeting, gone, hold, type Knock } from "./messages";

const HOME_LOCK = "home";

/** What a failure at this point would be put down to. */
let cause: Breakdown["cause"] = "download";

/** The tab ends this worker in answer, which frees its locks and its files. */
function breakDown(error: unknown) {
  postMessage({ cause, detail: error instanceof Error ? error.message : String(error) } satisfies Breakdown);
}

function serveTabs(app: App, greeting: Greeting) {
  const [door, served] = [new BroadcastChannel(DOOR), new Set<string>()];
  door.onmessage = async ({ data: { tab } }: MessageEvent<Knock>) => {
    if (!tab || served.has(tab)) return;
    served.add(tab);
    const line = new BroadcastChannel(tab);
    line.postMessage(greeting);
    const caller = app.accept(line);
    line.onmessage = ({ data }: MessageEvent<string>) => caller.call(data);
    await gone(tab);
    served.delete(tab);
    line.close();
    caller.free();
  };
  door.postMessage({} satisfies Knock);
}

async function run() {
  const id = crypto.randomUUID();
  await init();
  cause = "storage";
  await hold(id);
  await hold(HOME_LOCK);
  const app = await open();
  cause = "crash";
  serveTabs(app, { worker: id, version: location.href });
}

// What the module imports.
const offerFile = (text: string) => URL.createObjectURL(new Blob([text], { type: "application/json" }));
Object.assign(self, { folkmoot: { offerFile, crashed: breakDown } });

// Running out of memory or stack is a trap, which no panic reports.
addEventListener("error", (event) => {
  event.preventDefault();
  breakDown(event.error);
});
addEventListener("unhandledrejection", ({ reason }) => breakDown(reason));
run().catch(breakDown);
