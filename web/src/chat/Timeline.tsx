import { ArrowDown, AtSign, KeyRound } from "lucide-react";
import { Fragment, useRef, useState } from "react";
import { useStore as useFeed } from "zustand";
import { useShallow } from "zustand/shallow";
import type { Channel, Post } from "../api/types";
import { useConversation } from "../direct/conversations";
import { InviteDialog } from "../manage/InviteDialog";
import { channelIcon } from "../shell/ChannelList";
import { may, useCommunity, useSeat } from "../state/community";
import { openDialog } from "../state/overlays";
import { nowIn, useSettled } from "../state/time";
import { Button } from "../ui/Button";
import { count, day, sameDay } from "../ui/format";
import { Failed, Loading } from "../ui/States";
import type { Intent } from "./drafts";
import { awaitsLog, type Feed, type FeedState } from "./feed";
import { GapNote } from "./GapNote";
import { gist } from "./markup";
import { displayOrder } from "./order";
import { PendingRow, PostRow } from "./PostRow";
import type { Reading } from "./reading";
import { Scroller } from "./Scroller";
import { Unseen } from "./Unseen";

const GROUP_MS = 5 * 60_000;

const continues = (before: Post | undefined, post: Post) =>
  before?.author.key === post.author.key &&
  before.author.name === post.author.name &&
  before.unverified === post.unverified &&
  post.at - before.at < GROUP_MS &&
  before.thread === post.thread &&
  !post.pinned &&
  !post.replyTo;

export function Timeline({
  channel,
  feed,
  reading,
  onIntent,
}: {
  channel: Channel;
  feed: Feed;
  reading: Reading;
  onIntent(intent: Intent): void;
}) {
  // All but the count of missed posts, which would redraw every row with each batch.
  const state = useFeed(
    feed.store,
    useShallow(({ missed: _, ...rest }) => rest),
  );
  const { posts, atEnd, target } = state;
  const me = useSeat((seat) => seat.community.me.key);
  const community = useSeat((seat) => seat.community.id);
  const deliveries = useSeat((seat) => seat.deliveries);
  const firstNew = useFeed(reading.store, () => reading.firstNew(posts, state.hasOlder));
  const [pinned, setPinned] = useState(true);
  const newest = posts.at(-1);
  const scroller = useRef<Scroller>(null);
  // Spoken only in a lull, so that a flood does not bury a screen reader.
  const spoken = useSettled(newest, 600);

  const pending = [...deliveries.values()].filter(
    (one) =>
      one.channel === channel.id && one.text !== null && feed.holds(one) && !posts.some(({ id }) => id === one.id),
  );
  const unsaved = [...deliveries.values()].filter(({ change, progress }) => change && progress.state !== "saved");
  const changes = (post: Pick<Post, "id">) => {
    const own = unsaved.filter(({ change }) => change?.post === post.id);
    // A new empty list would redraw every row.
    return own.length > 0 ? own : undefined;
  };
  const latestOwn = posts.findLast((post) => post.author.key === me);

  return (
    <div className="timeline-frame">
      <Scroller
        ref={scroller}
        feed={feed}
        target={target}
        atEnd={atEnd}
        now={() => nowIn(community)}
        onPinned={setPinned}
      >
        <Beginning channel={channel} feed={feed} state={state} />
        {displayOrder(posts).map((post, i, listed) => {
          const before = listed[i - 1];
          const newDay = !before || !sameDay(before.at, post.at);
          const news = post === firstNew;
          return (
            <Fragment key={post.id}>
              {newDay && <p className="divider">{day(post.at)}</p>}
              {news && <p className="divider news">New</p>}
              <PostRow
                post={post}
                continued={!newDay && !news && continues(before, post)}
                progress={deliveries.get(post.id)?.progress ?? post.progress}
                changes={changes(post)}
                inThread={feed.thread !== undefined}
                latestOwn={post === latestOwn}
                sought={post.id === target?.id}
                onIntent={onIntent}
              />
            </Fragment>
          );
        })}
        {atEnd &&
          pending.map((delivery, i) => (
            <PendingRow
              key={delivery.id}
              delivery={delivery}
              answered={posts.find(({ id }) => id === delivery.replyTo)}
              continued={i > 0 && !delivery.replyTo}
              changes={changes(delivery)}
            />
          ))}
      </Scroller>
      <GapNote feed={feed} state={state} />
      <Unseen channel={channel} feed={feed} reading={reading} scroller={scroller} />
      {!pinned && <Jump feed={feed} reading={reading} />}
      <p className="unseen" aria-live="polite">
        {pinned &&
          spoken &&
          !spoken.mark &&
          spoken.author.key !== me &&
          `${spoken.author.name}: ${gist(spoken).slice(0, 300)}`}
      </p>
    </div>
  );
}

function Jump({ feed, reading }: { feed: Feed; reading: Reading }) {
  const missed = useFeed(feed.store, (state) => state.missed);
  return (
    <div className="jump">
      <Button tone="primary" icon={ArrowDown} onPress={() => reading.skip()}>
        {missed > 0 ? count(missed, "new message") : "Jump to newest"}
      </Button>
    </div>
  );
}

/** What lies above the oldest post in the window. */
function Beginning({ channel, feed, state }: { channel: Channel; feed: Feed; state: Omit<FeedState, "missed"> }) {
  const { posts, hasOlder, locked, partial, gaps, error } = state;
  const hasExpired = gaps.some(({ cause }) => cause === "expired");
  const isDirect = useConversation(channel.id) !== undefined;
  const place = isDirect ? `your conversation with ${channel.name}` : `#${channel.name}`;
  const readers = isDirect ? "the two of you" : "the people added to it";
  const start = hasExpired ? `The kept history of ${place} begins here` : `This is where ${place} begins`;
  const community = useCommunity();
  const Icon = isDirect ? AtSign : channelIcon(channel);
  if (error) return <Failed error={error} retry={() => feed.retry()} />;
  return (
    <>
      {hasOlder ? (
        <Loading>{posts.length > 0 ? "Looking for earlier messages…" : "Loading messages…"}</Loading>
      ) : feed.thread ? (
        !awaitsLog(state) &&
        posts.every(({ id }) => id !== feed.thread) && (
          <p className="note locked">The message that began this thread is hidden, or could not be fetched.</p>
        )
      ) : (
        <div className="beginning">
          <Icon />
          <h2>{partial ? `That’s all of ${place} for now` : start}</h2>
          <p>
            {partial
              ? "Not everything has arrived, so there may be earlier messages that this device has not seen."
              : channel.topic ||
                (channel.private ? `Only ${readers} hold its key.` : "Only members hold the key to what is said here.")}
          </p>
          {community.members === 1 && may(community, "invites") && (
            <Button tone="primary" onPress={() => openDialog(<InviteDialog />)}>
              Invite the first people
            </Button>
          )}
        </div>
      )}
      {locked > 0 && (
        <p className="note locked">
          <KeyRound />
          {partial
            ? "Some messages are under keys that your app does not have. It has asked for those that are yours to have."
            : "Some messages here were sent before you joined, or while you were not a member. You have not been given the keys to that time."}
        </p>
      )}
    </>
  );
}
