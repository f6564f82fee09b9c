import { Pencil } from "lucide-react";
import { useState } from "react";
import type { Relay, Trust } from "../api/types";
import { report, useAsk, useCommunity, useQuery } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button, CopyButton } from "../ui/Button";
import { Switch, TextField } from "../ui/Form";
import { count, host, moment, number, words } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { Name } from "../ui/Person";
import { Loaded } from "../ui/States";
import { Checkpoints } from "./Checkpoints";
import { FileServers } from "./FileServers";
import { Owner } from "./Ownership";
import { OWNER_RANK } from "./permissions";
import { FormerRelays, RescueDialog, STILL_MOVING } from "./Rescue";
import { Section } from "./Section";

const HEALTH_MS = 2000;

export function TrustPage() {
  const query = useQuery("trust", {}, HEALTH_MS);
  return (
    <Loaded query={query}>
      {(trust) => (
        <>
          {trust.fingerprint && <Fingerprint fingerprint={trust.fingerprint} actions={trust.actions} />}
          <Checkpoints trust={trust} />
          <CurrentKey trust={trust} />
          <Owner trust={trust} />
          <Relays relays={trust.relays} />
          <MovingNotes trust={trust} />
          <FormerRelays relays={trust.formerRelays} stillOwed={trust.stillOwed} />
          <FileServers />
        </>
      )}
    </Loaded>
  );
}

function MovingNotes({ trust: { movingTo, graceRelays } }: { trust: Trust }) {
  return (
    <>
      {movingTo && (
        <p className="note waiting" role="status">
          The change of relays is not finished. It goes on while this app is open, and ends with{" "}
          {movingTo.map(host).join(", ")}. Keep the others running until then.
        </p>
      )}
      {graceRelays.map(({ url, until }) => (
        <p className="note" key={url}>
          {host(url)} should keep running until {moment(until)}. It has the direct messages and blocks of members who
          have not been online since it was dropped.
        </p>
      ))}
    </>
  );
}

function Fingerprint({ fingerprint, actions }: { fingerprint: string; actions: number }) {
  const { members } = useCommunity();
  const [theirs, setTheirs] = useState("");
  // A busy community moves on while a fingerprint is being passed along, so any shown here lately will do.
  const [shown] = useState(() => new Set<string>());
  shown.add(fingerprint);
  const given = theirs.replace(/\s/g, "").toLowerCase();
  return (
    <Section
      title="Do we all see the same community?"
      about={`Your app worked out who is in, who holds which role and which key is current from ${count(actions, "signed action")}. It counts ${count(members, "member")}. If another member has the same fingerprint, you agree on all of it.`}
      action={<CopyButton text={fingerprint}>Copy fingerprint</CopyButton>}
    >
      <div className="card padded">
        <p className="fingerprint" data-testid="fingerprint">
          {fingerprint.match(/.{1,4}/g)?.join(" ")}
        </p>
        <TextField
          label="Compare with another member’s"
          placeholder="Paste their fingerprint"
          code
          value={theirs}
          onChange={setTheirs}
        />
        <div role="status" className="contents">
          {given &&
            (shown.has(given) ? (
              <p className="note good">
                {given === fingerprint
                  ? "They match. You see the same community."
                  : "It matches what you saw a moment ago, before the latest change."}
              </p>
            ) : (
              <p className="note trouble">
                They differ. If someone has just joined or left, compare again. If it lasts, one of you is missing
                actions: look at the relays below.
              </p>
            ))}
        </div>
      </div>
    </Section>
  );
}

