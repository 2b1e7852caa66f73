import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";

import { createFixture } from "./mock_gateway.js";

function formatGrantLine(index: number, seat: number): string {
  const outcomes = [{ code: "granted", quantity: 1 }];
  return `${JSON.stringify({ indexes: [index], results: [[0, seat]], outcomes })}\n`;
}

/** Sends one batch with the keys 1 to 3, and starts its incremental reply. */
async function startBatch(context: TestContext) {
  const fixture = await createFixture(context);
  const seats = ["1", "2", "3"].map(async (key) => {
    const result = await fixture.client.claim("show", key);
    return result.status === "granted" ? result.seat : 0;
  });
  const { keys, response } = await fixture.receiveRequest();
  assert.deepEqual([keys, response.req.headers.prefer], [["1", "2", "3"], "incremental"]);
  response.writeHead(200, { "Content-Type": "application/x-ndjson" });
  return { ...fixture, seats, response };
}

void test("results arrive before the reply ends", async (context) => {
  const { seats, response } = await startBatch(context);
  const secondLine = formatGrantLine(0, 10);
  response.write(formatGrantLine(2, 12) + secondLine.slice(0, 20));
  assert.equal(await seats[2], 12);
  response.write(secondLine.slice(20));
  assert.equal(await seats[0], 10);
  response.write(formatGrantLine(1, 11));
  assert.equal(await seats[1], 11);
});

const INTERRUPTIONS: Record<string, (response: ServerResponse) => unknown> = {
  "a reset": (response) =>
    response.write(formatGrantLine(0, 99).slice(0, 40), () => response.destroy()),
  "an early end": (response) => response.end(),
  "an invalid index": (response) => response.end(formatGrantLine(3, 99)),
  "a repeated result": (response) => response.end(formatGrantLine(1, 99)),
  silence: () => undefined,
};

for (const [name, interrupt] of Object.entries(INTERRUPTIONS)) {
  void test(`only keys without a result are sent again after ${name}`, async (context) => {
    const { seats, response, serveRequests } = await startBatch(context);
    response.write(formatGrantLine(1, 12));
    assert.equal(await seats[1], 12);
    const repeatedKeys: string[] = [];
    serveRequests((request) => {
      repeatedKeys.push(...request.keys);
      request.grantSeats();
    });
    interrupt(response);
    assert.deepEqual(await Promise.all(seats), [1, 12, 3]);
    assert.ok(!repeatedKeys.includes("2"));
  });
}
