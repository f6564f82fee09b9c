import { Check, CircleAlert, Clock, CornerUpRight } from "lucide-react";
import { memo, use, useState } from "react";
import type { Change, Delivery, Person, Post, PostMark, Progress, Quote } from "../api/types";
import { showProfile } from "../people/Profile";
import { useTint } from "../roles/hooks";
import { CommunityId, useAsk, useSeat } from "../state/community";
import { complain } from "../state/overlays";
import { go } from "../state/route";
import { dismissDelivery } from "../state/store";
import { useZone } from "../state/time";
import { Boundary } from "../ui/Boundary";
import { moment, number, time } from "../ui/format";
import { Arms, Name, RoleBadge } from "../ui/Person";
import { Spinner } from "../ui/Ring";
import { Attachments, FileNames } from "./Attachments";
import type { Intent } from "./drafts";
import { Markdown } from "./Markdown";
import { gist, plain } from "./markup";
import { PostActions } from "./PostActions";
import { ThreadLine } from "./Threads";

/** Anyone can add any number, and must not be able to fill the screen that way. */
const MOST_REACTIONS = 20;

const MARKS: Record<PostMark, string> = {
  overSlowMode: "Sent faster than slow mode allows",
  removalPending: "Staff may have removed or restricted its author",
  unsynced: "Checking that its author may still post",
  blockedWord: "Filtered: it has a blocked word",
  blockedDomain: "Filtered: it has a blocked domain",
  tooManyMentions: "Filtered: too many mentions",
  repeated: "Filtered: repeated too often",
  newcomersLink: "Filtered: a link from a newcomer",
};

const BACKDATED =
  "They could no longer post freely here when this device fetched the message, so they could have written it later than its date says.";

interface Props {
  post: Post;
  /** Follows another by the same author, so it needs no heading. */
  continued: boolean;
  progress: Progress | null;
  /** The member's edits, reactions and deletion that the relays have not saved. */
  changes?: Delivery[];
  inThread: boolean;
  latestOwn: boolean;
  sought: boolean;
  onIntent(intent: Intent): void;
}

export const unshowable = () => <p className="deleted">This message cannot be shown.</p>;

/** Whatever goes wrong in drawing one post costs only that post. Its author stays in view, for staff to act on. */
export const PostRow = memo(function PostRow(props: Props) {
  const { post } = props;
  const fallback = () => (
    <article className="post" data-post={post.id} tabIndex={-1}>
      <Boundary subject={post} fallback={() => null}>
        <Heading author={post.author} />
      </Boundary>
      <div className="post-body">{unshowable()}</div>
    </article>
  );
  return (
    <Boundary subject={post} fallback={fallback}>
      <Row {...props} />
    </Boundary>
  );
});

/** Hundreds are made each second in a busy channel, so a row is plain elements until it is pointed at or focused. */
function Row({ post, continued, progress, changes, inThread, latestOwn, sought, onIntent }: Props) {
  const [hovered, setHovered] = useState(false);
  const [focused, setFocused] = useState(false);
  const [unfolded, setUnfolded] = useState(false);
  const folded = !unfolded && !post.deleted && post.mark;
  useZone();
  const tabIndex = focused ? 0 : -1;
  const mentioned = !post.deleted && post.mentionsMe;
  return (
    <article
      className="post"
      data-post={post.id}
      data-continued={continued || undefined}
      data-mentioned={mentioned || undefined}
      data-sought={sought || undefined}
      tabIndex={-1}
      onPointerMove={({ pointerType, currentTarget, target }) =>
        // React passes on the events of the row's popovers too, and one that closes under the pointer is never left.
        setHovered(pointerType === "mouse" && currentTarget.contains(target as Node))
      }
      onPointerLeave={() => setHovered(false)}
      onFocus={() => setFocused(true)}
      onBlur={({ currentTarget, relatedTarget }) =>
        setFocused(currentTarget.contains(relatedTarget) || Boolean(relatedTarget?.closest(".popover")))
      }
    >
      {post.replyTo && !post.deleted && <QuoteLine quote={post.replyTo} channel={post.channel} tabIndex={tabIndex} />}
      {continued ? (
        (hovered || focused) && <time className="margin-time">{time(post.at)}</time>
      ) : (
        <Heading author={post.author} tabIndex={tabIndex}>
          <time title={hovered ? moment(post.at) : undefined}>{time(post.at)}</time>
          {post.pinned && !post.deleted && <span className="chip">Pinned</span>}
          {(post.unverified || post.author.banned) && (
            <span className="chip waiting" title={post.unverified ? BACKDATED : undefined}>
              {post.author.banned ? "Banned" : "May be backdated"}
            </span>
          )}
        </Heading>
      )}
      <div className="post-body">
        {post.mark && !post.deleted && (
          <p className="progress">
            <CircleAlert /> {MARKS[post.mark]}
            <button
              type="button"
              className="link"
              tabIndex={tabIndex}
              aria-expanded={unfolded}
              onClick={() => setUnfolded(!unfolded)}
            >
              {unfolded ? "Hide" : "Show"}
            </button>
          </p>
        )}
        {post.deleted ? (
          <p className="deleted">Deleted by its author</p>
        ) : (
          !folded && <Markdown text={post.text} mentions={post} edited={post.edited} unfolded={sought} />
        )}
        {post.files.length > 0 && !folded && <Attachments post={post} />}
        {post.reactions.length > 0 && !post.deleted && <Reactions post={post} tabIndex={tabIndex} />}
        {post.replies && !inThread && <ThreadLine post={post} replies={post.replies} />}
        {progress && progress.state !== "saved" && <Waiting id={post.id} progress={progress} />}
        {changes && <Changes changes={changes} />}
      </div>
      {progress?.state === "saved" && !post.deleted && !changes && (
        <span className="saved" data-latest={latestOwn || undefined}>
          <Check />
          <span>
            Saved
            <span className="on-request">
              {" "}
              on {progress.acks} of {progress.relays} relays
            </span>
          </span>
        </span>
      )}
      {(hovered || focused) && <PostActions post={post} inThread={inThread} onIntent={onIntent} />}
    </article>
  );
}

