// The transport to `moot app`: a WebSocket on loopback.

import { attach, detach, GRACE_MS, type Link, LOST, receive } from "./connection";
import { type Carrier, carryFiles } from "./files";

const WRONG_TOKEN = 4401;
const RETRY_MS = 500;

let hasOpened = false;

interface Watcher {
  onLink(link: Link): void;
  onOpen(server: string): void;
  /** The server that has answered before does not answer again. */
  onStopped(): void;
}

/**
 * Connects, and reconnects. `server` is what the first server to answer called itself, and no other is accepted: once it
 * has stopped, anyone on this computer can take its port.
 */
export function connect(watcher: Watcher, server?: string) {
  const { onLink, onOpen, onStopped } = watcher;
  // The launcher left it there, for this tab alone.
  const token = sessionStorage.getItem("token") ?? "";
  const attempt = new WebSocket(`ws://${new URL(origin).host}/api`);
  // Whoever has taken the port can keep an attempt waiting, and can drag out its closing too.
  // A page that has yet to show anything can wait, and may be busy with its own start.
  const patience = hasOpened ? setTimeout(onStopped, GRACE_MS) : undefined;
  let isOpen = false;
  attempt.onopen = () => attempt.send(JSON.stringify({ token, identify: true }));
  attempt.onmessage = ({ data }) => {
    if (isOpen) return receive(data);
    const claim = JSON.parse(data).server;
    if (typeof claim !== "string" || claim !== (server ?? claim)) return attempt.close();
    clearTimeout(patience);
    server = claim;
    hasOpened = true;
    isOpen = true;
    attach((text) => attempt.send(text));
    carryFiles(byHttp(token));
    onLink("open");
    onOpen(claim);
  };
  attempt.onclose = ({ code }) => {
    detach();
    carryFiles();
    onLink(code === WRONG_TOKEN ? "unauthorised" : "lost");
    clearTimeout(patience);
    if (isOpen) connect(watcher, server);
    else if (server === undefined) setTimeout(connect, RETRY_MS, watcher);
    else onStopped();
  };
}

const byHttp =
  (token: string): Carrier =>
  async ({ community, about, file }, signal) => {
    const given = Object.entries(about).filter(([, value]) => value !== undefined);
    const query = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
    const request = {
      method: file ? "POST" : "GET",
      headers: { authorization: `Bearer ${token}` },
      body: file,
      signal,
    };
    const response = await fetch(`${origin}/files/${community}?${query}`, request).catch(() => {
      throw new Error(file ? "That could not be read. It may be a folder, or have changed." : LOST);
    });
    if (!response.ok) throw new Error((await response.json()).message);
    return file ? response.text() : response.blob();
  };
