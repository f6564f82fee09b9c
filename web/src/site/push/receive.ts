// The service worker's part: shows a push, and tells the other watchers that they need not send it.

import init, { judgePush } from "folkmoot-browser";
import type { Subject } from "../../api/types";
import {
  MEMORY_LOCK,
  PUSHES,
  read,
  readPlan,
  routeTo,
  tell,
  toHex,
  type Unopened,
  type Watched,
  watch,
  write,
} from "./stored";

export interface Surroundings {
  registration: ServiceWorkerRegistration;
  /** If so, all watchers share its subscription. */
  isForSite: boolean;
  module(): Promise<Response>;
  tabs(): Promise<unknown[]>;
}

/** As in crates/session/src/notices.rs. */
interface Verdict {
  notice: { title: string; tag: string; sounds: boolean; subject: Subject | null } | null;
  hush: string | null;
  isGood: boolean;
  cutsOff: boolean;
}

const TOKEN_BYTES = 16;
/** How long an open tab has to say that it has shown the post. */
const TAB_MS = 1000;
const GENERAL = "There is something new in Folkmoot";

const bytes = async (stored?: Response) => new Uint8Array((await stored?.arrayBuffer()) ?? new ArrayBuffer(0));

async function judge(community: string, payload: Uint8Array, token: string, module: Surroundings["module"]) {
  await init({ module_or_path: await module() });
  return navigator.locks.request(MEMORY_LOCK, async (): Promise<Verdict> => {
    const briefing = await bytes(await read(`briefing/${community}`));
    const [verdict, memory] = judgePush(
      briefing,
      await bytes(await read(`memory/${community}`)),
      payload,
      token,
      Date.now(),
    );
    await write(`memory/${community}`, memory);
    return JSON.parse(verdict);
  });
}

function isShownByTab(push: Unopened): Promise<boolean> {
  const line = new BroadcastChannel(PUSHES);
  const answer = new Promise<boolean>((resolve) => {
    line.onmessage = ({ data }) => data === push.payload && resolve(true);
    setTimeout(resolve, TAB_MS, false);
  });
  line.postMessage(push);
  return answer.finally(() => line.close());
}

/** Some browsers end a subscription whose pushes show nothing. */
async function showNothing(registration: ServiceWorkerRegistration) {
  await registration.showNotification("Folkmoot", { tag: "nothing", silent: true });
  for (const notification of await registration.getNotifications({ tag: "nothing" })) notification.close();
}

/** A relay that has lost its disk is given the watch again. */
function hush({ watchers, event }: Watched, ring: string, worth: string) {
  const hushes = watchers.map(async (watcher) => {
    if ((await tell(watcher, { call: "hush", ring, worth })).status === 404) await watch(watcher, event);
  });
  return Promise.allSettled(hushes);
}

export async function takePush(payload: Uint8Array, { registration, isForSite, module, tabs }: Surroundings) {
  const named = toHex(payload.subarray(0, TOKEN_BYTES));
  const [found] = Object.entries(await readPlan()).flatMap(([community, watched]) =>
    watched.watchers
      .filter(({ scope, token }) => (isForSite ? token === named : scope === registration.scope))
      .map(({ token }) => ({ community, watched, token })),
  );
  if (!found) return showNothing(registration);
  const { community, watched, token } = found;
  const verdict = await judge(community, payload, token, module).catch(console.warn);
  if (!verdict) return registration.showNotification(GENERAL, { tag: "failed", data: { route: routeTo(community) } });

  const [{ notice }, unopened] = [verdict, { community, payload: toHex(payload) }];
  const isSeen = notice !== null && (await tabs()).length > 0 && (await isShownByTab(unopened));
  if (isSeen) await navigator.locks.request(MEMORY_LOCK, () => write(`memory/${community}`));
  if (notice && !isSeen) {
    const { title, tag, sounds, subject } = notice;
    // A channel's id is also the tag of the notification that an open tab shows for it.
    const isChannel = /^[0-9a-f]{32}$/.test(tag);
    await registration.showNotification(title, {
      tag: isChannel ? tag : `${community}/${tag}`,
      renotify: sounds,
      silent: !sounds,
      icon: "icon-512.png",
      data: { route: routeTo(community, subject), isPushed: true, unopened: subject ? undefined : unopened },
    } as NotificationOptions);
  } else await showNothing(registration);
  if (verdict.cutsOff && !isForSite) await (await registration.pushManager.getSubscription())?.unsubscribe();
  if (verdict.hush) await hush(watched, verdict.hush, isSeen ? "seen" : verdict.isGood ? "good" : "junk");
}
