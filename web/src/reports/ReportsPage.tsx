// The staff's queue of reported posts and appeals.

import { Flag } from "lucide-react";
import { useState } from "react";
import type { CaseList } from "../api/types";
import { Section } from "../manage/Section";
import { useCommunity } from "../state/community";
import { setDrawer } from "../state/overlays";
import { href } from "../state/route";
import { Button } from "../ui/Button";
import { Segments } from "../ui/Form";
import { moment, number } from "../ui/format";
import { Name } from "../ui/Person";
import { Count, Empty, Loaded, Loading } from "../ui/States";
import { CaseCard } from "./CaseCard";
import { useFiled } from "./hooks";
import { Doubts } from "./Statement";

const PAGE = 20;
const EMPTY = { waiting: "No reports are waiting", appeals: "No appeals are waiting", closed: "Nothing is closed" };

export function ReportsLink({ waiting }: { waiting: number }) {
  const { id } = useCommunity();
  if (waiting === 0) return null;
  return (
    <a className="nav-link waiting" href={href(id, "reports")} onClick={() => setDrawer(false)}>
      <Flag /> <span>Reports</span> <Count of={waiting} label="waiting" />
    </a>
  );
}

export function ReportsPage() {
  const [{ list, offset }, show] = useState<{ list: CaseList; offset: number }>({ list: "waiting", offset: 0 });
  const [since, setSince] = useState<number | null>(null);
  const query = useFiled("reports", { list, offset, limit: PAGE, since });
  const counted = (title: string, count = 0) => (count ? `${title} (${number(count)})` : title);
  const lists = [
    ["waiting", counted("Waiting", query.data?.waiting)],
    ["appeals", counted("Appeals", query.data?.appeals)],
    ["closed", "Closed"],
  ] as const;
  return (
    <Section
      title="Reports and appeals"
      about="Only staff see these. Reporters take turns, so nobody can bury the others by reporting a lot."
    >
      <Segments label="List" options={lists} value={list} onChange={(list) => show({ list, offset: 0 })} />
      <Loaded query={query.current ? query : { ...query, data: undefined }}>
        {({ cases, total, doubts, flooders, since: readSince }) => (
          <>
            {query.isFetching && doubts.length > 0 ? <Loading /> : <Doubts of={doubts} />}
            {flooders.map((person) => (
              <p key={person.key} className="note waiting">
                <Name person={person} /> has filed so much that the rest of it was not read.
              </p>
            ))}
            {cases.map((each) => (
              <CaseCard key={each.id} of={each} />
            ))}
            {total + doubts.length === 0 && (
              <div className="card">
                <Empty icon={Flag} title={EMPTY[list]} />
              </div>
            )}
            <div className="row">
              {offset > 0 && <Button onPress={() => show({ list, offset: offset - PAGE })}>Previous</Button>}
              {offset + PAGE < total && (
                <Button onPress={() => show({ list, offset: offset + PAGE })}>
                  Next of the other {number(total - offset - PAGE)}
                </Button>
              )}
            </div>
            {readSince !== null && readSince > 0 && (
              <p className="help">
                Read back to {moment(readSince)}.{" "}
                {since === null && (
                  <button type="button" className="link" onClick={() => setSince(0)}>
                    Look for older ones
                  </button>
                )}
              </p>
            )}
          </>
        )}
      </Loaded>
    </Section>
  );
}
