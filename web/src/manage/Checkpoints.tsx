// The owner's choice of checkpoints, and what a newcomer is told until her app has checked the one that it began from.

import { FastForward, ShieldAlert, ShieldQuestion } from "lucide-react";
import { type ReactNode, useEffect } from "react";
import type { Community, Trust } from "../api/types";
import { report, useAsk, useCommunity, useSeat } from "../state/community";
import { complain, openDialog, toast } from "../state/overlays";
import { prefer, usePreferences } from "../state/preferences";
import { Button } from "../ui/Button";
import { FormDialog } from "../ui/Overlay";
import { Name } from "../ui/Person";
import { Loading } from "../ui/States";
import { OWNER_RANK } from "./permissions";
import { Section } from "./Section";

export const isUnverified = ({ checkpoint }: Community) => checkpoint?.refuted === false;

/** Whether earlier posts can be fetched. That is so a while before the check has ended. */
export const useHasWholeLog = () => useSeat(({ community }) => !community.checkpoint?.provisional);

const progress = ({ logPercent }: Community) => `${logPercent ?? 0}% checked`;

export function useVerify() {
  const ask = useAsk();
  return () => ask("verify", {}).then(() => toast("Your app is checking the history at full speed."), complain);
}

/** For a page that a checkpoint cannot fill. */
export function OnceVerified({ children }: { children: ReactNode }) {
  const community = useCommunity();
  const ask = useAsk();
  const waits = isUnverified(community);
  useEffect(() => {
    if (waits) ask("verify", {}).catch(() => {});
  }, [ask, waits]);
  return waits ? (
    <Loading>{`This page needs the community’s whole history: ${progress(community)}…`}</Loading>
  ) : (
    children
  );
}

function Link({ onClick, children }: { onClick(): void; children: string }) {
  return (
    <button type="button" className="link" onClick={onClick}>
      {children}
    </button>
  );
}

export function CheckpointNotice() {
  const community = useCommunity();
  const { id, checkpoint, offersCheckpoints } = community;
  const verify = useVerify();
  const seen = usePreferences((preferences) => preferences.checkpointSeen) ?? [];
  const subject = `${id}/${checkpoint ? (checkpoint.refuted ? "refuted" : "pending") : "offer"}`;
  if (seen.includes(subject)) return null;
  const dismiss = <Link onClick={() => prefer({ checkpointSeen: [...seen, subject] })}>Dismiss</Link>;
  if (checkpoint?.refuted)
    return (
      <p className="banner trouble">
        <ShieldAlert />
        <span>
          <Refutation community={community} /> {dismiss}
        </span>
      </p>
    );
  if (checkpoint)
    return (
      <p className="banner">
        <ShieldQuestion />
        <span>
          <Reliance community={community} /> <Link onClick={verify}>Check it now</Link> · {dismiss}
        </span>
      </p>
    );
  if (!offersCheckpoints) return null;
  return (
    <p className="banner">
      <FastForward />
      <span>
        <strong>Joining is getting slow,</strong> since newcomers first read the whole history of roles and bans.{" "}
        <Link onClick={() => openDialog(<TurnOnDialog />)}>Let them begin from a summary</Link> · {dismiss}
      </span>
    </p>
  );
}

function Reliance({ community }: { community: Community }) {
  if (!community.checkpoint) return null;
  return (
    <>
      <strong>Your app has not checked this community’s history yet</strong> ({progress(community)}). Until it has, it
      takes the word of <Name person={community.checkpoint.voucher} /> for who is in and who is banned.
    </>
  );
}

function Refutation({ community: { checkpoint } }: { community: Community }) {
  if (!checkpoint) return null;
  return (
    <>
      <strong>Your app was given a false summary of this community</strong> by <Name person={checkpoint.voucher} />. It
      has since read the whole history, and goes by that. Banned accounts may have read what you posted in public
      channels before then. Tell the owner.
    </>
  );
}

function TurnOnDialog() {
  const ask = useAsk();
  const turnOn = () => ask("setCheckpoints", { on: true }).then(report("Newcomers now begin from a checkpoint."));
  return (
    <FormDialog title="Turn checkpoints on?" submit="Turn on" onSubmit={turnOn}>
      <p>
        A checkpoint is a summary of who is in, who is banned and what the settings are. Your app signs one, and so can
        the apps of your most senior staff. Newcomers then join in seconds, and check the whole history afterwards.
      </p>
      <p className="note waiting">
        Until a newcomer’s app has checked, it believes whoever signed. One who lies could show her false members, or
        have her post in public channels under a key that banned accounts hold. Her app names the liar afterwards.
      </p>
      <p>You can turn them off again on the Trust page.</p>
    </FormDialog>
  );
}

export function Checkpoints({ trust: { vouchers } }: { trust: Trust }) {
  const community = useCommunity();
  const ask = useAsk();
  const verify = useVerify();
  const isOn = vouchers.length > 0;
  const mayChoose = community.me.rank === OWNER_RANK && !community.oldFormat;
  if (!isOn && !mayChoose && !community.checkpoint) return null;
  const turnOff = () =>
    ask("setCheckpoints", { on: false }).then(report("Newcomers now read the whole history before they join."));
  const choice = isOn ? (
    <Button action={turnOff}>Turn off</Button>
  ) : (
    <Button onPress={() => openDialog(<TurnOnDialog />)}>Turn on</Button>
  );
  return (
    <Section
      title="Checkpoints"
      about={
        isOn
          ? "They are on. A new device begins from a signed summary of the past, and checks the whole history afterwards."
          : "They are off. A new device checks the whole history of roles and bans before it joins."
      }
      action={mayChoose && choice}
    >
      {isOn && (
        <dl className="card padded facts">
          <dt>Who may sign one</dt>
          <dd>
            {vouchers.map((voucher) => (
              <div key={voucher.key}>
                <Name person={voucher} />
              </div>
            ))}
          </dd>
        </dl>
      )}
      {community.checkpoint?.refuted && (
        <p className="note trouble">
          <Refutation community={community} />
        </p>
      )}
      {isUnverified(community) && (
        <p className="note waiting">
          <Reliance community={community} /> <Link onClick={verify}>Check it now</Link>
        </p>
      )}
    </Section>
  );
}
