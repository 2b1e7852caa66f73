// Keeps the PostgreSQL table `seats` equal to the export of every sale, from the change feed.
// Each page and its cursor are one transaction, so the program can be killed at any time. It exits
// if the database fails: run it under a supervisor. A second instance waits for the first to end.
//
// Setup: run `npm install` in ../clients/typescript, and then in this directory.
// Usage: TALLYTREE_TOKEN=... PGHOST=... node postgres_mirror.mjs GATEWAY_URL[,GATEWAY_URL...]
// The token needs the auditor role. For https, set NODE_EXTRA_CA_CERTS to secrets/ca.crt.

import { setTimeout as sleep } from "node:timers/promises";

import pg from "pg";
import { ApiError, Client } from "tallytree";

/** @import { Change, ChangePage } from "tallytree" */
/** @typedef {{sale: string, seat: number, key: string, status: string, voided: boolean}} Row */

const SCHEMA = `
  CREATE TABLE IF NOT EXISTS seats (
    sale text, seat bigint, key text, status text NOT NULL, voided boolean NOT NULL,
    PRIMARY KEY (sale, seat, key));
  CREATE TABLE IF NOT EXISTS change_cursor (id boolean PRIMARY KEY, cursor text NOT NULL)`;

/**
 * Returns the SQL for how far `column` is along a key's statuses. A row only advances, because the
 * first changes after an export can be older than that export. It keeps the cause of its first return.
 * @param {string} column
 */
const formatStage = (column) =>
  `CASE WHEN ${column} IN ('held', 'offered') THEN 0 WHEN ${column} = 'confirmed' THEN 1 ELSE 2 END`;

const UPSERT_ROWS = `
  INSERT INTO seats
  SELECT sale, seat, key, (array_agg(status ORDER BY ${formatStage("status")} DESC, ordinality))[1],
         bool_or(voided)
  FROM ROWS FROM (json_populate_recordset(NULL::seats, $1)) WITH ORDINALITY
  GROUP BY sale, seat, key
  ON CONFLICT (sale, seat, key) DO UPDATE SET
    voided = seats.voided OR excluded.voided,
    status = CASE WHEN ${formatStage("excluded.status")} > ${formatStage("seats.status")}
                  THEN excluded.status ELSE seats.status END`;

const [gatewayUrls = ""] = process.argv.slice(2);
const token = process.env.TALLYTREE_TOKEN?.trim();
if (!token || !gatewayUrls) {
  console.error("Usage: TALLYTREE_TOKEN=... PGHOST=... node postgres_mirror.mjs URL[,URL...]");
  process.exit(1);
}
const gateways = gatewayUrls.split(",");
const client = new Client({ gateways, token });
const database = new pg.Client();

/**
 * Runs `writeRows` and stores `cursor` in one transaction. After an error, the exit rolls it back.
 * @param {string} cursor
 * @param {() => Promise<void>} writeRows
 */
async function commitWithCursor(cursor, writeRows) {
  await database.query("BEGIN");
  await writeRows();
  await database.query(
    "INSERT INTO change_cursor VALUES (true, $1) ON CONFLICT (id) DO UPDATE SET cursor = $1",
    [cursor],
  );
  await database.query("COMMIT");
}

/**
 * @param {Change} change
 * @returns {Row[]}
 */
function listRows({ sale, key = "", type, seats, expiresAt }) {
  const isNew = type === "granted" || type === "offered";
  const status = isNew && !expiresAt ? "confirmed" : type === "granted" ? "held" : type;
  return seats.map((seat) => ({ sale, seat, key, status, voided: type === "voided" }));
}

/** @param {Change[]} changes */
async function applyChanges(changes) {
  await database.query(UPSERT_ROWS, [JSON.stringify(changes.flatMap(listRows))]);
  for (const { sale } of changes.filter(({ type }) => type === "deleted")) {
    await database.query("DELETE FROM seats WHERE sale = $1", [sale]);
  }
}

/**
 * Retries through each gateway in turn. Returns undefined for a sale that is deleted.
 * @param {string} path
 * @returns {Promise<any>}
 */
async function fetchDocument(path) {
  for (let index = 0; ; index++) {
    const options = {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(5000),
    };
    const { status, text } = await fetch(gateways[index % gateways.length] + path, options)
      .then(async (response) => ({ status: response.status, text: await response.text() }))
      .catch((/** @type {Error} */ error) => ({ status: 503, text: String(error.cause ?? error) }));
    if (status === 200) {
      return JSON.parse(text);
    } else if (status === 404 && text.includes('"unknown_sale"')) {
      return undefined;
    } else if (status !== 429 && status < 502) {
      throw new Error(`GET ${path} got ${status}: ${text}`);
    }
    console.error(`retrying GET ${path} after ${text.trim()}`);
    await sleep(200);
  }
}

async function copyLedgers() {
  await database.query("DELETE FROM seats");
  for (const { sale } of (await fetchDocument("/v1/sales")).sales) {
    for (let after = 0; after !== null; ) {
      const page = await fetchDocument(`/v1/sales/${sale}/seats?limit=10000&after=${after}`);
      // The rows of a sale without holds have no status.
      const rows = (page?.seats ?? []).map((/** @type {Partial<Row>} */ row) => ({
        sale,
        status: row.voided ? "voided" : "confirmed",
        ...row,
      }));
      await database.query(UPSERT_ROWS, [JSON.stringify(rows)]);
      after = page?.next_after ?? null;
    }
  }
}

/** Replaces the table by an export. Its cursor precedes the export, so no change is missed. */
async function reloadTable() {
  const { value } = await client.followChanges({ after: "latest" }).next();
  const { nextAfter } = /** @type {ChangePage} */ (value);
  await commitWithCursor(nextAfter, copyLedgers);
  console.error("loaded the export");
  return nextAfter;
}

await database.connect();
await database.query("SELECT pg_advisory_lock(hashtext('change_cursor'))");
await database.query(SCHEMA);
const { rows } = await database.query("SELECT cursor FROM change_cursor");
for (let cursor = rows[0]?.cursor ?? (await reloadTable()); ; cursor = await reloadTable()) {
  try {
    for await (const page of client.followChanges({ after: cursor, limit: 10000 })) {
      if (page.nextAfter !== cursor) {
        cursor = page.nextAfter;
        await commitWithCursor(cursor, () => applyChanges(page.changes));
      }
    }
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "cursor_expired")) {
      throw error;
    }
    console.error("the cursor has expired");
  }
}
