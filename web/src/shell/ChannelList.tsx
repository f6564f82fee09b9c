import { ChevronRight, Hash, Lock, Megaphone } from "lucide-react";
import { use, useCallback, useEffect, useMemo, useState } from "react";
import type { Channel } from "../api/types";
import { CommunityId, useChannels, useUnread } from "../state/community";
import { uncover } from "../state/overlays";
import { prefer, usePreferences } from "../state/preferences";
import { go, href } from "../state/route";
import { useShowing } from "../state/sight";
import { Count } from "../ui/States";
import { OVERSCAN, VirtualList } from "../ui/VirtualList";

export const channelIcon = (channel: Channel) => (channel.private ? Lock : channel.announcementOnly ? Megaphone : Hash);

const ROW_PX = matchMedia("(pointer: coarse)").matches ? 44 : 32;

/** A channel, or the name of a category. */
type Row = Channel | string;

export function ChannelList({ current }: { current?: string }) {
  const id = use(CommunityId);
  const channels = useChannels();
  const unread = useUnread(id);
  const collapsed = usePreferences((preferences) => preferences.collapsed);

  const rows = useMemo(() => {
    const categories = Map.groupBy(
      channels.filter((channel) => channel.readable),
      (channel) => channel.category,
    );
    return [...categories].flatMap(([category, all]): Row[] => {
      const closed = collapsed[`${id}/${category}`];
      const shown = closed ? all.filter((channel) => channel.id === current || unread.get(channel.id)?.mentions) : all;
      return category ? [category, ...shown] : shown;
    });
  }, [id, channels, collapsed, current, unread]);
  const height = useCallback((index: number) => (typeof rows[index] === "string" ? 42 : ROW_PX), [rows]);
  const position = rows.findIndex((row) => typeof row !== "string" && row.id === current);

  const [[first, last], setRange] = useState<[number, number]>([0, 0]);
  const onRange = useCallback((...range: [number, number]) => setRange(range), []);
  const sight = useMemo(() => {
    const ids = (some: Row[]) => some.flatMap((row) => (typeof row === "string" ? [] : row.id));
    const drawn = rows.slice(Math.max(0, first - OVERSCAN), last + 1 + OVERSCAN);
    const closed = drawn.filter((row) => typeof row === "string" && collapsed[`${id}/${row}`]);
    const within = closed.map((name) => ids(channels.filter((each) => each.readable && each.category === name)));
    // The keys below lead to the next unread channel, which may be far off screen.
    const around = [rows.slice(position + 1), rows.slice(0, Math.max(0, position)).reverse()].map(ids);
    return { channels: ids(drawn), firstOf: [...within, ...around] };
  }, [id, channels, collapsed, rows, position, first, last]);
  useShowing(id, sight);

  useEffect(() => {
    const onKeyDown = (event: KeyboardEvent) => {
      if (!event.altKey || (event.key !== "ArrowDown" && event.key !== "ArrowUp")) return;
      event.preventDefault();
      const onward = event.key === "ArrowDown" ? rows.slice(position + 1) : rows.slice(0, position).reverse();
      const next = onward.filter((row) => typeof row !== "string").find((row) => !event.shiftKey || unread.has(row.id));
      if (next) go(id, next.id);
    };
    addEventListener("keydown", onKeyDown, true);
    return () => removeEventListener("keydown", onKeyDown, true);
  }, [id, rows, position, unread]);

  return (
    <VirtualList
      label="Channels"
      count={rows.length}
      height={height}
      reveal={position}
      revealKey={current}
      onRange={onRange}
    >
      {(index, tabIndex) => {
        const row = rows[index] as Row;
        if (typeof row === "string") {
          const key = `${id}/${row}`;
          const hidesUnread =
            collapsed[key] &&
            channels.some((each) => each.category === row && each.id !== current && unread.has(each.id));
          const toggle = () => prefer({ collapsed: { ...collapsed, [key]: !collapsed[key] } });
          return (
            <button
              type="button"
              className="category"
              tabIndex={tabIndex}
              aria-expanded={!collapsed[key]}
              data-unread={hidesUnread}
              onClick={toggle}
            >
              <bdi>{row}</bdi> <ChevronRight />
              {hidesUnread && <span className="unseen">, unread</span>}
            </button>
          );
        }
        const Icon = channelIcon(row);
        const news = row.id === current ? undefined : unread.get(row.id);
        return (
          <a
            className="nav-link"
            href={href(id, row.id)}
            tabIndex={tabIndex}
            aria-current={row.id === current ? "page" : undefined}
            data-unread={news !== undefined}
            onClick={uncover}
          >
            <Icon /> <bdi>{row.name}</bdi>
            {news && <span className="unseen">, unread</span>}
            <Count of={news?.mentions ?? 0} label="mentions" />
          </a>
        );
      }}
    </VirtualList>
  );
}
