"""A decoder that gets a browser viewer's decodable and decode-only video has every reference."""

from collections.abc import Iterator

from .history import History, Viewer, Violation
from .media import FrameType


def check_decoder_inputs(history: History) -> Iterator[Violation]:
    for viewer in history.viewers.values():
        yield from check_decoder_input(history, viewer)


def check_decoder_input(history: History, viewer: Viewer) -> Iterator[Violation]:
    decoded_position = presented_position = None
    for frame in viewer.decoder_inputs:
        if not frame["is_intact"] or not history.was_sent(frame["session"], frame["index"]):
            yield Violation("order", "corrupt_decoder_input", frame["time"], str(frame))
            continue
        session, index = history.sessions[frame["session"]], frame["index"]
        frame_type = session.frame_types[index]
        if frame_type == FrameType.AUDIO:
            continue
        reference_position = session.id, session.get_previous_video_index(index)
        if frame_type == FrameType.DELTA and decoded_position != reference_position:
            yield Violation("order", "missing_reference", frame["time"], str(frame))
        position = frame["epoch"], frame["sequence"]
        if presented_position and position <= presented_position:
            yield Violation("order", "repeated_picture", frame["time"], str(frame))
        decoded_position = session.id, index
        if frame["kind"] == "frame":
            presented_position = position
