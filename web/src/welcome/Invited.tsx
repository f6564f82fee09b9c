// The page that an invite's link opens. It is drawn at once, so that a name can be typed while the client downloads.
//
// Whoever made the link chose who serves this page. So it never asks for a key, a backup or a device's code.

import { useState } from "react";
import { call } from "../api/connection";
import { leaveInvite } from "../state/route";
import { useStore } from "../state/store";
import { Button, CopyButton } from "../ui/Button";
import { Form, TextField } from "../ui/Form";
import { Loading } from "../ui/States";
import { PreviewCard, usePreview } from "./AddCommunity";
import { NO_SIGN_UP } from "./FirstRun";
import { Welcome } from "./Welcome";

export function Invited({ link }: { link: string }) {
  const account = useStore(({ account }) => (account?.state === "ready" ? account : undefined));
  const [name, setName] = useState("");
  const [isLinking, setLinking] = useState(false);
  const { preview, error } = usePreview(link);
  const isMember = useStore(({ seats }) => {
    const id = preview?.community ?? "";
    return account?.communities.includes(id) && seats[id]?.community.membership === "member";
  });

  const join = async () => {
    // No key is made for a damaged link. By the time of this answer the account is known too.
    await call("preview", { link });
    if (useStore.getState().account?.state === "absent") await call("start", { name: name.trim() });
    leaveInvite(await call("join", { link }));
  };
  const decline = (
    <Button tone="quiet" onPress={() => leaveInvite()}>
      {error ? "Go on without it" : "Not now"}
    </Button>
  );

  if (isLinking && !account && !error)
    return (
      <Welcome title="Bring your account here">
        <p>An invite’s page never asks for your account, since whoever made the link chose who serves it. Instead:</p>
        <ol className="recipe">
          <li>On the device that has your account, choose “Add a community” and paste the invite.</li>
          <li>On this one, type in the address at which that device opens Folkmoot, and choose “I have a device”.</li>
        </ol>
        <CopyButton text={link}>Copy the invite</CopyButton>
        <Button tone="quiet" onPress={() => setLinking(false)}>
          Back to the invite
        </Button>
      </Welcome>
    );
  if (error)
    return (
      <Welcome title="This invite cannot be read">
        <p className="note trouble" role="alert">
          {error}
        </p>
        {decline}
      </Welcome>
    );
  return (
    <Welcome title={isMember ? "You’re already in" : "You’re invited"}>
      <div className="invited-to" aria-live="polite">
        {preview ? <PreviewCard preview={preview} /> : <Loading>Loading Folkmoot…</Loading>}
      </div>
      <Form submit={isMember ? "Open" : "Join"} beside={account && !isMember && decline} onSubmit={join}>
        {account ? (
          <p>
            Your name there {isMember ? "is" : "will be"} <strong>{account.name}</strong>.
          </p>
        ) : (
          <TextField label="Your name" help={NO_SIGN_UP} isRequired autoFocus value={name} onChange={setName} />
        )}
      </Form>
      {!account && (
        <div className="elsewhere">
          <p className="help">Already use Folkmoot somewhere else? Paste the invite there, and keep your account.</p>
          <div className="row">
            <CopyButton text={link}>Copy the invite</CopyButton>
            <Button onPress={() => setLinking(true)}>I have a device</Button>
          </div>
        </div>
      )}
    </Welcome>
  );
}
