"""Runs local relays under client churn; exits with 1 if their resource use grows."""

import argparse
import json
import sys
from pathlib import Path

from .check_growth import TOLERANCES, check_growth, compute_quarter_medians
from .measurement import SoakResult, run_soak


def report_result(result: SoakResult) -> int:
    initial, final, counts = result.initial, result.final, result.served_counts
    print("served:", json.dumps(counts))
    failures = [f"no {name} was served" for name, count in counts.items() if not count]
    for node in initial:
        samples = [row[node] for row in result.under_churn]
        for resource in TOLERANCES:
            print(
                f"{node} {resource}: {initial[node][resource]} before, quarter medians"
                f" {compute_quarter_medians(samples, resource)}, {final[node][resource]} after"
            )
        failures += [f"{node} {text}" for text in check_growth(initial[node], samples, final[node])]
    print(*failures or ["no growth"], sep="\n")
    return 1 if failures else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit.soak", description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/release/zephyr"))
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=3600)
    arguments = parser.parse_args()
    return report_result(
        run_soak(arguments.binary, arguments.output, arguments.seed, arguments.duration_s)
    )


if __name__ == "__main__":
    sys.exit(main())
