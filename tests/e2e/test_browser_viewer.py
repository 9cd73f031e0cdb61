"""Checks the browser client's own guards and its failover against scripted edges."""

import struct

import pytest

# Replaces the WebSocket and the clock, feeds the messages to a viewer, and returns its events.
RUN_VIEWER_SCRIPT = """
const [messages, usesCatchUp, done] = arguments;
const events = [];
Date.now = performance.now = () => 1000;
window.WebSocket = class {
  constructor() {
    queueMicrotask(() => {
      this.onopen();
      messages.forEach((bytes) => this.onmessage?.({ data: new Uint8Array(bytes).buffer }));
      done(events);
    });
  }
  send() {}
  close() {}
};
import("/web/zephyr.js").then(({ Viewer }) => new Viewer({
  edgeUrls: [location.origin],
  stream: "show",
  usesCatchUp,
  onFrame: ({ epoch, sequence }, isDecodable) =>
    events.push(`frame ${epoch[0]}/${sequence}${isDecodable ? "" : " undecodable"}`),
  onDecodeOnlyFrame: ({ epoch, sequence }) => events.push(`decode ${epoch[0]}/${sequence}`),
  onGap: ({ epoch, first, last }) => events.push(`gap ${epoch[0]}/${first}-${last}`),
  onError: (detail) => events.push(detail.split(": ")[1]),
}));
"""
# Feeds the messages to a player, and returns the names of the metadata items that it reports.
RUN_PLAYER_SCRIPT = """
const [messages, done] = arguments;
const names = [];
Date.now = performance.now = () => 1000;
window.WebSocket = class {
  constructor() {
    queueMicrotask(() => {
      this.onopen();
      messages.forEach((bytes) => this.onmessage?.({ data: new Uint8Array(bytes).buffer }));
      setTimeout(() => done(names), 1000);
    });
  }
  send() {}
  close() {}
};
import("/web/zephyr.js").then(({ WebSocketPlayer }) => new WebSocketPlayer(
  document.createElement("canvas"),
  { edgeUrls: [location.origin], stream: "show", onMetadata: ({ name }) => names.push(name) },
));
"""
# The first edge closes the connection after `waitMs` on the replaced clock, the next
# `silentCount` edges never answer, and the last one sends the messages.
RUN_FAILOVER_SCRIPT = """
const [messages, waitMs, silentCount, done] = arguments;
const events = [];
performance.now = () => 1000 - waitMs;
Date.now = () => performance.now();
window.fetch = () => Promise.reject(new Error("no discovery"));
window.WebSocket = class {
  constructor(url) {
    queueMicrotask(() => {
      if (url.includes("first")) {
        this.onopen();
        performance.now = () => 1000;
        this.onclose();
      } else if (url.includes("last")) {
        this.onopen();
        messages.forEach((bytes) => this.onmessage({ data: new Uint8Array(bytes).buffer }));
        done(events);
      }
    });
  }
  send() {}
  close() {}
};
const silentNames = Array.from({ length: silentCount }, (_, index) => `silent${index}`);
import("/web/zephyr.js").then(({ Viewer }) => new Viewer({
  edgeUrls: ["first", ...silentNames, "last"].map((name) => `${location.origin}/${name}`),
  stream: "show",
  onFrame: ({ sequence }) => events.push(`frame ${sequence}`),
  onGap: ({ first, last }) => events.push(`gap ${first}-${last}`),
  onUnknownGap: ({ reason }) => events.push(`unknown gap ${reason}`),
  onError: () => events.push("error"),
}));
"""
# The first edge sends the messages and closes. Returns the Subscribe that the second one gets.
RUN_RESUMPTION_SCRIPT = """
const [messages, done] = arguments;
Date.now = performance.now = () => 1000;
window.fetch = () => Promise.reject(new Error("no discovery"));
window.WebSocket = class {
  constructor(url) {
    this.isFirst = url.includes("first");
    queueMicrotask(() => {
      this.onopen();
      for (const bytes of this.isFirst ? messages : messages.slice(0, 1)) {
        this.onmessage({ data: new Uint8Array(bytes).buffer });
      }
      if (this.isFirst) this.onclose();
    });
  }
  send(message) {
    const bytes = new Uint8Array(message);
    if (!this.isFirst && new TextDecoder().decode(bytes).includes("show")) done([...bytes]);
  }
  close() {}
};
import("/web/zephyr.js").then(({ Viewer }) => new Viewer({
  edgeUrls: ["first", "second"].map((name) => `${location.origin}/${name}`),
  stream: "show",
  onFrame: () => {},
}));
"""
# A WebSocket opens in 100 ms (near) or 300 ms (far), and each message gets a pong. From 1.5 s on,
# the edges in `silentNames` do neither for `outageMs`. Returns the viewer's edges with their times.
RUN_OUTAGE_SCRIPT = """
const [silentNames, outageMs, done] = arguments;
const outageTimeMs = performance.now() + 1500;
const changes = [];
window.fetch = () => Promise.reject(new Error("no discovery"));
const encodeVarint = (value) =>
  value < 128 ? [value] : [(value % 128) + 128, ...encodeVarint(Math.floor(value / 128))];
window.WebSocket = class {
  constructor(url) {
    this.isAffected = silentNames.some((name) => url.includes(name));
    this.runAfterOutage(() => setTimeout(() => this.onopen?.(), url.includes("near") ? 100 : 300));
  }
  runAfterOutage(callback) {
    const elapsedMs = performance.now() - outageTimeMs;
    setTimeout(callback, this.isAffected && elapsedMs > 0 ? outageMs - elapsedMs : 0);
  }
  send() {
    const time = encodeVarint(2 * Math.round(1000 * performance.now()));
    const pong = [8, ...time, 16, ...time];
    const message = [1, 0, 0, 0, 1, 0, 0, 0, pong.length + 2, 10, pong.length, ...pong];
    this.runAfterOutage(() => this.onmessage?.({ data: new Uint8Array(message).buffer }));
  }
  close() {}
};
import("/web/zephyr.js").then(({ Viewer }) => new Viewer({
  edgeUrls: ["near", "far"].map((name) => `${location.origin}/${name}`),
  stream: "show",
  onEdgeChange: (url) => changes.push([url.split("/").at(-1), performance.now() - outageTimeMs]),
  onError: () => changes.push(["error", performance.now() - outageTimeMs]),
}));
setTimeout(() => done(changes), 2200 + outageMs);
"""
# Each edge is [name, openMs, refusesUntilMs, isUnavailable, hangsAtMs]. It opens a WebSocket in
# `openMs`, sends its status 50 ms later, and answers each message with a pong. Returns the viewer's
# edges with their times.
RUN_STATUS_SCRIPT = """
const [edges, durationMs, done] = arguments;
const changes = [];
let startTimeMs;
const getElapsedMs = () => performance.now() - startTimeMs;
window.fetch = () => Promise.reject(new Error("no discovery"));
const encodeVarint = (value) =>
  value < 128 ? [value] : [(value % 128) + 128, ...encodeVarint(Math.floor(value / 128))];
window.WebSocket = class {
  constructor(url) {
    const [, openMs, refusesUntilMs, isUnavailable, hangsAtMs] =
      edges.find(([name]) => url.includes(name));
    this.isHung = () => hangsAtMs !== null && getElapsedMs() >= hangsAtMs;
    setTimeout(() => {
      if (getElapsedMs() < refusesUntilMs) {
        this.onclose?.();
      } else if (!this.isHung()) {
        this.onopen?.();
        setTimeout(() => this.deliverField(2, [8, Number(isUnavailable)]), 50);
      }
    }, openMs);
  }
  deliverField(number, body) {
    const message = [1, 0, 0, 0, 1, 0, 0, 0, body.length + 2, 8 * number + 2, body.length, ...body];
    if (!this.isHung()) this.onmessage?.({ data: new Uint8Array(message).buffer });
  }
  send() {
    const time = encodeVarint(2 * Math.round(1000 * performance.now()));
    setTimeout(() => this.deliverField(1, [8, ...time, 16, ...time]));
  }
  close() {}
};
import("/web/zephyr.js").then(({ Viewer }) => {
  startTimeMs = performance.now();
  new Viewer({
    edgeUrls: edges.map(([name]) => `${location.origin}/${name}`),
    stream: "show",
    onEdgeChange: (url) => changes.push([url.split("/").at(-1), getElapsedMs()]),
  });
  setTimeout(() => done(changes), durationMs);
});
"""
CLIENT_TIME_MS = 1000
EDGE_TIME_MS = 5000
FRAME_MESSAGE = 2
DECODE_ONLY_FRAME_MESSAGE = 4
CATCH_UP_FRAME_MESSAGE = 6


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_time(time_ms):
    return encode_varint(2 * 1000 * time_ms)


