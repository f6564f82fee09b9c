// Says which private channels need a new key, and who can make one.

import { KeyRound } from "lucide-react";
import type { Channel } from "../api/types";
import { OWNER_RANK } from "../manage/permissions";
import { useChannels, useSeat } from "../state/community";
import { useSettled } from "../state/time";
import { count } from "../ui/format";
import { Tagged } from "../ui/Person";

/** Staff who are online change a key sooner than this, which is not worth a banner. */
const BLINK_MS = 2000;

function KeyNotice({ channel, others = 0 }: { channel?: Channel; others?: number }) {
  const notice = channel?.keyNotice;
  const lasts = useSettled(Boolean(notice), BLINK_MS, false);
  if (!notice || !lasts) return null;
  return (
    <p role="status" className="banner waiting">
      <KeyRound />
      <span>
        <strong>{notice.reason}</strong> <Tagged text={notice.remedy} />
        {others > 0 && ` The list of channels marks ${count(others, "other stopped channel")}.`}
      </span>
    </p>
  );
}

export const useStoppedChannels = () => useChannels().filter(({ keyNotice }) => keyNotice?.stopped);

/** For staff, who may not be in those channels. */
export function StoppedChannels({ but }: { but?: Channel }) {
  const [first, ...others] = useStoppedChannels().filter(({ id }) => id !== but?.id);
  return <KeyNotice channel={first} others={others.length} />;
}

/** The owner hears of every stopped channel, since she may be the only one who can mend it. */
export function ChannelKeyNotices({ channel }: { channel: Channel }) {
  const isOwner = useSeat(({ community }) => community.me.rank === OWNER_RANK);
  return (
    <>
      <KeyNotice channel={channel} />
      {isOwner && <StoppedChannels but={channel} />}
    </>
  );
}
