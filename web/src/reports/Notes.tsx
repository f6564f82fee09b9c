// The staff's notes on a member.

import { useState } from "react";
import type { Person } from "../api/types";
import { useAsk, useCommunity } from "../state/community";
import { complain } from "../state/overlays";
import { Form, TextField } from "../ui/Form";
import { Dialog } from "../ui/Overlay";
import { Loaded, Loading } from "../ui/States";
import { MAX_TEXT, told, useFiled } from "./hooks";
import { Doubts, Statement } from "./Statement";

export function NotesDialog({ person }: { person: Person }) {
  const ask = useAsk();
  const { me } = useCommunity();
  const member = person.key;
  const query = useFiled("notes", { member });
  const [text, setText] = useState("");
  const add = async () => {
    told("Noted.")(await ask("addNote", { member, text }));
    setText((now) => (now === text ? "" : now));
  };
  const remove = (note: string) => ask("removeNote", { member, note }).then(told("Note removed."), complain);
  const readers = person.rank > 0 ? "Only staff who rank above them" : "Only staff, present and future,";
  return (
    <Dialog title={`Notes on ${person.name}`}>
      <Loaded query={query}>
        {({ notes, doubts }) => (
          <>
            {notes.map((note) => (
              <Statement key={note.id} verb="By" of={note}>
                {(note.by.key === me.key || note.by.rank < me.rank) && (
                  <button type="button" className="link" onClick={() => remove(note.id)}>
                    Remove
                  </button>
                )}
              </Statement>
            ))}
            {query.isFetching ? <Loading /> : <Doubts of={doubts} />}
            {!query.isFetching && notes.length + doubts.length === 0 && <p className="help">There are none yet.</p>}
          </>
        )}
      </Loaded>
      <Form submit="Add note" disabled={!text.trim()} onSubmit={add}>
        <TextField
          label="New note"
          help={`${readers} can read it.`}
          rows={3}
          maxLength={MAX_TEXT}
          value={text}
          onChange={setText}
        />
      </Form>
    </Dialog>
  );
}
