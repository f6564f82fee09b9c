// Admissions and new keys are the work of staff's own apps, so a community needs one of those open.

import { isSite } from "../site/mode";
import { may, useCommunity } from "../state/community";
import { useSettled } from "../state/time";
import { Dialog } from "../ui/Overlay";

/** Long enough for the others to answer when this app comes online. */
const ROLL_CALL_MS = 10_000;
const HERE = isSite ? "this tab" : "“moot app”";

export function useIsOnlySteward(): boolean {
  const community = useCommunity();
  const isAlone = may(community, "rotate") && community.hold === null && !community.stewardElsewhere;
  return useSettled(isAlone, isAlone ? ROLL_CALL_MS : 0, false) && isAlone;
}

export function StewardsDialog() {
  return (
    <Dialog title="Keep a steward running">
      <p>
        A steward lets people in, and changes the key after someone is removed. Each open app of the staff is one. Just
        now {HERE} is the only one, so when you close it, newcomers wait, and so does a change of key.
      </p>
      <p>To keep one running on a computer that you trust and that stays on:</p>
      <ol className="recipe">
        <li>
          Run <code>moot init --name Steward</code> there, and <code>moot join</code> with an invite.
        </li>
        <li>Give that account the Admin role, or Moderator if members pick no roles.</li>
        <li>
          Leave <code>moot steward</code> running.
        </li>
      </ol>
    </Dialog>
  );
}
