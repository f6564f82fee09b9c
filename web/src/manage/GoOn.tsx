// The owner's word that the community goes on from this device, after most relays have lost data.

import { WifiOff } from "lucide-react";
import { useAsk, useCommunity } from "../state/community";
import { openDialog, toast } from "../state/overlays";
import { FormDialog } from "../ui/Overlay";

export function GoOnNotice() {
  if (useCommunity().hold?.kind !== "unconfirmed") return null;
  return (
    <p className="banner trouble">
      <WifiOff />
      <span>
        <strong>Most relays have lost data.</strong> Nobody can post until you say what the community goes on from.{" "}
        <button type="button" className="link" onClick={() => openDialog(<GoOnDialog />)}>
          Go on from this device
        </button>
      </span>
    </p>
  );
}

function GoOnDialog() {
  const ask = useAsk();
  const goOn = () => ask("goOn", {}).then(() => toast("The relays are being refilled. Keep the app open."));
  return (
    <FormDialog title="Go on from this device?" submit="Go on" tone="danger" onSubmit={goOn}>
      <p>
        The relays may have lost a ban from while this device was away. If another device of yours or of your staff has
        been online since, open Folkmoot there first, and check that the audit log here has its newest entries.
      </p>
      <p className="note waiting">An account whose ban is missing here can read new posts until you ban it again.</p>
    </FormDialog>
  );
}
