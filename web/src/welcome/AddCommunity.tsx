import { useEffect, useState } from "react";
import { call } from "../api/connection";
import type { Preview } from "../api/types";
import { isSite, siteAddress } from "../site/mode";
import { closeDialog, complain, messageOf } from "../state/overlays";
import { go } from "../state/route";
import { useStore } from "../state/store";
import { Form, Segments, TextField, useDraft } from "../ui/Form";
import { count, host, short, unaccented, words } from "../ui/format";
import { Seal } from "../ui/Person";
import { RestoreForm } from "./Devices";

const WAYS = [
  ["join", "Join a community"],
  ["create", "Start your own"],
  ["restore", "Get mine back"],
] as const;

const IN_REACH_OF_A_PAGE = /^wss:|^ws:\/\/(127\.0\.0\.1|localhost)([:/]|$)/;

export function AddCommunity() {
  const [way, setWay] = useState<(typeof WAYS)[number][0]>("join");
  return (
    <>
      <Segments label="Join or start" options={WAYS} value={way} onChange={setWay} />
      {way === "join" ? <JoinForm /> : way === "create" ? <CreateForm /> : <RestoreForm />}
    </>
  );
}

function enter(community: string) {
  closeDialog();
  go(community);
}

/** What a link leads to, or what is wrong with it. No relay is asked. */
export function usePreview(link: string) {
  const [read, setRead] = useState<{ preview?: Preview; error?: string }>({});
  useEffect(() => {
    let live = true;
    const show = (next: typeof read) => live && setRead(next);
    if (link.trim() === "") show({});
    else
      call("preview", { link }).then(
        (preview) => show({ preview }),
        (error) => show({ error: messageOf(error) }),
      );
    return () => {
      live = false;
    };
  }, [link]);
  return read;
}

export function JoinForm() {
  const [link, setLink] = useState("");
  const { preview, error } = usePreview(link);
  return (
    <Form
      submit={preview?.name === null ? "Restore" : "Ask to join"}
      disabled={!preview}
      onSubmit={() => call("join", { link }).then(enter)}
    >
      <TextField
        label="Invite link"
        placeholder="https://… or folkmoot:invite/…"
        help="Ask a moderator for one."
        code
        autoFocus
        value={link}
        onChange={setLink}
      />
      <div aria-live="polite" className="contents">
        {error && <p className="note trouble">{error}</p>}
        {preview && <PreviewCard preview={preview} />}
      </div>
    </Form>
  );
}

export function PreviewCard({ preview: { community, name, relays } }: { preview: Preview }) {
  const hasNamesake = useStore(({ account, seats }) => {
    const others = account?.state === "ready" ? account.communities.filter((id) => id !== community) : [];
    return name !== null && others.some((id) => unaccented(seats[id]?.community.name ?? "") === unaccented(name));
  });
  return (
    <div className="preview">
      <Seal id={community} name={name ?? ""} />
      <div>
        <h2>
          {name ?? "A community of yours"} {hasNamesake && <span className="tag">{short(community)}</span>}
        </h2>
        {hasNamesake && <p className="help trouble">This is not the community of that name that you are in.</p>}
        <details className="help">
          <summary>Its relays see your network address, but not your name or messages.</summary>
          Runs on {count(relays.length, "relay")}: {relays.map(host).join(", ")}.
        </details>
        {isSite && !relays.every((relay) => IN_REACH_OF_A_PAGE.test(relay)) && (
          <p className="help trouble">Some have no wss:// address, so a browser cannot reach them. Tell the owner.</p>
        )}
      </div>
    </div>
  );
}

function CreateForm() {
  const known = Object.values(useStore.getState().seats)[0]?.community.relays ?? [];
  const { values, bind } = useDraft({ name: "", relays: known.join("\n") });
  const create = async () => {
    const community = await call("create", { name: values.name.trim(), relays: words(values.relays) });
    const appUrl = siteAddress();
    if (appUrl) call("configure", { change: { appUrl } }, community).catch(complain);
    enter(community);
  };
  const help = (
    <>
      One on each line. Relays carry your messages but cannot read them. Any Nostr relay will do, and{" "}
      <code>moot relay</code> runs one. With eight run by different people, three can fail or lie. Each is tested before
      the community is made.
    </>
  );
  return (
    <Form submit="Create community" onSubmit={create}>
      <TextField label="Community name" isRequired autoFocus {...bind("name")} />
      <TextField
        label="Relays"
        placeholder="wss://relay.example.org"
        rows={4}
        help={help}
        code
        isRequired
        {...bind("relays")}
      />
    </Form>
  );
}
