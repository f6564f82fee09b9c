// Says what the window over a channel may lack, for as long as it does.

import { create } from "zustand";
import type { Gap, GapCause } from "../api/types";
import { useVerify } from "../manage/Checkpoints";
import { AcceptLossDialog } from "../manage/Format";
import { OWNER_RANK } from "../manage/permissions";
import { useSeat } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { count, day } from "../ui/format";
import { awaitsLog, type Feed, type FeedState, mayLackReactions, mayYetCome } from "./feed";

const REASONS: Partial<Record<GapCause, string>> = {
  noKey: "A key has not reached your app yet",
  unknownAddress: "Your app lacks a key that was withdrawn",
  buried: "A relay holds too much junk to read through",
  uncarried: "The relays have changed, and one of you has yet to bring this conversation over",
};

const UNVERIFIED = "Earlier messages appear once your app has checked the community’s history.";
const OLD_REACTIONS = "Reactions here may be out of date, since this device has not fetched all later messages.";

/** Notes that the member can do nothing about stay away once they have been read, until the page is loaded again. */
const useDismissed = create(() => ({ notes: [] as string[] }));

function lastingNotes(gaps: Gap[]): string[] {
  const isLost = gaps.some(({ cause }) => cause === "lost");
  const expired = gaps.flatMap(({ cause, until }) => (cause === "expired" && until !== null ? [until] : []));
  const isUncarried = gaps.some(({ cause }) => cause === "uncarried");
  const unread = new Set(gaps.filter(({ cause }) => cause === "unread").flatMap(({ relays }) => relays));
  return [
    isLost &&
      "This community once lost most of its relays, or gave them up. Some earlier messages may be gone for good.",
    !isLost &&
      gaps.some(({ cause }) => cause === "replaced") &&
      "Some relays have lost their data. An earlier message is missing only if no other relay had it.",
    expired.length > 0 &&
      `Most relays keep no messages from before ${day(Math.max(...expired))}, so earlier ones may be gone.`,
    isUncarried &&
      "The relays have changed. If a device has not been online since, earlier messages from it may be missing.",
    unread.size > 0 && `${count(unread.size, "relay")} did not answer. Anything held only there will appear later.`,
  ].filter((note) => note !== false);
}

export function GapNote({ feed, state }: { feed: Feed; state: Omit<FeedState, "missed"> }) {
  const isOffline = useSeat((seat) => seat.community.hold?.kind === "offline");
  const mayFetch = useSeat((seat) => ["member", "leaving"].includes(seat.community.membership));
  const mayAccept = useSeat(({ community }) => community.me.rank === OWNER_RANK && !community.oldFormat);
  const { notes } = useDismissed();
  const verify = useVerify();
  // The banner says so then, and trying again would not help.
  if (isOffline || !mayFetch) return null;
  if (awaitsLog(state) && state.gaps.every(({ cause, firm }) => cause === "unverified" || !firm)) {
    if (notes.includes(UNVERIFIED)) return null;
    return (
      <p className="note waiting holes" role="status">
        {UNVERIFIED}
        <Button onPress={verify}>Check now</Button>
        <Button onPress={() => useDismissed.setState({ notes: [...notes, UNVERIFIED] })}>Got it</Button>
      </p>
    );
  }
  if (mayYetCome(state)) {
    const reason = state.gaps.map(({ cause }) => REASONS[cause]).find(Boolean);
    return (
      <p className="note waiting holes" role="status">
        {reason ?? "Not everything has come from the relays"}, so messages may be missing here.
        <Button onPress={() => feed.showNewest()}>Try again</Button>
      </p>
    );
  }
  if (state.previewing) {
    return (
      <p className="note waiting holes" role="status">
        Some relays are still answering, so more may appear here.
      </p>
    );
  }
  // What the device has is shown first, and the relays may be about to settle it.
  const isOutdated = !(state.loading && state.atEnd) && mayLackReactions(state, feed.thread);
  const note = [...lastingNotes(state.gaps), ...(isOutdated ? [OLD_REACTIONS] : [])].find(
    (note) => !notes.includes(note),
  );
  if (!note) return null;
  const lost = state.gaps.filter(({ cause, firm }) => cause === "lost" && firm);
  return (
    <p className="note waiting holes" role="status">
      {note}
      {mayAccept && lost.length > 0 && (
        <Button onPress={() => openDialog(<AcceptLossDialog gaps={lost} />)}>Accept the loss</Button>
      )}
      <Button onPress={() => useDismissed.setState({ notes: [...notes, note] })}>Got it</Button>
    </p>
  );
}
