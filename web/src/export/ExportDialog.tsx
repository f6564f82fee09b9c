import { useEffect, useRef, useState } from "react";
import { download } from "../api/files";
import type { Cursor, ExportedFile, ExportPage } from "../api/types";
import { type Backfill, Backfilling, backfill } from "../chat/backfill";
import { offer } from "../chat/downloads";
import { placeName } from "../direct/conversations";
import { type Ask, useAsk, useSeat } from "../state/community";
import { messageOf, toast } from "../state/overlays";
import { Select, Switch } from "../ui/Form";
import { count, number } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { Loading } from "../ui/States";
import { tar } from "./tar";

const ALL = "all";

interface Job {
  ask: Ask;
  channel: string | null;
  files: boolean;
  signal: AbortSignal;
  watch(progress: Backfill | string): void;
}

/** Gives what `moot export-history` would write. */
async function gather({ ask, channel, files, signal, watch }: Job) {
  const index = await ask("exportIndex", { channel });
  const ids = index.channels.map(({ id }) => id);
  const gaps = await backfill(ask, ids, signal, watch);
  const [entries, wanted, incomplete]: [[string, Blob][], ExportedFile[], string[]] = [[], [], []];
  let posts = 0;
  for (const { id, path } of index.channels) {
    if (gaps.some((gap) => gap.channel === id)) incomplete.push(`part of ${path} could not be fetched`);
    const pages: Blob[] = [];
    let after: Cursor | null = null;
    do {
      signal.throwIfAborted();
      const page: ExportPage = await ask("exportPage", { channel: id, after, files });
      pages.push(new Blob([page.lines]));
      wanted.push(...page.files);
      [posts, after] = [posts + page.posts, page.next];
      watch(`Written ${count(posts, "message")}…`);
    } while (after);
    entries.push([path, new Blob(pages)]);
  }
  for (const [done, { path, ...file }] of wanted.entries()) {
    signal.throwIfAborted();
    watch(`Fetched ${number(done)} of ${count(wanted.length, "file")}…`);
    await download(index.community, { ...file, part: "file" }, { signal }).then(
      // In a browser the client's own copy is deleted after some minutes.
      async (blob) => entries.push([path, await new Response(blob.stream()).blob()]),
      (error) => incomplete.push(`${path} is missing: ${messageOf(error)}`),
    );
  }
  signal.throwIfAborted();
  entries.push(["index.json", new Blob([`${JSON.stringify({ ...index, incomplete }, null, 2)}\n`])]);
  return { entries, posts, isWhole: incomplete.length === 0 };
}

export function ExportDialog() {
  const ask = useAsk();
  const seat = useSeat((seat) => seat);
  const [what, setWhat] = useState(ALL);
  const [files, setFiles] = useState(true);
  const [progress, watch] = useState<Backfill | string>();
  const stop = useRef<AbortController>(null);
  useEffect(() => () => stop.current?.abort(), []);
  const places = [
    ...seat.layout.channels.filter(({ readable }) => readable).map(({ id }) => id),
    ...seat.conversations.all.filter(({ state }) => state !== "closed").map(({ channel }) => channel),
  ].map((id) => [id, placeName(seat, id) ?? ""] as const);
  const run = async () => {
    stop.current = new AbortController();
    const job = { ask, channel: what === ALL ? null : what, files, signal: stop.current.signal, watch };
    const { entries, posts, isWhole } = await gather(job).finally(() => watch(undefined));
    const name = `folkmoot-export-${new Date().toISOString().slice(0, 10)}${isWhole ? "" : "-incomplete"}`;
    offer(tar(entries.map(([path, contents]) => [`${name}/${path}`, contents])), `${name}.tar`);
    if (isWhole) toast(`Exported ${count(posts, "message")}.`);
    else toast("Some messages or files could not be fetched. The export's index.json lists them.", "trouble");
  };
  const isDisabled = progress !== undefined;
  return (
    <FormDialog title="Export messages" submit="Export" onSubmit={run}>
      <p>You get an archive with a file of JSON lines for each channel. It is not encrypted.</p>
      <Select
        label="What to export"
        help={what === ALL && "This includes your private channels, but no direct messages."}
        options={[[ALL, "All channels"], ...places]}
        value={what}
        onChange={setWhat}
        isDisabled={isDisabled}
      />
      <Switch label="Include pictures and files" value={files} onChange={setFiles} isDisabled={isDisabled} />
      {typeof progress === "object" ? <Backfilling progress={progress} /> : progress && <Loading>{progress}</Loading>}
    </FormDialog>
  );
}
