import { Download } from "lucide-react";
import { Button } from "../ui/Button";

/** Downloads the backup that the worker has made. */
export function download(href: string) {
  const [day] = new Date().toISOString().split("T");
  Object.assign(document.createElement("a"), { href, download: `folkmoot-backup-${day}.json` }).click();
}

/** A page is not told whether a download worked, so it can be repeated. */
export function BackupDownload({ address }: { address: string }) {
  return (
    <Button icon={Download} onPress={() => download(address)}>
      Download again
    </Button>
  );
}
