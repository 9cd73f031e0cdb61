"""The growth check accepts a warm-up and noise, and rejects a leak of each resource."""

import random

import pytest

from .check_growth import IDLE_TOLERANCES, TOLERANCES, Sample, check_growth

SAMPLE_COUNT = 720
BASELINE = dict.fromkeys(TOLERANCES, 40.0)


def create_samples() -> list[Sample]:
    generator = random.Random(1)
    return [
        {name: value * min(1, index / 100) + generator.random() for name, value in BASELINE.items()}
        for index in range(SAMPLE_COUNT)
    ]


def test_constant_use_after_warm_up_is_accepted() -> None:
    assert list(check_growth(BASELINE, create_samples(), BASELINE)) == []


@pytest.mark.parametrize(
    "resource, growth",
    [("heap_mib", 10), ("descriptor_count", 15), ("thread_count", 8), ("disk_mib", 80)],
)
def test_linear_growth_is_found(resource: str, growth: float) -> None:
    samples = create_samples()
    for index, sample in enumerate(samples):
        sample[resource] += growth * index / SAMPLE_COUNT
    (description,) = check_growth(BASELINE, samples, BASELINE)
    assert description.startswith(resource)


@pytest.mark.parametrize("resource", IDLE_TOLERANCES)
def test_resource_held_without_clients_is_found(resource: str) -> None:
    final = BASELINE | {resource: BASELINE[resource] + 3}
    (description,) = check_growth(BASELINE, create_samples(), final)
    assert description.startswith(resource)
