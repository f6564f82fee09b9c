import type { Community, Permission, Role } from "../api/types";

export const OWNER_RANK = 100;

export const PERMISSIONS: Record<Permission, string> = {
  admit: "Let people in",
  invites: "Make and revoke invites",
  moderate: "Time out, remove messages, slow mode, lockdown and @everyone",
  kick: "Kick",
  ban: "Ban",
  unban: "Lift bans",
  rotate: "Change the key",
  grant: "Give staff roles",
  demote: "Take staff roles away",
  roles: "Edit roles",
  channels: "Edit channels",
  settings: "Edit settings",
};

export const grantable = ({ me, permissions }: Community, role: Role) =>
  role.rank < me.rank && role.permissions.every((each) => permissions.includes(each));
