package tallytree

import "time"

// Status is the outcome of a call on a key.
type Status string

// The outcomes of a claim. A lookup in a sale without holds also returns Granted.
const (
	Granted    Status = "granted"
	Waitlisted Status = "waitlisted"
	SoldOut    Status = "sold_out"
	Closed     Status = "closed"
	NotOpen    Status = "not_open"
	// CustomerLimit means that the claim exceeds a limit of the sale's tour.
	CustomerLimit Status = "customer_limit"
)

// The states of a key. A claim can also return the last three, which are final.
const (
	Held      Status = "held"
	Waiting   Status = "waiting"
	Offered   Status = "offered"
	Confirmed Status = "confirmed"
	Released  Status = "released"
	Expired   Status = "expired"
	Voided    Status = "voided"
)

const (
	// NoSeat means that the key has neither a seat nor a position.
	NoSeat Status = "no_seat"
	// HoldMismatch refuses a confirmation of a waiting key, or with another expiry time.
	HoldMismatch Status = "hold_mismatch"
)

// Result is the reply for one key. Fields that do not apply to its Status are zero.
type Result struct {
	Status Status `json:"status"`
	// Sale is the listed sale that has the seats or positions. Only ClaimBest and VoidAll set it.
	Sale string `json:"sale"`
	// Seat is the first of Quantity adjacent seats of a first grant.
	Seat int64 `json:"seat"`
	// Position is the first of Quantity waitlist positions.
	Position int64 `json:"position"`
	Quantity int   `json:"quantity"`
	// OfferedSeats are the seats that a waitlist entry was offered. A partial offer has a lower
	// Quantity than the claim.
	OfferedSeats []int64   `json:"seats"`
	GrantedAt    time.Time `json:"granted_at"`
	OfferedAt    time.Time `json:"offered_at"`
	ExpiresAt    time.Time `json:"expires_at"`
	ReturnedAt   time.Time `json:"returned_at"`
	// Final is true with NoSeat if the key can never get a seat.
	Final bool `json:"final"`
}

// Seats lists the seats that were granted or offered to the key.
func (r Result) Seats() []int64 {
	if r.Seat == 0 {
		return r.OfferedSeats
	}
	seats := make([]int64, r.Quantity)
	for index := range seats {
		seats[index] = r.Seat + int64(index)
	}
	return seats
}

// Reading has the settings and counts of a sale, as the HTTP API defines them.
type Reading struct {
	Sale        string    `json:"sale"`
	SaleID      int64     `json:"sale_id"`
	State       string    `json:"state"`
	Capacity    int64     `json:"capacity"`
	FirstSeat   int64     `json:"first_seat"`
	ShardCount  int       `json:"shard_count"`
	MaxQuantity int       `json:"max_quantity"`
	OpensAt     time.Time `json:"opens_at"`
	ClosesAt    time.Time `json:"closes_at"`
	Count       int64     `json:"count"`
	Granted     int64     `json:"granted"`
	Remaining   int64     `json:"remaining"`
	Gaps        int64     `json:"gaps"`
	Unconfirmed int64     `json:"unconfirmed"`
	Voided      int64     `json:"voided"`
	// Tour is empty outside a tour.
	Tour string `json:"tour"`

	// The fields below are zero in a sale without holds.
	HoldSeconds      int64     `json:"hold_seconds"`
	WaitlistCapacity int64     `json:"waitlist_capacity"`
	PausedAt         time.Time `json:"paused_at"`
	Added            int64     `json:"added"`
	Held             int64     `json:"held"`
	Confirmed        int64     `json:"confirmed"`
	Offered          int64     `json:"offered"`
	Returned         int64     `json:"returned"`
	Released         int64     `json:"released"`
	Expired          int64     `json:"expired"`
	Positions        int64     `json:"positions"`
	Waiting          int64     `json:"waiting"`
	ThroughPosition  int64     `json:"through_position"`
}

// outcome has the fields that elements of a batch reply share.
type outcome struct {
	Result
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// NumberKind is "seat" or "position", with the code "ok".
	NumberKind   string `json:"number"`
	RetryAfterMs int    `json:"retry_after_ms"`
}

func (o *outcome) isRetryable() bool { return o.Code == "overloaded" || o.Code == "unavailable" }

// buildResult combines the outcome with an element's seat or position, which is 0 if absent.
func (o *outcome) buildResult(number int64) (Result, error) {
	result := o.Result
	switch status := Status(o.Code); status {
	case "ok":
		if result.Status == "" {
			result.Status = Granted
		}
	case Granted, Waitlisted, SoldOut, Closed, NotOpen, CustomerLimit, Confirmed, Released, Expired,
		Voided, NoSeat, HoldMismatch:
		result.Status = status
	default:
		return Result{}, &APIError{o.Code, o.Detail}
	}
	if result.Status == Waitlisted || o.NumberKind == "position" {
		result.Position = number
	} else if number != 0 {
		result.Seat = number
	}
	return result, nil
}
