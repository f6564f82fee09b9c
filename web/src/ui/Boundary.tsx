import { Component, type ReactNode } from "react";
import { messageOf } from "../state/overlays";

interface Props {
  /** What is being drawn. When it changes, drawing is tried again. */
  subject?: unknown;
  fallback(error: string): ReactNode;
  children: ReactNode;
}

interface State {
  subject?: unknown;
  error?: string;
}

/** An error boundary: if its children fail to draw, `fallback` takes their place and the rest of the page carries on. */
export class Boundary extends Component<Props, State> {
  state: State = { subject: this.props.subject };

  static getDerivedStateFromError(error: unknown): State {
    return { error: messageOf(error) };
  }

  static getDerivedStateFromProps({ subject }: Props, state: State): State | null {
    return subject === state.subject ? null : { subject, error: undefined };
  }

  render() {
    return this.state.error === undefined ? this.props.children : this.props.fallback(this.state.error);
  }
}
