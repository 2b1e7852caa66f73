// Usage: node await_alarm.mjs URL SALE IOREDIS_OPTIONS_AS_JSON
//
// Prints "subscribed", then "reconnecting" and "ready" for each such event, and the alarm's message.
// It reconnects every 10 ms, so that a short outage equals a long one with the default delays.

import { Redis } from "ioredis";

const [url, sale, options] = process.argv.slice(2);
const subscriber = new Redis(url, { ...JSON.parse(options), retryStrategy: () => 10 });
subscriber.on("error", () => {}).on("message", (_channel, message) => console.log(message));
await subscriber.subscribe(`soldout:${sale}`);
console.log("subscribed");
for (const name of ["reconnecting", "ready"]) {
  subscriber.on(name, () => console.log(name));
}
