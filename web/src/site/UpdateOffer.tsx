import { Sparkles } from "lucide-react";
import { complain } from "../state/overlays";
import { useStore } from "../state/store";
import { acceptUpdate } from "./offline";

export function UpdateOffer() {
  if (!useStore((store) => store.hasUpdate)) return null;
  return (
    <p className="banner waiting">
      <Sparkles />
      <span>
        <strong>This site has a new version of Folkmoot.</strong> You keep this one until you{" "}
        <button type="button" className="link" onClick={() => acceptUpdate().catch(complain)}>
          update
        </button>
      </span>
    </p>
  );
}
