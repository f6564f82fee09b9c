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
      </div>
      {query ? (
        <Results key={only} text={query} channel={only} />
      ) : (
        <Empty icon={Search} title="Search this device">
          <p>Relays cannot read messages, so search begins with the ones that your app has already received.</p>
        </Empty>
      )}
    </aside>
  );
}

function Results({ text, channel }: { text: string; channel: string | null }) {
  const community = use(CommunityId);
  const seat = useSeat((seat) => seat);
  const [limit, setLimit] = useState(PAGE);
  const [fetching, setFetching] = useState<{ stop: AbortController; progress?: Backfill }>();
  const results = useQuery("search", { text, channel, limit }, useLongHidden() ? undefined : AGAIN_MS);
  // The words may change during a long fetch.
  const latest = useRef({ text, limit, found: results.data });
  latest.current = { text, limit, found: results.data };
  const unsearched = useQuery("unsearched", { channel, fetch: false });
  const ask = useAsk();
  // More may have been said by the next search, so what a fetch has left holds only for this one.
  const [further, setFurther] = useState<{ text: string; gaps: Gap[]; posts: Post[]; replaces?: Post[] }>();
  const searchFurther = async () => {
    const stop = new AbortController();
    setFetching({ stop });
    try {
      const lacking = new Set((await ask("unsearched", { channel, fetch: false })).map((gap) => gap.channel));
      const gaps = await backfill(ask, [...lacking], stop.signal, (progress) => setFetching({ stop, progress }));
      const { text, limit } = latest.current;
      const posts = await ask("search", { text, channel, limit });
      setFurther({ text, gaps, posts, replaces: latest.current.found });
    } catch (error) {
      if (!stop.signal.aborted) complain(error);
    }
    setFetching((now) => (now?.stop === stop ? undefined : now));
    results.retry();
    unsearched.retry();
  };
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
      <Unsearched searchFurther={searchFurther} gaps={gaps} />
    );
  return (
    <Loaded query={query}>
      {({ posts, gaps }) =>
        posts.length === 0 ? (
          <Empty icon={SearchX} title={gaps.length === 0 ? "Nothing found" : "No match on this device"}>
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
            {rest(gaps)}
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
      <p className="help">
        Part of {count(channels.size, "channel")} has not been fetched to this device, and was not searched.
      </p>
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
