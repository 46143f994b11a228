"""A light member needs nothing that only Linux has. Each test mocks one difference of another host."""

import os
import ssl
import stat
import subprocess
import sys
from pathlib import Path

import pytest

from peermean.cli import host_check
from peermean.documents import write_file_atomically
from peermean.errors import InvalidInputError, UnavailableError
from peermean.membership.identity import Identity
from peermean.network.tls import create_client_context

HELP_WITHOUT_UNIX_MODULES = """
import asyncio, subprocess, sys
sys.modules.update(dict.fromkeys(("fcntl", "resource", "uvloop")))
from peermean.cli.application import run_application
sys.argv = ["peermean", "--help"]
run_application()
"""


def test_tls_key_is_loaded_from_an_encrypted_file_without_dev_fd(monkeypatch):
    load_chain, loaded_files = ssl.SSLContext.load_cert_chain, {}

    def load_chain_without_dev_fd(context, path, *arguments, **options):
        if str(path).startswith("/dev/fd/"):
            raise FileNotFoundError
        load_chain(context, path, *arguments, **options)
        loaded_files[path] = path.read_text()

    monkeypatch.setattr(ssl.SSLContext, "load_cert_chain", load_chain_without_dev_fd)
    create_client_context(Identity.generate("acme"))
    ((path, text),) = loaded_files.items()
    assert "BEGIN ENCRYPTED PRIVATE KEY" in text
    assert not path.parent.exists()


def test_file_is_written_without_fchmod_or_directory_descriptors(monkeypatch, tmp_path):
    open_descriptor = os.open

    def open_only_files(path, *arguments):
        if os.path.isdir(path):
            raise PermissionError
        return open_descriptor(path, *arguments)

    monkeypatch.delattr(os, "fchmod")
    monkeypatch.setattr(os, "open", open_only_files)
    write_file_atomically(tmp_path / "file", b"data", 0o640)
    assert (tmp_path / "file").read_bytes() == b"data"
    assert stat.S_IMODE((tmp_path / "file").stat().st_mode) == 0o640


def test_key_file_mode_is_checked_only_where_files_have_modes(monkeypatch, tmp_path):
    Identity.generate("acme").save(path := tmp_path / "member.key")
    path.chmod(0o666)
    with pytest.raises(InvalidInputError, match="chmod 600"):
        Identity.load(path)
    status = path.stat()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "stat", lambda _: status)
        identity = Identity.load(path)
    assert identity.name == "acme"


def test_help_needs_no_unix_module():
    assert "cluster" in subprocess.check_output([sys.executable, "-c", HELP_WITHOUT_UNIX_MODULES], text=True)


def test_node_without_proc_gets_an_error_that_names_it(monkeypatch, tmp_path):
    host_check.check_node_host()
    monkeypatch.setattr(host_check, "PROCESS_DIRECTORY", tmp_path / "missing")
    with pytest.raises(UnavailableError, match="mount -t proc"):
        host_check.check_node_host()
