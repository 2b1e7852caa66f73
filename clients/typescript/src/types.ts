/** An RFC 3339 time. It stays a string because a Date would drop its microseconds. */
export type Timestamp = string;

/** `quantity` adjacent seats from `seat`. `expiresAt` is set if they must be confirmed. */
export interface Grant {
  status: "granted";
  seat: number;
  quantity: number;
  seats: number[];
  grantedAt: Timestamp;
  expiresAt?: Timestamp;
}

/** `quantity` waitlist positions from `position`. */
export interface WaitlistEntry {
  status: "waitlisted";
  position: number;
  quantity: number;
  grantedAt: Timestamp;
}

/** The fields of a key in a sale with holds. It has either `seat` or `position`. */
export interface KeyFields {
  seat?: number;
  position?: number;
  quantity: number;
  /** The seats that were granted or offered. A partial offer has fewer than the claim asked for. */
  seats: number[];
  grantedAt: Timestamp;
  offeredAt?: Timestamp;
  expiresAt?: Timestamp;
  returnedAt?: Timestamp;
}

export interface Hold extends KeyFields {
  status: "held" | "offered";
  expiresAt: Timestamp;
}

export interface Confirmed extends KeyFields {
  status: "confirmed";
}

export interface Waiting extends KeyFields {
  status: "waiting";
  position: number;
}

/** Final for the key. The other fields are missing if the gateway's reply is a refusal. */
export interface Returned extends Partial<KeyFields> {
  status: "released" | "expired" | "voided";
}

/** The key has neither a seat nor a position. `final` is true if it can never get one. */
export interface NoSeat {
  status: "no_seat";
  final: boolean;
}

export interface Refusal<Status extends string> {
  status: Status;
}

/**
 * "not_open" means scheduled or paused, and "customer_limit" a limit of the sale's tour. The other
 * refusals are final for the key.
 */
export type ClaimResult =
  Grant | WaitlistEntry | Returned | Refusal<"sold_out" | "closed" | "not_open" | "customer_limit">;
/** `sale` is the listed sale that has the seats or positions. */
export type BestClaimResult =
  ((Grant | WaitlistEntry) & { sale: string }) | Exclude<ClaimResult, Grant | WaitlistEntry>;
/** A Grant is the state of a key in a sale without holds. */
export type LookupResult = Grant | Hold | Confirmed | Waiting | Returned | NoSeat;
export type ConfirmResult = Confirmed | Returned | NoSeat | Refusal<"hold_mismatch">;
export type ReleaseResult = Returned | NoSeat | Refusal<"confirmed">;
export type VoidResult = (Returned & { status: "voided" }) | Refusal<"confirmed">;

/** `sale` is set if the key had seats. */
export type VoidAllResult = VoidResult & { sale?: string };

export type SaleState = "scheduled" | "open" | "paused" | "sold_out" | "closed" | "failed";

/** The settings and counts of a sale, as the HTTP API defines them. */
export interface Reading {
  sale: string;
  saleId: number;
  state: SaleState;
  capacity: number;
  firstSeat: number;
  shardCount: number;
  maxQuantity: number;
  opensAt?: Timestamp;
  closesAt?: Timestamp;
  count: number;
  granted: number;
  remaining: number;
  gaps: number;
  unconfirmed: number;
  voided: number;
  /** Absent outside a tour. */
  tour?: string;
  // Only a sale with holds has the fields below.
  holdSeconds?: number;
  waitlistCapacity?: number;
  pausedAt?: Timestamp;
  added?: number;
  held?: number;
  confirmed?: number;
  offered?: number;
  returned?: number;
  released?: number;
  expired?: number;
  positions?: number;
  waiting?: number;
  throughPosition?: number;
}

/** The settings of a tour and the sums of its sales' counts, as the HTTP API defines them. */
export interface TourReading {
  tour: string;
  tourId: number;
  shardCount: number;
  maxPerCustomer: number;
  maxClaimsPerCustomer: number;
  publicAvailability: boolean;
  sales: number;
  scheduledSales: number;
  openSales: number;
  pausedSales: number;
  soldOutSales: number;
  closedSales: number;
  capacity: number;
  count: number;
  granted: number;
  remaining: number;
  gaps: number;
  unconfirmed: number;
  voided: number;
  added: number;
  held: number;
  confirmed: number;
  offered: number;
  returned: number;
  released: number;
  expired: number;
  positions: number;
  waiting: number;
}

/** The recent counts of one sale of a tour. */
export interface SaleAvailability {
  sale: string;
  state: SaleState;
  capacity: number;
  remaining: number;
  /** Returned seats that await a waitlist position. */
  returned: number;
  /** Waitlist positions that await a seat. */
  waiting: number;
}

/** The event "sold_out" is the alarm. */
export type SaleEvent =
  | { type: SaleState | "deleted" | "holds_paused" | "holds_resumed"; sale: string }
  | { type: "offered"; sale: string; throughPosition: number };

export type FeedEvent =
  | {
      type: SaleState | "remaining";
      sale: string;
      state: SaleState;
      capacity: number;
      remaining: number;
    }
  | { type: "offered"; sale: string; throughPosition: number }
  | { type: "deleted" | "holds_paused" | "holds_resumed"; sale: string }
  | { type: "synchronized" };

/** One change of a key, as the HTTP API defines it. */
export interface Change {
  sale: string;
  /** Absent with "deleted", which is the last change of a sale. */
  key?: string;
  type:
    | "granted"
    | "waitlisted"
    | "offered"
    | "confirmed"
    | "released"
    | "expired"
    | "voided"
    | "deleted";
  seats: number[];
  time: Timestamp;
  /** With "granted" and "offered", unless the seats are confirmed at once. */
  expiresAt?: Timestamp;
  /** These two exist for a waitlist entry. */
  position?: number;
  quantity?: number;
}

/** Has consecutive changes, or none. Store `nextAfter` in the transaction that applies them. */
export interface ChangePage {
  changes: Change[];
  nextAfter: string;
  /** False if no change that was committed before the page's request follows. */
  hasMore: boolean;
}

export interface ChangeOptions {
  /** A page's `nextAfter`, or "latest". By default the feed starts at the oldest change. */
  after?: string | undefined;
  /** Limits the feed to the sales whose name starts with it. */
  prefix?: string | undefined;
  /** The most changes of a page; 1,000 by default. */
  limit?: number;
  signal?: AbortSignal;
}
