"""Founding with `--allow-absent`, through the commands."""

import pytest
from msgspec.structs import replace

from peermean.alliance.approvals import Approval
from peermean.alliance.seeding import SeedRequest
from peermean.cli.common import ExitCode
from peermean.crypto.multisignatures import aggregate_signatures
from peermean.documents import load_document
from peermean.errors import InvalidInputError
from peermean.membership.derivation import derive_document
from peermean.membership.roster import load_roster, validate_draft, verify_document
from tests.cli.support import run_command

NAMES = [f"carrier-{number:02}" for number in range(16)]
SILENT_NAMES, APPROVER_NAMES = NAMES[:3], NAMES[3:]


def run_roster_command(name, *arguments, **options):
    return run_command("roster", *arguments, "--config", f"{name}/peermean.toml", **options)


def assemble_request(names, *options, **keywords):
    files = (f"{name}.approval.json" for name in names)
    return run_command("roster", "assemble", "draft.json", *files, *options, **keywords)


def load_request(path):
    return load_document(path / "seed-request.json", SeedRequest, "request")


@pytest.fixture
def request_document(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for number, name in enumerate(NAMES):
        run_command("init", name, "--directory", name, "--address", f"127.0.0.1:{20000 + number}")
    options = ("--alliance", "freight", "--organizer", NAMES[5], "--allow-absent")
    run_command("roster", "draft", *options, *tmp_path.glob("*/*.request.json"))
    for name in APPROVER_NAMES:
        run_roster_command(name, "approve", "draft.json", "--yes")
    assemble_request(APPROVER_NAMES)
    return load_request(tmp_path)


@pytest.fixture
def roster(tmp_path, request_document):
    for name in request_document.seed_signers:
        run_roster_command(name, "seed", "seed-request.json")
    run_command("roster", "finish", "seed-request.json", *tmp_path.glob("*.seed.json"))
    return load_roster(tmp_path / "roster-000001.json")


def test_silent_member_is_listed_and_installs_after_its_own_approval(roster):
    assert [member.name for member in roster.members] == NAMES
    assert "Installed" in run_roster_command(APPROVER_NAMES[0], "install", "roster-000001.json")
    arguments = (SILENT_NAMES[0], "install", "roster-000001.json")
    assert "has not approved" in run_roster_command(*arguments, expected_code=ExitCode.FORBIDDEN)
    run_roster_command(SILENT_NAMES[0], "approve", "draft.json", "--yes")
    assert "Installed" in run_roster_command(*arguments)


def test_too_few_approvals_or_seed_signatures_name_the_missing_members(tmp_path, request_document):
    error = assemble_request(APPROVER_NAMES[2:], expected_code=ExitCode.INVALID_INPUT)
    assert "11 members and needs 12" in error
    silent_name, *names = request_document.seed_signers
    for name in names:
        run_roster_command(name, "seed", "seed-request.json")
    arguments = ("roster", "finish", "seed-request.json", *tmp_path.glob("*.seed.json"))
    assert f"missing: {silent_name}" in run_command(*arguments, expected_code=ExitCode.INVALID_INPUT)


def test_second_graph_needs_a_second_signature_of_the_same_members(tmp_path, request_document, roster):
    skipped_name, name, *_ = request_document.seed_signers
    assemble_request(APPROVER_NAMES, "--skip-signer", skipped_name)
    assert skipped_name not in load_request(tmp_path).seed_signers
    arguments = (name, "seed", "seed-request.json")
    assert "another seed request" in run_roster_command(*arguments, expected_code=ExitCode.CONFLICT)
    run_roster_command(*arguments, "--replace")


def test_assembler_cannot_seed_the_graph_from_other_signatures(tmp_path, roster):
    document, draft = roster.document, roster.draft
    names = document.founding_seed_signers

    def aggregate_files(names, kind):
        paths = (tmp_path / f"{name}.{kind}.json" for name in names)
        return aggregate_signatures(load_document(path, Approval, kind).signature for path in paths)

    for signers, kind in ((names, "seed"), (names[1:], "seed"), (names, "approval")):
        seed = aggregate_files(signers, kind)
        derived = derive_document(draft, (), b"", seed, None)
        fields = {"neighbors": derived.neighbors, "shards": derived.shards}
        variant = replace(document, founding_seed_signers=signers, seed_signature=seed, **fields)
        if variant == document:
            continue
        with pytest.raises(InvalidInputError, match="seed"):
            verify_document(variant)
    with pytest.raises(InvalidInputError, match="does not derive"):
        verify_document(replace(document, **fields))
    approvers = document.approvers[2:]
    with pytest.raises(InvalidInputError, match="11 approvals instead of 12"):
        verify_document(
            replace(document, approvers=approvers, approval_signature=aggregate_files(approvers, "approval"))
        )
    with pytest.raises(InvalidInputError, match="not the committee"):
        validate_draft(replace(draft, seed_signers=draft.seed_signers[:3]))
