import { FolderSync, Pencil } from "lucide-react";
import { useState } from "react";
import type { Done } from "../api/types";
import { report, useAsk, useCommunity, useQuery } from "../state/community";
import { complain, openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { Switch, TextField } from "../ui/Form";
import { words } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { Loaded } from "../ui/States";
import { OWNER_RANK } from "./permissions";
import { Section } from "./Section";

const reportCopying = (text: string) => (done: Done) => {
  report(text)(done);
  for (const sentence of done.remains) complain(sentence);
};

export function FileServers() {
  const [ask, query, { me }] = [useAsk(), useQuery("fileServers", {}), useCommunity()];
  return (
    <Loaded query={query}>
      {({ servers, listed }) => (
        <Section
          title="File servers"
          about="They keep files that they cannot read. Each file goes to three of them, or to all of fewer."
          action={
            me.rank === OWNER_RANK && (
              <Button icon={Pencil} onPress={() => openDialog(<ServersDialog servers={listed ? servers : []} />)}>
                Change servers
              </Button>
            )
          }
        >
          <dl className="card padded facts">
            <dt>Servers</dt>
            <dd>{listed ? servers.join(", ") : "Those of the relays that take files"}</dd>
            <dt>Repair</dt>
            <dd>
              <Button icon={FolderSync} action={() => ask("copyFiles", {}).then(reportCopying("Files copied."))}>
                Copy missing files
              </Button>
              <p className="help">Gives the servers any file that you can read and they lack.</p>
            </dd>
          </dl>
        </Section>
      )}
    </Loaded>
  );
}

function ServersDialog({ servers }: { servers: string[] }) {
  const ask = useAsk();
  const [text, setText] = useState(servers.join("\n"));
  const [anyway, setAnyway] = useState(false);
  const save = () => ask("setFileServers", { servers: words(text), anyway }).then(reportCopying("Servers changed."));
  return (
    <FormDialog title="Change file servers" submit="Copy files and save" onSubmit={save}>
      <TextField
        label="Blossom servers"
        help="One on each line. With none, the relays keep the files. Files in private channels that you are not in are copied by their members, so keep the old servers running until this has succeeded."
        placeholder="https://files.example.org"
        rows={5}
        code
        autoFocus
        value={text}
        onChange={setText}
      />
      <Switch
        label="Change even if copying fails"
        help="Files that were not copied cannot be opened until they are."
        value={anyway}
        onChange={setAnyway}
      />
    </FormDialog>
  );
}
