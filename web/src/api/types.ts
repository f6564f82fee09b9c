// Generated from crates/session/src/api. Do not edit.

export type AccountCall = { "method": "start", name: string, key: string | null, passphrase: string | null, 
/**
 * Those of the communities in the backup that `key` came from.
 */
addresses: Array<string> | null, } | { "method": "unlock", passphrase: string, 
/**
 * A backup's key, if the home's passphrase is forgotten. `passphrase` is then the backup's, and becomes the home's.
 */
key: string | null, } | { "method": "lock" } | { "method": "rename", name: string, } | { "method": "keepApart", on: boolean, } | { "method": "protect", passphrase: string | null, current: string | null, } | { "method": "backup", passphrase: string, current: string | null, 
/**
 * The caller has yet to hand the file to the member, so it counts as saved only after `countBackup`.
 */
uncounted: boolean | null, } | { "method": "countBackup", file: string, } | { "method": "draftKey" } | { "method": "preview", link: string, } | { "method": "join", link: string, } | { "method": "create", name: string, relays: Array<string>, } | { "method": "forget", target: string, 
/**
 * Even if the relays cannot be told of that, its files cannot be opened, or they hold queued work or the recovery key.
 */
force: boolean | null, };

export type DeviceCall = { "method": "offerLink", current: string | null, } | { "method": "confirmLink", digits: string, } | { "method": "awaitReceipt" } | { "method": "withdrawLink" } | { "method": "requestLink", code: string, } | { "method": "awaitLink" } | { "method": "restore", from: string, } | { "method": "syncDevices" } | { "method": "signingOut" } | { "method": "hide", on: boolean, } | { "method": "prefer", key: string, value: string | null, };

export type ChatCall = { "method": "follow", channel: string, } | { "method": "unfollow", channel: string, } | { "method": "markRead", channel: string, at: number, 
/**
 * The date of the first post that was on screen. Mentions before it stay unread.
 */
from: number | null, 
/**
 * Only this root and its replies.
 */
thread: string | null, 
/**
 * Only the posts that are in no thread.
 */
withoutThreads: boolean | null, } | { "method": "watchUnread", channels: Array<string>, firstOf: Array<Array<string>> | null, } | { "method": "markSeen", channel: string, post: Cursor, } | { "method": "typing" } | { "method": "send", channel: string, text: string, replyTo: string | null, mentions: Array<string>, 
/**
 * The root of the thread to post in.
 */
thread: string | null, 
/**
 * Also mentions whoever began that thread.
 */
mentionRoot: boolean | null, 
/**
 * The `record` of each uploaded file.
 */
files: Array<string> | null, 
/**
 * Those of them that were given with `later`, and that `place` has not uploaded.
 */
unplaced: Array<string> | null, } | { "method": "converse", member: string, stance: Stance | null, } | { "method": "takeRequests", on: boolean, } | { "method": "place", record: string, transfer: string | null, } | { "method": "discard", record: string, } | { "method": "react", channel: string, post: string, emoji: string, on: boolean, } | { "method": "edit", channel: string, post: string, text: string, } | { "method": "delete", channel: string, post: string, } | { "method": "cancel", post: string, } | { "method": "dismiss", post: string, } | { "method": "dismissAtRisk" } | { "method": "forgetRecoveryKey" } | { "method": "goOn" } | { "method": "verify" } | { "method": "cancelWork", work: string, } | { "method": "resumeWork", work: string, } | { "method": "leave" } | { "method": "pickRole", role: string, on: boolean, } | { "method": "leaveChannel", channel: string, };

export type ReadCall = { "method": "posts", channel: string, anchor: Anchor, 
/**
 * Only this root and its replies.
 */
thread: string | null, 
/**
 * Only the posts that are in no thread.
 */
withoutThreads: boolean | null, 
/**
 * Any number, which tells this series of pages from others that are read at the same time.
 */
pager: number | null, limit: number, fetch: boolean, } | { "method": "post", channel: string, post: Cursor, } | { "method": "news", after: NewsCursor | null, limit: number, } | { "method": "threads", channel: string, limit: number, } | { "method": "readMark", channel: string, thread: string | null, } | { "method": "pins", channel: string, } | { "method": "search", text: string, channel: string | null, limit: number, } | { "method": "unsearched", channel: string | null, fetch: boolean, 
/**
 * Fetches only about so many messages of each channel, the newest that are lacking.
 */
most: number | null, } | { "method": "exportIndex", channel: string | null, } | { "method": "exportPage", channel: string, after: Cursor | null, files: boolean, } | { "method": "members", channel: string | null, 
/**
 * Only the holders of this member role.
 */
role: string | null, query: string | null, offset: number, limit: number, } | { "method": "banned", query: string | null, offset: number, limit: number, } | { "method": "member", member: string, } | { "method": "select", since: number | null, until: number | null, invite: string | null, } | { "method": "arrivals", since: number, until: number, steps: number, } | { "method": "olderRequests", before: number | null, } | { "method": "lockout" } | { "method": "invites" } | { "method": "applicants" } | { "method": "queue" } | { "method": "queuedWork" } | { "method": "audit", by: string | null, voidOnly: boolean, 
/**
 * Leaves out the admissions, leaves and changes of key that count.
 */
decisionsOnly: boolean | null, offset: number, limit: number, } | { "method": "planUndo", by: string, since: number, includeLate: boolean | null, } | { "method": "planUndoEntry", action: string, } | { "method": "auditItems", action: string, } | { "method": "channelMembers", channel: string, } | { "method": "holders", role: string, } | { "method": "filters" } | { "method": "testFilters", text: string, } | { "method": "watch", muted: Array<string>, chosen: Array<string>, } | { "method": "openPush", payload: string, } | { "method": "trust" } | { "method": "fileServers" } | { "method": "recoveryKey" } | { "method": "planRecovery", recoveryKey: string, stolenAfter: string, };

