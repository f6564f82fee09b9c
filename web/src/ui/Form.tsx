import { Check, ChevronDown, Search } from "lucide-react";
import { type FormEvent, type ReactNode, useEffect, useRef, useState } from "react";
import * as Aria from "react-aria-components";
import { complain, messageOf } from "../state/overlays";
import { Button, type Tone } from "./Button";

export interface FormProps {
  submit: string;
  tone?: Tone;
  disabled?: boolean;
  /** What goes beside the submit button. */
  beside?: ReactNode;
  /** What takes the place of that while the work is under way. */
  meanwhile?: ReactNode;
  /** `isOpen` says whether the member is still at the form. */
  onSubmit(isOpen: () => boolean): Promise<unknown>;
  children?: ReactNode;
}

/** A form that waits for its work, and shows why it failed, even if it has been closed meanwhile. */
export function Form({
  submit,
  tone = "primary",
  disabled,
  beside,
  meanwhile = beside,
  onSubmit,
  children,
}: FormProps) {
  const [state, setState] = useState<{ working?: boolean; error?: string }>({});
  const isOpen = useRef(true);
  useEffect(() => {
    isOpen.current = true;
    return () => {
      isOpen.current = false;
    };
  }, []);
  const run = (event: FormEvent) => {
    event.preventDefault();
    if (state.working || disabled) return;
    setState({ working: true });
    onSubmit(() => isOpen.current).then(
      () => setState({}),
      (error) => (isOpen.current ? setState({ error: messageOf(error) }) : complain(error)),
    );
  };
  return (
    <Aria.Form className="form" onSubmit={run}>
      {children}
      {state.error && (
        <p className="note trouble" role="alert">
          {state.error}
        </p>
      )}
      <div className="form-actions">
        {state.working ? meanwhile : beside}
        <Button type="submit" tone={tone} isPending={state.working} isDisabled={disabled}>
          {submit}
        </Button>
      </div>
    </Aria.Form>
  );
}

/** A form's values, and only those of them that the member has changed. */
export function useDraft<T extends object>(saved: T) {
  const [changes, setChanges] = useState<Partial<T>>({});
  const values = { ...saved, ...changes };
  const bind = <K extends keyof T>(key: K) => ({
    value: values[key],
    onChange: (value: T[K]) => setChanges((before) => ({ ...before, [key]: value })),
  });
  const forget = (key: keyof T) => setChanges(({ [key]: _, ...rest }) => rest as Partial<T>);
  return { values, changes, bind, forget, changed: Object.keys(changes).length > 0, reset: () => setChanges({}) };
}

interface Labelled<T> {
  label: string;
  help?: ReactNode;
  value: T;
  onChange(value: NoInfer<T>): void;
  isDisabled?: boolean;
}

const Help = ({ children }: { children: ReactNode }) =>
  children && (
    <Aria.Text slot="description" className="help">
      {children}
    </Aria.Text>
  );

type TextProps = Labelled<string> & Aria.TextFieldProps & { placeholder?: string; rows?: number; code?: boolean };

export function TextField({ label, help, placeholder, rows, code, ...props }: TextProps) {
  const input = { placeholder, className: code ? "input code" : "input", spellCheck: !code };
  return (
    <Aria.TextField className="field" autoComplete="off" {...props}>
      <Aria.Label>{label}</Aria.Label>
      {rows ? <Aria.TextArea rows={rows} {...input} /> : <Aria.Input {...input} />}
      <Help>{help}</Help>
      <Aria.FieldError className="help trouble" />
    </Aria.TextField>
  );
}

export function NumberField({ label, help, ...props }: Labelled<number> & Aria.NumberFieldProps) {
  return (
    <Aria.NumberField className="field" step={1} isRequired {...props}>
      <Aria.Label>{label}</Aria.Label>
      <Aria.Input className="input" />
      <Help>{help}</Help>
      <Aria.FieldError className="help trouble" />
    </Aria.NumberField>
  );
}

export function SearchField({ label, ...props }: Aria.SearchFieldProps & { label: string }) {
  return (
    <Aria.SearchField className="search-field" aria-label={label} {...props}>
      <Search />
      <Aria.Input className="input" placeholder={label} autoComplete="off" />
    </Aria.SearchField>
  );
}

export function Switch({ label, help, value, ...props }: Labelled<boolean>) {
  return (
    <Aria.SwitchField className="toggle" isSelected={value} {...props}>
      <Aria.SwitchButton className="toggle-row">
        {label}
        <span className="switch" />
      </Aria.SwitchButton>
      <Help>{help}</Help>
    </Aria.SwitchField>
  );
}

export function Checkbox({ children, ...props }: Aria.CheckboxFieldProps & { children: ReactNode }) {
  return (
    <Aria.CheckboxField {...props}>
      <Aria.CheckboxButton className="checkbox">
        <span className="box">
          <Check />
        </span>
        {children}
      </Aria.CheckboxButton>
    </Aria.CheckboxField>
  );
}

type Options<K> = readonly (readonly [K, string])[];

export function Select<K extends string | number>({
  label,
  help,
  options,
  onChange,
  ...props
}: Labelled<K> & { options: Options<K> }) {
  return (
    <Aria.Select className="field" onChange={(key) => onChange(key as K)} {...props}>
      <Aria.Label>{label}</Aria.Label>
      <Aria.Button className="input select">
        <Aria.SelectValue />
        <ChevronDown />
      </Aria.Button>
      <Help>{help}</Help>
      <Aria.Popover className="popover" offset={4}>
        <Aria.ListBox className="menu">
          {options.map(([key, text]) => (
            <Aria.ListBoxItem key={key} id={key} className="menu-item">
              {text}
            </Aria.ListBoxItem>
          ))}
        </Aria.ListBox>
      </Aria.Popover>
    </Aria.Select>
  );
}

export function Segments<K extends string>({ label, options, value, onChange }: Labelled<K> & { options: Options<K> }) {
  return (
    <Aria.RadioGroup
      className="segments"
      aria-label={label}
      orientation="horizontal"
      value={value}
      onChange={(key) => onChange(key as K)}
    >
      {options.map(([key, text]) => (
        <Aria.RadioField key={key} value={key}>
          <Aria.RadioButton className="segment">{text}</Aria.RadioButton>
        </Aria.RadioField>
      ))}
    </Aria.RadioGroup>
  );
}
