// The files of a post. Only what the client has found to be a picture is ever shown, and only in an `img`.

import { Download, FileIcon, ImageOff, X } from "lucide-react";
import { use, useEffect, useRef, useState } from "react";
import type { Attached, Pixels, Post } from "../api/types";
import { CommunityId } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button, IconButton } from "../ui/Button";
import { bytes } from "../ui/format";
import { Dialog } from "../ui/Overlay";
import { Spinner } from "../ui/Ring";
import { keyOf, type Place, save, usePicture, useSaving } from "./downloads";

/** The box of a post's only picture, and of each of several. */
const BOXES = { one: { width: 400, height: 300 }, several: { width: 240, height: 160 } };
const LEAST_SIDE = 48;

interface Props {
  place: Place;
  file: Attached;
}

export function Attachments({ post }: { post: Post }) {
  const community = use(CommunityId);
  const box = BOXES[post.files.filter(({ picture }) => picture).length > 1 ? "several" : "one"];
  return (
    <div className="attachments">
      {post.files.map((file, index) => {
        const place = { community, post: post.id, index };
        // An account that has been removed gets no picture onto the screen unasked.
        return file.picture && !post.unverified ? (
          <Thumbnail key={keyOf(place)} place={place} file={file} size={fitted(file.picture, box)} />
        ) : (
          <Card key={keyOf(place)} place={place} file={file} />
        );
      })}
    </div>
  );
}

/** The place is kept before the picture comes, so that nothing jumps. Its author may have claimed any size. */
function fitted(picture: Pixels, box: Pixels): Pixels {
  const scale = Math.min(1, box.width / picture.width, box.height / picture.height);
  const side = (length: number) => Math.max(LEAST_SIDE, Math.round(length * scale));
  return { width: side(picture.width), height: side(picture.height) };
}

function Thumbnail({ place, file, size: { width, height } }: Props & { size: Pixels }) {
  const element = useRef<HTMLButtonElement>(null);
  const [isNear, setNear] = useState(false);
  const [isBroken, setBroken] = useState(false);
  const { address, error, retry } = usePicture(place, "preview", isNear);
  useEffect(() => {
    const root = element.current?.closest(".timeline");
    const watch = new IntersectionObserver((seen) => setNear(seen.at(-1)?.isIntersecting === true), {
      root,
      rootMargin: "50%",
    });
    if (element.current) watch.observe(element.current);
    return () => watch.disconnect();
  }, []);
  const open = () => {
    if (error) retry();
    openDialog(<Viewer place={place} file={file} />);
  };
  return (
    <button
      ref={element}
      type="button"
      className="thumbnail"
      style={{ width, aspectRatio: `${width} / ${height}` }}
      aria-label={`Open ${file.name}`}
      title={error}
      onClick={open}
    >
      {error || isBroken ? (
        <span className="help">
          <ImageOff /> No preview
        </span>
      ) : (
        address && <img src={address} alt="" draggable={false} onError={() => setBroken(true)} />
      )}
      {file.type === "image/gif" && <span className="chip">GIF</span>}
    </button>
  );
}

function Viewer({ place, file }: Props) {
  const [preview, whole] = [usePicture(place, "preview"), usePicture(place, "picture")];
  const address = whole.address ?? preview.address;
  return (
    <Dialog title={<bdi>{file.name}</bdi>}>
      <div className="viewer">
        {address ? <img src={address} alt={file.name} draggable={false} /> : !whole.error && <Spinner />}
        {!whole.address && !whole.error && <progress value={whole.done || undefined} aria-label="Loading" />}
      </div>
      {whole.error && (
        <p className="note trouble" role="alert">
          {whole.error}{" "}
          <button type="button" className="link" onClick={whole.retry}>
            Retry
          </button>
        </p>
      )}
      <div className="form-actions">
        <Button icon={Download} action={() => save(place, file.name)}>
          Download {bytes(file.size)}
        </Button>
      </div>
    </Dialog>
  );
}

function Card({ place, file }: Props) {
  const saving = useSaving((all) => all[keyOf(place)]);
  return (
    <div className="file">
      <span className="emblem">{saving ? <Spinner /> : <FileIcon />}</span>
      <div>
        <bdi className="file-name">{file.name}</bdi>
        {saving ? (
          <progress value={saving.done || undefined} aria-label={`Downloading ${file.name}`} />
        ) : (
          <p className="help">{bytes(file.size)}</p>
        )}
      </div>
      {saving ? (
        <IconButton icon={X} label="Stop downloading" onPress={() => saving.stop.abort()} />
      ) : (
        <IconButton icon={Download} label={`Download ${file.name}`} onPress={() => save(place, file.name)} />
      )}
    </div>
  );
}

/** For a message that is only named, or that nobody else has yet. */
export function FileNames({ files }: { files: Attached[] }) {
  return files.map(({ name }, index) => (
    // biome-ignore lint/suspicious/noArrayIndexKey: a post's files never change
    <p key={index} className="help file-line">
      <FileIcon /> <bdi>{name}</bdi>
    </p>
  ));
}
