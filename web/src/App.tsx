import { useEffect, useLayoutEffect } from "react";
import { call } from "./api/connection";
import { UnopenedNotice } from "./shell/Banner";
import { SettingsDialog } from "./shell/Settings";
import { Shell } from "./shell/Shell";
import { BrokenDown } from "./site/BrokenDown";
import { ClearedScreen } from "./site/ClearedScreen";
import { openDialog } from "./state/overlays";
import { usePreferences } from "./state/preferences";
import { useRoute } from "./state/route";
import { useStore } from "./state/store";
import { useLongHidden, useZone } from "./state/time";
import { dropRepeatedClicks } from "./ui/aim";
import { Boundary } from "./ui/Boundary";
import { Button } from "./ui/Button";
import { DialogHost, Toasts } from "./ui/Overlay";
import { Loading } from "./ui/States";
import { AddCommunity } from "./welcome/AddCommunity";
import { BackupStep, FirstRun, Unlock } from "./welcome/FirstRun";
import { Invited } from "./welcome/Invited";
import { Welcome } from "./welcome/Welcome";

export function App() {
  const theme = usePreferences((preferences) => preferences.theme);
  useLayoutEffect(() => {
    document.documentElement.dataset.theme = theme;
  }, [theme]);
  useEffect(dropRepeatedClicks, []);
  useZone();
  useHiding();
  return (
    <Boundary fallback={crashed}>
      <Screen />
      <Toasts />
    </Boundary>
  );
}

/** Spares the line the unread marks that nobody would see. A new connection counts as in sight. */
function useHiding() {
  const hidden = useLongHidden();
  const linked = useStore((store) => store.link === "open");
  useEffect(() => {
    if (!hidden || !linked) return;
    call("hide", { on: true }).catch(console.warn);
    return () => {
      if (useStore.getState().link === "open") call("hide", { on: false }).catch(console.warn);
    };
  }, [hidden, linked]);
}

function Screen() {
  const link = useStore((store) => store.link);
  const account = useStore((store) => store.account);
  const backupSeen = usePreferences((preferences) => preferences.backupSeen);
  const breakdown = useStore((store) => store.breakdown);
  const invite = useRoute((route) => route.invite);
  const isCleared = useStore((store) => store.isCleared);
  const isEnding = useStore((store) => store.isEnding);
  if (isEnding && !breakdown) return <Loading>Closing Folkmoot…</Loading>;
  if (breakdown) return <BrokenDown breakdown={breakdown} />;
  if (isCleared)
    return account?.state === "ready" ? <ClearedScreen /> : <BrokenDown breakdown={{ cause: "cleared" }} />;
  if (link === "unauthorised" || (!account && link === "lost")) {
    return (
      <Welcome title="Open Folkmoot from your terminal">
        <p>
          This page needs the private link that <code>moot app</code> prints when it starts. Each tab needs it, and it
          changes each time, so that no other site or user of this computer can get in.
        </p>
      </Welcome>
    );
  }
  if (invite && account?.state !== "locked") return <Invited key={invite} link={invite} />;
  if (!account) return <Loading>Opening Folkmoot…</Loading>;
  if (account.state === "absent") return <FirstRun />;
  if (account.state === "locked") return <Unlock />;
  if (account.communities.length > 0) return <Shell communities={account.communities} />;
  if (backupSeen !== account.npub && account.unopened.length === 0) return <BackupStep npub={account.npub} />;
  return (
    <Welcome step={3} title="Find your people">
      <UnopenedNotice />
      <AddCommunity />
      <div className="elsewhere">
        <p className="help">
          You are <bdi>{account.name}</bdi> here.
        </p>
        <Button onPress={() => openDialog(<SettingsDialog />)}>Your settings</Button>
      </div>
      <DialogHost />
    </Welcome>
  );
}

function crashed(error: string) {
  return (
    <Welcome title="This page hit a bug">
      <p>Your key and your messages are safe: they are not kept in the page.</p>
      <p className="note trouble">{error}</p>
      <Button tone="primary" onPress={() => location.reload()}>
        Reload
      </Button>
    </Welcome>
  );
}
