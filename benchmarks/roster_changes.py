"""The CPU time and the bytes of daily roster changes: `python -m benchmarks.roster_changes`.

It applies decided amendments to a large roster, and then spreads one proposal in the simulator.
"""

import argparse
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from peermean.membership.amendments import apply_decision
from peermean.membership.changes import RosterChanges
from peermean.membership.identity import Identity
from peermean.membership.proposals import create_proposal
from peermean.membership.roster import Roster, create_local_roster
from peermean.membership.roster_directory import list_roster_paths, write_roster_file
from peermean.testing.amendments import approve_proposal, decide_amendment
from peermean.testing.proposal_network import ProposalNetwork

_LOAD_SCRIPT = """
import pathlib, resource, sys, time
from peermean.membership.roster import load_roster
from peermean.membership.roster_directory import list_roster_paths, load_roster_directory
directory, start_seconds = pathlib.Path(sys.argv[1]), time.process_time()
get_megabytes = lambda: int(open("/proc/self/statm").read().split()[1]) * resource.getpagesize() / 1e6
start_megabytes = get_megabytes()
paths = list_roster_paths(directory)
rosters = load_roster_directory(directory) if sys.argv[2] == "all" else load_roster(paths[int(sys.argv[2])])
print(f"{time.process_time() - start_seconds:.1f} s, {get_megabytes() - start_megabytes:.0f} MB")
"""


def measure_seconds(action: Callable[[], object]) -> float:
    start_seconds = time.process_time()
    action()
    return time.process_time() - start_seconds


def measure_history(full_count: int, light_count: int, version_count: int, directory: Path) -> None:
    """Each version replaces 6 light members, and two of three replace a full one too: a quarter a year."""
    generator, identities = random.Random(0), dict[str, Identity]()

    def create_identity() -> Identity:
        name = f"carrier-{generator.getrandbits(48):012x}"
        identities[name] = Identity.from_seed(name, generator.randbytes(32))
        return identities[name]

    def create_changes(roster: Roster) -> RosterChanges:
        added = [create_identity() for _ in range(7)]
        expelled = [item.name for item in generator.sample(roster.light_members, 6)]
        light_records = [item.describe_light_member() for item in added[1:]]
        if roster.version % 3 == 0:
            return RosterChanges(added=light_records, expelled=expelled)
        candidates = [item.name for item in roster.members if item.name not in roster.policy.organizers]
        record = added[0].describe_member(f"{added[0].name}.example:7400")
        return RosterChanges(
            added=[record, *light_records], expelled=[generator.choice(candidates), *expelled]
        )

    founders = [create_identity() for _ in range(full_count)]
    addresses = [f"{item.name}.example:7400" for item in founders]
    roster = create_local_roster(
        founders, addresses, light_identities=[create_identity() for _ in range(light_count)]
    )
    write_roster_file(directory, roster)
    seconds, sizes = list[float](), list[int]()
    for day in range(version_count):
        proposal = create_proposal(roster, founders[0], create_changes(roster), 86_400 * day)
        decision = decide_amendment(roster, identities, approve_proposal(roster, identities, proposal))
        # The copy is in no cache of derived versions.
        seconds.append(measure_seconds(partial(apply_decision, Roster(roster.document), decision)))
        sizes.append(len(msgspec.msgpack.encode(decision)))
        write_roster_file(directory, roster := apply_decision(roster, decision))
    paths = list_roster_paths(directory)
    whole_size = len(msgspec.msgpack.encode(roster.document))
    print(f"Whole roster: {whole_size:,} bytes, {paths[0].stat().st_size:,} as a file")
    print(f"Decision: median {statistics.median(sizes):,.0f} bytes")
    print(f"Verifying and applying it: median {statistics.median(seconds):.3f} s, max {max(seconds):.3f} s")
    print(f"Directory of {len(paths)} versions: {sum(path.stat().st_size for path in paths):,} bytes")
    for label, argument in (("the first version", "0"), ("the last version", "-1"), ("all versions", "all")):
        output = subprocess.check_output([sys.executable, "-c", _LOAD_SCRIPT, directory, argument], text=True)
        print(f"A new process loads {label}: {output.strip()}")


def measure_spreading(member_count: int) -> None:
    network = ProposalNetwork(member_count)
    simulation, byte_counts = network.simulation, [0] * member_count
    simulation.run_for(3)

    def count_bytes(source: int, destination: int, frame: bytes) -> None:
        if isinstance(tag := msgspec.msgpack.decode(frame)[0], int) and tag >= 170:
            byte_counts[source] += len(frame)

    simulation.frame_listeners.append(count_bytes)
    proposal_id = network.propose_changes(0, expelled=[network.roster.members[-1].name])
    for member in range(network.roster.quorum):
        network.give_verdicts(proposal_id, [member])
    approved_at_seconds = simulation.now_seconds
    for member in network.members:
        network.wait_for_amendment([member])
    print(
        f"One proposal among {member_count}: every member has the amendment "
        f"{simulation.now_seconds - approved_at_seconds:.1f} simulated s after the last approval, and sent "
        f"{statistics.mean(byte_counts):,.0f} bytes, at most {max(byte_counts):,}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--light-members", type=int, default=9000)
    parser.add_argument("--versions", type=int, default=365)
    parser.add_argument("--simulated-members", type=int, default=1000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_history(arguments.members, arguments.light_members, arguments.versions, Path(directory))
    measure_spreading(arguments.simulated_members)


if __name__ == "__main__":
    main()
