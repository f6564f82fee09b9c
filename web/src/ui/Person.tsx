// How people are told apart: arms and a tag that come from the key, beside a name that anyone could take.

import type { CSSProperties } from "react";
import type { Person } from "../api/types";
import { hexColour, short } from "./format";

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

export function Name({ person, tint }: { person: Person; tint?: number | null }) {
  return (
    <span
      className="name"
      style={typeof tint === "number" ? ({ "--tint": hexColour(tint) } as CSSProperties) : undefined}
    >
      <bdi>{person.name || "Unnamed"}</bdi> <span className="tag">{short(person.key)}</span>
    </span>
  );
}

/** A sentence from the client, which writes people as name#key. */
export function Tagged({ text }: { text: string }) {
  return text.split(/#([0-9a-f]{8})\b/).map((piece, i) =>
    // biome-ignore lint/suspicious/noArrayIndexKey: the pieces have no identity but their order
    i % 2 ? <span key={i} className="tag">{`\u00a0${short(piece)}`}</span> : piece.replace(DIRECTION_CONTROLS, ""),
  );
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
