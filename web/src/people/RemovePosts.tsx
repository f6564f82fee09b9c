import { useState } from "react";
import type { Person } from "../api/types";
import { report, useAsk } from "../state/community";
import { Select } from "../ui/Form";
import { DAY, duration, HOUR, MINUTE } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { PersonLine } from "../ui/Person";

const SPANS = [
  ...[10 * MINUTE, HOUR, DAY, 7 * DAY].map((seconds) => [seconds, `The last ${duration(seconds)}`] as const),
  [0, "None: show again what was removed this way"] as const,
];

/** Removes many of a member's posts without a ban. */
export function RemovePostsDialog({ person }: { person: Person }) {
  const ask = useAsk();
  const [seconds, setSeconds] = useState(HOUR);
  const done = seconds ? `Removed what ${person.name} posted.` : `What ${person.name} posted is back.`;
  const remove = () => ask("removePosts", { author: person.key, seconds }).then(report(done));
  return (
    <FormDialog
      title={`Remove ${person.name}’s recent posts?`}
      submit={seconds ? "Remove" : "Show them"}
      tone="danger"
      onSubmit={remove}
    >
      <PersonLine person={person} />
      <p>They disappear from every channel, in everyone’s app. This person stays, and can post again.</p>
      <Select label="Posts from" options={SPANS} value={seconds} onChange={setSeconds} />
    </FormDialog>
  );
}
