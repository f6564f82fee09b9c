import { type ReactNode, useState } from "react";
import { call } from "../api/connection";
import type { Backup, BackupSaved } from "../api/types";
import { BackupDownload, download } from "../site/BackupDownload";
import { isSite } from "../site/mode";
import { closeDialog, complain, messageOf, toast } from "../state/overlays";
import { prefer } from "../state/preferences";
import { askBeforeLeaving, useStore } from "../state/store";
import { Button, CopyButton } from "../ui/Button";
import { Form, Switch, TextField, useDraft } from "../ui/Form";
import { Dialog } from "../ui/Overlay";

export function readBackup(text: string): Backup {
  try {
    const { name, key, communities }: Backup = JSON.parse(text);
    return {
      name: name.trim(),
      key: key.trim(),
      communities: communities.map(({ name, address }) => ({ name: name.trim(), address: address.trim() })),
    };
  } catch {
    throw new Error("That file is not a Folkmoot backup.");
  }
}

/** Says what a backup holds, given the names of its communities. */
export function contents(communities: string[]): string {
  if (communities.length === 0) return "This backup holds your key, but no communities.";
  const names = new Intl.ListFormat("en").format(communities.map((name) => name || "one whose name is not known"));
  const number = communities.length === 1 ? "1 community" : `${communities.length} communities`;
  return `This backup holds your key and ${number}: ${names}.`;
}

export function BackupDialog() {
  return (
    <Dialog title="Save a backup">
      <p>
        Nobody can reset your account. A backup brings it back, with your communities, if this device is lost
        {isSite && " or the browser clears its storage"}.
      </p>
      <BackupForm onDone={closeDialog} />
    </Dialog>
  );
}

/** The fields for a new passphrase, after the present one if there is one. `checked` throws if they disagree. */
export function usePassphrases(help: string) {
  const isProtected = useStore(({ account }) => account?.state === "ready" && account.protected);
  const { values, bind } = useDraft({ current: "", passphrase: "", again: "" });
  const checked = () => {
    const { current, passphrase, again } = values;
    if (passphrase !== again) throw new Error("The two passphrases differ.");
    return { passphrase, current };
  };
  const secret = { type: "password", autoComplete: "new-password", isRequired: true } as const;
  const fields = (
    <>
      {isProtected && <CurrentPassphrase {...bind("current")} />}
      <TextField
        label="Passphrase"
        help={help}
        minLength={8}
        autoFocus={!isProtected}
        {...secret}
        {...bind("passphrase")}
      />
      <TextField label="Passphrase again" {...secret} {...bind("again")} />
    </>
  );
  return { fields, checked, isProtected };
}

export function BackupForm({ beside, onDone }: { beside?: ReactNode; onDone(): void }) {
  const { fields, checked, isProtected } = usePassphrases(
    "It encrypts your key inside the file. Several random words work well.",
  );
  const [protect, setProtect] = useState(false);
  const [saved, setSaved] = useState<BackupSaved>();
  if (saved) return <Saved saved={saved} onDone={onDone} />;

  const handOver = async (isOpen: () => boolean) => {
    const passphrases = checked();
    const saved = await call("backup", { ...passphrases, uncounted: isSite });
    // The backup is made, and must be handed over whatever becomes of this.
    if (protect && isOpen())
      await call("protect", passphrases).then(
        () => isOpen() || toast("Folkmoot will ask for the backup’s passphrase when it starts."),
        (error) => complain(`No passphrase was set. ${messageOf(error)}`),
      );
    if (isSite) {
      download(saved.file);
      // Without that, the app only goes on asking for a backup.
      await call("countBackup", { file: saved.file }).catch(console.warn);
    }
    const { account } = useStore.getState();
    if (account?.state === "ready") prefer({ keySaved: account.npub });
    if (isOpen()) setSaved(saved);
    else toast(`Your backup is ${isSite ? "among your downloads" : `at ${saved.file}`}.`);
  };
  // The page must stay to hand it over.
  const save = (isOpen: () => boolean) => {
    const letGo = askBeforeLeaving();
    return handOver(isOpen).finally(letGo);
  };
  return (
    <Form submit="Save backup" beside={beside} onSubmit={save}>
      {fields}
      {!isProtected && <Switch label="Also ask for it when Folkmoot starts" value={protect} onChange={setProtect} />}
    </Form>
  );
}

export function CurrentPassphrase(props: { value: string; onChange(value: string): void }) {
  return (
    <TextField
      label="The passphrase that unlocks Folkmoot"
      type="password"
      autoComplete="current-password"
      isRequired
      autoFocus
      {...props}
    />
  );
}

function Saved({ saved: { file, communities }, onDone }: { saved: BackupSaved; onDone(): void }) {
  return (
    <div className="form">
      <p role="status">
        {contents(communities)} Your messages come back from the relays, and so do communities that you join later, once
        one of their relays is known.
      </p>
      <p>
        Keep a copy away from this device. The file is{" "}
        {isSite ? "among your downloads." : <code className="path">{file}</code>}
      </p>
      <div className="form-actions">
        {isSite ? <BackupDownload address={file} /> : <CopyButton text={file}>Copy the path</CopyButton>}
        <Button tone="primary" autoFocus onPress={onDone}>
          Done
        </Button>
      </div>
    </div>
  );
}
