"""A client of the control API that checks every response against docs/openapi.json."""

import json
import re
import urllib.error
import urllib.request

import jsonschema
from scenario_tools import SOURCE_DIRECTORY

DOCUMENT = json.loads((SOURCE_DIRECTORY / "docs/openapi.json").read_text())


def resolve_reference(node):
    if "$ref" not in node:
        return node
    section, name = node["$ref"].split("/")[-2:]
    return DOCUMENT["components"][section][name]


def list_operations():
    """Return the method, the path template and the description of each operation."""
    paths = DOCUMENT["paths"].items()
    return [(method.upper(), path, item[method]) for path, item in paths for method in item]


def find_operation(method, target):
    return next(
        operation
        for other_method, path, operation in list_operations()
        if other_method == method
        and re.fullmatch(re.sub(r"{\w+}", "[^/]*", path), target.partition("?")[0])
    )


class ControlClient:
    def __init__(self, admin_url, token=None):
        self.admin_url = admin_url
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}

    def send_request(self, method, target, body=None):
        """Return the status and the body, which is decoded if it is JSON."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.admin_url + target, data, self.headers, method=method)
        try:
            response = urllib.request.urlopen(request, timeout=30)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            content_type, content = response.headers.get_content_type(), response.read()
        responses = find_operation(method, target)["responses"]
        types = resolve_reference(responses.get(str(response.status), responses["default"]))
        schema = types["content"].get("*/*") or types["content"][content_type]
        value = json.loads(content) if content_type == "application/json" else content.decode()
        jsonschema.validate(value, schema["schema"] | {"components": DOCUMENT["components"]})
        return response.status, value

    def call_operation(self, method, target, **body):
        """Return the body of a reply with status 200."""
        status, value = self.send_request(method, target, body or None)
        assert status == 200, f"{method} {target} answered {status}: {value}"
        return value
