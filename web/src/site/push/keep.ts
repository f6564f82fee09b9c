// The page's part: keeps the watches in step with the member's settings and communities, and answers the service worker.

import { create } from "zustand";
import { call, onPush } from "../../api/connection";
import type { Push } from "../../api/types";
import { notificationPermission } from "../../state/notifications";
import { messageOf } from "../../state/overlays";
import { prefer, usePreferences } from "../../state/preferences";
import { goTo, useRoute } from "../../state/route";
import { isChosen, isMuted, settingsOf } from "../../state/settings";
import { type Seat, useStore } from "../../state/store";
import { MEMORY_LOCK, type Plan, PUSHES, read, readPlan, routeTo, type Unopened, write } from "./stored";
import { canSubscribe, isSubscribed, prefersOne, tidy } from "./subscriptions";
import { appoint, DELAYS_S, OnlyOne, savePlan, unwatch } from "./watchers";

export interface Coverage {
  watchers: number;
  trouble?: string;
}

/** By community, once this page has looked. */
export const useCoverage = create<Record<string, Coverage>>(() => ({}));

/** Changes often come several at a time. */
const GATHER_MS = 300;
/** A change of the roster alone waits this long for each member, since all their names are written again. */
const MS_PER_MEMBER = 10;
/** Relays drop a watch that is not renewed for months, and may have lost one. */
const RENEW_MS = 3_600_000;
const RETRY_MS = 60_000;
/** How long the client has to bring the post that a push is about. The worker waits a little longer. */
const POST_MS = 800;
const TOLD_KEPT = 200;

const OUTSIDE = ["outside", "left", "kicked", "banned", "unbanned"];

const isOn = () => {
  const { notify, whileClosed } = usePreferences.getState();
  return notify && whileClosed === true && notificationPermission() === "granted";
};

export const hasOneSubscription = () => usePreferences.getState().oneSubscription ?? prefersOne();

function wants({ layout, conversations }: Seat) {
  const settings = settingsOf(useStore.getState());
  const places = [...layout.channels.map(({ id }) => id), ...conversations.all.map(({ channel }) => channel)];
  return {
    muted: places.filter((place) => isMuted(settings, place)),
    chosen: places.filter((place) => isChosen(settings, place)),
  };
}

const fromHex = (hex: string) =>
  Uint8Array.from({ length: hex.length / 2 }, (_, at) => Number.parseInt(hex.slice(2 * at, 2 * at + 2), 16));

async function renew(plan: Plan, id: string, seat: Seat): Promise<Coverage> {
  const { event, digest, briefing } = await call("watch", wants(seat), id);
  await write(`briefing/${id}`, briefing === null ? undefined : fromHex(briefing));
  const [{ relays }, before] = [seat.community, plan[id]];
  // Only a member who is there starts the allowances afresh, and not a tab that was left open.
  const wasPushed = !document.hidden && (await read(`memory/${id}`)) !== undefined;
  const watchers = before?.watchers ?? [];
  const isCurrent =
    before?.digest === digest + hasOneSubscription() &&
    String(before.relays) === String(relays) &&
    Math.abs(Date.now() - before.renewedAt) < (watchers.length < DELAYS_S.length ? RETRY_MS : RENEW_MS) &&
    useCoverage.getState()[id] !== undefined &&
    (await Promise.all(watchers.map(isSubscribed))).every(Boolean);
  if (isCurrent && !wasPushed) return { watchers: watchers.length };

  if (wasPushed) await navigator.locks.request(MEMORY_LOCK, () => write(`memory/${id}`));
  const watched = { watchers, event, digest: digest + hasOneSubscription(), relays, renewedAt: 0 };
  plan[id] = watched;
  const refusal = await appoint(plan, watched, hasOneSubscription());
  const trouble = refusal ?? "none of its relays that sends notifications could be reached";
  return { watchers: watched.watchers.length, trouble: watched.renewedAt === 0 ? trouble : undefined };
}

async function bringUpToDate() {
  const { account, seats } = useStore.getState();
  if (!isOn() && !(await caches.has(PUSHES))) return;
  const plan = await readPlan();
  const isReady = account?.state === "ready";
  // A lock can follow a new passphrase before this has run, and then only the locked page is left to delete the keys.
  const isProtected = isReady ? account.protected : account?.state === "locked";
  const isOver = (id: string) =>
    !isOn() ||
    account?.state === "absent" ||
    (isReady && ![...account.communities, ...account.unopenedIds].includes(id)) ||
    OUTSIDE.includes(seats[id]?.community.membership ?? "");
  for (const [id, { watchers }] of Object.entries(plan)) {
    if (isOver(id) || isProtected) await write(`briefing/${id}`);
    if (!isOver(id)) continue;
    delete plan[id];
    await savePlan(plan);
    await write(`memory/${id}`);
    unwatch(watchers);
  }
  for (const id of isReady && isOn() ? account.communities : []) {
    const seat = seats[id];
    if (useStore.getState().isEnding) return;
    if (seat?.community.membership !== "member") continue;
    const coverage = await renew(plan, id, seat).catch((error) => {
      if (error instanceof OnlyOne) prefer({ oneSubscription: true });
      return { watchers: plan[id]?.watchers.length ?? 0, trouble: messageOf(error) };
    });
    useCoverage.setState({ [id]: coverage });
    if (coverage.trouble) schedule(RETRY_MS);
  }
  await tidy(plan);
  if (isOn()) return;
  useCoverage.setState({}, true);
  await caches.delete(PUSHES);
}