export type StaffCall = { "method": "grant", member: string, role: string, 
/**
 * Without this, a grant that would cost the member their present role is refused.
 */
replace: boolean | null, } | { "method": "demote", member: string, 
/**
 * Without this, it also takes their member roles that are not open.
 */
keepRoles: boolean | null, } | { "method": "resign" } | { "method": "kick", members: Array<string>, channel: string | null, reason: string, 
/**
 * Locks them out at once, even while removals are being gathered into one change of key.
 */
now?: boolean, } | { "method": "ban", members: Array<string>, purge: boolean, 
/**
 * Also revokes the invites that they came by.
 */
revokeInvites: boolean | null, reason: string, 
/**
 * As for a kick.
 */
now?: boolean, } | { "method": "unban", members: Array<string>, 
/**
 * Without this, what a purge has hidden stays hidden. It also works on those who are no longer banned.
 */
restorePosts: boolean | null, } | { "method": "timeout", member: string, seconds: number, } | { "method": "pin", channel: string, post: string, at: number, on: boolean, } | { "method": "removePost", author: string, post: string, } | { "method": "removePosts", author: string, seconds: number, } | { "method": "setFilters", change: FiltersChange, } | { "method": "rotate", 
/**
 * A private channel, to change its key and not the community's.
 */
channel?: string, } | { "method": "configure", change: SettingsChange, } | { "method": "createChannel", private: boolean, 
/**
 * For a private one: the member role whose holders read it, for good.
 */
role: string | null, change: ChannelChange, } | { "method": "editChannel", channel: string, change: ChannelChange, } | { "method": "deleteChannel", channel: string, } | { "method": "addToChannel", channel: string, members: Array<string>, } | { "method": "saveRole", role: string | null, change: RoleChange, } | { "method": "saveMemberRole", role: string | null, change: MemberRoleChange, 
/**
 * For a new one: the least rank that may change, give or take it.
 */
managedBy: number | null, } | { "method": "giveRole", role: string, members: Array<string>, } | { "method": "takeRole", role: string, members: Array<string>, } | { "method": "deleteRole", role: string, } | { "method": "createInvite", seconds: number | null, 
/**
 * 100 if absent, and 0 for no limit.
 */
maxUses: number | null, needsApproval: boolean, withholdsHistory: boolean, } | { "method": "revokeInvite", invite: string, } | { "method": "reopenInvite", invite: string, } | { "method": "approve", members: Array<string>, } | { "method": "decline", members: Array<string>, } | { "method": "setRelays", relays: Array<string>, 
/**
 * They go even if not all of the history can be copied.
 */
anyway: boolean, } | { "method": "rescueRelays", relays: Array<string>, 
/**
 * The owner has agreed to `Trust.rescueRisk`. Without this the call is refused.
 */
acceptRisk: boolean, } | { "method": "retireRelays", 
/**
 * They go even if not all of the history can be copied.
 */
anyway: boolean, } | { "method": "setFileServers", servers: Array<string>, 
/**
 * Even if the new servers take no files, or not all can be copied.
 */
anyway: boolean, } | { "method": "copyFiles" } | { "method": "succeed", 
/**
 * Only the founder of a community that has none leaves it out.
 */
recoveryKey: string | null, 
/**
 * A member. If absent, the caller.
 */
heir: string | null, 
/**
 * The owner's last action before her key was stolen. Her later ones are undone, and the key is banned.
 */
stolenAfter: string | null, 
/**
 * Whom else to ban after a theft.
 */
ban: Array<string> | null, } | { "method": "switchFormat" } | { "method": "setCheckpoints", on: boolean, } | { "method": "acceptLoss", from: number, until: number, } | { "method": "reissue", action: string, } | { "method": "undo", by: string, since: number, 
/**
 * Also reverses the entries that `planUndo` gives as `late`.
 */
includeLate: boolean | null, } | { "method": "undoEntry", action: string, };

export type Failure = { message: string, 
/**
 * Set if the call may take effect all the same.
 */
unconfirmed?: boolean, };

