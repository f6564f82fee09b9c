import type { Person } from "../api/types";
import { Name, Tagged, toldApart } from "./Person";

interface Props {
  title: string;
  tone?: "waiting";
  /** Sentences from the client. */
  lines?: string[];
  people?: Person[];
}

/** A note that lists what an action will do, or to whom. It is left out if the list is empty. */
export function Listing({ title, tone, lines = [], people = [] }: Props) {
  if (lines.length + people.length === 0) return null;
  return (
    <div className={`note ${tone ?? ""}`}>
      <strong>{title}</strong>
      <ul>
        {[...Map.groupBy(lines, (line) => line)].map(([line, { length }]) => (
          <li key={line}>
            <Tagged text={line} />
            {length > 1 && ` (${length} times)`}
          </li>
        ))}
        {toldApart(people).map((person) => (
          <li key={person.key}>
            <Name person={person} />
          </li>
        ))}
      </ul>
    </div>
  );
}
