// What a page keeps for a later one, in the browser's storage and under a key of the account's.
//
// Each page has a record of its own, and holds a lock of that name while it lives. A new page takes over the records
// that nobody holds, so two tabs never write over each other.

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

/** Gives what to keep, given what this page has and what an earlier one left. */
type Adopt<T> = (own: T, left: T) => T;

async function keep<T extends object>(name: string, store: StoreApi<T>, adopt: Adopt<T>) {
  const secret = Uint8Array.from(await call("draftKey", {}));
  const key = await crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
  const own = `${name}/${crypto.randomUUID()}`;
  await new Promise<void>((held) => navigator.locks.request(own, () => new Promise(() => held())));
  const save = async (state: T) => {
    if (Object.keys(state).length === 0) return localStorage.removeItem(own);
    const sealed = await seal(key, state);
    if (state === store.getState()) localStorage.setItem(own, sealed);
  };
  const takeOver = async (storage: Storage, record: string) => {
    const stored = storage.getItem(record);
    // What does not open is another account's.
    const left = stored && (await unseal(key, stored).catch(console.warn));
    if (!left) return;
    store.setState((state) => adopt(state, left), true);
    await save(store.getState());
    storage.removeItem(record);
  };
  store.subscribe(save);
  await save(store.getState());
  // Where earlier versions kept it.
  await takeOver(sessionStorage, name);
  for (const record of Object.keys(localStorage).filter((record) => record.startsWith(`${name}/`)))
    await navigator.locks.request(record, { ifAvailable: true }, (lock) => lock && takeOver(localStorage, record));
}

/** From when the account is open. */
export function keepSealed<T extends object>(name: string, store: StoreApi<T>, adopt: Adopt<T>) {
  let isKept = false;
  useStore.subscribe(({ account }, before) => {
    if (isKept || account === before.account || account?.state !== "ready") return;
    isKept = true;
    keep(name, store, adopt).catch((error) => {
      console.warn(error);
      isKept = false;
    });
  });
}
