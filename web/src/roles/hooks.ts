// Member roles, of which a member may hold many. Staff roles are in `manage/RolesPage.tsx`.

import type { Community, MemberRole, Person } from "../api/types";
import { may, useSeat } from "../state/community";

export const useMemberRoles = () => useSeat((seat) => seat.layout.memberRoles);

/** That of the first role by name that they hold and that has one. */
export const useTint = ({ roles }: Person) =>
  useSeat(({ layout }) =>
    roles.length === 0
      ? null
      : layout.memberRoles.find(({ id, colour }) => colour !== null && roles.includes(id))?.colour,
  );

export const mayEdit = (community: Community, role: MemberRole) =>
  may(community, "roles") && community.me.rank >= role.managedBy;

export const mayGive = (community: Community, role: MemberRole) =>
  mayEdit(community, role) && may(community, "channels");

export const mayTake = (community: Community, role: MemberRole, { key, rank }: Person) =>
  mayGive(community, role) && (key === community.me.key || rank < community.me.rank);
