// What a page keeps for a later one, in the browser's storage and under a key of the account's.
//
// Each page has a record of its own, and holds a lock of that name while it lives. A new page goes on with the record
// of its tab, and takes over those that nobody holds, so two tabs never write over each other.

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

/** The writes that are under way. */
const saving = new Set<Promise<void>>();

/** A page that ends before this is ready may lose what has changed last. */
export const allSealed = () => Promise.allSettled(saving);

/** It is held from the page's start, since a locked page must not lose it to another. A copy of a tab gets a new one. */
async function claim(name: string): Promise<string> {
  const [note, fresh] = [`${name}-record`, `${name}/${crypto.randomUUID()}`];
  const holds = (record: string) =>
    new Promise<boolean>((answer, fail) => {
      const keep = (lock: Lock | null) => (lock ? new Promise(() => answer(true)) : answer(false));
      navigator.locks.request(record, { ifAvailable: true }, keep).catch(fail);
    });
  const earlier = sessionStorage.getItem(note);
  if (earlier && (await holds(earlier))) return earlier;
  await holds(fresh);
  sessionStorage.setItem(note, fresh);
  return fresh;
}

async function accountKey() {
  const secret = Uint8Array.from(await call("draftKey", {}));
  return crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt", "decrypt"]);
}

/** What does not open is another account's. */
const read = (key: CryptoKey, stored: string | null) => stored && unseal(key, stored).catch(console.warn);

const recordsBeside = (name: string, own: string) =>
  Object.keys(localStorage).filter((record) => record.startsWith(`${name}/`) && record !== own);

async function keep<T extends object>(name: string, own: string, store: StoreApi<T>, adopt: Adopt<T>) {
  const key = await accountKey();
  const write = async (state: T) => {
    if (Object.keys(state).length === 0) return localStorage.removeItem(own);
    const sealed = await seal(key, state);
    if (state === store.getState()) localStorage.setItem(own, sealed);
  };
  const save = (state: T) => {
    const written: Promise<void> = write(state).finally(() => saving.delete(written));
    saving.add(written);
    return written;
  };
  const takeUp = async (storage: Storage, record: string) => {
    const left = await read(key, storage.getItem(record));
    if (left) store.setState((state) => adopt(state, left), true);
    return Boolean(left);
  };
  const takeOver = async (storage: Storage, record: string) => {
    if (!(await takeUp(storage, record))) return;
    await save(store.getState());
    storage.removeItem(record);
  };
  await takeUp(localStorage, own);
  store.subscribe(save);
  await save(store.getState());
  // Where earlier versions kept it.
  await takeOver(sessionStorage, name);
  for (const record of recordsBeside(name, own))
    await navigator.locks.request(record, { ifAvailable: true }, (lock) => lock && takeOver(localStorage, record));
}

/** From when the account is open. Gives a way to read what the other pages keep. */
export function keepSealed<T extends object>(name: string, store: StoreApi<T>, adopt: Adopt<T>): () => Promise<T[]> {
  const own = claim(name);
  own.catch(console.warn);
  let isKept = false;
  useStore.subscribe(({ account }, before) => {
    if (isKept || account === before.account || account?.state !== "ready") return;
    isKept = true;
    own
      .then((own) => keep(name, own, store, adopt))
      .catch((error) => {
        console.warn(error);
        isKept = false;
      });
  });
  return async () => {
    const [key, records] = [await accountKey(), recordsBeside(name, await own)];
    return (await Promise.all(records.map((record) => read(key, localStorage.getItem(record))))).filter(Boolean);
  };
}
