import { call } from "../api/connection";
import { useAsk, useCommunity } from "../state/community";
import { FormDialog } from "../ui/Overlay";

export function LeaveDialog() {
  const { name } = useCommunity();
  const ask = useAsk();
  return (
    <FormDialog title={`Leave ${name}?`} submit="Leave" tone="danger" onSubmit={() => ask("leave", {})}>
      <p>You will need a new invite to come back. What you have posted stays.</p>
    </FormDialog>
  );
}

export function ForgetDialog() {
  const { id, name, membership } = useCommunity();
  return (
    <FormDialog
      title={`Remove ${name || "this community"}?`}
      submit="Remove"
      tone="danger"
      onSubmit={() => call("forget", { target: id })}
    >
      <p>This deletes its messages and keys from this device. Nobody else is affected.</p>
      {membership === "leaving" && (
        <p className="note trouble">Your leave has not taken effect yet. If it is still queued, you stay a member.</p>
      )}
    </FormDialog>
  );
}
