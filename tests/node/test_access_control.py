"""Named tokens, the audit log, TLS for the API and encrypted backups, on node processes."""

import datetime
import json
import subprocess
import sys
from pathlib import Path

import httpx
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from peermean.api.config import load_config, save_config
from peermean.api.tokens import ROLES, TokenDirectory
from peermean.cli.common import ExitCode
from peermean.client import Client
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import UnavailableError
from peermean.owner.endpoints import ENDPOINTS
from tests.cli.support import run_command
from tests.node.support import run_cluster, wait_until

COST = "1873.25"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def session_id(cluster):
    clients = [node.create_client() for node in cluster.nodes]
    lanes = [{"lane": "A", "min": 400, "max": 6000}]
    session_id = clients[0].create_session(
        {"topic": "van", "period": "2027-01", "lanes": lanes, "mode": "exact"}
    )
    for index, client in enumerate(clients):
        wait_until(client.list_sessions)
        client.submit_file(session_id, f"lane,cost\nA,{COST if index == 0 else 1000 + index}\n".encode())
    clients[0].close_session(session_id)
    for client in clients:
        client.wait_for_result(session_id)
    return session_id


def run_node_command(node, *arguments, **options):
    return run_command(*arguments, "--config", node.config_file, **options).strip()


def send_request(node, token, path, method="GET"):
    headers = {"Authorization": f"Bearer {token}"}
    return httpx.request(method, node.api_url + path, headers=headers, trust_env=False, timeout=60)


def read_audit_events(node, token_name):
    records = [
        json.loads(line) for line in node.log_file.read_text().splitlines() if "peermean.audit" in line
    ]
    return [(item["event"], item["operation"]) for item in records if item["token"] == token_name]


def test_each_role_reaches_only_its_operations_and_a_viewer_no_cost(cluster, session_id):
    node, allowed, texts = cluster.nodes[0], {}, {}
    for role in ROLES[:3]:
        token = run_node_command(node, "token", "create", f"all-{role}", "--role", role)
        responses = {
            item.operation: send_request(
                node,
                token,
                item.path.replace("{id}", session_id) + "?topic=van" * (item.operation == "get_history"),
                item.method,
            )
            for item in ENDPOINTS
        }
        allowed[role] = {name for name, response in responses.items() if response.status_code != 403}
        texts[role] = {name for name, response in responses.items() if COST in response.text}
    assert allowed["metrics"] == {"get_health", "get_metrics"}
    assert allowed["viewer"] >= {"get_result", "get_comparison", "get_history", "list_sessions"}
    assert allowed["viewer"] <= {item.operation for item in ENDPOINTS if item.method == "GET"}
    cost_operations = {
        "approve_terms",
        "get_input",
        "get_contribution",
        "preview_input",
        "preview_layout",
        "submit_input",
        "withdraw_input",
    }
    cost_operations |= {"get_pass_question", "answer_pass"}
    assert allowed["submitter"] - allowed["viewer"] == cost_operations
    assert texts["submitter"] >= {"get_input", "get_comparison", "get_history"}
    assert not texts["viewer"]


@pytest.mark.parametrize("query", ["own_costs=true", "own_costs=1", "own_costs=false&own_costs=TRUE"])
def test_viewer_cannot_request_own_costs(cluster, session_id, query):
    node = cluster.nodes[1]
    token = run_node_command(node, "token", "create", f"viewer-{len(query)}", "--role", "viewer")
    for path in (f"/v1/sessions/{session_id}/comparison?", "/v1/history?topic=van&", "/v1/node?"):
        assert send_request(node, token, path + query).status_code == 403


