"""Checks a relay's admin port against docs/openapi.json."""

import secrets

import pytest
from control_client import DOCUMENT, ControlClient, list_operations, resolve_reference
from http_tools import fetch_status
from restartable_deployment import deployment, encode_short_clip  # noqa: F401

SCOPES = {"read": "read_token_file", "moderate": "moderate_token_file", "operate": "token_file"}
PATH_VALUES = {
    "stream": "show",
    "name": "dashboard.css",
    "fault": "fail_link",
    "first_site": "a",
    "second_site": "b",
}


@pytest.fixture
def clients(start_relay, tmp_path):
    """A client for each scope, and one without a token under the key None."""
    tokens = {scope: secrets.token_hex() for scope in SCOPES}
    for scope, token in tokens.items():
        (tmp_path / scope).write_text(token)
    relay = start_relay(*(f"admin.{key}={tmp_path / scope}" for scope, key in SCOPES.items()))
    url = relay.get_http_url("admin")
    return {scope: ControlClient(url, tokens.get(scope)) for scope in (None, *SCOPES)}


def list_invalid_values(schema):
    if schema["type"] == "integer":
        return ["x", 1.5, schema.get("minimum", 0) - 1, schema.get("maximum", 2**60) + 1]
    values = ["x" * (schema["maxLength"] + 1)] if "maxLength" in schema else []
    return values + ["~"] * ("enum" in schema or "format" in schema or schema["type"] == "boolean")


def test_each_operation_needs_its_scope(clients):
    assert clients[None].call_operation("GET", "/v1/openapi.json") == DOCUMENT
    for method, path, operation in list_operations():
        target = path.format(**PATH_VALUES) + "?absent=1"
        required = operation["security"][0]["adminToken"][0] if operation["security"] else None
        for rank, (scope, client) in enumerate(clients.items()):
            status = client.send_request(method, target)[0]
            if rank < list(clients).index(required):
                assert status == (403 if scope else 401), f"{method} {path} with {scope}"
            else:
                assert status in ((400,) if required else (200, 503)), f"{method} {path}"
    assert fetch_status(clients[None].admin_url + "/metrics", Authorization="Bearer x") == 401


def test_each_invalid_field_is_named(clients):
    requests = []
    for method, path, operation in list_operations():
        target = path.format(**PATH_VALUES)
        for parameter in map(resolve_reference, operation.get("parameters", [])):
            name = parameter["name"]
            for value in list_invalid_values(parameter["schema"]):
                in_path = path.format(**PATH_VALUES | {name: value})
                url = in_path if parameter["in"] == "path" else f"{target}?{name}={value}"
                requests.append((name, method, url, None))
        if "requestBody" in operation:
            body = operation["requestBody"]["content"]["application/json"]["schema"]
            for name, schema in resolve_reference(body)["properties"].items():
                for value in [[], None, *list_invalid_values(schema)]:
                    requests.append((name, method, target, {name: value}))
            requests.append(("absent", method, target, {"absent": 1}))
    assert len(requests) > 20
    for name, *request in requests:
        status, reply = clients["operate"].send_request(*request)
        assert (status, reply["field"]) == (400, name), request


def test_replies_have_their_documented_form(deployment, tmp_path):  # noqa: F811
    deployment.write_topology({"east": ["a", "b"], "west": ["c"]})
    deployment.start_relays()
    deployment.publish_clip("a", ["show"], encode_short_clip(tmp_path / "clip.flv", 1))
    client = ControlClient(deployment.get_admin_url("b"))
    for method, path, _ in list_operations():
        if method == "GET":
            client.call_operation(method, path.format(**PATH_VALUES))
    text = client.call_operation("GET", "/v1/topology")["text"]
    for action in ("check", "apply"):
        assert client.call_operation("POST", f"/v1/topology/{action}", text=text)["steps"] == []
    assert client.send_request("POST", "/v1/topology/check", {"text": "["})[1]["field"] == "text"
