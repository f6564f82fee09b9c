// Noticing that the browser has cleared the site's data. Files that are open go on taking writes, which nobody will read.

/** Where SQLite's pool keeps every file of the home. */
export const HOME_FOLDER = ".opfs-sahpool";
const LOOK_MS = 2000;

const { promise, resolve } = Promise.withResolvers<void>();
export const cleared = promise;

export async function isHomeThere(): Promise<boolean> {
  const look = async () => (await navigator.storage.getDirectory()).getDirectoryHandle(HOME_FOLDER);
  const isThere = await look().then(Boolean, ({ name }) => name !== "NotFoundError");
  if (!isThere) resolve();
  return isThere;
}

export const watchHome = () => setInterval(isHomeThere, LOOK_MS);

/** These promise nothing, so they are spared the look. */
const HARMLESS = new Set([
  "backup",
  "posts",
  "post",
  "members",
  "markRead",
  "markSeen",
  "readMark",
  "typing",
  "hide",
  "follow",
  "unfollow",
]);

/** The reply to a call, if it cannot be taken. */
export async function refusal(call: string): Promise<string | undefined> {
  const { id, method } = JSON.parse(call);
  if (HARMLESS.has(method) || (await isHomeThere())) return;
  return JSON.stringify({ id, error: { message: "this browser has deleted Folkmoot’s data, so nothing can be kept" } });
}
