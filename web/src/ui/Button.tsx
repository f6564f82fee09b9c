import { Check, Copy, type LucideIcon } from "lucide-react";
import { useState } from "react";
import { Button as AriaButton, type ButtonProps, Tooltip, TooltipTrigger } from "react-aria-components";
import { complain } from "../state/overlays";
import { Spinner } from "./Ring";

export type Tone = "plain" | "primary" | "danger" | "quiet";

interface Props extends Omit<ButtonProps, "children"> {
  tone?: Tone;
  icon?: LucideIcon;
  /** Work to wait for. A failure is shown as a toast. */
  action?: () => Promise<unknown>;
  children: React.ReactNode;
}

export function Button({ tone = "plain", icon: Icon, action, isPending, children, ...props }: Props) {
  const [working, setWorking] = useState(false);
  const run = () => {
    if (working) return;
    setWorking(true);
    action?.()
      .catch(complain)
      .finally(() => setWorking(false));
  };
  // React Aria's own pending state leaves an unnamed image in the page when its dialog closes.
  const pending = working || isPending;
  return (
    <AriaButton
      onPress={action && run}
      {...props}
      aria-disabled={pending}
      data-once={action && true}
      className={`button ${tone}`}
    >
      {pending ? <Spinner /> : Icon && <Icon />}
      {children}
    </AriaButton>
  );
}

export function Hint({ label, side, children }: { label: string; side?: "right"; children: React.ReactNode }) {
  return (
    <TooltipTrigger delay={side ? 100 : 600} closeDelay={0}>
      {children}
      <Tooltip className="tooltip" offset={8} placement={side}>
        {label}
      </Tooltip>
    </TooltipTrigger>
  );
}

export function IconButton({
  icon: Icon,
  label,
  className = "",
  ...props
}: ButtonProps & { icon: LucideIcon; label: string }) {
  return (
    <Hint label={label}>
      <AriaButton {...props} aria-label={label} className={`icon-button ${className}`}>
        <Icon />
      </AriaButton>
    </Hint>
  );
}

export function CopyButton({ text, tone, children }: { text: string; tone?: Tone; children: string }) {
  const [copied, setCopied] = useState<string>();
  const copy = () => navigator.clipboard.writeText(text).then(() => setCopied(text), complain);
  return (
    <Button tone={tone} icon={copied === text ? Check : Copy} onPress={copy}>
      {copied === text ? "Copied" : children}
    </Button>
  );
}
