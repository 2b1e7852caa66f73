import * as http from "node:http";
import * as https from "node:https";
import { text } from "node:stream/consumers";
import { type ConnectionOptions, createSecureContext, type TLSSocket } from "node:tls";

import { addAbortListener } from "./cancellation.js";
import { ConnectionWaiters, isDescriptorError } from "./connection_waiters.js";
import { ApiError, createTransientFailure, type Failure, UNEXPECTED_RESPONSE } from "./errors.js";
import type { Gateway } from "./health.js";
import { HostResolver } from "./host_resolver.js";

/** Above the gateway's own deadline of 2 s. */
export const ATTEMPT_TIMEOUT_MS = 3000;

export interface Request {
  method: "GET" | "POST";
  path: string;
  headers?: http.OutgoingHttpHeaders;
  body?: string;
  /** Takes each line of an incremental reply. */
  handleLine?: (line: string, source: Gateway) => void;
}

/** Has `body` after a success, `refusal` after a definite error, and otherwise `failure`. */
export interface Response {
  /** 0 if the gateway did not answer. */
  statusCode: number;
  body?: string;
  /** Replaces `body` for an event stream. */
  stream?: http.IncomingMessage;
  /** The result of `getInstance` for a transient failure. */
  instance?: string | undefined;
  refusal?: ApiError;
  failure?: Failure;
  isCertificateRejected?: boolean;
}

/** Returns an empty object unless `json` is a JSON object. */
export function parseObject(json: string): Record<string, unknown> {
  try {
    return { ...(JSON.parse(json) as object) };
  } catch {
    return {};
  }
}

/** Returns the name of the gateway's process, which only some responses have. */
export function getInstance(message: http.IncomingMessage): string | undefined {
  return message.headers["gateway-instance"]?.toString();
}

export async function readResponse(message: http.IncomingMessage): Promise<Response> {
  const statusCode = message.statusCode ?? 0;
  const body = await text(message);
  if (statusCode === 200) {
    return { statusCode, body };
  }
  const problem = parseObject(body) as { code?: string; detail?: string; retry_after_ms?: number };
  const refusal = problem.code
    ? new ApiError(problem.code, problem.detail)
    : new ApiError(UNEXPECTED_RESPONSE, `HTTP ${statusCode}`);
  const isDefinite =
    statusCode < 500
      ? statusCode !== 408 && statusCode !== 429
      : refusal.code === "data_loss" || refusal.code === "memory_full";
  return isDefinite
    ? { statusCode, refusal }
    : {
        statusCode,
        failure: createTransientFailure(refusal, problem.retry_after_ms),
        instance: getInstance(message),
      };
}

/** Returns no body for an incremental reply, whose lines go to `handleLine` as they arrive. */
export function readParts(
  message: http.IncomingMessage,
  handleLine: (line: string) => void,
): Promise<Response> {
  if (message.statusCode !== 200 || message.headers["content-type"] !== "application/x-ndjson") {
    return readResponse(message);
  }
  return new Promise((resolve, reject) => {
    let partialLine = "";
    message.setEncoding("utf8").on("data", (chunk: string) => {
      const lines = (partialLine + chunk).split("\n");
      partialLine = lines.pop() ?? "";
      lines.forEach(handleLine);
    });
    message.on("error", reject).on("end", () => resolve({ statusCode: 200 }));
  });
}

/** The connection pools of a client. Idle connections do not keep the process alive. */
export class Transport {
  readonly #httpAgent: http.Agent;
  readonly #httpsAgent: https.Agent;
  readonly #headers: http.OutgoingHttpHeaders;
  readonly #waiters = new ConnectionWaiters();
  /** Returns a transport with the same settings and its own connections. */
  readonly clone: () => Transport;

