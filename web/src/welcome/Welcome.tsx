import type { CSSProperties, ReactNode } from "react";
import { UpdateOffer } from "../site/UpdateOffer";
import { Arms } from "../ui/Person";
import { Mark } from "../ui/Ring";

const STEPS = 3;
/** Eight made-up keys whose arms look well together. */
const CIRCLE = ["00000301", "02010601", "06000201", "07030501", "05010901", "03000701", "01020a00", "02000101"];

/** The frame of every screen outside a community. */
export function Welcome({ step, title, children }: { step?: number; title: string; children: ReactNode }) {
  return (
    <div className="welcome">
      <header>
        <p className="wordmark">
          <Mark /> Folkmoot
        </p>
        <div className="gathering">
          {CIRCLE.map((arms, i) => (
            <span key={arms} style={{ "--angle": `${i / CIRCLE.length}turn` } as CSSProperties}>
              <Arms id={`00000000${arms}`} size="large" />
            </span>
          ))}
        </div>
        <div className="pitch">
          <p>A meeting place that belongs to the people in it.</p>
          <p>
            Messages are encrypted from end to end. Every member’s own app checks roles and bans, so there is no server
            to trust.
          </p>
        </div>
      </header>
      <main>
        <div className="welcome-card">
          {step && (
            <p className="eyebrow">
              Step {step} of {STEPS}
            </p>
          )}
          <UpdateOffer />
          <h1>{title}</h1>
          {children}
        </div>
      </main>
    </div>
  );
}
