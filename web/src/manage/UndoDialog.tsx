import { useState } from "react";
import type { Person } from "../api/types";
import { report, useAsk, useCommunity, useQuery } from "../state/community";
import { Select, Switch } from "../ui/Form";
import { DAY, duration, HOUR, MINUTE } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { PersonLine, Tagged } from "../ui/Person";
import { Loaded } from "../ui/States";

const SPANS = [10 * MINUTE, HOUR, DAY, 7 * DAY, 0].map(
  (seconds) => [seconds, seconds ? `The last ${duration(seconds).replace(/^1 /, "")}` : "All time"] as const,
);

/** Reverses what a compromised or rogue member of staff did. */
export function UndoDialog({ person }: { person: Person }) {
  const ask = useAsk();
  const [openedByDevice] = useState(Date.now);
  // The correction comes from the relays, which may not have been in reach when the dialog opened.
  const { clockCorrection, caughtUp } = useCommunity();
  const opened = openedByDevice + clockCorrection;
  const [span, setSpan] = useState(DAY);
  const [demote, setDemote] = useState(person.rank > 0);
  const which = { by: person.key, since: span ? opened - span * 1000 : 0 };
  const plan = useQuery("planUndo", which);
  const undo = async () => {
    // The demotion comes first, or they could do it all again meanwhile.
    if (demote && !(await ask("demote", { member: person.key })).saved) {
      setDemote(false);
      throw new Error(
        "Taking their role away is queued, and nothing is undone yet. Undo the rest once you are online.",
      );
    }
    report(`Undid ${person.name}’s actions.`)(await ask("undo", which));
  };
  return (
    <FormDialog
      title={`Undo what ${person.name} did`}
      submit="Undo"
      tone="danger"
      disabled={!plan.current || (!demote && !plan.data?.steps.length)}
      onSubmit={undo}
    >
      <PersonLine person={person} />
      <Select label="Their actions from" options={SPANS} value={span} onChange={setSpan} />
      {person.rank > 0 && <Switch label="Take their role away first" value={demote} onChange={setDemote} />}
      <Loaded query={plan}>
        {({ steps, left }) => (
          <>
            <Listing title="This will" lines={steps} />
            {!caughtUp && <p className="note waiting">Your app has not caught up, so they may have done more.</p>}
            {caughtUp && steps.length === 0 && (
              <p className="note">They did nothing in that time that can be undone.</p>
            )}
            <Listing title="These cannot be undone" lines={left.map(({ summary }) => summary)} />
          </>
        )}
      </Loaded>
    </FormDialog>
  );
}

function Listing({ title, lines }: { title: string; lines: string[] }) {
  if (lines.length === 0) return null;
  return (
    <div className="note">
      <strong>{title}</strong>
      <ul>
        {[...Map.groupBy(lines, (line) => line)].map(([line, { length }]) => (
          <li key={line}>
            <Tagged text={line} />
            {length > 1 && ` (${length} times)`}
          </li>
        ))}
      </ul>
    </div>
  );
}
