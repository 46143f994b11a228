"""CPU time of the roster operations at 1,000 members, and the links that a change moves.

python -m benchmarks.transport.roster_costs
"""

import contextlib
import tempfile
import time
from pathlib import Path

from peermean.alliance.approvals import Approval, assemble_roster
from peermean.alliance.drafts import RosterChanges, create_next_draft
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster, load_roster, save_roster

MEMBER_COUNT = 1000


@contextlib.contextmanager
def measure_cpu(label):
    start_seconds = time.process_time()
    yield
    print(f"{label}: {(time.process_time() - start_seconds) * 1e3:.1f} ms")


def list_links(roster):
    names = [member.name for member in roster.members]
    return {
        frozenset((names[index], names[other])) for index, row in enumerate(roster.neighbors) for other in row
    }


def main():
    identities = [Identity.generate(f"member-{index:04}") for index in range(MEMBER_COUNT)]
    with measure_cpu("create"):
        roster = create_local_roster(identities, [f"{identity.name}.example:1" for identity in identities])
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "roster.json"
        save_roster(roster, path)
        for label in ("first load", "second load"):
            with measure_cpu(f"{label} of {path.stat().st_size} bytes"):
                load_roster(path)
    request = Identity.generate("new-member").describe_member("new-member.example:1")
    for label, changes in {
        "add one": RosterChanges(added=[request]),
        "expel one": RosterChanges(expelled=["member-0500"]),
        "suspend 100": RosterChanges(suspended=[identity.name for identity in identities[-100:]]),
    }.items():
        draft = create_next_draft(roster, changes)
        digest = draft.compute_statement()
        approvals = [Approval(identity.name, digest, identity.sign_vote(digest)) for identity in identities]
        with measure_cpu(f"{label}, assembly"):
            successor, _ = assemble_roster(draft, approvals, roster)
        old_links, new_links = list_links(roster), list_links(successor)
        print(f"{label}: {len(old_links - new_links)} links removed, {len(new_links - old_links)} added")


if __name__ == "__main__":
    main()