def encode_message(message_type, body):
    return list(struct.pack(">BII", message_type, 1, len(body)) + body)


def encode_pong():
    pong = b"\x08" + encode_time(CLIENT_TIME_MS) + b"\x10" + encode_time(EDGE_TIME_MS)
    return encode_message(1, bytes([0x0A, len(pong)]) + pong)


def encode_frame(
    generation, sequence, age_ms=100, is_keyframe=False, message_type=FRAME_MESSAGE, flags=0
):
    epoch = encode_varint(generation) + bytes(17)
    header = bytes([2 * is_keyframe | flags, 0, 0])
    position = epoch + encode_varint(sequence)
    body = position + encode_time(EDGE_TIME_MS - age_ms) + header + b"payload"
    return encode_message(message_type, body)


def encode_decode_only_frame(generation, sequence):
    return encode_frame(generation, sequence, 900, sequence == 0, DECODE_ONLY_FRAME_MESSAGE)


def encode_catch_up_frame(generation, sequence):
    return encode_frame(generation, sequence, 900, sequence == 0, CATCH_UP_FRAME_MESSAGE)


def encode_metadata_frame(sequence, age_ms, message_type):
    """Return an H.264 frame with the item `itemSEQUENCE`; frame 0 is a keyframe."""
    line = f"zephyr.metadata17 {sequence + 1} 0 item{sequence} ".encode()
    unit = bytes([6, 5, len(line)]) + line + b"\x80"
    # The flags, the times and, in a keyframe, the codec and the empty record of each track.
    header = bytes([6, 0, 0, 2, 0, 0, 0] if sequence == 0 else [0, 0, 0])
    position = encode_varint(1) + bytes(17) + encode_varint(sequence)
    body = position + encode_time(EDGE_TIME_MS - age_ms) + header
    return encode_message(message_type, body + struct.pack(">I", len(unit)) + unit)


