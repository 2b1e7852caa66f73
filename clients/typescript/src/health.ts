import type { StreamOpening } from "./stream_copies.js";
import { ATTEMPT_TIMEOUT_MS, type Response } from "./transport.js";

export const MIN_PROBE_TIMEOUT_MS = 50;
/** The interval of probes for a gateway that has an event stream or is not ready. */
export const BACKGROUND_PROBE_INTERVAL_MS = 500;

/** Orders gateways from the most to the least preferred. */
export enum Health {
  Ready,
  Unready,
  /** A probe is overdue. */
  Silent,
  Unreachable,
  /** The gateway's certificate was rejected. */
  Untrusted,
}

export function classifyHealth(response: Response): Health {
  if (response.statusCode !== 0) {
    return response.failure ? Health.Unready : Health.Ready;
  }
  return response.isCertificateRejected ? Health.Untrusted : Health.Unreachable;
}

/**
 * The failure detector of one URL. Probes distinguish a silent gateway from a slow cluster, to
 * which copies of late requests would only add load. Times are those of `performance.now()`.
 */
export class Gateway {
  inFlightCount = 0;
  /** Ignores the pending probe. */
  observedHealth = Health.Ready;
  /** The process that answered the last probe, if that one was unready. */
  probedInstance: string | undefined;
  /** The result of the last probes on new connections since it was last ready. */
  hasNoReadyGateway = false;
  outageCheckTime = -Infinity;
  probeStartTime = -Infinity;
  /** The time of the last reply or failed probe. */
  contactTime = -Infinity;
  lastStreamOpening: StreamOpening | undefined;
  #isProbing = false;
  // The smoothed latency of probes and its mean deviation, as in RFC 6298.
  #latencyMs = 0;
  #deviationMs = 0;

  constructor(
    readonly url: string,
    readonly host: string,
  ) {}

  computeProbeTimeoutMs(): number {
    const timeoutMs = this.#latencyMs + 4 * this.#deviationMs;
    return Math.min(Math.max(timeoutMs, MIN_PROBE_TIMEOUT_MS), ATTEMPT_TIMEOUT_MS);
  }

  getHealth(now: number): Health {
    const silenceMs = now - Math.max(this.probeStartTime, this.contactTime);
    const isOverdue = this.#isProbing && silenceMs > this.computeProbeTimeoutMs();
    return isOverdue && this.observedHealth < Health.Silent ? Health.Silent : this.observedHealth;
  }

  /** Returns true if the caller must send a probe and pass its response to `endProbe`. */
  beginProbe(now: number, intervalMs: number): boolean {
    const contactTime = this.observedHealth === Health.Ready ? this.contactTime : -Infinity;
    if (this.#isProbing || now - Math.max(this.probeStartTime, contactTime) < intervalMs) {
      return false;
    }
    this.#isProbing = true;
    this.probeStartTime = now;
    return true;
  }

  endProbe(now: number, response: Response): void {
    this.#isProbing = false;
    this.contactTime = now;
    this.observedHealth = classifyHealth(response);
    this.probedInstance = response.instance;
    this.hasNoReadyGateway &&= this.observedHealth !== Health.Ready;
    if (this.observedHealth <= Health.Unready) {
      // The limit keeps one pause of the gateway from delaying the detection of the next.
      const sampleMs = Math.min(now - this.probeStartTime, 2 * this.computeProbeTimeoutMs());
      this.#deviationMs += (Math.abs(sampleMs - this.#latencyMs) - this.#deviationMs) / 4;
      this.#latencyMs += (sampleMs - this.#latencyMs) / 8;
    }
  }
}
