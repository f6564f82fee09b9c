// In a wave of bans the key changes only now and then. Whoever writes meanwhile should know who can read it.

import { Eye } from "lucide-react";
import { may, report, useAsk, useCommunity } from "../state/community";
import { complain } from "../state/overlays";
import { useSettled } from "../state/time";
import { count } from "../ui/format";
import { nameAndTag, toldApart } from "../ui/Person";

/** A single ban changes the key within this. */
const BLINK_MS = 800;

export function StillReadingNotice() {
  const community = useCommunity();
  const ask = useAsk();
  const { stillReading, stillReadingCount, membership } = community;
  const lasts = useSettled(stillReadingCount > 0, BLINK_MS);
  if (!lasts || stillReadingCount === 0 || membership !== "member") return null;
  const others = stillReadingCount - stillReading.length;
  const names = toldApart(stillReading).map(nameAndTag);
  const who = new Intl.ListFormat("en").format(others > 0 ? [...names, count(others, "other")] : names);
  const lockOut = () => ask("rotate", {}).then(report("The key has changed."), complain);
  return (
    <p className="banner waiting">
      <Eye />
      <span>
        <strong>
          <bdi>{who}</bdi> can still read new messages,
        </strong>{" "}
        though removed, until the key changes.{" "}
        {may(community, "rotate") && (
          <button type="button" className="link" data-once onClick={lockOut}>
            Lock out now
          </button>
        )}
      </span>
    </p>
  );
}