export type Push = { "event": "account", account: Account, } | { "event": "community", community: Community, } | { "event": "layout", community: string, layout: Layout, } | { "event": "conversations", community: string, conversations: Conversations, } | { "event": "unread", community: string, channels: Array<Unread>, } | { "event": "posts", community: string, channel: string, new: Array<Post>, changed: Array<Post>, 
/**
 * New posts that have a `mark`. If that is lifted, the post comes in `new`.
 */
marked: Array<Post>, } | { "event": "mention", community: string, post: Post, } | { "event": "direct", community: string, post: Post, } | { "event": "delivery", community: string, delivery: Delivery, } | { "event": "transfer", transfer: string, done: number, total: number, } | { "event": "stale", community: string, } | { "event": "gap", community: string, } | { "event": "reports", community: string, } | { "event": "gapsChanged", community: string, channel: string, };

export type Account = { "state": "absent" } | { "state": "locked" } | { "state": "ready", name: string, npub: string, protected: boolean, 
/**
 * Each community has connections of its own.
 */
keepsApart: boolean, communities: Array<string>, 
/**
 * Why each of the home's other communities could not be opened.
 */
unopened: Array<string>, 
/**
 * Their ids, in the same order.
 */
unopenedIds: Array<string>, 
/**
 * Those of them whose files are damaged. Deleting the others' would lose sound data.
 */
damagedIds: Array<string>, 
/**
 * The communities in the last backup that this home wrote, or was restored from.
 */
backedUp: Array<string>, 
/**
 * The relays on which that backup will look for each community.
 */
backedUpRelays: { [key in string]: Array<string> }, 
/**
 * The communities that it would find in the member's list on one of those relays, whether or not it names them.
 */
restorable: Array<string>, 
/**
 * The communities that another of the member's devices is asking to join.
 */
askedElsewhere: Array<string>, 
/**
 * The communities from a backup, until the relays have been asked whether another device is asking to join them.
 */
unchecked: Array<string>, 
/**
 * How many other devices have lately used the account.
 */
otherDevices: number, 
/**
 * What `prefer` has set, on any device.
 */
settings: { [key in string]: string }, };

export type Backup = { name: string, 
/**
 * An `ncryptsec` (NIP-49).
 */
key: string, communities: Array<BackedUp>, };

export type BackedUp = { name: string, address: string, };

export type BackupSaved = { file: string, communities: Array<string>, };

export type Preview = { community: string, 
/**
 * Absent if the link is an address and not an invite.
 */
name: string | null, relays: Array<string>, };

export type Watch = { 
/**
 * The `event` of a request to a relay's `/push`.
 */
event: string, 
/**
 * While it is the same, a watch that has been made need not be made again.
 */
digest: string, 
/**
 * For the site's service worker, in hex. It has the member's key, so only a client in a browser gives it, and none under a passphrase.
 */
briefing: string | null, };

export type Subject = { "kind": "post", channel: string, thread: string | null, post: Cursor, } | { "kind": "work" };

export type Community = { id: string, name: string, description: string, me: Person, permissions: Array<Permission>, 
/**
 * The member has asked to give up their role, and nobody senior has confirmed it yet.
 */
steppingDown: boolean, 
/**
 * The member roles that the member has picked or given up, for which no steward has answered yet.
 */
picks: Array<RolePick>, membership: Membership, joining: Joining | null, 
/**
 * What a message would wait for.
 */
hold: Hold | null, caughtUp: boolean, 
/**
 * Over 500 mentions were missed, and the older ones are still being fetched, even if `caughtUp`.
 */
mentionsComing: boolean, 
/**
 * A flood of requests is still being read, so some applicants may not be listed yet.
 */
applicantsComing: boolean, relays: Array<string>, relaysReached: number, 
/**
 * Set while this device is copying much history to relays, for a refill or a move.
 */
copying: Copying | null, members: number, applicants: number, 
/**
 * Accounts that have left or been removed, but can still read until the key changes.
 */
awaitingLockout: number, 
/**
 * The latest five of those who were kicked or banned. `rotate` locks them out now.
 */
stillReading: Array<Person>, stillReadingCount: number, 
/**
 * Set for staff while too few relays have confirmed the current key for a lockout to be certain.
 */
keyUnconfirmed: KeyReach | null, heldUpBy: Array<Person>, 
/**
 * Staff who have done something that only a later version understands. If there are any, the app should be updated.
 */
newerVersionUsedBy: Array<Person>, 
/**
 * An earlier version founded it, and its owner has yet to call `switchFormat`.
 */
oldFormat: boolean, 
/**
 * Set while this device takes a voucher's word for the past, and for good if that word was false.
 */
checkpoint: Checkpoint | null, 
/**
 * How much of the whole log has been read, while that goes on.
 */
logPercent: number | null, 
/**
 * The member is the owner, the log is long enough to slow joins down, and she has never called `setCheckpoints`.
 */
offersCheckpoints: boolean, 
/**
 * This device has the recovery key, which should be written down and then forgotten.
 */
holdsRecoveryKey: boolean, 
/**
 * A link that the member has opened names a key that has not been found.
 */
behindLink: boolean, 
/**
 * Set while a member floods a followed channel with junk. It lists those who have signed any, which may be nobody.
 */
floodedBy: Array<Person> | null, 
/**
 * Items that wait for `resumeWork` or `cancelWork`. `queue` says why.
 */
held: number, 
/**
 * The staff actions among those.
 */
setAside: number, 
/**
 * Own messages that are saved, but on so few relays that all may be lying. The app keeps offering them to the others.
 */
atRisk: number, 
/**
 * The member's own staff actions that have turned out void, newest first.
 */
voidActions: Array<VoidAction>, 
/**
 * Milliseconds to add to this device's clock, before comparing it with any time here.
 */
clockCorrection: number, 
/**
 * For staff: a steward on some other device has lately said that it is online.
 */
stewardElsewhere: boolean, lockedDown: boolean, timedOutUntil: number | null, withholdHistory: boolean, 
/**
 * How many relays a sender must be caught up with, or 0 for a majority.
 */
sendQuorum: number, 
/**
 * The web app that the owner has chosen. It goes before an invite, with a `#` between.
 */
appUrl: string | null, 
/**
 * Why this device cannot write to its disk.
 */
diskTrouble: string | null, 
/**
 * Changes whenever the roster or the audit log may have.
 */
revision: number, };

