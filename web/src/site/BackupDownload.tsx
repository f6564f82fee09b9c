import { Download } from "lucide-react";
import { useEffect } from "react";
import { Button } from "../ui/Button";

function save(href: string) {
  const [day] = new Date().toISOString().split("T");
  Object.assign(document.createElement("a"), { href, download: `folkmoot-backup-${day}.json` }).click();
}

/** Downloads the backup that the worker has made. A page is not told whether that worked, so it can be repeated. */
export function BackupDownload({ address }: { address: string }) {
  useEffect(() => save(address), [address]);
  return (
    <Button icon={Download} onPress={() => save(address)}>
      Download again
    </Button>
  );
}
