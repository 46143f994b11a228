"""The randomness of a member's input. It derives from the key, so the owner can reproduce the input."""

from peermean.crypto.hashing import compute_digest
from peermean.membership.identity import Identity


def derive_input_secrets(identity: Identity, session_id: bytes) -> tuple[bytes, bytes]:
    """Return the `random_seed` and `member_secret` of `Layout.build_witness`.

    All versions of an input share the seed, because at most one of them is opened.
    """
    return compute_digest("input seed", identity.signing_seed, session_id), identity.noise_secret
