// Fetching all the history that this device lacks, for a search or an export.

import type { Gap } from "../api/types";
import { placeName } from "../direct/conversations";
import { type Ask, useSeat } from "../state/community";
import { count, moment } from "../ui/format";
import { Loading } from "../ui/States";

/** Half of the client's pages, so that one on screen need not wait. */
const AT_ONCE = 4;
const LOOK_MS = 1000;

export interface Backfill {
  channels: number;
  done: number;
  /** The oldest gap of a channel that is being fetched. */
  at?: Gap;
}

export const canBeFetched = ({ cause, firm }: Gap) =>
  !["lost", "expired", "replaced"].includes(cause) && (firm || cause !== "uncarried");

/** Goes on with each channel for as long as that gets further, and gives the gaps that are left. */
export async function backfill(ask: Ask, channels: string[], signal: AbortSignal, watch: (progress: Backfill) => void) {
  const [waiting, fetching, left] = [channels.values(), new Set<string>(), [] as Gap[]];
  let progress: Backfill = { channels: channels.length, done: 0 };
  let isOver = false;
  const tell = (news: Partial<Backfill>) => {
    progress = { ...progress, ...news };
    if (!isOver && !signal.aborted) watch(progress);
  };
  const ends = (gaps: Gap[]) => JSON.stringify(gaps.map(({ until }) => until));
  const fetchAll = async (channel: string, before?: string): Promise<Gap[]> => {
    signal.throwIfAborted();
    const gaps = await ask("unsearched", { channel, fetch: true });
    const unasked = gaps.filter(({ cause }) => cause === "unfetched" || cause === "skipped");
    return isOver || unasked.length === 0 || ends(unasked) === before ? gaps : fetchAll(channel, ends(unasked));
  };
  const work = async () => {
    for (const channel of waiting) {
      if (isOver) return;
      fetching.add(channel);
      left.push(...(await fetchAll(channel)));
      fetching.delete(channel);
      tell({ done: progress.done + 1, at: progress.at?.channel === channel ? undefined : progress.at });
    }
  };
  const look = async ([channel] = fetching) =>
    channel && tell({ at: (await ask("unsearched", { channel, fetch: false })).find(canBeFetched) });
  const timer = setInterval(() => look().catch(() => {}), LOOK_MS);
  tell({});
  try {
    await Promise.all(Array.from({ length: AT_ONCE }, work));
    return left;
  } finally {
    isOver = true;
    clearInterval(timer);
  }
}

export function Backfilling({ progress: { channels, done, at } }: { progress: Backfill }) {
  const place = useSeat((seat) => placeName(seat, at?.channel));
  const reached = at?.until && place ? `, and ${place} back to ${moment(at.until)}` : "";
  return <Loading>{`Fetched ${done} of ${count(channels, "channel")}${reached}…`}</Loading>;
}
