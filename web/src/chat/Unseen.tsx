// Marking as read what the member has had on screen, and leading them to what they have not.

import { ArrowUp, AtSign } from "lucide-react";
import { type RefObject, use, useEffect, useState } from "react";
import type { Cursor } from "../api/types";
import { CommunityId, useAsk, useSeat } from "../state/community";
import { go } from "../state/route";
import { useStore } from "../state/store";
import { Button } from "../ui/Button";
import { count } from "../ui/format";
import type { Feed } from "./feed";
import type { Scroller } from "./Scroller";

const LOOK_MS = 500;
const LOWEST_ID = "0".repeat(40);

/** Leaving a thread marks it. A page that was read before that is stored would still count its replies as new. */
export let threadMarked: Promise<unknown> = Promise.resolve();

interface Props {
  channel: string;
  feed: Feed;
  scroller: RefObject<Scroller | null>;
  /** Whatever others posted after this was unread when the member came to the channel, or came back to the window. */
  newAfter?: number;
  onNewAfter(at: number): void;
}

export function Unseen({ channel, feed, scroller, newAfter, onNewAfter }: Props) {
  const ask = useAsk();
  const community = use(CommunityId);
  const me = useSeat((seat) => seat.community.me.key);
  const unread = useSeat((seat) => seat.unread.get(channel));
  /** Set while the first unread post is above the screen, and has not been on it. */
  const [isAbove, setAbove] = useState(false);
  const [hidden, setHidden] = useState<Cursor>();

  useEffect(() => {
    let marked = "";
    let hasReached = false;
    // A mark at a channel's end covers all above it. It waits until the member writes or leaves, since she may yet go up.
    let putOff: (() => void) | undefined;
    const look = () => {
      const unread = useStore.getState().seats[community]?.unread.get(channel);
      if (!document.hasFocus()) return unread && !feed.thread && onNewAfter(unread.readAt);
      const seen = scroller.current?.postsInView() ?? [];
      const [first, last] = [seen[0], seen.at(-1)];
      const { posts, hasOlder, loading, partial } = feed.store.getState();
      const mention = unread?.firstMention ?? undefined;
      setHidden(seen.some(({ id }) => id === mention?.id) ? undefined : mention);
      if (first && newAfter !== undefined && !loading) {
        const before = posts[posts.findIndex(({ id }) => id === first.id) - 1];
        hasReached ||= before ? before.at <= newAfter : first.at <= newAfter || !hasOlder;
        setAbove(!hasReached);
      }
      // A post can arrive among those on screen, so the same dates may have to be marked again.
      const view = JSON.stringify([seen.map(({ id }) => id), unread]);
      if (view === marked || (!last && (loading || partial))) return;
      const mark = () => {
        marked = view;
        const shown = { channel, ...feed.part, from: first?.at ?? 0, at: last?.at ?? 0 };
        const marking = ask("markRead", shown).catch(() => (marked = ""));
        if (feed.thread) threadMarked = marking;
      };
      const isGlance =
        feed.pinned &&
        !hasReached &&
        first &&
        first.at > (newAfter ?? Infinity) &&
        !seen.some(({ mentionsMe, author }) => mentionsMe || author.key === me);
      putOff = isGlance ? mark : undefined;
      if (!isGlance) mark();
    };
    // What the device had is on screen only until the relays' page pushes it off.
    const isSettled = () => !(feed.pinned && feed.store.getState().loading);
    const timer = setInterval(() => isSettled() && look(), LOOK_MS);
    // Whatever takes the member elsewhere begins with one of these, while the posts are still on screen.
    // A button stops its events from bubbling.
    const listening = new AbortController();
    for (const kind of ["pointerdown", "keydown"])
      addEventListener(kind, look, { capture: true, signal: listening.signal });
    const leave = () => feed.pinned && putOff?.();
    addEventListener("pagehide", leave, { signal: listening.signal });
    return () => {
      clearInterval(timer);
      listening.abort();
      leave();
    };
  }, [ask, community, me, channel, feed, scroller, newAfter, onNewAfter]);

  return (
    <div className="jump unseen-posts">
      {isAbove && newAfter !== undefined && (
        <Button icon={ArrowUp} onPress={() => feed.show({ at: newAfter + 1, id: LOWEST_ID })}>
          First unread
        </Button>
      )}
      {hidden && unread && unread.mentions > 0 && (
        <Button tone="primary" icon={AtSign} onPress={() => go(community, channel, hidden)}>
          {count(unread.mentions, "unseen mention")}
        </Button>
      )}
    </div>
  );
}
