import { Bell, BellOff, BellRing, Pin, Search, Settings2, Users } from "lucide-react";
import { use, useCallback, useEffect, useRef, useState } from "react";
import { onPush } from "../api/connection";
import type { Channel, Cursor, Post } from "../api/types";
import { ChannelDialog } from "../manage/ChannelDialog";
import { useHasWholeLog } from "../manage/Checkpoints";
import { MemberPanel } from "../people/MemberPanel";
import { Banner } from "../shell/Banner";
import { channelIcon } from "../shell/ChannelList";
import { ChannelKeyNotices } from "../shell/KeyNotices";
import { Topbar } from "../shell/Topbar";
import { CommunityId, may, useAsk, useSeat } from "../state/community";
import { complain, openDialog, setPanel, toast, useOverlays } from "../state/overlays";
import { usePreferences } from "../state/preferences";
import { href, redirect, threadHref, useRoute } from "../state/route";
import { choose, isChosen, isMuted, mute, settingsOf } from "../state/settings";
import { useStore } from "../state/store";
import { nowIn, useLongHidden } from "../state/time";
import { IconButton } from "../ui/Button";
import { Composer } from "./Composer";
import { type Intent, intend } from "./drafts";
import { Feed } from "./feed";
import { Reading, threadMarked } from "./reading";
import { SearchPanel } from "./SearchPanel";
import { PinsAndThreads, ThreadBar } from "./Threads";
import { Timeline } from "./Timeline";

function useFeed(channel: string, thread?: string): Feed {
  const community = use(CommunityId);
  const ask = useAsk();
  const [feed] = useState(() => new Feed(ask, channel, nowIn(community), thread));
  const member = useSeat((seat) => seat.community.membership === "member");
  const held = useSeat((seat) => seat.community.hold !== null);
  const sought = useRoute((route) => route.post);
  // Waking shows the newest posts afresh, so a reader who is elsewhere in the channel stays awake and keeps their place.
  const asleep = useLongHidden() && feed.pinned && !sought;
  const linked = useStore((store) => store.link === "open") && !asleep;

  useEffect(
    () => onPush((push) => "community" in push && push.community === community && feed.handle(push)),
    [feed, community],
  );
  useEffect(() => {
    if (!linked || !member) return;
    ask("follow", { channel }).catch(complain);
    return () => {
      // A lost connection takes what it followed with it, and this call would wait and then undo the next one's.
      if (useStore.getState().link === "open") ask("unfollow", { channel }).catch(() => {});
    };
  }, [ask, channel, linked, member]);
  const hasWholeLog = useHasWholeLog();
  useEffect(() => feed.noteLog(hasWholeLog), [feed, hasWholeLog]);
  const mayLackPost = sought !== undefined && !hasWholeLog;
  const ledTo = useRef<Cursor | undefined | null>(null);
  useEffect(() => {
    if (!linked) return;
    // A new link says that the posts are stale, which renews them where the reader is.
    if (ledTo.current === sought && !feed.pinned && !feed.store.getState().error) return;
    // A link to a post from before a checkpoint is followed again, once the whole log is there.
    ledTo.current = mayLackPost ? null : sought;
    threadMarked.then(() => (sought ? feed.show(sought) : feed.showNewest()));
    if (!sought) return;
    // Whatever names a post need not know whether it is in a thread.
    const leadOn = (post: Post | null) => {
      if (useRoute.getState().post !== sought) return;
      ledTo.current = sought;
      if (!post) toast("That message is hidden, or could not be fetched.", "trouble");
      else if (post.thread && !feed.holds(post)) redirect(threadHref(community, channel, post.thread, post));
    };
    ask("post", { channel, post: { at: sought.at, id: sought.id } }).then(leadOn, complain);
  }, [ask, community, channel, feed, linked, sought, mayLackPost]);
  // Once the reader has gone on to the newest, a reload must not take them back to a link.
  useEffect(
    () =>
      feed.store.subscribe(({ target }, before) => {
        if (before.target && !target && feed.pinned && useRoute.getState().post)
          redirect(thread ? threadHref(community, channel, thread) : href(community, channel));
      }),
    [feed, community, channel, thread],
  );
  // Someone who is back has yet to be told what stays closed to them.
  const wasMember = useRef(member);
  useEffect(() => {
    if (member && !wasMember.current && feed.pinned) feed.showNewest();
    wasMember.current = member;
  }, [feed, member]);
  useEffect(() => {
    if (!held) feed.mend();
  }, [feed, held]);
  return feed;
}

export function Conversation({ channel, thread }: { channel: Channel; thread?: string }) {
  const feed = useFeed(channel.id, thread);
  const [community, ask] = [use(CommunityId), useAsk()];
  const [reading] = useState(() => new Reading(ask, community, channel.id, feed));
  const setIntent = useCallback((intent?: Intent) => intend(feed.draft, intent), [feed]);
  return (
    <div className="conversation">
      {thread && <ThreadBar channel={channel} feed={feed} />}
      <Timeline channel={channel} feed={feed} reading={reading} onIntent={setIntent} />
      <Composer channel={channel} feed={feed} reading={reading} onIntent={setIntent} />
    </div>
  );
}

export function ChannelView({ channel }: { channel: Channel }) {
  const thread = useRoute((route) => route.thread);
  const panel = useOverlays((overlays) => overlays.panel);
  const manages = useSeat(({ community }) => may(community, "channels") || may(community, "moderate"));
  const muted = useStore((store) => isMuted(settingsOf(store), channel.id));
  const chosen = useStore((store) => isChosen(settingsOf(store), channel.id));
  const whileClosed = usePreferences(({ notify, whileClosed }) => notify && whileClosed);
  const toggle = (which: NonNullable<typeof panel>) => ({
    "aria-pressed": panel === which,
    onPress: () => setPanel(panel === which ? null : which),
  });
  return (
    <main className="place">
      <Topbar icon={channelIcon(channel)} title={channel.name} about={channel.topic}>
        {manages && (
          <IconButton
            icon={Settings2}
            label="Channel settings"
            onPress={() => openDialog(<ChannelDialog channel={channel} />)}
          />
        )}
        <IconButton
          icon={muted ? BellOff : Bell}
          label="Mute this channel"
          aria-pressed={muted}
          onPress={() => mute(channel.id, !muted)}
        />
        {whileClosed && !muted && (
          <IconButton
            icon={BellRing}
            label="Notify me of every message"
            aria-pressed={chosen}
            onPress={() => choose(channel.id, !chosen)}
          />
        )}
        <IconButton icon={Pin} label="Pins and threads" {...toggle("kept")} />
        <IconButton icon={Search} label="Search" {...toggle("search")} />
        <IconButton icon={Users} label="Members" {...toggle("members")} />
      </Topbar>
      <Banner />
      <ChannelKeyNotices channel={channel} />
      <div className="columns">
        <Conversation key={thread} channel={channel} thread={thread} />
        {panel === "kept" && <PinsAndThreads channel={channel} />}
        {panel === "members" && <MemberPanel channel={channel} />}
        {panel === "search" && <SearchPanel channel={channel} />}
      </div>
    </main>
  );
}
