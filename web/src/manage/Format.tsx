// The owner's switch to the present format, and her word that a stretch of history is lost for good.

import { RefreshCw } from "lucide-react";
import type { Gap } from "../api/types";
import { report, useAsk, useCommunity } from "../state/community";
import { openDialog } from "../state/overlays";
import { useNow } from "../state/time";
import { MINUTE, moment } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { OWNER_RANK } from "./permissions";

export function FormatNotice() {
  const { oldFormat, me } = useCommunity();
  if (!oldFormat || me.rank !== OWNER_RANK) return null;
  return (
    <p className="banner waiting">
      <RefreshCw />
      <span>
        <strong>This community uses an earlier format,</strong> in which some lost messages go unnoticed.{" "}
        <button type="button" className="link" onClick={() => openDialog(<SwitchDialog />)}>
          Switch to the new one
        </button>
      </span>
    </p>
  );
}

function SwitchDialog() {
  const ask = useAsk();
  const change = () => ask("switchFormat", {}).then(report("The community uses the new format."));
  return (
    <FormDialog title="Switch to the new format?" submit="Switch" tone="danger" onSubmit={change}>
      <p>Do it once members have updated Folkmoot. Those who have not cannot send anything until they do.</p>
      <p className="note waiting">It cannot be undone.</p>
    </FormDialog>
  );
}

export function AcceptLossDialog({ gaps }: { gaps: Gap[] }) {
  const ask = useAsk();
  const now = useNow(MINUTE * 1000);
  const from = Math.min(...gaps.map(({ from }) => from));
  const until = Math.max(...gaps.map(({ until }) => until ?? now));
  const accept = () => ask("acceptLoss", { from, until }).then(report("The loss is accepted."));
  return (
    <FormDialog title="Accept this loss?" submit="Accept" tone="danger" onSubmit={accept}>
      <p>
        Members will no longer be told that messages may be missing {from > 0 && `from ${moment(from)} `}up to{" "}
        {moment(until)}, in any channel. Do it only if no relay, backup or member can still bring them back.
      </p>
    </FormDialog>
  );
}