def assert_viewer_events(browser, steps, uses_catch_up=False):
    """Each of `steps` is a message and the events that it must cause."""
    messages = [message for message, _ in steps]
    events = browser.execute_async_script(RUN_VIEWER_SCRIPT, messages, uses_catch_up)
    assert events == [event for _, expected_events in steps for event in expected_events]


def test_viewer_enforces_order_and_deadline(start_relay, browser):
    browser.get(start_relay().get_http_url())
    steps = [
        (encode_pong(), []),
        (encode_frame(1, 7, is_keyframe=True), ["frame 1/7"]),
        (encode_frame(1, 7), []),
        (encode_frame(1, 8, age_ms=495), ["frame 1/8"]),
        (encode_frame(1, 9, age_ms=505), ["gap 1/9-9"]),
        (encode_frame(1, 12), ["gap 1/10-11", "frame 1/12 undecodable"]),
        (encode_frame(1, 11), []),
        (encode_frame(2, 0, is_keyframe=True), ["frame 2/0"]),
        (encode_frame(1, 13), []),
        (encode_message(9, b"a later version's message"), []),
        (encode_frame(2, 1)[:20], ["malformed message"]),
        (encode_frame(2, 2), []),
    ]
    assert_viewer_events(browser, steps)


def test_decode_only_frames_replace_lost_first_keyframe(start_relay, browser):
    browser.get(start_relay().get_http_url())
    steps = [
        (encode_pong(), []),
        (encode_frame(1, 0, is_keyframe=True), ["frame 1/0"]),
        (encode_frame(2, 2, age_ms=505), ["gap 2/0-1", "gap 2/2-2"]),
        (encode_decode_only_frame(1, 0), []),
        (encode_decode_only_frame(2, 0), ["decode 2/0"]),
        (encode_decode_only_frame(2, 2), ["decode 2/2"]),
        (encode_frame(2, 3), ["frame 2/3"]),
        (encode_decode_only_frame(2, 0), []),
        (encode_frame(3, 0, age_ms=505), ["gap 3/0-0"]),
        (encode_decode_only_frame(3, 0), ["decode 3/0"]),
        (encode_frame(3, 2), ["gap 3/1-1", "frame 3/2 undecodable"]),
    ]
    assert_viewer_events(browser, steps)


