// Starts the static site, where the whole client runs in the browser.

import { hasUnstoredWords, onPush } from "../api/connection";
import { connect } from "../api/worker";
import { notify } from "../state/notifications";
import { followMember } from "../state/settings";
import { applyPush, askBeforeLeaving, setLink, useStore } from "../state/store";
import { followEndings } from "./ending";
import type { Breakdown } from "./messages";
import { keepCopy, returnsToCopy } from "./offline";
import { keepWatch } from "./push/keep";

const onBreakdown = (breakdown: Breakdown) => useStore.setState({ breakdown });

export async function start() {
  // A host that sets no headers cannot forbid framing, and the page around a frame could steer the member's clicks.
  if (window.top !== window) return onBreakdown({ cause: "framed" });
  if (!isSecureContext) return onBreakdown({ cause: "insecure" });
  if (await returnsToCopy().catch(console.warn)) return;
  followEndings();
  onPush(applyPush);
  onPush(notify);
  followMember();
  keepWatch();
  keepStorage();
  // Closing the tab may end the client too, so the browser asks first.
  askBeforeLeaving(hasUnstoredWords);
  connect({ onLink: setLink, onBreakdown, onCleared: () => useStore.setState({ isCleared: true }) });
}

/**
 * Once there is a key, asks the browser not to evict it. It may say no, so the app presses for a backup anyway.
 * The site is copied only then too, so that a first visit has the line to itself.
 */
function keepStorage() {
  const hasCopy = Boolean(navigator.serviceWorker?.controller);
  if (hasCopy) keepCopy().catch(console.warn);
  const stop = useStore.subscribe(({ account }) => {
    if (account?.state !== "ready") return;
    stop();
    navigator.storage.persist().catch(console.warn);
    if (!hasCopy) keepCopy().catch(console.warn);
  });
}
