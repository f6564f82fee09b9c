// How people are told apart: arms that come from the key, and a tag from it too where names could be confused.

import type { CSSProperties } from "react";
import type { Person } from "../api/types";
import { hexColour, short, unaccented } from "./format";

const COLOURS = ["#b23a2e", "#27508f", "#2d6b4a", "#6b3a7c", "#24262e", "#a5560f", "#1f7480", "#8d2a4f"];
const METALS = ["#efc35a", "#f3eee2", "#a9cfe3", "#f0b7a4"];
const DIVISIONS = 12;
/** In a name, one of these would turn the rest of a sentence round, tags and all. */
const DIRECTION_CONTROLS = /\p{Bidi_Control}/gu;

/** Drawn from later bytes than the tag, so that an impostor has to match both. */
function tinctures(id: string) {
  const byte = (i: number) => Number.parseInt(id.slice(8 + 2 * i, 10 + 2 * i), 16);
  const [colour, metal] = [COLOURS[byte(0) % COLOURS.length], METALS[byte(1) % METALS.length]];
  return { colour, metal, division: byte(2) % DIVISIONS, reversed: byte(3) % 4 === 0 };
}

export function Arms({ id, size }: { id: string; size?: "small" | "large" }) {
  const { colour, metal, division, reversed } = tinctures(id);
  const style = { "--a": reversed ? metal : colour, "--b": reversed ? colour : metal } as CSSProperties;
  return <span className={`arms ${size ?? ""}`} data-division={division} style={style} aria-hidden="true" />;
}

/** A community's emblem. */
export function Seal({ id, name }: { id: string; name: string }) {
  const initials = name.split(/\s+/, 2).map(([first]) => first);
  return (
    <span className="seal" style={{ background: tinctures(id).colour }} aria-hidden="true">
      {initials.join("") || "·"}
    </span>
  );
}

/** For a plain sentence. */
export const nameAndTag = ({ name, key, confusable }: Person) => (confusable ? `${name} (${short(key)})` : name);

/** The client compares a name with the members'. This also compares those of a list that has others in it. */
export function toldApart<T extends Person>(people: T[]): T[] {
  const byName = Map.groupBy(people, ({ name }) => unaccented(name));
  return people.map((one) => (byName.get(unaccented(one.name))?.[1] ? { ...one, confusable: true } : one));
}

export function Name({ person, tint }: { person: Person; tint?: number | null }) {
  return (
    <span
      className="name"
      style={typeof tint === "number" ? ({ "--tint": hexColour(tint) } as CSSProperties) : undefined}
    >
      <bdi>{person.name || "Unnamed"}</bdi>
      {person.confusable && <span className="tag"> {short(person.key)}</span>}
      {person.imitatesStaff && (
        <span className="chip trouble" title="This name looks like that of staff, but it is another account.">
          {" "}
          {person.rank === 0 ? "Not staff" : "Lookalike"}
        </span>
      )}
    </span>
  );
}

/** A sentence from the client, which writes people as name#key. */
export function Tagged({ text, needless = [] }: { text: string; needless?: string[] }) {
  return text.split(/#([0-9a-f]{8})\b/).map((piece, i) => {
    if (i % 2 === 0) return piece.replace(DIRECTION_CONTROLS, "");
    // biome-ignore lint/suspicious/noArrayIndexKey: the pieces have no identity but their order
    return !needless.includes(piece) && <span key={i} className="tag">{`\u00a0${short(piece)}`}</span>;
  });
}

export function RoleBadge({ role, colour }: { role: string | null; colour: number | null }) {
  if (role === null) return null;
  return (
    <span className="role" style={colour === null ? undefined : ({ "--role": hexColour(colour) } as CSSProperties)}>
      {role}
    </span>
  );
}

export function PersonLine({ person }: { person: Person }) {
  return (
    <span className="person">
      <Arms id={person.key} size="small" />
      <Name person={person} />
    </span>
  );
}
