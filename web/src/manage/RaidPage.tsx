import { Ban, KeyRound, Lock, LockOpen, SearchX } from "lucide-react";
import { useEffect, useRef, useState } from "react";
import type { Member } from "../api/types";
import { BanDialog } from "../people/Moderate";
import { useMemberRoles } from "../roles/hooks";
import { StoppedChannels, useStoppedChannels } from "../shell/KeyNotices";
import { may, report, useAsk, useCommunity, useQuery } from "../state/community";
import { openDialog } from "../state/overlays";
import { useNow } from "../state/time";
import { Button } from "../ui/Button";
import { Checkbox, Select } from "../ui/Form";
import { count, DAY, duration, HOUR, instant, MINUTE, number, short } from "../ui/format";
import { PersonLine } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { VirtualList } from "../ui/VirtualList";
import { Arrivals, STEPS } from "./Arrivals";
import { ANY_INVITE, ANY_TIME, onChart, useRaidChoice, WHOLE_SPAN } from "./raidChoice";
import { Section } from "./Section";

const SPANS = [10 * MINUTE, HOUR, DAY, 30 * DAY].map(
  (seconds) => [seconds, `The last ${duration(seconds).replace(/^1 /, "")}`] as const,
);
const height = () => 40;

export function RaidPage() {
  const community = useCommunity();
  const ask = useAsk();
  const [bans, setBans] = useState(0);
  const { lockedDown } = community;
  const lock = (
    <Button
      tone={lockedDown ? "plain" : "danger"}
      icon={lockedDown ? LockOpen : Lock}
      action={() =>
        ask("configure", { change: { lockedDown: !lockedDown } }).then(
          report(lockedDown ? "Lockdown lifted." : "Locked down."),
        )
      }
    >
      {lockedDown ? "Lift lockdown" : "Lock down"}
    </Button>
  );
  return (
    <>
      {may(community, "moderate") && (
        <Section
          title="Stop it spreading"
          about="In a lockdown only staff can post, and nobody joins without approval. Those who ask meanwhile still need it afterwards."
          action={lock}
        />
      )}
      {may(community, "ban") && <Selection onBanned={() => setBans(bans + 1)} />}
      <Lockout bans={bans} />
    </>
  );
}

