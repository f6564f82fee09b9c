// Starts the app that `moot app` serves. The static site starts with `site/start.ts`.

import { onPush } from "./api/connection";
import { connect } from "./api/socket";
import type { Push } from "./api/types";
import { notify } from "./state/notifications";
import { complain } from "./state/overlays";
import { followMember } from "./state/settings";
import { applyPush, setLink, useStore } from "./state/store";
import { canKeep, holdKeeper, isKept, keptServer, moveToMemory } from "./welcome/keep";
import { isLauncher } from "./welcome/Launcher";
import { leave, leaveLocked } from "./welcome/leave";

/** An app that was started without its passphrase has been locked all along, and its page says so. */
function followLock(push: Push) {
  if (push.event === "account" && push.account.state === "locked" && useStore.getState().account?.state === "ready")
    leaveLocked();
}

export function start() {
  if (isLauncher) return;
  const mustMove = !isKept && canKeep();
  if (!mustMove) {
    onPush(followLock);
    onPush(applyPush);
    onPush(notify);
    followMember();
  }
  const onOpen = (server: string) => {
    if (mustMove) moveToMemory(server).catch(complain);
    else if (isKept) holdKeeper();
  };
  connect({ onLink: setLink, onOpen, onStopped: leave }, keptServer);
}
