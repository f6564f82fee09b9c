// What a banned member is told, and her appeal.

import { useState } from "react";
import type { Ban, OwnBan } from "../api/types";
import { useAsk } from "../state/community";
import { openDialog } from "../state/overlays";
import { Form, TextField } from "../ui/Form";
import { Dialog } from "../ui/Overlay";
import { Loaded, Loading } from "../ui/States";
import { MAX_TEXT, told, useFiled } from "./hooks";
import { Doubts, Statement } from "./Statement";

/** Nothing tells the banned of an answer, so the relays are asked while the dialog is open. */
const ANSWER_POLL_MS = 10_000;

export const showOwnBan = () => openDialog(<OwnBanDialog />);

export function BanReason({ ban }: { ban: Ban }) {
  const text = ban.reason ?? "The reason is under a key that this device lacks.";
  return <Statement verb="Banned by" of={{ ...ban, text: text || "No reason was given." }} />;
}

function OwnBanDialog() {
  const query = useFiled("ownBan", {}, ANSWER_POLL_MS);
  return (
    <Dialog title="Your ban">
      <Loaded query={query}>
        {(own) =>
          own === null ? (
            <p>You are no longer banned. An invite lets you join again.</p>
          ) : (
            <>
              <BanReason ban={own.ban} />
              {query.isFetching ? <Loading /> : <Appeal own={own} onFiled={query.retry} />}
            </>
          )
        }
      </Loaded>
    </Dialog>
  );
}

function Appeal({ own: { appeal, answer, queued, doubts }, onFiled }: { own: OwnBan; onFiled(): void }) {
  const ask = useAsk();
  const [text, setText] = useState("");
  const send = () => ask("appeal", { text }).then(told("The staff have your appeal.")).then(onFiled);
  return (
    <>
      <Doubts of={doubts} />
      {appeal && <Statement verb="Appeal by" of={appeal} />}
      {answer && <Statement verb={answer.ruling === "dismissed" ? "Turned down by" : "Answered by"} of={answer} />}
      {appeal && !answer && <p className="note waiting">The staff have not answered yet. Look here again later.</p>}
      {!appeal && queued && <p className="note waiting">Your appeal is sent as soon as it can be.</p>}
      {!appeal && !queued && (
        <Form submit="Send appeal" disabled={!text.trim()} onSubmit={send}>
          <TextField
            label="Your appeal"
            help="You can appeal once. Only the staff can read it."
            rows={5}
            maxLength={MAX_TEXT}
            value={text}
            onChange={setText}
          />
        </Form>
      )}
    </>
  );
}
