import { CircleAlert } from "lucide-react";
import { useAsk, useCommunity } from "../state/community";
import { complain } from "../state/overlays";
import { count } from "../ui/format";

/** "Saved" must not be the last word on a message that only relays which may all be lying have taken. */
export function AtRiskNotice() {
  const { atRisk } = useCommunity();
  const ask = useAsk();
  if (atRisk === 0) return null;
  return (
    <p className="banner waiting">
      <CircleAlert />
      <span>
        <strong>Too few relays have taken {count(atRisk, "message")} of yours.</strong> Others may not see what you
        wrote. Your app keeps it, and tries the other relays again whenever you may post.{" "}
        <button type="button" className="link" onClick={() => ask("dismissAtRisk", {}).catch(complain)}>
          Stop trying
        </button>
      </span>
    </p>
  );
}
