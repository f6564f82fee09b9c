/** Whether this is the static site, and not the app that `moot app` serves. Tests under Node have no `env`. */
export const isSite = import.meta.env?.MODE === "site";

/** The address of `moot app` is of no use to others. */
export const siteAddress = () => (isSite ? `${location.origin}${location.pathname}` : undefined);
