// Once `moot app` has stopped, anyone on this computer can take its port, and a reload would fetch their page.
// So the tab goes to a page that is in the browser's memory, and that no reload can fetch from anywhere.

import { LOST } from "../api/connection";
import { draftTexts } from "../chat/drafts";
import { waitingTexts } from "../chat/uploads";

export function leave() {
  const page = document.implementation.createHTMLDocument("Folkmoot is out of touch");
  page.documentElement.lang = "en";
  page.head.append(Object.assign(page.createElement("meta"), { name: "color-scheme", content: "light dark" }));
  const add = (tag: string, textContent: string) =>
    page.body.append(Object.assign(page.createElement(tag), { textContent }));
  add("h1", LOST);
  // It may only have been slow, or the computer asleep.
  add("p", "If “moot app” is still running, open the link that it printed. If not, run it again for a new link.");
  add("p", "Do not go back to the old address.");
  const drafts = [...waitingTexts().filter(Boolean), ...draftTexts()];
  if (drafts.length > 0) add("h2", "What you had typed and not sent");
  for (const text of drafts) add("pre", text);
  const html = `<!doctype html>${page.documentElement.outerHTML}`;
  location.replace(URL.createObjectURL(new Blob([html], { type: "text/html;charset=utf-8" })));
}
