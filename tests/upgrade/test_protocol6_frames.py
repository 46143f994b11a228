"""Under protocol 6, this checkout and release 0.6.0 read each other's frames without a difference."""

from pathlib import Path

import msgspec

from tests.upgrade import protocol6_frames
from tests.upgrade.protocol6_frames import list_misread_kinds, load_frames, record_frames, save_frames
from tests.upgrade.releases import install_previous_release

RELEASED_FRAMES = load_frames(Path(__file__).parent / "fixtures" / "protocol6-frames.xz")


def test_checkout_reads_the_recorded_frames_of_the_release():
    assert len(RELEASED_FRAMES) >= 40
    assert list_misread_kinds(RELEASED_FRAMES) == []


def test_release_reads_the_frames_of_the_checkout(tmp_path):
    frames = record_frames(protocol_version=6)
    probe = msgspec.msgpack.decode(frames["Probe"][0])
    frames["control with a further field"] = [msgspec.msgpack.encode([*probe, 1])]
    frames["control with an unknown tag"] = [msgspec.msgpack.encode([9999])]
    save_frames(frames, path := tmp_path / "frames.xz")
    output = install_previous_release().run_python(protocol6_frames.__file__, "check", path).stdout
    assert output.splitlines() == ["control with a further field", "control with an unknown tag"]
