import { useEffect, useState } from "react";
import type { MemberRole, Person } from "../api/types";
import { useMemberRoles } from "../roles/hooks";
import { may, useAsk, useSeat } from "../state/community";
import { unaccented } from "../ui/format";

const OFFERED = 8;
const CROWDS_OFFERED = 4;

/** Everyone, or a member role. */
export type Crowd = Pick<MemberRole, "id" | "name" | "colour" | "holders">;
export const idOf = (choice: Person | Crowd) => ("key" in choice ? choice.key : choice.id);

/** The `@name` being typed just before the caret, and whom it could mean: recent speakers, other members, and then roles. */
export function useMentionChoices(channel: string, beforeCaret: string, speakers: () => Person[]) {
  const ask = useAsk();
  const query = /(?:^|\s)@([^\s@]{0,48}(?: [^\s@]{1,48})?)$/.exec(beforeCaret)?.[1];
  const [found, setFound] = useState<Person[]>([]);

  useEffect(() => {
    if (query === undefined) return setFound([]);
    let live = true;
    const recent = speakers().filter(({ name }) => unaccented(name).startsWith(unaccented(query)));
    const offer = (people: Person[]) => {
      const distinct = new Map([...recent, ...people].map((person) => [person.key, person]));
      if (live) setFound([...distinct.values()].slice(0, OFFERED));
    };
    ask("members", { channel, query, offset: 0, limit: OFFERED }).then(
      ({ people }) => offer(people),
      () => offer([]),
    );
    return () => {
      live = false;
    };
  }, [ask, channel, query, speakers]);

  const moderates = useSeat(({ community }) => may(community, "moderate"));
  const holders = useSeat(({ community }) => community.members);
  const roles = useMemberRoles();
  if (query === undefined) return { query, choices: [] };
  const everyone = { id: "everyone", name: "everyone", colour: null, holders };
  const crowds: Crowd[] = moderates ? [...roles, everyone] : roles.filter(({ mentionable }) => mentionable);
  const fitting = crowds.filter(({ name }) => unaccented(name).startsWith(unaccented(query)));
  const exact = fitting.filter(({ name }) => name.length === query.length);
  return { query, choices: [...new Set([...exact, ...found, ...fitting.slice(0, CROWDS_OFFERED)])] };
}

/** Those of the completed names that `text` still has. Each `@` means the longest that fits, and no part of a word. */
export function stillNamed(completed: Person[], text: string): Person[] {
  return [...text.matchAll(/@/g)].flatMap(({ index }) => {
    const rest = text.slice(index + 1);
    const fits = completed.filter(
      ({ name }) => rest.startsWith(name) && !/^[\p{Cased}\p{N}]/u.test(rest.slice(name.length)),
    );
    return fits.filter(({ name }) => fits.every((other) => other.name.length <= name.length));
  });
}
