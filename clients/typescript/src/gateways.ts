import { randomInt } from "node:crypto";

import { AttemptLimits } from "./attempt_limits.js";
import { AbortScope } from "./cancellation.js";
import { BACKGROUND_PROBE_INTERVAL_MS, classifyHealth, Gateway, Health } from "./health.js";
import { InstanceMonitors } from "./instance_monitor.js";
import { StreamMonitors } from "./stream_monitor.js";
import { readParts, type Request, type Response, type Transport } from "./transport.js";
import { createArgumentError } from "./validation.js";

/** A gateway with a pending request is probed once it has been silent for this long. */
const REQUEST_PROBE_INTERVAL_MS = 20;
const HEALTH_POLL_INTERVAL_MS = 10;
/**
 * A gateway queues a claim for up to 500 ms, and holds a partial reply for up to 250 ms. After
 * that, the fault may be one that probes miss, such as one gateway behind a load balancer.
 */
export const HEDGE_DELAY_MS = 750;
const MAX_COPY_COUNT = 4;
/** If half of a URL's gateways are ready, this many probes all miss them once in 256 times. */
const OUTAGE_PROBE_COUNT = 8;
const PROBE_REQUEST: Request = { method: "GET", path: "/readyz/gateway" };

export interface Attempt {
  response: Response;
  /** The copy that `response` answers. */
  request: Request;
  gateway: Gateway;
  /** True if the request was also sent on another connection. */
  hasOtherCopies: boolean;
}

function parseGateway(address: string): Gateway {
  const url = URL.canParse(address) ? new URL(address) : undefined;
  if (url?.protocol !== "http:" && url?.protocol !== "https:") {
    throw createArgumentError("gateway", address, "an http or https URL");
  }
  return new Gateway(url.href.replace(/\/+$/, ""), url.hostname);
}

/** Balances requests over the gateways, and fails over between them. */
export class GatewayPool {
  readonly attemptLimits = new AttemptLimits();
  readonly instances: InstanceMonitors;
  readonly streams = new StreamMonitors(this);
  readonly #gateways: Gateway[];
  #connectionCheckTime = -Infinity;

  constructor(
    addresses: readonly string[],
    readonly transport: Transport,
    readonly lifetime: AbortSignal,
  ) {
    if (!(addresses instanceof Array) || addresses.length === 0) {
      throw createArgumentError("gateways", addresses, "an array of URLs");
    }
    this.instances = new InstanceMonitors(transport);
    const gateways = addresses.map(parseGateway);
    this.#gateways = [...gateways.splice(randomInt(gateways.length)), ...gateways];
  }

