// Usage: node claim_seats.mjs node-redis|ioredis URL SALE
//
// Uses the library's default settings. Prints "ready" once it has subscribed. Then it claims a seat
// for each line of standard input and prints the reply as JSON; at the end of the input it waits
// for the alarm and prints its message. A line with several keys is a batch.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Redis } from "ioredis";
import { createClient } from "redis";

const [library, url, sale] = process.argv.slice(2);

/** @param {string} line */
function getCommandName(line) {
  return line.includes(" ") ? "SALE.MCLAIM" : "SALE.CLAIM";
}

/** @typedef {(key: string) => Promise<unknown>} ClaimFunction */

/** @type {(message: string) => void} */
let resolveAlarm;
const alarm = new Promise((resolve) => (resolveAlarm = resolve));

/** @returns {Promise<ClaimFunction>} */
async function connectNodeRedis() {
  const client = await createClient({ url }).on("error", console.error).connect();
  const subscriber = await client.duplicate().on("error", console.error).connect();
  await subscriber.subscribe(`soldout:${sale}`, resolveAlarm);
  return (line) => client.sendCommand([getCommandName(line), sale, ...line.split(" ")]);
}

/** @returns {Promise<ClaimFunction>} */
async function connectIoredis() {
  const client = new Redis(url).on("error", console.error);
  const subscriber = client.duplicate().on("error", console.error);
  subscriber.on("message", (_channel, message) => resolveAlarm(message));
  await subscriber.subscribe(`soldout:${sale}`);
  return (line) => client.call(getCommandName(line), sale, ...line.split(" "));
}

/**
 * @param {ClaimFunction} claimSeat
 * @param {string} key
 */
async function claimWithRetries(claimSeat, key) {
  for (let attempt = 1; ; ++attempt) {
    try {
      return await claimSeat(key);
    } catch (error) {
      if (attempt === 100) {
        throw error;
      }
      await sleep(50);
    }
  }
}

const claimSeat = await (library === "ioredis" ? connectIoredis() : connectNodeRedis());
console.log("ready");
for await (const key of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await claimWithRetries(claimSeat, key)));
}
console.log(await alarm);
process.exit(0);
