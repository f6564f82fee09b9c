import { RefreshCw } from "lucide-react";
import { useCommunity } from "../state/community";
import { messageOf } from "../state/overlays";

/** It changes every second, so it is not read aloud unasked. */
export function CopyingNotice() {
  const { copying } = useCommunity();
  if (!copying) return null;
  return (
    <p className="banner waiting" aria-live="off">
      <RefreshCw />
      <span>
        <strong>{messageOf(copying.text)}</strong> If you close the app, it goes on when you next open it.{" "}
        <progress aria-label="History copied" value={copying.done} max={copying.total} />
      </span>
    </p>
  );
}
