"""`/v1/edges` omits dead and cut-off edges (docs/guides/building-an-app.md)."""

from collections.abc import Iterator

from .history import SCHEDULE_ERROR_S, History, Violation, has_edge_failed, is_single_failure

# The documents state no bound; this is that of the stall promise.
DETECTION_S = 1.0


def check_edge_lists(history: History) -> Iterator[Violation]:
    for reply in history.edge_lists:
        faults = history.list_faults(reply["start_time"], reply["time"])
        if not is_single_failure(faults):
            continue
        detected_faults = [
            fault for fault in faults
            if fault.start_time + SCHEDULE_ERROR_S + DETECTION_S < reply["start_time"]
            and reply["time"] < fault.get_end_time() - SCHEDULE_ERROR_S
        ]
        for edge in reply["offered_edges"]:
            if has_edge_failed(detected_faults, edge):
                detail = f"{reply['edge']} offered {edge}"
                yield Violation("edge_selection", "failed_edge_offered", reply["time"], detail)
