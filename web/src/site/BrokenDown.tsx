import { messageOf } from "../state/overlays";
import { Button } from "../ui/Button";
import { Welcome } from "../welcome/Welcome";
import type { Breakdown } from "./messages";
import { UpdateOffer } from "./UpdateOffer";

const WORDS: Record<Breakdown["cause"], { title: string; advice: string }> = {
  framed: {
    title: "Open Folkmoot in its own tab",
    advice: "It does not run inside another site’s page, which could trick you into pressing things.",
  },
  insecure: {
    title: "This address is not secure",
    advice: "Folkmoot runs only at an address that starts with https://. Tell whoever gave you this one.",
  },
  download: {
    title: "Folkmoot did not load",
    advice: "Check your connection, and that your browser is up to date and allows WebAssembly.",
  },
  storage: {
    title: "Folkmoot cannot use this browser’s storage",
    advice:
      "It keeps your key and your messages there. Leave private browsing, allow this site to store data, " +
      "and check that the device has free space.",
  },
  cleared: {
    title: "This browser has deleted Folkmoot’s data",
    advice: "Close its other tabs, and then reload this one. A backup brings your account back.",
  },
  otherVersion: {
    title: "Another version of Folkmoot is open",
    advice: "Close its other tabs, and then reload this one.",
  },
  signOut: {
    title: "You are not signed out",
    advice: "This browser would not delete Folkmoot’s files. Close its other tabs, reload this one and try again.",
  },
  crash: {
    title: "Folkmoot keeps hitting a bug",
    advice: "Your key and your messages are still stored in this browser. Do not clear this site’s data.",
  },
};

export function BrokenDown({ breakdown: { cause, detail } }: { breakdown: Breakdown }) {
  return (
    <Welcome title={WORDS[cause].title}>
      <p>{WORDS[cause].advice}</p>
      {detail && <p className="note trouble">{messageOf(detail)}</p>}
      <UpdateOffer />
      <Button tone="primary" onPress={() => location.reload()}>
        Reload
      </Button>
    </Welcome>
  );
}
