// What crates/browser exports. It is declared here so that checking types needs no WebAssembly build.
declare module "folkmoot-browser" {
  export default function init(options?: { module_or_path: Response }): Promise<unknown>;
  export function open(inherited?: string): Promise<App>;
  export function keepClosed(community: string, panic: string, ms: number): void;
  export function convertKey(text: string, passphrase: string): string | undefined;
  export function judgePush(
    briefing: Uint8Array,
    memory: Uint8Array,
    payload: Uint8Array,
    watcher: string,
    nowMs: number,
  ): [verdict: string, memory: Uint8Array<ArrayBuffer>];

  export interface App {
    key(): Promise<string>;
    accept(line: BroadcastChannel): Caller;
    upload(community: string, about: string, file: Blob, stop: Promise<unknown>): Promise<string>;
    download(community: string, about: string, stop: Promise<unknown>): Promise<[type: string, file: Blob]>;
  }

  export interface Caller {
    call(text: string): void;
    free(): void;
  }
}
