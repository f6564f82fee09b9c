import { useEffect, useState } from "react";
import type { MemberRole, Person } from "../api/types";
import { useMemberRoles } from "../roles/hooks";
import { may, useAsk, useSeat } from "../state/community";
import { unaccented } from "../ui/format";
import { namedAt } from "./named";

const OFFERED = 8;
const CROWDS_OFFERED = 4;

/** Everyone, or a member role. */
export type Crowd = Pick<MemberRole, "id" | "name" | "colour" | "holders">;
export const idOf = (choice: Person | Crowd) => ("key" in choice ? choice.key : choice.id);

/**
 * The `@name` being typed just before the caret, and whom it could mean: whoever has just that name, recent speakers,
 * other members, and then roles. `isCurrent` is false until the client has answered for the last letter.
 */
export function useMentionChoices(channel: string, beforeCaret: string, speakers: () => Person[]) {
  const ask = useAsk();
  const query = /(?:^|\s)@([^\s@]{0,48}(?: [^\s@]{1,48})?)$/.exec(beforeCaret)?.[1];
  const [found, setFound] = useState<{ query?: string; people: Person[] }>({ people: [] });
  /** All who have been found so far. A completed name that is typed on may become one of theirs. */
  const [met] = useState(() => new Map<string, Person>());

  useEffect(() => {
    if (query === undefined) return setFound({ people: [] });
    let live = true;
    const recent = speakers().filter(({ name }) => unaccented(name).startsWith(unaccented(query)));
    const offer = (people: Person[]) => {
      for (const person of people) met.set(person.key, person);
      const distinct = new Map([...recent, ...people].map((person) => [person.key, person]));
      if (live) setFound({ query, people: closestFirst([...distinct.values()], query).slice(0, OFFERED) });
    };
    ask("members", { channel, query, offset: 0, limit: OFFERED }).then(
      ({ people }) => offer(people),
      () => offer([]),
    );
    return () => {
      live = false;
    };
  }, [ask, channel, query, speakers, met]);

  const moderates = useSeat(({ community }) => may(community, "moderate"));
  const holders = useSeat(({ community }) => community.members);
  const roles = useMemberRoles();
  const isCurrent = found.query === query;
  if (query === undefined) return { query, isCurrent, met, choices: [] };
  const everyone = { id: "everyone", name: "everyone", colour: null, holders };
  const crowds: Crowd[] = moderates ? [...roles, everyone] : roles.filter(({ mentionable }) => mentionable);
  const fitting = crowds.filter(({ name }) => unaccented(name).startsWith(unaccented(query)));
  const exact = fitting.filter(({ name }) => name.length === query.length);
  const choices = [...new Set([...exact, ...found.people, ...fitting.slice(0, CROWDS_OFFERED)])];
  return { query, isCurrent, met, choices };
}

function closestFirst(people: Person[], query: string): Person[] {
  const likeness = ({ name }: Person) =>
    Number(name === query) +
    Number(name.toLowerCase() === query.toLowerCase()) +
    Number(unaccented(name) === unaccented(query)) +
    Number(unaccented(name).startsWith(unaccented(query)));
  return people.toSorted((one, other) => likeness(other) - likeness(one));
}

/** Those of the completed names that `text` still has, other than as the beginning of one of the `others`. */
export function stillNamed(completed: Person[], others: Iterable<{ name: string }>, text: string): Person[] {
  const all = [...completed, ...others];
  const named = new Set([...text.matchAll(/@/g)].flatMap(({ index }) => namedAt(text.slice(index + 1), all)));
  return completed.filter((person) => named.has(person));
}
