openapi: 3.1.0
info:
  title: tallytree
  version: "1"
  description: >-
    The HTTP API of a gateway. api.md gives the semantics and every limit. After status 429 or 503
    the outcome is unknown, and the same request may be sent again to any gateway.
security:
  - token: []

paths:
  /v1/sales:
    get:
      operationId: listSales
      summary: Lists the sales that are not deleted. Needs the monitor, auditor or admin role.
      responses:
        "200":
          description: The sales in order of creation.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [sales]
                properties:
                  sales: {type: array, items: {$ref: "#/components/schemas/Sale"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}:
    parameters: [{$ref: "#/components/parameters/sale"}]
    put:
      operationId: createSale
      summary: Creates a sale, or replaces the settings of a scheduled one. Needs the admin role.
      description: >-
        hold_seconds other than 0 needs a waitlist_capacity that is not null, except in a tour. A request that would remove
        closes_at, hold_seconds or waitlist_capacity gets 409 sale_exists.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [capacity]
              properties:
                capacity: {$ref: "#/components/schemas/Capacity"}
                first_seat: {$ref: "#/components/schemas/FirstSeat", default: 1}
                max_quantity: {$ref: "#/components/schemas/Quantity", default: 1}
                opens_at: {type: [string, "null"], format: date-time}
                closes_at: {type: [string, "null"], format: date-time}
                hold_seconds: {$ref: "#/components/schemas/HoldSeconds"}
                waitlist_capacity: {$ref: "#/components/schemas/WaitlistCapacity"}
                tour:
                  oneOf: [{$ref: "#/components/schemas/SaleName"}, {type: "null"}]
                  description: The name of an existing tour. It never changes.
      responses:
        "200": {$ref: "#/components/responses/Sale", description: The sale has these settings.}
        "201": {$ref: "#/components/responses/Sale", description: The sale is new.}
        "404": {$ref: "#/components/responses/UnknownTour"}
        "409":
          $ref: "#/components/responses/Problem"
          description: sale_exists, too_many_sales, or invalid_state if closes_at has passed.
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: editSale
      summary: Changes the given settings and keeps the others. Needs the admin role.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              properties:
                capacity:
                  $ref: "#/components/schemas/Capacity"
                  description: Can only increase after the opening. After the last seat, the new seats go to the waitlist.
                first_seat: {$ref: "#/components/schemas/FirstSeat", description: Cannot change.}
                max_quantity: {$ref: "#/components/schemas/Quantity", description: Cannot change.}
                opens_at:
                  type: [string, "null"]
                  format: date-time
                  description: Can change to a future time while the sale is scheduled.
                closes_at:
                  type: [string, "null"]
                  format: date-time
                  description: A future time, or null for never.
                hold_seconds: {$ref: "#/components/schemas/HoldSeconds"}
                waitlist_capacity: {$ref: "#/components/schemas/WaitlistCapacity"}
      responses:
        "200": {$ref: "#/components/responses/Sale"}
        "404": {$ref: "#/components/responses/UnknownSale"}
        "409": {$ref: "#/components/responses/InvalidState"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: readSale
      summary: Reads the counter. Needs any token.
      responses:
        "200": {$ref: "#/components/responses/Reading"}
        "404": {$ref: "#/components/responses/UnknownSale"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSale
      summary: Deletes a finished sale. Its name cannot be reused. Needs the admin role.
      responses:
        "200":
          description: The sale is deleted.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [sale, state]
                properties:
                  sale: {$ref: "#/components/schemas/SaleName"}
                  state: {const: deleted}
        "404": {$ref: "#/components/responses/UnknownSale"}
        "409": {$ref: "#/components/responses/InvalidState"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/claims:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: claimSeats
      summary: Claims adjacent seats, once per key. Needs the client or admin role, or a customer token.
      security: [{token: []}, {customerToken: []}]
      parameters:
        - $ref: "#/components/parameters/requestTimeout"
        - name: Idempotency-Key
          in: header
          required: true
          description: The key, either bare or as a quoted string whose parameters are ignored.
          schema: {type: string}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                quantity: {$ref: "#/components/schemas/Quantity", default: 1}
                min_quantity: {$ref: "#/components/schemas/MinQuantity"}
                waitlist: {$ref: "#/components/schemas/Waitlist"}
      responses: &claimResponses
        "200": {$ref: "#/components/responses/Claim"}
        "202":
          description: The key's waitlist positions. Identical on every retry.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [sale, position, quantity, granted_at]
                properties:
                  sale: {$ref: "#/components/schemas/SaleName"}
                  position: {type: integer, minimum: 1, description: The first of `quantity`.}
                  quantity: {$ref: "#/components/schemas/Quantity"}
                  granted_at: {$ref: "#/components/schemas/Time"}
        "404": {$ref: "#/components/responses/Problem", description: unknown_sale or unknown_tour.}
        "409": {$ref: "#/components/responses/Problem", description: "not_open, customer_limit or no_holds."}
        "410":
          $ref: "#/components/responses/Problem"
          description: sold_out, closed, voided, released or expired; final for this key.
        "422": {$ref: "#/components/responses/Problem", description: key_reused.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/claims/{key}:
    parameters: [{$ref: "#/components/parameters/sale"}, {$ref: "#/components/parameters/key"}]
    get:
      operationId: lookUpKey
      summary: Returns a key's seats without claiming any. Needs the client, auditor or admin role, or a customer token.
      security: [{token: []}, {customerToken: []}]
      responses:
        "200":
          description: A Claim, or in a sale with holds a ClaimState.
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Claim"}
                  - {$ref: "#/components/schemas/ClaimState"}
        "404": {$ref: "#/components/responses/Problem", description: no_seat or unknown_sale.}
        "410": {$ref: "#/components/responses/Problem", description: voided.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/claims/{key}/confirm:
    parameters: [{$ref: "#/components/parameters/sale"}, {$ref: "#/components/parameters/key"}]
    post:
      operationId: confirmClaim
      summary: Makes a hold or an offer permanent. Needs the client or admin role.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [expires_at]
              properties:
                expires_at: {type: string, format: date-time, description: That of the hold or offer.}
      responses:
        "200": {$ref: "#/components/responses/ClaimState"}
        "404": {$ref: "#/components/responses/Problem", description: no_seat or unknown_sale.}
        "409": {$ref: "#/components/responses/Problem", description: hold_mismatch or no_holds.}
        "410": {$ref: "#/components/responses/Problem", description: "released, expired or voided."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/claims/{key}/release:
    parameters: [{$ref: "#/components/parameters/sale"}, {$ref: "#/components/parameters/key"}]
    post:
      operationId: releaseClaim
      summary: Returns held or offered seats, or a position. Needs the client or admin role, or a customer token.
      security: [{token: []}, {customerToken: []}]
      responses:
        "200": {$ref: "#/components/responses/ClaimState"}
        "404": {$ref: "#/components/responses/Problem", description: no_seat or unknown_sale.}
        "409": {$ref: "#/components/responses/Problem", description: confirmed or no_holds.}
        "410": {$ref: "#/components/responses/Problem", description: voided.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/claims/{key}/void:
    parameters: [{$ref: "#/components/parameters/sale"}, {$ref: "#/components/parameters/key"}]
    post:
      operationId: voidKey
      summary: Cancels a key for good, whether it was seen or not. Needs the client or admin role.
      responses: &voidResponses
        "200":
          description: The key is voided. The last three fields are null if it holds no seat.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [sale, key, voided, seat, quantity, granted_at]
                properties:
                  sale:
                    oneOf: [{$ref: "#/components/schemas/SaleName"}, {type: "null"}]
                    description: Null only if the request lists sales, and the key has nothing in any of them.
                  key: {$ref: "#/components/schemas/Key"}
                  voided: {const: true}
                  seat: {type: [integer, "null"], minimum: 1}
                  quantity: {type: [integer, "null"], minimum: 1}
                  granted_at: {$ref: "#/components/schemas/OptionalTime"}
        "404": {$ref: "#/components/responses/Problem", description: unknown_sale or unknown_tour.}
        "409": {$ref: "#/components/responses/Problem", description: "For the client role, confirmed or too_many_voids."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/void:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: voidHeaderKey
      summary: Like voidKey, for a key that a proxy would refuse in a path. Needs the client or admin role.
      parameters:
        - {name: Idempotency-Key, in: header, required: true, schema: {type: string}}
      responses: *voidResponses

  /v1/sales/{sale}/events:
    parameters: [{$ref: "#/components/parameters/sale"}]
    get:
      operationId: streamEvents
      summary: Streams the sale's changes of state, including the alarm. Needs any token.
      parameters:
        - $ref: "#/components/parameters/heartbeatInterval"
        - name: Last-Event-ID
          in: header
          description: Marks a reconnection, which gets the last events of a deleted sale instead of 404.
          schema: {type: string}
      responses:
        "200":
          description: >-
            Server-sent events, each named after the new state, or `offered`, `holds_paused` or `holds_resumed`.
            Until it has the alarm, a gateway
            that is cut off from the root ends the stream, and answers a new request with 503.
          content:
            text/event-stream:
              schema: {type: string}
        "404": {$ref: "#/components/responses/UnknownSale"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events:
    get:
      operationId: streamLiveFeed
      summary: Streams the states and remaining seats of all sales with a prefix. Needs any token.
      parameters:
        - $ref: "#/components/parameters/heartbeatInterval"
        - name: prefix
          in: query
          schema: {type: string, pattern: "^[A-Za-z0-9._:-]{0,64}$", default: ""}
        - name: Last-Event-ID
          in: header
          description: The feed's last `id`. The stream then starts with the last events of the sales deleted since.
          schema: {type: string}
      responses:
        "200":
          description: >-
            Server-sent events: each sale's state, then `synchronized`, then each new state, `offered`,
            `holds_paused` and `holds_resumed` in a sale with holds and, a few times a second, `remaining`. A gateway that is cut
            off from the root ends the stream, and answers a new request with 503.
          content:
            text/event-stream:
              schema: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/changes:
    get:
      operationId: readChanges
      summary: Returns a page of the change feed. Needs the auditor or admin role.
      parameters:
        - name: after
          in: query
          description: An earlier next_after, or `latest`. By default the page starts at the oldest change.
          schema: {type: string}
        - name: prefix
          in: query
          schema: {type: string, pattern: "^[A-Za-z0-9._:-]{0,64}$", default: ""}
        - $ref: "#/components/parameters/limit"
        - name: wait_ms
          in: query
          description: How long the reply waits for a first change.
          schema: {type: integer, minimum: 0, maximum: 30000, default: 0}
      responses:
        "200":
          description: The changes of one key, and those of one seat, are in order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [next_after, has_more, changes]
                properties:
                  next_after: {type: string, description: The next page's `after`, at any gateway.}
                  has_more:
                    type: boolean
                    description: False if no change from before the request follows the page.
                  changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        "410": {$ref: "#/components/responses/Problem", description: cursor_expired.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/batch/claim:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: claimBatch
      summary: Claims seats for each key. Needs the client or admin role.
      parameters: [{$ref: "#/components/parameters/incremental"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keys]
              properties:
                keys: {$ref: "#/components/schemas/Keys"}
                quantities: {$ref: "#/components/schemas/Quantities"}
                min_quantities: {$ref: "#/components/schemas/Quantities"}
                waitlist: {type: array, items: {$ref: "#/components/schemas/Waitlist"}, description: One for each key.}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/batch/confirm:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: confirmBatch
      summary: Confirms each key's hold or offer. Needs the client or admin role.
      parameters: [{$ref: "#/components/parameters/incremental"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keys, expires_at]
              properties:
                keys: {$ref: "#/components/schemas/Keys"}
                expires_at:
                  description: For each key, that of its hold or offer.
                  type: array
                  items: {type: string, format: date-time}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/batch/release:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: releaseBatch
      summary: Releases each key's seats or position. Needs the client or admin role.
      parameters: [{$ref: "#/components/parameters/incremental"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keys]
              properties:
                keys: {$ref: "#/components/schemas/Keys"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/batch/lookup:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: lookUpBatch
      summary: Looks up each key. Needs the client, auditor or admin role.
      parameters: [{$ref: "#/components/parameters/incremental"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keys]
              properties:
                keys: {$ref: "#/components/schemas/Keys"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batch/claim:
    post:
      operationId: claimInSales
      summary: Claims seats for each key in its own sale. Needs the client or admin role.
      parameters: [{$ref: "#/components/parameters/incremental"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sales, keys]
              properties:
                sales:
                  description: For each key, a sale, or a sale list for the best available seats.
                  type: array
                  items:
                    oneOf: [{$ref: "#/components/schemas/SaleName"}, {$ref: "#/components/schemas/SaleList"}]
                keys: {$ref: "#/components/schemas/Keys"}
                quantities: {$ref: "#/components/schemas/Quantities"}
                min_quantities: {$ref: "#/components/schemas/Quantities"}
                waitlist: {type: array, items: {$ref: "#/components/schemas/Waitlist"}, description: One for each key.}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batch/confirm:
    post:
      operationId: confirmInSales
      summary: Confirms each key's hold or offer in its own sale. Needs the client or admin role.
      parameters: [{$ref: "#/components/parameters/incremental"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sales, keys, expires_at]
              properties:
                sales: {$ref: "#/components/schemas/SaleNames"}
                keys: {$ref: "#/components/schemas/Keys"}
                expires_at:
                  description: For each key, that of its hold or offer.
                  type: array
                  items: {type: string, format: date-time}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batch/release:
    post:
      operationId: releaseInSales
      summary: Releases each key's seats or position in its own sale. Needs the client or admin role.
      parameters: [{$ref: "#/components/parameters/incremental"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sales, keys]
              properties:
                sales: {$ref: "#/components/schemas/SaleNames"}
                keys: {$ref: "#/components/schemas/Keys"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batch/lookup:
    post:
      operationId: lookUpInSales
      summary: Looks up each key in its own sale. Needs the client, auditor or admin role.
      parameters: [{$ref: "#/components/parameters/incremental"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sales, keys]
              properties:
                sales: {$ref: "#/components/schemas/SaleNames"}
                keys: {$ref: "#/components/schemas/Keys"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/seats:
    parameters: [{$ref: "#/components/parameters/sale"}]
    get:
      operationId: listSeats
      summary: Returns a page of the ledger in seat order. Needs the auditor or admin role.
      parameters:
        - {$ref: "#/components/parameters/after"}
        - {$ref: "#/components/parameters/limit"}
        - name: status
          in: query
          description: >-
            Lists only the rows with one of these statuses; all but voided need holds. unsold, by itself,
            lists the seats without a holder among the next `limit`.
          explode: false
          schema:
            type: array
            minItems: 1
            items: {enum: [held, confirmed, waiting, offered, released, expired, voided, unsold]}
        - name: gaps
          in: query
          description: Lists only the seats that are not acknowledged.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: next_after is the next page's `after`, or null at the end.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [seats, next_after]
                properties:
                  seats: {type: array, items: {$ref: "#/components/schemas/Seat"}}
                  next_after: {type: [integer, "null"]}
        "404": {$ref: "#/components/responses/UnknownSale"}
        "409": {$ref: "#/components/responses/Problem", description: no_holds.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/waitlist:
    parameters: [{$ref: "#/components/parameters/sale"}]
    get:
      operationId: listWaitlist
      summary: Returns a page of the waitlist. Needs the auditor or admin role.
      parameters:
        - {$ref: "#/components/parameters/after"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/status"}
      responses:
        "200":
          description: next_after is the next page's `after`, or null at the end.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [positions, next_after]
                properties:
                  positions: {type: array, items: {$ref: "#/components/schemas/Position"}}
                  next_after: {type: [integer, "null"]}
        "404": {$ref: "#/components/responses/UnknownSale"}
        "409": {$ref: "#/components/responses/Problem", description: no_holds.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/open:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: openSale
      summary: Opens a scheduled sale now. No effect on one that has opened. Needs the admin role.
      responses:
        "200": {$ref: "#/components/responses/ReadingOrSale"}
        "404": {$ref: "#/components/responses/UnknownSale"}
        "409": {$ref: "#/components/responses/InvalidState"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/version:
    parameters: [{$ref: "#/components/parameters/sale"}]
    get:
      operationId: readSaleVersion
      summary: >-
        Returns the value for the Sale-Version header, which any creation, edit or control accepts.
        Needs the admin role.
      responses:
        "200":
          description: The sale's current version.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version]
                properties:
                  version: {type: integer, minimum: 1}
        "404": {$ref: "#/components/responses/UnknownSale"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/pause:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: pauseSale
      summary: Stops grants, new positions and expiries until resume. Needs the admin role.
      responses:
        "200": {$ref: "#/components/responses/Reading"}
        "404": {$ref: "#/components/responses/UnknownSale"}
        "409": {$ref: "#/components/responses/InvalidState"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/resume:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: resumeSale
      summary: Ends a pause. Needs the admin role.
      responses:
        "200": {$ref: "#/components/responses/Reading"}
        "404": {$ref: "#/components/responses/UnknownSale"}
        "409": {$ref: "#/components/responses/InvalidState"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sales/{sale}/close:
    parameters: [{$ref: "#/components/parameters/sale"}]
    post:
      operationId: closeSale
      summary: Ends the sale for good, and returns its final `granted`. Needs the admin role.
      responses:
        "200": {$ref: "#/components/responses/ReadingOrSale"}
        "404": {$ref: "#/components/responses/UnknownSale"}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: getHealth
      summary: Succeeds while the process runs.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Object"}

  /readyz:
    get:
      operationId: getReadiness
      summary: Succeeds while the node should receive traffic.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Object"}
        "503": {$ref: "#/components/responses/Problem", description: unavailable.}

  /readyz/gateway:
    get:
      operationId: getGatewayReadiness
      summary: Like /readyz, but any node other than a gateway answers 404. For load balancers.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Object"}
        "503": {$ref: "#/components/responses/Problem", description: unavailable.}

  /v1/instance:
    get:
      operationId: getInstance
      summary: Identifies a gateway's process in the header Gateway-Instance. Needs any token.
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Returns this node's state and counters. Needs any token.
      responses:
        "200":
          description: The counters are totals since the process started.
          content:
            application/json:
              schema:
                type: object
                required: [id, role, raft_state, term, pending_claims, messages_sent,
                           messages_received, bytes_sent, bytes_received, peak_messages_per_second]
                properties:
                  id: {type: string}
                  role: {enum: [root, shard, combiner, gateway]}
                  raft_state: {enum: [leader, follower, candidate, recovering, fenced, null]}
                  term: {type: [integer, "null"], format: int64}
                  pending_claims: {type: integer, format: int64}
                  messages_sent: {type: integer, format: int64}
                  messages_received: {type: integer, format: int64}
                  bytes_sent: {type: integer, format: int64}
                  bytes_received: {type: integer, format: int64}
                  peak_messages_per_second: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Problem"}

  /v1/usage:
    get:
      operationId: getUsage
      summary: Returns this node's clock and the time counters of its event loop and machine. Needs any token.
      responses:
        "200":
          description: monitoring.md describes each field.
          content:
            application/json:
              schema:
                type: object
                required: [clock_us, handling_us, loop_running_us, loop_runnable_us, bytes_sent, sync_us, machine_ticks]
                properties:
                  clock_us: {type: integer, format: int64}
                  handling_us: {type: integer, format: int64}
                  loop_running_us: {type: integer, format: int64}
                  loop_runnable_us: {type: integer, format: int64}
                  bytes_sent: {type: integer, format: int64}
                  sync_us: {type: integer, format: int64}
                  machine_ticks: {type: object, additionalProperties: {type: integer, format: int64}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/traces:
    get:
      operationId: listTraces
      summary: Returns a gateway's latest traces of granted claims. Needs any token.
      responses:
        "200":
          description: At most 4,096 traces, oldest first, each with one duration per stage.
          content:
            application/json:
              schema:
                type: object
                required: [stages, traces]
                properties:
                  stages: {type: array, items: {type: string}}
                  traces:
                    type: array
                    items:
                      type: object
                      required: [age_ms, durations_us]
                      properties:
                        age_ms: {type: integer, format: int64}
                        durations_us: {type: array, items: {type: integer, format: int64}}
                        sale: {type: string}
                        seat: {type: integer}
                        started_at_us: {type: integer, format: int64, description: Since the Unix epoch.}
                        reply_order_us: {type: [integer, "null"], description: From the answer until its reply was written; null until then.}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Returns this node's Prometheus metrics. Needs any token.
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tours:
    get:
      operationId: listTours
      summary: Lists the tours that are not deleted. Needs the monitor, auditor or admin role.
      responses:
        "200":
          description: The tours in order of creation, without counts.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tours]
                properties:
                  tours: {type: array, items: {$ref: "#/components/schemas/Tour"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tours/{tour}:
    parameters: [{$ref: "#/components/parameters/tour"}]
    put:
      operationId: createTour
      summary: Creates a tour. Needs the admin role.
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TourSettings"}
      responses:
        "200": {$ref: "#/components/responses/Tour", description: The tour exists with these settings.}
        "201": {$ref: "#/components/responses/Tour", description: The tour is new.}
        "409": {$ref: "#/components/responses/Problem", description: tour_exists or too_many_tours.}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: editTour
      summary: Changes the given settings, of which there must be one. Needs the admin role.
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TourSettings"}
      responses:
        "200": {$ref: "#/components/responses/Tour", description: Every later claim gets these settings.}
        "404": {$ref: "#/components/responses/UnknownTour"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: readTour
      summary: Reads the settings, and the sums of the sales' counts. Needs any token.
      responses:
        "200": {$ref: "#/components/responses/Tour"}
        "404": {$ref: "#/components/responses/UnknownTour"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteTour
      summary: Deletes a tour and its sales, which must all be finished. Needs the admin role.
      responses:
        "200":
          description: The tour is deleted. Its name cannot be reused.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tour, state]
                properties:
                  tour: {$ref: "#/components/schemas/SaleName"}
                  state: {const: deleted}
        "404": {$ref: "#/components/responses/UnknownTour"}
        "409": {$ref: "#/components/responses/InvalidState"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tours/{tour}/open:
    parameters: [{$ref: "#/components/parameters/tour"}]
    post:
      operationId: openTour
      summary: Opens each of the tour's sales whose state allows that, in one commit. Needs the admin role.
      responses:
        "200": {$ref: "#/components/responses/Tour"}
        "404": {$ref: "#/components/responses/UnknownTour"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tours/{tour}/pause:
    parameters: [{$ref: "#/components/parameters/tour"}]
    post:
      operationId: pauseTour
      summary: Pauses each of the tour's sales whose state allows that, in one commit. Needs the admin role.
      responses:
        "200": {$ref: "#/components/responses/Tour"}
        "404": {$ref: "#/components/responses/UnknownTour"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tours/{tour}/resume:
    parameters: [{$ref: "#/components/parameters/tour"}]
    post:
      operationId: resumeTour
      summary: Resumes each of the tour's sales whose state allows that, in one commit. Needs the admin role.
      responses:
        "200": {$ref: "#/components/responses/Tour"}
        "404": {$ref: "#/components/responses/UnknownTour"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tours/{tour}/close:
    parameters: [{$ref: "#/components/parameters/tour"}]
    post:
      operationId: closeTour
      summary: Closes each of the tour's sales whose state allows that, in one commit. Needs the admin role.
      responses:
        "200": {$ref: "#/components/responses/Tour"}
        "404": {$ref: "#/components/responses/UnknownTour"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tours/{tour}/version:
    parameters: [{$ref: "#/components/parameters/tour"}]
    get:
      operationId: readTourVersion
      summary: Returns the value for the Sale-Version header of a change of the tour. Needs the admin role.
      responses:
        "200":
          description: The tour's current version.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version]
                properties:
                  version: {type: integer, format: int64}
        "404": {$ref: "#/components/responses/UnknownTour"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tours/{tour}/claims:
    parameters: [{$ref: "#/components/parameters/tour"}]
    post:
      operationId: claimBestSeats
      summary: Claims in the first of the sales that has seats, which the reply names. Needs the client or admin role, or a customer token.
      security: [{token: []}, {customerToken: []}]
      parameters:
        - {name: Idempotency-Key, in: header, required: true, description: "Has the form {customer}order.", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sales]
              properties:
                sales: {$ref: "#/components/schemas/ListedSales"}
                quantity: {$ref: "#/components/schemas/Quantity", default: 1}
                min_quantity: {$ref: "#/components/schemas/MinQuantity"}
                waitlist: {$ref: "#/components/schemas/Waitlist"}
      responses: *claimResponses

  /v1/tours/{tour}/void:
    parameters: [{$ref: "#/components/parameters/tour"}]
    post:
      operationId: voidListedKey
      summary: Cancels a key for good in each of the sales. Needs the client or admin role.
      parameters:
        - {name: Idempotency-Key, in: header, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sales]
              properties:
                sales: {$ref: "#/components/schemas/ListedSales"}
      responses: *voidResponses

  /v1/tours/{tour}/availability:
    parameters: [{$ref: "#/components/parameters/tour"}]
    get:
      operationId: readAvailability
      summary: Returns the recent counts of the tour's sales. Needs any token, or none with public_availability.
      security: [{token: []}, {customerToken: []}, {}]
      parameters:
        - {name: If-None-Match, in: header, schema: {type: string}}
      responses:
        "200":
          description: The sales in the order of their names, compressed if Accept-Encoding allows gzip.
          headers:
            ETag: {schema: {type: string}}
            Cache-Control: {schema: {type: string}}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [sales]
                properties:
                  sales: {type: array, items: {$ref: "#/components/schemas/Availability"}}
        "304": {description: The content has not changed.}
        "404": {$ref: "#/components/responses/UnknownTour"}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    customerToken:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: >-
        A JSON Web Token with the alg HS256, a kid that names a signing key, the customer's tag as sub, the tour as aud,
        exp and optionally nbf. It reaches only keys that start with {sub}, in the sales with hold_seconds of a tour with
        max_per_customer; anything else gets 403. Beyond 5 requests a second, after a burst of 20, it gets 429 rate_limited.
        A page can send it from the allowed_origins. See browsers.md.

  parameters:
    requestTimeout:
      name: Request-Timeout-Ms
      in: header
      description: How long the client waits for the response. Below 2000, it shortens the request's queue and deadline. Every operation accepts it.
      schema: {type: integer, minimum: 1, maximum: 2147483647}
    incremental:
      name: Prefer
      in: header
      description: With `incremental`, the results can arrive as they complete.
      schema: {type: string}
    heartbeatInterval:
      name: Heartbeat-Interval-Ms
      in: header
      description: The interval of the stream's empty comments. The response states the granted one, which can be 15000, or is 429 if `Prefer` is `handling=strict`.
      schema: {type: integer, minimum: 250, maximum: 15000, default: 15000}
    sale: {name: sale, in: path, required: true, schema: {$ref: "#/components/schemas/SaleName"}}
    tour: {name: tour, in: path, required: true, schema: {$ref: "#/components/schemas/SaleName"}}
    key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}}
    after:
      name: after
      in: query
      schema: {type: integer, minimum: 0, maximum: 2000000000, default: 0}
    limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 100000, default: 1000}
    status:
      name: status
      in: query
      description: Lists only the rows with one of these statuses. All but voided need holds.
      explode: false
      schema: {type: array, minItems: 1, items: {$ref: "#/components/schemas/HoldStatus"}}

  responses:
    Object:
      description: Success.
      content:
        application/json:
          schema: {type: object}
    Sale:
      description: A sale's settings and state.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Sale"}
    Reading:
      description: The counter.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Reading"}
    ReadingOrSale:
      description: The counter, or only the settings and state while a shard has no leader.
      content:
        application/json:
          schema:
            oneOf: [{$ref: "#/components/schemas/Reading"}, {$ref: "#/components/schemas/Sale"}]
    Claim:
      description: The key's seats. Identical on every retry.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Claim"}
    ClaimState:
      description: The key's state after the request.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ClaimState"}
    Batch:
      description: The outcome of each key, which may be an error.
      content:
        application/json:
          schema:
            type: object
            required: [results, outcomes]
            properties:
              sale: {$ref: "#/components/schemas/SaleName", description: Present if the path names the sale.}
              results:
                description: For each key, an index into outcomes, and after a success its first seat or position. With a sale list, the index of its sale follows.
                type: array
                items: {type: array, minItems: 1, maxItems: 3, items: {type: integer, format: int64, minimum: 0}}
              outcomes: {type: array, items: {$ref: "#/components/schemas/Outcome"}}
        application/x-ndjson:
          schema:
            type: string
            description: Only if `Prefer` is `incremental`. Each line is such an object for some of the keys, whose indexes are in its array `indexes`.
    UnknownSale:
      description: unknown_sale.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Tour:
      description: A tour's settings. A read and a control add the sums, except an open or close while a shard has no leader.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Tour"}
    UnknownTour:
      description: unknown_tour.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    InvalidState:
      description: invalid_state.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Problem:
      description: >-
        400 invalid_request, 401 unauthorized, 403 forbidden, 412 precondition_failed, 413, 414 or 431
        too_large, 429 overloaded or rate_limited, 500 data_loss, 503 unavailable or 507 memory_full.
      headers:
        Retry-After:
          description: Present with status 429 and 503.
          schema: {type: integer}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}

  schemas:
    SaleName: {type: string, pattern: "^[A-Za-z0-9._:-]{1,64}$", not: {enum: [".", ".."]}}
    Key: {type: string, pattern: "^[ -~]{1,255}$", not: {enum: [".", ".."]}}
    SaleNames: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/SaleName"}, description: One for each key.}
    SaleList: {type: string, pattern: "^[A-Za-z0-9._:-]{1,64}/[A-Za-z0-9._:-]{1,64}(,[A-Za-z0-9._:-]{1,64}){0,31}$", description: "TOUR/SALE,SALE,... with different sales."}
    ListedSales: {type: array, minItems: 1, maxItems: 32, uniqueItems: true, items: {$ref: "#/components/schemas/SaleName"}, description: Sales of the tour.}
    Quantities: {type: array, items: {$ref: "#/components/schemas/Quantity"}, description: "One for each key. By default, all are 1."}
    MinQuantity:
      type: [integer, "null"]
      minimum: 1
      maximum: 1000
      description: At most quantity; 1 by default. The claim gets sold_out instead of fewer seats. Above 1, it needs a sale with holds.
    Waitlist:
      type: [boolean, "null"]
      description: Whether the claim takes a position after the last seat. The default is false in a tour, and true otherwise. It cannot be true with several sales.
    Keys: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}}
    Outcome:
      description: The fields of the single request's reply, without sale, seat and position.
      type: object
      required: [code]
      properties:
        code: {type: string, description: "granted or waitlisted for a claim, ok for another request, or a Problem's code."}
        number: {enum: [seat, position], description: "With ok, what the number in results is."}
        quantity: {$ref: "#/components/schemas/Quantity"}
        granted_at: {$ref: "#/components/schemas/Time"}
        status: {$ref: "#/components/schemas/HoldStatus"}
        seats: {type: array, items: {type: integer, minimum: 1}, description: Only if number is position.}
        offered_at: {$ref: "#/components/schemas/OptionalTime"}
        expires_at: {$ref: "#/components/schemas/OptionalTime"}
        returned_at: {$ref: "#/components/schemas/OptionalTime"}
        final: {type: boolean, description: With no_seat.}
        retry_after_ms: {type: integer, description: With overloaded and unavailable.}
    Capacity: {type: integer, minimum: 1, maximum: 2000000000}
    FirstSeat: {type: integer, minimum: 1, maximum: 2000000000}
    Quantity: {type: integer, minimum: 1, maximum: 1000}
    Count: {type: integer, minimum: 0, maximum: 2000000000}
    HoldSeconds:
      type: [integer, "null"]
      minimum: 0
      maximum: 2592000
      description: Seats return unless confirmed in this time; 0 is never. After the opening, it cannot change to or from 0.
    WaitlistCapacity:
      type: [integer, "null"]
      minimum: 0
      maximum: 100000000
      description: The number of positions after the last seat. After the opening, it can only increase, and not from 0.
    HoldStatus: {enum: [held, confirmed, waiting, offered, released, expired, voided]}
    RowStatus:
      description: The unverified values occur only in a sale that has stopped with data_loss.
      oneOf:
        - {$ref: "#/components/schemas/HoldStatus"}
        - {enum: [unverified_held, unverified_offered, unverified_confirmed]}
    OptionalNumber: {type: [integer, "null"], minimum: 1}
    State: {enum: [scheduled, open, paused, sold_out, closed, failed]}
    Time: {type: string, format: date-time, pattern: '^[0-9-]{10}T[0-9:]{8}\.[0-9]{6}Z$'}
    OptionalTime:
      oneOf: [{$ref: "#/components/schemas/Time"}, {type: "null"}]
    Sale:
      type: object
      additionalProperties: false
      required: [sale, sale_id, state, capacity, first_seat, max_quantity, opens_at, closes_at, shard_count]
      properties:
        shard_count: {$ref: "#/components/schemas/ShardCount"}
        sale: {$ref: "#/components/schemas/SaleName"}
        sale_id: {type: integer, format: int64}
        state: {$ref: "#/components/schemas/State"}
        capacity: {$ref: "#/components/schemas/Capacity"}
        first_seat: {$ref: "#/components/schemas/FirstSeat"}
        max_quantity: {$ref: "#/components/schemas/Quantity"}
        opens_at: {$ref: "#/components/schemas/OptionalTime"}
        closes_at: {$ref: "#/components/schemas/OptionalTime"}
        hold_seconds: {$ref: "#/components/schemas/HoldSeconds"}
        waitlist_capacity: {$ref: "#/components/schemas/WaitlistCapacity"}
        paused_at: {$ref: "#/components/schemas/OptionalTime"}
        tour: {$ref: "#/components/schemas/SaleName", description: Present in a tour.}
    Reading:
      type: object
      description: The fields from hold_seconds on are present in a sale with holds.
      additionalProperties: false
      required: [sale, sale_id, state, capacity, count, granted, gaps, unconfirmed, remaining,
                 first_seat, max_quantity, voided, opens_at, closes_at, shard_count]
      properties:
        shard_count: {$ref: "#/components/schemas/ShardCount"}
        sale: {$ref: "#/components/schemas/SaleName"}
        sale_id: {type: integer, format: int64}
        state: {$ref: "#/components/schemas/State"}
        capacity: {$ref: "#/components/schemas/Capacity"}
        first_seat: {$ref: "#/components/schemas/FirstSeat"}
        count: {$ref: "#/components/schemas/Count", description: granted - gaps.}
        granted: {$ref: "#/components/schemas/Count"}
        gaps: {$ref: "#/components/schemas/Count"}
        unconfirmed: {$ref: "#/components/schemas/Count"}
        remaining: {$ref: "#/components/schemas/Count", description: capacity - granted - added.}
        voided: {$ref: "#/components/schemas/Count"}
        max_quantity: {$ref: "#/components/schemas/Quantity"}
        opens_at: {$ref: "#/components/schemas/OptionalTime"}
        closes_at: {$ref: "#/components/schemas/OptionalTime"}
        tour: {$ref: "#/components/schemas/SaleName", description: Present in a tour.}
        hold_seconds: {$ref: "#/components/schemas/HoldSeconds"}
        waitlist_capacity: {$ref: "#/components/schemas/WaitlistCapacity"}
        paused_at: {$ref: "#/components/schemas/OptionalTime"}
        added: {$ref: "#/components/schemas/Count", description: To the capacity after the last seat.}
        held: {$ref: "#/components/schemas/Count"}
        confirmed: {$ref: "#/components/schemas/Count"}
        offered: {$ref: "#/components/schemas/Count"}
        returned: {$ref: "#/components/schemas/Count"}
        released: {$ref: "#/components/schemas/Count"}
        expired: {$ref: "#/components/schemas/Count"}
        positions: {$ref: "#/components/schemas/Count"}
        waiting: {$ref: "#/components/schemas/Count"}
        through_position: {$ref: "#/components/schemas/Count"}
    TourSettings:
      type: object
      description: A field that is null counts as omitted.
      additionalProperties: false
      properties:
        max_per_customer: {type: [integer, "null"], minimum: 0, maximum: 10000, description: In seats; 0 is no limit.}
        max_claims_per_customer:
          type: [integer, "null"]
          minimum: 0
          maximum: 10000
          description: In keys that got seats or a position; 0 is no limit. It is 10 by default once max_per_customer is set.
        public_availability: {type: [boolean, "null"], description: Whether the availability needs no token.}
    ShardCount: {type: integer, minimum: 1, maximum: 63, description: The shards that store the keys. It can change until the first opening.}
    Sum: {type: integer, format: int64, minimum: 0}
    Tour:
      type: object
      additionalProperties: false
      required: [tour, tour_id, max_per_customer, max_claims_per_customer, public_availability, shard_count]
      properties:
        shard_count: {$ref: "#/components/schemas/ShardCount"}
        tour: {$ref: "#/components/schemas/SaleName"}
        tour_id: {type: integer, format: int64}
        max_per_customer: {type: integer}
        max_claims_per_customer: {type: integer}
        public_availability: {type: boolean}
        sales: {$ref: "#/components/schemas/Sum"}
        scheduled_sales: {$ref: "#/components/schemas/Sum"}
        open_sales: {$ref: "#/components/schemas/Sum"}
        paused_sales: {$ref: "#/components/schemas/Sum"}
        sold_out_sales: {$ref: "#/components/schemas/Sum"}
        closed_sales: {$ref: "#/components/schemas/Sum"}
        capacity: {$ref: "#/components/schemas/Sum"}
        count: {$ref: "#/components/schemas/Sum"}
        granted: {$ref: "#/components/schemas/Sum"}
        gaps: {$ref: "#/components/schemas/Sum"}
        unconfirmed: {$ref: "#/components/schemas/Sum"}
        remaining: {$ref: "#/components/schemas/Sum"}
        voided: {$ref: "#/components/schemas/Sum"}
        held: {$ref: "#/components/schemas/Sum"}
        confirmed: {$ref: "#/components/schemas/Sum"}
        offered: {$ref: "#/components/schemas/Sum"}
        waiting: {$ref: "#/components/schemas/Sum"}
        released: {$ref: "#/components/schemas/Sum"}
        expired: {$ref: "#/components/schemas/Sum"}
        added: {$ref: "#/components/schemas/Sum"}
        returned: {$ref: "#/components/schemas/Sum"}
        positions: {$ref: "#/components/schemas/Sum"}
    Availability:
      type: object
      additionalProperties: false
      required: [sale, state, capacity, remaining, returned, waiting]
      properties:
        sale: {$ref: "#/components/schemas/SaleName"}
        state: {$ref: "#/components/schemas/State"}
        capacity: {$ref: "#/components/schemas/Capacity"}
        remaining: {$ref: "#/components/schemas/Count"}
        returned: {$ref: "#/components/schemas/Count", description: Returned seats that await a waitlist position.}
        waiting: {$ref: "#/components/schemas/Count", description: Waitlist positions that await a seat.}
    Claim:
      type: object
      additionalProperties: false
      required: [sale, seat, quantity, granted_at]
      properties:
        sale: {$ref: "#/components/schemas/SaleName"}
        seat: {type: integer, minimum: 1, description: The first of `quantity` adjacent seats.}
        quantity: {$ref: "#/components/schemas/Quantity"}
        granted_at: {$ref: "#/components/schemas/Time"}
        expires_at: {$ref: "#/components/schemas/Time", description: With hold_seconds.}
    ClaimState:
      type: object
      additionalProperties: false
      required: [sale, seat, quantity, granted_at, status, position, seats, offered_at, expires_at,
                 returned_at]
      properties:
        sale: {$ref: "#/components/schemas/SaleName"}
        seat: {$ref: "#/components/schemas/OptionalNumber", description: Of a first grant.}
        quantity: {$ref: "#/components/schemas/Quantity"}
        granted_at: {$ref: "#/components/schemas/Time"}
        status: {$ref: "#/components/schemas/HoldStatus"}
        position: {$ref: "#/components/schemas/OptionalNumber", description: Of a waitlist entry.}
        seats: {type: array, items: {type: integer, minimum: 1}, description: A partial offer has fewer than were claimed.}
        offered_at: {$ref: "#/components/schemas/OptionalTime"}
        expires_at: {$ref: "#/components/schemas/OptionalTime"}
        returned_at: {$ref: "#/components/schemas/OptionalTime"}
    Change:
      type: object
      additionalProperties: false
      required: [sale, key, type, seats, time]
      properties:
        sale: {type: string}
        key: {type: [string, "null"], description: Null with deleted.}
        type: {enum: [granted, waitlisted, offered, confirmed, released, expired, voided, deleted]}
        seats: {type: array, items: {type: integer}}
        time: {type: string, format: date-time}
        position: {type: integer, description: The first position of a waitlist entry.}
        quantity: {type: integer, description: The entry's positions or offered seats.}
        expires_at:
          $ref: "#/components/schemas/OptionalTime"
          description: With granted and offered; null if the seats are confirmed at once.
    Position:
      type: object
      additionalProperties: false
      required: [position, key, granted_at, status, seat, returned_at]
      properties:
        position: {type: integer, minimum: 1}
        key: {$ref: "#/components/schemas/Key"}
        granted_at: {$ref: "#/components/schemas/Time"}
        status: {$ref: "#/components/schemas/RowStatus"}
        seat: {$ref: "#/components/schemas/OptionalNumber"}
        returned_at: {$ref: "#/components/schemas/OptionalTime"}
    Seat:
      type: object
      description: >-
        A sale with holds has one for each holder, with status, position, returned_at and expires_at.
        With status=unsold it has only seat, and otherwise always key.
      additionalProperties: false
      required: [seat]
      dependentRequired: {key: [granted_at, delivery, voided]}
      properties:
        seat: {type: integer, minimum: 1}
        key: {$ref: "#/components/schemas/Key"}
        granted_at: {$ref: "#/components/schemas/Time"}
        delivery: {enum: [acknowledged, unconfirmed, gap, null], description: Null for an offer.}
        voided: {type: boolean}
        voided_at:
          $ref: "#/components/schemas/OptionalTime"
          description: Present if voided is true. Null for a void that 0.1.0 stored.
        status: {$ref: "#/components/schemas/RowStatus"}
        position: {$ref: "#/components/schemas/OptionalNumber"}
        returned_at: {$ref: "#/components/schemas/OptionalTime"}
        expires_at: {$ref: "#/components/schemas/OptionalTime"}
    Problem:
      type: object
      additionalProperties: false
      required: [type, title, status, code, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code:
          enum: [invalid_request, unauthorized, forbidden, not_found, unknown_sale, no_seat,
                 method_not_allowed, not_open, sale_exists, invalid_state, too_many_sales, sold_out,
                 closed, voided, too_many_voids, too_large, key_reused, overloaded, data_loss, unavailable, memory_full,
                 released, expired, confirmed, hold_mismatch, no_holds, precondition_failed,
                 unknown_tour, tour_exists, too_many_tours, customer_limit, rate_limited,
                 cursor_expired]
        detail: {type: string}
        final: {type: boolean, description: With no_seat; true if the key can never get a seat.}
        state:
          enum: [scheduled, open, paused, sold_out, closed, deleted, failed]
          description: With sale_exists and invalid_state; the sale's current state.
        field:
          enum: [capacity, max_quantity, opens_at, closes_at, hold_seconds, waitlist_capacity, first_seat]
          description: With sale_exists and invalid_state; the setting that cannot take its value.
        retry_after_ms:
          type: integer
          minimum: 50
          multipleOf: 50
          description: >-
            With overloaded, rate_limited and unavailable; the least time to wait before the retry. For an overloaded
            claim it is at most 5000, and for a confirmation or release at most 500; with rate_limited at most 200; otherwise 50.
