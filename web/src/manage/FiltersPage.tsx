// Blocked words and domains, limits on repeats and mentions, and what a steward may do by itself.

import { useState } from "react";
import type { Filters, FiltersChange } from "../api/types";
import { useMemberRoles } from "../roles/hooks";
import { report, useAsk, useCommunity, useQuery } from "../state/community";
import { complain } from "../state/overlays";
import { Form, NumberField, Select, Switch, TextField, useDraft } from "../ui/Form";
import { DAY, duration, HOUR, MINUTE } from "../ui/format";
import { Loaded } from "../ui/States";
import { Section } from "./Section";

type Save = (change: FiltersChange) => Promise<void>;

export function FiltersPage() {
  const ask = useAsk();
  const query = useQuery("filters", {});
  const save: Save = (change) => ask("setFilters", { change }).then(report("Filters saved.")).then(query.retry);
  if (useCommunity().oldFormat)
    return <Section title="Filters" about="The owner must first switch this community to the new format." />;
  return (
    <Loaded query={query}>
      {(filters) => (
        <>
          <Lists filters={filters} save={save} />
          <Limits filters={filters} save={save} />
          <Exemptions filters={filters} save={save} />
        </>
      )}
    </Loaded>
  );
}

interface Props {
  filters: Filters;
  save: Save;
}

const entries = (text: string) => text.split("\n").flatMap((line) => line.trim() || []);

/** What the member has changed since she began to type, so that whatever other staff add meanwhile stays. */
function useList(saved: string[]) {
  const [draft, setDraft] = useState<{ before: string[]; text: string }>();
  const [before, now] = [draft?.before ?? [], entries(draft?.text ?? "")];
  return {
    field: {
      value: draft?.text ?? saved.join("\n"),
      onChange: (text: string) => setDraft({ before: draft?.before ?? saved, text }),
    },
    added: now.filter((entry) => !before.includes(entry)),
    removed: before.filter((entry) => !now.includes(entry) && saved.includes(entry)),
    reset: () => setDraft(undefined),
  };
}

function Lists({ filters, save }: Props) {
  const [words, domains] = [useList(filters.words), useList(filters.domains)];
  const change = {
    addWords: words.added,
    removeWords: words.removed,
    addDomains: domains.added,
    removeDomains: domains.removed,
  };
  const [trial, setTrial] = useState("");
  const blocked = useQuery("testFilters", { text: trial });
  return (
    <Section
      title="Blocked words and domains"
      about="A message that has one is folded and notifies nobody, and its sender is told first. Every member can read these lists."
    >
      <div className="card padded">
        <Form
          submit="Save lists"
          disabled={Object.values(change).flat().length === 0}
          onSubmit={() => save(change).then(words.reset).then(domains.reset)}
        >
          {filters.partial && <p className="note waiting">Some entries are under a key that this device lacks.</p>}
          <TextField
            label="Words and phrases"
            help="One a line. Only whole words count, in any case or disguise. With a * at an end, the word may go on: scam*"
            rows={5}
            {...words.field}
          />
          <TextField label="Domains" help="One a line. Subdomains count too." rows={5} code {...domains.field} />
          <TextField
            label="Try a message against the saved lists"
            help={trial && blocked.current && (blocked.data ? `Blocked for ${blocked.data}.` : "It would go through.")}
            value={trial}
            onChange={setTrial}
          />
        </Form>
      </div>
    </Section>
  );
}

function lengths(off: string, present: number) {
  const all = new Set([0, MINUTE, 10 * MINUTE, HOUR, DAY, 7 * DAY, present].toSorted((a, b) => a - b));
  return [...all].map((seconds) => [seconds, seconds ? duration(seconds) : off] as const);
}

function Limits({ filters, save }: Props) {
  const { mentions, repeats, anyRepeats, newcomerWaitSeconds, floodTimeoutSeconds, lockdownJoins } = filters;
  const saved = { mentions, repeats, anyRepeats, newcomerWaitSeconds, floodTimeoutSeconds, lockdownJoins };
  const { bind, changes, changed, reset } = useDraft(saved);
  const count = (maxValue: number) => ({ minValue: 0, maxValue });
  return (
    <Section title="Limits" about="The first three count one member’s posts in 30 seconds. 0 turns a limit off.">
      <div className="card padded">
        <Form submit="Save limits" disabled={!changed} onSubmit={() => save(changes).then(reset)}>
          <NumberField label="Members and roles mentioned" {...count(100)} {...bind("mentions")} />
          <NumberField
            label="Repeats"
            help="Posts with the same link, or channels that get the same text."
            {...count(50)}
            {...bind("repeats")}
          />
          <NumberField label="Posts with the same text, even in one channel" {...count(50)} {...bind("anyRepeats")} />
          <Select
            label="Newcomers wait"
            help="Until then they post no links, and begin conversations only with staff."
            options={lengths("Not at all", newcomerWaitSeconds)}
            {...bind("newcomerWaitSeconds")}
          />
          <Select
            label="A steward times out a flooder for"
            help="It takes a running app or steward of someone who may moderate. That device then receives and keeps every channel."
            options={lengths("Never", floodTimeoutSeconds)}
            {...bind("floodTimeoutSeconds")}
          />
          <NumberField
            label="Joins in a minute at which a steward locks down"
            help="The lockdown lasts until staff end it. What a steward does is in the audit log, and can be undone there."
            {...count(100_000)}
            {...bind("lockdownJoins")}
          />
        </Form>
      </div>
    </Section>
  );
}

function Exemptions({ filters, save }: Props) {
  const closed = useMemberRoles().filter(({ open }) => !open);
  return (
    <Section title="Exempt roles" about="No filter binds staff. For a busy bot, make a role that members cannot pick.">
      {closed.length > 0 && (
        <div className="card padded form">
          {closed.map(({ id, name }) => (
            <Switch
              key={id}
              label={name}
              value={filters.exemptRoles.includes(id)}
              onChange={(on) => save(on ? { exemptRoles: [id] } : { unexemptRoles: [id] }).catch(complain)}
            />
          ))}
        </div>
      )}
    </Section>
  );
}
