"""Checks docs/openapi.yaml against a real gateway."""

import jsonschema
import pytest
import yaml

from api_clients import format_future_time
from local_cluster import REPOSITORY

SPECIFICATION = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
RESOLVER = jsonschema.RefResolver.from_schema(SPECIFICATION)
# A well-formed cursor of another cluster.
FOREIGN_CURSOR = "0100000000000000000101000000000000000000000000000000000000006565d9c6"
METHODS = ("get", "put", "post", "delete", "patch")
OPERATIONS = {operation["operationId"]: (method.upper(), path, operation)
              for path, item in SPECIFICATION["paths"].items()
              for method, operation in item.items() if method in METHODS}


def create_validator(schema):
    jsonschema.Draft202012Validator.check_schema(schema)
    return jsonschema.Draft202012Validator(schema, resolver=RESOLVER)


def call_operation(cluster, operation_id, sale, key="a", body=None, token="admin", query=""):
    """Sends the request, checks the response against the specification, and returns its status."""
    method, path, operation = OPERATIONS[operation_id]
    target = path.format(sale=sale, tour=sale, key=key) + query
    response = cluster.send_with_retries(method, target, body,
                                         token=token, headers={"Idempotency-Key": key})
    is_generic_error = response.status in (400, 401, 403)
    description = operation["responses"]["default" if is_generic_error else str(response.status)]
    if "$ref" in description:
        description = RESOLVER.resolve(description["$ref"])[1]
    schema = description["content"][response.headers.get_content_type()]["schema"]
    create_validator(schema).validate(response.body)
    return response.status


def test_every_documented_response_occurs_and_matches_its_schema(shared_cluster):
    seen_responses = set()

    def call(operation_id, sale="show", **options):
        status = call_operation(shared_cluster, operation_id, sale, **options)
        seen_responses.add((operation_id, str(status)))

    for operation_id in OPERATIONS:
        if operation_id not in ("streamLiveFeed", "createTour"):
            call(operation_id)
    settings = {"capacity": 3, "max_quantity": 2}
    call("createSale", body={**settings, "opens_at": format_future_time(3600)})
    for operation_id in ("listSales", "claimSeats", "pauseSale", "resumeSale", "deleteSale"):
        call(operation_id)
    call("createSale", body={**settings, "opens_at": format_future_time(7200)})
    call("editSale", body={"closes_at": format_future_time(9000)})
    call("editSale", body={"max_quantity": 1})
    call("editSale", "missing", body={"capacity": 1})
    call("readSaleVersion")
    call("openSale")
    call("createSale", body={"capacity": 4})
    call("claimSeats")
    call("claimSeats", body={"quantity": 2})
    call("voidKey", key="unseen")
    for operation_id in ("lookUpKey", "voidKey", "lookUpKey", "claimSeats", "readSale", "listSeats",
                         "pauseSale", "resumeSale", "closeSale", "openSale"):
        call(operation_id)
    for operation_id in ("streamEvents", "streamLiveFeed"):
        path = OPERATIONS[operation_id][1].format(sale="show")
        response = shared_cluster.send_request("HEAD", path)
        assert response.headers.get_content_type() == "text/event-stream"
        seen_responses.add((operation_id, str(response.status)))
    call("listSeats", query="?status=held")
    call("listSeats", query="?status=unsold")
    call("listWaitlist")
    call("deleteSale")

    call("createSale", "holds", body={"capacity": 1, "hold_seconds": 3600, "waitlist_capacity": 1})
    hold = {"expires_at": shared_cluster.claim_seat("holds", "a").body["expires_at"]}
    for key in "abc":
        call("claimSeats", "holds", key=key)
        call("confirmClaim", "holds", key=key, body=hold)
    call("voidKey", "holds", token="client")
    call("voidHeaderKey", "holds", token="client")
    call("voidHeaderKey", "holds", key="unseen")
    for operation_id in ("releaseClaim", "voidKey", "releaseClaim", "lookUpKey", "readSale",
                         "listSeats", "listWaitlist"):
        call(operation_id, "holds")
    call("confirmClaim", "holds", body=hold)
    call("readChanges")
    call("readChanges", query=f"?after={FOREIGN_CURSOR}")
    call("releaseClaim", "holds", key="b")
    keys = {"keys": ["a", "b", "c"]}
    for operation_id in ("claimBatch", "releaseBatch", "lookUpBatch"):
        call(operation_id, "holds", body=keys)
    call("confirmBatch", "holds", body={**keys, "expires_at": [hold["expires_at"]] * 3})
    elements = {**keys, "sales": ["holds", "missing", "holds"]}
    for operation_id in ("claimInSales", "releaseInSales", "lookUpInSales"):
        call(operation_id, body=elements)
    call("confirmInSales", body={**elements, "expires_at": [hold["expires_at"]] * 3})
    call("createSale", "batch", body={"capacity": 1, "hold_seconds": 3600, "waitlist_capacity": 1})
    call("claimBatch", "batch", body={**keys, "quantities": [1, 1, 1]})

    call("editTour", "tour", body={"max_per_customer": 4})
    call("createSale", "section", body={"capacity": 1, "tour": "tour"})
    for limit in (4, 4, 5):
        call("createTour", "tour", body={"max_per_customer": limit})
    call("editTour", "tour", body={"public_availability": True})
    call("createSale", "section", body={"capacity": 1, "tour": "tour"})
    call("readSale", "section")
    call("createSale", "box", body={"capacity": 1, "max_quantity": 2, "waitlist_capacity": 1,
                                    "tour": "tour"})
    box = {"sales": ["box"]}
    for key, options in (("{a}1", {}), ("{a}1", {"quantity": 2}), ("{b}1", {"waitlist": True}),
                         ("{c}1", {})):
        call("claimBestSeats", "tour", key=key, body=box | options)
    call("pauseSale", "section")
    call("claimBestSeats", "tour", key="{c}1", body={"sales": ["box", "section"]})
    call("claimInSales", body={"sales": ["tour/box,section"], "keys": ["{a}1"]})
    for operation_id in ("claimBestSeats", "voidListedKey"):
        call(operation_id, "missing", key="{a}1", body=box)
    for key in ("{a}1", "{d}1"):
        call("voidListedKey", "tour", key=key, body=box, token="client")
    path = "/v1/tours/tour/availability"
    tag = shared_cluster.send_with_retries("GET", path).headers["ETag"]
    cached = shared_cluster.send_with_retries("GET", path, headers={"If-None-Match": tag})
    seen_responses.add(("readAvailability", str(cached.status)))
    for operation_id in ("listTours", "readTour", "readTourVersion", "readAvailability",
                         "deleteTour", "openTour", "pauseTour", "resumeTour", "closeTour",
                         "deleteTour"):
        call(operation_id, "tour")

    documented_responses = {(operation_id, status)
                            for operation_id, (_, _, operation) in OPERATIONS.items()
                            for status in operation["responses"] if status != "default"}
    assert documented_responses - seen_responses == {("getReadiness", "503"),
                                                     ("getGatewayReadiness", "503")}