let next: { at: number; timer: number } | undefined;

function schedule(afterMs = GATHER_MS) {
  const at = Date.now() + afterMs;
  if (next && next.at <= at) return;
  clearTimeout(next?.timer);
  const run = () =>
    navigator.locks.request(PUSHES, () => {
      next = undefined;
      return bringUpToDate().catch(console.warn);
    });
  next = { at, timer: window.setTimeout(run, afterMs) };
}

/** All that a watch depends on, but for the roster and the member's threads. */
function outline(): string {
  const { account, seats } = useStore.getState();
  const ofAccount = account?.state === "ready" ? [account.communities, account.protected] : account?.state;
  const ofSeats = Object.values(isOn() ? seats : {}).map((seat) => {
    const { name, membership, caughtUp, relays, permissions, me } = seat.community;
    const conversations = seat.conversations.all.map(({ channel, state }) => channel + state).sort();
    const channels = seat.layout.channels.map(({ id, name, readable }) => id + name + readable);
    const direct = [conversations, seat.conversations.takesRequests];
    return [name, membership, caughtUp, relays, permissions, me, channels, direct, wants(seat)];
  });
  return JSON.stringify([isOn(), hasOneSubscription(), ofAccount, ofSeats]);
}

/** The last posts that the client has had the page notify of. */
const told: string[] = [];
const sizes = new Map<string, number>();
let outlined = "";

function lookAgain() {
  const now = outline();
  if (now !== outlined) schedule();
  outlined = now;
}

function note(push: Push) {
  if (["account", "community", "layout", "conversations"].includes(push.event)) lookAgain();
  if (push.event === "account" || push.event === "community") openPressed().catch(console.warn);
  if (!isOn()) return;
  if (push.event === "mention" || push.event === "direct") told.splice(0, told.push(push.post.id) - TOLD_KEPT);
  if (push.event === "community") {
    const { id, members } = push.community;
    if (sizes.get(id) !== members) schedule(GATHER_MS + members * MS_PER_MEMBER);
    sizes.set(id, members);
  }
  if (push.event === "posts") {
    const me = useStore.getState().seats[push.community]?.community.me.key;
    if (push.new.some(({ thread, author }) => thread && author.key === me)) schedule();
  }
}

async function hasShown({ community, payload }: Unopened): Promise<boolean> {
  const subject = await call("openPush", { payload }, community);
  if (!subject) return false;
  const { place, thread = null } = useRoute.getState();
  if (subject.kind === "work") return document.hasFocus() && (place === "invites" || place === "reports");
  if (document.hasFocus() && place === subject.channel && thread === subject.thread) return true;
  if (!told.includes(subject.post.id)) await new Promise((resolve) => setTimeout(resolve, POST_MS));
  return told.includes(subject.post.id);
}

/** Whether a notification may have been pressed since this page last looked. */
let mayBePressed = true;

/** Under a passphrase the worker cannot tell what a push is about, so the page goes there once it is unlocked. */
async function openPressed() {
  if (!mayBePressed || useStore.getState().account?.state !== "ready") return;
  const pressed: Unopened | undefined = await (await read("pressed"))?.json();
  if (!mayBePressed || (pressed && !useStore.getState().seats[pressed.community])) return;
  mayBePressed = false;
  if (!pressed) return;
  await write("pressed");
  const { community, payload } = pressed;
  goTo(routeTo(community, await call("openPush", { payload }, community)));
}

/** The app itself now shows what is unread. */
async function onReturn() {
  if (!isOn() || document.hidden) return;
  schedule();
  for (const registration of await navigator.serviceWorker.getRegistrations())
    for (const notification of await registration.getNotifications())
      if (notification.data?.isPushed) notification.close();
}

export function keepWatch() {
  if (!canSubscribe()) return;
  onPush(note);
  usePreferences.subscribe(lookAgain);
  const line = new BroadcastChannel(PUSHES);
  line.onmessage = async ({ data }: MessageEvent<Unopened | string>) => {
    if (typeof data === "object" && (await hasShown(data).catch(console.warn))) line.postMessage(data.payload);
  };
  navigator.serviceWorker.addEventListener("message", () => {
    mayBePressed = true;
    openPressed().catch(console.warn);
  });
  const returned = () => onReturn().catch(console.warn);
  addEventListener("focus", returned);
  addEventListener("online", () => isOn() && schedule());
  document.addEventListener("visibilitychange", returned);
  returned();
}
