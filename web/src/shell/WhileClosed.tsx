import { hasOneSubscription, useCoverage } from "../site/push/keep";
import { canSubscribe } from "../site/push/subscriptions";
import { prefer, usePreferences } from "../state/preferences";
import { useStore } from "../state/store";
import { Switch } from "../ui/Form";
import { count } from "../ui/format";

const LEARNT =
  "For mentions, replies, your threads, direct messages, channels that you choose, and requests to join if you are staff. " +
  "Up to four relays of each community send them, through your browser maker’s push service. " +
  "Those relays learn this device’s address at that service, its IP address, and when you are notified. " +
  "They learn no names and no text, but together with that service they could tell who you are. " +
  "Notifications say who wrote and where, and never what.";

const UNABLE = "This browser cannot. On an iPhone or iPad, first add Folkmoot to the home screen.";

export function WhileClosed() {
  const isOn = usePreferences(({ whileClosed }) => whileClosed === true) && canSubscribe();
  const hasOne = usePreferences(hasOneSubscription);
  return (
    <>
      <Switch
        label="Also while Folkmoot is closed"
        help={canSubscribe() ? LEARNT : UNABLE}
        isDisabled={!canSubscribe()}
        value={isOn}
        onChange={(whileClosed) => prefer({ whileClosed })}
      />
      {isOn && <Coverage />}
      {isOn && (
        <Switch
          label="Use one subscription"
          help="Try this if none arrive. Relays can then tell that all your communities are on one device, and one that sends junk cannot be cut off alone."
          value={hasOne}
          onChange={(oneSubscription) => prefer({ oneSubscription })}
        />
      )}
    </>
  );
}

function Coverage() {
  const { account, seats } = useStore();
  const all = useCoverage();
  const ids = account?.state === "ready" ? account.communities : [];
  const joined = ids.flatMap((id) => seats[id]?.community ?? []).filter(({ membership }) => membership === "member");
  return (
    <div role="status">
      {joined.map(({ id, name }) => {
        const { watchers, trouble } = all[id] ?? {};
        const state = watchers === undefined ? "setting up…" : `${count(watchers, "relay")} will notify you.`;
        return (
          <p key={id} className="help">
            <bdi>{name}</bdi>: {trouble ? `notifications may not arrive (${trouble.trim()}).` : state}
          </p>
        );
      })}
      {account?.state === "ready" && account.protected && (
        <p className="help">Since you have a passphrase, they say only that there is something new.</p>
      )}
    </div>
  );
}
