"""The deadline, the on-time ratio, the stall bound and the reconnect bound.

A stream's clients read one monotonic clock, so a duration has no clock error. The two
longest lags of their own process are subtracted from a duration that exceeds its bound; from a
frame's age, only lags at its send or its arrival.
"""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from .check_targets import TARGET
from .history import (
    ENCODER_PROTOCOLS, HARMLESS_FAULTS, NAME_MOVE, History, Viewer, Violation, has_edge_failed,
    is_single_failure,
)
from .media import FrameType
from .record import Event
from .schedule import Fault

DEADLINE_S = 0.5
# The clients write a frame, and read the backlog of a lag, within this time.
MAX_LAG_DISTANCE_S = 0.1
MIN_ON_TIME_RATIO = 0.99
MAX_STALL_S = 1.0
MAX_OTHER_NODE_STALL_S = 0.4
MAX_RECONNECT_S = 2.0
# A joining viewer may wait for a keyframe of a publisher that takes no requests.
KEYFRAME_INTERVAL_S = 2.0
PROTOCOLS_WITHOUT_FAILOVER = ("flv", "rtmp", "whep")
# These viewers get no video between a gap and the next keyframe.
DECODABLE_ONLY_PROTOCOLS = ("library", "whep")
KEYFRAME_REQUEST_PROTOCOLS = ("native", "whip")
# The known issue of a lost keyframe. A wait beyond that issue's extent has another rule.
KNOWN_ISSUE_RULES = ("stall/missed_keyframe", "single_publisher/missed_keyframe")
# A lack of processor time can break these rules, and no other.
TIME_BOUND_RULES = (
    *KNOWN_ISSUE_RULES, "deadline/on_time_ratio", "edge_selection/failed_edge_offered",
    "stall/stall", "stall/join", "stall/keyframe_wait", "single_publisher/switch_stall",
    "single_publisher/join", "single_publisher/keyframe_wait", "single_publisher/reconnect",
)


@dataclass
class Measurements:
    counts: collections.Counter[str] = field(default_factory=collections.Counter)
    maxima: dict[str, float] = field(default_factory=dict)

    def update_maximum(self, name: str, value: float) -> None:
        self.maxima[name] = max(self.maxima.get(name, 0), round(value, 3))


def is_flv_edge_failed(viewer: Viewer, faults: list[Fault]) -> bool:
    has_failover = viewer.protocol not in PROTOCOLS_WITHOUT_FAILOVER
    # An earlier connection has only redirected the viewer.
    edges = [connection["edge"] for connection in viewer.connections[-1:]]
    return not has_failover and any(has_edge_failed(faults, edge) for edge in edges)


def is_other_node_failed(faults: list[Fault], edges: list[str]) -> bool:
    """Return whether one node of a larger site has failed, and is none of `edges`."""
    return any(
        fault.is_part_of_site and fault.kind not in HARMLESS_FAULTS and fault.nodes[0] not in edges
        for fault in faults
    )


