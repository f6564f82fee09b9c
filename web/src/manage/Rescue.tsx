// Moving the community when too few of its relays are left, and letting go of them afterwards.

import { useState } from "react";
import type { Relay } from "../api/types";
import { report, useAsk, useCommunity, useQuery } from "../state/community";
import { openDialog, withoutCommands } from "../state/overlays";
import { Button } from "../ui/Button";
import { Checkbox, Switch, TextField } from "../ui/Form";
import { host, words } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { Tagged } from "../ui/Person";
import { OWNER_RANK } from "./permissions";
import { Section } from "./Section";

const REACH_MS = 2000;

export function RescueDialog() {
  const ask = useAsk();
  const trust = useQuery("trust", {}, REACH_MS).data;
  const [text, setText] = useState("");
  const [acceptRisk, setAcceptRisk] = useState(false);
  const old = trust ? [...trust.relays, ...trust.formerRelays] : [];
  const inReach = old.filter(({ connected }) => connected).map(({ url }) => host(url));
  const move = () =>
    ask("rescueRelays", { relays: words(text), acceptRisk }).then(
      report("Moved. Give the address on this page to members who cannot reach the old relays."),
    );
  return (
    <FormDialog
      title="Move to other relays"
      submit="Move"
      tone="danger"
      disabled={!acceptRisk || inReach.length === 0}
      onSubmit={move}
    >
      <p role="status">
        {inReach.length === 0
          ? "None of the relays is in reach. Check your own connection: a move needs at least one of them."
          : `Too few relays are in reach for the usual change: only ${inReach.join(", ")}. If the others may come back, it is safer to wait.`}
      </p>
      <TextField
        label="New relays"
        help="One on each line. They replace the whole list, and are tested first."
        rows={5}
        code
        isRequired
        autoFocus
        value={text}
        onChange={setText}
      />
      <p className="note waiting">{trust?.rescueRisk}</p>
      <Checkbox isSelected={acceptRisk} onChange={setAcceptRisk}>
        I accept these risks
      </Checkbox>
    </FormDialog>
  );
}

export const STILL_MOVING =
  "Not finished yet. Keep the old relays running for as long as the Trust page lists them, also as former ones.";

export function FormerRelays({ relays, stillOwed }: { relays: Relay[]; stillOwed: string | null }) {
  const { me } = useCommunity();
  if (relays.length === 0) return null;
  const retire = me.rank === OWNER_RANK && <Button onPress={() => openDialog(<RetireDialog />)}>Retire them</Button>;
  return (
    <Section
      title="Former relays"
      about="The community has left these. Your app still reads them, since they may hold history that is not copied yet. They must keep running until they are retired."
      action={retire}
    >
      {stillOwed && (
        <p className="note waiting lines" role="status">
          <Tagged text={withoutCommands(stillOwed)} />
        </p>
      )}
      <table className="card">
        <thead>
          <tr>
            <th>Relay</th>
            <th>State</th>
          </tr>
        </thead>
        <tbody>
          {relays.map(({ url, connected }) => (
            <tr key={url}>
              <th scope="row">{host(url)}</th>
              <td>
                <span className="chip">{connected ? "In reach" : "Out of reach"}</span>
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </Section>
  );
}

function RetireDialog() {
  const ask = useAsk();
  const [anyway, setAnyway] = useState(false);
  const retire = () => ask("retireRelays", { anyway }).then(report("The former relays are retired.", STILL_MOVING));
  return (
    <FormDialog title="Retire the former relays" submit="Retire" onSubmit={retire}>
      <p>
        Their history is copied once more, and each private channel must have been copied by one of its members. After
        that nobody reads them or tells them of the move, so members who are still there will need the community’s
        address.
      </p>
      <Switch
        label="Retire them even if copying fails"
        help="Messages that only they hold are then left behind."
        value={anyway}
        onChange={setAnyway}
      />
    </FormDialog>
  );
}
