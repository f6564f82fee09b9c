import { useState } from "react";
import { FileTrigger } from "react-aria-components";
import { call } from "../api/connection";
import type { Backup } from "../api/types";
import { isSite } from "../site/mode";
import { SignOutDialog } from "../site/SignOut";
import { complain, openDialog } from "../state/overlays";
import { prefer } from "../state/preferences";
import { useRoute } from "../state/route";
import { useStore } from "../state/store";
import { Button } from "../ui/Button";
import { Form, Segments, TextField, useDraft } from "../ui/Form";
import { DialogHost } from "../ui/Overlay";
import { BackupForm, contents, readBackup } from "./Backup";
import { NewDeviceForm } from "./Devices";
import { Welcome } from "./Welcome";

const WAYS = [
  ["new", "I’m new"],
  ["link", "I have a device"],
  ["import", "I have a key"],
] as const;

export const NO_SIGN_UP =
  "There is no sign-up. Your account stays on this device, and you can lock it with a passphrase later.";

const OTHERS = "Any others come back from the relays, once you name one of those or paste an invite.";

export function FirstRun() {
  const [way, setWay] = useState<(typeof WAYS)[number][0]>("new");
  const [backup, setBackup] = useState<Backup>();
  const { values, bind, forget } = useDraft({ name: backup?.name ?? "", key: backup?.key ?? "", passphrase: "" });
  // A browser that evicts the site leaves no other sign of it.
  const wasInside = useRoute((route) => route.community !== undefined);
  const importing = way === "import";
  const encrypted = importing && values.key.trim().startsWith("ncryptsec");
  // The key may have been typed over since the file was chosen.
  const restoring = importing && backup?.key === values.key.trim() ? backup.communities : undefined;

  const choose = (backup: Backup) => {
    setBackup(backup);
    forget("key");
    if (values.name.trim() === "") forget("name");
  };
  const start = async () => {
    const key = importing ? values.key.trim() : null;
    const addresses = restoring?.map(({ address }) => address);
    await call("start", { name: values.name.trim(), key, passphrase: encrypted ? values.passphrase : null, addresses });
    const { account } = useStore.getState();
    if (restoring && account?.state === "ready") prefer({ backupSeen: account.npub, keySaved: account.npub });
  };

  return (
    <Welcome step={1} title={way === "link" ? "Bring your account here" : "What should people call you?"}>
      <p>{NO_SIGN_UP}</p>
      {isSite && wasInside && (
        <p className="note waiting">
          This address is inside a community, but this browser holds no key. If you used Folkmoot here before, the
          browser has cleared its storage. Choose “I have a key”: your backup brings everything back from the relays.
          Without one, you need a new invite.
        </p>
      )}
      <Segments label="How to start" options={WAYS} value={way} onChange={setWay} />
      {way === "link" ? (
        <NewDeviceForm />
      ) : (
        <Form submit="Continue" onSubmit={start}>
          <TextField
            label="Your name"
            help="You can change it whenever you like."
            isRequired
            autoFocus
            {...bind("name")}
          />
          {importing && (
            <TextField
              label="Secret key"
              type="password"
              placeholder="nsec1… or ncryptsec1…"
              help={`${restoring ? contents(restoring.map(({ name }) => name)) : "Any Nostr key will do, but it names no communities."} ${OTHERS}`}
              code
              isRequired
              {...bind("key")}
            />
          )}
          {importing && <BackupChooser onChoose={choose}>Use a backup file…</BackupChooser>}
          {encrypted && (
            <TextField
              label="The key’s passphrase"
              help="Folkmoot will ask for it at each start, until you remove it in your settings."
              type="password"
              isRequired
              {...bind("passphrase")}
            />
          )}
        </Form>
      )}
    </Welcome>
  );
}

function BackupChooser({ onChoose, children }: { onChoose(backup: Backup): void; children: string }) {
  const choose = (files: FileList | null) => files?.[0]?.text().then(readBackup).then(onChoose).catch(complain);
  return (
    <FileTrigger onSelect={choose} acceptedFileTypes={[".json"]}>
      <Button>{children}</Button>
    </FileTrigger>
  );
}

export function BackupStep({ npub }: { npub: string }) {
  const next = () => prefer({ backupSeen: npub });
  const skip = (
    <Button tone="quiet" onPress={next}>
      Later
    </Button>
  );
  return (
    <Welcome step={2} title="Save a backup">
      <p>
        Nobody can reset your key for you. If this device is lost, a backup is the only way to get it back. This one
        will hold only your key, since you are in no community. Folkmoot will ask for a new one when you are.
      </p>
      <BackupForm beside={skip} onDone={next} />
    </Welcome>
  );
}

export function Unlock() {
  const [passphrase, setPassphrase] = useState("");
  const [backup, setBackup] = useState<Backup>();
  const forgotten = <BackupChooser onChoose={setBackup}>Forgotten? Use a backup…</BackupChooser>;
  const unlock = () =>
    call("unlock", { passphrase, key: backup?.key }).catch((error) =>
      // She may have remembered her own meanwhile.
      backup ? call("unlock", { passphrase }).catch(() => Promise.reject(error)) : Promise.reject(error),
    );
  if (!isSite) {
    return (
      <Welcome title="Unlock Folkmoot in your terminal">
        <p>
          Stop <code>moot app</code> and run it in a terminal, which asks for your passphrase. Never unlock it in a
          page: another user of this computer could be showing you a false one.
        </p>
      </Welcome>
    );
  }
  return (
    <Welcome title="Welcome back">
      <Form submit="Unlock" beside={forgotten} onSubmit={unlock}>
        <TextField
          label={backup ? "The backup’s passphrase" : "Passphrase"}
          help={backup && "Folkmoot will ask for this one from now on."}
          type="password"
          autoComplete="current-password"
          isRequired
          autoFocus
          value={passphrase}
          onChange={setPassphrase}
        />
      </Form>
      <div className="elsewhere">
        <p className="help">Not your account, or no way back in?</p>
        <Button onPress={() => openDialog(<SignOutDialog />)}>Sign out</Button>
      </div>
      <DialogHost />
    </Welcome>
  );
}
