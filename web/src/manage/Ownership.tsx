// The recovery key: writing it down, handing the community over, and replacing a lost or stolen key.

import { KeyRound } from "lucide-react";
import { useState } from "react";
import type { RecoveryPlan, Trust } from "../api/types";
import { report, useAsk, useCommunity, useQuery } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { Checkbox, SearchField, Segments, Select, TextField } from "../ui/Form";
import { count, moment, short } from "../ui/format";
import { Listing } from "../ui/Listing";
import { FormDialog } from "../ui/Overlay";
import { Name } from "../ui/Person";
import { OWNER_RANK } from "./permissions";
import { Section } from "./Section";

/** How many members or actions a list offers. */
const CHOICES = 200;
const UNSAVED = "Not finished yet. Keep Folkmoot open until this page shows the new owner.";
const PAPER = { label: "Recovery key", placeholder: "0000-0000-…", code: true, isRequired: true };

export function RecoveryReminder() {
  if (!useCommunity().holdsRecoveryKey) return null;
  return (
    <p className="banner waiting">
      <KeyRound />
      <span>
        <strong>If your key is lost or stolen, only the recovery key gets this community back.</strong>{" "}
        <button type="button" className="link" onClick={() => openDialog(<PaperDialog />)}>
          Write it down
        </button>
      </span>
    </p>
  );
}

function PaperDialog() {
  const ask = useAsk();
  const paper = useQuery("recoveryKey", {}).data;
  const [written, setWritten] = useState(false);
  return (
    <FormDialog
      title="Write down the recovery key"
      submit="Delete it from this device"
      disabled={!written || !paper}
      onSubmit={() => ask("forgetRecoveryKey", {})}
    >
      <p className="fingerprint" data-testid="recovery-key">
        {paper?.replaceAll("-", " ")}
      </p>
      <p>
        Keep it on paper, away from your devices. You need it to hand the community over, or to replace your own key.
      </p>
      <p className="note waiting">
        It can never be changed or shown again. Whoever has it can take the community, and use your account here.
      </p>
      <Checkbox isSelected={written} onChange={setWritten}>
        I have written it down
      </Checkbox>
    </FormDialog>
  );
}

export function Owner({ trust: { owner, hasRecoveryKey } }: { trust: Trust }) {
  const isMine = useCommunity().me.rank === OWNER_RANK;
  const action = isMine ? (
    <Button onPress={() => openDialog(<HandOverDialog needsPaper={hasRecoveryKey} />)}>Hand over</Button>
  ) : (
    hasRecoveryKey && <TakeOverButton />
  );
  const about = hasRecoveryKey
    ? "Only the community’s recovery key can change the owner, and whoever has it has the last word."
    : "This community has no recovery key. Only its founder can change the owner, and can always take it back.";
  return (
    <Section title="The owner" about={about} action={action}>
      <p className="card padded">{owner ? <Name person={owner} /> : "Not known yet"}</p>
    </Section>
  );
}

export function TakeOverButton() {
  return <Button onPress={() => openDialog(<TakeOverDialog />)}>Use the recovery key</Button>;
}

function HandOverDialog({ needsPaper }: { needsPaper: boolean }) {
  const ask = useAsk();
  const { me } = useCommunity();
  const [[search, setSearch], [chosen, setChosen], [paper, setPaper]] = [useState(""), useState(""), useState("")];
  const found = useQuery("members", { query: search, offset: 0, limit: CHOICES }).data?.people ?? [];
  const others = found.filter(({ key }) => key !== me.key);
  const heir = others.find(({ key }) => key === chosen);
  const give = () =>
    ask("succeed", { heir: chosen, recoveryKey: needsPaper ? paper : null }).then(
      report(`${heir?.name} is the owner.`, UNSAVED),
    );
  return (
    <FormDialog title="Hand the community over" submit="Hand over" tone="danger" disabled={!heir} onSubmit={give}>
      <p>You stay as a member. If you founded it, this account can have no rank afterwards.</p>
      <p>The new owner is added to the private channels in which you are the only staff, and can read them.</p>
      <SearchField label="Find a member" value={search} onChange={setSearch} />
      <Select
        label="New owner"
        options={others.map(({ key, name }) => [key, `${name} (${short(key)})`] as const)}
        value={chosen}
        onChange={setChosen}
      />
      {needsPaper && (
        <TextField
          {...PAPER}
          help="Whoever keeps the paper can undo this, and can use the founder’s account here."
          value={paper}
          onChange={setPaper}
        />
      )}
    </FormDialog>
  );
}

