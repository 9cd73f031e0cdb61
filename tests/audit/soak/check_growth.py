"""Decides from one relay's samples whether its resource use grows."""

import statistics
from collections.abc import Iterator

Sample = dict[str, float]

# The last quarter's median may exceed the second quarter's by this ratio plus the tolerance.
# The first quarter is the warm-up of the allocator and of retention.
MAX_GROWTH_RATIO = 0.05
TOLERANCES = {"heap_mib": 2, "descriptor_count": 4, "thread_count": 1, "disk_mib": 32}
# After the clients have left, these return to their values from before the first client.
IDLE_TOLERANCES = {"descriptor_count": 2, "thread_count": 2}


def compute_quarter_medians(samples: list[Sample], resource: str) -> list[float]:
    size = len(samples) // 4
    quarters = (samples[index * size:][:size] for index in range(4))
    return [statistics.median_low(sample[resource] for sample in quarter) for quarter in quarters]


def check_growth(initial: Sample, samples: list[Sample], final: Sample) -> Iterator[str]:
    """`initial` and `final` are taken without clients, and `samples` under churn."""
    for resource, tolerance in TOLERANCES.items():
        medians = compute_quarter_medians(samples, resource)
        if medians[3] > medians[1] * (1 + MAX_GROWTH_RATIO) + tolerance:
            yield f"{resource} grew from {medians[1]} to {medians[3]} under churn"
    yield from check_idle_growth(initial, final)


def check_idle_growth(initial: Sample, final: Sample) -> Iterator[str]:
    for resource, tolerance in IDLE_TOLERANCES.items():
        if final[resource] > initial[resource] + tolerance:
            yield f"{resource} grew from {initial[resource]} to {final[resource]} without clients"
