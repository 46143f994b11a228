import contextlib
import json
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from peermean.alliance.diagnosis import diagnose_member
from peermean.alliance.member_directory import MemberDirectory
from peermean.api.config import load_config, save_config
from peermean.cli.common import ExitCode
from peermean.documents import save_document
from peermean.membership.identity import Identity
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from peermean.membership.roster import load_roster
from peermean.node.runtime.roster_watcher import RosterWatcher
from tests.cli.support import run_command

NAMES = [f"m{index}" for index in range(9)]


@pytest.fixture(scope="module")
def alliance_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("alliance")
    with contextlib.chdir(directory):
        for name in NAMES:
            run_command("init", name, "--directory", name, "--address", f"{name}.example:7400")
        requests = [f"{name}/{name}.request.json" for name in NAMES]
        run_command("roster", "draft", "--alliance", "carriers", "--organizer", "m0", *requests)
        adopt_draft(NAMES)
        for name in NAMES:
            run_as(name, "roster", "install", "roster-000001.json")
    return directory


@pytest.fixture(autouse=True)
def _copy_alliance(alliance_directory, tmp_path, monkeypatch):
    shutil.copytree(alliance_directory, tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)


def run_as(name, *arguments, **options):
    return run_command(*arguments, "--config", f"{name}/peermean.toml", **options)


def adopt_draft(names):
    for name in names:
        run_as(name, "roster", "approve", "draft.json", "--yes")
    return run_as(names[0], "roster", "assemble", "draft.json", *(f"{name}.approval.json" for name in names))


def test_init_writes_private_files_and_never_overwrites_them(tmp_path):
    config = load_config(tmp_path / "m0" / "peermean.toml")
    assert config.listen_address == "0.0.0.0:7400"
    assert {(tmp_path / "m0" / name).stat().st_mode & 0o777 for name in ("member.key", "peermean.toml")} == {
        0o600
    }
    key = config.key_file.read_bytes()
    run_command("init", "m0", "--directory", "m0", "--outbound-only", expected_code=ExitCode.CONFLICT)
    assert config.key_file.read_bytes() == key


@pytest.mark.parametrize(
    "arguments",
    [
        ["new"],
        ["new", "--outbound-only", "--address", "host:1"],
        ["new", "--address", "0.0.0.0:1"],
        ["new", "--outbound-only", "--api-address", "7401"],
        ["two words", "--outbound-only"],
    ],
)
def test_invalid_init_leaves_nothing_behind(tmp_path, arguments):
    run_command("init", *arguments, "--directory", "new", expected_code=ExitCode.INVALID_INPUT)
    assert not (tmp_path / "new").exists()


def test_a_member_approves_one_draft_per_version():
    approve = ("m1", "roster", "approve", "draft.json", "--yes")
    run_as("m0", "roster", "amend", "--minimum-inputs", 6)
    assert "set minimum_inputs to 6" in run_as(*approve) == run_as(*approve)
    run_as("m0", "roster", "amend", "--minimum-inputs", 7)
    assert "another draft of version 2" in run_as(*approve, expected_code=ExitCode.CONFLICT)
    run_as(*approve, "--replace")


def test_new_key_takes_effect_when_a_roster_lists_it(tmp_path):
    key_file = tmp_path / "m3" / "member.key"
    old_key = Identity.load(key_file).signing_key
    fingerprint = json.loads(run_as("m3", "member", "rotate-key", "--json"))["fingerprint"]
    assert fingerprint in run_as("m3", "member", "request", "--address", "moved.example:1")
    run_as("m0", "roster", "amend", "--update", "m3/m3.request.json")
    adopt_draft(NAMES)
    assert Identity.load(key_file).signing_key == old_key
    assert "new key is now in effect" in run_as("m3", "roster", "install", "roster-000002.json")
    member = MemberDirectory(tmp_path / "m3" / "peermean.toml")
    assert member.load_own_record() == member.identity.describe_member("moved.example:1")
    assert member.identity.find_identity(old_key) not in (None, member.identity)
    assert json.loads(run_as("m3", "roster", "show", "--json"))["members"][3]["fingerprint"] == fingerprint
    assert "moved.example:1" in run_command("roster", "show", "roster-000002.json")


def test_an_outsider_can_neither_approve_nor_install():
    run_command("init", "m0", "--directory", "impostor", "--outbound-only")
    run_as("impostor", "roster", "approve", "draft.json", "--yes", expected_code=ExitCode.FORBIDDEN)
    run_as("impostor", "roster", "install", "roster-000001.json", expected_code=ExitCode.FORBIDDEN)


def test_a_file_of_the_wrong_kind_is_named():
    error = run_as("m0", "roster", "install", "draft.json", expected_code=ExitCode.INVALID_INPUT)
    assert "draft.json is not a valid roster" in error
    error = run_as("m0", "roster", "amend", "--add", "m0/member.key", expected_code=ExitCode.INVALID_INPUT)
    assert "member.key is not a valid join request" in error


