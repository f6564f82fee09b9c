// Runs in the browser, for locked.spec.ts.

import { keepWatch } from "../src/site/push/keep.ts";
import { useStore } from "../src/state/store.ts";

export function startLocked() {
  useStore.setState({ account: { state: "locked" } });
  keepWatch();
}
