import { Download, Lock, LogOut, MonitorSmartphone } from "lucide-react";
import { Fragment, useState } from "react";
import { call } from "../api/connection";
import { lockSite } from "../site/ending";
import { isSite } from "../site/mode";
import { SignOutDialog } from "../site/SignOut";
import { notificationPermission } from "../state/notifications";
import { complain, openDialog, toast } from "../state/overlays";
import { prefer, usePreferences } from "../state/preferences";
import { chooseTheme } from "../state/settings";
import { useStore } from "../state/store";
import { Button, CopyButton } from "../ui/Button";
import { Form, Segments, Switch, TextField, useDraft } from "../ui/Form";
import { count } from "../ui/format";
import { Dialog, FormDialog } from "../ui/Overlay";
import { BackupDialog, CurrentPassphrase, usePassphrases } from "../welcome/Backup";
import { LinkDeviceDialog } from "../welcome/Devices";
import { WhileClosed } from "./WhileClosed";

const THEMES = [
  ["system", "Match my system"],
  ["light", "Light"],
  ["dark", "Dark"],
] as const;

const SHORTCUTS = [
  ["Ctrl K", "Go to a channel or page"],
  ["Alt ↑ ↓", "Previous or next channel; with Shift, unread ones only"],
  ["↑", "In an empty message box, edit your last message"],
  ["Shift Tab", "From the message box to the messages; then ↑ ↓ to move and Tab for actions"],
  ["Esc", "Cancel a reply, or go to the newest message and mark the rest as read"],
];

const lockApp = () => (isSite ? lockSite() : call("lock", {}));

/** Puts back the passphrase, or the lack of one, that a cancelled change has replaced. */
async function restorePassphrase({ passphrase, current }: { passphrase?: string; current: string }) {
  await call("protect", { passphrase: current || null, current: passphrase });
  toast(current ? "Cancelled. Your passphrase is as it was." : "Cancelled. No passphrase is set.");
}

/** With `locks`, it then locks the app. */
function ProtectDialog({ locks }: { locks?: boolean }) {
  const { fields, checked } = usePassphrases(
    "Folkmoot will ask for it when it starts. Several random words work well.",
  );
  const protect = async (isOpen: () => boolean) => {
    await call("protect", checked());
    if (isOpen() && locks) await lockApp();
    else if (isOpen()) toast("Your passphrase is set.");
  };
  return (
    <FormDialog
      title="Set a passphrase"
      submit={locks ? "Set it and lock" : "Set passphrase"}
      onSubmit={protect}
      undo={() => restorePassphrase(checked())}
    >
      <p>
        It encrypts your account and your messages on this device. Without one, whoever can read the device’s files can
        take both. If you forget it, only a backup lets you back in.
      </p>
      {fields}
    </FormDialog>
  );
}

function UnprotectDialog() {
  const [current, setCurrent] = useState("");
  return (
    <FormDialog
      title="Stop asking for a passphrase"
      submit="Stop asking"
      onSubmit={() => call("protect", { current })}
      undo={() => restorePassphrase({ current })}
    >
      <p>Anyone who can read your files on this computer will then be able to read your key.</p>
      <CurrentPassphrase value={current} onChange={setCurrent} />
    </FormDialog>
  );
}

export function SettingsDialog() {
  const account = useStore((store) => (store.account?.state === "ready" ? store.account : undefined));
  const theme = usePreferences((preferences) => preferences.theme);
  const { values, bind, changed, reset } = useDraft({ name: account?.name ?? "" });
  const rename = async () => {
    await call("rename", { name: values.name.trim() });
    reset();
    toast("Your next messages will carry the new name.");
  };
  return (
    <Dialog title="Your settings">
      <div className="inline-form">
        <Form submit="Rename" tone="plain" disabled={!changed} onSubmit={rename}>
          <TextField label="Your name" isRequired {...bind("name")} />
        </Form>
      </div>
      <Segments label="Theme" options={THEMES} value={theme} onChange={chooseTheme} />
      <Notifications />
      <Switch
        label="Connect each community separately"
        help="On this device. It uses more battery. Otherwise a relay that carries two of your communities sees that one person is in both, even behind a VPN."
        value={account?.keepsApart ?? false}
        onChange={(on) => call("keepApart", { on }).catch(complain)}
      />
      <h3 className="eyebrow">Your account</h3>
      <div className="row">
        <Button icon={Download} onPress={() => openDialog(<BackupDialog />)}>
          Save a backup
        </Button>
        <Button icon={MonitorSmartphone} onPress={() => openDialog(<LinkDeviceDialog />)}>
          Link a device
        </Button>
        <CopyButton text={account?.npub ?? ""}>Copy public key</CopyButton>
        <Button onPress={() => openDialog(<ProtectDialog />)}>
          {account?.protected ? "Change the passphrase" : "Set a passphrase"}
        </Button>
        {account?.protected && (
          <Button onPress={() => openDialog(<UnprotectDialog />)}>Stop asking for a passphrase</Button>
        )}
      </div>
      {Boolean(account?.otherDevices) && (
        <p className="help">Your account is also on {count(account?.otherDevices ?? 0, "other device")}.</p>
      )}
      <div className="row">
        <Button icon={Lock} action={async () => (account?.protected ? lockApp() : openDialog(<ProtectDialog locks />))}>
          Lock
        </Button>
        {isSite && (
          <Button icon={LogOut} onPress={() => openDialog(<SignOutDialog />)}>
            Sign out
          </Button>
        )}
      </div>
      {!isSite && (
        <p className="help">
          Locking stops “moot app” until you run it again. To remove your account from this computer, save a backup,
          stop every “moot” and delete its folder, which “moot whoami” shows.
        </p>
      )}
      <h3 className="eyebrow">Keyboard</h3>
      <dl className="facts">
        {SHORTCUTS.map(([keys, effect]) => (
          <Fragment key={keys}>
            <dt>
              <kbd>{keys}</kbd>
            </dt>
            <dd>{effect}</dd>
          </Fragment>
        ))}
      </dl>
    </Dialog>
  );
}

function Notifications() {
  const wanted = usePreferences((preferences) => preferences.notify);
  const [permission, setPermission] = useState(notificationPermission);
  const change = async (notify: boolean) => {
    prefer({ notify });
    if (notify) setPermission(await Notification.requestPermission());
  };
  const blocked = permission === "denied";
  return (
    <>
      <Switch
        label="Notifications"
        help={
          blocked
            ? "Your browser blocks them for this page. Its site settings can allow them."
            : "When someone mentions you or replies to you, in any channel that you have not muted."
        }
        isDisabled={blocked}
        value={wanted && permission === "granted"}
        onChange={change}
      />
      {isSite && wanted && permission === "granted" && <WhileClosed />}
    </>
  );
}
