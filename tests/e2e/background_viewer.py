"""An HTTP-FLV viewer that keeps reading while a test changes the cluster."""

import http.client
import itertools
import threading
import time

from media_tools import FRAME_RATE, FlvViewer

FRAME_INTERVAL_MS = 1000 // FRAME_RATE


class BackgroundViewer(FlvViewer):
    """Reads on its own thread until the connection ends, and records when each frame arrives."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.arrival_times_s = []
        threading.Thread(target=self.read_until_closed, daemon=True).start()

    def read_until_closed(self):
        try:
            while self.response.peek(1):
                self.read_tag()
                if len(self.video_timestamps_ms) > len(self.arrival_times_s):
                    self.arrival_times_s.append(time.monotonic())
        except (OSError, http.client.HTTPException):
            pass

    def count_missing_frames(self):
        timestamps_ms = self.video_timestamps_ms.copy()
        return (timestamps_ms[-1] - timestamps_ms[0]) // FRAME_INTERVAL_MS + 1 - len(timestamps_ms)

    def get_max_stall_ms(self):
        return 1000 * max(end - start for start, end in itertools.pairwise(self.arrival_times_s))
