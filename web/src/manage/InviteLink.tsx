import { QRCodeSVG } from "qrcode.react";
import { isSite } from "../site/mode";
import { CopyButton } from "../ui/Button";

/** What the largest QR code holds. */
const MAX_QR_BYTES = 2953;
/** The blank border that a scanner needs, in modules. */
const QUIET_ZONE = 4;

/** A new invite, ready to pass on. The site's own address goes before it. That of `moot app` is of no use to others. */
export function InviteLink({ invite }: { invite: string }) {
  const link = isSite ? `${location.origin}${location.pathname}#${invite}` : invite;
  return (
    <>
      <textarea
        className="input code"
        aria-label="Invite link"
        rows={isSite ? 2 : 5}
        readOnly
        // biome-ignore lint/a11y/noAutofocus: it takes the place of the button that had the focus
        autoFocus
        value={link}
        onFocus={({ target }) => target.select()}
      />
      {isSite && link.length <= MAX_QR_BYTES && (
        <QRCodeSVG className="qr-code" value={link} marginSize={QUIET_ZONE} title="The invite as a QR code" />
      )}
      <p className="help">
        {isSite
          ? "They open the link or scan the code, and need nothing but a browser."
          : "They paste it into Folkmoot."}{" "}
        Copy it now: it is not stored. It holds no key to names or messages. But whoever gets it can see for ever which
        keys are members, staff, banned or in a private channel, even once it is revoked.
      </p>
      <div className="form-actions">
        <CopyButton tone="primary" text={link}>
          Copy link
        </CopyButton>
      </div>
    </>
  );
}
