import { ListFilter, RotateCw, ScrollText, Undo2, X } from "lucide-react";
import { useState } from "react";
import type { AuditEntry, Person } from "../api/types";
import { showProfile } from "../people/Profile";
import { may, report, useAsk, useCommunity, useQuery } from "../state/community";
import { messageOf, openDialog } from "../state/overlays";
import { Button, IconButton } from "../ui/Button";
import { Segments } from "../ui/Form";
import { moment, number } from "../ui/format";
import { Listing } from "../ui/Listing";
import { Arms, Name, nameAndTag, Tagged } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { QueuedWork } from "./QueuedWork";
import { Section } from "./Section";
import { UndoDialog, UndoEntryDialog } from "./UndoDialog";

const PAGE = 50;
const VIEWS = [
  ["decisions", "Decisions"],
  ["all", "Everything"],
  ["void", "Did not count"],
] as const;

export function AuditPage() {
  return (
    <>
      <QueuedWork />
      <Log />
    </>
  );
}

function Log() {
  const community = useCommunity();
  const [view, setView] = useState<(typeof VIEWS)[number][0]>("decisions");
  const [by, setBy] = useState<Person>();
  const [page, setPage] = useState(0);
  const query = useQuery("audit", {
    by: by?.key,
    voidOnly: view === "void",
    decisionsOnly: view === "decisions",
    offset: page * PAGE,
    limit: PAGE + 1,
  });
  const fromTop =
    <T,>(set: (value: T) => void) =>
    (value: T) => {
      set(value);
      setPage(0);
    };
  return (
    <Section
      title="Who did what"
      about="Your own app has checked each action. “Everything” adds who joined or left, and changes of key."
      action={<Segments label="Show" options={VIEWS} value={view} onChange={fromTop(setView)} />}
    >
      {by && (
        <div className="row">
          <Button icon={X} onPress={() => fromTop(setBy)(undefined)}>
            Only <Name person={by} />
          </Button>
          {may(community, "demote", by) && (
            <Button tone="danger" icon={Undo2} onPress={() => openDialog(<UndoDialog person={by} />)}>
              Undo their actions
            </Button>
          )}
        </div>
      )}
      <Loaded query={query}>
        {(entries) => (
          <>
            {entries.length === 0 ? (
              <div className="card">
                <Empty icon={ScrollText} title={view === "void" ? "Every action has counted" : "Nothing here"}>
                  {view === "void" && (
                    <p>An action does not count if, say, its signer was being demoted at that very moment.</p>
                  )}
                </Empty>
              </div>
            ) : (
              <ol className="card rows">
                {entries.slice(0, PAGE).map((entry) => (
                  <Entry key={entry.id} entry={entry} onFilter={fromTop(setBy)} />
                ))}
              </ol>
            )}
            <div className="form-actions">
              {page > 0 && <Button onPress={() => setPage(page - 1)}>Newer</Button>}
              {entries.length > PAGE && <Button onPress={() => setPage(page + 1)}>Older</Button>}
            </div>
          </>
        )}
      </Loaded>
    </Section>
  );
}

function authority({ under, asOwner }: AuditEntry): string {
  if (!under) return asOwner ? "as the owner" : "with no staff role";
  return `as staff, appointed by ${nameAndTag(under.by)}`;
}

function Entry({ entry, onFilter }: { entry: AuditEntry; onFilter(by: Person): void }) {
  const ask = useAsk();
  const { me, permissions } = useCommunity();
  const [isExpanded, setExpanded] = useState(false);
  const { id, by, at, summary, reason, counts, verdict, reissuable, undoable, unnamed } = entry;
  const mayUndo = undoable && permissions.length > 0 && by.rank <= me.rank;
  return (
    <li className="entry" data-void={!counts}>
      <Arms id={by.key} />
      <div className="grow">
        <p>
          <button type="button" className="author" onClick={() => showProfile(by)}>
            <Name person={by} />
          </button>{" "}
          <bdi className="summary">
            <Tagged text={summary} needless={entry.needlessTags} />
          </bdi>{" "}
          {unnamed > 0 && (
            <button type="button" className="link" aria-expanded={isExpanded} onClick={() => setExpanded(!isExpanded)}>
              {isExpanded ? "Show fewer" : "Show all"}
            </button>
          )}
        </p>
        {isExpanded && <Items action={id} />}
        {reason && <q>{reason}</q>}
        <p className="help">
          {moment(at)} · {authority(entry)}
        </p>
        {verdict !== "counts" && (
          <p className="verdict">
            {!counts && <span className="chip trouble">Did not count</span>}{" "}
            <Tagged text={messageOf(verdict.replace(/^void: /, ""))} />
          </p>
        )}
      </div>
      {reissuable && (
        <Button
          icon={RotateCw}
          action={() => ask("reissue", { action: id }).then(report("Done again, under your name."))}
        >
          Reissue
        </Button>
      )}
      {mayUndo && (
        <IconButton
          icon={Undo2}
          label="Undo this action"
          onPress={() => openDialog(<UndoEntryDialog entry={entry} />)}
        />
      )}
      <IconButton icon={ListFilter} label={`Only actions by ${by.name}`} onPress={() => onFilter(by)} />
    </li>
  );
}

function Items({ action }: { action: string }) {
  const query = useQuery("auditItems", { action });
  return <Loaded query={query}>{(lines) => <Listing title={`All ${number(lines.length)}`} lines={lines} />}</Loaded>;
}
