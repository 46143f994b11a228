"""The randomness of a member's input. It derives from the key, so the owner can reproduce the input."""

from peermean.crypto.hashing import compute_digest
from peermean.membership.identity import Identity


def derive_input_secrets(identity: Identity, instance_id: bytes, session_index: int) -> tuple[bytes, bytes]:
    """Return the `random_seed` and `member_secret` of `Layout.build_witness`."""
    return compute_digest(
        "input seed", identity.signing_seed, instance_id, session_index
    ), identity.noise_secret
