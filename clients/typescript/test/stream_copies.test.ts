import assert from "node:assert/strict";
import { test } from "node:test";

import { MAX_ATTEMPT_COUNT } from "../src/attempt_limits.js";
import { followSale } from "../src/events.js";
import { isCopyOverdue, type PendingCopy } from "../src/stream_copies.js";
import { createFixture, createPool } from "./mock_gateway.js";

test("without a free permit, only an overtaken copy of a reconnection is overdue early", () => {
  const isOverdue = (fields: Partial<PendingCopy>, now = 5100) =>
    isCopyOverdue(
      {
        startTime: 5000,
        searchStartTime: 5000,
        openingCount: MAX_ATTEMPT_COUNT,
        lastOpening: undefined,
        ...fields,
      },
      now,
    );
  const lastOpening = { startTime: 5010, latencyMs: 20 };
  assert.equal(isOverdue({}), false);
  assert.equal(isOverdue({}, 5750), true);
  assert.equal(isOverdue({ lastOpening }), true);
  assert.equal(isOverdue({ lastOpening: { startTime: 4990, latencyMs: 20 } }), false);
  assert.equal(isOverdue({ lastOpening: { startTime: 5010, latencyMs: 80 } }), false);
  assert.equal(isOverdue({ lastOpening, searchStartTime: undefined }), false);
  // The search lasts while other streams open.
  assert.equal(isOverdue({ searchStartTime: 3000, openingCount: 1 }), false);
  assert.equal(
    isOverdue({
      searchStartTime: 3000,
      openingCount: 1,
      lastOpening: { startTime: 4990, latencyMs: 20 },
    }),
    true,
  );
});

test("a request that opens a stream is recorded for its URL", async (context) => {
  const { gateways, serveRequests } = await createFixture(context);
  const pool = createPool(context, gateways);
  serveRequests((request) => request.sendReply(200, "event: deleted\ndata: {}\n\n"));
  const startTime = performance.now();
  await followSale(pool, "sale").next();
  assert((pool.selectGateway().lastStreamOpening?.startTime ?? -1) >= startTime);
});
