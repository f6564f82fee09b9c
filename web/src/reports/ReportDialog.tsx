import { useState } from "react";
import type { Post } from "../api/types";
import { gist } from "../chat/markup";
import { useAsk, useChannels } from "../state/community";
import { TextField } from "../ui/Form";
import { FormDialog } from "../ui/Overlay";
import { MAX_TEXT, told } from "./hooks";

export function ReportDialog({ post, isDirect }: { post: Post; isDirect: boolean }) {
  const ask = useAsk();
  const [reason, setReason] = useState("");
  const isPrivate = useChannels().some((channel) => channel.id === post.channel && channel.private);
  const send = () => ask("report", { post: post.id, reason }).then(told("Reported to the staff."));
  return (
    <FormDialog title="Report this message?" submit="Report" tone="danger" onSubmit={send}>
      <blockquote className="excerpt">{post.deleted ? "Deleted by its author" : gist(post)}</blockquote>
      <p>
        The staff get a copy with its edits and files, proof of who wrote it, and your name. If its author is on the
        staff, only those who rank above them do. Its author is not told.
      </p>
      {(isDirect || isPrivate) && (
        <p className="note waiting">
          Staff who cannot read this {isDirect ? "conversation" : "channel"} will see this one message, and no other.
        </p>
      )}
      <TextField
        label="What is wrong with it?"
        help="Optional."
        rows={3}
        maxLength={MAX_TEXT}
        autoFocus
        value={reason}
        onChange={setReason}
      />
    </FormDialog>
  );
}
