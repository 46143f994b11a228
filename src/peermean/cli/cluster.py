"""`peermean cluster`: test clusters in which every node is its own process."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from peermean.addresses import LOOPBACK_HOST
from peermean.cli.common import JsonOption, print_json, print_table
from peermean.cli.host_check import check_node_host
from peermean.cli.progress import show_activity
from peermean.errors import InvalidInputError
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION

if TYPE_CHECKING:
    from peermean.cluster.processes import Cluster

app = typer.Typer(no_args_is_help=True, help="Run a test cluster.")

DirectoryOption = Annotated[Path, typer.Option("--directory", help="The cluster's directory.")]
_SEVERAL_HOSTS = "Several hosts"


@app.command("up")
def start_cluster(
    directory: DirectoryOption,
    node_count: Annotated[int, typer.Option("--nodes", min=1, help="Number of nodes.")],
    degree: Annotated[int, typer.Option(help="Neighbors per node.")] = 8,
    organizer_count: Annotated[
        int, typer.Option("--organizers", min=1, help="Number of organizers, which are the first nodes.")
    ] = 1,
    light_member_count: Annotated[
        int, typer.Option("--light-members", min=0, help="Number of members that run no node.")
    ] = 0,
    protocol_version: Annotated[
        int, typer.Option(help="Choose the older one to run nodes of the previous release too.")
    ] = NEWEST_PROTOCOL_VERSION,
    cheaters: Annotated[
        list[str] | None, typer.Option(metavar="STRATEGY=COUNT", help="Cheating nodes; repeatable.")
    ] = None,
    seed: Annotated[
        int | None, typer.Option(help="Determines keys, tokens and graph; default: random.")
    ] = None,
    hosts: Annotated[
        str, typer.Option(help="Comma-separated addresses of all hosts.", rich_help_panel=_SEVERAL_HOSTS)
    ] = LOOPBACK_HOST,
    host_index: Annotated[
        int, typer.Option(help="Index of this host in --hosts.", rich_help_panel=_SEVERAL_HOSTS)
    ] = 0,
    api_host: Annotated[
        str, typer.Option(help="Interface of the nodes' APIs.", rich_help_panel=_SEVERAL_HOSTS)
    ] = LOOPBACK_HOST,
    first_port: Annotated[
        int | None, typer.Option(help="First port; default: a free range.", rich_help_panel=_SEVERAL_HOSTS)
    ] = None,
) -> None:
    """Create a cluster, start its nodes, and return when they are ready."""
    check_node_host()
    from peermean.cluster.plan import create_plan
    from peermean.cluster.processes import create_cluster

    cheater_counts = _parse_cheaters(cheaters or [])
    with show_activity(f"Starting {node_count} nodes"):
        plan = create_plan(
            node_count,
            degree,
            cheater_counts,
            seed,
            tuple(hosts.split(",")),
            api_host,
            first_port,
            organizer_count,
            light_member_count,
            protocol_version,
        )
        cluster = create_cluster(directory, plan, host_index)
        try:
            cluster.start()
        except BaseException:
            cluster.stop()
            raise
    print(f"{len(cluster.nodes)} nodes are ready; they are listed in {cluster.directory / 'cluster.json'}")
    print(f"To use the first: export PEERMEAN_CONFIG={cluster.nodes[0].config_file}")


@app.command("restart")
def restart_nodes(
    directory: DirectoryOption,
    names: Annotated[
        list[str] | None, typer.Option("--node", help="A node; repeatable. Default: all.")
    ] = None,
) -> None:
    """Start dead nodes, and return when they are ready. --node also upgrades a running node."""
    cluster = _open_cluster(directory)
    with show_activity("Starting nodes"):
        if replaced_names := cluster.list_nodes_of_other_releases(names or ()):
            cluster.stop(replaced_names)
        started_names = cluster.start(names or ())
    print(f"Nodes started: {len(started_names)}")


@app.command("down")
def stop_cluster(directory: DirectoryOption) -> None:
    """Stop every node, paused ones included. The directory is kept."""
    with show_activity("Stopping nodes"):
        _open_cluster(directory).stop()
    print("All nodes have stopped")


@app.command("status")
def show_cluster(directory: DirectoryOption, as_json: JsonOption = False) -> None:
    """List the nodes, with the pid of each that has a process."""
    columns = ("name", "pid", "api_url", "cheater")
    rows = [
        (node.name, node.get_running_pid(), node.api_url, node.cheater)
        for node in _open_cluster(directory).nodes
    ]
    if as_json:
        print_json([dict(zip(columns, row, strict=True)) for row in rows])
    else:
        print_table(columns, rows)


def _open_cluster(directory: Path) -> "Cluster":
    """The import is late, because `peermean --help` loads this module on every platform."""
    check_node_host()
    from peermean.cluster.processes import Cluster

    return Cluster(directory)


def _parse_cheaters(arguments: list[str]) -> dict[str, int]:
    counts: dict[str, int] = {}
    for argument in arguments:
        strategy, _, count = argument.partition("=")
        if not count.isdecimal():
            raise InvalidInputError(f"--cheaters {argument!r} is not STRATEGY=COUNT")
        counts[strategy] = counts.get(strategy, 0) + int(count)
    return counts
