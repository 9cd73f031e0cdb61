"""An operator who changes the topology at random nodes, and reads it back from every node."""

import contextlib
import hashlib
import http.client
import json
import random
import re
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from .deployment import ADDED_REGIONS, ADMIN_PORT, SPARE_SITES, Deployment, Node
from .record import Recorder

CHANGES_FILE = "operator.changes"
REQUEST_TIMEOUT_S = 5.0
PAUSE_RANGE_S = (1.0, 4.0)
POLL_INTERVAL_S = 0.5
COMPLETION_TIMEOUT_S = 90.0
ACTIONS = ("drain_link", "drain_site", "move_cell", "remove_link", *2 * ["toggle_site"], "resize")

Document = dict[str, Any]


def format_table(table: Document, prefix: str = "") -> str:
    """Return `table` as TOML. Its lists of tables follow its other keys."""
    arrays = {k: v for k, v in table.items() if k in ("sites", "nodes", "links", "cells")
              and not any(isinstance(entry, str) for entry in v)}
    text = "".join(f"{k} = {json.dumps(v)}\n" for k, v in table.items() if k not in arrays)
    for key, entries in arrays.items():
        text += "".join(f"[[{prefix}{key}]]\n{format_table(e, f'{key}.')}" for e in entries)
    return text


def list_node_labels(document: Document) -> list[str]:
    return [f"{s['name']}/{index}" for s in document["sites"] for index in range(len(s["nodes"]))]


