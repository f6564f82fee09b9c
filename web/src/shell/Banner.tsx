// Says plainly whatever stands between the member and the conversation.

import {
  Ban,
  DoorOpen,
  HardDrive,
  KeyRound,
  type LucideIcon,
  RefreshCw,
  ScrollText,
  ShieldAlert,
  Unplug,
  WifiOff,
} from "lucide-react";
import type { ReactNode } from "react";
import { LOST } from "../api/connection";
import type { Community } from "../api/types";
import { AtRiskNotice } from "../chat/AtRisk";
import { GivenUpNotice } from "../chat/GivenUp";
import { CheckpointNotice } from "../manage/Checkpoints";
import { CopyingNotice } from "../manage/Copying";
import { FormatNotice } from "../manage/Format";
import { GoOnNotice } from "../manage/GoOn";
import { RecoveryReminder } from "../manage/Ownership";
import { HeldNotice } from "../manage/QueuedWork";
import { showOwnBan } from "../reports/OwnBan";
import { BackupReminder } from "../site/BackupReminder";
import { isSite } from "../site/mode";
import { UpdateOffer } from "../site/UpdateOffer";
import { useCommunity } from "../state/community";
import { messageOf, openDialog } from "../state/overlays";
import { prefer, usePreferences } from "../state/preferences";
import { useStore } from "../state/store";
import { useSettled } from "../state/time";
import { nameAndTag, Tagged } from "../ui/Person";
import { RefetchDialog } from "./Leave";
import { StillReadingNotice } from "./StillReading";

interface Notice {
  icon: LucideIcon;
  tone: "trouble" | "waiting";
  title: string;
  detail: ReactNode;
}

/** A change of key holds messages for a moment, which is not worth a banner. */
const BLINK_MS = 800;
const KEPT = "What you write is kept, and sent as soon as it can be.";
const MOVED =
  "If the rest of the internet works and this lasts, the community may have moved: open a new invite to it.";
const FREE_SPACE = "Free some space on this device, but do not clear this site’s data: your key is in it.";
const AFTERWARDS = "You can read what was already on this device, but nothing new.";

const trouble = (icon: LucideIcon, title: string, detail: ReactNode): Notice => ({
  icon,
  tone: "trouble",
  title,
  detail,
});
const waiting = (icon: LucideIcon, title: string, detail: string): Notice => ({ icon, tone: "waiting", title, detail });

function standing({ membership, joining, me, diskTrouble }: Community): Notice | undefined {
  if (membership === "banned")
    return trouble(
      Ban,
      "You were banned from this community.",
      <>
        {AFTERWARDS}{" "}
        <button type="button" className="link" onClick={showOwnBan}>
          See why, or appeal
        </button>
      </>,
    );
  if (membership === "kicked")
    return trouble(
      DoorOpen,
      "You were removed from this community.",
      `${AFTERWARDS} A new invite lets you ask to return.`,
    );
  if (membership === "unbanned")
    return waiting(DoorOpen, "Your ban was lifted.", `${AFTERWARDS} An invite lets you join again.`);
  if (joining?.waiting)
    return waiting(DoorOpen, "You have asked to join again.", `${messageOf(joining.reason)} ${AFTERWARDS}`);
  if (joining) return trouble(DoorOpen, "You were not let in.", `${messageOf(joining.reason)} ${AFTERWARDS}`);
  if (membership === "left") return waiting(DoorOpen, "You left this community.", AFTERWARDS);
  if (membership === "leaving")
    return waiting(
      DoorOpen,
      "You are leaving.",
      `It takes effect when ${me.rank > 0 ? "the app of someone senior to you" : "a moderator’s app"} is next online.`,
    );
  if (diskTrouble && isSite)
    return trouble(
      HardDrive,
      "This browser will store no more for Folkmoot.",
      `${messageOf(diskTrouble)} ${FREE_SPACE}`,
    );
  if (diskTrouble) return trouble(HardDrive, "Folkmoot cannot write to this computer’s disk.", messageOf(diskTrouble));
}

function holding({ hold, relays, relaysReached, heldUpBy, logPercent }: Community): Notice | undefined {
  const names = heldUpBy.map(nameAndTag).join(", ");
  const blame = names && ` It is held up by ${names}.`;
  switch (hold?.kind) {
    case "offline":
      return waiting(
        WifiOff,
        "You’re offline.",
        `${relaysReached} of ${relays.length} relays are in reach, too few to send safely. ${KEPT}${relaysReached === 0 ? ` ${MOVED}` : ""}`,
      );
    case "relaysEmptied":
      return waiting(
        WifiOff,
        "Some relays have lost their data.",
        `Your app cannot tell whether its key is the newest until more of the others answer, or the owner has refilled them. ${KEPT}`,
      );
    case "catchingUp":
      return waiting(RefreshCw, "Catching up.", `Your app is checking what it missed.${blame} ${KEPT}`);
    case "unverified":
      return waiting(
        RefreshCw,
        `Checking the community’s whole history: ${logPercent ?? 0}%.`,
        `The summary that your app began from is not enough to send safely. ${KEPT}`,
      );
    case "noKey":
      return waiting(
        KeyRound,
        "You don’t have the newest key yet.",
        `Your app has asked for it, and any moderator’s app that is online will answer. New messages appear then.${blame} ${KEPT}`,
      );
    case "behindLink":
      return waiting(
        KeyRound,
        "The relays are behind your link.",
        `It names a key that they have not shown. If this lasts, open a newer link. ${KEPT}`,
      );
    case "awaitingRotation":
      return waiting(
        KeyRound,
        "Waiting for a new key.",
        `Someone was removed or lost a role, and a moderator’s app has to change the key.${blame} ${KEPT}`,
      );
  }
}

