"""Voids that race with the claims of their keys."""

import time

from blackbox.workload import Traffic


def test_void_reply_names_the_seat_of_a_claim_in_flight(experiment):
    experiment.create_sale("sale", traffic=Traffic(claim_rate=1000, void_rate=300, lookup_rate=100))
    time.sleep(2)
    experiment.verify_history()
    assert experiment.select_operations("claim", "sale", "voided")
