"""Open bugs of the web pages, as expected failures."""

import time

from http_tools import fetch_status, read_metrics
from known_issue import check_promise, expect_known_issue
from test_browser_status import READ_STATES_SCRIPT, STREAM, publish_stream  # noqa: F401


def is_live(browser):
    return browser.execute_script(READ_STATES_SCRIPT) == ["LIVE"]


# On a slow host, the takeover can last until the edge gives up its session.
@expect_known_issue("a cut-off edge confirms media for 5 s", is_intermittent=True)
def test_superseded_publish_page_is_not_live_in_a_partition(
    start_cluster, browser, publish_stream, wait_until  # noqa: F811
):
    cluster = start_cluster("small")
    token = cluster.create_token(STREAM)
    browser.get(f"{cluster.get_node('lon')['http_url']}/live/{STREAM}/publish?token={token}")
    browser.select_element("#toggle").click()
    wait_until(lambda: is_live(browser))
    cluster.apply_fault(type="partition", sides=[["lon"], ["cgk", "sin", "fra"]])
    publish_stream(cluster.create_publish_url("sin", STREAM))
    admin_url = cluster.get_node("sin")["admin_url"]
    wait_until(lambda: read_metrics(admin_url)["session_accepted_claims_total"] > 0)
    time.sleep(1.5)
    check_promise(not is_live(browser), "the page shows LIVE 1.5 s after the takeover")


# A page that has not moved to WebTransport before its reload leaves no viewer.
@expect_known_issue("a page's worker ends before it closes its session", is_intermittent=True)
def test_reloaded_page_is_one_viewer(
    start_relay, browser, publish_stream, wait_until  # noqa: F811
):
    relay = start_relay()
    publish_stream(relay.create_publish_url(STREAM))
    browser.get(f"{relay.get_http_url()}/live/{STREAM}")
    for _ in range(3):
        wait_until(lambda: is_live(browser))
        time.sleep(1.5)
        browser.refresh()
    wait_until(lambda: is_live(browser))
    time.sleep(2)
    viewer_count = read_metrics(relay.get_http_url("admin"))["edge_viewers"]
    check_promise(viewer_count == 1, f"one page counts as {viewer_count} viewers")


@expect_known_issue("no route has a trailing slash")
def test_watch_page_accepts_a_trailing_slash(start_relay):
    url = f"{start_relay().get_http_url()}/live/{STREAM}"
    assert fetch_status(url) == 200
    check_promise(fetch_status(url + "/") == 200, "the page is not found")
