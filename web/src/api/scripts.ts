interface TrustedTypes {
  createPolicy(name: string, rules: { createScriptURL(url: string): string }): { createScriptURL(url: string): string };
}

const { trustedTypes } = globalThis as { trustedTypes?: TrustedTypes };
const policy = trustedTypes?.createPolicy("own-script", { createScriptURL: (url) => url });

/** Lets a worker be started from `url`, which the content security policy forbids for a plain string. */
export const ownScript = (url: string) => policy?.createScriptURL(url) ?? url;
