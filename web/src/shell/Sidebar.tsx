import {
  ArrowLeft,
  Bell,
  CheckCheck,
  ChevronDown,
  DoorOpen,
  Download,
  KeyRound,
  Plus,
  Search,
  UserCog,
  UserPlus,
  X,
} from "lucide-react";
import { useState } from "react";
import { Button, Separator } from "react-aria-components";
import { DirectList } from "../direct/DirectList";
import { ExportDialog } from "../export/ExportDialog";
import { ChannelDialog } from "../manage/ChannelDialog";
import { InviteDialog } from "../manage/InviteDialog";
import { type ManagePage, pagesFor } from "../manage/pages";
import { OWNER_RANK } from "../manage/permissions";
import { StewardsDialog, useIsOnlySteward } from "../manage/Stewards";
import { useWaitingCases } from "../reports/hooks";
import { ReportsLink } from "../reports/ReportsPage";
import { may, useAsk, useChannels, useCommunity, useSeat } from "../state/community";
import { notificationPermission } from "../state/notifications";
import { complain, openDialog, setDrawer } from "../state/overlays";
import { prefer, usePreferences } from "../state/preferences";
import { go, href } from "../state/route";
import { useStore } from "../state/store";
import { nowIn, useSettled } from "../state/time";
import { IconButton } from "../ui/Button";
import { Menu, MenuItem } from "../ui/Overlay";
import { Arms, Name } from "../ui/Person";
import { Ring } from "../ui/Ring";
import { Count } from "../ui/States";
import { BackupDialog } from "../welcome/Backup";
import { ChannelList } from "./ChannelList";
import { ForgetDialog, LeaveDialog } from "./Leave";
import { Switcher } from "./Switcher";

const SHORTCUT = /Mac|iPhone|iPad/.test(navigator.userAgent) ? "⌘K" : "Ctrl K";
const closeDrawer = () => setDrawer(false);

/** Lists the channels, or `pages` while one of those is open. */
export function Sidebar({ pages, current }: { pages?: ManagePage[]; current?: string }) {
  const community = useCommunity();
  const { id, me, applicants } = community;
  const isOnlySteward = useIsOnlySteward();
  const cases = useWaitingCases();
  return (
    <nav className="sidebar" aria-label={pages ? "Community pages" : "Channels"}>
      <CommunityMenu />
      {pages ? (
        <div className="page-links">
          <a className="nav-link" href={href(id)} onClick={closeDrawer}>
            <ArrowLeft /> Back to channels
          </a>
          {pages.map(({ slug, title, icon: Icon }) => (
            <a
              key={slug}
              className="nav-link"
              href={href(id, slug)}
              aria-current={slug === current ? "page" : undefined}
              onClick={closeDrawer}
            >
              <Icon /> <span>{title}</span>
              {slug === "invites" && <Count of={applicants} label="waiting" />}
              {slug === "reports" && <Count of={cases} label="waiting" />}
            </a>
          ))}
        </div>
      ) : (
        <>
          <Button className="find" onPress={() => openDialog(<Switcher />)}>
            <Search /> Go to… <kbd>{SHORTCUT}</kbd>
          </Button>
          {applicants > 0 && may(community, "admit") && (
            <a className="nav-link waiting" href={href(id, "invites")} onClick={closeDrawer}>
              <UserPlus /> <span>Waiting to join</span> <Count of={applicants} label="people" />
            </a>
          )}
          <ReportsLink waiting={cases} />
          <ChannelList current={current} />
          <DirectList current={current} />
        </>
      )}
      <MentionsComing />
      <BackupOffer />
      {isOnlySteward && (
        <Button className="nav-link only-steward" onPress={() => openDialog(<StewardsDialog />)}>
          <UserCog /> <span>No other steward is online</span>
        </Button>
      )}
      <NotifyOffer />
      <div className="me">
        <Arms id={me.key} />
        <Name person={me} />
        <Reach />
      </div>
    </nav>
  );
}

/** A gap in the mentions is often filled within this, and a relay reached. */
const BLINK_MS = 2000;

