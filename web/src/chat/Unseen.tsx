// Tells `Reading` what is on screen, and leads the member to what has not been.

import { ArrowUp, AtSign, Check, MessagesSquare } from "lucide-react";
import { type RefObject, use, useEffect } from "react";
import { useStore as useReading } from "zustand";
import { useShallow } from "zustand/shallow";
import type { Channel } from "../api/types";
import { useConversation } from "../direct/conversations";
import { CommunityId, useSeat } from "../state/community";
import { go, goTo, threadHref } from "../state/route";
import { useStore } from "../state/store";
import { Button } from "../ui/Button";
import { count } from "../ui/format";
import type { Feed } from "./feed";
import type { Reading } from "./reading";
import type { Scroller } from "./Scroller";
import { useThreads } from "./Threads";

const LOOK_MS = 500;

interface Props {
  channel: Channel;
  feed: Feed;
  reading: Reading;
  scroller: RefObject<Scroller | null>;
}

export function Unseen({ channel, feed, reading, scroller }: Props) {
  const community = use(CommunityId);
  const unread = useSeat((seat) => seat.unread.get(channel.id));
  const link = useStore((store) => store.link);
  const hasThreads = useConversation(channel.id) === undefined && !feed.thread;
  const isBehind = useReading(reading.store, (state) => state.isBehind);
  const mention = useReading(reading.store, ({ seen }) =>
    seen.length > 0 && !seen.includes(unread?.firstMention?.id ?? "") ? unread?.firstMention : undefined,
  );

  // biome-ignore lint/correctness/useExhaustiveDependencies: it is the change that matters
  useEffect(() => {
    // A failure means that the connection has gone, and the next one asks again.
    if (link === "open") reading.fetchMark().catch(console.warn);
  }, [reading, link, unread?.readAt]);
  useEffect(() => {
    const look = () => reading.look(document.hasFocus() ? scroller.current?.postsInView() : undefined);
    // What the device had is on screen only until the relays' page pushes it off.
    const isSettled = () => !(feed.pinned && feed.store.getState().loading);
    const timer = setInterval(() => isSettled() && look(), LOOK_MS);
    // Whatever takes the member elsewhere begins with one of these, while the posts are still on screen.
    // A button stops its events from bubbling.
    const listening = new AbortController();
    for (const kind of ["pointerdown", "keydown"])
      addEventListener(kind, look, { capture: true, signal: listening.signal });
    return () => {
      clearInterval(timer);
      listening.abort();
    };
  }, [feed, reading, scroller]);

  return (
    <div className="jump unseen-posts">
      {isBehind && (
        <>
          <Button icon={ArrowUp} onPress={() => reading.showFirstUnread()}>
            First unread
          </Button>
          <Button icon={Check} onPress={() => reading.markAll()}>
            Mark as read
          </Button>
        </>
      )}
      {mention && unread && unread.mentions > 0 ? (
        <Button tone="primary" icon={AtSign} onPress={() => go(community, channel.id, mention)}>
          {count(unread.mentions, "unseen mention")}
        </Button>
      ) : (
        hasThreads && <Answered channel={channel} reading={reading} />
      )}
    </div>
  );
}

/** Leads to the threads off screen that have new replies: the member's own, and those that made the channel unread. */
function Answered({ channel, reading }: Pick<Props, "channel" | "reading">) {
  const community = use(CommunityId);
  const me = useSeat((seat) => seat.community.me.key);
  const threads = useThreads(channel).data ?? [];
  const roots = useReading(
    reading.store,
    useShallow(({ seen, newAfter = Infinity }) =>
      threads
        .filter(({ post, replies }) => replies.unread > 0 && (replies.lastAt > newAfter || post.author.key === me))
        .flatMap(({ root }) => (seen.length === 0 || seen.includes(root) ? [] : root)),
    ),
  );
  const oldest = roots.at(-1);
  if (!oldest) return null;
  return (
    <Button icon={MessagesSquare} onPress={() => goTo(threadHref(community, channel.id, oldest))}>
      New replies in {count(roots.length, "thread")}
    </Button>
  );
}
