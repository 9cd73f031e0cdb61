"""A minute of the client churn of `make soak`, too short for its bounds on the heap and disk."""

import pathlib
import sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

from audit.soak.check_growth import check_idle_growth  # noqa: E402
from audit.soak.measurement import run_soak  # noqa: E402

SEED = 1
DURATION_S = 60


def test_churn_leaves_no_descriptor_or_thread(zephyr_binary, tmp_path):
    result = run_soak(zephyr_binary, tmp_path, SEED, DURATION_S)

    assert [name for name, count in result.served_counts.items() if not count] == []
    for node, initial in result.initial.items():
        assert list(check_idle_growth(initial, result.final[node])) == [], node
