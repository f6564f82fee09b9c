// Keeps a copy of the site, so that it opens offline, and changes version only when the member says so.

import { ownScript } from "../api/scripts";
import { goTo } from "../state/route";
import { useStore } from "../state/store";
import { point, version } from "./versions";

/** A page that the copy did not serve, as after a forced reload, is the latest version, and may have upgraded the home. */
const isFromHost = !navigator.serviceWorker?.controller;
const updates = new BroadcastChannel("updates");
/** An installed app may stay open for weeks, and a browser looks for a new version only when a page opens. */
const CHECK_EVERY_MS = 3_600_000;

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
  const registration = await serviceWorker.register(ownScript("service-worker.js"));
  if (isFromHost) {
    await registration.update();
    await installed(registration.installing);
    await takeLatest();
  }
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
