import { Search, SearchX } from "lucide-react";
import { use, useEffect, useEffectEvent, useRef, useState } from "react";
import { create } from "zustand";
import { onPush } from "../api/connection";
import type { Channel, Gap, Post, Push } from "../api/types";
import { placeName, useConversation } from "../direct/conversations";
import { CommunityId, useAsk, useQuery, useSeat } from "../state/community";
import { complain } from "../state/overlays";
import { go } from "../state/route";
import { useLongHidden, useSettled } from "../state/time";
import { Boundary } from "../ui/Boundary";
import { Button } from "../ui/Button";
import { SearchField, Segments } from "../ui/Form";
import { count, moment } from "../ui/format";
import { PersonLine } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { type Backfill, Backfilling, backfill, canBeFetched } from "./backfill";
import { plain } from "./markup";
import { unshowable } from "./PostRow";

const PAGE = 30;
/** How often the results are brought up to date. Only the open channel's edits and deletions are pushed. */
const AGAIN_MS = 4000;
/** The channels whose newest messages are fetched unasked. */
const RECENT_CHANNELS = 50;
const FILTER = /(?:^|\s)(?:from|in|has|before|after):\S/i;
const EXCERPT = { before: 80, length: 280 };

/** Outlives the panel, which is drawn anew when a result leads to another channel. */
const useSearch = create(() => ({ text: "", scope: "everywhere" as "everywhere" | "here" }));

export function SearchPanel({ channel }: { channel: Channel }) {
  const { text, scope } = useSearch();
  const query = useSettled(text.trim(), 150);
  const only = scope === "here" ? channel.id : null;
  const scopes = [
    ["everywhere", "All channels"],
    ["here", useConversation(channel.id) ? "This conversation" : "This channel"],
  ] as const;
  return (
    <aside className="panel wide" aria-label="Search">
      <div className="panel-head">
        <SearchField label="Search messages" autoFocus value={text} onChange={(text) => useSearch.setState({ text })} />
        <Segments
          label="Where to search"
          options={scopes}
          value={scope}
          onChange={(scope) => useSearch.setState({ scope })}
        />
        {FILTER.test(query) && (
          <p className="help">Search has no filters such as “from:”, and looks for those words.</p>
        )}
      </div>
      {query ? (
        <Results key={only} text={query} channel={only} open={channel.id} />
      ) : (
        <Empty icon={Search} title="Search messages">
          <p>Recent ones are searched at once, and older ones if you ask. What you type stays on this device.</p>
        </Empty>
      )}
    </aside>
  );
}

