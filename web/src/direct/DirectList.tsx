import { CircleAlert, MessageCircle, Plus } from "lucide-react";
import { use, useState } from "react";
import { PeopleList } from "../people/PeopleList";
import { CommunityId, useAsk, useCommunity, useSeat } from "../state/community";
import { complain, openDialog, uncover } from "../state/overlays";
import { href } from "../state/route";
import { IconButton } from "../ui/Button";
import { SearchField } from "../ui/Form";
import { Dialog } from "../ui/Overlay";
import { PersonLine } from "../ui/Person";
import { Count } from "../ui/States";
import { DIRECT_PAGE, writeTo } from "./conversations";

/** Beyond the last used, the sidebar has only those with something unread. */
const RECENT = 5;

export function DirectList({ current }: { current?: string }) {
  const id = use(CommunityId);
  const all = useSeat((seat) => seat.conversations.all);
  const unread = useSeat((seat) => seat.unread);
  const isHolding = useSeat((seat) => seat.conversations.heldRequests > 0);
  const recent = all.filter(({ state }) => state === "open").filter((one, i) => i < RECENT || unread.has(one.channel));
  const shown = all.filter((one) => one.channel === current || recent.includes(one));
  return (
    <section className="direct-list" aria-label="Direct messages">
      <header>
        <a
          className="nav-link"
          href={href(id, DIRECT_PAGE)}
          aria-current={current === DIRECT_PAGE ? "page" : undefined}
          onClick={uncover}
        >
          <MessageCircle /> <span>Direct messages</span>
          {isHolding && <CircleAlert role="img" aria-label="Some requests are held" />}
          <Count
            of={all.filter(({ state, unverified }) => state === "request" && !unverified).length}
            label="requests"
          />
        </a>
        <IconButton icon={Plus} label="New direct message" onPress={() => openDialog(<NewConversationDialog />)} />
      </header>
      <div className="direct-links">
        {shown.map(({ channel, with: person }) => {
          const news = channel === current ? undefined : unread.get(channel);
          return (
            <a
              key={channel}
              className="nav-link"
              href={href(id, channel)}
              aria-current={channel === current ? "page" : undefined}
              data-unread={news !== undefined}
              onClick={uncover}
            >
              <PersonLine person={person} />
              <Count of={news?.mentions ?? 0} label="unread" />
            </a>
          );
        })}
      </div>
    </section>
  );
}

export function NewConversationDialog() {
  const ask = useAsk();
  const { id, me } = useCommunity();
  const [query, setQuery] = useState("");
  return (
    <Dialog title="New direct message">
      <p>Only the two of you can read it. They get your first message as a request.</p>
      <SearchField label="Find a member" autoFocus value={query} onChange={setQuery} />
      <div className="list-box">
        <PeopleList
          of="members"
          query={query}
          whyNot={({ key }) => (key === me.key ? "You" : undefined)}
          onChoose={(person) => writeTo(ask, id, person).catch(complain)}
        />
      </div>
    </Dialog>
  );
}
