import { useEffect, useState } from "react";
import type { Person } from "../api/types";
import { useAsk } from "../state/community";

const OFFERED = 8;

/** The `@name` being typed just before the caret, and the members it could mean: recent speakers first. */
export function useMentionChoices(channel: string, beforeCaret: string, speakers: () => Person[]) {
  const ask = useAsk();
  const query = /(?:^|\s)@([^\s@]{0,48}(?: [^\s@]{1,48})?)$/.exec(beforeCaret)?.[1];
  const [found, setFound] = useState<Person[]>([]);

  useEffect(() => {
    if (query === undefined) return setFound([]);
    let live = true;
    const recent = speakers().filter(({ name }) => name.toLowerCase().startsWith(query.toLowerCase()));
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

  return { query, choices: query === undefined ? [] : found };
}
