"""From docs/guides/topology-changes.md: a version has one content, and every change completes."""

from collections.abc import Iterator

from .history import Violation
from .record import Event

PROMISE = "configuration"


def check_topology(events: list[Event]) -> Iterator[Violation]:
    digests: dict[int, str] = {}
    committed_version = 0
    for event in events:
        kind, rule = event["kind"], None
        if kind == "topology":
            if digests.setdefault(event["version"], event["digest"]) != event["digest"]:
                rule = "two_contents"
        elif kind == "topology_change" and event["differences"]:
            if event["base_version"] < committed_version:
                rule = "stale_file_accepted"
            committed_version = event["version"]
        elif kind == "incomplete_topology_change":
            rule = "incomplete_change"
        elif kind == "final_topology":
            if set(event["versions"].values()) != {max([committed_version, *digests])}:
                rule = "lagging_node"
        if rule:
            yield Violation(PROMISE, rule, event["time"], str(event))
