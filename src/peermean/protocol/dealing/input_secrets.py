"""The randomness of a member's input. It derives from the key, so the owner can reproduce the input."""

from peermean.crypto.hashing import compute_digest
from peermean.membership.identity import Identity


def derive_input_secrets(identity: Identity, instance_id: bytes, session_index: int) -> tuple[bytes, bytes]:
    """Return the `random_seed` and `member_secret` of `Layout.build_witness`."""
    member_secret = compute_digest("member secret", identity.signing_seed)
    return compute_digest("input seed", member_secret, instance_id, session_index), member_secret
