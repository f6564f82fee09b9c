// Attaching files in the composer: by picking, dropping or pasting them.

import { Clock, FileIcon, Paperclip, X } from "lucide-react";
import { use, useEffect, useRef, useState } from "react";
import { FileTrigger } from "react-aria-components";
import { useShallow } from "zustand/shallow";
import { CommunityId } from "../state/community";
import { Button, IconButton } from "../ui/Button";
import { bytes } from "../ui/format";
import { Spinner } from "../ui/Ring";
import { attach, isInDraft, isRefused, remove, retry, type Staged, takeBack, useUploads } from "./uploads";

export const useStaged = (draft: string) => useUploads(useShallow(({ all }) => all.filter(isInDraft(draft))));

export function AttachButton({ draft }: { draft: string }) {
  const community = use(CommunityId);
  const input = useRef<HTMLInputElement>(null);
  const onSelect = (files: FileList | null) => {
    attach(community, draft, files ?? []);
    // A browser writes what a form holds to its disk, unencrypted.
    if (input.current) input.current.value = "";
  };
  return (
    <FileTrigger ref={input} allowsMultiple onSelect={onSelect}>
      <IconButton icon={Paperclip} label="Attach files" />
    </FileTrigger>
  );
}

/** Takes files that are dropped anywhere in the window. */
export function DropZone({ draft, place }: { draft: string; place: string }) {
  const community = use(CommunityId);
  const [isOver, setOver] = useState(false);
  useEffect(() => {
    const stop = new AbortController();
    const on = (name: "dragover" | "dragleave" | "drop", act: (event: DragEvent) => void) => {
      const ifFiles = (event: DragEvent) => {
        if (!event.dataTransfer?.types.includes("Files")) return;
        event.preventDefault();
        act(event);
      };
      addEventListener(name, ifFiles, { signal: stop.signal });
    };
    on("dragover", () => setOver(true));
    on("dragleave", ({ relatedTarget }) => setOver(relatedTarget !== null));
    on("drop", ({ dataTransfer }) => {
      setOver(false);
      attach(community, draft, dataTransfer?.files ?? []);
    });
    return () => stop.abort();
  }, [community, draft]);
  return (
    isOver && (
      <div className="drop-zone">
        <p>
          <Paperclip /> Drop to attach in {place}
        </p>
      </div>
    )
  );
}

export function Tray({ files }: { files: Staged[] }) {
  if (files.length === 0) return null;
  return (
    <ul className="tray" aria-label="Attached files">
      {files.map((one) => (
        <Item key={one.id} staged={one} />
      ))}
    </ul>
  );
}

/** Messages that the member has sent, and that the client does not have yet. */
export function Outgoing({ draft }: { draft: string }) {
  const files = useUploads(useShallow(({ all }) => all.filter((one) => one.draft === draft && one.message)));
  const messages = useUploads(useShallow(({ messages }) => messages.filter((one) => one.draft === draft)));
  return messages.map((message, place) => (
    // biome-ignore lint/suspicious/noArrayIndexKey: a row has no state of its own
    <div key={place} className="outgoing">
      <p className="intent">
        <Clock />
        <span>
          {files.some((one) => one.message === message && isRefused(one))
            ? "Not sent, since a file was refused"
            : "Keep this tab open until the files are read"}
          {message.text && ": "}
          <bdi>{message.text}</bdi>
        </span>
        <IconButton icon={X} label="Take the message back" onPress={() => takeBack(message)} />
      </p>
      <Tray files={files.filter((one) => one.message === message)} />
    </div>
  ));
}

function Item({ staged }: { staged: Staged }) {
  const { file, state, message } = staged;
  return (
    <li className="file" data-state={state.is}>
      <Emblem staged={staged} />
      <div>
        <bdi className="file-name">{file.name}</bdi>
        {state.is === "uploading" ? (
          <progress value={state.done || undefined} aria-label={`Uploading ${file.name}`} />
        ) : state.is === "failed" ? (
          <p className="help trouble" role="alert">
            {state.why}
            {staged.packed && " If you send it now, it is kept and tried again."}
          </p>
        ) : (
          <p className="help">{state.is === "waiting" ? "Waiting" : bytes(file.size)}</p>
        )}
      </div>
      {state.is === "failed" &&
        (state.why.includes("metadata cannot be removed") ? (
          <Button onPress={() => retry(staged, true)}>Send with its metadata</Button>
        ) : (
          <Button onPress={() => retry(staged)}>Retry</Button>
        ))}
      {!message && <IconButton icon={X} label={`Remove ${file.name}`} onPress={() => remove(staged)} />}
    </li>
  );
}

function Emblem({ staged: { file, state, packed } }: { staged: Staged }) {
  const isPicture = state.is === "ready" && Boolean(packed?.file.picture);
  const [address, setAddress] = useState<string>();
  useEffect(() => {
    if (!isPicture) return;
    // The file's own type could be one that runs, if this address were opened.
    const made = URL.createObjectURL(file.slice(0, file.size, "image/png"));
    setAddress(made);
    return () => URL.revokeObjectURL(made);
  }, [file, isPicture]);
  if (address) return <img className="emblem" src={address} alt="" draggable={false} />;
  const icon = state.is === "waiting" ? <Clock /> : state.is === "uploading" ? <Spinner /> : <FileIcon />;
  return <span className="emblem">{icon}</span>;
}