/** `open` is the channel on screen. */
function Results({ text, channel, open }: { text: string; channel: string | null; open: string }) {
  const community = use(CommunityId);
  const seat = useSeat((seat) => seat);
  const [limit, setLimit] = useState(PAGE);
  const [fetching, setFetching] = useState<{ stop: AbortController; progress?: Backfill }>();
  const results = useQuery("search", { text, channel, limit }, useLongHidden() ? undefined : AGAIN_MS);
  // The words may change during a long fetch.
  const latest = useRef({ text, limit, found: results.data, retry: results.retry });
  latest.current = { text, limit, found: results.data, retry: results.retry };
  const unsearched = useQuery("unsearched", { channel, fetch: false });
  const ask = useAsk();
  // More may have been said by the next search, so what a fetch has left holds only for this one.
  const [further, setFurther] = useState<{ text: string; gaps: Gap[]; posts: Post[]; replaces?: Post[] }>();
  /** With `isRecent`, only the newest messages, of the channels in which a match is likeliest. */
  const searchFurther = async (isRecent = false) => {
    const stop = new AbortController();
    setFetching({ stop });
    try {
      const before = await ask("unsearched", { channel, fetch: false });
      const likelihood = (id: string) => 2 * Number(id === open) + Number(seat.unread.has(id));
      const lacking = [...new Set(before.map((gap) => gap.channel))].sort((a, b) => likelihood(b) - likelihood(a));
      const chosen = isRecent ? lacking.slice(0, RECENT_CHANNELS) : lacking;
      const watch = (progress: Backfill) => {
        setFetching({ stop, progress });
        if (isRecent) latest.current.retry();
      };
      const left = await backfill(ask, chosen, stop.signal, watch, isRecent ? 1 : undefined);
      const gaps = [...left, ...before.filter((gap) => !chosen.includes(gap.channel))];
      const { text, limit } = latest.current;
      const posts = await ask("search", { text, channel, limit });
      setFurther({ text, gaps, posts, replaces: latest.current.found });
    } catch (error) {
      // What she has not asked for fails in silence, and the panel says what is left out.
      if (!stop.signal.aborted && !isRecent) complain(error);
    }
    setFetching((now) => (now?.stop === stop ? undefined : now));
    results.retry();
    unsearched.retry();
  };
  const searchRecent = useEffectEvent(() => void searchFurther(true));
  useEffect(() => searchRecent(), []);
  const stop = fetching?.stop;
  useEffect(() => () => stop?.abort(), [stop]);
  const fetched = further?.text === text ? further : undefined;
  const gaps = fetched?.gaps ?? unsearched.data;
  const found = fetched && fetched.replaces === results.data ? fetched.posts : results.data;
  const query = { ...results, error: results.error ?? unsearched.error, data: found && gaps && { posts: found, gaps } };
  const recheck = useEffectEvent((push: Push) => {
    const isFound = ({ id }: Post) => results.data?.some((post) => post.id === id) ?? true;
    const isRewritten = push.event === "posts" && push.changed.some(isFound);
    if ((isRewritten || push.event === "stale" || push.event === "gapsChanged") && push.community === community) {
      results.retry();
      unsearched.retry();
    }
  });
  useEffect(() => onPush(recheck), []);
  const rest = (gaps: Gap[]) =>
    fetching ? (
      <>
        {fetching.progress && <Backfilling progress={fetching.progress} />}
        <Button onPress={() => setFetching(undefined)}>Stop</Button>
      </>
    ) : (
      <Unsearched searchFurther={() => searchFurther()} gaps={gaps} />
    );
  return (
    <Loaded query={query}>
      {({ posts, gaps }) =>
        posts.length === 0 ? (
          <Empty icon={SearchX} title={gaps.length === 0 ? "Nothing found" : "No match so far"}>
            {rest(gaps)}
          </Empty>
        ) : (
          <div className="results">
            {posts.map((post) => (
              <button key={post.id} type="button" className="result" onClick={() => go(community, post.channel, post)}>
                <span className="help">
                  {placeName(seat, post.channel)} · {moment(post.at)}
                  {post.unchecked && " · may have been edited or deleted since"}
                </span>
                <PersonLine person={post.author} />
                <Boundary subject={post} fallback={unshowable}>
                  <Excerpt post={post} query={text} />
                </Boundary>
              </button>
            ))}
            {posts.length >= limit && <Button onPress={() => setLimit(limit + PAGE)}>Show older results</Button>}
            <div className="search-rest">{rest(gaps)}</div>
          </div>
        )
      }
    </Loaded>
  );
}

function Unsearched({ gaps, searchFurther }: { gaps: Gap[]; searchFurther(): Promise<void> }) {
  const open = gaps.filter(canBeFetched);
  const channels = new Set(open.map(({ channel }) => channel));
  if (gaps.length === 0) return null;
  if (channels.size === 0) return <p className="help">Messages that the relays no longer have cannot be searched.</p>;
  return (
    <>
      <p className="help">Some messages in {count(channels.size, "channel")} have not been searched yet.</p>
      <Button action={searchFurther}>Search further</Button>
    </>
  );
}

function Excerpt({ post, query }: { post: Post; query: string }) {
  const text = [plain(post.text), ...post.files.map((file) => file.name)].filter(Boolean).join(" · ");
  const pattern = new RegExp(`(${query.match(/[\p{L}\p{N}]+/gu)?.join("|") ?? "$^"})`, "i");
  const start = Math.max(0, text.search(pattern) - EXCERPT.before);
  const end = start + EXCERPT.length;
  return (
    <bdi>
      {start > 0 && "…"}
      {text
        .slice(start, end)
        .split(pattern)
        // biome-ignore lint/suspicious/noArrayIndexKey: the pieces have no identity but their order
        .map((piece, i) => (i % 2 ? <mark key={i}>{piece}</mark> : piece))}
      {end < text.length && "…"}
    </bdi>
  );
}
