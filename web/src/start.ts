// Starts the app that `moot app` serves. The static site starts with `site/start.ts`.

import { onPush } from "./api/connection";
import { connect } from "./api/socket";
import { notify } from "./state/notifications";
import { complain } from "./state/overlays";
import { followMember } from "./state/settings";
import { applyPush, setLink } from "./state/store";
import { canKeep, holdKeeper, isKept, keptServer, moveToMemory } from "./welcome/keep";
import { isLauncher } from "./welcome/Launcher";
import { leave } from "./welcome/leave";

export function start() {
  if (isLauncher) return;
  const mustMove = !isKept && canKeep();
  if (!mustMove) {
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
