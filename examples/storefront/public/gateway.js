// The page's requests to the gateways, with the retries of docs/integration.md.

/**
 * @typedef {{ sale: string, name: string, price: number }} Section
 * @typedef {{ city: string, venue: string, date: string, sections: Section[] }} Show The best
 *   section is the first.
 * @typedef {{ customer: string, token: string, tour: string, gateways: string[], catalog: Show[] }} Session
 * @typedef {object} Reply A claim, its state or a problem.
 * @property {string} [code] Only in a problem.
 * @property {string} [detail]
 * @property {number} [retry_after_ms]
 * @property {string} [sale]
 * @property {string} [status]
 * @property {number[]} [seats]
 * @property {number} [position]
 * @property {string} [expires_at]
 */

const ATTEMPT_TIMEOUT_MS = 2500;

/** @returns {Promise<Session>} */
async function fetchSession() {
  return (await fetch("/api/session")).json();
}

export let session = await fetchSession();
let gatewayIndex = Math.floor(Math.random() * session.gateways.length);

/**
 * Repeats the request, through each gateway in turn, until its outcome is known.
 * @param {string} path
 * @param {() => RequestInit} createOptions
 * @returns {Promise<any>} The reply's body.
 */
async function fetchWithRetries(path, createOptions) {
  let isTokenRenewed = false;
  for (let backoffMs = 50; ; backoffMs = Math.min(2 * backoffMs, 1000)) {
    let delayMs = Math.random() * backoffMs;
    try {
      const response = await fetch(session.gateways[gatewayIndex] + path, {
        ...createOptions(),
        signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS),
      });
      const body = await response.json();
      if (response.status === 401 && !isTokenRenewed) {
        session = await fetchSession();
        isTokenRenewed = true;
        continue;
      }
      if (![429, 502, 503, 504].includes(response.status)) {
        return body;
      }
      delayMs += body.retry_after_ms ?? 0;
    } catch {
      // After a timeout or a lost connection, the outcome is unknown too.
    }
    gatewayIndex = (gatewayIndex + 1) % session.gateways.length;
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
}

/**
 * The tour has public_availability, so this needs no token and no preflight.
 * @returns {Promise<{ sale: string, capacity: number, remaining: number, returned: number, waiting: number }[]>}
 */
export async function readAvailability() {
  return (await fetchWithRetries(`/v1/tours/${session.tour}/availability`, () => ({}))).sales ?? [];
}

/**
 * @param {string} key
 * @param {{ sales: string[], quantity: number, min_quantity: number, waitlist: boolean }} request
 * @returns {Promise<Reply>}
 */
export function claimBestSeats(key, request) {
  return fetchWithRetries(`/v1/tours/${session.tour}/claims`, () => ({
    method: "POST",
    headers: { Authorization: `Bearer ${session.token}`, "Idempotency-Key": key },
    body: JSON.stringify(request),
  }));
}

/**
 * @param {"lookup" | "release"} action
 * @param {string} sale
 * @param {string} key
 * @returns {Promise<Reply>}
 */
export function sendKeyRequest(action, sale, key) {
  const path = `/v1/sales/${sale}/claims/${encodeURIComponent(key)}`;
  return fetchWithRetries(action === "lookup" ? path : `${path}/release`, () => ({
    method: action === "lookup" ? "GET" : "POST",
    headers: { Authorization: `Bearer ${session.token}` },
  }));
}