export type Copying = { relays: Array<string>, 
/**
 * The events that most of those hold by now, and about how many there are.
 */
done: number, total: number, secondsLeft: number | null, 
/**
 * All that in words.
 */
text: string, };

export type Membership = "unknown" | "outside" | "joining" | "member" | "leaving" | "left" | "kicked" | "banned" | "unbanned";

export type Joining = { reason: string, 
/**
 * Whether waiting can still help.
 */
waiting: boolean, needsApproval: boolean, };

export type Hold = { kind: HoldKind, reason: string, };

export type HoldKind = "offline" | "relaysEmptied" | "unconfirmed" | "catchingUp" | "unverified" | "notAdmitted" | "noKey" | "awaitingRotation" | "behindLink" | "outdated" | "slowMode" | "uploading" | "earlierMessages" | "held";

export type Permission = "admit" | "kick" | "ban" | "unban" | "grant" | "demote" | "rotate" | "channels" | "roles" | "invites" | "settings" | "moderate";

export type KeyNotice = { 
/**
 * Its members' messages are queued until it has one.
 */
stopped: boolean, reason: string, 
/**
 * Who can make one.
 */
remedy: string, };

export type Layout = { 
/**
 * In the order to show them.
 */
channels: Array<Channel>, 
/**
 * The staff roles, seniors first.
 */
roles: Array<Role>, 
/**
 * By name.
 */
memberRoles: Array<MemberRole>, };

export type Channel = { id: string, name: string, topic: string, category: string, position: number, private: boolean, 
/**
 * The member role whose holders read it.
 */
role: string | null, 
/**
 * False for a private channel that this member may manage but is not in.
 */
readable: boolean, announcementOnly: boolean, 
/**
 * The member roles whose holders may post all the same.
 */
posters: Array<string>, slowModeSeconds: number, keyNotice: KeyNotice | null, 
/**
 * A change of relays lets the owner, who is not in it, see the times, sizes and mentions of its messages until then.
 */
lentToOwner: boolean, };

export type Role = { id: string, 
/**
 * Every community has it, and it cannot be changed.
 */
preset: boolean, name: string, rank: number, permissions: Array<Permission>, 
/**
 * `0xRRGGBB`.
 */
colour: number | null, };

export type Person = { key: string, name: string, rank: number, 
/**
 * The name of the staff role that they hold now.
 */
role: string | null, colour: number | null, 
/**
 * Their member roles.
 */
roles: Array<string>, banned: boolean, 
/**
 * The name could be taken for another member's, so show the start of the key beside it.
 */
confusable: boolean, 
/**
 * The name looks like that of someone senior, or claims a staff title that they lack.
 */
imitatesStaff: boolean, };

export type MemberRole = { id: string, name: string, colour: number | null, 
/**
 * Any member may pick it.
 */
open: boolean, 
/**
 * Any member may mention it. Otherwise only those who may moderate can.
 */
mentionable: boolean, 
/**
 * The least rank that may change, give or take it.
 */
managedBy: number, holders: number, };

export type MemberRoleChange = { name?: string, colour?: number, open?: boolean, mentionable?: boolean, };

export type RolePick = { role: string, on: boolean, };

export type Checkpoint = { voucher: Person, 
/**
 * The whole log has shown it to be false, and is what the device now goes by.
 */
refuted: boolean, 
/**
 * The whole log has yet to be read, and earlier posts wait for that. The check goes on for a while afterwards.
 */
provisional: boolean, };

