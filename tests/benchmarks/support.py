"""A mark for the tests that need `benchmarks.links`."""

import pytest

from benchmarks.links.network import EmulatedNetwork, EmulationUnavailableError


def _find_emulation_error():
    try:
        with EmulatedNetwork(1):
            return ""
    except EmulationUnavailableError as error:
        return str(error)


_emulation_error = _find_emulation_error()
requires_link_emulation = pytest.mark.skipif(bool(_emulation_error), reason=_emulation_error)
