#!/usr/bin/python3
"""With a fifth of its clients, scenarios/edge-pause.toml has 99% of each site's frames on time.

--control leaves out the pauses.
"""

import json
import pathlib
import subprocess

from deployment import IS_CONTROL, ZEPHYR, require_condition, run_reproduction


def check_deadline(deployment):
    text = pathlib.Path("scenarios/edge-pause.toml").read_text()
    text = text.replace("count = 60\n", "count = 12\n").replace("count = 300\n", "count = 60\n")
    scenario_path = deployment.directory / "scenario.toml"
    scenario_path.write_text(text.split("[[events]]")[0] if IS_CONTROL else text)
    report_path = deployment.directory / "report.json"
    subprocess.run([ZEPHYR, "run", scenario_path, "--report", report_path], timeout=120)
    report = json.loads(report_path.read_text())
    details = [entry["detail"] for entry in report["violations"] if entry["promise"] == "deadline"]
    require_condition(not (details and report["harness_saturated"]), "the harness was saturated")
    return bool(details), f"violations of the deadline: {details[:3]}"


run_reproduction(check_deadline)
