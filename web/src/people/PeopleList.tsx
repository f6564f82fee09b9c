import { SearchX } from "lucide-react";
import { type ReactNode, useCallback, useMemo, useState } from "react";
import type { Group, Person } from "../api/types";
import { useQuery } from "../state/community";
import { number } from "../ui/format";
import { PersonLine, toldApart } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { VirtualList } from "../ui/VirtualList";

/** Three pages around the rows in view are held, however long the list is. */
const PAGE = 64;
const height = () => 36;

/** A row is a group's heading, or the person at some offset in the whole list. */
function locate(groups: Group[], row: number): Group | number {
  let start = 0;
  for (const [headings, group] of groups.entries()) {
    if (row === start) return group;
    if (row <= start + group.size) return row - headings - 1;
    start += group.size + 1;
  }
  return row;
}

interface Props {
  of: "members" | "banned";
  channel?: string;
  /** A member role. */
  holding?: string;
  query: string;
  /** Shown when the list is empty even without a query. */
  empty?: ReactNode;
  /** Why someone cannot be chosen. */
  whyNot?(person: Person): string | undefined;
  onChoose(person: Person): void;
}

export function PeopleList({ of, channel, holding, query, empty, whyNot, onChoose }: Props) {
  const [page, setPage] = useState(0);
  const roster = useQuery(of, {
    ...(channel && { channel }),
    ...(holding && { role: holding }),
    query,
    offset: Math.max(0, page - 1) * PAGE,
    limit: 3 * PAGE,
  });
  const shape = JSON.stringify(roster.data?.groups ?? []);
  const groups = useMemo((): Group[] => JSON.parse(shape), [shape]);

  const listed = useMemo(() => toldApart(roster.data?.people ?? []), [roster.data]);
  const onRange = useCallback((first: number) => setPage(Math.floor(first / PAGE)), []);
  const rows = groups.reduce((sum, group) => sum + group.size + 1, 0);
  const title = of === "members" ? "Members" : "Banned";

  const list = (
    <Loaded query={roster}>
      {({ people, offset }) =>
        rows === 0 ? (
          query ? (
            <Empty icon={SearchX} title="Nobody has that name" />
          ) : (
            empty
          )
        ) : (
          <VirtualList
            label={title}
            count={rows}
            height={height}
            rowKey={(row) => {
              const found = locate(groups, row);
              return typeof found === "number" ? people[found - offset]?.key : undefined;
            }}
            onRange={onRange}
          >
            {(row, tabIndex) => {
              const found = locate(groups, row);
              if (typeof found !== "number") {
                return (
                  <h3 className="group">
                    <bdi>{found.role ?? title}</bdi> <span>{number(found.size)}</span>
                  </h3>
                );
              }
              const person = listed[found - offset];
              if (!person) return <span className="placeholder" />;
              const obstacle = whyNot?.(person);
              return (
                <button
                  type="button"
                  className="nav-link"
                  tabIndex={tabIndex}
                  aria-disabled={Boolean(obstacle)}
                  onClick={() => obstacle || onChoose(person)}
                >
                  <PersonLine person={person} />
                  {obstacle && <span className="chip">{obstacle}</span>}
                </button>
              );
            }}
          </VirtualList>
        )
      }
    </Loaded>
  );
  return (
    <>
      {roster.data?.partial && (
        <p className="note partial">This list is partial until your app has checked the community’s history.</p>
      )}
      {list}
    </>
  );
}