  /**
   * Prefers the best health, then a host and a URL other than those of `previous`, then the fewest
   * requests in flight, and then the gateway that was selected least recently.
   */
  selectGateway(previous?: Gateway): Gateway {
    this.#probeFailedGateways();
    const now = performance.now();
    const costs = this.#gateways.map((candidate) => {
      const similarity = Number(candidate === previous) + Number(candidate.host === previous?.host);
      return (3 * candidate.getHealth(now) + similarity) * 2 ** 24 + candidate.inFlightCount;
    });
    const [best] = this.#gateways.splice(costs.indexOf(Math.min(...costs)), 1) as [Gateway];
    this.#gateways.push(best);
    return best;
  }

  /** Only a probe shows that a gateway has recovered. */
  #probeFailedGateways(): void {
    for (const gateway of this.#gateways) {
      if (gateway.observedHealth !== Health.Ready) {
        this.checkHealth(gateway, BACKGROUND_PROBE_INTERVAL_MS);
      }
    }
  }

  getBestHealth(): Health {
    this.#probeFailedGateways();
    const now = performance.now();
    return Math.min(...this.#gateways.map((gateway) => gateway.getHealth(now)));
  }

  /** Also probes `target` if nothing was heard from it for `probeIntervalMs`. */
  checkHealth(target: Gateway, probeIntervalMs: number): Health {
    const now = performance.now();
    if (target.beginProbe(now, probeIntervalMs)) {
      void this.transport.sendRequest(target.url, PROBE_REQUEST, this.lifetime).then((response) => {
        target.endProbe(performance.now(), response);
        if (target.observedHealth === Health.Unready) {
          void this.#closeStaleConnections();
        }
      });
    }
    return target.getHealth(now);
  }

  /**
   * A probe on an idle connection describes only the gateway that has that connection. Behind a TCP
   * load balancer or a shared port, only new connections describe the whole URL.
   */
  async #probeNewConnection(target: Gateway): Promise<Response> {
    const transport = this.transport.clone();
    const response = await transport.sendRequest(target.url, PROBE_REQUEST, this.lifetime);
    transport.close();
    return response;
  }

  /**
   * Resolves to true if `target` refuses connections, or they reach only unready processes. Replies
   * of a single process show nothing about the others.
   */
  async #detectOutage(target: Gateway): Promise<boolean> {
    const instances = new Set<string | undefined>();
    for (let count = 0; count < OUTAGE_PROBE_COUNT; count++) {
      const response = await this.#probeNewConnection(target);
      if (classifyHealth(response) !== Health.Unready) {
        const cause = response.failure?.cause as NodeJS.ErrnoException | undefined;
        return cause?.code === "ECONNREFUSED";
      }
      instances.add(response.instance);
    }
    return instances.size > 1;
  }

  /** While no URL is ready, closes the idle connections once a new one reaches a ready gateway. */
  async #closeStaleConnections(): Promise<void> {
    const now = performance.now();
    if (
      now - this.#connectionCheckTime < BACKGROUND_PROBE_INTERVAL_MS ||
      this.#gateways.some((gateway) => gateway.getHealth(now) === Health.Ready)
    ) {
      return;
    }
    this.#connectionCheckTime = now;
    const candidates = this.#gateways.filter(
      (gateway) => gateway.getHealth(now) === Health.Unready,
    );
    const target = candidates[Math.floor(Math.random() * candidates.length)];
    if (target && (await this.#probeNewConnection(target)).statusCode === 200) {
      this.transport.closeIdleConnections();
    }
  }

  /** Returns the last result of `#detectOutage`, and renews it in the background. */
  checkOutage(target: Gateway): boolean {
    const now = performance.now();
    if (now - target.outageCheckTime >= BACKGROUND_PROBE_INTERVAL_MS) {
      target.outageCheckTime = now;
      void this.#detectOutage(target).then((hasOutage) => (target.hasNoReadyGateway = hasOutage));
    }
    return target.hasNoReadyGateway;
  }

  /**
   * Probes a gateway whose reply calls for a retry. One that refuses everything at once has the
   * fewest requests in flight, and would otherwise attract the most.
   */
  checkReadiness(target: Gateway): void {
    if (performance.now() - target.probeStartTime >= REQUEST_PROBE_INTERVAL_MS) {
      this.checkHealth(target, 0);
    }
  }

  async #sendCopy(target: Gateway, request: Request, signal: AbortSignal): Promise<Response> {
    target.inFlightCount++;
    const { handleLine } = request;
    const response = await this.transport.sendRequest(
      target.url,
      request,
      signal,
      handleLine && ((message) => readParts(message, (line) => handleLine(line, target))),
    );
    target.inFlightCount--;
    if (response.statusCode !== 0) {
      target.contactTime = performance.now();
    } else if (!signal.aborted) {
      target.observedHealth = classifyHealth(response);
    }
    return response;
  }

  /**
   * Returns the first response that needs no retry, or the last failure. Sends a copy whenever a
   * healthier gateway exists, and after HEDGE_DELAY_MS. Earlier copies stay in flight, so a wrong
   * suspicion delays nothing. Each copy after `first` is a new result of `buildCopy`.
   */
  sendWithFailover(
    target: Gateway,
    first: Request,
    buildCopy: () => Request | undefined,
    signal: AbortSignal,
  ): Promise<Attempt> {
    const scope = new AbortScope(signal);
    const startTime = performance.now();
    let copyCount = 0;
    let failureCount = 0;
    let timer: NodeJS.Timeout;
    return new Promise<Attempt>((resolve) => {
      const startCopy = async (request: Request, gateway: Gateway) => {
        target = gateway;
        copyCount++;
        const response = await this.#sendCopy(gateway, request, scope.signal);
        if (response.statusCode === 0) {
          failOverIfDue();
        }
        if (!response.failure || ++failureCount === copyCount) {
          resolve({ response, request, gateway, hasOtherCopies: copyCount > 1 });
        }
      };
      const failOverIfDue = () => {
        if (copyCount === MAX_COPY_COUNT || scope.signal.aborted) {
          return;
        }
        const health = this.checkHealth(target, REQUEST_PROBE_INTERVAL_MS);
        const isLate = copyCount === 1 && performance.now() - startTime >= HEDGE_DELAY_MS;
        if (isLate || (health !== Health.Ready && this.getBestHealth() < health)) {
          const request = buildCopy();
          if (request) {
            void startCopy(request, this.selectGateway(target));
          }
        }
      };
      const pollHealth = () => {
        failOverIfDue();
        timer = setTimeout(pollHealth, HEALTH_POLL_INTERVAL_MS);
      };
      void startCopy(first, target);
      timer = setTimeout(pollHealth, REQUEST_PROBE_INTERVAL_MS);
    }).finally(() => {
      clearTimeout(timer);
      // Closes the connections of the unanswered copies.
      scope.abort();
    });
  }
}
