// The browser's push subscriptions. Each watcher has one of its own, so that one which sends junk can be cut off alone.
// Where a browser gives a site only one, they share that.

import { ownScript } from "../../api/scripts";
import type { Plan, Subscription, Watcher } from "./stored";

const WATCHERS = "watchers/";

export const canSubscribe = () => "serviceWorker" in navigator && "PushManager" in window;

/** Several have been tried only in desktop Chromium and Firefox, and Safari alone has this property. */
export const prefersOne = () => "standalone" in navigator;

export const siteScope = () => new URL(".", location.href).href;

const toBase64Url = (bytes: ArrayBuffer) =>
  btoa(String.fromCharCode(...new Uint8Array(bytes)))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replace(/=+$/, "");

async function registrationAt(scope: string): Promise<ServiceWorkerRegistration | undefined> {
  const registration = await navigator.serviceWorker.getRegistration(scope);
  return registration?.scope === scope ? registration : undefined;
}

async function register(scope: string): Promise<ServiceWorkerRegistration> {
  if (scope === siteScope()) return navigator.serviceWorker.ready;
  const registration = await navigator.serviceWorker.register(ownScript("service-worker.js"), { scope });
  const worker = registration.installing ?? registration.waiting;
  while (worker && !registration.active) {
    if (worker.state === "redundant") throw new Error("The site’s service worker could not be installed.");
    await new Promise((changed) => worker.addEventListener("statechange", changed, { once: true }));
  }
  return registration;
}

/** Under a new key, which only its watchers are given. */
export async function subscribe(isShared: boolean): Promise<Pick<Watcher, "scope" | "subscription">> {
  const scope = isShared ? siteScope() : `${siteScope()}${WATCHERS}${crypto.randomUUID()}/`;
  const { pushManager } = await register(scope);
  await (await pushManager.getSubscription())?.unsubscribe();
  const pair = await crypto.subtle.generateKey({ name: "ECDSA", namedCurve: "P-256" }, true, ["sign"]);
  const applicationServerKey = await crypto.subtle.exportKey("raw", pair.publicKey);
  const { d: vapidSecret = "" } = await crypto.subtle.exportKey("jwk", pair.privateKey);
  const made = await pushManager.subscribe({ userVisibleOnly: true, applicationServerKey });
  const key = (name: PushEncryptionKeyName) => toBase64Url(made.getKey(name) ?? new ArrayBuffer(0));
  const subscription: Subscription = {
    endpoint: made.endpoint,
    p256dh: key("p256dh"),
    auth: key("auth"),
    vapidPublic: toBase64Url(applicationServerKey),
    vapidSecret,
  };
  return { scope, subscription };
}

/** The browser may have ended it, and so may the service worker. */
export async function isSubscribed({ scope, subscription }: Watcher): Promise<boolean> {
  return (await (await registrationAt(scope))?.pushManager.getSubscription())?.endpoint === subscription.endpoint;
}

/** Ends the subscriptions that no watcher has, and has the others' workers keep up with the site's version. */
export async function tidy(plan: Plan) {
  const used = new Set(Object.values(plan).flatMap(({ watchers }) => watchers.map(({ scope }) => scope)));
  for (const registration of await navigator.serviceWorker.getRegistrations()) {
    const { scope, pushManager } = registration;
    const isWatchers = scope.startsWith(siteScope() + WATCHERS);
    if (isWatchers && used.has(scope)) registration.update().catch(console.warn);
    if (used.has(scope) || !(isWatchers || scope === siteScope())) continue;
    await (await pushManager.getSubscription())?.unsubscribe().catch(console.warn);
    if (isWatchers) await registration.unregister();
  }
}
