// Someone's words in a case or a note, and why some may be missing.

import type { ReactNode } from "react";
import type { Person } from "../api/types";
import { messageOf } from "../state/overlays";
import { moment } from "../ui/format";
import { Name } from "../ui/Person";

interface Props {
  verb: string;
  of: { by: Person; at: number; text: string };
  children?: ReactNode;
}

export function Statement({ verb, of: { by, at, text }, children }: Props) {
  return (
    <div className="statement">
      <p className="help">
        {verb} <Name person={by} />, {moment(at)} {children}
      </p>
      {text && <p className="words">{text}</p>}
    </div>
  );
}

export function Doubts({ of }: { of: string[] }) {
  return of.length > 0 && <p className="note waiting">This may be incomplete. {of.map(messageOf).join(" ")}</p>;
}