def test_security_requirements_match(shared_cluster):
    for operation_id, (_, _, operation) in OPERATIONS.items():
        status = call_operation(shared_cluster, operation_id, "missing", token=None)
        assert status == (200 if operation.get("security") == [] else 401)


def test_every_method_of_a_path_is_documented(shared_cluster):
    for path, item in SPECIFICATION["paths"].items():
        response = shared_cluster.send_request("TRACE", path.format(sale="a", tour="a", key="b"))
        assert set(response.headers["Allow"].lower().split(", ")) - {"head"} == (
            item.keys() & METHODS)


@pytest.mark.parametrize("index, body", enumerate([
    {}, {"capacity": 0}, {"capacity": 1}, {"capacity": 2_000_000_000}, {"capacity": 2_000_000_001},
    {"capacity": "1"}, {"capacity": 1, "name": "a"}, {"capacity": 1, "opens_at": None},
    {"capacity": 1, "opens_at": 1}, {"capacity": 1, "max_quantity": 1000},
    {"capacity": 1, "max_quantity": 1001}, {"capacity": 1, "hold_seconds": None},
    {"capacity": 1, "hold_seconds": 2_592_000, "waitlist_capacity": 100_000_000},
    {"capacity": 1, "hold_seconds": 2_592_001}, {"capacity": 1, "waitlist_capacity": -1}]))
def test_server_accepts_the_settings_that_the_schema_accepts(shared_cluster, index, body):
    schema = OPERATIONS["createSale"][2]["requestBody"]["content"]["application/json"]["schema"]
    status = call_operation(shared_cluster, "createSale", f"settings-{index}", body=body)
    assert status == (201 if create_validator(schema).is_valid(body) else 400)
