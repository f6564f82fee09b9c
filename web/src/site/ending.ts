// Locking the app and signing out. Both end every tab's worker, since each has the key, and then reload every tab.

import { call, hangUp } from "../api/connection";
import { DRAFTS } from "../chat/drafts";
import { allSealed } from "../state/sealed";
import { blank, useStore } from "../state/store";
import { WORKERS } from "./messages";
import { HOME_FOLDER } from "./presence";
import { PUSHES, readPlan } from "./push/stored";
import { canSubscribe, tidy } from "./push/subscriptions";
import { unwatch } from "./push/watchers";

/** The waits before each try. A worker that has ended may hold its files for a few seconds more. */
const REMOVAL_TRIES_MS = [0, 100, 400, 1500, 3000, 5000];
/** Where the client keeps large files while they are sent or saved. */
const SCRATCH_FOLDER = "scratch";

let line: BroadcastChannel | undefined;

type Ending = "lock" | "signOut";

function begin(ending: Ending) {
  if (ending === "signOut") {
    history.replaceState(null, "", location.pathname);
    sessionStorage.clear();
  }
  blank();
}

/** Words that the client has not taken go back among the drafts first. */
async function reload(ending: Ending) {
  if (ending === "lock") {
    hangUp();
    await new Promise((resolve) => setTimeout(resolve));
    await allSealed();
  }
  location.reload();
}

/** Call it before this tab's worker starts. */
export function followEndings() {
  line = new BroadcastChannel(WORKERS);
  line.onmessage = ({ data }: MessageEvent<Ending>) => {
    begin(data);
    reload(data);
  };
}

/** The other tabs' new workers wait behind this one's request for the lock, so none starts until the files are gone. */
async function endAll(ending: Ending) {
  begin(ending);
  const ended = navigator.locks.request(WORKERS, async () => {
    await closeNotifications().catch(console.warn);
    if (ending === "signOut") await erase();
  });
  // The request is in the queue once the lock manager has answered a later call.
  await navigator.locks.query();
  line?.postMessage(ending);
  await ended;
  await reload(ending);
}

async function closeNotifications() {
  for (const registration of (await navigator.serviceWorker?.getRegistrations()) ?? [])
    for (const notification of await registration.getNotifications()) notification.close();
}

export const lockSite = () => endAll("lock");

async function removeFolder(name: string, [wait, ...later] = REMOVAL_TRIES_MS) {
  await new Promise((resolve) => setTimeout(resolve, wait));
  const root = await navigator.storage.getDirectory();
  await root.removeEntry(name, { recursive: true }).catch((error) => {
    if (error.name !== "NotFoundError") return later.length > 0 ? removeFolder(name, later) : Promise.reject(error);
  });
}

/** The home goes last, so that a sign-out which is cut short does not look finished. */
async function erase() {
  const plan = await readPlan();
  await caches.delete(PUSHES);
  for (const { watchers } of Object.values(plan)) unwatch(watchers);
  if (canSubscribe()) await tidy({});
  await removeFolder(SCRATCH_FOLDER);
  await removeFolder(HOME_FOLDER);
  for (const key of Object.keys(localStorage))
    if (key === "preferences" || key.startsWith(`${DRAFTS}/`)) localStorage.removeItem(key);
}

export async function signOut() {
  if (useStore.getState().account?.state === "ready") await call("signingOut", {});
  begin("signOut");
  // A renewal of the watches holds this lock and needs a worker, so it must end before they do.
  await navigator.locks
    .request(PUSHES, () => endAll("signOut"))
    .catch(({ message }) => useStore.setState({ breakdown: { cause: "signOut", detail: message } }));
}
