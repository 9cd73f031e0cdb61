#!/usr/bin/python3
"""A late segment must change no entry of a reloaded playlist at another or a restarted edge.

A player opens the playlist at site b. Segment 6 is stored after segments 7 to 10 have been listed.
The player then reloads the same URL at site c, or with --restart at the restarted site b.
--control stores the segments in order.
"""

import signal

from storage_harness import (
    Cluster,
    encode_media,
    encode_segment,
    get_http,
    get_playlist,
    record_long_broadcast,
    run_reproduction,
    wait_until,
)

STREAM = "show"


def run_test(directory, arguments):
    cluster = Cluster(directory, settings=["record.replacement_delay_s=5"])
    cluster.start_relays()
    connection, session = record_long_broadcast(cluster, "a", STREAM, 5, ends_broadcast=False)

    def upload_segments(*indexes):
        for index in indexes:
            start_us = index * 2_000_000
            frames = [encode_media(start_us, b"k", True),
                      encode_media(start_us, b"a", is_audio=True),
                      encode_media(start_us + 1_000_000, b"d"),
                      encode_media(start_us + 1_600_000, b"a", is_audio=True)]
            connection.upload_segment(index, encode_segment(STREAM, (*session, index), frames,
                                                            2_000_000))
            wait_until(lambda: (*session, index) in connection.acknowledged_keys, 20,
                       f"segment {index} is acknowledged")

    location = get_playlist(cluster, "b", STREAM)[2]
    assert "format_pin=" in location

    def list_entries(site):
        status, body, _ = get_http(cluster[site].http_port, f"/replay/{STREAM}/{location}")
        assert status == 200 and b"MEDIA-SEQUENCE:0\n" in body, (status, body)
        return [line for line in body.decode().splitlines() if ".m4s" in line]

    # This frame does not state the awaited uploads, so no edge knows that segment 6 will follow.
    connection.send_first_frame(12, encode_media(24_000_000, b"k", True))
    upload_segments(5, *([6] if arguments.control else []), 7, 8, 9, 10)
    # The playlist waits for segment 6 until record.replacement_delay_s has passed.
    wait_until(lambda: "-9.m4s" in list_entries("b")[-1], 30, "segment 9 is listed")
    first_entries = list_entries("b")
    upload_segments(6, 11)
    if arguments.restart:
        cluster["b"].stop_relay(signal.SIGTERM)
        cluster["b"].start_relay()
        wait_until(cluster["b"].is_healthy, 30, "site b is healthy")
    second_entries = list_entries("b" if arguments.restart else "c")
    assert "-10.m4s" in second_entries[-1], second_entries
    return (second_entries[:len(first_entries)] != first_entries,
            f"one URL: {' '.join(first_entries)}, then {' '.join(second_entries)}")


def add_arguments(parser):
    parser.add_argument("--restart", action="store_true")


run_reproduction(run_test, add_arguments)
