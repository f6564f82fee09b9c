// Keeps a copy of the site, so that it opens offline, and changes version only when the member says so.

import { ownScript } from "../api/scripts";
import { goTo } from "../state/route";
import { useStore } from "../state/store";
import { point, version } from "./versions";

/** A page that the copy did not serve is the latest version, and may have upgraded the home. */
const isFromHost = !navigator.serviceWorker?.controller;
const updates = new BroadcastChannel("updates");
/** An installed app may stay open for weeks, and a browser looks for a new version only when a page opens. */
const CHECK_EVERY_MS = 3_600_000;
/** The pause before another try at a first copy. */
const RETRY_MS = 15_000;

/** A forced reload passes the copy by. This goes back to it, before another version can touch the home, and says whether it does. */
export async function returnsToCopy(): Promise<boolean> {
  if (!isFromHost) sessionStorage.removeItem("returning");
  // A browser can be told to pass it by every time.
  if (!isFromHost || sessionStorage.getItem("returning")) return false;
  if (!(await navigator.serviceWorker?.getRegistration())?.active) return false;
  sessionStorage.setItem("returning", "yes");
  location.reload();
  return true;
}

async function takeLatest() {
  const latest = await version("latest");
  if (latest) await point("in-use", latest);
}

export async function acceptUpdate() {
  await takeLatest();
  updates.postMessage(null);
  location.reload();
}

/** A browser with no service workers, as in some private windows, runs the site from its host each time. */
export async function keepCopy() {
  const { serviceWorker } = navigator;
  if (!serviceWorker) return;
  updates.onmessage = () => location.reload();
  serviceWorker.onmessage = ({ data }: MessageEvent<string>) => goTo(data);
  const compare = async () => useStore.setState({ hasUpdate: (await version("in-use")) !== (await version("latest")) });
  const register = async () => {
    const registration = await serviceWorker.register(ownScript("service-worker.js"));
    if (isFromHost) {
      await registration.update();
      await installed(registration.installing);
      if (!(await version("latest"))) throw new Error("The site could not be copied.");
      await takeLatest();
    }
    return registration;
  };
  const insist = (): Promise<ServiceWorkerRegistration> =>
    register().catch((error) => {
      console.warn(error);
      return new Promise((resolve) => setTimeout(resolve, RETRY_MS)).then(insist);
    });
  const registration = await insist();
  serviceWorker.oncontrollerchange = compare;
  setInterval(() => registration.update().catch(console.warn), CHECK_EVERY_MS);
  await compare();
}

function installed(worker: ServiceWorker | null): Promise<void> {
  return new Promise((resolve) => {
    if (worker?.state === "installing") worker.onstatechange = () => resolve();
    else resolve();
  });
}
