// Exposes the client to the conformance suite, tests/cluster/client_driver.py, which describes the
// protocol.

import { createInterface } from "node:readline";

import { ApiError, Client, UnknownOutcomeError } from "tallytree";

interface Command {
  id: number;
  operation:
    | "claim_with"
    | "claim_best"
    | "void_all"
    | "claim"
    | "confirm"
    | "release"
    | "lookup"
    | "void"
    | "read"
    | "subscribe"
    | "feed"
    | "changes"
    | "read_tour"
    | "availability";
  sale: string;
  key: string;
  quantity: number;
  min_quantity?: number;
  waitlist?: boolean;
  /** With these, `sale` is the tour. */
  sales: string[];
  expires_at: string;
  timeout_ms: number;
}

function writeMessage(id: number, message: object): void {
  console.log(JSON.stringify([id, message]));
}

function describeError(error: unknown): object {
  if (error instanceof UnknownOutcomeError) {
    return { error: "unknown_outcome", key: error.key };
  }
  return { error: error instanceof ApiError ? error.code : "other" };
}

async function runCommand(client: Client, command: Command): Promise<object> {
  const { operation, sale, key, quantity } = command;
  const options = { signal: AbortSignal.timeout(command.timeout_ms), quantity };
  const { sales, waitlist, min_quantity: minQuantity } = command;
  switch (operation) {
    case "claim_with":
      return client.claim(sale, key, { ...options, minQuantity, waitlist });
    case "claim_best":
      return client.claimBest(sale, sales, key, { ...options, minQuantity, waitlist });
    case "void_all":
      return client.voidAll(sale, sales, key, options);
    case "confirm":
      return client.confirm(sale, key, command.expires_at, options);
    case "read":
      return client.read(sale, options);
    case "read_tour":
      return client.readTour(sale, options);
    case "availability":
      return { sales: await client.readAvailability(sale, options) };
    case "changes":
      for await (const page of client.followChanges({
        ...options,
        after: key,
        prefix: sale,
        limit: 1,
      })) {
        page.changes.forEach((change) => writeMessage(command.id, change));
      }
      return {};
    case "subscribe":
    case "feed":
      for await (const event of client[operation === "feed" ? "subscribeFeed" : operation](
        sale,
        options,
      )) {
        writeMessage(command.id, event);
      }
      return {};
    default:
      return client[operation](sale, key, options);
  }
}

function createClient(line: string): Client {
  const { ca, ...config } = JSON.parse(line) as { gateways: string[]; token: string; ca: string };
  return new Client({
    ...config,
    tls: { ca },
    onAbandonedClaim: (sale, key, result) => {
      writeMessage(0, { sale, key, seat: result.status === "granted" && result.seat });
    },
  });
}

let client: Client | undefined;
createInterface(process.stdin)
  .on("line", (line) => {
    if (client) {
      const command = JSON.parse(line) as Command;
      void runCommand(client, command)
        .catch(describeError)
        .then((message) => writeMessage(command.id, message));
    } else {
      client = createClient(line);
    }
  })
  .on("close", () => client?.close());
