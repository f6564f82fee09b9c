import { X } from "lucide-react";
import { openDialog } from "../state/overlays";
import { prefer, usePreferences } from "../state/preferences";
import { useStore } from "../state/store";
import { IconButton } from "../ui/Button";
import { DAY } from "../ui/format";
import { BackupDialog } from "../welcome/Backup";
import { LinkDeviceDialog } from "../welcome/Devices";

/** Well within the week after which Safari clears a site that has not been used. */
const PUT_OFF_MS = DAY * 1000;

/** Whether no backup is known to have the key. */
export function useLacksBackup(): boolean {
  const keySaved = usePreferences((preferences) => preferences.keySaved);
  return useStore(
    ({ account }) => account?.state === "ready" && account.npub !== keySaved && account.backedUp.length === 0,
  );
}

/** Whether another device had it when last heard of. One that is lost, or signs out offline or locked, cannot say so. */
export const useIsElsewhere = () => useStore(({ account }) => account?.state === "ready" && account.otherDevices > 0);

/** A browser may clear a site's storage without asking, and nobody can reset a key. */
export function BackupReminder() {
  const [lacksBackup, isElsewhere] = [useLacksBackup(), useIsElsewhere()];
  const putOffAt = usePreferences((preferences) => preferences.backupPutOffAt) ?? 0;
  if (!lacksBackup || isElsewhere || Date.now() - putOffAt < PUT_OFF_MS) return null;
  return (
    <p className="banner backup-reminder">
      <span>
        Your account is only here.{" "}
        <button type="button" className="link" onClick={() => openDialog(<BackupDialog />)}>
          Save a backup
        </button>
        <span className="wide-only">
          {" "}
          or{" "}
          <button type="button" className="link" onClick={() => openDialog(<LinkDeviceDialog />)}>
            link a device
          </button>
        </span>
      </span>
      <IconButton icon={X} label="Remind me tomorrow" onPress={() => prefer({ backupPutOffAt: Date.now() })} />
    </p>
  );
}
