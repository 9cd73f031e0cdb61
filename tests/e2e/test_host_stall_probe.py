"""The probe that alone can make a timing test inconclusive."""

import signal
import time


def test_reports_time_during_which_a_probe_could_not_run(host_stall_probe, wait_until):
    process = host_stall_probe.processes[0]
    process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    process.send_signal(signal.SIGCONT)
    wait_until(lambda: host_stall_probe.get_longest_stall_s() > 0.2, description="the stall")
