// A restored tab, a bookmark and the Back button all ask for the page's address again. Once `moot app` has stopped, anyone
// on this computer can answer at its port. So the app runs at a `blob:` address, which only the browser's memory can answer.
//
// That page has the same origin, and so the same storage. It names its script by a hash, and its server by a secret.

import { ownScript } from "../api/scripts";

/** As the server gave it, before anything was rendered. */
const PAGE = document.documentElement.cloneNode(true) as HTMLElement;
const FOLDER = new URL(/* @vite-ignore */ "..", import.meta.url);

export const isKept = location.protocol === "blob:";

/** What the server that this page was made for calls itself. */
export const keptServer = document.documentElement.dataset.server;

/** Whether a worker can outlast its page. Without that, the address would not survive a reload. */
export function canKeep(): boolean {
  let isKnown = false;
  const options = {
    get extendedLifetime() {
      isKnown = true;
      return true;
    },
  };
  try {
    // A browser reads the options that it knows before it finds that this is no address.
    startWorker("http://[", options);
  } catch {
    // That is how it always ends.
  }
  return isKnown;
}

function startWorker(url: string, options: object): SharedWorker {
  return new SharedWorker(ownScript(url), options);
}

/** The address lasts while some page has called this, and for a short while after. */
export function holdKeeper(): SharedWorker {
  return startWorker(new URL("keeper.js", FOLDER).href, { extendedLifetime: true });
}

export async function moveToMemory(server: string) {
  PAGE.dataset.server = server;
  const keeper = holdKeeper();
  const address = await new Promise<string>((resolve, reject) => {
    keeper.onerror = () => reject(new Error("Folkmoot could not be opened. Try its link again."));
    keeper.port.onmessage = ({ data }) => resolve(data);
    keeper.port.postMessage(`<!doctype html>${PAGE.outerHTML.replaceAll('="/', `="${origin}/`)}`);
  });
  location.replace(address + location.hash);
}