function outdated({ newerVersionUsedBy: [signer], hold }: Community): Notice | undefined {
  if (!signer) return;
  const cause = `${nameAndTag(signer)} has done something that only a newer version understands.`;
  return hold?.kind === "outdated"
    ? trouble(RefreshCw, "Update Folkmoot to go on.", `${cause} ${KEPT}`)
    : waiting(RefreshCw, "Please update Folkmoot.", `${cause} Until you do, you will not see it.`);
}

function behindLink({ behindLink }: Community): Notice | undefined {
  if (behindLink)
    return waiting(
      ShieldAlert,
      "The link that you opened names a key that no relay has shown.",
      "Either the link is false, or the relays are hiding a change of key.",
    );
}

function flooded({ floodedBy, me }: Community): Notice | undefined {
  if (!floodedBy) return;
  const effect = "Messages from staff and recent speakers arrive as usual, and others may be late.";
  const names = floodedBy.map(nameAndTag).join(", ");
  const advice = names
    ? `It is signed by ${names}, and a ban stops it.`
    : "It names nobody. To stop it, remove recent joiners with the raid tools.";
  return trouble(ShieldAlert, "A member is flooding the chat with junk.", me.rank > 0 ? `${effect} ${advice}` : effect);
}

/** An action that was reported as done can lose a race with its signer's demotion at any time afterwards. */
function VoidNotice() {
  const seen = usePreferences((preferences) => preferences.voidSeen) ?? [];
  const untold = useCommunity().voidActions.filter(({ id }) => !seen.includes(id));
  if (!untold[0]) return null;
  const dismiss = () => prefer({ voidSeen: [...seen, ...untold.map(({ id }) => id)] });
  return (
    <p className="banner trouble">
      <ScrollText />
      <span>
        <strong>
          {untold.length > 1 ? `${untold.length} of your actions do` : "An action of yours does"} not count.
        </strong>{" "}
        You <Tagged text={untold[0].summary} />, but that has no effect. Staff can do it again from the audit log.{" "}
        <button type="button" className="link" onClick={dismiss}>
          Dismiss
        </button>
      </span>
    </p>
  );
}

/** A community that is missing from the list must not look as if it had never been there. */
export function UnopenedNotice() {
  const account = useStore((store) => store.account);
  if (account?.state !== "ready") return null;
  return account.unopenedIds.map((id, i) => (
    <p key={id} className="banner trouble">
      <HardDrive />
      <span>
        {account.damagedIds.includes(id) ? (
          <>
            {isSite
              ? `${account.unopened[i]?.split(": ")[0]}. Its files are damaged, so`
              : `${messageOf(account.unopened[i])} Then start “moot app” again. Or`}{" "}
            <button type="button" className="link" onClick={() => openDialog(<RefetchDialog id={id} />)}>
              fetch it again
            </button>
          </>
        ) : (
          `${messageOf(account.unopened[i])} Folkmoot keeps trying to open it.`
        )}
      </span>
    </p>
  ));
}

export function Banner() {
  const community = useCommunity();
  const lost = useStore((store) => !isSite && store.link !== "open");
  const held = useSettled(community.hold !== null, BLINK_MS);
  const notice = lost
    ? trouble(Unplug, LOST, "If “moot app” has stopped, run it again, and open the link that it prints.")
    : (standing(community) ??
      (held ? holding(community) : undefined) ??
      behindLink(community) ??
      flooded(community) ??
      outdated(community) ??
      (community.lockedDown
        ? waiting(ShieldAlert, "Locked down.", "For now only staff can post, and newcomers need approval.")
        : undefined));
  return (
    <div role="status">
      {notice && (
        <p className={`banner ${notice.tone}`}>
          <notice.icon />
          <span>
            <strong>{notice.title}</strong> {notice.detail}
          </span>
        </p>
      )}
      {held && <GoOnNotice />}
      <CopyingNotice />
      <HeldNotice />
      <StillReadingNotice />
      <GivenUpNotice />
      <AtRiskNotice />
      <VoidNotice />
      <UnopenedNotice />
      {!notice && <RecoveryReminder />}
      {!notice && <FormatNotice />}
      {(!notice || community.checkpoint?.refuted) && <CheckpointNotice />}
      <UpdateOffer />
      {isSite && !notice && <BackupReminder />}
    </div>
  );
}
