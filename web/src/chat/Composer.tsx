import { Lock, Pencil, Reply, SendHorizontal, Timer, X } from "lucide-react";
import {
  type KeyboardEvent,
  useCallback,
  useEffect,
  useEffectEvent,
  useId,
  useLayoutEffect,
  useRef,
  useState,
} from "react";
import { onPush } from "../api/connection";
import type { Channel, Community, Conversation, Delivery, Person } from "../api/types";
import { useConversation } from "../direct/conversations";
import { useMemberRoles } from "../roles/hooks";
import { useAsk, useCommunity } from "../state/community";
import { complain } from "../state/overlays";
import { useStore } from "../state/store";
import { useNow } from "../state/time";
import { IconButton } from "../ui/Button";
import { count, duration, moment } from "../ui/format";
import { Name, PersonLine, RoleBadge } from "../ui/Person";
import { amend, type Editable, editOf, giveBack, type Intent, useChannelDraft } from "./drafts";
import { EmojiButton } from "./EmojiPicker";
import type { Feed } from "./feed";
import { prose } from "./markup";
import { type Crowd, idOf, stillNamed, useMentionChoices } from "./mentions";
import type { Reading } from "./reading";
import { AttachButton, DropZone, Outgoing, Tray, useStaged } from "./Tray";
import { attach, sendInTurn } from "./uploads";

const TYPING_MS = 5000;
const ENDED = ["cancelled", "refused", "unconfirmed"];

function barrier(
  { me, membership, permissions, timedOutUntil, lockedDown }: Community,
  channel: Channel,
  now: number,
  direct?: Conversation,
): string | undefined {
  if (membership !== "member") return "Only members can post.";
  if (direct?.ended) return `${channel.name} is no longer a member, so this conversation has ended.`;
  if (direct?.state === "blocked") return `Unblock ${channel.name} to write to them.`;
  if (direct && direct.state !== "closed") return;
  if (timedOutUntil !== null && timedOutUntil > now)
    return `A moderator timed you out. You can post again from ${moment(timedOutUntil)}.`;
  if (permissions.length === 0 && lockedDown) return "Only staff can post during a lockdown.";
  if (permissions.length === 0 && channel.announcementOnly && !channel.posters.some((role) => me.roles.includes(role)))
    return `Only staff${channel.posters.length > 0 ? " and certain roles" : ""} can post in this channel.`;
}

interface Props {
  channel: Channel;
  feed: Feed;
  reading: Reading;
  onIntent(intent?: Intent): void;
}

export function Composer(props: Props) {
  const reason = barrier(useCommunity(), props.channel, useNow(1000), useConversation(props.channel.id));
  return (
    <div className="composer">
      <Outgoing draft={props.feed.draft} />
      {reason ? (
        <p className="barrier">
          <Lock /> {reason}
        </p>
      ) : (
        <Editor {...props} />
      )}
    </div>
  );
}

