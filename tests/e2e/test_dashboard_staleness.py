"""The dashboard, `zephyr status` and /v1/network present no outdated state as current."""

import json
import os
import signal
import subprocess

STREAM = "southeast-asia.host"


def read_link_states(browser):
    return dict(zip(browser.read_texts("td:nth-child(1)"), browser.read_texts("td:nth-child(2)")))


def test_link_between_dead_sites_is_unknown(start_cluster, browser, wait_until):
    cluster = start_cluster("small")
    admin_url = cluster.get_node("fra")["admin_url"]
    command = [cluster.binary, "status", "--admin-url", admin_url]

    def list_links():
        return json.loads(subprocess.check_output([*command, "--json"]))["links"]

    browser.get(admin_url)
    wait_until(lambda: all(link["up"] for link in list_links()))
    # Both stop before either can advertise the loss of the other.
    for pid in [cluster.get_node(site)["pid"] for site in ("cgk", "sin")]:
        os.kill(pid, signal.SIGKILL)
    wait_until(
        lambda: {link["from"] for link in list_links() if link["up"]} == {"fra", "lon"}
        and sum(link["up"] for link in list_links()) == 2
    )
    for link in list_links():
        assert link["known"] == ({link["from"], link["to"]} != {"cgk", "sin"})
        assert link["from"] in ("fra", "lon") or link["delay_ms"] == 0
    rows = [line.split() for line in subprocess.check_output(command, text=True).splitlines()]
    assert ["cgk", ">", "sin", "unknown", "-", "-", "-/-"] in rows
    assert ["fra", ">", "sin", "down", "-", "-", "-/-"] in rows

    summary = "2 of 4 sites reachable · 1 of 6 links up · 1 unknown"
    wait_until(lambda: summary in browser.read_texts("#summary")[0])
    assert read_link_states(browser)["cgk – sin"] == "unknown"
    assert read_link_states(browser)["fra – sin"] == "down"


def test_dashboard_shows_no_state_while_its_node_hangs_or_is_dead(
    start_cluster, browser, publish_stream, wait_until
):
    cluster = start_cluster("small")
    publish_stream(cluster.create_publish_url("cgk", STREAM))
    node = cluster.get_node("fra")
    browser.get(f"{node['admin_url']}/?stream={STREAM}&site=lon")
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        wait_until(lambda: "is healthy" in browser.read_texts("#summary")[0])
        wait_until(lambda: browser.read_texts("#map-hops .hop"))
        os.kill(node["pid"], signal_number)
        try:
            wait_until(lambda: "No data from node fra/0" in browser.read_texts("#summary")[0])
            assert set(read_link_states(browser).values()) == {"unknown"}
            assert set(browser.read_texts("td:nth-child(3), td:nth-child(5)")) == {"–"}
            assert len(browser.read_texts("#map-sites .unknown")) == 4
            assert browser.read_texts("#map-hops .hop, tr.in-tree") == []
            assert browser.read_texts("#tree") == ["The tree is unknown."]
        finally:
            if signal_number == signal.SIGSTOP:
                os.kill(node["pid"], signal.SIGCONT)