def test_catch_up_restores_the_picture_only_after_every_missing_frame(start_relay, browser):
    browser.get(start_relay().get_http_url())
    steps = [
        (encode_pong(), []),
        (encode_frame(1, 0, is_keyframe=True), ["frame 1/0"]),
        (encode_frame(1, 1, age_ms=505), ["gap 1/1-1", "decode 1/1"]),
        (encode_frame(1, 2), ["frame 1/2"]),
        (encode_frame(1, 5), ["gap 1/3-4", "frame 1/5 undecodable"]),
        (encode_catch_up_frame(1, 0), []),
        (encode_catch_up_frame(1, 4), []),
        (encode_catch_up_frame(1, 3), ["decode 1/3"]),
        (encode_frame(1, 6), ["frame 1/6 undecodable"]),
        *[(encode_catch_up_frame(1, index), [f"decode 1/{index}"]) for index in (4, 5, 6)],
        (encode_frame(1, 7), ["frame 1/7"]),
        (encode_catch_up_frame(2, 0), ["gap 2/0-0", "decode 2/0"]),
        (encode_catch_up_frame(1, 8), []),
        (encode_frame(2, 1), ["frame 2/1"]),
    ]
    assert_viewer_events(browser, steps, uses_catch_up=True)


def test_player_reports_the_metadata_in_the_frames_of_a_catch_up(start_relay, browser):
    browser.get(start_relay().get_http_url())
    messages = [
        encode_pong(),
        encode_metadata_frame(0, 100, FRAME_MESSAGE),
        encode_metadata_frame(1, 505, FRAME_MESSAGE),
        encode_metadata_frame(3, 100, FRAME_MESSAGE),
        encode_metadata_frame(2, 900, CATCH_UP_FRAME_MESSAGE),
        encode_metadata_frame(3, 900, CATCH_UP_FRAME_MESSAGE),
        encode_metadata_frame(4, 100, FRAME_MESSAGE),
    ]
    names = browser.execute_async_script(RUN_PLAYER_SCRIPT, messages)
    assert names == [f"item{sequence}" for sequence in range(5)]


def run_failover(browser, wait_ms, silent_count):
    messages = [encode_pong(), encode_frame(1, 5000, is_keyframe=True)]
    return browser.execute_async_script(RUN_FAILOVER_SCRIPT, messages, wait_ms, silent_count)


def test_viewer_reports_frames_missed_before_its_first_edge_failed(start_relay, browser):
    browser.get(start_relay().get_http_url())
    events = run_failover(browser, wait_ms=2100, silent_count=0)
    assert events == ["error", "unknown gap failover", "frame 5000"]


