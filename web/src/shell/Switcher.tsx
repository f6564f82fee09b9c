import { AtSign, type LucideIcon } from "lucide-react";
import { use, useMemo, useRef, useState } from "react";
import { Autocomplete, Dialog, Menu, MenuItem } from "react-aria-components";
import { pagesFor } from "../manage/pages";
import { CommunityId } from "../state/community";
import { closeDialog } from "../state/overlays";
import { go } from "../state/route";
import { useStore } from "../state/store";
import { SearchField } from "../ui/Form";
import { number, unaccented } from "../ui/format";
import { Count } from "../ui/States";
import { channelIcon } from "./ChannelList";

interface Destination {
  community: string;
  place: string;
  name: string;
  where: string;
  icon: LucideIcon;
  mentions: number;
  /** Orders equally good matches. */
  interest: number;
}

const SHOWN = 40;

function destinations(current: string): Destination[] {
  const { account, seats } = useStore.getState();
  return (account?.state === "ready" ? account.communities : []).flatMap((id) => {
    const seat = seats[id];
    if (!seat) return [];
    const here = id === current;
    const channels = seat.layout.channels
      .filter((channel) => channel.readable)
      .map((channel) => {
        const news = seat.unread.get(channel.id);
        return {
          community: id,
          place: channel.id,
          name: channel.name,
          where: here ? channel.category : seat.community.name,
          icon: channelIcon(channel),
          mentions: news?.mentions ?? 0,
          interest: (news?.mentions ? 8 : 0) + (here ? 4 : 0) + (news ? 2 : 1),
        };
      });
    const pages = (here ? pagesFor(seat.community) : []).map(({ slug, title, icon }) => ({
      community: id,
      place: slug,
      name: title,
      where: "Page",
      icon,
      mentions: 0,
      interest: 4,
    }));
    const conversations = seat.conversations.all
      .filter(({ state }) => state === "open")
      .map(({ channel, with: { name } }) => {
        const mentions = seat.unread.get(channel)?.mentions ?? 0;
        const where = here ? "Direct messages" : seat.community.name;
        const interest = (mentions ? 10 : 1) + (here ? 4 : 0);
        return { community: id, place: channel, name, where, icon: AtSign, mentions, interest };
      });
    return [...channels, ...conversations, ...pages];
  });
}

/** Higher is better, and 0 is no match. The query's letters may be spread out, as "gd" is in "game-dev". */
function fit({ name, where }: Destination, query: string): number {
  const text = unaccented(name);
  if (text === query) return 5;
  if (text.startsWith(query)) return 4;
  if (text.includes(query)) return 3;
  let from = 0;
  for (const letter of query.replaceAll(" ", "")) {
    from = text.indexOf(letter, from) + 1;
    if (from === 0) return unaccented(where).includes(query) ? 1 : 0;
  }
  return 2;
}

function visit({ community, place }: Pick<Destination, "community" | "place">) {
  closeDialog();
  go(community, place);
}

export function Switcher() {
  const current = use(CommunityId);
  const [all] = useState(() => destinations(current));
  const menu = useRef<HTMLDivElement>(null);
  const [typed, setTyped] = useState("");
  const matches = useMemo(() => {
    const query = unaccented(typed.trim().replace(/^#/, ""));
    return all
      .map((destination) => ({ destination, fit: fit(destination, query) }))
      .filter((match) => match.fit > 0)
      .sort((a, b) => b.fit - a.fit || b.destination.interest - a.destination.interest)
      .map((match) => match.destination);
  }, [all, typed]);

  // After a paste or a deletion no match is highlighted, but Enter should still go to the best.
  const onSubmit = () => matches[0] && !menu.current?.querySelector("[data-focused]") && visit(matches[0]);

  return (
    <Dialog className="switcher" aria-label="Go to a channel">
      <Autocomplete inputValue={typed} onInputChange={setTyped}>
        <SearchField label="Go to a channel or page" autoFocus onSubmit={onSubmit} />
        <Menu
          ref={menu}
          className="menu"
          aria-label="Matches"
          items={matches.slice(0, SHOWN)}
          renderEmptyState={() => <p className="help">Nothing has that name.</p>}
        >
          {({ community, place, name, where, icon: Icon, mentions }) => (
            <MenuItem
              id={`${community}/${place}`}
              className="menu-item"
              textValue={name}
              onAction={() => visit({ community, place })}
            >
              <Icon /> <bdi>{name}</bdi> <Count of={mentions} label="mentions" /> <span className="where">{where}</span>
            </MenuItem>
          )}
        </Menu>
      </Autocomplete>
      <p className="switcher-foot">
        <span>
          <kbd>↑</kbd> <kbd>↓</kbd> to choose, <kbd>Enter</kbd> to go
        </span>
        {matches.length > SHOWN && <span>{number(matches.length - SHOWN)} more: keep typing</span>}
      </p>
    </Dialog>
  );
}