function CurrentKey({ trust: { epoch, epochAt, epochBy, address } }: { trust: Trust }) {
  const { awaitingLockout, keyUnconfirmed, hold, membership } = useCommunity();
  return (
    <Section
      title="The current key"
      about="It changes whenever someone is removed. Each key’s time in use is called an epoch."
    >
      <dl className="card padded facts">
        <dt>Epoch</dt>
        <dd>
          <code>{epoch ?? "Not known yet"}</code>
        </dd>
        {epochBy && (
          <>
            <dt>Made by</dt>
            <dd>
              <Name person={epochBy} /> {epochAt !== null && `on ${moment(epochAt)}`}
            </dd>
          </>
        )}
        <dt>Who holds it</dt>
        <dd>
          {awaitingLockout > 0
            ? `Members, and ${count(awaitingLockout, "former member")} whom the next key will lock out`
            : "Members only"}
          {(membership !== "member" || hold?.kind === "noKey") && ". You do not hold it"}
        </dd>
        {keyUnconfirmed && (
          <>
            <dt>Confirmed by</dt>
            <dd>
              Only {keyUnconfirmed.holders} of {keyUnconfirmed.relays} relays so far. Until {keyUnconfirmed.needed} have
              it, a member who cannot reach them may still use the key before it.
            </dd>
          </>
        )}
        <dt>Address</dt>
        <dd>
          <CopyButton text={address}>Copy address</CopyButton>
          <p className="help">With your own key, this restores the community on another device.</p>
        </dd>
      </dl>
    </Section>
  );
}

function health({ connected, caughtUp, withheld, damaged }: Relay) {
  if (!connected) return <span className="chip trouble">Out of reach</span>;
  if (!caughtUp) return <span className="chip waiting">Behind</span>;
  return withheld + damaged > 0 ? (
    <span className="chip waiting">Unreliable</span>
  ) : (
    <span className="chip good">Healthy</span>
  );
}

function Relays({ relays }: { relays: Relay[] }) {
  const { me, hold } = useCommunity();
  const dialog = hold?.kind === "offline" ? <RescueDialog /> : <RelaysDialog />;
  const edit = me.rank === OWNER_RANK && (
    <Button icon={Pencil} onPress={() => openDialog(dialog)}>
      Change relays
    </Button>
  );
  return (
    <Section
      title="Relays"
      about="They carry messages that they cannot read. Your app checks each against the others, and counts what one should have sent but did not."
      action={edit}
    >
      <table className="card">
        <thead>
          <tr>
            <th>Relay</th>
            <th>State</th>
            <th className="wide-only">Round trip</th>
            <th>Withheld</th>
            <th>Altered</th>
          </tr>
        </thead>
        <tbody>
          {relays.map((relay) => (
            <tr key={relay.url}>
              <th scope="row">
                {host(relay.url)} {relay.primary && <span className="chip">Main</span>}
                {relay.refusal && <p className="help">Last refusal: {relay.refusal}</p>}
              </th>
              <td>{health(relay)}</td>
              <td className="wide-only">{relay.roundTripMs === null ? "–" : `${number(relay.roundTripMs)} ms`}</td>
              <td>{number(relay.withheld)}</td>
              <td>{number(relay.damaged)}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </Section>
  );
}

function RelaysDialog() {
  const ask = useAsk();
  const [text, setText] = useState(useCommunity().relays.join("\n"));
  const [anyway, setAnyway] = useState(false);
  const relays = words(text);
  const going = useQuery("trust", {}, HEALTH_MS).data?.relays.filter(({ url }) => !relays.includes(url)) ?? [];
  const unread = going.filter(({ connected }) => !connected).map(({ url }) => host(url));
  const copies = going.length > 0;
  const save = () =>
    ask("setRelays", { relays, anyway: anyway && copies }).then(report("Relays changed.", STILL_MOVING));
  return (
    <FormDialog title="Change relays" submit="Save" onSubmit={save}>
      <TextField
        label="Relays"
        help="One on each line. New ones are tested first. Change a few at a time, so that members who are away can still find the rest."
        rows={9}
        code
        isRequired
        autoFocus
        value={text}
        onChange={setText}
      />
      {unread.length > 0 && (
        <p className="note waiting" role="status">
          Out of reach: {unread.join(", ")}. Nothing can be copied from there for now, and it may hold messages that no
          other relay has.
        </p>
      )}
      {copies && (
        <Switch
          label="Remove relays even if copying fails"
          help="Otherwise they are still read until the rest have all of the history."
          value={anyway}
          onChange={setAnyway}
        />
      )}
    </FormDialog>
  );
}
