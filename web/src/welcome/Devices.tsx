// Linking a device, on the one that has the account and on the new one, and getting communities back from a relay.

import { useEffect, useState } from "react";
import { call } from "../api/connection";
import { closeDialog, messageOf, toast } from "../state/overlays";
import { prefer } from "../state/preferences";
import { go } from "../state/route";
import { useStore } from "../state/store";
import { Button, CopyButton } from "../ui/Button";
import { Form, TextField } from "../ui/Form";
import { Dialog } from "../ui/Overlay";
import { Loading } from "../ui/States";
import { CurrentPassphrase } from "./Backup";

const withdraw = () => void call("withdrawLink", {}).catch(console.warn);

export function LinkDeviceDialog() {
  const isProtected = useStore(({ account }) => account?.state === "ready" && account.protected);
  const [current, setCurrent] = useState("");
  const [offer, setOffer] = useState<{ code: string | null }>();
  useEffect(() => withdraw, []);
  const restart = () => {
    withdraw();
    setOffer(undefined);
  };
  return (
    <Dialog title="Link a device">
      {offer ? (
        <Confirmation code={offer.code} onRestart={restart} />
      ) : (
        <Form submit="Make a code" onSubmit={() => call("offerLink", { current }).then((code) => setOffer({ code }))}>
          <p>Your communities, your name, your settings and what you have read will be on both devices.</p>
          <p className="note waiting">
            Link only a device that is yours and is in front of you. It gets your key for good, and can do all that you
            can. Nobody, staff included, has a reason to ask you for the code.
          </p>
          {isProtected && <CurrentPassphrase value={current} onChange={setCurrent} />}
        </Form>
      )}
    </Dialog>
  );
}

function Confirmation({ code, onRestart }: { code: string | null; onRestart(): void }) {
  const [digits, setDigits] = useState("");
  const confirm = async () => {
    await call("confirmLink", { digits });
    await call("awaitReceipt", {});
    closeDialog();
    toast("The new device has your account.");
  };
  const restart = (
    <Button tone="quiet" onPress={onRestart}>
      Start again
    </Button>
  );
  return (
    <Form submit="Link it" beside={restart} onSubmit={confirm}>
      <p>
        On the new device, open Folkmoot and choose “I have a device”. Then type{" "}
        {code ? "this code" : "the code that “moot app” has just printed in its terminal"}. It works once, for ten
        minutes.
      </p>
      {code && (
        <div className="row">
          <code className="device-code">{code}</code>
          <CopyButton text={code}>Copy the code</CopyButton>
        </div>
      )}
      <TextField
        label="The six digits that the new device shows"
        inputMode="numeric"
        code
        isRequired
        value={digits}
        onChange={setDigits}
      />
    </Form>
  );
}

export function NewDeviceForm() {
  const [code, setCode] = useState("");
  const [state, setState] = useState<{ digits?: string; error?: string }>({});
  const request = async () => {
    const digits = await call("requestLink", { code });
    setState({ digits });
    call("awaitLink", {}).then(
      () => {
        const { account } = useStore.getState();
        if (account?.state === "ready") prefer({ backupSeen: account.npub });
      },
      (error) => setState((now) => (now.digits === digits ? { error: messageOf(error) } : now)),
    );
  };
  if (state.digits)
    return (
      <div className="form">
        <p>Type these digits on your other device.</p>
        <p className="device-digits" role="status">
          {state.digits.replace(/.../, "$& ")}
        </p>
        <Loading>Waiting for it…</Loading>
        <p className="help">If it no longer asks for them, make a new code there.</p>
        <Button tone="quiet" onPress={() => setState({})}>
          Enter another code
        </Button>
      </div>
    );
  return (
    <Form submit="Continue" onSubmit={request}>
      <TextField
        label="Code"
        placeholder="ABCD-EFGH-JKMN-PQRS@relay.example.org"
        help="On the device that has your account, open your settings and choose “Link a device”."
        code
        isRequired
        autoFocus
        value={code}
        onChange={setCode}
      />
      {state.error && (
        <p className="note trouble" role="alert">
          {state.error}
        </p>
      )}
    </Form>
  );
}

export function RestoreForm() {
  const [from, setFrom] = useState("");
  const restore = async () => {
    const communities = await call("restore", { from });
    closeDialog();
    toast(communities.length === 1 ? "Found your community." : `Found your ${communities.length} communities.`);
    if (communities[0]) go(communities[0]);
  };
  return (
    <Form submit="Find my communities" onSubmit={restore}>
      <TextField
        label="A relay or an invite"
        placeholder="wss://relay.example.org"
        help="Each relay of each of your communities keeps a list of them all, which only your key opens. Any member can tell you one."
        code
        isRequired
        autoFocus
        value={from}
        onChange={setFrom}
      />
    </Form>
  );
}
