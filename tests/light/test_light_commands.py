"""Light members on node processes, through the commands and the Python client."""

import asyncio
import json
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from peermean.api.config import load_config
from peermean.api.documents import SessionListQuery
from peermean.cli.common import ExitCode
from peermean.client import Client, SubmissionsError
from peermean.cluster.processes import Cluster
from peermean.errors import ConflictError, ForbiddenError, InvalidInputError, NotFoundError, UnavailableError
from peermean.light.state_copies import OLD_COPY_WARNING, record_request
from peermean.light.store import LightStore
from peermean.membership.identity import Identity
from peermean.membership.roster_directory import load_latest_roster
from peermean.network.tls import VERSION_MISMATCH_MESSAGE
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from tests.alliance.test_live_changes import wait_for_version
from tests.cli.support import run_command
from tests.node.support import wait_until

NODE_COUNT = 10
LANES = [{"lane": name, "min": 0, "max": 1000} for name in "ab"]
WITHOUT_UNIX_MODULES = """
import sys
names = "fcntl", "resource", "uvloop", "psutil", "peermean.node", "peermean.storage"
sys.modules.update(dict.fromkeys(names))
from peermean.cli.application import run_application
run_application()
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("light")
    run_command(
        "cluster", "up", "--directory", directory, "--nodes", NODE_COUNT, "--light-members", 3, "--seed", 1
    )
    yield Cluster(directory)
    Cluster(directory).stop()


def run_without_unix_modules(*arguments):
    command = [sys.executable, "-c", WITHOUT_UNIX_MODULES, *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
    return process.stdout


def open_session(cluster, topic, nodes=slice(None), **fields):
    spec = {"topic": topic, "period": "1", "lanes": LANES, "mode": "exact", "statistics": ["mean"]} | fields
    with cluster.nodes[0].create_client() as client:
        session_id = client.create_session(spec)
    for node in cluster.nodes[nodes]:
        with node.create_client() as client:
            client.wait_for_announcement(session_id, 30)
            client.submit_file(session_id, b"lane,cost\na,100\nb,200\n", allow_repeat=True)
    return session_id


def close_session(cluster, session_id):
    with cluster.nodes[0].create_client() as client:
        client.close_session(session_id)
        client.wait_until_final(session_id, 60)


def approve_changes(cluster, *options):
    approve_proposal(
        cluster, run_command("roster", "propose", *options, "-c", cluster.nodes[0].config_file).strip()
    )


def approve_proposal(cluster, proposal_id):
    for node in cluster.nodes:
        run_command("roster", "approve", proposal_id, "--yes", "--config", node.config_file)
    with cluster.nodes[0].create_client() as client:
        assert client.wait_for_proposal(proposal_id, 60).status == "applied"
        wait_for_version(cluster.nodes, wait_until(lambda: client.get_proposal(proposal_id).roster_version))


def test_commands_need_no_node_and_no_module_of_unix(cluster, tmp_path):
    listed = json.loads((cluster.directory / "cluster.json").read_text())["light_members"]
    assert [sorted(item) for item in listed] == [["config_file", "name"]] * 3
    first, second = (("--config", item["config_file"]) for item in listed[:2])
    session_id, file = open_session(cluster, "commands"), tmp_path / "costs.csv"
    assert "a," in run_command("session", "template", session_id[:8], *first)
    file.write_text("lane,cost\na,900\nb,nine\n")
    assert "row 3" in run_command(
        "session", "submit", session_id, file, *first, expected_code=ExitCode.INVALID_INPUT
    )
    file.write_text("lane,cost\na,900\n")
    assert "Dry run" in run_command("session", "submit", session_id, file, "--dry-run", *first)
    for options in (first, second):
        assert "Submitted 1 lane" in run_command("session", "submit", session_id, file, *options)
    assert "Submitted: no" in run_command("session", "withdraw", session_id, *second)
    file.write_text("lane,cost\na,210\nb,310\n")
    command = sys.executable, "-c", WITHOUT_UNIX_MODULES, "session"
    subprocess.run([*command, "submit", session_id, file, *first], check=True)
    sessions = json.loads(run_command("session", "list", "--topic", "commands", "--json", *first))
    assert [(item["id"], item["input_state"]) for item in sessions] == [(session_id, "committed")]
    run_command("session", "result", session_id, *first, expected_code=ExitCode.CONFLICT)
    close_session(cluster, session_id)
    output = subprocess.run(
        [*command, "result", session_id, "--wait", "--json", *first], check=True, capture_output=True
    )
    result = json.loads(output.stdout)
    assert result == json.loads(
        run_command("session", "result", session_id, "--json", "-c", cluster.nodes[0].config_file)
    )
    assert [lane["mean"] for lane in result["lanes"]] == [110, 210]
    assert (result["counted"][-1], list(result["excluded"])) == ("light-0000", ["light-0001", "light-0002"])
    assert "closed" in run_command("session", "withdraw", session_id, *first, expected_code=ExitCode.CONFLICT)
    assert "light member" in run_command(
        "session", "close", session_id, *first, expected_code=ExitCode.FORBIDDEN
    )


def test_client_reports_gateways_of_another_protocol_version(cluster, monkeypatch):
    monkeypatch.setattr("peermean.network.tls.GUEST_PROTOCOL", "peermean-guest/1")
    with (
        Client.from_config(Path(cluster.light_members[0].config_file)) as client,
        pytest.raises(UnavailableError, match=VERSION_MISMATCH_MESSAGE) as failure,
    ):
        client.list_sessions()
    assert "network" not in str(failure.value)


def test_client_passes_paused_gateways_and_keeps_its_locks_after_a_lost_disk(cluster):
    config_file = Path(cluster.light_members[2].config_file)
    roster = load_latest_roster(config_file.with_name("rosters"))
    paused = [cluster.nodes[index] for index in roster.list_gateways(NODE_COUNT + 2) if index][:1]
    session_id = open_session(cluster, "client", mode="protected")
    with Client.from_config(config_file) as client:
        with pytest.raises(NotFoundError):
            client.get_session("0" * 64)
        for node in paused:
            node.send_signal(signal.SIGSTOP)
        try:
            first = client.submit_file(session_id, b"lane,cost\na,120\nb,220\n")
        finally:
            for node in paused:
                node.send_signal(signal.SIGCONT)
        close_session(cluster, session_id)
        assert "light-0002" in client.wait_for_result(session_id, 60).counted
        assert len(client.get_contribution(session_id).lanes) == 2
        next_id = open_session(cluster, "client", slice(0), mode="protected", period="2")
        client.wait_for_announcement(next_id, 30)
        second = client.submit_file(next_id, b"lane,cost\na,120\nb,220\n")
        assert second.exposure.remaining_count == first.exposure.remaining_count - 1
        shutil.rmtree(config_file.with_name("state"))
        repeat_id = open_session(cluster, "client", slice(0), lanes=LANES[:1])
        client.wait_for_announcement(repeat_id, 30)
        with pytest.raises(ConflictError, match="period"):
            client.submit_file(repeat_id, b"lane,cost\na,500\n")
        close_session(cluster, repeat_id)
        shutil.rmtree(config_file.with_name("state"))
        preview = client.preview_file(next_id, b"lane,cost\na,120\nb,220\n")
        assert preview.exposure.remaining_count == second.exposure.remaining_count


@pytest.mark.parametrize("is_light", [True, False])
def test_several_files_are_submitted_together_and_fail_separately(cluster, is_light):
    member = cluster.light_members[1] if is_light else cluster.nodes[-1]
    topics = [f"together-{is_light}-{index}".lower() for index in range(3)]
    first_id, second_id, invalid_id = (open_session(cluster, topic, slice(-1)) for topic in topics)
    costs = {first_id: b"320", invalid_id: b"nine", "0" * 64: b"1", second_id: b"500"}
    with Client.from_config(member.config_file) as client:
        client.wait_for_announcement(invalid_id, 30)
        with pytest.raises(SubmissionsError, match="2 of 4 submissions failed") as failure:
            client.submit_files({key: b"lane,cost\na,%s\n" % cost for key, cost in costs.items()})
        assert list(failure.value.receipts) == [first_id, second_id]
        assert list(map(type, failure.value.errors.values())) == [InvalidInputError, NotFoundError]
        assert client.submit_files({}) == {}
        assert list(client.submit_files({second_id: b"lane,cost\na,600\n"})) == [second_id]
        for session_id, expected_mean in ((first_id, 122), (second_id, 150)):
            close_session(cluster, session_id)
            assert client.wait_for_result(session_id, 60).lanes[0].mean == expected_mean
    close_session(cluster, invalid_id)


def test_one_command_submits_to_several_sessions(cluster, tmp_path):
    first_id, second_id = (open_session(cluster, f"many-{index}") for index in range(2))
    files = [tmp_path / name for name in ("a=1.csv", "b.csv", "invalid.csv")]
    for file, cost in zip(files, ("331", "672", "nine"), strict=True):
        file.write_text(f"lane,cost\na,{cost}\n")
    command = "session", "submit-many", "--config", cluster.light_members[1].config_file
    for pairs, message in (
        ([first_id, files[0]], "expected SESSION=FILE"),
        ([f"{first_id}={files[0]}", f"{first_id[:9]}={files[1]}"], "more than one file"),
        (
            [f"{first_id[:9]}={files[0]}", f"{second_id}={files[2]}"],
            f"1 of 2 submissions failed: session {second_id}",
        ),
    ):
        assert message in run_command(*command, *pairs, expected_code=ExitCode.INVALID_INPUT)
    output = json.loads(run_without_unix_modules(*command, f"{second_id}={files[1]}", "--json"))
    assert (output["receipts"][second_id]["lane_count"], output["errors"]) == (1, {})
    for session_id, expected_mean in ((first_id, 121), (second_id, 152)):
        close_session(cluster, session_id)
        with cluster.nodes[0].create_client() as client:
            assert client.get_result(session_id).lanes[0].mean == expected_mean


def test_second_command_names_the_first_as_the_cause_of_its_timeout(cluster, monkeypatch):
    config_file = Path(cluster.light_members[1].config_file)
    monkeypatch.setattr("peermean.light.store.LOCK_TIMEOUT_SECONDS", 0.1)
    with (
        closing(LightStore(load_config(config_file).state_directory)),
        Client.from_config(config_file) as client,
        pytest.raises(UnavailableError, match="another command or client of this member"),
    ):
        client.list_sessions()


def join_light_member(cluster, directory, name):
    run_without_unix_modules("init", name, "--light", "--directory", directory)
    approve_changes(cluster, "--add", directory / f"{name}.request.json")
    return install_latest_roster(cluster, directory)


def install_latest_roster(cluster, directory):
    run_command("roster", "export", "-o", directory / "roster.json", "-c", cluster.nodes[0].config_file)
    run_without_unix_modules(
        "roster", "install", directory / "roster.json", "-c", directory / "peermean.toml"
    )
    return directory / "peermean.toml"


def submit_costs(config_file, session_id, cost=120):
    with Client.from_config(config_file) as client:
        client.wait_for_announcement(session_id, 30)
        return client.submit_file(session_id, b"lane,cost\na,%d\nb,220\n" % cost)


def test_old_copy_is_noticed_and_charged_and_learns_its_input(cluster, tmp_path, caplog):
    config_file = join_light_member(cluster, tmp_path / "original", "copied")
    old_file = shutil.copytree(config_file.parent, tmp_path / "old") / config_file.name
    first_id = open_session(cluster, "copies", mode="protected")
    submit_costs(config_file, first_id)
    close_session(cluster, first_id)
    second_id = open_session(cluster, "copies", slice(0), mode="protected", period="2")
    assert submit_costs(config_file, second_id).exposure.used_count == 2
    assert OLD_COPY_WARNING not in caplog.messages
    with Client.from_config(old_file) as client:
        assert client.get_session(second_id).input_state == "committed"
        assert client.list_sessions()[-1].input_state == "committed"
    assert OLD_COPY_WARNING in caplog.messages
    caplog.clear()
    assert submit_costs(old_file, second_id).exposure.used_count == 2
    assert "copies" in run_command("node", "exposure", "-c", old_file)
    assert OLD_COPY_WARNING not in caplog.messages
    submit_costs(config_file, second_id)
    assert OLD_COPY_WARNING in caplog.messages
    close_session(cluster, second_id)


def test_rotation_needs_no_operator_and_shuts_out_the_old_key(cluster, tmp_path):
    config_file = join_light_member(cluster, tmp_path / "original", "rotating")
    stolen_file = shutil.copytree(config_file.parent, tmp_path / "stolen") / config_file.name
    session_id, identity = (
        open_session(cluster, "rotation"),
        Identity.load(config_file.with_name("member.key")),
    )
    submit_costs(config_file, session_id, 900)
    proposal_id = run_without_unix_modules("member", "rotate-key", "--propose", "-c", config_file).strip()
    with cluster.nodes[0].create_client() as client:
        wait_for_version(cluster.nodes, client.wait_for_proposal(proposal_id, 60).roster_version)
    submit_costs(config_file, session_id, 210)
    rotated = Identity.load(config_file.with_name("member.key"))
    assert rotated.signing_key != identity.signing_key
    assert rotated.noise_secret == identity.noise_secret
    with Client.from_config(stolen_file) as client, pytest.raises(ForbiddenError, match="newer key"):
        client.withdraw_input(session_id)
    close_session(cluster, session_id)
    with Client.from_config(config_file) as client:
        assert client.wait_for_result(session_id, 60).lanes[0].mean == 110
    submit_costs(config_file, open_session(cluster, "after-rotation", slice(0)), 333)
    error = run_command(
        "member", "rotate-key", "--propose", "-c", config_file, expected_code=ExitCode.INVALID_INPUT
    )
    assert "once in 8 weeks" in error


def test_member_with_a_replaced_key_reads_old_results_and_keeps_its_budget(cluster, tmp_path):
    lost_file = join_light_member(cluster, tmp_path / "lost", "unlucky")
    first_id = open_session(cluster, "lost-key", mode="protected")
    submit_costs(lost_file, first_id)
    run_command("init", "unlucky", "--light", "--directory", tmp_path / "new")
    approve_changes(cluster, "--update", tmp_path / "new" / "unlucky.request.json")
    config_file = install_latest_roster(cluster, tmp_path / "new")
    with pytest.raises(ConflictError, match="a key that it has lost"):
        submit_costs(config_file, first_id)
    close_session(cluster, first_id)
    with Client.from_config(config_file) as client:
        assert "unlucky" in client.wait_for_result(first_id, 60).counted
    second_id = open_session(cluster, "lost-key", slice(0), mode="protected", period="2")
    assert submit_costs(config_file, second_id).exposure.used_count == 2


def test_replaced_key_keeps_its_budget_after_many_sessions_without_it(cluster, tmp_path):
    lost_file = join_light_member(cluster, tmp_path / "lost", "absent")
    first_id = open_session(cluster, "many-sessions", mode="protected")
    submit_costs(lost_file, first_id)
    close_session(cluster, first_id)
    roster = load_latest_roster(load_config(lost_file).roster_directory)

    def cancel_new_session(number):
        with cluster.nodes[0].create_client() as client:
            client.cancel_session(open_session(cluster, "many-sessions", slice(0), period=f"later {number}"))

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(cancel_new_session, range(roster.policy.session_policy.exposure_budget)))
    run_command("init", "absent", "--light", "--directory", tmp_path / "new")
    approve_changes(cluster, "--update", tmp_path / "new" / "absent.request.json")
    config_file = install_latest_roster(cluster, tmp_path / "new")
    last_id = open_session(cluster, "many-sessions", slice(0), mode="protected", period="2")
    assert submit_costs(config_file, last_id).exposure.used_count == 2


def test_invited_light_member_joins_and_submits(cluster, tmp_path):
    with cluster.nodes[0].create_client() as client:
        arguments = "join", client.create_invitation("invited").invitation, "--directory", tmp_path
        run_command(*arguments, "--light", "--outbound-only", expected_code=ExitCode.INVALID_INPUT)
        run_command(*arguments, "--light", "--timeout", 0, expected_code=ExitCode.TIMEOUT)
        (proposal,) = (item for item in client.list_proposals() if item.status == "pending")
    approve_proposal(cluster, proposal.id)
    assert "session list" in run_command(*arguments, "--timeout", 60)
    session_id = open_session(cluster, "invited")
    with Client.from_config(tmp_path / "peermean.toml") as client:
        client.submit_file(session_id, b"lane,cost\na,210\n")
        close_session(cluster, session_id)
        assert client.wait_for_result(session_id, 60).counted[-1] == "invited"
    with cluster.nodes[0].create_client() as client:
        assert client.get_report().session_count


def test_request_fails_at_once_if_its_member_is_expelled_meanwhile(cluster, tmp_path, monkeypatch):
    config_file = join_light_member(cluster, tmp_path, "expelled")
    session_id = open_session(cluster, "expulsion")
    submit_costs(config_file, session_id)
    expelled_at_seconds = []

    async def record_and_expel(*arguments):
        await record_request(*arguments)
        await asyncio.to_thread(approve_changes, cluster, "--expel", "expelled")
        expelled_at_seconds.append(time.monotonic())

    monkeypatch.setattr("peermean.light.sessions.record_request", record_and_expel)
    with pytest.raises(ForbiddenError, match="may be suspended or expelled"):
        submit_costs(config_file, session_id, cost=890)
    assert time.monotonic() - expelled_at_seconds[0] < INPUT_CALL_SECONDS / 2
    close_session(cluster, session_id)
    with cluster.nodes[0].create_client() as client:
        assert client.get_result(session_id).lanes[0].mean == 100


def test_correction_is_not_counted_if_its_key_is_replaced_meanwhile(cluster, tmp_path, monkeypatch):
    config_file = join_light_member(cluster, tmp_path / "old", "replaced")
    run_command("init", "replaced", "--light", "--directory", tmp_path / "new")
    session_id = open_session(cluster, "replacement")
    submit_costs(config_file, session_id)
    request_file = tmp_path / "new" / "replaced.request.json"

    async def record_and_replace(*arguments):
        await record_request(*arguments)
        await asyncio.to_thread(approve_changes, cluster, "--update", request_file)

    monkeypatch.setattr("peermean.light.sessions.record_request", record_and_replace)
    with pytest.raises(ForbiddenError):
        submit_costs(config_file, session_id, cost=890)
    close_session(cluster, session_id)
    with cluster.nodes[0].create_client() as client:
        result = client.get_result(session_id)
    assert (result.counted[-1], result.lanes[0].mean) == ("replaced", 1120 / 11)


def test_suspended_member_keeps_its_earlier_sessions_and_gets_no_later_one(cluster, tmp_path):
    config_file = join_light_member(cluster, tmp_path, "suspended")
    counting_id, other_id = open_session(cluster, "suspension"), open_session(cluster, "withdrawal")
    submit_costs(config_file, counting_id)
    with Client.from_config(config_file) as client:
        client.submit_file(other_id, b"lane,cost\na,777\n")
    approve_changes(cluster, "--suspend", "suspended")
    later_id = open_session(cluster, "after suspension", slice(0))
    with Client.from_config(config_file) as client:
        client.withdraw_input(other_id)
        for session_id in (counting_id, other_id):
            close_session(cluster, session_id)
        result = client.wait_for_result(counting_id, 60)
        assert (result.counted[-1], result.lanes[0].mean) == ("suspended", 1120 / 11)
        assert "suspended" in client.wait_for_result(other_id, 60).excluded
        with pytest.raises(NotFoundError):
            client.get_session(later_id)


def test_sessions_of_a_suspension_hide_no_earlier_one_from_the_list(cluster, tmp_path):
    config_file = join_light_member(cluster, tmp_path, "reinstated")
    earlier_ids = [open_session(cluster, f"before suspension {index}", slice(0)) for index in range(2)]
    approve_changes(cluster, "--suspend", "reinstated")
    for index in range(3):
        open_session(cluster, f"during suspension {index}", slice(0))
    with Client.from_config(config_file) as client:
        page = client.get_session_page(SessionListQuery(limit=2))
        assert {item.id for item in page.sessions} >= set(earlier_ids)
        approve_changes(cluster, "--reinstate", "reinstated")
        client.wait_for_announcement(later_id := open_session(cluster, "reinstatement", slice(0)), 30)
        page = client.get_session_page(SessionListQuery(limit=3))
        assert {item.id for item in page.sessions} == {*earlier_ids, later_id}


def test_stricter_policy_stops_the_inputs_to_an_older_session(cluster):
    session_id, data = open_session(cluster, "stricter"), b"lane,cost\na,777\n"
    with Client.from_config(cluster.light_members[0].config_file) as client:
        client.submit_file(session_id, b"lane,cost\na,654\n")
        approve_changes(cluster, "--contributor-threshold", 6)
        for send_file in (client.submit_file, client.preview_file):
            with pytest.raises(ConflictError, match="stricter contributor_threshold"):
                send_file(session_id, data)
        client.withdraw_input(session_id)
        close_session(cluster, session_id)
        assert "light-0000" in client.wait_for_result(session_id, 60).excluded


def test_new_light_member_follows_the_roster_and_an_expelled_one_is_dropped(cluster, tmp_path):
    directory, config = tmp_path / "small", ("--config", tmp_path / "small" / "peermean.toml")
    run_command("init", "small", "--light", "--directory", directory)
    assert "roster install" in run_command("session", "list", *config, expected_code=ExitCode.FORBIDDEN)
    assert "runs no node" in run_command("node", "run", *config, expected_code=ExitCode.INVALID_INPUT)
    for command in (
        ("node", "dashboard"),
        ("member", "request", "--outbound-only"),
    ):
        assert "needs a node" in run_command(*command, *config, expected_code=ExitCode.FORBIDDEN)
    approve_changes(cluster, "--add", directory / "small.request.json")
    run_command(
        "roster", "export", "--output", tmp_path / "roster.json", "--config", cluster.nodes[0].config_file
    )
    run_command("roster", "install", tmp_path / "roster.json", *config)
    session_id = open_session(cluster, "changes")
    with (
        Client.from_config(config[1]) as small,
        Client.from_config(cluster.light_members[1].config_file) as other,
    ):
        small.submit_file(session_id, b"lane,cost\na,210\n")
        other.submit_file(session_id, b"lane,cost\na,999\n")
        approve_changes(cluster, "--expel", "light-0001")
        with pytest.raises(ForbiddenError, match="expelled"):
            other.withdraw_input(session_id)
        small.submit_file(session_id, b"lane,cost\na,320\n")
        close_session(cluster, session_id)
        result = small.wait_for_result(session_id, 60)
        assert [session.id for session in small.list_sessions()] == [session_id]
    assert (result.counted[-1], result.lanes[0].mean) == ("small", 120)
    assert "expelled" in result.excluded["light-0001"]
