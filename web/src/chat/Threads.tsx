// What leads to threads and to pinned messages: the line under a thread's first post, and the panel.

import { ArrowLeft, MessagesSquare, Pin } from "lucide-react";
import { type ReactNode, use, useEffect, useEffectEvent, useState } from "react";
import { onPush } from "../api/connection";
import type { Channel, Post, Push, Replies } from "../api/types";
import { useHasWholeLog } from "../manage/Checkpoints";
import { CommunityId, useQuery } from "../state/community";
import { go, goTo, threadHref } from "../state/route";
import { Boundary } from "../ui/Boundary";
import { Button } from "../ui/Button";
import { Segments } from "../ui/Form";
import { count, moment } from "../ui/format";
import { PersonLine } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import type { Feed } from "./feed";
import { gist, plain } from "./markup";

/** The client counts no further. */
const MOST_COUNTED = 100;
const LISTED_THREADS = 50;
const EXCERPT = 280;

function Tally({ replies: { count: all, unread } }: { replies: Replies }) {
  return (
    <>
      <MessagesSquare />
      <span>{all >= MOST_COUNTED ? "99+ replies" : all === 1 ? "1 reply" : `${all} replies`}</span>
      {unread > 0 && <span className="chip waiting">{unread >= MOST_COUNTED ? "99+" : unread} new</span>}
    </>
  );
}

export function ThreadLine({ post, replies }: { post: Post; replies: Replies }) {
  return (
    <a className="thread-line" href={threadHref(use(CommunityId), post.channel, post.id)}>
      <Tally replies={replies} />
    </a>
  );
}

export function ThreadBar({ channel, feed }: { channel: Channel; feed: Feed }) {
  const community = use(CommunityId);
  return (
    <div className="thread-bar">
      <Button tone="quiet" icon={ArrowLeft} onPress={() => go(community, channel.id, feed.root)}>
        Back to #{channel.name}
      </Button>
      <h2>Thread</h2>
    </div>
  );
}

/** Calls `reread` when posts of the channel may have changed. */
function useRereading(channel: Channel, reread: () => void, matters: (post: Post) => boolean) {
  const hear = useEffectEvent((push: Push) => {
    const isNews =
      push.event === "posts" && push.channel === channel.id && [...push.new, ...push.changed].some(matters);
    if (isNews || push.event === "stale") reread();
  });
  useEffect(() => onPush(hear), []);
}

const isFiltered = ({ mark }: Post) => mark && !["overSlowMode", "removalPending", "unsynced"].includes(mark);

function Entry({ post, onPress, children }: { post: Post; onPress(): void; children?: ReactNode }) {
  return (
    <button type="button" className="result" onClick={onPress}>
      <span className="help">
        {moment(post.at)}
        {post.unverified && " · date unverified"}
        {post.mark && " · in doubt"}
        {post.unchecked && " · may have been edited or deleted since"}
      </span>
      <PersonLine person={post.author} />
      <Boundary subject={post} fallback={() => null}>
        <bdi>{isFiltered(post) ? "A filtered message" : plain(gist(post)).slice(0, EXCERPT)}</bdi>
      </Boundary>
      {children}
    </button>
  );
}

export function useThreads(channel: Channel) {
  const query = useQuery("threads", { channel: channel.id, limit: LISTED_THREADS });
  useRereading(channel, query.retry, ({ thread, replies }) => thread !== null || replies !== null);
  return query;
}

function Threads({ channel }: { channel: Channel }) {
  const community = use(CommunityId);
  const query = useThreads(channel);
  return (
    <Loaded query={query}>
      {(threads) =>
        threads.length === 0 ? (
          <Empty icon={MessagesSquare} title="No threads on this device">
            <p>Point at a message and choose “Reply in a thread” to begin one.</p>
          </Empty>
        ) : (
          <div className="results">
            {threads.map(({ root, post, replies }) => (
              <Entry key={root} post={post} onPress={() => goTo(threadHref(community, channel.id, root))}>
                <span className="thread-line">
                  <Tally replies={replies} />
                </span>
              </Entry>
            ))}
          </div>
        )
      }
    </Loaded>
  );
}

function Pins({ channel, hasWholeLog }: { channel: Channel; hasWholeLog: boolean }) {
  const community = use(CommunityId);
  const query = useQuery("pins", { channel: channel.id });
  useRereading(channel, query.retry, ({ pinned }) => pinned);
  const absence = hasWholeLog ? "could not be fetched" : "your app can fetch only once it has checked the history";
  return (
    <Loaded query={query}>
      {({ posts, missing }) => (
        <div className="results">
          {posts.length === 0 && missing === 0 && (
            <Empty icon={Pin} title="Nothing is pinned">
              <p>Moderators can pin a message from its menu.</p>
            </Empty>
          )}
          {posts.map((post) => (
            <Entry key={post.id} post={post} onPress={() => go(community, channel.id, post)} />
          ))}
          {missing > 0 && (
            <p className="help">
              Not shown: {count(missing, "message")} that staff have hidden, or that {absence}.
            </p>
          )}
        </div>
      )}
    </Loaded>
  );
}

export function PinsAndThreads({ channel }: { channel: Channel }) {
  const [list, setList] = useState<"pins" | "threads">("pins");
  const lists = [
    ["pins", "Pinned"],
    ["threads", "Threads"],
  ] as const;
  const hasWholeLog = useHasWholeLog();
  return (
    <aside className="panel wide" aria-label="Pins and threads">
      <div className="panel-head">
        <Segments label="What to list" options={lists} value={list} onChange={setList} />
      </div>
      {list === "pins" ? (
        <Pins key={String(hasWholeLog)} channel={channel} hasWholeLog={hasWholeLog} />
      ) : (
        <Threads channel={channel} />
      )}
    </aside>
  );
}
