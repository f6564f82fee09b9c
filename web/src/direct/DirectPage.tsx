import { MessageCircle, Plus } from "lucide-react";
import { use } from "react";
import type { Conversation } from "../api/types";
import { Section } from "../manage/Section";
import { Banner } from "../shell/Banner";
import { Topbar } from "../shell/Topbar";
import { CommunityId, useAsk, useSeat } from "../state/community";
import { complain, openDialog } from "../state/overlays";
import { href } from "../state/route";
import { steadyRows } from "../ui/aim";
import { Button } from "../ui/Button";
import { Switch } from "../ui/Form";
import { count, moment } from "../ui/format";
import { Paged } from "../ui/Paged";
import { Arms, Name } from "../ui/Person";
import { Decisions } from "./Decisions";
import { NewConversationDialog } from "./DirectList";
import { OlderRequests } from "./OlderRequests";

export function DirectPage() {
  const ask = useAsk();
  const { all, takesRequests, mayLackEarlier, heldRequests, withholdsRequests, moreRequests } = useSeat(
    (seat) => seat.conversations,
  );
  const { request, doubted, open, blocked } = Object.groupBy(all, ({ state, unverified }) =>
    unverified ? "doubted" : state,
  );
  const begin = (
    <Button tone="primary" icon={Plus} onPress={() => openDialog(<NewConversationDialog />)}>
      Write to someone
    </Button>
  );
  return (
    <main className="place">
      <Topbar icon={MessageCircle} title="Direct messages" />
      <Banner />
      {/* biome-ignore lint/a11y/noNoninteractiveTabindex: the keyboard must be able to scroll it */}
      <div className="page" tabIndex={0} ref={steadyRows}>
        {mayLackEarlier && (
          <p className="note waiting" role="status">
            The relays have changed or lost data, so earlier conversations and blocks may be missing until one of your
            earlier devices has been online. If there is none, block again whom you had, and switch requests off and on.
          </p>
        )}
        {heldRequests > 0 && (
          <p className="note waiting" role="status">
            Not shown meanwhile: {count(heldRequests, "request")} from members whom you may have blocked.{" "}
            <Button action={() => ask("takeRequests", { on: true })}>Go on without my earlier blocks</Button>
          </p>
        )}
        {withholdsRequests && (
          <p className="note waiting" role="status">
            Some requests are not shown until a lockdown, or their sender's timeout, is over.
          </p>
        )}
        {request && (
          <Section title="Requests" about="You can read one before you decide. Its sender sees only your answer.">
            <Rows conversations={request} />
          </Section>
        )}
        {doubted && (
          <Section
            title="Requests with unverified dates"
            about="They claim to be from before a lockdown, or their sender's timeout."
          >
            <Rows conversations={doubted} />
          </Section>
        )}
        {moreRequests && <OlderRequests />}
        <Section
          title="Conversations"
          about="Staff cannot read them, and the log shows nothing of them."
          action={begin}
        >
          {open && <Rows conversations={open} />}
        </Section>
        {blocked && (
          <Section title="Blocked" about="If you unblock someone, you can read what they wrote meanwhile.">
            <Rows conversations={blocked} />
          </Section>
        )}
        <Section title="Who can write to you">
          <Switch
            label="Take requests from any member"
            help="If this is off, you hear only from those with whom you have an open conversation."
            value={takesRequests}
            onChange={(on) => ask("takeRequests", { on }).catch(complain)}
          />
        </Section>
      </div>
    </main>
  );
}

function Rows({ conversations }: { conversations: Conversation[] }) {
  const community = use(CommunityId);
  const unread = useSeat((seat) => seat.unread);
  return (
    <Paged items={conversations}>
      {(conversation) => (
        <li key={conversation.channel} className="direct-row">
          <Arms id={conversation.with.key} />
          <div className="grow">
            <a href={href(community, conversation.channel)}>
              <Name person={conversation.with} />
            </a>{" "}
            {unread.has(conversation.channel) && <span className="chip waiting">Unread</span>}{" "}
            {conversation.ended && <span className="chip">No longer a member</span>}
            <p className="help">{moment(conversation.usedAt)}</p>
          </div>
          <Decisions conversation={conversation} />
        </li>
      )}
    </Paged>
  );
}