class TopologyOperator:
    """Only SPARE_SITES leave and return. Their relays keep running, with their disks."""

    def __init__(self, deployment: Deployment, directory: Path, seed: int) -> None:
        self.deployment = deployment
        self.recorder = Recorder(directory / CHANGES_FILE)
        self.generator = random.Random(seed)
        self.original = tomllib.loads((deployment.directory / "topology.toml").read_text())
        self.unused_regions = list(ADDED_REGIONS)
        self.permanent_nodes = deployment.exclude_spare_sites().nodes

    def send_request(self, node: Node, path: str, body: Document | None = None) -> Document:
        """Return the reply, or a document with an `error`."""
        request = urllib.request.Request(
            f"http://{node.get_address(ADMIN_PORT)}{path}", body and json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.deployment.get_admin_token_path().read_text()}",
             "Content-Type": "application/json"},
        )
        try:
            with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
                return dict(json.load(response))
        except urllib.error.HTTPError as error:
            return {"error": f"{error.code} {error.read().decode()}"}
        except (OSError, http.client.HTTPException) as error:
            return {"error": repr(error)}

    def read_topology(self, node: Node) -> Document | None:
        reply = self.send_request(node, "/v1/topology")
        if "error" in reply:
            return None
        document = tomllib.loads(reply["text"])
        text = reply["text"]
        if reply["version"] == 1:  # Each founder has the link proxies of its own file.
            text = re.sub("backbone_address = .*", "", text)
        digest = hashlib.sha256(text.encode()).hexdigest()
        self.recorder.write_event(
            "topology", node=node.name, version=reply["version"], digest=digest
        )
        return document

    def toggle_site(self, document: Document, name: str) -> None:
        if any(site["name"] == name for site in document["sites"]):
            document["sites"] = [site for site in document["sites"] if site["name"] != name]
            document["links"] = [link for link in document["links"] if name not in link["sites"]]
            return
        (site,) = (dict(site) for site in self.original["sites"] if site["name"] == name)
        if all(site["region"] != node.region for node in self.permanent_nodes):
            site["region"] = (self.unused_regions or [site["region"]]).pop(0)
        document["sites"].append(site)
        document["links"] += [link for link in self.original["links"] if name in link["sites"]]

    def edit_topology(self, document: Document, action: str) -> None:
        generator, sites = self.generator, document["sites"]
        if action.startswith("drain"):
            tables = document["links" if action == "drain_link" else "sites"]
            drained = [table for table in tables if table.get("drained")]
            (drained or [generator.choice(tables)])[0]["drained"] = not drained
        elif action == "move_cell":
            members = generator.sample(sites, 3)
            generator.choice(document["cells"])["members"] = [f"{s['name']}/0" for s in members]
        elif action == "remove_link":
            # A spare site's link, so that every other site keeps two disjoint paths.
            name = generator.choice([s["name"] for s in sites if s["name"] in SPARE_SITES] or [""])
            links = [link for link in self.original["links"] if name in link["sites"]]
            document["links"] = [link for link in document["links"] if name not in link["sites"]]
            document["links"] += generator.sample(links, min(len(links), generator.randint(2, 3)))
        elif action == "resize":
            for site in (site for site in sites if site["name"] in SPARE_SITES):
                (nodes,) = (s["nodes"] for s in self.original["sites"] if s["name"] == site["name"])
                site["nodes"] = nodes[:1] if len(site["nodes"]) > 1 else nodes
        else:
            self.toggle_site(document, generator.choice(sorted(SPARE_SITES)))

    def apply_topology(
        self, node: Node, previous: Document, document: Document, action: str
    ) -> None:
        labels, start_time = set(list_node_labels(document)), time.monotonic()
        # A cell that loses a member moves to its default members.
        document["cells"] = [cell for cell in document["cells"] if set(cell["members"]) <= labels]
        reply = self.send_request(node, "/v1/topology/apply", {"text": format_table(document)})
        self.recorder.write_event(
            "topology_change", action=action, node=node.name, start_time=start_time,
            base_version=document["version"], version=reply.get("version"),
            error=reply.get("error"), differences=reply.get("differences"),
            removes_nodes=not labels >= set(list_node_labels(previous)),
            added_regions=sorted(
                {s["region"] for s in document["sites"]} - {c["region"] for c in previous["cells"]}
            ),
        )

    def wait_until_complete(self) -> None:
        deadline = time.monotonic() + COMPLETION_TIMEOUT_S
        while time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_S)
            node = self.generator.choice(self.permanent_nodes)
            progress = self.send_request(node, "/v1/network").get("configuration")
            if progress and progress.get("pending_steps") == [] and not progress["lagging_nodes"]:
                self.recorder.write_event("topology_change_completion", version=progress["version"])
                return
        self.recorder.write_event("incomplete_topology_change", progress=progress)

    def change_topology(self, action: str) -> None:
        node = self.generator.choice(self.permanent_nodes)
        if previous := self.read_topology(node):
            document = json.loads(json.dumps(previous))
            self.edit_topology(document, action)
            self.apply_topology(node, previous, document, action)

    def restore_spare_sites(self) -> None:
        node = self.permanent_nodes[0]
        if previous := self.read_topology(node):
            document = json.loads(json.dumps(previous))
            for original in (s for s in self.original["sites"] if s["name"] in SPARE_SITES):
                if all(site["name"] != original["name"] for site in document["sites"]):
                    self.toggle_site(document, original["name"])
                (site,) = (s for s in document["sites"] if s["name"] == original["name"])
                site["nodes"] = original["nodes"]
            self.apply_topology(node, previous, document, "restore_spare_sites")

    def run_changes(self, duration_s: float) -> None:
        """End with every node in the topology, and record each node's last version."""
        end_time = time.monotonic() + duration_s
        with contextlib.closing(self.recorder.file):
            while time.monotonic() < end_time:
                for action in self.generator.sample(ACTIONS, len(ACTIONS)):
                    if time.monotonic() < end_time:
                        time.sleep(self.generator.uniform(*PAUSE_RANGE_S))
                        self.change_topology(action)
                        self.wait_until_complete()
                        self.read_topology(self.generator.choice(self.deployment.nodes))
                        self.recorder.flush_events()
            self.restore_spare_sites()
            time.sleep(REQUEST_TIMEOUT_S)
            self.wait_until_complete()
            versions = {
                node.name: (self.read_topology(node) or {}).get("version")
                for node in self.deployment.nodes
            }
            self.recorder.write_event("final_topology", versions=versions)