const [NEWER, OLDER] = ["newer", "older"];
const CAUSES = [
  ["stolen", "It was stolen"],
  ["lost", "It is only lost"],
] as const;

function TakeOverDialog() {
  const ask = useAsk();
  const owner = useQuery("trust", {}).data?.owner?.key ?? null;
  const [cause, setCause] = useState<"stolen" | "lost">("stolen");
  const [[stolenAfter, setStolenAfter], [recoveryKey, setRecoveryKey]] = [useState(""), useState("")];
  const [offset, setOffset] = useState(0);
  const [keepsMember, setKeepsMember] = useState(false);
  const entries = useQuery("audit", { by: owner, voidOnly: false, offset, limit: CHOICES }).data ?? [];
  const isStolen = cause === "stolen";
  const submit = async () => {
    if (!isStolen) {
      const done = await ask("succeed", { recoveryKey });
      const isKicked = owner !== null && !keepsMember;
      const kicked = isKicked ? await ask("kick", { members: [owner], reason: "the key was lost", now: true }) : done;
      return report("You are the owner.", UNSAVED)(done.saved ? kicked : done);
    }
    const theft = { recoveryKey, stolenAfter };
    openDialog(<FalloutDialog theft={theft} plan={await ask("planRecovery", theft)} />);
  };
  return (
    <FormDialog
      title="Become the owner"
      submit={isStolen ? "See what is undone" : "Take over"}
      tone={isStolen ? undefined : "danger"}
      disabled={isStolen ? !stolenAfter : !owner}
      onSubmit={submit}
    >
      <TextField {...PAPER} autoFocus value={recoveryKey} onChange={setRecoveryKey} />
      <Segments label="What happened to the owner’s key" options={CAUSES} value={cause} onChange={setCause} />
      {isStolen ? (
        <Select
          label="The owner’s last real action"
          help="Whatever that key did later is undone. A thief can fake dates, so go by what you remember."
          options={[
            ...(offset > 0 ? [[NEWER, "Newer actions…"] as const] : []),
            ...entries.map(({ id, at, summary }) => [id, `${moment(at)}: ${summary}`] as const),
            ...(entries.length === CHOICES ? [[OLDER, "Older actions…"] as const] : []),
          ]}
          value={stolenAfter}
          onChange={(choice) => {
            const step = { [NEWER]: -CHOICES, [OLDER]: CHOICES }[choice] ?? 0;
            setOffset(offset + step);
            setStolenAfter(step ? "" : choice);
          }}
        />
      ) : (
        <>
          <p className="help">All that it did stands. Its account is kicked, in case someone finds the key.</p>
          <Checkbox isSelected={keepsMember} onChange={setKeepsMember}>
            Leave that account a member, who goes on reading
          </Checkbox>
        </>
      )}
    </FormDialog>
  );
}

function FalloutDialog({ theft, plan }: { theft: { recoveryKey: string; stolenAfter: string }; plan: RecoveryPlan }) {
  const ask = useAsk();
  const [ban, setBan] = useState<string[]>([]);
  const take = () => ask("succeed", { ...theft, ban }).then(report("You are the owner.", UNSAVED));
  return (
    <FormDialog title="Take the community back" submit="Take over" tone="danger" onSubmit={take}>
      <p>This undoes {count(plan.undone, "action")}, and bans the stolen key.</p>
      <Listing title="These came by its later invites, and are banned too" people={plan.banned.slice(1)} />
      <Listing title="It had let these in, so they will have to ask again" tone="waiting" people={plan.removed} />
      <Listing title="These lose a role or a private channel that it gave them" people={plan.lowered} />
      <Listing title="These lose a role that it had opened" people={plan.stripped} />
      {plan.restored.length > 0 && <p>These will no longer be banned, kicked or demoted. Tick any to ban them now.</p>}
      {plan.restored.slice(0, CHOICES).map((person) => (
        <Checkbox
          key={person.key}
          isSelected={ban.includes(person.key)}
          onChange={(on) => setBan(on ? [...ban, person.key] : ban.filter((key) => key !== person.key))}
        >
          <Name person={person} />
        </Checkbox>
      ))}
      {plan.restored.length > CHOICES && (
        <p className="help">
          So will {count(plan.restored.length - CHOICES, "other")}. The audit log can issue an undone ban again.
        </p>
      )}
    </FormDialog>
  );
}