export type Member = { present: boolean, 
/**
 * A ban hides all that they posted.
 */
purged: boolean, 
/**
 * A pardon has left their earlier posts hidden.
 */
purgeKept: boolean, 
/**
 * They were last put out by a ban, which has been lifted.
 */
pardoned: boolean, joinedAt: number | null, 
/**
 * Set if they have joined more than once.
 */
firstJoinedAt: number | null, invite: string | null, timedOutUntil: number | null, key: string, name: string, rank: number, 
/**
 * The name of the staff role that they hold now.
 */
role: string | null, colour: number | null, 
/**
 * Their member roles.
 */
roles: Array<string>, banned: boolean, 
/**
 * The name could be taken for another member's, so show the start of the key beside it.
 */
confusable: boolean, 
/**
 * The name looks like that of someone senior, or claims a staff title that they lack.
 */
imitatesStaff: boolean, };

export type Roster = { 
/**
 * The whole list, as runs of people with the same role.
 */
groups: Array<Group>, 
/**
 * Where in the whole list `people` starts.
 */
offset: number, people: Array<Person>, 
/**
 * A checkpoint has yet to be verified, so it has only the staff, recent newcomers and the authors of stored posts.
 */
partial: boolean, };

export type Group = { role: string | null, size: number, };

export type Trust = { owner: Person | null, 
/**
 * False in a community that 0.1.0 founded. Only its founder can change its owner.
 */
hasRecoveryKey: boolean, epoch: string | null, epochBy: Person | null, epochAt: number | null, 
/**
 * A hash of the roster, ranks, bans and epoch. There is none until a checkpoint has been verified.
 */
fingerprint: string | null, 
/**
 * Who may vouch for checkpoints. With nobody, they are off.
 */
vouchers: Array<Person>, 
/**
 * How many signed actions it was computed from.
 */
actions: number, address: string, relays: Array<Relay>, 
/**
 * The relays that the community has left. They are still read, but count for nothing.
 */
formerRelays: Array<Relay>, 
/**
 * What had yet to be copied from them, and by whom, when this app last changed the relays or tried to retire them.
 */
stillOwed: string | null, 
/**
 * The relays that are to stay, while a change that this device began is unfinished. The app goes on with it.
 */
movingTo: Array<string> | null, 
/**
 * Relays that were dropped lately, and should keep running: members still fetch their direct messages and blocks from them.
 */
graceRelays: Array<GraceRelay>, 
/**
 * What to tell an owner before `rescueRelays`.
 */
rescueRisk: string, };

export type Relay = { url: string, connected: boolean, caughtUp: boolean, primary: boolean, roundTripMs: number | null, withheld: number, damaged: number, refusal: string | null, };

export type GraceRelay = { url: string, until: number, };

export type Post = { id: string, channel: string, author: Person, at: number, 
/**
 * Markdown, exactly as written.
 */
text: string, edited: boolean, deleted: boolean, 
/**
 * Its author had been removed or restricted by the time this device saw it, so they could have backdated it.
 */
unverified: boolean, 
/**
 * Show it folded, with this reason. It notifies nobody.
 */
mark: PostMark | null, 
/**
 * It, or the post that it quotes, may have been edited or deleted in a part of the channel that this device lacks.
 */
unchecked: boolean, 
/**
 * Later messages that this device has yet to fetch may add to its reactions, or withdraw some.
 */
reactionsUnchecked: boolean, replyTo: Quote | null, 
/**
 * The first 16 digits of the ids of posts that its author had seen. Show it below those, whatever their dates.
 */
after: Array<string>, 
/**
 * The root of the thread that it is in.
 */
thread: string | null, 
/**
 * If it is such a root.
 */
replies: Replies | null, pinned: boolean, mentions: Array<Person>, 
/**
 * The member roles that it mentions, and whether it mentions everyone, as far as its author may.
 */
mentionsRoles: Array<string>, mentionsEveryone: boolean, 
/**
 * In any of those three ways.
 */
mentionsMe: boolean, files: Array<Attached>, reactions: Array<Reaction>, 
/**
 * For the member's own posts, if this device sent them.
 */
progress: Progress | null, };

export type Quote = { "state": "known", cursor: Cursor, author: Person, text: string, } | { "state": "missing" };

export type Reaction = { emoji: string, count: number, mine: boolean, };

export type Cursor = { at: number, id: string, };

export type Anchor = "newest" | { "before": Cursor } | { "after": Cursor } | { "from": Cursor };

export type Page = { 
/**
 * Oldest first.
 */
posts: Array<Post>, 
/**
 * Whether there may be more in the direction read.
 */
more: boolean, 
/**
 * Messages in this stretch under keys that this member has not been given. At least 1 without the current key.
 */
locked: number, 
/**
 * Whether a saved message, an edit or a deletion could be missing from what has been fetched.
 */
partial: boolean, 
/**
 * What this device may lack of this stretch, oldest first.
 */
gaps: Array<Gap>, };

export type Delivery = { id: string, channel: string, 
/**
 * Given while a post waits, and once it is given up. Absent for a reaction, an edit or a deletion.
 */
text: string | null, 
/**
 * Given along with `text`.
 */
thread: string | null, 
/**
 * So are these.
 */
replyTo: string | null, files: Array<Attached>, 
/**
 * Given in place of `text` for those.
 */
change: Change | null, progress: Progress, };

