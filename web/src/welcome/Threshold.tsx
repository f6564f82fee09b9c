// What someone sees of a community that they are not in yet.

import { Check, X } from "lucide-react";
import type { Community } from "../api/types";
import { TakeOverButton } from "../manage/Ownership";
import { showOwnBan } from "../reports/OwnBan";
import { ForgetDialog } from "../shell/Leave";
import { Topbar } from "../shell/Topbar";
import { useCommunity } from "../state/community";
import { messageOf, openDialog } from "../state/overlays";
import { useStore } from "../state/store";
import { useSettled } from "../state/time";
import { Button } from "../ui/Button";
import { Dialog } from "../ui/Overlay";
import { Seal } from "../ui/Person";
import { Spinner } from "../ui/Ring";
import { JoinForm } from "./AddCommunity";

interface Step {
  title: string;
  detail?: string;
  done: boolean;
  failed?: boolean;
}

/** Most relays answer within a second, and a slow line takes a few. */
const DEAD_AFTER_MS = 10_000;

function steps(community: Community, isDead: boolean, isAskedElsewhere: boolean, isUnchecked: boolean): Step[] {
  const { relays, relaysReached, hold, caughtUp, joining, membership } = community;
  const admitted = membership === "member";
  const reached = hold?.kind !== "offline" && (relaysReached > 0 || caughtUp);
  const answer = (): Omit<Step, "done"> => {
    if (membership === "banned") return { title: "You are banned from this community", failed: true };
    if (isAskedElsewhere && !joining)
      return {
        title: "Waiting for a moderator",
        detail: "You asked to join on another device. This one is let in together with it.",
      };
    if (membership === "outside")
      return { title: "You are not a member", detail: "An address is not enough. You need an invite.", failed: true };
    if (joining?.waiting === false)
      return { title: "You were not let in", detail: messageOf(joining.reason), failed: true };
    if (hold?.kind === "relaysEmptied")
      return {
        title: "Waiting for the owner",
        detail:
          "The relays have lost their data, and nobody is let in until the owner’s app has refilled them. Your request stands if you close Folkmoot.",
      };
    if (joining?.needsApproval)
      return {
        title: "Waiting for a moderator to approve",
        detail: "A person has to say yes, so this can take a while. Your request stands if you close Folkmoot.",
      };
    return {
      title: "Waiting for a moderator",
      detail:
        "Any moderator’s app lets you in by itself, as soon as one is online. Your request stands if you close Folkmoot.",
    };
  };
  return [
    {
      title: isDead ? "None of the relays answers" : "Reaching the relays",
      detail: isDead
        ? "If you are online, the community has probably moved since your invite or backup was made. Ask a member for a new invite: if you are in already, it takes you straight back. Meanwhile Folkmoot keeps trying."
        : `${relaysReached} of ${relays.length} have answered. Folkmoot keeps trying.`,
      failed: isDead,
      done: reached,
    },
    {
      title: "Checking the community’s records",
      detail: `Your app verifies every role and ban for itself.${community.logPercent === null ? "" : ` It has read ${community.logPercent}%.`}`,
      done: reached && membership !== "unknown" && !(membership === "outside" && isUnchecked),
    },
    { ...answer(), done: admitted },
    { title: "Receiving the key", done: false },
  ];
}

export function Threshold() {
  const community = useCommunity();
  const isSilent = community.relaysReached === 0;
  const isAskedElsewhere = useStore(
    ({ account }) => account?.state === "ready" && account.askedElsewhere.includes(community.id),
  );
  const isUnchecked = useStore(({ account }) => account?.state === "ready" && account.unchecked.includes(community.id));
  const all = steps(community, useSettled(isSilent, DEAD_AFTER_MS, false) && isSilent, isAskedElsewhere, isUnchecked);
  const current = all.findIndex((step) => !step.done);
  const failed = all[current]?.failed;
  const anotherInvite = (
    <Dialog title="Join with another invite">
      <JoinForm />
    </Dialog>
  );
  return (
    <main className="place">
      <Topbar title={community.name || "Community"} />
      <div className="threshold">
        <Seal id={community.id} name={community.name} />
        <h2>{failed ? "The door stayed shut" : `Joining ${community.name || "your community"}`}</h2>
        <ol className="steps" aria-live="polite">
          {all.map((step, i) => (
            <li key={step.title} data-state={i < current ? "done" : i > current ? "later" : failed ? "failed" : "now"}>
              <span className="step-mark">
                {i < current ? <Check /> : i === current && (failed ? <X /> : <Spinner />)}
              </span>
              <strong>{step.title}</strong>
              {i === current && <span className="help">{step.detail}</span>}
            </li>
          ))}
        </ol>
        <div className="row">
          {community.membership === "banned" && <Button onPress={showOwnBan}>See why, or appeal</Button>}
          {failed && community.membership !== "banned" && (
            <Button onPress={() => openDialog(anotherInvite)}>Try another invite</Button>
          )}
          {community.joining === null && community.membership !== "member" && <TakeOverButton />}
          <Button tone="quiet" onPress={() => openDialog(<ForgetDialog />)}>
            Remove from this device
          </Button>
        </div>
      </div>
    </main>
  );
}
