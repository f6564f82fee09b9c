import { useState } from "react";
import { call } from "../api/connection";
import { dropDrafts } from "../chat/drafts";
import { ensureNoneWaits } from "../chat/uploads";
import { useAsk, useCommunity, useSeat } from "../state/community";
import { FormDialog } from "../ui/Overlay";

export function LeaveDialog() {
  const { id, name } = useCommunity();
  const ask = useAsk();
  const leave = async () => {
    ensureNoneWaits(id);
    await ask("leave", {});
  };
  return (
    <FormDialog title={`Leave ${name}?`} submit="Leave" tone="danger" onSubmit={leave}>
      <p>
        You will need a new invite to come back. What you have posted stays. What is said while you are away may stay
        closed to you.
      </p>
    </FormDialog>
  );
}

export function ForgetDialog() {
  const { id, name, membership, joining } = useCommunity();
  // Taking a request back passes through "leaving", which must not change what the dialog says.
  const [was] = useState({ asking: joining?.waiting, leaving: membership === "leaving" });
  const [force, setForce] = useState(false);
  const { layout, conversations } = useSeat((seat) => seat);
  const places = [...layout.channels.map(({ id }) => id), ...conversations.all.map(({ channel }) => channel)];
  const forget = () =>
    call("forget", { target: id, force }).then(
      () => dropDrafts(places),
      (error) => {
        setForce(true);
        throw error;
      },
    );
  return (
    <FormDialog
      title={`Remove ${name || "this community"}?`}
      submit={force ? "Remove anyway" : "Remove"}
      tone="danger"
      onSubmit={forget}
    >
      <p>This deletes its messages and keys from this device. Nobody else is affected.</p>
      {was.asking && <p>Your request to join is taken back first.</p>}
      {was.leaving && (
        <p className="note trouble">Your leave has not taken effect yet. If it is still queued, you stay a member.</p>
      )}
    </FormDialog>
  );
}

export function RefetchDialog({ id }: { id: string }) {
  const refetch = () => call("forget", { target: id, force: true });
  return (
    <FormDialog title="Fetch this community again?" submit="Fetch again" onSubmit={refetch}>
      <p>
        Its damaged files are put aside, and all that the relays hold comes back. If it does not, paste any invite to
        it. What was still queued may not be sent.
      </p>
    </FormDialog>
  );
}
