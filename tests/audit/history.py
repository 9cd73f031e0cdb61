"""One stream's record, indexed for the checks."""

import heapq
import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from .media import FrameType
from .record import Event
from .schedule import MULTIPLE_LINK_FAULTS, Fault
from .segments import SegmentKey

# Machines start a schedule at slightly different times, and external faults take time to apply.
SCHEDULE_ERROR_S = 1.0
# The faults that leave a relay's connections to clients and to other relays working.
HARMLESS_FAULTS = (
    "clock_step", "full_disk", "slow_disk", "link_cut", "one_way_link_cut", "link_loss_burst",
    "link_removal",
)
# The addition of a stream's region, at which its broadcast must reconnect.
NAME_MOVE = "name_move"
REFUSED_TICKET_REASON = "rejected: the ticket was not issued"
# These publishers get no acceptance, send no ingest time and cannot fail over.
ENCODER_PROTOCOLS = ("rtmp", "srt", "whip")
# A "native_live_only" viewer does not set Subscribe.accepts_decode_only_frames.
NATIVE_VIEWER_PROTOCOLS = ("native", "native_live_only")


@dataclass
class Session:
    id: int
    protocol: str
    carrier: str
    edge: str
    cause: str
    start_time: float
    # When Accepted arrived. For ENCODER_PROTOCOLS, when a viewer first got a frame.
    accept_time: float = math.inf
    end_time: float = math.inf
    end_reason: str = ""
    # Except for native sessions, as reported to native viewers. The library's attempts share
    # only the generation and the start nonce.
    epoch: list[int] | None = None
    send_times: list[float] = field(default_factory=list)
    frame_types: list[FrameType] = field(default_factory=list)
    # When a higher session was first accepted.
    supersession_time: float = math.inf
    # Only for the library: each attempt's acceptance, and when every frame was acknowledged.
    acceptances: list[Event] = field(default_factory=list)
    complete_acknowledgement_time: float = math.inf

    def get_edge(self, time: float) -> str:
        edges = [event["edge"] for event in self.acceptances if event["time"] <= time]
        return edges[-1] if edges else self.edge

    def has_failed_over(self, start_time: float, end_time: float) -> bool:
        return any(start_time <= event["time"] <= end_time for event in self.acceptances[1:])

    def is_higher_than(self, other: "Session") -> bool:
        if self.epoch and other.epoch:
            return self.epoch > other.epoch
        return self.start_time > other.accept_time

    def get_previous_video_index(self, index: int) -> int:
        return index - (2 if self.frame_types[index - 1] == FrameType.AUDIO else 1)


@dataclass
class Viewer:
    id: int
    protocol: str
    start_time: float
    end_time: float = math.inf
    # The events viewer_connect, frame and gap, in order.
    events: list[Event] = field(default_factory=list)
    # These name no position, so they are not in `events` and excuse no hole within a session.
    unknown_gaps: list[Event] = field(default_factory=list)
    flow_states: list[Event] = field(default_factory=list)
    stop_notices: list[Event] = field(default_factory=list)
    connections: list[Event] = field(default_factory=list)
    disconnections: list[Event] = field(default_factory=list)
    # By the index in `events` of the event that follows them.
    decode_only_frames: dict[int, list[Event]] = field(default_factory=dict)
    # Of a browser: the frames marked as decodable and, as reference_frame, the decode-only ones.
    decoder_inputs: list[Event] = field(default_factory=list)

    def get_edge(self, time: float) -> str:
        """Return the edge at `time`. For the client library, only the first edge is known."""
        edges = [event["edge"] for event in self.connections if event["time"] <= time]
        return edges[-1] if edges else self.connections[0]["edge"]

    def list_frames(self) -> list[Event]:
        return [event for event in self.events if event["kind"] == "frame"]


@dataclass(frozen=True)
class Violation:
    promise: str
    rule: str
    time: float
    detail: str


