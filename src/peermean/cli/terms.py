"""`peermean session terms`: review what a session's organizer has changed, and approve it."""

from typing import Annotated

import typer

from peermean.api.terms import TermsReview
from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    JsonOption,
    escape_text,
    print_json,
    print_table,
)
from peermean.cli.sessions import SessionArgument, resolve_session_id
from peermean.client import Client

APPROVAL_ID_LENGTH = 16


def review_terms(
    session: SessionArgument,
    lists_all: Annotated[bool, typer.Option("--all", help="List every term, not only the changes.")] = False,
    approves: Annotated[bool, typer.Option("--approve", help="Approve the session's terms.")] = False,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Show how a session's terms differ from those of your last submission to its topic."""
    with Client.connect_for_command(config_file) as client:
        session_id = resolve_session_id(client, session)
        if approves:
            client.approve_terms(session_id)
        review = client.get_terms(session_id, lists_all)
    (print_json if as_json else _print_review)(review)


def _print_review(review: TermsReview) -> None:
    has_previous = review.previous_period is not None
    value_titles = [escape_text(f"before ({review.previous_period})"), "now"] if has_previous else ["now"]
    first_index = 0 if has_previous else 1
    if review.changes:
        rows = ((item.term, item.lane, *(item.old, item.new)[first_index:]) for item in review.changes)
        print_table(("term", "lane", *value_titles), rows)
    if markets := [
        item for item in review.markets if item.old != item.new or not review.are_markets_approved
    ]:
        print("\nMarkets:" if review.changes else "Markets:")
        rows = ((item.location, *(item.old, item.new)[first_index:]) for item in markets)
        print_table(("location", *value_titles), rows)
    if not review.changes and not markets:
        print(escape_text(f"No term has changed since your submission for {review.previous_period}."))
    command = f"peermean session terms {review.session[:APPROVAL_ID_LENGTH]} --approve"
    if review.is_approved:
        print("\nYou have approved these terms.")
    elif review.needs_review or not has_previous:
        print(f"\nTo approve these terms, run `{command}`.")
