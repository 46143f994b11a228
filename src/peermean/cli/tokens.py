"""`peermean token`: named API tokens with roles. The commands need no running node."""

from datetime import UTC, datetime
from typing import Annotated

import typer

from peermean.api.config import load_config
from peermean.api.tokens import Role, TokenDirectory
from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption, JsonOption, print_json, print_table

app = typer.Typer(no_args_is_help=True, help="Give programs and colleagues limited access to your node.")


@app.command("create")
def create_token(
    name: Annotated[str, typer.Argument(help="Who uses it. The log shows this name.")],
    role: Annotated[Role, typer.Option(help="A viewer sees results, but not your own costs.")],
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Print a new token, which works at once. It cannot be shown again."""
    print(TokenDirectory(load_config(config_file).token_directory).create_token(name, role))


@app.command("revoke")
def revoke_token(name: str, config_file: ConfigOption = DEFAULT_CONFIG_FILE) -> None:
    """End a token's access at once."""
    TokenDirectory(load_config(config_file).token_directory).revoke_token(name)


@app.command("list")
def list_tokens(config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False) -> None:
    """List the named tokens."""
    tokens = TokenDirectory(load_config(config_file).token_directory).list_tokens()
    if as_json:
        print_json(tokens)
        return
    rows = (
        (item.name, item.role, item.created_at and f"{datetime.fromtimestamp(item.created_at, UTC):%Y-%m-%d}")
        for item in tokens
    )
    print_table(("name", "role", "created"), rows)
