"""The requests of each workload, and the checks of their answers."""

import random
import socket
from array import array
from collections import defaultdict
from dataclasses import dataclass

import redis  # type: ignore[import]

SAMPLE_SIZE = 1000


def check_condition(condition: bool, message: str) -> None:
    if not condition:
        raise RuntimeError(message)


def run_script(
    connection: socket.socket, script_digest: bytes, arguments: list[bytes], result_count: int
) -> list[int]:
    """Returns the script's results, once its writes are durable on a majority."""
    parts = [b"EVALSHA", script_digest, *arguments]
    connection.sendall(
        b"*%d\r\n" % len(parts)
        + b"".join([b"$%d\r\n%s\r\n" % (len(part), part) for part in parts])
        + b"*4\r\n$7\r\nWAITAOF\r\n$1\r\n1\r\n$1\r\n1\r\n$1\r\n0\r\n"
    )
    reply = b""
    while reply.count(b"\n") < result_count + 4:
        chunk = connection.recv(1 << 16)
        reply += chunk
        check_condition(bool(chunk) and b"-" not in chunk, f"unexpected reply {chunk[:200]!r}")
    *results, _, primary_count, replica_count = reply.replace(b":", b"").split()[1:]
    check_condition(int(primary_count) == 1 and int(replica_count) >= 1, "WAITAOF failed")
    return list(map(int, results))


def format_uuid(connection_index: int, key_index: int) -> bytes:
    return b"%08x-0000-4000-8000-%012x" % (connection_index, key_index)


@dataclass(frozen=True)
class PlainSale:
    """One sale without holds, and one seat per claim."""

    script_digest: bytes

    def send_claims(
        self, connection: socket.socket, index: int, claims: list[int], _previous: list[int]
    ) -> list[int]:
        keys = [format_uuid(index, key_index) for key_index in claims]
        arguments = [b"2", b"keys", b"capacity", *keys]
        return run_script(connection, self.script_digest, arguments, len(keys))

    def check_answers(
        self, connection: socket.socket, primary: redis.Redis, seats: list["array[int]"]
    ) -> None:
        total = sum(map(len, seats))
        is_dense = sorted(seat for part in seats for seat in part) == list(range(1, total + 1))
        check_condition(is_dense, f"the seats are not exactly 1 to {total}")
        check_condition(all(list(part) == sorted(part) for part in seats), "seats are out of order")
        primary.set("capacity", total + 1)
        last_seats = self.send_claims(connection, len(seats), [0, 0, 1], [])
        check_condition(last_seats == [total + 1, total + 1, 0], f"the sale ended in {last_seats}")


def draw_orders() -> list[tuple[int, int]]:
    """Returns the sale and quantity of each key index, modulo the list's length."""
    generator = random.Random(1)
    sales = generator.choices(range(1000), [1 / rank for rank in range(1, 1001)], k=65_537)
    return [(sale, generator.randint(1, 4)) for sale in sales]


ORDERS = draw_orders()


@dataclass(frozen=True)
class Tour:
    """1,000 sales with holds and a limit of 4 seats. Each batch also confirms the previous one."""

    script_digest: bytes

    def send_requests(
        self, connection: socket.socket, quantities: list[int], keys: list[bytes]
    ) -> list[int]:
        digits = bytes([ord("0") + quantity for quantity in quantities])
        names = [b"keys", b"sales", b"customers", b"deadlines", b"capacity"]
        return run_script(connection, self.script_digest, [b"5", *names, digits, *keys], len(keys))

    def send_claims(
        self, connection: socket.socket, index: int, claims: list[int], previous: list[int]
    ) -> list[int]:
        orders = [ORDERS[key_index % len(ORDERS)] for key_index in claims + previous]
        keys = [
            b"%04d{%04x%08x}%s" % (sale, index, key_index, format_uuid(index, key_index))
            for key_index, (sale, _) in zip(claims + previous, orders)
        ]
        quantities = [quantity for _, quantity in orders[: len(claims)]]
        seats = self.send_requests(connection, quantities, keys)
        check_condition(all(seats), "a claim or a confirmation was refused")
        return seats[: len(claims)]

    def check_answers(
        self, connection: socket.socket, _primary: redis.Redis, seats: list["array[int]"]
    ) -> None:
        seats_by_sale: dict[int, list[int]] = defaultdict(list)
        for part in seats:
            for key_index, first_seat in enumerate(part):
                sale, quantity = ORDERS[key_index % len(ORDERS)]
                seats_by_sale[sale] += range(first_seat, first_seat + quantity)
        for sale, numbers in seats_by_sale.items():
            is_dense = sorted(numbers) == list(range(1, len(numbers) + 1))
            check_condition(is_dense, f"the seats of sale {sale} are not 1 to {len(numbers)}")
        keys = [b"100%d{one-customer}order" % sale for sale in range(3)]
        results = self.send_requests(connection, [3, 2, 1], keys)
        check_condition(results == [1, 0, 1], f"claims around the limit got {results}")


Workload = PlainSale | Tour


def check_retries(workload: Workload, connection: socket.socket, seats: list["array[int]"]) -> None:
    for index, part in enumerate(seats):
        sample = random.sample(range(len(part)), min(len(part), SAMPLE_SIZE))
        retried_seats = workload.send_claims(connection, index, sample, [])
        expected_seats = [part[key_index] for key_index in sample]
        check_condition(retried_seats == expected_seats, "a retry received another seat")
