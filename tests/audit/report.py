"""Checks the records in a directory and summarizes them."""

import collections
import concurrent.futures
import dataclasses
import functools
import gc
import itertools
import json
import math
import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .ban_client import BANS_FILE
from .check_bans import check_bans
from .check_broadcast_ends import check_broadcast_ends
from .check_decode_only import check_decode_only_frames
from .check_decoder_input import check_decoder_inputs
from .check_deletions import check_deletions
from .check_durability import check_durability, check_final_replay
from .check_edge_lists import check_edge_lists
from .check_events import check_events
from .check_exclusivity import check_exclusivity
from .check_moderation import check_moderation
from .check_order import check_order
from .check_playlists import check_final_playlist, check_playlists
from .check_targets import check_targets
from .check_timing import DEADLINE_S, MAX_STALL_S, Measurements, TimingChecker
from .check_topology import check_topology
from .evidence import EVIDENCE_DIRECTORY, write_evidence
from .history import NAME_MOVE, History, Violation
from .injector import HOST_SUFFIX
from .last_mile_probe import describe_delays, load_probe_events, load_unscheduled_outages
from .media import FrameType
from .record import Event, read_events
from .schedule import Fault, load_faults
from .topology_operator import CHANGES_FILE
from .workload import FINAL_REPLAY_SUFFIX, RECORD_SUFFIX

MAX_CHECK_PROCESS_COUNT = 8


@dataclass
class Report:
    measurements: Measurements = field(default_factory=Measurements)
    # The descriptions of the violations, by promise and rule.
    violations: dict[str, list[str]] = field(default_factory=dict)

    def add_violations(self, violations: Iterable[Violation]) -> None:
        for violation in violations:
            rule = f"{violation.promise}/{violation.rule}"
            self.violations.setdefault(rule, []).append(violation.detail)

    def add_report(self, other: "Report") -> None:
        self.measurements.counts.update(other.measurements.counts)
        for name, value in other.measurements.maxima.items():
            self.measurements.update_maximum(name, value)
        for rule, descriptions in other.violations.items():
            self.violations.setdefault(rule, []).extend(descriptions)


def check_history(
    history: History, measurements: Measurements, checks_timing: bool, is_complete: bool
) -> Iterator[Violation]:
    yield from check_order(history)
    yield from check_decode_only_frames(history)
    yield from check_decoder_inputs(history)
    yield from check_exclusivity(history)
    yield from check_durability(history)
    yield from check_events(history)
    yield from check_deletions(history)
    yield from check_playlists(history)
    if is_complete:
        yield from check_final_replay(history)
        yield from check_final_playlist(history)
    timing_checker = TimingChecker(history, measurements)
    yield from timing_checker.check_deadlines()
    yield from check_broadcast_ends(history)
    if history.moderations:
        # The other time bounds assume a stream that may always be published and watched.
        yield from check_moderation(history)
    elif checks_timing:
        yield from timing_checker.check_time_bounds()
        yield from check_edge_lists(history)
        yield from check_targets(history)


def count_events(history: History) -> collections.Counter[str]:
    counts = collections.Counter(edge_lists=len(history.edge_lists))
    for session in history.accepted_sessions:
        counts.update([f"accepted/{session.protocol}", f"accepted_over/{session.carrier}"])
    counts.update(f"sessions/{session.cause}" for session in history.sessions.values())
    for session in history.sessions.values():
        counts[f"sent_frames/{session.protocol}"] += len(session.send_times)
        counts["library_publisher_failovers"] += len(session.acceptances[1:])
        counts["acknowledged_broadcasts"] += session.complete_acknowledgement_time < math.inf
        counts["ended_broadcasts"] += session.end_reason == "ended"
        superseded = (time > session.supersession_time for time in session.send_times)
        counts["frames_sent_after_takeover"] += sum(superseded)
    for viewer in history.viewers.values():
        counts.update(f"{event['kind']}s/{viewer.protocol}" for event in viewer.events)
        counts["decode_only_chains"] += len(viewer.decode_only_frames)
        for event, next_event in itertools.pairwise(viewer.events):
            if event["kind"] == "viewer_connect" != next_event["kind"]:
                counts[f"served/{viewer.protocol}/{event['carrier']}"] += 1
        counts["reference_frames"] += sum(f["kind"] != "frame" for f in viewer.decoder_inputs)
        moves = (event for event in viewer.connections if event["kind"] == "viewer_move")
        counts.update(f"browser_subscriptions/{event['carrier']}" for event in moves)
        counts["received_audio_frames"] += sum(
            history.sessions[frame["session"]].frame_types[frame["index"]] == FrameType.AUDIO
            for frame in history.list_valid_frames(viewer)
        )
    counts["acknowledged_segments"] = len(history.acknowledgement_times)
    counts["confirmed_segments"] = len(history.confirmation_times)
    counts.update(f"confirmed/{request['action']}" for request in history.moderations)
    for deletion in history.deletions:
        counts["deletions/erased" if deletion["is_erased"] else "deletions/pending"] += 1
    counts["generations_on_disks"] = sum(len(c["generations"]) for c in history.disk_contents)
    counts.update(f"token_probes/{probe['status']}" for probe in history.token_probes)
    counts["stop_notices"] = sum(len(viewer.stop_notices) for viewer in history.viewers.values())
    for page in history.event_pages:
        counts.update(f"events/{page['reader']}/{event['type']}" for event in page["events"])
    counts["listings"] = len(history.listings)
    counts["playlists"] = sum(not playlist["error"] for playlist in history.playlists)
    counts["hls_frames"] = sum(len(fetch["frames"]) for fetch in history.hls_fetches)
    for fetch in history.fetches:
        outcome = "fetched" if fetch["digest"] else "unavailable"
        counts[f"{outcome}_segments/{'final' if fetch['is_final'] else 'sampled'}"] += 1
    return counts


