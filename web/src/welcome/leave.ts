// Once `moot app` has stopped, anyone on this computer can take its port, and a reload would fetch their page.
// So the tab goes to a page that is in the browser's memory, and that no reload can fetch from anywhere.

import { LOST } from "../api/connection";
import { draftTexts } from "../chat/drafts";
import { waitingTexts } from "../chat/uploads";
import { blank, useStore } from "../state/store";

type Part = [tag: string, text: string];

function leaveFor(title: string, parts: Part[]) {
  const page = document.implementation.createHTMLDocument(title);
  page.documentElement.lang = "en";
  page.head.append(Object.assign(page.createElement("meta"), { name: "color-scheme", content: "light dark" }));
  for (const [tag, textContent] of parts) page.body.append(Object.assign(page.createElement(tag), { textContent }));
  const html = `<!doctype html>${page.documentElement.outerHTML}`;
  location.replace(URL.createObjectURL(new Blob([html], { type: "text/html;charset=utf-8" })));
}

export function leave() {
  // The connection ends just after a lock, and that must not bring the drafts on screen.
  if (useStore.getState().isEnding) return;
  const drafts = [...waitingTexts().filter(Boolean), ...draftTexts()].map((text): Part => ["pre", text]);
  if (drafts.length > 0) drafts.unshift(["h2", "What you had typed and not sent"]);
  leaveFor("Folkmoot is out of touch", [
    ["h1", LOST],
    // It may only have been slow, or the computer asleep.
    ["p", "If “moot app” is still running, open the link that it printed. If not, run it again for a new link."],
    ["p", "Do not go back to the old address."],
    ...drafts,
  ]);
}

export function leaveLocked() {
  blank();
  leaveFor("Folkmoot is locked", [
    ["h1", "Folkmoot is locked"],
    ["p", "To open it again, run “moot app” in a terminal, which asks for your passphrase."],
    ["p", "Do not go back to the old address."],
  ]);
}
