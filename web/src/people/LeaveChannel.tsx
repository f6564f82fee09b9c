import { DoorOpen } from "lucide-react";
import type { Channel } from "../api/types";
import { ensureNoneWaits } from "../chat/uploads";
import { useMemberRoles } from "../roles/hooks";
import { useAsk, useCommunity } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { FormDialog } from "../ui/Overlay";

/** For a private channel that the member is in. */
export function LeaveChannel({ channel }: { channel: Channel }) {
  const { id, picks, membership } = useCommunity();
  const role = useMemberRoles().find(({ id }) => id === channel.role);
  const ask = useAsk();
  if (membership !== "member") return null;
  if (picks.some((pick) => !pick.on && pick.role === (channel.role ?? channel.id)))
    return (
      <p className="help" role="status">
        You are leaving. It takes effect when staff who manage this channel are next online.
      </p>
    );
  const leave = async () => {
    ensureNoneWaits(id, channel.id);
    await (role ? ask("pickRole", { role: role.id, on: false }) : ask("leaveChannel", { channel: channel.id }));
  };
  const dialog = (
    <FormDialog title={`Leave #${channel.name}?`} submit="Leave" tone="danger" onSubmit={leave}>
      {role && <p>This gives up the role {role.name}, and so all of its channels.</p>}
      <p>What you have posted stays. {role?.open ? "You can pick the role again." : "Only staff can add you again."}</p>
    </FormDialog>
  );
  return (
    <Button icon={DoorOpen} onPress={() => openDialog(dialog)}>
      Leave channel
    </Button>
  );
}
