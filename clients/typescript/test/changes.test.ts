import assert from "node:assert/strict";
import { test } from "node:test";

import { createFixture } from "./mock_gateway.js";

void test("the feed resumes at its cursor beyond the retry timeout", async (context) => {
  const { client, serveRequests } = await createFixture(context, 2, { retryTimeoutMs: 300 });
  const change = { sale: "tour:1", key: "k", type: "granted", seats: [1, 2] };
  const paths = new Set<string | undefined>();
  serveRequests((request) => {
    const { url } = request.response.req;
    paths.add(url);
    if (url?.includes("latest")) {
      const changes = [{ ...change, expires_at: "T", position: null }];
      request.sendReply(200, { next_after: "A", has_more: true, changes });
    } else {
      request.sendReply(503, { code: "unavailable" });
    }
  });
  const controller = new AbortController();
  const { signal } = controller;
  const pages = client.followChanges({ after: "latest", prefix: "tour:", limit: 5, signal });
  const expected = { changes: [{ ...change, expiresAt: "T" }], nextAfter: "A", hasMore: true };
  assert.deepEqual((await pages.next()).value, expected);
  setTimeout(() => controller.abort(new Error("aborted")), 700);
  await assert.rejects(pages.next(), { message: "aborted" });
  assert.deepEqual(
    [...paths],
    [
      "/v1/changes?after=latest&prefix=tour%3A&limit=5",
      "/v1/changes?after=A&prefix=tour%3A&limit=5&wait_ms=500",
    ],
  );
});

void test("an expired cursor ends the feed also after a retry", async (context) => {
  const { client, receiveRequest } = await createFixture(context);
  const page = client.followChanges({ after: "A" }).next();
  (await receiveRequest()).sendReply(200, '{"next_after":"B","changes":[{"sale"');
  const request = await receiveRequest();
  assert.equal(request.response.req.url, "/v1/changes?after=A");
  request.sendReply(410, { code: "cursor_expired" });
  await assert.rejects(page, { name: "ApiError", code: "cursor_expired" });
});