class TimingChecker:
    def __init__(self, history: History, measurements: Measurements) -> None:
        self.history = history
        self.measurements = measurements
        self.sessions = [s for s in history.sessions.values() if s.cause != "obsolete"]
        self.lagged_durations: list[Violation] = []

    def check_deadlines(self) -> Iterator[Violation]:
        for viewer in self.history.viewers.values():
            yield from self.check_deadline(viewer, self.history.list_presented_frames(viewer))

    def check_time_bounds(self) -> Iterator[Violation]:
        for viewer in self.history.viewers.values():
            frames = self.history.list_presented_frames(viewer)
            yield from self.check_stalls(viewer, frames)
            yield from self.check_reconnects(viewer, frames)
            self.count_on_time_frames(viewer, frames)
        yield from self.lagged_durations
        # The timing rules are weak on a machine where this is a large part of the run.
        lag_s = sum(lag["time"] - lag["start_time"] for lag in self.history.lags)
        self.measurements.update_maximum("client_lag_s", lag_s)
        counts = self.measurements.counts
        if counts["on_time_frames"] < MIN_ON_TIME_RATIO * counts["expected_frames"]:
            detail = f"{counts['on_time_frames']} of {counts['expected_frames']} frames"
            yield Violation("deadline", "on_time_ratio", self.history.end_time, detail)

    def measure_duration(
        self, start_time: float, end_time: float, bound_s: float, max_distance_s: float = math.inf
    ) -> float:
        duration_s = end_time - start_time
        if duration_s > bound_s:
            duration_s -= self.history.measure_lag(start_time, end_time, max_distance_s)
            if duration_s <= bound_s:
                detail = f"{end_time - start_time:.3f} s exceeds {bound_s:.2f} s only with the lag"
                self.lagged_durations.append(Violation(TARGET, "client_lag", start_time, detail))
        return duration_s

    def check_deadline(self, viewer: Viewer, frames: list[Event]) -> Iterator[Violation]:
        """Measure from the publisher's send, which precedes ingest. Applies under every fault."""
        max_age_s = 0.0
        for frame in frames:
            session = self.history.sessions[frame["session"]]
            send_time = session.send_times[frame["index"]]
            age_s = self.measure_duration(send_time, frame["time"], DEADLINE_S, MAX_LAG_DISTANCE_S)
            if age_s > DEADLINE_S:
                # RTMP and FLV carry no time, so no relay can see a delay in the last mile.
                faults = self.history.list_faults(send_time, frame["time"])
                outages = [fault for fault in faults if fault.kind.endswith("_outage")]
                if is_flv_edge_failed(viewer, outages) or (
                    session.protocol == "rtmp" and has_edge_failed(outages, session.edge)
                ):
                    self.measurements.counts["frames_delayed_in_last_mile"] += 1
                    self.measurements.update_maximum("frame_age_s/last_mile_outage", age_s)
                    detail = f"{age_s:.3f} s for {viewer.protocol} viewer {viewer.id}"
                    yield Violation("deadline", "late_frame_after_outage", frame["time"], detail)
                    continue
                detail = f"{age_s:.3f} s, {session.protocol} at {session.edge} to {frame}"
                yield Violation("deadline", "late_frame", frame["time"], detail)
            max_age_s = max(max_age_s, age_s)
        self.measurements.update_maximum("frame_age_s", max_age_s)

    def list_playback_times(self, frames: list[Event]) -> Iterator[float]:
        """Count only decodable video, unless the publisher cannot be asked for a keyframe."""
        decodable_position = None
        for frame in frames:
            session, index = self.history.sessions[frame["session"]], frame["index"]
            if session.frame_types[index] == FrameType.AUDIO:
                continue
            is_keyframe = session.frame_types[index] == FrameType.KEYFRAME
            reference_position = session.id, session.get_previous_video_index(index)
            is_restored = frame.get("is_decodable")  # check_decoder_input verifies this mark.
            if is_keyframe or decodable_position == reference_position or is_restored:
                decodable_position = session.id, index
                yield frame["time"]
            elif session.protocol not in KEYFRAME_REQUEST_PROTOCOLS:
                yield frame["time"]

    def check_stalls(self, viewer: Viewer, frames: list[Event]) -> Iterator[Violation]:
        times = [viewer.start_time, *self.list_playback_times(frames), viewer.end_time]
        # The fault and the session of each wait that the known issue explains.
        missed_keyframes: set[tuple[float, int]] = set()
        for start_time, end_time in itertools.pairwise(times):
            if end_time - start_time < MAX_STALL_S / 5:
                continue
            faults = self.history.list_faults(start_time, end_time)
            sessions = self.history.list_sessions(start_time, end_time)
            # A session's last frame can arrive after its end, and after the next acceptance.
            ingest_time = start_time - DEADLINE_S
            sending_sessions = self.history.list_sessions(ingest_time, end_time)
            if is_flv_edge_failed(viewer, faults) or any(
                s.protocol in ENCODER_PROTOCOLS and has_edge_failed(faults, s.edge)
                for s in sending_sessions
            ):
                continue  # These clients have no failover; check_reconnects covers the publishers.
            promise, rule, bound_s = "stall", "stall", MAX_STALL_S
            is_name_move = [fault.kind for fault in faults] == [NAME_MOVE]
            if is_name_move or any(
                s.cause != "failure" and s.accept_time > ingest_time for s in sessions
            ):
                promise, rule, bound_s = "single_publisher", "switch_stall", MAX_RECONNECT_S
            if start_time == viewer.start_time:
                rule, bound_s = "join", bound_s + KEYFRAME_INTERVAL_S
            # These viewers output no video until a keyframe, which a fault can make them miss.
            needs_keyframe = rule == "join" or viewer.protocol in DECODABLE_ONLY_PROTOCOLS
            session_ids = [s.id for s in sessions if s.protocol not in KEYFRAME_REQUEST_PROTOCOLS]
            if needs_keyframe and faults and session_ids:
                rule, bound_s = "keyframe_wait", bound_s + KEYFRAME_INTERVAL_S
            idle_s = self.history.measure_idle_time(start_time, end_time)
            stall_s = self.measure_duration(start_time, end_time, bound_s + idle_s) - idle_s
            if not (is_single_failure(faults) or is_name_move):
                self.measurements.update_maximum("stall_s/multiple_failures", stall_s)
                continue
            self.measurements.update_maximum(f"{rule}_s", stall_s)
            detail = f"{stall_s:.3f} s for {viewer.protocol} viewer {viewer.id}"
            if rule == "stall":
                kind = faults[0].kind if faults else "no_fault"
                self.measurements.update_maximum(f"stall_s/{kind}", stall_s)
                edges = [session.get_edge(ingest_time) for session in sending_sessions]
                edges.append(viewer.get_edge(start_time))
                if viewer.protocol != "library" and is_other_node_failed(faults, edges):
                    self.measurements.update_maximum("stall_s/other_node_of_a_site", stall_s)
                    if stall_s > MAX_OTHER_NODE_STALL_S:
                        yield Violation(TARGET, "other_node_stall", start_time, f"{detail} {edges}")
            if stall_s > bound_s:
                yield Violation(promise, rule, start_time, detail)
            elif rule == "keyframe_wait" and stall_s > bound_s - KEYFRAME_INTERVAL_S:
                key = faults[0].start_time, session_ids[-1]
                rule = rule if key in missed_keyframes else "missed_keyframe"
                missed_keyframes.add(key)
                yield Violation(promise, rule, start_time, detail)

    def check_reconnects(self, viewer: Viewer, frames: list[Event]) -> Iterator[Violation]:
        """From a publisher's connection to the first frame of its session or of a later one."""
        times = [frame["time"] for frame in frames]
        for session in self.sessions:
            start_time = session.start_time
            limit_time = start_time + MAX_RECONNECT_S
            if not times or not times[0] < start_time < viewer.end_time - MAX_RECONNECT_S:
                continue
            faults = self.history.list_faults(start_time, limit_time)
            if (
                not is_single_failure(faults) or has_edge_failed(faults, session.edge)
                or is_flv_edge_failed(viewer, faults)
            ):
                continue
            later_frames = itertools.islice(frames, bisect.bisect(times, start_time), None)
            follow_times = (f["time"] for f in later_frames if f["session"] >= session.id)
            follow_time = next(follow_times, viewer.end_time)
            delay_s = self.measure_duration(start_time, follow_time, MAX_RECONNECT_S)
            self.measurements.counts["followed_reconnects"] += 1
            self.measurements.update_maximum("reconnect_s", delay_s)
            if delay_s > MAX_RECONNECT_S:
                detail = f"{delay_s:.3f} s for {viewer.protocol} viewer {viewer.id}"
                detail += f" to follow {session.protocol} session {session.id}"
                yield Violation("single_publisher", "reconnect", start_time, detail)

    def count_on_time_frames(self, viewer: Viewer, frames: list[Event]) -> None:
        """Expect the frames that the highest session sent while a healthy path existed."""
        if not frames:
            return
        presented = {(frame["session"], frame["index"]) for frame in frames}
        start_time, end_time = frames[0]["time"], viewer.end_time - DEADLINE_S
        viewer_faults = self.history.list_faults(start_time, end_time)
        counts = self.measurements.counts
        # Their missing frames need not be late, so they are counted apart from the promise.
        suffix = f"/{viewer.protocol}" * (viewer.protocol in DECODABLE_ONLY_PROTOCOLS)
        for session in self.history.list_sessions(start_time, end_time):
            # A session is revoked before its successor is accepted.
            successors = (s.start_time for s in self.sessions if s.id > session.id)
            session_end_time = min(end_time, next(successors, end_time))
            for index, time in enumerate(session.send_times):
                if not max(start_time, session.accept_time) <= time < session_end_time:
                    continue
                if viewer.protocol == "whep" and session.frame_types[index] == FrameType.AUDIO:
                    continue
                is_on_time = (session.id, index) in presented
                counts["all_expected_frames" + suffix] += 1
                counts["all_on_time_frames" + suffix] += is_on_time
                faults = [f for f in viewer_faults if f.overlaps_interval(time, time + DEADLINE_S)]
                if not faults or (
                    is_single_failure(faults) and not is_flv_edge_failed(viewer, faults)
                    and not has_edge_failed(faults, session.get_edge(time))
                ):
                    counts["expected_frames" + suffix] += 1
                    counts["on_time_frames" + suffix] += is_on_time
