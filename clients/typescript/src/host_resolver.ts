import dns, { type LookupAddress, type LookupOptions } from "node:dns";
import type { LookupFunction } from "node:net";

/** A connection waits this long for a lookup before it uses the name's previous addresses. */
const REFRESH_TIMEOUT_MS = 100;

interface HostEntry {
  /** The result of the last successful lookup, unless the name no longer exists. */
  addresses?: LookupAddress[];
  /** Is not empty while a lookup is pending. */
  waiters: Set<(error: Error | null) => void>;
  connectionCount: number;
}

/**
 * Rotates the addresses of the first one's family by `offset`. A paused gateway accepts
 * connections, so Node.js would never try the addresses after it.
 */
function rotateAddresses(addresses: LookupAddress[], offset: number): LookupAddress[] {
  // The other family may have no route.
  const preferred = addresses.filter(({ family }) => family === addresses[0]?.family);
  const others = addresses.filter(({ family }) => family !== addresses[0]?.family);
  return [...preferred.splice(offset % preferred.length), ...preferred, ...others];
}

/**
 * Shares the lookups of a name between connections. While one name server is silent, each lookup
 * takes longer than an attempt may, so its result must serve later attempts.
 */
export class HostResolver {
  readonly #entries = new Map<string, HostEntry>();

  readonly lookUpHost: LookupFunction = (host, options, callback) => {
    const entry = this.#entries.get(host) ?? { waiters: new Set(), connectionCount: 0 };
    this.#entries.set(host, entry);
    let hasResult = false;
    const deliverResult = (error: Error | null) => {
      if (!hasResult) {
        hasResult = true;
        clearTimeout(timer);
        const addresses = rotateAddresses(entry.addresses ?? [], entry.connectionCount++);
        callback(
          error,
          options.all ? addresses : (addresses[0]?.address ?? ""),
          addresses[0]?.family,
        );
      }
    };
    const timer = setTimeout(() => entry.addresses && deliverResult(null), REFRESH_TIMEOUT_MS);
    if (entry.waiters.add(deliverResult).size === 1) {
      this.#startLookup(host, options, entry);
    }
  };

  #startLookup(host: string, options: LookupOptions, entry: HostEntry): void {
    dns.lookup(host, { ...options, all: true }, (error, addresses) => {
      const { waiters } = entry;
      entry.waiters = new Set();
      if (!error || error.code === "ENOTFOUND") {
        entry.addresses = error ? undefined : addresses;
      }
      for (const deliverResult of waiters) {
        deliverResult(entry.addresses ? null : error);
      }
    });
  }
}
