#!/usr/bin/env python3
"""Compares zephyr and SRT on the long-haul scenario's path, through the same link emulator.

SRT runs on the lossy hop only, with all the latency that the deadline leaves, and carries one
stream of 3 Mbit/s. zephyr runs the scenario itself, with one such stream or with --streams.
Every frame that is sent counts as expected, whatever the loss. Several --modes, --codes or
--srt-fec values give the curve of overhead against the decodable share.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import pathlib
import re
import subprocess
import tempfile
import time

import srt_chain
from benchmark_tools import BUILD_DIRECTORY, find_free_ports, start_process
from srt_chain import StreamResult

SCENARIO = pathlib.Path(__file__).resolve().parents[1] / "scenarios/long-haul.toml"
SRT_LATENCY_MS = 280  # With 175 ms of path delay, keyframes still arrive before the deadline.
CODE_VARIABLES = ["ZEPHYR_CODE", "ZEPHYR_CODE_RATIO", "ZEPHYR_CODE_SPAN_MS"]
BITRATE_KBPS = 3000
SECOND_LINK = """
[[links]]
sites = ["bkk", "lax"]
delay_ms = 130.0
jitter_ms = 4.7
loss_percent = 5.0
capacity_mbps = 850
"""


def format_row(result: StreamResult, overhead_ratio: float | None) -> str:
    overhead = "-" if overhead_ratio is None else f"{100 * overhead_ratio:.0f}"
    return (
        f"{100 * result.on_time_ratio:.2f} | {100 * result.decodable_ratio:.2f}"
        f" | {overhead} | {result.median_latency_ms:.0f}"
    )


def measure_zephyr(
    arguments: argparse.Namespace, loss_percent: float, stream_count: int, design: str
) -> str:
    """`design` is a value of --modes or of --codes."""
    is_code = design in arguments.codes
    environment = os.environ | (dict(zip(CODE_VARIABLES, design.split(":"))) if is_code else {})
    replacements = {
        "duration_s = 90": f"duration_s = {arguments.duration_s}\nmax_healthy_loss_percent = 99",
        "loss_percent = 5.0": f"loss_percent = {loss_percent}\n"
        f"loss_burst_ms = {arguments.burst_ms}",
        "count = 150": f"count = {stream_count}",
        "count = 600": f"count = {4 * stream_count}",
    }
    if stream_count == 1:
        replacements["[2000, 4000]"] = f"[{BITRATE_KBPS}, {BITRATE_KBPS}]"
    pattern = "|".join(map(re.escape, replacements))
    text = SCENARIO.read_text() + (SECOND_LINK if arguments.second_path else "")
    with tempfile.TemporaryDirectory() as directory:
        scenario, report_path = (pathlib.Path(directory) / name for name in ["s.toml", "r.json"])
        scenario.write_text(re.sub(pattern, lambda key: replacements[key[0]], text))
        command = [arguments.binary, "run", scenario, "--report", report_path]
        command += [f"--seed={arguments.seed}"]
        command += [] if is_code else [f"--set=link.recovery_mode={design}"]
        subprocess.run(command, capture_output=True, env=environment)
        report = json.loads(report_path.read_text())
    result = StreamResult(
        report["on_time_ratio"], report["decodable_ratio"], report["latency_ms"]["p50"]
    )
    remark = " (harness saturated)" if report["harness_saturated"] else ""
    # The report relates one link's bytes to all media, which two long hops would share.
    return format_row(result, None if arguments.second_path else report["overhead_ratio"]) + remark


def measure_srt(arguments: argparse.Namespace, loss_percent: float, matrix: str) -> str:
    """`matrix` is a value of --srt-fec."""
    column_count, _, row_count = matrix.partition("x")
    options = f"&packetfilter=fec,cols:{column_count},rows:{row_count}" if row_count else ""

    def start_emulator(target_port: int, *conditions: str) -> tuple[subprocess.Popen[str], int]:
        command = [arguments.binary, "emulate", f"--target=127.0.0.1:{target_port}", *conditions]
        emulator = start_process(stack, [*command, f"--seed={arguments.seed}"])
        assert emulator.stdout
        return emulator, int(json.loads(emulator.stdout.readline())["listen"].split(":")[1])

    def format_url(port: int, mode: str) -> str:
        return srt_chain.format_srt_url(f"127.0.0.1:{port}", mode, SRT_LATENCY_MS, options)

    with contextlib.ExitStack() as stack:
        receiver = stack.enter_context(srt_chain.bind_receiver())
        input_port, listener_port = find_free_ports(2)
        _, last_port = start_emulator(receiver.getsockname()[1], "--delay-ms=30", "--jitter-ms=1.5")
        long_hop, long_port = start_emulator(
            listener_port,
            "--delay-ms=125",
            "--jitter-ms=4.7",
            f"--loss-percent={loss_percent}",
            f"--loss-burst-ms={arguments.burst_ms}",
        )
        _, first_port = start_emulator(input_port, "--delay-ms=20", "--jitter-ms=1.2")
        for urls in [
            (format_url(listener_port, "listener"), f"udp://127.0.0.1:{last_port}"),
            (srt_chain.format_input_url(input_port), format_url(long_port, "caller")),
        ]:
            start_process(stack, srt_chain.build_transmit_command(*urls))
        time.sleep(srt_chain.CONNECT_TIME_S)
        frame_sizes = srt_chain.list_frame_sizes(BITRATE_KBPS * 1000, arguments.duration_s)
        result = srt_chain.run_stream(first_port, receiver, frame_sizes)
        long_hop.terminate()
        directions = json.loads(long_hop.communicate()[0])["directions"]
    ip_bytes = sum(direction["ip_bytes"] for direction in directions)
    return format_row(result, ip_bytes / sum(frame_sizes) - 1)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss-percent", type=float, nargs="+", default=[0.5, 2, 5, 10, 20])
    parser.add_argument("--burst-ms", type=float, default=0.0)
    parser.add_argument(
        "--second-path", action="store_true", help="give zephyr another long hop with the same loss"
    )
    parser.add_argument("--streams", type=int, nargs="+", default=[1, 150])
    parser.add_argument("--modes", nargs="*", default=["hybrid"], help="link.recovery_mode values")
    parser.add_argument(
        "--codes",
        nargs="*",
        default=[],
        metavar="NAME:RATIO:SPAN_MS",
        help="codes of a --binary that was built with experiments/fixed-rate-codes.patch",
    )
    parser.add_argument("--srt-fec", nargs="*", default=["none", "10x5"], metavar="COLUMNSxROWS")
    parser.add_argument("--jobs", type=int, default=4, help="concurrent runs")
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", default=str(BUILD_DIRECTORY / "zephyr"))
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    print("| Loss % | Transport | On time % | Decodable % | Overhead % | Latency p50, ms |")
    print("| --- " * 6 + "|")
    for loss_percent in arguments.loss_percent:
        with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as executor:
            rows = {
                f"zephyr, {design}, {count} streams": executor.submit(
                    measure_zephyr, arguments, loss_percent, count, design
                )
                for count in arguments.streams
                for design in arguments.modes + arguments.codes
            }
            for matrix in arguments.srt_fec:
                rows[f"SRT, FEC {matrix}"] = executor.submit(
                    measure_srt, arguments, loss_percent, matrix
                )
            for label, row in rows.items():
                print(f"| {loss_percent:g} | {label} | {row.result()} |", flush=True)


if __name__ == "__main__":
    main()
