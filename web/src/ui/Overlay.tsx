import { CircleAlert, CircleCheck, type LucideIcon, X } from "lucide-react";
import { type ReactNode, useEffect } from "react";
import * as Aria from "react-aria-components";
import { closeDialog, useOverlays } from "../state/overlays";
import { steadyRows } from "./aim";
import { Button } from "./Button";
import { Form, type FormProps } from "./Form";

export function DialogHost() {
  const dialog = useOverlays((overlays) => overlays.dialog);
  useEffect(() => {
    // A button that is disabled under the focus leaves that on the page's body, where the dialog hears no keys.
    const onKeyDown = ({ key, target }: KeyboardEvent) => key === "Escape" && target === document.body && closeDialog();
    addEventListener("keydown", onKeyDown);
    return () => removeEventListener("keydown", onKeyDown);
  }, []);
  return (
    <Aria.ModalOverlay className="scrim" isOpen={dialog !== null} isDismissable onOpenChange={closeDialog}>
      <Aria.Modal className="modal" ref={steadyRows}>
        {dialog}
      </Aria.Modal>
    </Aria.ModalOverlay>
  );
}

export function Dialog({ title, children }: { title: ReactNode; children: ReactNode }) {
  return (
    <Aria.Dialog className="dialog">
      <Aria.Heading slot="title">{title}</Aria.Heading>
      {children}
      <Aria.Button slot="close" className="icon-button dialog-close" aria-label="Close">
        <X />
      </Aria.Button>
    </Aria.Dialog>
  );
}

interface FormDialogProps extends FormProps {
  title: ReactNode;
  /** Takes the work back, if it was cancelled while under way. Without this the dialog does not offer to cancel it then. */
  undo?(): Promise<unknown>;
}

/** A dialog that closes once its form has done its work. */
export function FormDialog({ title, onSubmit, undo, ...form }: FormDialogProps) {
  const closing = (label: string) => (
    <Button tone="quiet" slot="close">
      {label}
    </Button>
  );
  const submit = async (isOpen: () => boolean) => {
    const mine = useOverlays.getState().dialog;
    await onSubmit(isOpen);
    if (useOverlays.getState().dialog === mine) closeDialog();
    else await undo?.();
  };
  const beside = form.beside || closing("Cancel");
  return (
    <Dialog title={title}>
      <Form {...form} beside={beside} meanwhile={undo ? beside : closing("Let it finish")} onSubmit={submit} />
    </Dialog>
  );
}

export function Menu({ trigger, children }: { trigger: ReactNode; children: ReactNode }) {
  return (
    <Aria.MenuTrigger>
      {trigger}
      <Aria.Popover className="popover" offset={4}>
        <Aria.Menu className="menu">{children}</Aria.Menu>
      </Aria.Popover>
    </Aria.MenuTrigger>
  );
}

interface ItemProps {
  icon: LucideIcon;
  danger?: boolean;
  onAction(): void;
  children: string;
}

export function MenuItem({ icon: Icon, danger, onAction, children }: ItemProps) {
  return (
    <Aria.MenuItem className={danger ? "menu-item danger" : "menu-item"} textValue={children} onAction={onAction}>
      <Icon />
      {children}
    </Aria.MenuItem>
  );
}

export function Toasts() {
  const toasts = useOverlays((overlays) => overlays.toasts);
  return (
    <div className="toasts" role="status" data-react-aria-top-layer>
      {toasts.map(({ id, text, tone }) => (
        <p key={id} className={`toast ${tone}`}>
          {tone === "good" ? <CircleCheck /> : <CircleAlert />}
          {text}
        </p>
      ))}
    </div>
  );
}
