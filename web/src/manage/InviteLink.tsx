import { QRCodeSVG } from "qrcode.react";
import { siteAddress } from "../site/mode";
import { useCommunity } from "../state/community";
import { CopyButton } from "../ui/Button";

/** What the largest QR code holds. */
const MAX_QR_BYTES = 2953;
/** The blank border that a scanner needs, in modules. */
const QUIET_ZONE = 4;

/** A new invite, ready to pass on. The app that the owner has chosen goes before it, or else this site. */
export function InviteLink({ invite }: { invite: string }) {
  const app = useCommunity().appUrl ?? siteAddress();
  const link = app ? `${app}#${invite}` : invite;
  return (
    <>
      <textarea
        className="input code"
        aria-label="Invite link"
        rows={2}
        readOnly
        // biome-ignore lint/a11y/noAutofocus: it takes the place of the button that had the focus
        autoFocus
        value={link}
        onFocus={({ target }) => target.select()}
      />
      {app && link.length <= MAX_QR_BYTES && (
        <QRCodeSVG className="qr-code" value={link} marginSize={QUIET_ZONE} title="The invite as a QR code" />
      )}
      <p className="help">
        {app ? "They open the link or scan the code, and need nothing but a browser." : "They paste it into Folkmoot."}{" "}
        Copy it now, since it is shown only once.
      </p>
      <details className="help">
        <summary>What a stranger could learn from it</summary>
        No names and no messages. But even after it is revoked, it shows how many people are members, staff, banned or
        in each private channel, and their public keys.
      </details>
      <div className="form-actions">
        <CopyButton tone="primary" text={link}>
          Copy link
        </CopyButton>
      </div>
    </>
  );
}