export type Change = { "kind": "edit", post: string, text: string, } | { "kind": "react", post: string, emoji: string, on: boolean, } | { "kind": "delete", post: string, };

export type Gap = { channel: string, from: number, 
/**
 * Included. Absent if it reaches the present.
 */
until: number | null, cause: GapCause, 
/**
 * The URLs of those that are `unread`, `lost` or `replaced`.
 */
relays: Array<string>, 
/**
 * False if those relays are so few that a saved message is missing only if others have lost or hidden it,
 * for what has `expired` or was `replaced`, for a loss that the owner has accepted, and for what is `uncarried` and no longer awaited.
 */
firm: boolean, };

export type GapCause = "unfetched" | "skipped" | "unread" | "noKey" | "unknownAddress" | "buried" | "lost" | "expired" | "uncarried" | "replaced" | "unverified";

export type PostMark = "overSlowMode" | "removalPending" | "unsynced" | "blockedWord" | "blockedDomain" | "tooManyMentions" | "repeated" | "newcomersLink";

export type Replies = { count: number, unread: number, lastAt: number, };

export type Thread = { root: string, 
/**
 * The root, or the latest reply if the root is deleted, hidden or not on this device.
 */
post: Post, replies: Replies, };

export type Pins = { 
/**
 * Newest first.
 */
posts: Array<Post>, 
/**
 * How many more are pinned, and are hidden or could not be fetched.
 */
missing: number, };

export type News = { 
/**
 * In the order of storing.
 */
new: Array<Post>, 
/**
 * Earlier ones that have been edited, deleted or reacted to.
 */
changed: Array<Post>, next: NewsCursor, more: boolean, };

export type NewsCursor = { posts: number, changes: number, };

export type Attached = { name: string, type: string, size: number, picture: Pixels | null, };

export type Pixels = { width: number, height: number, };

export type Upload = { name: string, type: string | null, 
/**
 * Sends the exact bytes, with whatever a camera wrote into them.
 */
keepMetadata: boolean | null, 
/**
 * Only encrypts it. `place` uploads it, and so does `send`, however long the servers take to come back.
 */
later: boolean | null, 
/**
 * The caller's own name for this transfer, under which its progress is pushed.
 */
transfer: string | null, };

export type Uploaded = { 
/**
 * For `send`. It holds the file's key.
 */
record: string, file: Attached, };

export type Download = { post: string, 
/**
 * For staff: the case in which the post is reported. Its files are then given though it is hidden, or this device lacks it.
 */
case?: string, 
/**
 * Its place among the post's files, from 0.
 */
index: number, part: FilePart, transfer: string | null, };

export type FilePart = "file" | "picture" | "preview";

export type FileServers = { servers: Array<string>, 
/**
 * If not, these are the relays, and only those that take files are used.
 */
listed: boolean, };

export type Filters = { words: Array<string>, domains: Array<string>, 
/**
 * Some of those are under a key that this device lacks.
 */
partial: boolean, 
/**
 * Different members and roles that one member may mention in 30 seconds.
 */
mentions: number, 
/**
 * In that time, the posts that may have the same links, and the channels that may get the same text.
 */
repeats: number, 
/**
 * In that time, the posts that may have the same text, even in one channel.
 */
anyRepeats: number, 
/**
 * For so long a newcomer posts no links, and begins conversations only with staff.
 */
newcomerWaitSeconds: number, 
/**
 * For so long a steward times out a flooder.
 */
floodTimeoutSeconds: number, 
/**
 * At so many joins in a minute a steward locks down.
 */
lockdownJoins: number, 
/**
 * Member roles whose holders no filter binds. Nor does any bind staff.
 */
exemptRoles: Array<string>, };

export type FiltersChange = { addWords?: Array<string>, removeWords?: Array<string>, addDomains?: Array<string>, removeDomains?: Array<string>, mentions?: number, repeats?: number, anyRepeats?: number, newcomerWaitSeconds?: number, floodTimeoutSeconds?: number, lockdownJoins?: number, exemptRoles?: Array<string>, unexemptRoles?: Array<string>, };

export type ReportCall = { "method": "report", post: string, reason: string | null, } | { "method": "ownBan", fetch: boolean | null, } | { "method": "appeal", text: string, } | { "method": "reports", list: CaseList | null, 
/**
 * Only the cases about this member, those that one has reported, or those that one of the staff has decided last.
 */
about: string | null, from: string | null, by: string | null, 
/**
 * Goes back further than 30 days.
 */
since: number | null, offset: number | null, limit: number, fetch: boolean | null, } | { "method": "decide", ruling: Ruling, cases: Array<string> | null, 
/**
 * All the waiting cases that this member alone has reported.
 */
from: string | null, 
/**
 * All that this one of the staff has closed.
 */
by: string | null, 
/**
 * Whoever has appealed is shown it.
 */
text: string | null, } | { "method": "notes", member: string, fetch: boolean | null, } | { "method": "addNote", member: string, text: string, } | { "method": "removeNote", member: string, note: string, };

