"""The rules for a roster version 1 that some of its members have not approved.

If the approvals seeded the graph, the assembler could try their subsets offline. The seed therefore comes
from a second round: its signers are fixed before they sign, and they sign only an approved draft.

- The draft names a committee, which a hash of the rest of the draft determines.
- More than two thirds of the committee sign the seed, and each signs for one set of signers only. Two such
  sets share more than a third of the committee, so a second graph needs an honest member to sign twice.
"""

import math
from collections.abc import Sequence

from peermean.crypto.hashing import compute_digest

MAX_COMMITTEE_SIZE = 64
MIN_APPROVED_SHARE = 0.75
"""Exceeds a quorum, and leaves no more members absent than a session tolerates."""


def select_committee(names: Sequence[str], draft_digest: bytes) -> tuple[str, ...]:
    """`draft_digest` is the statement of the draft with empty `seed_signers`."""
    ranked_names = sorted(names, key=lambda name: compute_digest("seed committee", draft_digest, name))
    return tuple(ranked_names[:MAX_COMMITTEE_SIZE])


def get_approval_threshold(member_count: int) -> int:
    return math.ceil(MIN_APPROVED_SHARE * member_count)


def get_seed_signer_count(committee: Sequence[str]) -> int:
    return 2 * len(committee) // 3 + 1


def compute_seed_statement(draft_digest: bytes, seed_signers: Sequence[str]) -> bytes:
    return compute_digest("founding seed", draft_digest, sorted(seed_signers))