export function Heading({
  author,
  tabIndex,
  children,
}: {
  author: Person;
  tabIndex?: number;
  children?: React.ReactNode;
}) {
  const tint = useTint(author);
  return (
    <header>
      <button type="button" className="author" tabIndex={tabIndex} onClick={() => showProfile(author)}>
        <Arms id={author.key} />
        <Name person={author} tint={tint} />
      </button>
      <RoleBadge role={author.role} colour={author.colour} />
      {children}
    </header>
  );
}

function QuoteLine({ quote, channel, tabIndex }: { quote: Quote; channel: string; tabIndex: number }) {
  const community = use(CommunityId);
  if (quote.state === "missing") {
    return (
      <p className="quote">
        <CornerUpRight /> <i>Replying to a message that is gone, or not loaded yet</i>
      </p>
    );
  }
  return (
    <button type="button" className="quote" tabIndex={tabIndex} onClick={() => go(community, channel, quote.cursor)}>
      <CornerUpRight /> <span className="unseen">Replying to</span> <Name person={quote.author} />{" "}
      <bdi>{plain(quote.text)}</bdi>
    </button>
  );
}

function Reactions({ post, tabIndex }: { post: Post; tabIndex: number }) {
  const ask = useAsk();
  const hidden = post.reactions.length - MOST_REACTIONS;
  const shown =
    hidden > 0
      ? post.reactions.toSorted((a, b) => Number(b.mine) - Number(a.mine) || b.count - a.count).slice(0, MOST_REACTIONS)
      : post.reactions;
  return (
    <div className="reactions">
      {shown.map(({ emoji, count, mine }) => (
        <button
          key={emoji}
          type="button"
          tabIndex={tabIndex}
          aria-pressed={mine}
          onClick={() => ask("react", { channel: post.channel, post: post.id, emoji, on: !mine }).catch(complain)}
        >
          <bdi>{emoji}</bdi> {number(count)}
        </button>
      ))}
      {hidden > 0 && <span className="help">and {number(hidden)} more</span>}
    </div>
  );
}

function Changes({ changes }: { changes: Delivery[] }) {
  return changes.map(({ id, change, progress }) => (
    <div key={id} className="change">
      {change && progress.state !== "sending" && <ChangeLine change={change} />}
      <Waiting id={id} progress={progress} />
    </div>
  ));
}

const quoteOf = (post?: Post): Quote =>
  post && !post.deleted
    ? { state: "known", cursor: post, author: post.author, text: gist(post) }
    : { state: "missing" };

/** One of the member's own messages that no one else has seen yet. */
export function PendingRow({
  delivery,
  answered,
  continued,
  changes,
}: { delivery: Delivery; answered?: Post } & Pick<Props, "continued" | "changes">) {
  const me = useSeat((seat) => seat.community.me);
  return (
    <article className="post pending" data-continued={continued || undefined} tabIndex={-1}>
      {delivery.replyTo && <QuoteLine quote={quoteOf(answered)} channel={delivery.channel} tabIndex={-1} />}
      {!continued && <Heading author={me} tabIndex={-1} />}
      <div className="post-body">
        <Boundary fallback={unshowable}>
          <Markdown text={delivery.text ?? ""} />
        </Boundary>
        <FileNames files={delivery.files} />
        <Waiting id={delivery.id} progress={delivery.progress} />
        {changes && <Changes changes={changes} />}
      </div>
    </article>
  );
}

export function ChangeLine({ change }: { change: Change }) {
  const [label, text] =
    change.kind === "edit"
      ? ["Your edit: ", change.text]
      : change.kind === "react"
        ? [change.on ? "Your reaction: " : "Taking back your reaction: ", change.emoji]
        : ["Deleting your message", ""];
  return (
    <p>
      <i>{label}</i>
      <bdi>{text}</bdi>
    </p>
  );
}

export function Waiting({ id, progress }: { id: string; progress: Progress }) {
  const ask = useAsk();
  const community = use(CommunityId);
  switch (progress.state) {
    case "sending":
      return (
        <p className="progress sending">
          <Spinner /> Sending…
        </p>
      );
    case "queued":
      return (
        <p className="progress queued">
          <Clock /> Queued: {progress.reason}
          <button type="button" className="link" onClick={() => ask("cancel", { post: id }).catch(complain)}>
            Cancel
          </button>
        </p>
      );
    case "refused":
    case "unconfirmed":
      return (
        <p className="progress refused">
          <CircleAlert /> {progress.state === "refused" ? "Not sent" : "May or may not have been sent"}:{" "}
          {progress.reason}
          <button
            type="button"
            className="link"
            onClick={() => ask("dismiss", { post: id }).then(() => dismissDelivery(community, id), complain)}
          >
            Dismiss
          </button>
        </p>
      );
  }
}