export type CaseList = "waiting" | "appeals" | "closed";

export type Ruling = "resolved" | "dismissed" | "reopened";

export type Filed = { 
/**
 * False if it is still queued. It goes on by itself.
 */
saved: boolean, 
/**
 * The relays no longer had the reported post or one of its edits, so the staff have only the member's word of that.
 */
unproven: boolean, };

export type Cases = { cases: Array<Case>, 
/**
 * In the list that was asked for.
 */
total: number, 
/**
 * In the whole of those two lists.
 */
waiting: number, appeals: number, 
/**
 * Cases from before this may be missing. Null until the relays have been read.
 */
since: number | null, 
/**
 * Why later ones may be, in words.
 */
doubts: Array<string>, 
/**
 * They have filed so much that the rest of theirs was not read.
 */
flooders: Array<Person>, };

export type Case = { id: string, 
/**
 * The post's author, or whoever has appealed.
 */
about: Member, waiting: boolean, 
/**
 * One of the two.
 */
post: ReportedPost | null, ban: Ban | null, 
/**
 * Up to 50 reports, each reporter's first before anyone's second. Or the appeal.
 */
claims: Array<Statement>, reporters: number, 
/**
 * The last 50, the oldest first.
 */
decisions: Array<Decision>, 
/**
 * Only those who rank above its subject can read it.
 */
seniorsOnly: boolean, };

export type ReportedPost = { id: string, 
/**
 * Null for a direct message, and if nothing is proven.
 */
channel: string | null, 
/**
 * Where it was written, in words.
 */
place: string, direct: boolean, 
/**
 * What its author is proven to have written: the post, and then up to 8 edits from each reporter.
 */
versions: Array<Version>, 
/**
 * A reporter says that there was a version which is not among those.
 */
unproven: boolean, 
/**
 * Staff have hidden it.
 */
removed: boolean, };

export type Version = { 
/**
 * The date that its author gave it, and the name that they went by.
 */
at: number, name: string, text: string, edit: boolean, files: Array<Attached>, };

export type Statement = { id: string, by: Person, at: number, text: string, };

export type Decision = { ruling: Ruling, by: Person, at: number, text: string, };

export type Ban = { by: Person, at: number, 
/**
 * Empty if none was given. Null if it is under a key that this device lacks.
 */
reason: string | null, };

export type OwnBan = { ban: Ban, appeal: Statement | null, 
/**
 * It has yet to leave this device.
 */
queued: boolean, 
/**
 * Null while it waits.
 */
answer: Decision | null, 
/**
 * Why an appeal or an answer may be missing.
 */
doubts: Array<string>, };

export type Notes = { 
/**
 * The oldest first.
 */
notes: Array<Statement>, doubts: Array<string>, };

export type Progress = { "state": "queued", reason: string, } | { "state": "sending" } | { "state": "saved", acks: number, relays: number, } | { "state": "refused", reason: string, } | { "state": "unconfirmed", reason: string, } | { "state": "cancelled" };

export type Unread = { channel: string, 
/**
 * In an open direct conversation, every unread post counts.
 */
mentions: number, 
/**
 * The oldest of those.
 */
firstMention: Cursor | null, readAt: number, };

export type ChannelChange = { name?: string, topic?: string, category?: string, position?: number, announcementOnly?: boolean, posters?: Array<string>, slowModeSeconds?: number, };

export type RoleChange = { name?: string, rank?: number, permissions?: Array<Permission>, colour?: number, };

export type SettingsChange = { name?: string, description?: string, withholdHistory?: boolean, sendQuorum?: number, 
/**
 * The owner only. Empty for none.
 */
appUrl?: string, lockedDown?: boolean, };

export type Done = { 
/**
 * False if a majority of the relays do not hold it yet. The client goes on trying, even after a restart.
 */
saved: boolean, 
/**
 * Those whom it has kicked or banned can still read, until the key changes.
 */
stillReading: boolean, 
/**
 * A new invite's link. It is given only this once.
 */
link: string | null, 
/**
 * A new channel.
 */
channel: string | null, 
/**
 * The member role that was saved.
 */
role: string | null, 
/**
 * What an undo has not put back, or a copying has not found, a sentence for each.
 */
remains: Array<string>, };

export type Invite = { id: string, by: Person, expiresAt: number | null, maxUses: number | null, uses: number, needsApproval: boolean, withholdsHistory: boolean, revoked: boolean, 
/**
 * Its link names only relays that the community has left, and works no longer than one of those runs.
 */
leftBehind: boolean, };

export type Applicant = { person: Person, invite: string, askedAt: number, inviteExpired: boolean, 
/**
 * It was revoked in a lockdown while they waited, as when a raid is banned. Approve such requests only one by one.
 */
inviteRevoked: boolean, wasKicked: boolean, 
/**
 * Someone who is banned may have their invite, and so may be this applicant.
 */
invitePredatesBan: boolean, 
/**
 * How many more their invite may let in, if that limits them.
 */
usesLeft: number | null, };

