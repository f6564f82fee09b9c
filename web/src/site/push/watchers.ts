// Chooses a community's watchers among its relays, and gives them the watch.

import { fetchFrom, type Plan, tell, toHex, type Watched, type Watcher, watch, write } from "./stored";
import { isSubscribed, siteScope, subscribe, tidy } from "./subscriptions";

/** Four outlast three liars. Each sends only what the device has not had from an earlier one by then. */
export const DELAYS_S = [0, 8, 20, 40];

/** The browser has refused a second subscription, or has given the first again. */
export class OnlyOne extends Error {}

async function notifies(relay: string): Promise<boolean> {
  const document = await (await fetchFrom(relay, "", { headers: { Accept: "application/nostr+json" } })).json();
  return document.supported_extensions.includes("push");
}

const shuffled = <T>(all: T[]) =>
  all
    .map((each) => ({ each, place: Math.random() }))
    .sort((a, b) => a.place - b.place)
    .map(({ each }) => each);

export const unwatch = (watchers: Watcher[]) =>
  Promise.allSettled(watchers.map((watcher) => tell(watcher, { call: "unwatch" })));

export const savePlan = (plan: Plan) => write("plan", JSON.stringify(plan));

async function newWatcher(plan: Plan, relay: string, isShared: boolean): Promise<Watcher> {
  const others = Object.values(plan).flatMap(({ watchers }) => watchers);
  const fresh = { relay, token: toHex(crypto.getRandomValues(new Uint8Array(16))), delay: 0 };
  for (const other of others)
    if (isShared && other.scope === siteScope() && (await isSubscribed(other))) return { ...other, ...fresh };
  const made = await subscribe(isShared).catch((error) => {
    throw isShared || others.length === 0 || !navigator.onLine ? error : new OnlyOne();
  });
  if (others.some(({ subscription }) => subscription.endpoint === made.subscription.endpoint)) throw new OnlyOne();
  return { ...made, ...fresh };
}

/** Changes the plan, and saves it before each relay is given a watch. Gives the last refusal, if there was one. */
export async function appoint(plan: Plan, watched: Watched, isShared: boolean): Promise<string | undefined> {
  const { relays, event, watchers: before } = watched;
  const kept: Watcher[] = [];
  for (const watcher of before)
    if (relays.includes(watcher.relay) && (watcher.scope === siteScope()) === isShared && (await isSubscribed(watcher)))
      kept.push(watcher);
  watched.watchers = [...kept];
  // A browser may give no new subscription while it has an old one.
  if (kept.length < before.length) await tidy(plan);
  // One whose subscription has ended may have been cut off, so it comes last.
  const had = (relay: string) => before.some((watcher) => watcher.relay === relay);
  const order = new Set([...kept.map(({ relay }) => relay), ...shuffled(relays.filter((it) => !had(it))), ...relays]);
  const asked = [...order].map((relay) => ({ relay, isAble: notifies(relay).catch(() => false) }));

  const answering: Watcher[] = [];
  let refusal: string | undefined;
  for (const { relay, isAble } of asked) {
    const delay = DELAYS_S[answering.length];
    if (delay === undefined) break;
    if (!(await isAble)) continue;
    const known = kept.find((watcher) => watcher.relay === relay);
    const watcher = Object.assign(known ?? (await newWatcher(plan, relay, isShared)), { delay });
    if (!known) watched.watchers.push(watcher);
    await savePlan(plan);
    const answer = await watch(watcher, event).catch(console.warn);
    if (answer?.ok) answering.push(watcher);
    else if (answer) refusal = (await answer.text().catch(() => "")).slice(0, 200);
  }
  // Those that are out of reach may be back, and still have the last watch.
  watched.watchers = [...new Set([...answering, ...kept])].slice(0, DELAYS_S.length);
  watched.renewedAt = answering.length > 0 ? Date.now() : 0;
  await savePlan(plan);
  unwatch(before.filter((watcher) => !watched.watchers.includes(watcher)));
  return refusal;
}
