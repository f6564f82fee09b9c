// The requests that the client has no room for. It fetches them a page at a time, and keeps one once it is accepted.

import { use, useState } from "react";
import type { OlderRequests as Page } from "../api/types";
import { Section } from "../manage/Section";
import { CommunityId, useAsk } from "../state/community";
import { Button } from "../ui/Button";
import { moment } from "../ui/format";
import { Arms, Name } from "../ui/Person";
import { writeTo } from "./conversations";

export function OlderRequests() {
  const [ask, community] = [useAsk(), use(CommunityId)];
  const [found, setFound] = useState<Page>();
  const fetchMore = async () => {
    const before = found?.next ?? null;
    const page = await ask("olderRequests", { before });
    const earlier = found?.requests ?? [];
    const fresh = page.requests.filter(({ from }) => earlier.every((known) => known.from.key !== from.key));
    // A page that may lack some is asked for again.
    setFound({ ...page, requests: [...earlier, ...fresh], next: page.partial ? before : page.next });
  };
  return (
    <Section title="Older requests" about="There are more than this device keeps. They are still on the relays.">
      {found && found.requests.length > 0 && (
        <ul className="card rows">
          {found.requests.map(({ from, at }) => (
            <li key={from.key} className="direct-row">
              <Arms id={from.key} />
              <div className="grow">
                <Name person={from} />
                <p className="help">{moment(at)}</p>
              </div>
              <Button action={() => writeTo(ask, community, from)}>Read</Button>
            </li>
          ))}
        </ul>
      )}
      {found?.partial && (
        <p className="note waiting" role="status">
          Too few relays have answered, so some may be missing.
        </p>
      )}
      {!found || found.partial || found.next !== null ? (
        <Button action={fetchMore}>{found?.partial ? "Try again" : "Show older requests"}</Button>
      ) : (
        <p className="help">There are no older ones.</p>
      )}
    </Section>
  );
}