export type Conversations = { 
/**
 * The last used first.
 */
all: Array<Conversation>, takesRequests: boolean, 
/**
 * Conversations and blocks from before a change or a wipe of the relays may be on the member's other devices alone.
 */
mayLackEarlier: boolean, 
/**
 * How many requests are not listed meanwhile, since their senders may be blocked. `takeRequests` lists them.
 */
heldRequests: number, 
/**
 * Some request is not listed until a lockdown, or its sender's timeout, is over.
 */
withholdsRequests: boolean, 
/**
 * There are more requests than are listed. `olderRequests` gives them.
 */
moreRequests: boolean, };

export type Conversation = { 
/**
 * Use it wherever a call takes a channel.
 */
channel: string, with: Person, state: ConversationState, 
/**
 * The other is no longer a member, so nothing can be sent.
 */
ended: boolean, 
/**
 * It is a request that claims to precede a lockdown or its sender's timeout, and may be backdated. Do not count it as news.
 */
unverified: boolean, 
/**
 * The time of its last post or decision, or 0.
 */
usedAt: number, };

export type ConversationState = "request" | "open" | "closed" | "blocked";

export type OlderRequests = { 
/**
 * The latest first.
 */
requests: Array<OlderRequest>, 
/**
 * The time before which there may be more.
 */
next: number | null, 
/**
 * Too few relays have answered, so some may be missing.
 */
partial: boolean, };

export type OlderRequest = { from: Person, at: number, };

export type Stance = "open" | "closed" | "blocked";

export type ExportIndex = { community: string, name: string, channels: Array<ExportedChannel>, };

export type ExportedChannel = { id: string, name: string, topic: string, unreadable: Array<string>, path: string, };

export type ExportPage = { 
/**
 * One post on each, oldest first.
 */
lines: string, posts: number, files: Array<ExportedFile>, 
/**
 * Absent on the last page.
 */
next: Cursor | null, };

export type ExportedFile = { post: string, index: number, path: string, };

export type AuditEntry = { id: string, 
/**
 * As its signer claims.
 */
at: number, by: Person, 
/**
 * Absent for the owner, and for an action that names no grant.
 */
under: Grant | null, 
/**
 * Its signer acted as the owner, whoever that is now.
 */
asOwner: boolean, kind: string, summary: string, 
/**
 * The tags in `summary` that follow a name which nobody else has.
 */
needlessTags: Array<string>, reason: string | null, counts: boolean, 
/**
 * Why it does not count.
 */
verdict: string, reissuable: boolean, 
/**
 * It counts, and is of a kind that `undoEntry` reverses.
 */
undoable: boolean, 
/**
 * How many accounts or changes `summary` only counts. `auditItems` lists them all.
 */
unnamed: number, };

export type Grant = { id: string, rank: number, by: Person, };

export type UndoPlan = { 
/**
 * What will be done, a sentence for each step.
 */
steps: Array<string>, 
/**
 * What cannot be undone.
 */
left: Array<AuditEntry>, 
/**
 * What staff must still put back afterwards, a sentence for each.
 */
remains: Array<string>, 
/**
 * Entries that reached this device within the period but claim to be older, and are left alone.
 */
late: Array<AuditEntry>, 
/**
 * For `planUndo`: its `by` still has a staff role, which `demote` would take.
 */
has_role: boolean, };

export type RecoveryPlan = { 
/**
 * How many entries of the log cease to count.
 */
undone: number, 
/**
 * The stolen key, and then those who came by an invite that is undone.
 */
banned: Array<Person>, 
/**
 * The others who cease to be members, since the stolen key had let them in. They can ask to join again.
 */
removed: Array<Person>, 
/**
 * Members who stay, and lose a role or a private channel that the stolen key had given them.
 */
lowered: Array<Person>, 
/**
 * Those whose ban, kick or demotion is undone.
 */
restored: Array<Person>, 
/**
 * Those who lose a role that the stolen key had opened.
 */
stripped: Array<Person>, };

export type Lockout = { 
/**
 * Banned accounts that still hold the current key.
 */
silenced: number, 
/**
 * Those that do not, while too few relays have confirmed that key for every sender to be sure to learn of it.
 */
unconfirmed: number, lockedOut: number, };

export type KeyReach = { holders: number, needed: number, relays: number, };

export type QueuedWork = { id: string, summary: string, 
/**
 * Why it is held. Absent while it is only waiting for the relays.
 */
setAside: string | null, };

export type VoidAction = { 
/**
 * Its entry in the audit log.
 */
id: string, 
/**
 * Follows the member's name: "banned ana#1a2b3c4d".
 */
summary: string, };

export type QueuedItem = { id: string, kind: WorkKind, summary: string, 
/**
 * What it says, if it is a message.
 */
text: string | null, 
/**
 * Why it waits for `resumeWork` or `cancelWork`.
 */
held: string | null, };

export type WorkKind = "message" | "staff" | "join" | "leave" | "pick" | "block" | "report" | "handOver";
