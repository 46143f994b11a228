"""The releases that run side by side in the tests of a rolling upgrade.

`fixtures/peermean-0.6.0-py3-none-any.whl` is `hatchling build -t wheel` of commit 4e57c705. It runs on the
dependencies of this checkout.
"""

import fcntl
import os
import subprocess
import sys
import zipfile
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

PREVIOUS_WHEEL = Path(__file__).parent / "fixtures" / "peermean-0.6.0-py3-none-any.whl"
COMMAND_TIMEOUT_SECONDS = 400

_NEXT_RELEASE_SOURCE = """
from dataclasses import replace
from peermean.membership import protocols

version = protocols.NEWEST_PROTOCOL_VERSION
protocols.PROTOCOLS[version + 1] = replace(protocols.PROTOCOLS[version], version=version + 1)
protocols.NEWEST_PROTOCOL_VERSION = version + 1
"""
_INCOMPATIBLE_RELEASE_SOURCE = """
from peermean.network import tls

tls.LINK_PROTOCOL = "peermean/5"
tls.create_client_context.__defaults__ = (tls.LINK_PROTOCOL,)
"""


@dataclass(frozen=True)
class Release:
    name: str
    import_paths: tuple[Path, ...] = field(default=(), compare=False)

    def create_environment(self):
        paths = [*map(str, self.import_paths), os.environ.get("PYTHONPATH")]
        return os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, paths))}

    def run_python(self, *arguments, expected_code=0):
        """With `expected_code` None, accept every exit code."""
        process = subprocess.run(
            [sys.executable, "-P", *map(str, arguments)],
            env=self.create_environment(),
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
        assert expected_code in (None, process.returncode), (
            self.name,
            arguments,
            process.stdout,
            process.stderr,
        )
        assert "Traceback" not in process.stderr, (self.name, arguments, process.stderr)
        return process

    def run_command(self, *arguments, expected_code=0):
        return self.run_python("-m", "peermean", *arguments, expected_code=expected_code)


CANDIDATE = Release("candidate")


@cache
def install_previous_release():
    """Unpack it into the virtual environment, where its compiled kernels outlast the test run."""
    directory = Path(sys.prefix, PREVIOUS_WHEEL.stem)
    release = Release("previous", (directory,))
    directory.mkdir(exist_ok=True)
    with (directory / "installed").open("a+") as marker:
        fcntl.flock(marker, fcntl.LOCK_EX)
        if not os.fstat(marker.fileno()).st_size:
            with zipfile.ZipFile(PREVIOUS_WHEEL) as wheel:
                wheel.extractall(directory)
            release.run_python("-m", "compileall", "-q", directory)
            release.run_python(
                "-c", "from peermean import kernel_cache as k; k.import_kernels('peermean.node.process')"
            )
            marker.write(PREVIOUS_WHEEL.name)
    package_file = release.run_python("-c", "import peermean; print(peermean.__file__)").stdout
    assert package_file.startswith(str(directory))
    return release


def install_next_release(directory):
    """Return this checkout with one more protocol version in its table."""
    return _install_patched_release(directory, _NEXT_RELEASE_SOURCE)


def install_incompatible_release(directory):
    """Return this checkout with the name that the links of release 0.5.0 have."""
    return _install_patched_release(directory, _INCOMPATIBLE_RELEASE_SOURCE)


def _install_patched_release(directory, source):
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(source)
    return Release(directory.name, (directory,))