function Editor({ channel, feed, reading, onIntent }: Props) {
  const ask = useAsk();
  const { id: community, me, permissions } = useCommunity();
  const roles = useMemberRoles();
  const box = useRef<HTMLTextAreaElement>(null);
  const listId = useId();
  const typedAt = useRef(0);
  const lastSent = useRef<Promise<Editable | undefined>>(undefined);
  const { intent, shelved, named, text: unsent } = useChannelDraft(feed.draft);
  const editing = intent?.kind === "edit" ? intent.post : undefined;
  const text = editing?.text ?? unsent;
  const staged = useStaged(feed.draft);
  // An edit may remove a file's caption, and the client refuses any other empty one.
  const isEmpty = text.trim() === "" && editing === undefined && staged.length === 0;
  const place = `${useConversation(channel.id) ? "@" : "#"}${channel.name}${feed.thread ? ", in this thread" : ""}`;
  const purpose = intent && intent.kind + intent.post.id;
  /** Where the member is typing, or 0 once the caret has gone elsewhere. */
  const [caret, setCaret] = useState(0);
  const [highlighted, setHighlighted] = useState(0);
  const speakers = useCallback(
    () =>
      feed.store
        .getState()
        .posts.map((post) => post.author)
        .filter(({ key }) => key !== me.key)
        .reverse(),
    [feed, me.key],
  );
  const { query, choices, isCurrent, met } = useMentionChoices(channel.id, text.slice(0, caret), speakers);
  const choice = choices[highlighted % choices.length];

  const write = (text: string, people = named) =>
    editing
      ? onIntent({ kind: "edit", post: { id: editing.id, text }, isChanged: true })
      : amend(feed.draft, { text, named: people });

  useEffect(() => {
    // On a phone, focus would raise the keyboard over the channel just opened.
    if (purpose || matchMedia("(pointer: fine)").matches) box.current?.focus();
  }, [purpose]);
  // biome-ignore lint/correctness/useExhaustiveDependencies: the box grows with its text
  useLayoutEffect(() => {
    const frame = box.current?.parentElement;
    if (!box.current || !frame) return;
    // If the frame shrank meanwhile, the timeline would grow and be scrolled back, as if by the reader.
    frame.style.minHeight = `${frame.offsetHeight}px`;
    box.current.style.height = "auto";
    box.current.style.height = `${box.current.scrollHeight}px`;
    frame.style.minHeight = "";
  }, [text]);

  /** The messages that were cancelled or given up. An edit of one would reach nobody. */
  const ended = useRef(new Set<string>());
  useEffect(
    () =>
      onPush((push) => {
        if (push.event === "delivery" && ENDED.includes(push.delivery.progress.state))
          ended.current.add(push.delivery.id);
      }),
    [],
  );

  /** Replaces `back` characters before the caret. */
  const insert = (addition: string, back = 0, person?: Person) => {
    const area = box.current as HTMLTextAreaElement;
    const before = area.value.slice(0, area.selectionStart - back) + addition;
    // React does not notice `setRangeText`, and would then ignore the Backspace that undoes it.
    area.value = before + area.value.slice(area.selectionEnd);
    area.setSelectionRange(before.length, before.length);
    write(area.value, person ? [...named, person] : named);
    setCaret(area.selectionStart);
    if (document.activeElement !== area) requestAnimationFrame(() => area.focus());
  };
  const complete = (chosen: Person | Crowd) =>
    insert(`${chosen.name} `, query?.length, "key" in chosen ? chosen : undefined);
  /** The name that was to be completed while the list was still that of its earlier letters. */
  const awaited = useRef<string>(undefined);
  const choose = () => {
    awaited.current = isCurrent ? undefined : query;
    if (isCurrent && choice) complete(choice);
  };
  const chooseLate = useEffectEvent(() => {
    if (query !== undefined && awaited.current === query) choose();
    awaited.current = undefined;
  });
  useEffect(() => void (isCurrent && chooseLate()), [isCurrent]);

  const send = () => {
    // The first of several lines keeps its indentation, as the others do.
    const said = text.trim().includes("\n") ? text.trimEnd().replace(/^\s*\n/, "") : text.trim();
    if (isEmpty) return;
    const edited = () => feed.store.getState().posts.find(({ id }) => id === editing?.id);
    const isUnsaved = ({ change, progress }: Delivery) => change?.post === editing?.id && progress.state !== "saved";
    const isBeingChanged = () => [...(useStore.getState().seats[community]?.deliveries.values() ?? [])].some(isUnsaved);
    if (editing && said === edited()?.text && !isBeingChanged()) return onIntent(undefined);
    const answered = intent?.kind === "reply" ? intent.post : undefined;
    const addressed = answered ? [answered.author] : [];
    const people = [...stillNamed(named, [...met.values(), ...roles], prose(said)), ...addressed];
    const mentions = [...new Set(people.map(({ key }) => key))].filter((key) => key !== me.key);
    const sentAt = performance.now();
    const restore = () => {
      giveBack(feed.draft, text, sentAt, editing ? [] : named);
      if (answered) onIntent(intent);
    };
    const deliver = (files?: string[], unplaced?: string[]) => {
      const sent = editing
        ? ask("edit", { channel: channel.id, post: editing.id, text: said })
        : ask("send", {
            channel: channel.id,
            text: said,
            replyTo: answered?.id,
            mentions,
            thread: feed.thread,
            mentionRoot: true,
            files,
            unplaced,
          });
      lastSent.current = sent.then(
        (id) => ({ id: editing?.id ?? id, text: said }),
        () => undefined,
      );
      sent.catch((error) => {
        complain(error);
        // As a draft, a refused edit would be posted as a new message. That is right only if the old one is gone.
        if (editing && !edited()?.deleted) write(said);
        else restore();
      });
      return sent;
    };
    onIntent(undefined);
    if (!editing) amend(feed.draft, { text: "", named: [] });
    if (editing) deliver();
    else sendInTurn({ draft: feed.draft, text: said, send: deliver, giveBack: restore });
    if (!editing) reading.showOwn();
  };

  /** The last message sent may not be in the timeline yet, and the one before must not be taken for it. */
  const editLast = async () => {
    const sent = await lastSent.current;
    const own = feed.store.getState().posts.filter((post) => post.author.key === me.key);
    const isComing = (id: string) =>
      !ended.current.has(id) && !feed.hidden.has(id) && !own.some((post) => post.id === id);
    // These outlast a reload, and a visit to another channel.
    const queued = [...(useStore.getState().seats[community]?.deliveries.values() ?? [])].flatMap((one) =>
      one.channel === channel.id && one.text !== null && feed.holds(one) && !ENDED.includes(one.progress.state)
        ? [{ id: one.id, text: one.text }]
        : [],
    );
    const post =
      [...queued, ...(sent ? [sent] : [])].findLast(({ id }) => isComing(id)) ??
      own.findLast(({ deleted }) => !deleted);
    if (post) onIntent(editOf(community, post));
  };

  const keyAction = ({ key, shiftKey, altKey, ctrlKey, metaKey }: KeyboardEvent) => {
    if (altKey || shiftKey) return;
    if (choice) {
      if (key === "ArrowDown") return () => setHighlighted(highlighted + 1);
      if (key === "ArrowUp") return () => setHighlighted(highlighted + choices.length - 1);
      if (key === "Enter" || key === "Tab") return choose;
      if (key === "Escape") return () => setCaret(0);
    }
    // A touch screen's keyboard has no Shift for a new line, so there the button sends.
    if (key === "Enter") return ctrlKey || metaKey || !matchMedia("(pointer: coarse)").matches ? send : undefined;
    if (key === "Escape") return () => (intent ? onIntent(undefined) : reading.skip());
    if (key === "ArrowUp" && text === "") return editLast;
  };

  return (
    <>
      {choice && (
        <div className="popover menu completions" role="listbox" id={listId} aria-label="People to mention">
          {choices.map((each) => (
            <div
              key={idOf(each)}
              id={`${listId}${idOf(each)}`}
              role="option"
              tabIndex={-1}
              className="menu-item"
              aria-selected={each === choice}
              data-focused={each === choice || undefined}
              onMouseDown={(event) => {
                event.preventDefault();
                complete(each);
              }}
            >
              {"key" in each ? (
                <>
                  <PersonLine person={each} /> <RoleBadge role={each.role} colour={each.colour} />
                </>
              ) : (
                <>
                  <RoleBadge role={`@${each.name}`} colour={each.colour} />{" "}
                  <span className="help">
                    {channel.private ? "Those in this channel" : count(each.holders, "member")}
                  </span>
                </>
              )}
            </div>
          ))}
        </div>
      )}
      <DropZone draft={feed.draft} place={place} />
      <div className="composer-box">
        {intent && (
          <p className="intent">
            {editing ? <Pencil /> : <Reply />}
            <span>
              {editing ? "Editing your message" : "Replying to "}
              {intent.kind === "reply" && <Name person={intent.post.author} />}
              {shelved?.some(({ kind }) => kind === "edit") && <span className="help"> · Your edit is kept</span>}
            </span>
            <IconButton icon={X} label="Cancel" onPress={() => onIntent(undefined)} />
          </p>
        )}
        <Tray files={staged} />
        <textarea
          ref={box}
          rows={1}
          dir="auto"
          // Or the browser saves the text on its disk, to restore the session.
          autoComplete="off"
          value={text}
          aria-label={`Message ${place}`}
          placeholder={feed.thread ? "Reply in thread" : `Message ${place}`}
          aria-autocomplete="list"
          aria-controls={choice && listId}
          aria-activedescendant={choice && `${listId}${idOf(choice)}`}
          onKeyDown={(event) => {
            const action = keyAction(event);
            if (action) event.preventDefault();
            action?.();
          }}
          onPaste={(event) => {
            const { files, types } = event.clipboardData;
            // An office program puts a picture of the copied text beside it.
            if (files.length === 0 || (types.includes("text/html") && types.includes("text/plain"))) return;
            event.preventDefault();
            attach(community, feed.draft, files);
          }}
          onBlur={() => setCaret(0)}
          onSelect={({ currentTarget: { selectionStart, selectionEnd } }) =>
            setCaret((typedTo) => (selectionStart === typedTo && selectionEnd === typedTo ? typedTo : 0))
          }
          onChange={({ target }) => {
            write(target.value);
            setCaret(target.selectionStart);
            setHighlighted(0);
            if (Date.now() - typedAt.current < TYPING_MS) return;
            typedAt.current = Date.now();
            // Only a hint, so that the send is quicker. Whatever stops it will stop the send too, and be shown then.
            ask("typing", {}).catch(() => {});
          }}
        />
        <AttachButton draft={feed.draft} />
        <EmojiButton label="Add an emoji" onPick={(emoji) => insert(emoji)} />
        <IconButton
          icon={SendHorizontal}
          label="Send"
          className="send"
          isDisabled={isEmpty}
          preventFocusOnPress
          onPress={send}
        />
      </div>
      {channel.slowModeSeconds > 0 && (
        <p className="slow-mode">
          <Timer /> Slow mode: one message every {duration(channel.slowModeSeconds)}
          {permissions.length > 0 && ", except for staff"}
        </p>
      )}
    </>
  );
}
