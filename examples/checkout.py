#!/usr/bin/python3
"""Claims a seat for each order id, with correct retries. Needs only the standard library.

If the sale is scheduled or paused, it waits for the opening.
In a sale with holds it also confirms the seat, or releases it if the order id starts with "unpaid".

Usage: TALLYTREE_TOKEN=... checkout.py GATEWAY_URL[,GATEWAY_URL...] SALE ORDER_ID...
"""

import contextlib
import http.client
import json
import os
import random
import re
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from dataclasses import dataclass
from typing import Any

# Above the gateway's own deadline of 2 s.
ATTEMPT_TIMEOUT_SECONDS = 3.0
REQUEST_TIMEOUT_SECONDS = 30.0
# Above the 15 s between the comments of an idle event stream.
STREAM_TIMEOUT_SECONDS = 20.0
# Every other code of a lookup, confirmation or release is a refusal that no retry can fix.
BATCH_CODE_STATUSES = {"ok": 200, "released": 410, "expired": 410, "voided": 410,
                       "overloaded": 429, "unavailable": 503}


class ClaimRefused(Exception):
    """The gateway answered with an error that an immediate retry cannot fix."""


class OutcomeUnknown(Exception):
    """The key may hold a seat. Repeat the request later with the same key, or void the key."""


def send_request(url: str, token: str, key: str, body: object) -> tuple[int, bytes]:
    """Sends GET if body is None, and otherwise POST."""
    headers = {
        "Authorization": f"Bearer {token}",
        "Content-Type": "application/json",
        # For printable ASCII, a JSON string is also the header's quoted form.
        "Idempotency-Key": json.dumps(key),
    }
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, headers)
    try:
        with urllib.request.urlopen(request, timeout=ATTEMPT_TIMEOUT_SECONDS) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def unwrap_batch_reply(body: bytes) -> tuple[int, bytes]:
    """Returns the status and body of a single request, given the reply to its batch of one key."""
    reply = json.loads(body)
    outcome_index, *numbers = reply["results"][0]
    outcome = reply["outcomes"][outcome_index]
    status = BATCH_CODE_STATUSES.get(outcome["code"], 400)
    if status == 200:
        del outcome["code"]
        outcome |= {"seat": None, outcome["number"]: numbers[0]}
    return status, json.dumps(outcome).encode()


def parse_retry_after(body: bytes) -> float:
    """Returns retry_after_ms in seconds, or 0 for a body without it, such as a proxy's."""
    try:
        return float(json.loads(body)["retry_after_ms"]) / 1000
    except (ValueError, KeyError, TypeError):
        return 0.0


def is_final_refusal(body: bytes) -> bool:
    """Returns whether every other attempt of the request gets this refusal too."""
    with contextlib.suppress(ValueError, KeyError, TypeError):
        problem = json.loads(body)
        final_codes = ("confirmed", "key_reused", "invalid_request")
        return problem["code"] in final_codes or problem.get("final") is True
    return False


def wait_for_opening(sale_url: str, token: str) -> None:
    """Returns once the sale is neither scheduled nor paused, or its event stream fails."""
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"{sale_url}/events", None, headers)
    with contextlib.suppress(OSError, http.client.HTTPException):
        with urllib.request.urlopen(request, timeout=STREAM_TIMEOUT_SECONDS) as stream:
            for line in stream:
                # The first comment names the current state, and each event a new one.
                match = re.match(rb"(?:: state|event:) (\w+)", line)
                if match and match[1] not in (b"scheduled", b"paused"):
                    return