def test_token_is_logged_by_name_and_ends_with_its_revocation(cluster, session_id):
    node, path = cluster.nodes[0], f"/v1/sessions/{session_id}"
    create = ("token", "create", "pricing", "--role", "submitter")
    token = run_node_command(node, *create)
    run_node_command(node, *create, expected_code=ExitCode.CONFLICT)
    run_node_command(node, "token", "create", "../x", "--role", "admin", expected_code=ExitCode.INVALID_INPUT)
    for method, suffix in (("GET", ""), ("GET", "/input"), ("DELETE", "/input"), ("POST", "/close")):
        send_request(node, token, path + suffix, method)
    expected = [
        ("costs read", "get_input"),
        ("change of costs requested", "withdraw_input"),
        ("request denied", "close_session"),
    ]
    wait_until(lambda: read_audit_events(node, "pricing") == expected)
    files = [node.log_file, *load_config(Path(node.config_file)).token_directory.iterdir()]
    assert not any(token in file.name + file.read_text() for file in files)
    assert "pricing" in run_node_command(node, "token", "list")
    run_node_command(node, "token", "revoke", "pricing")
    assert send_request(node, token, path).status_code == 401
    run_node_command(node, "token", "revoke", "pricing", expected_code=ExitCode.NOT_FOUND)


def test_encrypted_backup_decrypts_only_whole_and_with_its_key(cluster, session_id, tmp_path):
    node, backup_file, output_file = cluster.nodes[2], tmp_path / "backup.age", tmp_path / "store.db"
    recipient, _ = (run_command("node", "backup-key", tmp_path / name).strip() for name in ("key", "other"))
    invalid = {"expected_code": ExitCode.INVALID_INPUT}
    run_node_command(node, "node", "backup", backup_file, "--recipient", "age1", **invalid)
    run_node_command(node, "node", "backup", backup_file, "--recipient", recipient)
    assert session_id.encode() not in backup_file.read_bytes()
    (tmp_path / "truncated").write_bytes(backup_file.read_bytes()[:-20])
    for name, key_name in (("truncated", "key"), ("backup.age", "other"), ("backup.age", "truncated")):
        run_command(
            "node", "decrypt-backup", tmp_path / name, output_file, "--key", tmp_path / key_name, **invalid
        )
        assert not output_file.exists()
    run_command("node", "decrypt-backup", backup_file, output_file, "--key", tmp_path / "key")
    assert session_id.encode() in output_file.read_bytes()


def write_certificate(directory):
    directory.mkdir()
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name, day = x509.Name.from_rfc4514_string("CN=node.example"), datetime.timedelta(days=1)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    encoding = serialization.Encoding.PEM
    (directory / "api.crt").write_bytes(certificate.sign(key, hashes.SHA256()).public_bytes(encoding))
    (directory / "api.key").write_bytes(
        key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return directory / "api.crt", directory / "api.key"


def test_api_uses_tls_and_the_client_trusts_only_its_certificate(tmp_path, request):
    node = create_cluster(tmp_path / "cluster", create_plan(9, seed=2)).nodes[0]
    config_file = Path(node.config_file)
    certificate_file, key_file = write_certificate(tmp_path / "own")
    config = replace(load_config(config_file), api_certificate_file=certificate_file, api_key_file=key_file)
    save_config(config, config_file)
    process = subprocess.Popen([sys.executable, "-m", "peermean", "node", "run", "--config", config_file])
    request.addfinalizer(lambda: (process.kill(), process.wait()))
    with Client.from_config(config_file) as client:
        assert wait_until(client.get_node).name == node.name
        assert "https://" in run_node_command(node, "node", "dashboard")
        assert "Health:" in run_node_command(node, "node", "status")
        other_file, _ = write_certificate(tmp_path / "other")
        for other in (
            node.create_client(),
            Client(config.api_url, config.token, certificate_file=other_file),
        ):
            with other, pytest.raises(UnavailableError):
                other.get_node()


def test_damaged_token_file_does_not_prevent_revoking_another_token(tmp_path):
    tokens = TokenDirectory(tmp_path)
    token = tokens.create_token("analyst", "viewer")
    (tmp_path / "damaged.json").write_text("{")
    tokens.revoke_token("analyst")
    assert tokens.find_token(token) is None
