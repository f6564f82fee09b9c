// What counts as read. The client's mark moves only over posts that have been on screen, unless the member skips them.

import { createStore } from "zustand";
import type { Cursor, GapCause, Post } from "../api/types";
import type { Ask } from "../state/community";
import { type Seat, useStore } from "../state/store";
import { nowIn } from "../state/time";
import { type Feed, LOWEST_ID, mayYetCome } from "./feed";

/** What lies in such a gap will yet be fetched, and would be born read if the mark had passed it. */
const WILL_BE_FILLED: GapCause[] = ["unfetched", "skipped", "unread"];

/** Leaving a thread marks it. A page that was read before that is stored would still count its replies as new. */
export let threadMarked: Promise<unknown> = Promise.resolve();

interface ReadingState {
  /** Whatever others posted after this was unread when the member came here, or came back to the window. */
  newAfter?: number;
  /** The first unread post is above the screen. */
  isBehind: boolean;
  /** The posts on screen. */
  seen: string[];
}

export class Reading {
  readonly store = createStore<ReadingState>(() => ({ isBehind: false, seen: [] }));
  /** The client's mark. Nothing is marked until that is known. */
  private mark?: number;
  /** What the client was last told, so that it is not told again. */
  private told = "";
  /** How the member went on at the last look, if nothing above the screen was unread then. */
  private pace?: { scrollingFrom?: Cursor } | { watchingSince: number };
  private isSkipping = false;
  private hasLooked = false;

  constructor(
    private readonly ask: Ask,
    private readonly community: string,
    private readonly channel: string,
    private readonly feed: Feed,
  ) {}

  private get seat() {
    return useStore.getState().seats[this.community] as Seat;
  }

  private isNews(post: Post, after: number) {
    const isOthers = post.author.key !== this.seat.community.me.key;
    const counts = !post.deleted && !post.unverified && !post.mark && post.id !== this.feed.thread;
    return isOthers && counts && post.at > after;
  }

  /** The first post of the window that goes under the line "New". */
  firstNew(posts: Post[], hasOlder: boolean): Post | undefined {
    const { newAfter = Infinity } = this.store.getState();
    return hasOlder && (posts[0]?.at ?? 0) > newAfter ? undefined : posts.find((post) => this.isNews(post, newAfter));
  }

  /** Call it at first, and when another device or tab may have moved the mark. */
  async fetchMark() {
    if (this.mark !== undefined && !this.store.getState().isBehind) return;
    await threadMarked;
    const mark = await this.ask("readMark", { channel: this.channel, thread: this.feed.thread });
    if (this.mark === undefined) this.store.setState({ newAfter: mark });
    this.mark = Math.max(mark, this.mark ?? 0);
  }

  showFirstUnread() {
    this.feed.show({ at: (this.mark ?? 0) + 1, id: LOWEST_ID });
  }

  /** The member has chosen to go on from the newest post. Mentions above it stay unread. */
  skip() {
    this.isSkipping = true;
    if (!this.feed.pinned) this.feed.showNewest();
  }

  /** Goes to the newest post, where the member's own will come. What lies between stays unread. */
  showOwn() {
    if (this.feed.pinned) return;
    this.pace = undefined;
    this.feed.showNewest();
  }

  /** Mentions included. */
  markAll() {
    this.tell(0, nowIn(this.community));
    this.store.setState({ isBehind: false });
  }

  /** `seen` is what the member has on screen, or nothing if she cannot be looking at it. */
  look(seen: Post[] | undefined) {
    const { mark, feed } = this;
    if (mark === undefined) return;
    const { posts, loading, partial, target } = feed.store.getState();
    if (!seen) {
      this.pace = undefined;
      if (posts.some((post) => this.isNews(post, mark))) this.store.setState({ newAfter: mark });
      return;
    }
    const [first] = seen;
    if (!first && (loading || partial)) return;
    const isBehind = first !== undefined && this.isBehind(first, mark);
    const isWhole = !loading && !mayYetCome(feed.store.getState()) && this.seat.community.hold === null;
    const watching = this.pace && "watchingSince" in this.pace ? this.pace : { watchingSince: nowIn(this.community) };
    this.pace = isBehind ? undefined : !feed.pinned ? { scrollingFrom: target } : isWhole ? watching : undefined;
    this.isSkipping &&= loading && feed.pinned;
    const unread = this.seat.unread.get(this.channel);
    const ids = seen.map(({ id }) => id);
    this.store.setState({ isBehind: isBehind && (unread !== undefined || feed.thread !== undefined), seen: ids });

    // A thread is read from where its reader left it.
    if (!this.hasLooked && isBehind && feed.thread && feed.pinned && !target) this.showFirstUnread();
    this.hasLooked ||= !loading;
    // A post can arrive among those on screen, so the same dates may have to be marked again.
    const view = JSON.stringify([ids, unread, isBehind, loading, partial]);
    if (view === this.told) return;
    this.told = view;
    const hole = this.holeAfter(mark);
    const read = isBehind ? [] : seen.filter(({ at }) => at < hole);
    if (read.length > 0 || !first) this.tell(first?.at ?? 0, read.at(-1)?.at ?? 0);
    for (const { at, id } of seen.slice(read.length).filter(({ mentionsMe }) => mentionsMe))
      this.ask("markSeen", { channel: this.channel, post: { at, id } }).catch(() => (this.told = ""));
  }

  /** Whether something unread lies above the `first` post on screen, that the member has not scrolled past or watched go by. */
  private isBehind(first: Post, mark: number): boolean {
    const { pace, feed } = this;
    const { posts, hasOlder, target } = feed.store.getState();
    if (this.isSkipping && feed.pinned) return false;
    const passed = posts.slice(0, posts.indexOf(first)).filter((post) => this.isNews(post, mark));
    if (passed.length === 0 && (!hasOlder || (posts[0] ?? first).at <= mark)) return false;
    if (!pace) return true;
    if ("watchingSince" in pace) return !feed.pinned || (passed[0] ?? first).at < pace.watchingSince;
    return pace.scrollingFrom !== target;
  }

  private holeAfter(mark: number): number {
    const holes = this.feed.holes.filter(
      ({ firm, cause, until }) => firm && WILL_BE_FILLED.includes(cause) && (until ?? Infinity) > mark,
    );
    return Math.min(...holes.map(({ from }) => Math.max(from, mark + 1)));
  }

  private tell(from: number, at: number) {
    this.mark = Math.max(at, this.mark ?? 0);
    const marking = this.ask("markRead", { channel: this.channel, ...this.feed.part, from, at });
    const settled = marking.catch(() => (this.told = ""));
    if (this.feed.thread) threadMarked = settled;
  }
}
