import { KeyRound } from "lucide-react";
import { openDialog } from "../state/overlays";
import { prefer, usePreferences } from "../state/preferences";
import { useStore } from "../state/store";
import { DAY } from "../ui/format";
import { BackupDialog } from "../welcome/Backup";
import { LinkDeviceDialog } from "../welcome/Devices";

/** Well within the week after which Safari clears a site that has not been used. */
const PUT_OFF_MS = DAY * 1000;

/** A browser may clear a site's storage without asking, and nobody can reset a key. */
export function BackupReminder() {
  const keySaved = usePreferences((preferences) => preferences.keySaved);
  const isAtRisk = useStore(
    ({ account }) =>
      account?.state === "ready" && account.npub !== keySaved && account.backedUp.length + account.otherDevices === 0,
  );
  const putOffAt = usePreferences((preferences) => preferences.backupPutOffAt) ?? 0;
  if (!isAtRisk || Date.now() - putOffAt < PUT_OFF_MS) return null;
  return (
    <p className="banner waiting backup-reminder">
      <KeyRound />
      <span>
        <strong>Your account is only in this browser,</strong> which may clear it.{" "}
        <button type="button" className="link" onClick={() => openDialog(<BackupDialog />)}>
          Save a backup
        </button>
        ,{" "}
        <button type="button" className="link" onClick={() => openDialog(<LinkDeviceDialog />)}>
          link a device
        </button>{" "}
        or{" "}
        <button type="button" className="link" onClick={() => prefer({ backupPutOffAt: Date.now() })}>
          remind me tomorrow
        </button>
      </span>
    </p>
  );
}
