#!/usr/bin/python3
"""Some seeds of the simulator's fault campaign end in a lasting outage or a stall.

--control runs seeds that pass.
"""

import subprocess
import sys

failures = []
for seed in (1, 2) if "--control" in sys.argv else (287, 468, 974, 1402):
    command = ["build/release/zephyr", "simulate", "--seed", str(seed)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines = [line for line in result.stdout.splitlines() if line.startswith(f"seed {seed} failed")]
    if not lines:
        result.check_returncode()
    failures += lines
if failures:
    print("BUG:", "; ".join(failures))
    sys.exit(1)