class History:
    def __init__(self, events: Iterable[Event], faults: list[Fault]) -> None:
        self.faults = faults
        self.sessions: dict[int, Session] = {}
        self.viewers: dict[int, Viewer] = {}
        self.segments: dict[SegmentKey, Event] = {}
        self.acknowledgement_times: dict[SegmentKey, float] = {}
        # When an acknowledgement or the admin API first said that a segment is durable.
        self.confirmation_times: dict[SegmentKey, float] = {}
        self.listings: list[Event] = []
        self.fetches: list[Event] = []
        self.playlists: list[Event] = []
        self.hls_fetches: list[Event] = []
        self.edge_lists: list[Event] = []
        self.lags: list[Event] = []
        self.event_pages: list[Event] = []
        # The confirmed stops, bans and revocations.
        self.moderations: list[Event] = []
        self.token_probes: list[Event] = []
        self.deletions: list[Event] = []
        # Each has the `generations` that it can have covered, whether it was confirmed or not.
        self.deletion_requests: list[Event] = []
        self.disk_contents: list[Event] = []
        self.idle_intervals: list[Event] = []
        self.topology_changes: list[Event] = []
        self.topology_completions: list[Event] = []
        self.end_time = 0.0
        for event in events:
            self.add_event(event)
        self.accepted_sessions = [s for s in self.sessions.values() if s.accept_time < math.inf]
        for session in self.sessions.values():
            higher = (s for s in self.accepted_sessions if s.is_higher_than(session))
            session.supersession_time = min((s.accept_time for s in higher), default=math.inf)
        for viewer in self.viewers.values():
            viewer.end_time = min(viewer.end_time, self.end_time)

    def add_event(self, event: Event) -> None:
        kind, time = event["kind"], event["time"]
        if kind == "listing":
            self.listings.append(event)
        elif kind == "fetch":
            self.fetches.append(event)
        elif kind == "playlist":
            self.playlists.append(event)
        elif kind == "hls_fetch":
            self.hls_fetches.append(event)
        elif kind == "edge_list":
            self.edge_lists.append(event)
        elif kind == "moderation":
            self.moderations.append(event)
        elif kind == "token_probe":
            self.token_probes.append(event)
        elif kind == "event_page":
            self.event_pages.append(event)
        elif kind == "deletion_request":
            self.deletion_requests.append(dict(event))
        elif kind == "deletion":
            self.deletions.append(event)
            self.deletion_requests[-1]["generations"] = event["generations"]
        elif kind == "disk_content":
            self.disk_contents.append(event)
        elif kind == "topology_change":
            self.topology_changes.append(event)
        elif kind == "topology_change_completion":
            self.topology_completions.append(event)
        elif kind == "lag":
            self.lags.append(event)
        elif kind == "durable_segments":
            for key in event["new_keys"]:
                self.confirmation_times.setdefault(get_key(key), time)
        elif kind == "idle":
            self.idle_intervals.append(event)
        elif kind not in ("start", "end"):
            self.end_time = time
            if "viewer" in event:
                self.add_viewer_event(kind, time, event)
            else:
                self.add_session_event(kind, time, event)

    def add_viewer_event(self, kind: str, time: float, event: Event) -> None:
        if kind == "viewer_start":
            self.viewers[event["viewer"]] = Viewer(event["viewer"], event["protocol"], time)
        elif kind == "viewer_end":
            self.viewers[event["viewer"]].end_time = time
        elif kind == "viewer_disconnect":
            self.viewers[event["viewer"]].disconnections.append(event)
        elif kind == "unknown_gap":
            self.viewers[event["viewer"]].unknown_gaps.append(event)
        elif kind == "viewer_move":  # Unlike viewer_connect, it excuses no missing frame.
            self.viewers[event["viewer"]].connections.append(event)
        elif kind == "stop_notice":
            self.viewers[event["viewer"]].stop_notices.append(event)
        elif kind == "flow_state":
            self.viewers[event["viewer"]].flow_states.append(event)
        elif kind == "decode_only_frame":
            viewer = self.viewers[event["viewer"]]
            viewer.decode_only_frames.setdefault(len(viewer.events), []).append(event)
        elif kind != "reference_frame":
            self.viewers[event["viewer"]].events.append(event)
        if kind == "reference_frame" or event.get("is_decodable"):
            self.viewers[event["viewer"]].decoder_inputs.append(event)
        if kind == "viewer_connect":
            self.viewers[event["viewer"]].connections.append(event)
        session = self.sessions.get(event["session"]) if kind == "frame" else None
        if session and session.protocol in ENCODER_PROTOCOLS:
            session.accept_time = min(session.accept_time, time)
        if session and not session.epoch and "epoch" in event:
            session.epoch = event["epoch"][:2] if session.protocol == "library" else event["epoch"]

    def add_session_event(self, kind: str, time: float, event: Event) -> None:
        if kind == "session_start":
            self.sessions[event["session"]] = Session(
                event["session"], event["protocol"], event["carrier"], event["edge"],
                event["cause"], time,
            )
        session = self.sessions[event["session"]]
        if kind == "send":
            session.send_times.append(time)
            session.frame_types.append(event["type"])
        elif kind == "accept":
            session.accept_time, session.epoch = time, event["epoch"]
        elif kind == "library_accept":
            if not session.acceptances:  # The command holds its first frame until now.
                session.accept_time = session.send_times[0] = time
            session.acceptances.append(event)
        elif kind == "complete_acknowledgement":
            session.complete_acknowledgement_time = time
        elif kind == "session_end":
            session.end_time, session.end_reason = time, event["reason"]
        elif kind == "segment":
            self.segments[get_key(event["key"])] = event
        elif kind == "acknowledgement":
            self.acknowledgement_times.setdefault(get_key(event["key"]), time)
            self.confirmation_times.setdefault(get_key(event["key"]), time)

    def may_be_deleted(self, generation: int, time: float = math.inf) -> bool:
        return any(
            request["time"] < time and first <= generation <= last
            for request in self.deletion_requests for first, last in [request["generations"]]
        )

    def list_retained_segments(self, time: float = math.inf) -> dict[SegmentKey, float]:
        """Return the confirmation times of the segments that no deletion before `time` covers."""
        return {
            key: confirmation_time for key, confirmation_time in self.confirmation_times.items()
            if not self.may_be_deleted(key[0], time)
        }

    def was_sent(self, session: int, index: int) -> bool:
        return session in self.sessions and 0 <= index < len(self.sessions[session].send_times)

    def list_valid_frames(self, viewer: Viewer) -> list[Event]:
        """Omit corrupt frames, which the order check reports."""
        return [f for f in viewer.list_frames() if self.was_sent(f["session"], f["index"])]

    def list_presented_frames(self, viewer: Viewer) -> list[Event]:
        return [frame for frame in self.list_valid_frames(viewer) if frame["is_presented"]]

    def list_received_frames(self, viewer: Viewer) -> list[Event]:
        """Return the valid frames, followed by the valid decode-only frames."""
        frames = itertools.chain(
            viewer.list_frames(), *viewer.decode_only_frames.values(),
            (frame for frame in viewer.decoder_inputs if frame["kind"] == "reference_frame"),
        )
        return [frame for frame in frames if self.was_sent(frame["session"], frame["index"])]

    def list_sessions(self, start_time: float, end_time: float) -> list[Session]:
        """Return the broadcaster's sessions that were connecting or current in the interval."""
        return [
            session for session in self.sessions.values()
            if session.cause != "obsolete" and session.start_time <= end_time
            and start_time <= min(session.end_time, session.supersession_time)
        ]

    def list_faults(self, start_time: float, end_time: float) -> list[Fault]:
        end_time += SCHEDULE_ERROR_S
        return [fault for fault in self.faults if fault.overlaps_interval(start_time, end_time)]

    def measure_lag(
        self, start_time: float, end_time: float, max_distance_s: float = math.inf
    ) -> float:
        """Return by how much the clients' process can have lengthened the interval.

        One lag can delay each end. The others do not add up, since frames follow a fixed schedule.
        A lag counts only within `max_distance_s` of `start_time` or `end_time`.
        """
        lags = [
            lag for lag in self.lags
            if min(lag["start_time"] - start_time, end_time - lag["time"]) <= max_distance_s
        ]
        return sum(heapq.nlargest(2, list_overlaps(lags, start_time, end_time)))

    def measure_idle_time(self, start_time: float, end_time: float) -> float:
        """Return the part of the interval between the end of a broadcast and the next start."""
        return sum(list_overlaps(self.idle_intervals, start_time, end_time))


def list_overlaps(events: list[Event], start_time: float, end_time: float) -> list[float]:
    overlaps = (min(end_time, e["time"]) - max(start_time, e["start_time"]) for e in events)
    return [overlap for overlap in overlaps if overlap > 0]


def get_key(values: list[int]) -> SegmentKey:
    return values[0], values[1], values[2]


def count_sites(node_names: list[str]) -> int:
    return len({name.rpartition("-")[0] for name in node_names})


def has_edge_failed(faults: list[Fault], edge: str) -> bool:
    """Return whether the edge is down, or on the side of a partition that has fewer sites."""
    return any(
        edge in min(fault.nodes, fault.peers or fault.nodes, key=count_sites)
        for fault in faults if fault.kind not in HARMLESS_FAULTS
    )


def is_single_failure(faults: list[Fault]) -> bool:
    """Return whether `faults` affect at most one link or site."""
    kinds = {fault.kind for fault in faults}
    return len(faults) <= 1 and kinds.isdisjoint((*MULTIPLE_LINK_FAULTS, NAME_MOVE))