@dataclass(frozen=True)
class Order:
    """Store key with the order before the first request.

    Each method returns the reply's JSON object. One with a "code" is a final refusal, such as
    sold_out or expired.
    """

    gateway_urls: list[str]
    token: str
    sale: str
    key: str

    def claim_seats(self, quantity: int = 1) -> Any:
        """The reply has "seat", or "position" if the order is on the waitlist."""
        return self._call_api("/claims", {"quantity": quantity})

    def look_up_claim(self) -> Any:
        if self._needs_batch():
            return self._call_api("/batch/lookup", {"keys": [self.key]})
        return self._call_api(self._get_key_path(), None)

    def confirm_seats(self, expires_at: str) -> Any:
        if self._needs_batch():
            return self._call_api("/batch/confirm",
                                  {"keys": [self.key], "expires_at": [expires_at]})
        return self._call_api(f"{self._get_key_path()}/confirm", {"expires_at": expires_at})

    def release_seats(self) -> Any:
        if self._needs_batch():
            return self._call_api("/batch/release", {"keys": [self.key]})
        return self._call_api(f"{self._get_key_path()}/release", {})

    def _needs_batch(self) -> bool:
        """A proxy such as nginx decodes the path, and refuses dot segments that leave its root."""
        return "../" in self.key

    def _get_key_path(self) -> str:
        return "/claims/" + urllib.parse.quote(self.key, safe="")

    def _call_api(self, path: str, request_body: object) -> Any:
        deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
        gateway_index = random.randrange(len(self.gateway_urls))
        max_delay = 0.05
        has_unknown_attempt = False
        while True:
            sale_url = f"{self.gateway_urls[gateway_index]}/v1/sales/{self.sale}"
            url = sale_url + path
            retry_after = 0.0
            try:
                status, body = send_request(url, self.token, self.key, request_body)
            except (OSError, http.client.HTTPException) as error:
                failure = str(error)
                has_unknown_attempt = True
            else:
                if status == 200 and path.startswith("/batch/"):
                    status, body = unwrap_batch_reply(body)
                if status in (200, 202, 410):
                    return json.loads(body)
                failure = f"status {status}: {body.decode(errors='replace')}"
                if status == 409 and json.loads(body)["code"] == "not_open":
                    wait_for_opening(sale_url, self.token)
                    deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
                elif status in (429, 502, 503, 504):  # 502 and 504 come from a proxy.
                    has_unknown_attempt = True
                elif status == 507 or (has_unknown_attempt and not is_final_refusal(body)):
                    # That attempt can still take effect, for example once the sale is created.
                    # So can the cluster's own copy of a claim that got memory_full.
                    raise OutcomeUnknown(failure)
                else:
                    raise ClaimRefused(failure)
                retry_after = parse_retry_after(body)

            if time.monotonic() + retry_after > deadline:
                raise OutcomeUnknown(failure)
            # The same key, another gateway, and a random delay, so that retries do not coincide.
            gateway_index = (gateway_index + 1) % len(self.gateway_urls)
            time.sleep(retry_after + random.uniform(0, max_delay))
            max_delay = min(2 * max_delay, 1.0)


def call_payment_provider(action: str, order: Order) -> bool:
    """Replace this with a call to your provider. Returns False if it declines the payment.

    A crash can repeat any action, so the payment id must be the provider's idempotency key.
    "cancel" ends an authorization, refunds a capture, and has no effect without either.
    """
    print(action, f"{order.sale}/{order.key}", file=sys.stderr)
    return not order.key.startswith("unpaid")


def check_out_order(order: Order) -> str:
    """Returns the order's seat, or why it has none.

    Call it again after a crash at any step, or once the order's position is offered.
    """
    claim = order.claim_seats()
    if "position" in claim or "expires_at" in claim:
        # A repeated claim gets its first reply, so only a lookup has the current status.
        claim = order.look_up_claim()
    if claim.get("status") in ("held", "offered"):
        is_authorized = call_payment_provider("authorize", order)
        claim = order.confirm_seats(claim["expires_at"]) if is_authorized else order.release_seats()
    status = claim.get("code") or claim.get("status", "confirmed")
    if status == "waiting":
        return f"position {claim['position']}"
    if status in ("released", "expired", "voided"):
        call_payment_provider("cancel", order)
    if status != "confirmed":
        return str(status)
    if claim.get("expires_at"):
        call_payment_provider("capture", order)
    return str(claim["seat"] or claim["seats"][0])


def main() -> None:
    if len(sys.argv) < 4 or "TALLYTREE_TOKEN" not in os.environ:
        sys.exit(__doc__)
    gateway_urls, sale, *order_ids = sys.argv[1:]
    for order_id in order_ids:
        order = Order(gateway_urls.split(","), os.environ["TALLYTREE_TOKEN"], sale, order_id)
        print(order_id, check_out_order(order), flush=True)


if __name__ == "__main__":
    main()
