import { ReportsPage } from "../reports/ReportsPage";
import { Banner } from "../shell/Banner";
import { Topbar } from "../shell/Topbar";
import { steadyRows } from "../ui/aim";
import { AuditPage } from "./AuditPage";
import { ChannelsPage } from "./ChannelsPage";
import { OnceVerified } from "./Checkpoints";
import { FiltersPage } from "./FiltersPage";
import { InvitesPage } from "./InvitesPage";
import { MembersPage } from "./MembersPage";
import type { ManagePage } from "./pages";
import { RaidPage } from "./RaidPage";
import { RolesPage } from "./RolesPage";
import { SettingsPage } from "./SettingsPage";
import { TrustPage } from "./TrustPage";

const VIEWS = {
  settings: SettingsPage,
  channels: ChannelsPage,
  roles: RolesPage,
  members: MembersPage,
  invites: InvitesPage,
  reports: ReportsPage,
  filters: FiltersPage,
  raid: RaidPage,
  audit: AuditPage,
  trust: TrustPage,
};

/** The others list members, bans or past actions, of which a checkpoint has few. */
const WITHOUT_WHOLE_LOG = ["settings", "channels", "filters", "trust"];

export function ManageView({ page }: { page: ManagePage }) {
  const View = VIEWS[page.slug];
  return (
    <main className="place">
      <Topbar icon={page.icon} title={page.title} />
      <Banner />
      {/* biome-ignore lint/a11y/noNoninteractiveTabindex: the keyboard must be able to scroll it */}
      <div className="page" key={page.slug} tabIndex={0} ref={steadyRows}>
        {WITHOUT_WHOLE_LOG.includes(page.slug) ? (
          <View />
        ) : (
          <OnceVerified>
            <View />
          </OnceVerified>
        )}
      </div>
    </main>
  );
}
