// Empty, loading and failed.

import { CircleAlert, type LucideIcon } from "lucide-react";
import type { ReactNode } from "react";
import type { Query } from "../state/community";
import { Button } from "./Button";
import { Spinner } from "./Ring";

export function Empty({ icon: Icon, title, children }: { icon: LucideIcon; title: string; children?: ReactNode }) {
  return (
    <div className="empty">
      <Icon />
      <strong>{title}</strong>
      {children}
    </div>
  );
}

export function Loading({ children = "Loading…" }: { children?: string }) {
  return (
    <p className="loading" role="status">
      <Spinner />
      {children}
    </p>
  );
}

export function Failed({ error, retry }: { error: string; retry(): void }) {
  return (
    <Empty icon={CircleAlert} title="That did not load">
      <p role="alert">{error}</p>
      <Button onPress={retry}>Try again</Button>
    </Empty>
  );
}

export function Loaded<T>({ query, children }: { query: Query<T>; children(data: T): ReactNode }) {
  if (query.error) return <Failed error={query.error} retry={query.retry} />;
  return query.data === undefined ? <Loading /> : children(query.data);
}

export function Count({ of, label }: { of: number; label: string }) {
  if (of === 0) return null;
  return (
    <span className="count">
      {of > 99 ? "99+" : of}
      <span className="unseen"> {label}</span>
    </span>
  );
}
