// Fetching the files of posts: pictures to show, and anything to save.

import { useEffect, useState } from "react";
import { create } from "zustand";
import { download } from "../api/files";
import { complain, messageOf } from "../state/overlays";

/** One file of one post. */
export interface Place {
  community: string;
  post: string;
  index: number;
}

/** Thumbnails kept for scrolling back: 50 MB at the very most, and usually a fifth of that. */
const KEPT_PREVIEWS = 200;
/** The browser has this long to begin saving a file. */
const SAVING_MS = 60_000;
/** The pauses before a thumbnail that has failed is fetched again. */
const PREVIEW_RETRIES_MS = [1000, 4000, 15_000, 60_000];

export const keyOf = ({ post, index }: Place) => `${post}/${index}`;

const previews = new Map<string, Blob>();

export interface Picture {
  address?: string;
  error?: string;
  done?: number;
  retry(): void;
}

/** Fetches while it is `wanted`. */
export function usePicture({ community, post, index }: Place, part: "preview" | "picture", wanted = true): Picture {
  const key = keyOf({ community, post, index });
  const [state, setState] = useState<{ blob?: Blob; error?: string; done?: number; failures?: number }>({
    blob: part === "preview" ? previews.get(key) : undefined,
  });
  const [address, setAddress] = useState<string>();
  const { failures = 0 } = state;
  const pause = failures === 0 ? 0 : part === "preview" ? PREVIEW_RETRIES_MS[failures - 1] : undefined;
  const isDue = wanted && !state.blob && pause !== undefined;
  useEffect(() => {
    if (!isDue) return;
    const stop = new AbortController();
    const onProgress = part === "picture" ? (done: number) => setState({ done }) : undefined;
    const fetchIt = () =>
      download(community, { post, index, part }, { signal: stop.signal, onProgress }).then(
        (blob) => {
          // A second copy would revoke the address that the first is being drawn from.
          setState((now) => (now.blob ? now : { blob }));
          if (part === "preview") previews.set(key, blob);
          if (previews.size > KEPT_PREVIEWS) previews.delete(previews.keys().next().value ?? key);
        },
        (error) => stop.signal.aborted || setState({ error: messageOf(error), failures: failures + 1 }),
      );
    const timer = setTimeout(fetchIt, pause);
    return () => {
      clearTimeout(timer);
      stop.abort();
    };
  }, [community, post, index, part, key, isDue, failures, pause]);
  useEffect(() => {
    const made = state.blob && URL.createObjectURL(state.blob);
    setAddress(made);
    return () => URL.revokeObjectURL(made ?? "");
  }, [state.blob]);
  return { address, error: state.error, done: state.done, retry: () => setState({}) };
}

/** Files that are being saved. That goes on when their post scrolls away. */
export const useSaving = create<Record<string, { done: number; stop: AbortController } | undefined>>(() => ({}));

/** Has the browser save it among the downloads. */
export function offer(blob: Blob, name: string) {
  const href = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), SAVING_MS);
}

export async function save(place: Place, name: string) {
  const [key, stop] = [keyOf(place), new AbortController()];
  if (useSaving.getState()[key]) return;
  const onProgress = (done: number) => useSaving.setState({ [key]: { done, stop } });
  onProgress(0);
  try {
    const { community, post, index } = place;
    const blob = await download(community, { post, index, part: "file" }, { signal: stop.signal, onProgress });
    offer(blob, name);
  } catch (error) {
    if (!stop.signal.aborted) complain(`Cannot download ${name}. ${messageOf(error)}`);
  } finally {
    useSaving.setState({ [key]: undefined });
  }
}
