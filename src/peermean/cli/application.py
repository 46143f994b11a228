"""The commands of `peermean`, and its exit codes.

A command imports the protocol only when it runs, because loading the compiled kernels takes about a second.
"""

import sys
from typing import Annotated

import typer

from peermean import errors
from peermean.cli import (
    announcements,
    comparisons,
    contributions,
    organizing,
    prices,
    results,
    sessions,
    terms,
)
from peermean.cli.common import ExitCode, escape_text
from peermean.client import SessionRefusedError, WaitTimeoutError

EXIT_CODES: dict[type[errors.PeermeanError], ExitCode] = {
    errors.InvalidInputError: ExitCode.INVALID_INPUT,
    errors.NotFoundError: ExitCode.NOT_FOUND,
    errors.ForbiddenError: ExitCode.FORBIDDEN,
    errors.ConflictError: ExitCode.CONFLICT,
    errors.LimitExceededError: ExitCode.LIMIT_EXCEEDED,
    errors.UnavailableError: ExitCode.UNAVAILABLE,
    SessionRefusedError: ExitCode.REFUSED,
    WaitTimeoutError: ExitCode.TIMEOUT,
}
_MEMBERSHIP_COMMAND_NAMES = ("app", "doctor", "init", "join", "member", "roster", "verify")
"""A light member runs them too, so they import no module that only Unix has."""

sessions.app.command("create")(announcements.create_session)
sessions.app.command("turnout")(organizing.show_turnout)
sessions.app.command("schedule")(organizing.schedule_topic)
sessions.app.command("unschedule")(organizing.unschedule_topic)
sessions.app.command("schedules")(organizing.list_schedules)
sessions.app.command("fetch-earlier")(organizing.fetch_earlier_results)
sessions.app.command("terms")(terms.review_terms)
sessions.app.command("result")(results.show_result)
sessions.app.command("prices")(prices.show_prices)
sessions.app.command("contribution")(contributions.show_contribution)
sessions.app.command("compare")(comparisons.compare_session)
sessions.app.command("history")(comparisons.show_history)
sessions.app.command("propose-ranges")(results.propose_next_ranges)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"peermean {version('peermean')}")
        raise typer.Exit


def parse_global_options(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    """Private, attack-resistant averages and joint prices on a peer-to-peer network."""


def create_application(command_name: str | None) -> typer.Typer:
    """Return the commands. `session` starts faster without the others, and `node` needs no test tools."""
    app = typer.Typer(no_args_is_help=True, pretty_exceptions_enable=False, add_completion=False)
    app.callback()(parse_global_options)
    app.add_typer(sessions.app, name="session")
    if command_name == "session":
        return app
    if command_name not in _MEMBERSHIP_COMMAND_NAMES:
        _add_node_commands(app)
    if command_name == "node":
        return app
    _add_membership_commands(app)
    if command_name not in _MEMBERSHIP_COMMAND_NAMES:
        _add_tool_commands(app)
    return app


def _add_node_commands(app: typer.Typer) -> None:
    from peermean.cli import backups, node

    node.app.command("backup")(backups.write_backup)
    node.app.command("backup-key")(backups.write_backup_key)
    node.app.command("decrypt-backup")(backups.write_decrypted_backup)
    app.add_typer(node.app, name="node")


def _add_membership_commands(app: typer.Typer) -> None:
    from peermean.cli import doctor, light_app, member_setup, proposals, roster, seeding

    roster.app.command("propose")(proposals.propose_changes)
    roster.app.command("pending")(proposals.list_pending_proposals)
    roster.app.command("veto")(proposals.veto_proposal)
    roster.app.command("wait")(proposals.wait_for_proposal)
    roster.app.command("invite")(proposals.create_invitation)
    roster.app.command("seed")(seeding.sign_graph_seed)
    roster.app.command("finish")(seeding.finish_first_roster)
    app.add_typer(roster.app, name="roster")
    app.add_typer(member_setup.app, name="member")
    app.command("init")(member_setup.initialize_member)
    app.command("join")(member_setup.join_by_invitation)
    app.command("app")(light_app.run_app)
    app.command("doctor")(doctor.run_doctor)
    app.command("verify")(results.verify_result)


def _add_tool_commands(app: typer.Typer) -> None:
    from peermean.cli import alliance, cluster, demo, tokens

    app.add_typer(alliance.app, name="alliance")
    app.add_typer(tokens.app, name="token")
    app.add_typer(cluster.app, name="cluster")
    app.command("demo")(demo.run_demo)


def run_application() -> None:
    try:
        create_application(sys.argv[1] if len(sys.argv) > 1 else None)()
    except errors.PeermeanError as error:
        print(f"error: {escape_text(str(error))}", file=sys.stderr)
        codes = (code for error_class, code in EXIT_CODES.items() if isinstance(error, error_class))
        sys.exit(next(codes, ExitCode.FAILURE))
