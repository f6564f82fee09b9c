import {
  Copy,
  Ellipsis,
  Flag,
  Link2,
  MessagesSquare,
  Pencil,
  Pin,
  PinOff,
  Reply,
  ShieldX,
  Trash2,
  UserRound,
} from "lucide-react";
import { Toolbar } from "react-aria-components";
import type { Post } from "../api/types";
import { useConversation } from "../direct/conversations";
import { OWNER_RANK } from "../manage/permissions";
import { showProfile } from "../people/Profile";
import { ReportDialog } from "../reports/ReportDialog";
import { may, report, useAsk, useCommunity } from "../state/community";
import { complain, openDialog, toast } from "../state/overlays";
import { goTo, threadHref } from "../state/route";
import { IconButton } from "../ui/Button";
import { FormDialog, Menu, MenuItem } from "../ui/Overlay";
import { editOf, type Intent } from "./drafts";
import { EmojiButton } from "./EmojiPicker";
import { linkTo } from "./links";
import { gist } from "./markup";

interface Props {
  post: Post;
  inThread: boolean;
  onIntent(intent: Intent): void;
}

const copy = (text: string, said: string) => navigator.clipboard.writeText(text).then(() => toast(said), complain);

export function PostActions({ post, inThread, onIntent }: Props) {
  const community = useCommunity();
  const ask = useAsk();
  const mine = post.author.key === community.me.key;
  const isDirect = useConversation(post.channel) !== undefined;
  const about = { channel: post.channel, post: post.id };
  const excerpt = <blockquote className="excerpt">{gist(post)}</blockquote>;
  const remove = () => ask("removePost", { author: post.author.key, post: post.id }).then(report("Message removed."));
  const pin = () =>
    ask("pin", { ...about, at: post.at, on: !post.pinned }).then(
      report(post.pinned ? "Unpinned." : "Pinned."),
      complain,
    );
  const deleting = (
    <FormDialog title="Delete your message?" submit="Delete" tone="danger" onSubmit={() => ask("delete", about)}>
      {excerpt}
      <p>Everyone’s app will stop showing it. People who have already read it may have kept a copy.</p>
    </FormDialog>
  );
  const removing = (
    <FormDialog title="Remove this message?" submit="Remove" tone="danger" onSubmit={remove}>
      {excerpt}
      <p>Everyone’s app will hide it. The removal goes in the audit log under your name.</p>
    </FormDialog>
  );
  if (community.membership !== "member") return null;
  const reporting = () => openDialog(<ReportDialog post={post} isDirect={isDirect} />);
  const mayReport = !mine && post.author.rank < OWNER_RANK;
  // A direct message has no other witness.
  if (post.deleted)
    return (
      isDirect &&
      mayReport && (
        <div className="post-actions-track">
          <Toolbar className="post-actions" aria-label="Message actions">
            <IconButton icon={Flag} label="Report" onPress={reporting} />
          </Toolbar>
        </div>
      )
    );
  return (
    <div className="post-actions-track">
      <Toolbar className="post-actions" aria-label="Message actions">
        <EmojiButton label="React" onPick={(emoji) => ask("react", { ...about, emoji, on: true }).catch(complain)} />
        <IconButton icon={Reply} label="Reply" onPress={() => onIntent({ kind: "reply", post })} />
        {!inThread && !isDirect && (
          <IconButton
            icon={MessagesSquare}
            label="Reply in a thread"
            onPress={() => goTo(threadHref(community.id, post.channel, post.id))}
          />
        )}
        {mine && <IconButton icon={Pencil} label="Edit" onPress={() => onIntent(editOf(community.id, post))} />}
        <Menu trigger={<IconButton icon={Ellipsis} label="More" />}>
          <MenuItem icon={Copy} onAction={() => copy(post.text, "Copied.")}>
            Copy text
          </MenuItem>
          <MenuItem
            icon={Link2}
            onAction={() => copy(linkTo(community, post), "Copied. The link opens only for those who can read this.")}
          >
            Copy link
          </MenuItem>
          {!isDirect && may(community, "moderate") && (
            <MenuItem icon={post.pinned ? PinOff : Pin} onAction={pin}>
              {post.pinned ? "Unpin" : "Pin"}
            </MenuItem>
          )}
          <MenuItem icon={UserRound} onAction={() => showProfile(post.author)}>
            About the author
          </MenuItem>
          {mayReport && (
            <MenuItem icon={Flag} danger onAction={reporting}>
              Report
            </MenuItem>
          )}
          {mine && (
            <MenuItem icon={Trash2} danger onAction={() => openDialog(deleting)}>
              Delete
            </MenuItem>
          )}
          {!isDirect && may(community, "moderate", post.author) && (
            <MenuItem icon={ShieldX} danger onAction={() => openDialog(removing)}>
              Remove for everyone
            </MenuItem>
          )}
        </Menu>
      </Toolbar>
    </div>
  );
}
