import { Search, SearchX } from "lucide-react";
import { use, useEffect, useEffectEvent, useState } from "react";
import { create } from "zustand";
import { onPush } from "../api/connection";
import type { Channel, Post, Push } from "../api/types";
import { CommunityId, useChannels, useQuery } from "../state/community";
import { roomForPanel, setPanel } from "../state/overlays";
import { go } from "../state/route";
import { useSettled } from "../state/time";
import { Boundary } from "../ui/Boundary";
import { Button } from "../ui/Button";
import { SearchField, Segments } from "../ui/Form";
import { moment } from "../ui/format";
import { PersonLine } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { plain } from "./markup";
import { unshowable } from "./PostRow";

const PAGE = 30;
const EXCERPT = { before: 80, length: 280 };

/** Outlives the panel, which is drawn anew when a result leads to another channel. */
const useSearch = create(() => ({ text: "", scope: "everywhere" as "everywhere" | "here" }));

export function SearchPanel({ channel }: { channel: Channel }) {
  const { text, scope } = useSearch();
  const query = useSettled(text.trim(), 150);
  const scopes = [
    ["everywhere", "All channels"],
    ["here", "This channel"],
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
        <Results text={query} channel={scope === "here" ? channel.id : null} />
      ) : (
        <Empty icon={Search} title="Search this device">
          <p>Relays cannot read messages, so search covers the ones that your app has already received.</p>
        </Empty>
      )}
    </aside>
  );
}

function Results({ text, channel }: { text: string; channel: string | null }) {
  const community = use(CommunityId);
  const channels = useChannels();
  const [limit, setLimit] = useState(PAGE);
  const results = useQuery("search", { text, channel, limit });
  const recheck = useEffectEvent((push: Push) => {
    const isFound = ({ id }: Post) => results.data?.some((post) => post.id === id) ?? true;
    const isRewritten = push.event === "posts" && push.changed.some(isFound);
    if ((isRewritten || push.event === "stale") && push.community === community) results.retry();
  });
  useEffect(() => onPush(recheck), []);
  return (
    <Loaded query={results}>
      {(posts) =>
        posts.length === 0 ? (
          <Empty icon={SearchX} title="Nothing found">
            <p>Scrolling back in a channel brings more of its messages to this device.</p>
          </Empty>
        ) : (
          <div className="results">
            {posts.map((post) => (
              <button
                key={post.id}
                type="button"
                className="result"
                onClick={() => {
                  if (!roomForPanel()) setPanel(null);
                  go(community, post.channel, post);
                }}
              >
                <span className="help">
                  #{channels.find(({ id }) => id === post.channel)?.name} · {moment(post.at)}
                  {post.unchecked && " · may have been edited or deleted since"}
                </span>
                <PersonLine person={post.author} />
                <Boundary subject={post} fallback={unshowable}>
                  <Excerpt markdown={post.text} query={text} />
                </Boundary>
              </button>
            ))}
            {posts.length >= limit && <Button onPress={() => setLimit(limit + PAGE)}>Show older results</Button>}
          </div>
        )
      }
    </Loaded>
  );
}

function Excerpt({ markdown, query }: { markdown: string; query: string }) {
  const text = plain(markdown);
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