def test_policy_option_changes_only_the_named_limits():
    def read_policy(*arguments):
        return json.loads(run_as("m0", "roster", "show", "--json", *arguments))["policy"]

    initial_policy = read_policy()
    assert (initial_policy["allow_exact"], initial_policy["exposure_budget"]) == (False, 60)
    run_as("m0", "roster", "amend", "--policy", "allow_exact=true", "--policy", "min-period-hours=20")
    adopt_draft(NAMES)
    assert read_policy("roster-000002.json") == initial_policy | {"allow_exact": True, "min_period_hours": 20}


@pytest.mark.parametrize("assignment", ["unknown=1", "allow_exact", "min_history_share=2", "max_volume=-1"])
def test_invalid_policy_option_is_named(assignment):
    error = run_as("m0", "roster", "amend", "--policy", assignment, expected_code=ExitCode.INVALID_INPUT)
    assert assignment.partition("=")[0] in error


@pytest.mark.parametrize("installations", [[[1], [2], [3]], [[3], [2], [1]], [[3], [1, 2]]])
def test_lost_rosters_are_installed_again_after_a_rotation(tmp_path, installations):
    run_as("m3", "member", "rotate-key")
    for version, options in (2, ("--update", "m3/m3.request.json")), (3, ("--minimum-inputs", 6)):
        run_as("m0", "roster", "amend", *options)
        adopt_draft(NAMES)
        for name in NAMES:
            run_as(name, "roster", "install", f"roster-{version:06d}.json")
    shutil.rmtree(roster_directory := tmp_path / "m3" / "rosters")
    watcher = RosterWatcher(roster_directory)
    for versions in installations:
        run_as("m3", "roster", "install", *(f"roster-{version:06d}.json" for version in versions))
        watcher.refresh()
    assert ([roster.version for roster in watcher.rosters], watcher.errors) == ([1, 2, 3], {})


def test_deeply_nested_roster_file_is_only_reported(tmp_path):
    roster_file = tmp_path / "m0" / "rosters" / "roster-000002.json"
    roster_file.write_bytes(b'{"format":' + b"[" * 100_000)
    watcher = RosterWatcher(roster_file.parent)
    watcher.refresh()
    assert (len(watcher.rosters), list(watcher.errors)) == (1, [roster_file.name])


def test_doctor_needs_no_temporary_directory(tmp_path, monkeypatch):
    config_file = tmp_path / "m0" / "peermean.toml"
    save_config(replace(load_config(config_file), api_address="127.0.0.1:0"), config_file)

    def list_findings():
        findings = diagnose_member(config_file, timeout_seconds=1, probes_all_members=False)
        return [(finding.code, finding.subject) for finding in findings]

    expected = list_findings()
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "missing"))
    assert list_findings() == expected


@pytest.mark.parametrize("is_missing", [True, False])
def test_install_repairs_a_version_below_the_newest(tmp_path, is_missing):
    for version in 2, 3:
        run_as("m0", "roster", "amend", "--minimum-inputs", 4 + version)
        adopt_draft(NAMES)
        for name in NAMES:
            run_as(name, "roster", "install", f"roster-{version:06d}.json")
    roster_file = tmp_path / "m3" / "rosters" / "roster-000002.json"
    content = roster_file.read_bytes()
    roster_file.write_bytes(content[:100])
    if is_missing:
        roster_file.unlink()
    run_as("m3", "roster", "install", roster_file.name)
    assert roster_file.read_bytes() == content


@pytest.mark.parametrize("fault", ["signature", "copy"])
def test_install_copes_with_a_damaged_signature_or_a_second_copy(tmp_path, fault):
    for version in 2, 3:
        run_as("m0", "roster", "amend", "--minimum-inputs", 4 + version)
        adopt_draft(NAMES)
        for name in NAMES:
            run_as(name, "roster", "install", f"roster-{version:06d}.json")
    roster_file = tmp_path / "m3" / "rosters" / "roster-000002.json"
    content, document = roster_file.read_bytes(), load_roster(roster_file).document
    if fault == "copy":
        roster_file.with_name("roster-000002 (1).json").write_bytes(content)
    else:
        save_document(replace(document, approval_signature=document.seed_signature), roster_file)
    run_as("m3", "roster", "install", roster_file.name)
    assert roster_file.read_bytes() == content


def test_founders_get_the_newest_protocol_version_unless_they_choose_6():
    assert load_roster(Path("roster-000001.json")).protocol.version == NEWEST_PROTOCOL_VERSION
    requests = [f"{name}/{name}.request.json" for name in NAMES]
    run_command("roster", "draft", "--alliance", "a", "--organizer", "m0", "--protocol-version", 6, *requests)
    assert "protocol_version" not in json.loads(Path("draft.json").read_text())["policy"]
    output = run_as("m0", "roster", "amend", "--protocol-version", 6, expected_code=ExitCode.INVALID_INPUT)
    assert "protocol_version cannot return from 7" in output
