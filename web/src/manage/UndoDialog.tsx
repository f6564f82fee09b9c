import { useState } from "react";
import type { AuditEntry, Done, Person, UndoPlan } from "../api/types";
import { type Query, report, useAsk, useCommunity, useQuery } from "../state/community";
import { toast } from "../state/overlays";
import { Select, Switch } from "../ui/Form";
import { DAY, duration, HOUR, MINUTE } from "../ui/format";
import { Listing } from "../ui/Listing";
import { FormDialog } from "../ui/Overlay";
import { Name, PersonLine, Tagged } from "../ui/Person";
import { Loaded } from "../ui/States";

const SPANS = [10 * MINUTE, HOUR, DAY, 7 * DAY, 0].map(
  (seconds) => [seconds, seconds ? `The last ${duration(seconds).replace(/^1 /, "")}` : "All time"] as const,
);

/** Reverses what a compromised or rogue member of staff did. */
export function UndoDialog({ person }: { person: Person }) {
  const ask = useAsk();
  const [openedByDevice] = useState(Date.now);
  // The correction comes from the relays, which may not have been in reach when the dialog opened.
  const { clockCorrection } = useCommunity();
  const opened = openedByDevice + clockCorrection;
  const [span, setSpan] = useState(DAY);
  // Whatever opened the dialog may have the rank of long ago.
  const member = useQuery("member", { member: person.key }).data;
  const hasRole = (member ?? person).rank > 0;
  const [wantsDemotion, setDemote] = useState(true);
  const demote = hasRole && wantsDemotion;
  const [includeLate, setIncludeLate] = useState(false);
  const which = { by: person.key, since: span ? opened - span * 1000 : 0, includeLate };
  const plan = useQuery("planUndo", which);
  const undo = async () => {
    // The demotion comes first, or they could do it all again meanwhile.
    if (demote && !(await ask("demote", { member: person.key })).saved) {
      setDemote(false);
      throw new Error(
        "Taking their role away is queued, and nothing is undone yet. Undo the rest once you are online.",
      );
    }
    reportUndo(`${person.name}’s actions`, await ask("undo", which));
  };
  return (
    <FormDialog
      title={`Undo what ${person.name} did`}
      submit="Undo"
      tone="danger"
      disabled={!plan.current || !member || (!demote && !plan.data?.steps.length)}
      onSubmit={undo}
    >
      <PersonLine person={member ?? person} />
      <Select label="Their actions from" options={SPANS} value={span} onChange={setSpan} />
      {hasRole && <Switch label="Take their role away first" value={demote} onChange={setDemote} />}
      {(includeLate || Boolean(plan.data?.late.length)) && (
        <Switch
          label="Also undo what may be backdated"
          help="It reached your app in that time, but claims to be from earlier, when your app was away and could not check."
          value={includeLate}
          onChange={setIncludeLate}
        />
      )}
      <Plan plan={plan} nothing="They did nothing in that time that can be undone." />
    </FormDialog>
  );
}

/** Reverses one entry of the audit log. */
export function UndoEntryDialog({ entry: { id, by, summary } }: { entry: AuditEntry }) {
  const ask = useAsk();
  const plan = useQuery("planUndoEntry", { action: id });
  return (
    <FormDialog
      title="Undo this action?"
      submit="Undo"
      tone="danger"
      disabled={!plan.data?.steps.length}
      onSubmit={async () => reportUndo("that action", await ask("undoEntry", { action: id }))}
    >
      <p>
        <Name person={by} /> <Tagged text={summary} />
      </p>
      <Plan plan={plan} nothing="Nothing of it is in force that you can undo." />
    </FormDialog>
  );
}

function reportUndo(what: string, done: Done) {
  if (!done.saved || done.remains.length === 0) report(`Undid ${what}.`)(done);
  else
    toast(
      `Undid ${what} in part. To see what is left to put right, open the undo again from the audit log.`,
      "trouble",
    );
}

const summaries = (entries: AuditEntry[]) => entries.map(({ summary }) => summary);

function Plan({ plan, nothing }: { plan: Query<UndoPlan>; nothing: string }) {
  const { caughtUp } = useCommunity();
  return (
    <Loaded query={plan}>
      {({ steps, left, remains, late }) => (
        <>
          <Listing title="These may be backdated, and will stay" tone="waiting" lines={summaries(late)} />
          <Listing title="This will" lines={steps} />
          {!caughtUp && <p className="note waiting">Your app has not caught up, so they may have done more.</p>}
          {caughtUp && steps.length + late.length === 0 && <p className="note">{nothing}</p>}
          <Listing title="These cannot be undone" tone="waiting" lines={summaries(left)} />
          <Listing title="Left for you to put right" tone="waiting" lines={remains} />
        </>
      )}
    </Loaded>
  );
}
