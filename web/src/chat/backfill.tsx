// Fetching all the history that this device lacks, for a search or an export.

import type { Gap } from "../api/types";
import { placeName } from "../direct/conversations";
import { type Ask, useSeat } from "../state/community";
import { count, moment } from "../ui/format";
import { Loading } from "../ui/States";

/** Half of the client's pages, so that one on screen need not wait. */
const AT_ONCE = 4;
/** The messages of each channel that a round asks for. The last is more than a call has time for. */
const FIRST_ROUND = 96;
const ROUND_GROWTH = 8;
const LARGEST_ROUND = 1 << 20;

export interface Backfill {
  channels: number;
  done: number;
  /** The oldest gap of the channel that was last fetched, unless that is done. */
  at?: Gap;
}

export const canBeFetched = ({ cause, firm }: Gap) =>
  !["lost", "expired", "replaced"].includes(cause) && (firm || cause !== "uncarried");

/**
 * Fetches the channels in rounds, each of which goes further back in all of them, so that recent messages come first.
 * It goes on for as long as that gets further, or for so many `rounds`, and gives the gaps that are left.
 */
export async function backfill(
  ask: Ask,
  channels: string[],
  signal: AbortSignal,
  watch: (progress: Backfill) => void,
  rounds = Infinity,
) {
  const waiting = channels.map((channel) => ({ channel, round: 0, before: "" }));
  const left: Gap[] = [];
  let [done, hasFailed] = [0, false];
  const work = async () => {
    for (let next = waiting.shift(); next && !hasFailed; next = waiting.shift()) {
      signal.throwIfAborted();
      const { channel, round, before } = next;
      const most = Math.min(FIRST_ROUND * ROUND_GROWTH ** round, LARGEST_ROUND);
      const gaps = await ask("unsearched", { channel, fetch: true, most });
      const unasked = gaps.filter(({ cause }) => cause === "unfetched" || cause === "skipped");
      const ends = JSON.stringify(unasked.map(({ until }) => until));
      const isOver = unasked.length === 0 || round + 1 >= rounds || (ends === before && most === LARGEST_ROUND);
      if (isOver) left.push(...gaps);
      else waiting.push({ channel, round: round + 1, before: ends });
      done += Number(isOver);
      const at = isOver ? undefined : unasked[0];
      if (!hasFailed && !signal.aborted) watch({ channels: channels.length, done, at });
    }
  };
  watch({ channels: channels.length, done });
  await Promise.all(Array.from({ length: AT_ONCE }, work)).catch((error) => {
    hasFailed = true;
    throw error;
  });
  return left;
}

export function Backfilling({ progress: { channels, done, at } }: { progress: Backfill }) {
  const place = useSeat((seat) => placeName(seat, at?.channel));
  const reached = at?.until && place ? `, and ${place} back to ${moment(at.until)}` : "";
  return <Loading>{`Still reading: ${done} of ${count(channels, "channel")} done${reached}…`}</Loading>;
}
