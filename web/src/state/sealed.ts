// What a tab keeps across a reload. A browser writes `sessionStorage` to its disk, so it goes under a key of the account's.

import type { StoreApi } from "zustand";
import { call } from "../api/connection";
import { useStore } from "./store";

const NONCE_BYTES = 12;

const toText = (bytes: Uint8Array) => Array.from(bytes, (byte) => String.fromCharCode(byte)).join("");
const toBytes = (text: string) => Uint8Array.from(text, (letter) => letter.charCodeAt(0));

async function seal(key: CryptoKey, value: unknown): Promise<string> {
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const sealed = await crypto.subtle.encrypt(
    { name: "AES-GCM", iv },
    key,
    new TextEncoder().encode(JSON.stringify(value)),
  );
  return toText(iv) + toText(new Uint8Array(sealed));
}

async function unseal(key: CryptoKey, text: string) {
  const [iv, sealed] = [toBytes(text.slice(0, NONCE_BYTES)), toBytes(text.slice(NONCE_BYTES))];
  return JSON.parse(new TextDecoder().decode(await crypto.subtle.decrypt({ name: "AES-GCM", iv }, key, sealed)));
}

async function keep<T extends object>(name: string, store: StoreApi<T>, otherwise: () => T, revive: (stored: T) => T) {
  const secret = Uint8Array.from(await call("draftKey", {}));
  const key = await crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
  const stored = sessionStorage.getItem(name);
  // What does not open is another account's.
  const earlier = stored ? await unseal(key, stored).then(revive).catch(console.warn) : otherwise();
  store.subscribe(async (state) => {
    const sealed = await seal(key, state);
    if (state === store.getState()) sessionStorage.setItem(name, sealed);
  });
  store.setState((since) => ({ ...earlier, ...since }));
}

/** From when the account is open. `otherwise` gives what to start from if nothing is stored, and `revive` if something is. */
export function keepSealed<T extends object>(
  name: string,
  store: StoreApi<T>,
  otherwise: () => T,
  revive: (stored: T) => T,
) {
  let isKept = false;
  useStore.subscribe(({ account }, before) => {
    if (isKept || account === before.account || account?.state !== "ready") return;
    isKept = true;
    keep(name, store, otherwise, revive).catch((error) => {
      console.warn(error);
      isKept = false;
    });
  });
}
