// The page that the link from `moot app` opens. It gives the token to the app's own origin only once it knows that
// nobody else's service worker or cached page is waiting there. crates/moot/src/app/launch.rs explains how.

import { useEffect, useState } from "react";
import { isSite } from "../site/mode";
import { complain } from "../state/overlays";
import { Button } from "../ui/Button";
import { Toasts } from "../ui/Overlay";
import { Loading } from "../ui/States";
import { Welcome } from "./Welcome";

const APP_HOST = /^\w+\.(folkmoot\.localhost:\d+)$/.exec(location.host)?.[1];
const APP = `http://${APP_HOST}`;
export const isLauncher = !isSite && APP_HOST !== undefined;

/** A page that has taken the probe's place may say nothing. After this long the member is asked, and the probe can still answer. */
const PROBE_PATIENCE_MS = 5000;

/** Browsers obey Clear-Site-Data only on a request with credentials. */
async function clear(what: "cache" | "storage") {
  const { ok } = await fetch(`${APP}/launch/clear/${what}`, { method: "POST", credentials: "include" });
  if (!ok) throw new Error("This link is out of date. Use the one that “moot app” printed last.");
}

async function sha256(text: string): Promise<string> {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
  return Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

async function launch(onSuspect: () => void) {
  const token = /^#token=(\w+)$/.exec(location.hash)?.[1];
  if (!token) return location.replace(APP);
  await clear("cache");
  const proof = await sha256(token);
  const probe = Object.assign(document.createElement("iframe"), { src: `${APP}/launch/probe`, hidden: true });
  let proved = false;
  addEventListener("message", ({ source, data }) => {
    if (source !== probe.contentWindow) return;
    if (data?.proof === proof) {
      proved = true;
      probe.contentWindow?.postMessage({ token }, APP);
    } else if (proved && data?.state === "signedIn") location.replace(APP);
    else onSuspect();
  });
  document.body.append(probe);
  setTimeout(onSuspect, PROBE_PATIENCE_MS);
}

export function Launcher() {
  const [suspect, setSuspect] = useState(false);
  useEffect(() => void launch(() => setSuspect(true)).catch(complain), []);
  return (
    <>
      {suspect ? (
        <Welcome title="Something else may be at Folkmoot’s address">
          <p>
            Another program on this computer seems to have used this address while Folkmoot was not running, and left
            part of itself in your browser. Folkmoot has given it nothing.
          </p>
          <p>
            Removing it also resets the app’s settings in this browser. Your key and your messages are not kept there.
            If you typed a passphrase or a key into a page at this address while Folkmoot was not running, treat it as
            stolen.
          </p>
          <Button tone="primary" action={() => clear("storage").then(() => location.reload())}>
            Remove it and continue
          </Button>
        </Welcome>
      ) : (
        <Loading>Opening Folkmoot…</Loading>
      )}
      <Toasts />
    </>
  );
}