function Selection({ onBanned }: { onBanned(): void }) {
  const [{ span, invite, ...choice }, change] = useRaidChoice();
  const [spared, added] = [new Set(choice.spared), new Set(choice.added)];
  // A raider can pick an open role.
  const given = new Set(useMemberRoles().flatMap(({ id, open }) => (open ? [] : id)));
  const hasRole = ({ roles }: Member) => roles.some((role) => given.has(role));
  const invites = useQuery("invites", {}).data ?? [];
  // The chart ends on a whole step, so that it moves on only now and then.
  const stepMs = (span * 1000) / STEPS;
  const now = useNow(1000);
  const end = Math.ceil(now / stepMs) * stepMs;
  const start = span === ANY_TIME ? null : end - span * 1000;
  const window = onChart(choice.window, start);
  const since = window.since ?? start;
  /** Why they are left out unless they are ticked. */
  const excuse = (member: Member) => {
    if (hasRole(member)) return "Has a role";
    if (member.pardoned) return "Ban was lifted";
    if ((member.firstJoinedAt ?? Infinity) < (since ?? 0)) return "A member before";
  };
  const isChosen = (member: Member) => (excuse(member) ? added.has(member.key) : !spared.has(member.key));
  // A disk that is behind also keeps a member from being caught up, but holds nothing and has no part in the time.
  const { caughtUp, hold } = useCommunity();
  const isClockUnchecked = start !== null && !caughtUp && hold !== null;
  const nothingChosen = since === null && invite === ANY_INVITE;

  const query = useQuery("select", {
    since: nothingChosen ? Number.MAX_SAFE_INTEGER : since,
    until: window.until,
    invite: invite === ANY_INVITE ? null : invite,
  });
  const chosen = (query.data ?? []).filter(isChosen);
  const choose = (key: string, on: boolean) => {
    const others = (keys: Set<string>) => [...keys].filter((other) => other !== key);
    change({ spared: on ? others(spared) : [...spared, key], added: on ? [...added, key] : others(added) });
  };
  const used = invites.filter(({ uses }) => uses > 0).sort((a, b) => b.uses - a.uses);

  return (
    <Section
      title="Pick out the raiders"
      about="Choose everyone who joined in a stretch of time, by one invite, or both, even if they have left. Staff are left out. Unless you tick them, so is anyone who was a member before, whose ban was lifted, or who has a role that only staff can give."
    >
      <div className="card padded">
        <div className="pair">
          <Select
            label="Joined in"
            options={[...SPANS, [ANY_TIME, "Any time"]]}
            value={span}
            onChange={(span) => change({ span, window: WHOLE_SPAN })}
          />
          <Select
            label="By invite"
            options={[
              [ANY_INVITE, "Any invite"],
              ...used.map(({ id, by, uses }) => [id, `${short(id)} by ${by.name}, ${count(uses, "use")}`] as const),
            ]}
            value={invite}
            onChange={(invite) => change({ invite })}
          />
        </div>
        {start !== null && (
          <Arrivals start={start} end={end} window={window} onChange={(window) => change({ window })} />
        )}
        <div className="list-box">
          <Loaded query={query}>
            {(members) =>
              members.length === 0 ? (
                <Empty icon={SearchX} title={nothingChosen ? "Choose a time or an invite" : "Nobody joined that way"} />
              ) : (
                <VirtualList
                  label="Accounts to ban"
                  count={members.length}
                  height={height}
                  rowKey={(index) => members[index]?.key}
                >
                  {(index, tabIndex) => {
                    const member = members[index] as Member;
                    return (
                      <div className="line">
                        <Checkbox
                          excludeFromTabOrder={tabIndex < 0}
                          isSelected={isChosen(member)}
                          onChange={(on) => choose(member.key, on)}
                        >
                          <PersonLine person={member} />
                        </Checkbox>
                        {excuse(member) && <span className="chip">{excuse(member)}</span>}
                        {!member.present && <span className="chip">No longer a member</span>}
                        <span className="help end wide-only">{instant(member.joinedAt ?? 0)}</span>
                      </div>
                    );
                  }}
                </VirtualList>
              )
            }
          </Loaded>
        </div>
        <div className="form-actions">
          <span className="help">
            {isClockUnchecked
              ? "Your app cannot check this computer’s clock yet. Wait for the relays, or choose “Any time” and an invite."
              : "Untick anyone who should stay."}
          </span>
          <Button
            tone="danger"
            icon={Ban}
            isDisabled={chosen.length === 0 || !query.current || isClockUnchecked}
            onPress={() => openDialog(<BanDialog people={chosen} raid onBanned={onBanned} />)}
          >
            Ban {count(chosen.length, "account")}
          </Button>
        </div>
      </div>
    </Section>
  );
}

/** Comes into view each time that `bans` goes up. */
function Lockout({ bans }: { bans: number }) {
  const community = useCommunity();
  const ask = useAsk();
  const { silenced = 0, unconfirmed = 0, lockedOut = 0 } = useQuery("lockout", {}).data ?? {};
  const reach = community.keyUnconfirmed;
  const stages = useRef<HTMLDivElement>(null);
  useEffect(() => {
    if (bans > 0) stages.current?.scrollIntoView();
  }, [bans]);
  const stopped = useStoppedChannels();
  const unchanged =
    stopped.length > 1 ? `those of ${count(stopped.length, "private channel")}` : `that of #${stopped[0]?.name}`;
  const changed =
    stopped.length > 0 ? `The community’s key has changed, but not ${unchanged}.` : "The key has changed.";
  const rotate = may(community, "rotate") && (
    <Button
      tone={silenced > 0 ? "primary" : "plain"}
      icon={KeyRound}
      action={() => ask("rotate", {}).then(report(changed))}
    >
      Change the key now
    </Button>
  );
  return (
    <Section
      title="See them out"
      about="A ban silences at once. In a wave of bans, the key changes about every 40 seconds, and that locks them out."
      action={rotate}
    >
      <StoppedChannels />
      <div ref={stages} className="stages" role="status">
        <p className="card padded" data-state={silenced > 0 ? "waiting" : undefined}>
          <strong>{number(silenced)}</strong> silenced, but can still read
        </p>
        {unconfirmed > 0 && reach ? (
          <p className="card padded" data-state="waiting">
            <strong>{number(unconfirmed)}</strong> banned, but only {reach.holders} of {reach.relays} relays have
            confirmed the new key. A lockout is certain with {reach.needed}.
          </p>
        ) : (
          <p className="card padded" data-state={silenced === 0 && lockedOut > 0 ? "good" : undefined}>
            <strong>{number(lockedOut)}</strong> banned and locked out
          </p>
        )}
      </div>
    </Section>
  );
}
