// What crates/browser exports. It is declared here so that checking types needs no WebAssembly build.
declare module "folkmoot-browser" {
  export default function init(): Promise<unknown>;
  export function open(): Promise<App>;

  export interface App {
    accept(line: BroadcastChannel): Caller;
  }

  export interface Caller {
    call(text: string): void;
    free(): void;
  }
}