/** The relays are counted only while some have been out of reach for a while. */
function Reach() {
  const { id, relays, relaysReached, hold } = useCommunity();
  const [isShort, isOffline] = [relaysReached < relays.length, hold?.kind === "offline"];
  const lasts = useSettled(isShort, BLINK_MS, false) && isShort;
  const counted = `${relaysReached} of ${relays.length} relays`;
  return (
    <a href={href(id, "trust")} className={isOffline ? "reach offline" : "reach"} title={counted} onClick={closeDrawer}>
      <Ring filled={relaysReached} of={relays.length} />
      {lasts ? counted : isOffline || relaysReached === 0 ? "Connecting…" : "Connected"}
    </a>
  );
}

/** After a long absence only the newest mentions come at once, so the counts above may be too low. */
function MentionsComing() {
  const { mentionsComing } = useCommunity();
  if (!useSettled(mentionsComing, BLINK_MS) || !mentionsComing) return null;
  return (
    <p className="note waiting mentions-coming" role="status">
      Older mentions are still coming, so some may not be counted yet.
    </p>
  );
}

/** A backup finds a community by its own address, or in the member’s list on a relay that the backup names. */
function BackupOffer() {
  const { id, membership, relays } = useCommunity();
  const backedUp = useStore(({ account }) => account?.state === "ready" && account.backedUp.includes(id));
  const named = useStore(({ account }) => (account?.state === "ready" ? account.backedUpRelays[id] : undefined));
  const isListed = useStore(({ account }) => account?.state === "ready" && account.restorable.includes(id));
  const hasMoved = named?.every((url) => !relays.includes(url));
  if (isListed || (backedUp && !hasMoved) || membership !== "member") return null;
  const save = () => openDialog(<BackupDialog />);
  if (!hasMoved)
    return (
      <Button className="nav-link backup-offer" onPress={save}>
        <KeyRound /> <span>Save a new backup</span>
      </Button>
    );
  return (
    <div className="note waiting backup-offer">
      <p>This community has moved to other relays, where your last backup cannot find it.</p>
      <Button className="link" onPress={save}>
        Save a new backup
      </Button>
    </div>
  );
}

/** A browser asks for permission only after a press, so the app has to offer once. */
function NotifyOffer() {
  const wanted = usePreferences((preferences) => preferences.notify);
  const [permission, setPermission] = useState(notificationPermission);
  if (!wanted || permission !== "default") return null;
  return (
    <div className="offer">
      <Button className="nav-link" onPress={() => Notification.requestPermission().then(setPermission)}>
        <Bell /> <span>Notify me of mentions</span>
      </Button>
      <IconButton icon={X} label="No notifications" onPress={() => prefer({ notify: false })} />
    </div>
  );
}

function CommunityMenu() {
  const community = useCommunity();
  const unread = useSeat((seat) => seat.unread);
  const channels = useChannels();
  const ask = useAsk();
  const markAllRead = () => {
    // Channels that are off screen may be unread without our knowing.
    const all = new Set([...unread.keys(), ...channels.filter(({ readable }) => readable).map(({ id }) => id)]);
    const at = nowIn(community.id);
    Promise.all([...all].map((channel) => ask("markRead", { channel, at }))).catch(complain);
  };
  const member = community.membership === "member";
  const trigger = (
    <Button className="community-name" aria-label={`${community.name} menu`}>
      <bdi>{community.name}</bdi>
      <ChevronDown />
    </Button>
  );
  return (
    <Menu trigger={trigger}>
      {may(community, "invites") && (
        <MenuItem icon={UserPlus} onAction={() => openDialog(<InviteDialog />)}>
          Invite people
        </MenuItem>
      )}
      {may(community, "channels") && (
        <MenuItem icon={Plus} onAction={() => openDialog(<ChannelDialog />)}>
          New channel
        </MenuItem>
      )}
      <MenuItem icon={CheckCheck} onAction={markAllRead}>
        Mark all as read
      </MenuItem>
      <MenuItem icon={Download} onAction={() => openDialog(<ExportDialog />)}>
        Export messages
      </MenuItem>
      <Separator />
      {pagesFor(community).map(({ slug, title, icon }) => (
        <MenuItem key={slug} icon={icon} onAction={() => go(community.id, slug)}>
          {title}
        </MenuItem>
      ))}
      {community.me.rank < OWNER_RANK && (
        <>
          <Separator />
          <MenuItem icon={DoorOpen} danger onAction={() => openDialog(member ? <LeaveDialog /> : <ForgetDialog />)}>
            {member ? "Leave community" : "Remove from this device"}
          </MenuItem>
        </>
      )}
    </Menu>
  );
}
