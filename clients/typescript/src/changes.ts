import { createTransientFailure } from "./errors.js";
import type { GatewayPool } from "./gateways.js";
import { Health } from "./health.js";
import { retryExchange } from "./retry.js";
import { parseObject } from "./transport.js";
import type { Change, ChangeOptions, ChangePage } from "./types.js";

/** Below HEDGE_DELAY_MS, so that an idle feed causes no copies. */
const WAIT_MS = 500;

/** Returns undefined for a malformed reply. */
function parsePage(body: string): ChangePage | undefined {
  const { changes, next_after: nextAfter, has_more: hasMore } = parseObject(body);
  if (!Array.isArray(changes) || typeof nextAfter !== "string") {
    return undefined;
  }
  const convertChange = (fields: Record<string, unknown>) => {
    const change: Record<string, unknown> = {};
    for (const name in fields) {
      if (fields[name] !== null) {
        change[name === "expires_at" ? "expiresAt" : name] = fields[name];
      }
    }
    return change as unknown as Change;
  };
  return { changes: changes.map(convertChange), nextAfter, hasMore: hasMore === true };
}

export async function* followChanges(
  pool: GatewayPool,
  retryTimeoutMs: number,
  { after, prefix, limit, signal }: ChangeOptions,
): AsyncGenerator<ChangePage, void> {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries({ after, prefix, limit })) {
    if (value !== undefined && value !== "") {
      query.set(name, String(value));
    }
  }
  for (;;) {
    let page: ChangePage | undefined;
    const request = { method: "GET", path: `/v1/changes?${query.toString()}` } as const;
    const handleBody = (body: string) => {
      page = parsePage(body);
      return page
        ? undefined
        : createTransientFailure(new Error("the reply is no page of changes"));
    };
    const exchange = { operation: "changes", request, handleBody } as const;
    const failure = await retryExchange(pool, retryTimeoutMs, exchange, signal);
    signal?.throwIfAborted();
    pool.lifetime.throwIfAborted();
    if (page) {
      query.set("after", page.nextAfter);
      query.set("wait_ms", String(WAIT_MS));
      yield page;
    } else if (!failure?.isOutcomeUnknown || pool.getBestHealth() === Health.Untrusted) {
      throw failure?.cause;
    }
  }
}
