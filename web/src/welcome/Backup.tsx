import type { ReactNode } from "react";
import { call } from "../api/connection";
import type { Backup } from "../api/types";
import { toast } from "../state/overlays";
import { Form, Switch, TextField, useDraft } from "../ui/Form";

const FILE = "folkmoot-backup.json";

export function readBackup(text: string): Backup {
  try {
    const { name, key, addresses } = JSON.parse(text);
    return { name: name.trim(), key: key.trim(), addresses: addresses.map(String) };
  } catch {
    throw new Error("That file is not a Folkmoot backup.");
  }
}

function download(backup: Backup) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([JSON.stringify(backup, null, 2)], { type: "application/json" }));
  link.download = FILE;
  link.click();
  URL.revokeObjectURL(link.href);
}

export function BackupForm({ beside, onSaved }: { beside?: ReactNode; onSaved(): void }) {
  const { values, bind } = useDraft({ passphrase: "", again: "", protect: false });
  const save = async () => {
    const { passphrase, again, protect } = values;
    if (passphrase !== again) throw new Error("The two passphrases differ.");
    download(await call("backup", { passphrase }));
    if (protect) await call("protect", { passphrase });
    toast(`Saved ${FILE}. Keep a copy away from this computer.`);
    onSaved();
  };
  const secret = { type: "password", autoComplete: "new-password", isRequired: true } as const;
  return (
    <Form submit="Download backup" beside={beside} onSubmit={save}>
      <TextField
        label="Passphrase"
        help="It encrypts your key inside the file. Several random words work well."
        minLength={8}
        autoFocus
        {...secret}
        {...bind("passphrase")}
      />
      <TextField label="Passphrase again" {...secret} {...bind("again")} />
      <Switch label="Also ask for it when Folkmoot starts" {...bind("protect")} />
    </Form>
  );
}