def test_viewer_reports_one_unknown_gap_for_each_session(start_relay, browser):
    def encode_unknown_gap(generation):
        return encode_message(1, bytes([0x5A, 4, 0x0A, 2, 0x08, generation]))

    browser.get(start_relay().get_http_url())
    messages = [encode_pong(), encode_frame(1, 0, is_keyframe=True)]
    messages += [encode_unknown_gap(generation) for generation in (1, 1, 3, 3)]
    events = browser.execute_async_script(RUN_FAILOVER_SCRIPT, messages, 0, 0)
    assert events == ["error", "frame 0", "unknown gap expired", "unknown gap expired"]


def test_viewer_passes_silent_edges_without_waiting_for_their_timeouts(start_relay, browser):
    browser.get(start_relay().get_http_url())
    assert run_failover(browser, wait_ms=300, silent_count=5) == ["error", "frame 5000"]


def test_viewer_starts_at_the_next_edge_while_its_first_one_hangs(start_relay, browser):
    browser.get(start_relay().get_http_url())
    script = RUN_FAILOVER_SCRIPT.replace('["first", ...silentNames', "[...silentNames")
    messages = [encode_pong(), encode_frame(1, 5000, is_keyframe=True)]
    assert browser.execute_async_script(script, messages, 0, 1) == ["frame 5000"]


def test_viewer_connects_to_next_edge_before_it_leaves_a_silent_one(
    dedicated_cores, start_relay, browser
):
    browser.get(start_relay().get_http_url())
    names, times_ms = zip(*browser.execute_async_script(RUN_OUTAGE_SCRIPT, ["near"], 2000))
    assert names == ("near", "error", "far")
    assert times_ms[2] - times_ms[1] < 150


@pytest.mark.parametrize("outage_ms", [800, 4000])
def test_viewer_keeps_its_edge_after_an_outage_of_its_own_network(start_relay, browser, outage_ms):
    browser.get(start_relay().get_http_url())
    changes = browser.execute_async_script(RUN_OUTAGE_SCRIPT, ["near", "far"], outage_ms)
    assert changes[-1][0] == "near"


def list_chosen_edges(browser, edges, duration_ms):
    changes = browser.execute_async_script(RUN_STATUS_SCRIPT, edges, duration_ms)
    return [name for name, _ in changes]


def test_viewer_leaves_an_isolated_edge_once_another_has_returned(start_relay, browser):
    browser.get(start_relay().get_http_url())
    edges = [["isolated", 10, 0, True, None], ["healthy", 400, 1000, False, None]]
    assert list_chosen_edges(browser, edges, 4500)[-1] == "healthy"


def test_viewer_stays_at_one_of_two_isolated_edges(start_relay, browser):
    browser.get(start_relay().get_http_url())
    edges = [["first", 10, 0, True, None], ["second", 10, 0, True, None]]
    assert list_chosen_edges(browser, edges, 3500) == ["first", "second"]


def test_viewer_passes_a_draining_edge_that_opens_first_after_a_hang(start_relay, browser):
    browser.get(start_relay().get_http_url())
    edges = [
        ["hung", 10, 0, False, 1000],
        ["draining", 100, 0, True, None],
        ["healthy", 40, 0, False, None],
    ]
    # The connection timeout would end the stall after 3 s.
    assert list_chosen_edges(browser, edges, 3500)[-1] == "healthy"


def test_viewer_resumes_in_its_rendition(start_relay, browser):
    second_rendition_flags, resume_rendition_field = 3 << 5, 21
    browser.get(start_relay().get_http_url())
    messages = [encode_pong(), encode_frame(1, 7, is_keyframe=True, flags=second_rendition_flags)]
    subscribe = bytes(browser.execute_async_script(RUN_RESUMPTION_SCRIPT, messages))
    assert encode_varint(resume_rendition_field << 3) + encode_varint(1) in subscribe
