"""`peermean doctor`: find out why a node does not work."""

from typing import Annotated

import typer

from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    ExitCode,
    JsonOption,
    print_json,
    print_table,
)

DEFAULT_PROBE_SECONDS = 5.0
ProbeTimeoutOption = Annotated[float, typer.Option("--timeout", min=0.1, help="Seconds for each probe.")]


def run_doctor(
    probes_all_members: Annotated[
        bool, typer.Option("--all", help="Probe every member, and check the quorums.")
    ] = False,
    timeout_seconds: ProbeTimeoutOption = DEFAULT_PROBE_SECONDS,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Check the keys, disk, roster, node, alerts and neighbors. Exits with 1 if a finding is an error."""
    from peermean.alliance.diagnosis import diagnose_member

    findings = diagnose_member(config_file, timeout_seconds, probes_all_members)
    if as_json:
        print_json({"findings": findings})
    else:
        rows = [
            (
                finding.severity,
                finding.subject,
                finding.message if finding.severity == "ok" else f"{finding.code}: {finding.message}",
            )
            for finding in findings
        ]
        print_table(("severity", "subject", "finding"), rows)
    if any(finding.severity == "error" for finding in findings):
        raise typer.Exit(ExitCode.FAILURE)
