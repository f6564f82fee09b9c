import { Component, createRef, type KeyboardEvent, type ReactNode } from "react";
import type { Cursor, Post } from "../api/types";
import type { Feed } from "./feed";

interface Props {
  feed: Feed;
  target?: Cursor;
  /** The rows that are drawn end at the newest post. The feed may be ahead of them. */
  atEnd: boolean;
  /** The time by the community's relays. */
  now(): number;
  onPinned(pinned: boolean): void;
  children: ReactNode;
}

/** Rows in view and where their lower edges were. Any of them may be about to go. */
type Snapshot = (readonly [Element, number])[];

/** How near an edge of the window, in screens, the next page is asked for. */
const LOOKAHEAD = 1.5;
const AT_BOTTOM_PX = 4;

/**
 * Keeps what the reader is looking at still while rows come and go around it, or else keeps the newest in view.
 * A class, because only a class can measure the page just before React changes it.
 */
export class Scroller extends Component<Props> {
  private readonly box = createRef<HTMLDivElement>();
  private resizes?: ResizeObserver;
  private lastTop = 0;
  /** A link has led, at that time, to the bottom of a window whose last post is not yet known to be the newest. */
  private mayBeNewest?: { lastAt: number; ledAt: number };
  private isDrawnToEnd = this.props.atEnd;

  private get element() {
    return this.box.current as HTMLDivElement;
  }

  componentDidMount() {
    this.props.feed.noticeScroll = () => this.noticeScroll();
    this.resizes = new ResizeObserver(() => this.settle());
    this.resizes.observe(this.element);
    this.resizes.observe(this.element.firstElementChild as Element);
  }

  componentWillUnmount() {
    this.props.feed.noticeScroll = undefined;
    this.resizes?.disconnect();
  }

  getSnapshotBeforeUpdate(): Snapshot {
    this.noticeScroll();
    return this.props.feed.pinned ? [] : this.rowsInView().map((row) => [row, row.getBoundingClientRect().bottom]);
  }

  componentDidUpdate(before: Props, _: unknown, snapshot: Snapshot) {
    const { target, atEnd } = this.props;
    this.isDrawnToEnd = atEnd;
    const anchor = snapshot.find(([row]) => row.isConnected);
    if (anchor) {
      const drift = anchor[0].getBoundingClientRect().bottom - anchor[1];
      if (Math.abs(drift) >= 0.5) this.element.scrollTop += drift;
    }
    if (target && target !== before.target) {
      this.props.feed.pinned = false;
      // The target may be only a time, or a post that is gone.
      const { posts } = this.props.feed.store.getState();
      const { id } = posts.find(({ id }) => id === target.id) ?? posts.find(({ at }) => at >= target.at) ?? target;
      const row = this.element.querySelector<HTMLElement>(`[data-post="${CSS.escape(id)}"]`);
      row?.scrollIntoView({ block: "center" });
      row?.focus({ preventScroll: true });
      this.mayBeNewest = this.isAtBottom() ? { lastAt: posts.at(-1)?.at ?? 0, ledAt: this.props.now() } : undefined;
    }
    if (this.mayBeNewest) {
      const { lastAt, ledAt } = this.mayBeNewest;
      const wasNewest = !this.props.feed.store.getState().posts.some(({ at }) => lastAt < at && at < ledAt);
      if (target) this.props.feed.pinned = atEnd && wasNewest;
      if (atEnd || !target || !wasNewest) this.mayBeNewest = undefined;
    }
    this.settle();
  }

  private isAtBottom() {
    const { scrollTop, scrollHeight, clientHeight } = this.element;
    return scrollHeight - scrollTop - clientHeight <= AT_BOTTOM_PX;
  }

  /** Nothing if a panel, the drawer or a dialog covers them. */
  postsInView(): Post[] | undefined {
    const { x, y, width, height } = this.element.getBoundingClientRect();
    if (!this.element.parentElement?.contains(document.elementFromPoint(x + width / 2, y + height / 2))) return;
    const ids = new Set(this.rowsInView().map((row) => row.dataset.post));
    return this.props.feed.store.getState().posts.filter(({ id }) => ids.has(id));
  }

  private rowsInView() {
    const { top, bottom } = this.element.getBoundingClientRect();
    return [...this.element.querySelectorAll<HTMLElement>("article")].filter((row) => {
      const edges = row.getBoundingClientRect();
      return edges.bottom > top && edges.top < bottom;
    });
  }

  /** Only the reader moving up unpins, never the content growing. */
  private noticeScroll() {
    const { scrollTop, scrollHeight, clientHeight } = this.element;
    const { feed } = this.props;
    const atBottom = this.isAtBottom();
    if (atBottom && (scrollTop > this.lastTop || scrollHeight <= clientHeight) && this.isDrawnToEnd) feed.pinned = true;
    if (!atBottom && scrollTop < this.lastTop) [feed.pinned, this.mayBeNewest] = [false, undefined];
    this.lastTop = scrollTop;
  }

  private settle() {
    const { feed, onPinned } = this.props;
    if (feed.pinned) this.element.scrollTop = this.element.scrollHeight;
    const { scrollTop, scrollHeight, clientHeight } = this.element;
    this.lastTop = scrollTop;
    const below = scrollHeight - scrollTop - clientHeight;
    onPinned(feed.pinned || (below <= AT_BOTTOM_PX && feed.store.getState().atEnd));
    if (feed.store.getState().error) return;
    if (scrollTop < (feed.pinned ? 1 : LOOKAHEAD * clientHeight)) feed.loadOlder();
    if (below < LOOKAHEAD * clientHeight) feed.loadNewer();
  }

  private readonly onScroll = () => {
    this.noticeScroll();
    this.settle();
  };

  /** In a flood, the next batch would otherwise undo a gentle scroll before it got going. */
  private readonly unpin = () => {
    if (this.element.scrollTop > 0) this.props.feed.pinned = false;
  };

  private readonly onKeyDown = (event: KeyboardEvent) => {
    const step = { ArrowUp: -1, ArrowDown: 1 }[event.key];
    const rows = [...this.element.querySelectorAll<HTMLElement>("article")];
    const at = rows.indexOf(event.target as HTMLElement);
    if (!step || (at < 0 && event.target !== this.element)) return;
    event.preventDefault();
    if (step < 0 && at >= 0) this.unpin();
    (at < 0 ? this.rowsInView().at(-1) : rows[at + step])?.focus();
  };

  render() {
    return (
      <div
        ref={this.box}
        className="timeline"
        role="log"
        aria-label="Messages"
        aria-live="off"
        // biome-ignore lint/a11y/noNoninteractiveTabindex: the keyboard must be able to scroll it
        tabIndex={0}
        onScroll={this.onScroll}
        onWheel={(event) => event.deltaY < 0 && this.unpin()}
        onKeyDown={this.onKeyDown}
      >
        <div>{this.props.children}</div>
      </div>
    );
  }
}