  constructor(
    token: string,
    tls: ConnectionOptions | undefined,
    lookup = new HostResolver().lookUpHost,
  ) {
    // Node.js would otherwise parse the certificates again for each connection.
    const tlsOptions = { ...tls, secureContext: tls?.secureContext ?? createSecureContext(tls) };
    this.clone = () => new Transport(token, tlsOptions, lookup);
    const options = { keepAlive: true, maxFreeSockets: 1024, timeout: 60_000, lookup };
    this.#httpAgent = new http.Agent(options);
    this.#httpsAgent = new https.Agent({ ...options, ...tlsOptions });
    this.#headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  }

  /**
   * Returns the result of `read`, or a transient failure. Closes the connection if `signal` is
   * aborted or the attempt times out before that. Without a free file descriptor, it waits for an
   * idle connection.
   */
  async sendRequest(
    url: string,
    request: Request,
    signal: AbortSignal,
    read = readResponse,
  ): Promise<Response> {
    const deadline = performance.now() + ATTEMPT_TIMEOUT_MS;
    let timeoutMs = ATTEMPT_TIMEOUT_MS;
    for (let mustWait = this.#waiters.hasWaiters(url); ; mustWait = true) {
      if (mustWait) {
        await this.#waiters.waitForConnection(url, deadline, signal);
        timeoutMs = Math.floor(deadline - performance.now());
        if (signal.aborted || timeoutMs <= 0) {
          const cause = new Error(`${url}: no idle connection and no free file descriptor`);
          return { statusCode: 0, failure: createTransientFailure(cause) };
        }
      }
      const response = await this.#sendOnConnection(url, request, signal, read, timeoutMs);
      if (!response.failure || !isDescriptorError(response.failure.cause)) {
        return response;
      }
    }
  }

  #sendOnConnection(
    url: string,
    request: Request,
    signal: AbortSignal,
    read: typeof readResponse,
    timeoutMs: number,
  ): Promise<Response> {
    const isSecure = url.startsWith("https:");
    const outgoing = (isSecure ? https : http).request(url + request.path, {
      method: request.method,
      headers: { ...this.#headers, "Request-Timeout-Ms": timeoutMs, ...request.headers },
      agent: isSecure ? this.#httpsAgent : this.#httpAgent,
    });
    if (!outgoing.reusedSocket && this.#waiters.hasWaiters(url)) {
      // One free descriptor suggests that there are more.
      outgoing.once("socket", (socket) =>
        socket.once("connect", () => this.#waiters.wakeFirstWaiter(url)),
      );
    }
    const abort = (message: string) => outgoing.destroy(new Error(`${url}: ${message}`));
    const timer = setTimeout(abort, timeoutMs, `no reply in ${ATTEMPT_TIMEOUT_MS} ms`);
    const removeListener = addAbortListener(signal, () => abort("the request was aborted"));
    return new Promise<Response>((resolve) => {
      const fail = (cause: unknown) => {
        // With rejectUnauthorized: false, authorizationError is also set on a working connection.
        const reason: unknown = (outgoing.socket as TLSSocket | null)?.authorizationError;
        const { code, message } = cause as NodeJS.ErrnoException;
        const isCertificateRejected = reason === (code ?? message);
        resolve({ statusCode: 0, failure: createTransientFailure(cause), isCertificateRejected });
      };
      outgoing.on("error", fail);
      outgoing.on("response", (message) => {
        outgoing.on("close", () => this.#waiters.wakeFirstWaiter(url));
        read(message).then(resolve, fail);
      });
      outgoing.end(request.body);
      if (signal.aborted) {
        abort("the request was aborted");
      }
    }).finally(() => {
      clearTimeout(timer);
      removeListener();
    });
  }

  closeIdleConnections(): void {
    for (const agent of [this.#httpAgent, this.#httpsAgent]) {
      for (const socket of Object.values(agent.freeSockets).flat()) {
        socket?.destroy();
      }
    }
  }

  close(): void {
    this.#httpAgent.destroy();
    this.#httpsAgent.destroy();
  }
}