def read_changes(directory: Path, kind_prefix: str = "") -> list[Event]:
    return [e for path in directory.glob(CHANGES_FILE) for e in read_events(path, kind_prefix)]


def list_name_moves(stream: str, changes: list[Event]) -> list[Fault]:
    return [
        Fault(NAME_MOVE, change["time"], 0, [], []) for change in changes
        if change.get("differences") and stream.partition(".")[0] in change["added_regions"]
    ]


def check_changes(directory: Path) -> Report:
    report, events = Report(), read_changes(directory)
    for event in (event for event in events if event["kind"] == "topology_change"):
        outcome = "failed" if event["error"] else "committed"
        report.measurements.counts[f"{outcome}_changes/{event['action']}"] += 1
    report.add_violations(check_topology(events))
    return report


def check_ban_record(path: Path) -> Report:
    report, events = Report(), list(read_events(path))
    report.measurements.counts.update(f"{e['kind']}s" for e in events if e["kind"] != "end")
    report.add_violations(check_bans(events))
    return report


def check_stream(path: Path, faults: list[Fault], checks_timing: bool, is_complete: bool) -> Report:
    paths = [path, path.with_suffix(FINAL_REPLAY_SUFFIX)] if is_complete else [path]
    records = [list(read_events(path)) for path in paths]
    events = list(itertools.chain(*records))
    changes = read_changes(path.parent, "topology_change")
    history = History(events + changes, faults + list_name_moves(path.stem, changes))
    report = Report(Measurements(count_events(history)))
    violations = list(check_history(history, report.measurements, checks_timing, is_complete))
    violations += [
        Violation("audit", "incomplete_record", history.end_time, f"{path.name} has no end mark")
        for path, record in zip(paths, records)
        if is_complete and not (record and record[-1]["kind"] == "end")
    ]
    if violations:
        write_evidence(path, events, violations)
    probe_events = load_probe_events(path.parent)
    for violation in violations:
        labels = [
            f"{fault.kind}{fault.nodes}{violation.time - fault.start_time:+.2f}s"
            for fault in history.list_faults(violation.time, violation.time)
        ]
        interval = violation.time - DEADLINE_S, violation.time + MAX_STALL_S
        labels += describe_delays(probe_events, *interval)
        description = f"{path.stem} at {violation.time:.3f} {labels}: {violation.detail}"
        rule = f"{violation.promise}/{violation.rule}"
        report.violations.setdefault(rule, []).append(description)
    return report


def check_host(path: Path) -> Report:
    report = Report()
    for event in read_events(path):
        if event["kind"] == "crash":
            report.violations.setdefault("relay/crash", []).append(str(event))
        elif event["kind"] == "fault":
            report.measurements.counts[f"faults/{event['fault']}"] += 1
        else:
            for name in ("resident_mib", "descriptor_count"):
                report.measurements.update_maximum(name, event[name])
    return report


def check_directory(directory: Path, checks_timing: bool, is_complete: bool) -> Report:
    """`is_complete` means that the final replay has run.

    Write the report, the faults and an extract of each record with a violation to
    EVIDENCE_DIRECTORY, which is small enough to copy from a temporary machine.
    """
    (directory / EVIDENCE_DIRECTORY).mkdir(exist_ok=True)
    faults = load_faults(*directory.glob("*.faults"))
    outages = load_unscheduled_outages(directory, faults)
    report = Report()
    for outage in outages:
        report.measurements.counts["unscheduled_outages"] += 1
        report.measurements.update_maximum("unscheduled_outage_s", outage.duration_s)
    check = functools.partial(
        check_stream, faults=faults + outages, checks_timing=checks_timing, is_complete=is_complete
    )
    process_count = min(MAX_CHECK_PROCESS_COUNT, len(os.sched_getaffinity(0)))
    # A history has no reference cycles, and scanning its events is a large part of the work.
    with concurrent.futures.ProcessPoolExecutor(process_count, initializer=gc.disable) as pool:
        for stream_report in pool.map(check, sorted(directory.glob("*" + RECORD_SUFFIX))):
            report.add_report(stream_report)
    for path in directory.glob("*" + HOST_SUFFIX):
        report.add_report(check_host(path))
    for path in directory.glob(BANS_FILE):
        report.add_report(check_ban_record(path))
    report.add_report(check_changes(directory))
    summary = vars(report.measurements) | {
        "violations": report.violations, "faults": list(map(dataclasses.asdict, faults + outages)),
    }
    (directory / EVIDENCE_DIRECTORY / "report.json").write_text(json.dumps(summary))
    return report
