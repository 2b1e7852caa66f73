// Decides when a request for an event stream is sent again on another connection.

import { MAX_ATTEMPT_COUNT } from "./attempt_limits.js";
import { HEDGE_DELAY_MS } from "./gateways.js";

/** A reconnection after a silent stream sends more copies until no stream has opened for this long. */
const SEARCH_DURATION_MS = 1000;
/** Between such copies of all subscriptions together, which limits the rate of handshakes. */
const SEARCH_COPY_INTERVAL_MS = 5;
/** A copy is overdue once it has waited this many times as long as a later one took. */
const OVERDUE_LATENCY_FACTOR = 4;

/** A request that has opened a stream. Times are those of `performance.now()`. */
export interface StreamOpening {
  startTime: number;
  latencyMs: number;
}

export interface PendingCopy {
  startTime: number;
  /** The start of the reconnection, if it follows a silent stream. */
  searchStartTime: number | undefined;
  /** The number of this client's subscriptions that are being opened. */
  openingCount: number;
  /** The last one at the same URL. */
  lastOpening: StreamOpening | undefined;
}

/** Returns true if the unanswered `copy` needs a successor at `now`. */
export function isCopyOverdue(copy: PendingCopy, now: number): boolean {
  const { startTime, searchStartTime, openingCount, lastOpening } = copy;
  const isSearching =
    searchStartTime !== undefined &&
    now - Math.max(searchStartTime, lastOpening?.startTime ?? -Infinity) < SEARCH_DURATION_MS;
  const waitMs = now - startTime;
  // This client's own handshakes delay all requests alike, so they let none overtake another.
  const isOvertaken =
    lastOpening !== undefined &&
    lastOpening.startTime > startTime &&
    waitMs >= OVERDUE_LATENCY_FACTOR * lastOpening.latencyMs;
  // Without a free permit, the delay can be that of those handshakes.
  const isWithinRate =
    openingCount < MAX_ATTEMPT_COUNT && waitMs >= openingCount * SEARCH_COPY_INTERVAL_MS;
  return waitMs >= HEDGE_DELAY_MS || (isSearching && (isOvertaken || isWithinRate));
}
