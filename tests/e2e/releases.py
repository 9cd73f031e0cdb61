"""The executables of earlier releases, which `make test` builds from the Git history."""

import pathlib

import pytest
from scenario_tools import SOURCE_DIRECTORY

RELEASE_PATHS = {
    "0.2.0": "zephyr",
    "0.3.0": "8b53ca3/zephyr",
    "0.3.1": "f418d12/zephyr",
    "0.4.0": "1d7ad64a/zephyr",
}
# The relays of this release can run beside the current ones.
PREVIOUS_RELEASE = "0.3.1"


def find_release(version: str = PREVIOUS_RELEASE) -> pathlib.Path:
    """Return the executable of a release, or skip the test if it has not been built."""
    path = SOURCE_DIRECTORY / "build/released" / RELEASE_PATHS[version]
    if not path.exists():
        pytest.skip(f"{path} is absent: building release {version} needs the Git history")
    return path
