"""Diffie-Hellman in the prime-order subgroup of Curve25519, with proofs of possession and of the result.

Keys and exchanges are X25519, as in the roster; its clamped scalars clear the cofactor. The proofs need point
addition, so they use the Edwards form of the same points, where libsodium checks subgroup membership.
An X25519 key has two Edwards forms, P and -P, and both lead to the same shared secret.
"""

from blake3 import blake3
from nacl import bindings as sodium
from nacl.exceptions import CryptoError

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import SIGNATURE_SIZE, SigningKey, verify_signature
from peermean.decoding import ProtocolViolationError
from peermean.errors import InvalidInputError

KEY_SIZE = 32
POSSESSION_PROOF_SIZE = KEY_SIZE + SIGNATURE_SIZE
EXCHANGE_PROOF_SIZE = 4 * KEY_SIZE
_MIXED_ORDER_POINT = bytes.fromhex("95" + "99" * 31)
"""The sum of the generator and the point of order 2."""


class ExchangeKey:
    """An X25519 key pair with the 32-byte `secret`."""

    def __init__(self, secret: bytes) -> None:
        if len(secret) != KEY_SIZE:
            raise ValueError(f"secret has {len(secret)} bytes, expected {KEY_SIZE}")
        self._secret = secret
        self.public_key = sodium.crypto_scalarmult_base(secret)
        self._last_secrets: dict[bytes, bytes] = {}
        """The last result, by peer key. A holder of several share indexes needs it once for each."""

    def compute_shared_secret(self, peer_key: bytes) -> bytes:
        if peer_key not in self._last_secrets:
            if len(peer_key) != KEY_SIZE:
                raise ProtocolViolationError(
                    f"an exchange key has {len(peer_key)} bytes, expected {KEY_SIZE}"
                )
            try:
                secret = sodium.crypto_scalarmult(self._secret, peer_key)
            except CryptoError as error:
                raise ProtocolViolationError("an exchange key has a small order") from error
            self._last_secrets = {peer_key: secret}
        return self._last_secrets[peer_key]

    def prove_shared_secret(self, peer_key: bytes, possession_proof: bytes, digest: bytes) -> bytes:
        """Disclose the secret shared with a one-time key, with a Chaum-Pedersen proof of equal logarithms.

        The owner of `peer_key` must have signed `digest`. Otherwise this would decrypt other dealers' shares.
        """
        peer_point = verify_possession_proof(peer_key, possession_proof, digest)
        clamped = int.from_bytes(self._secret, "little") & (2**254 - 8) | 2**254
        scalar = sodium.crypto_core_ed25519_scalar_reduce(clamped.to_bytes(64, "little"))
        nonce = _derive_scalar("sharing/exchange nonce", self._secret, peer_point, digest)
        points = _multiply_bases(scalar, peer_point)
        challenge = _derive_challenge(digest, peer_point, *points, *_multiply_bases(nonce, peer_point))
        product = sodium.crypto_core_ed25519_scalar_mul(challenge, scalar)
        return b"".join((*points, challenge, sodium.crypto_core_ed25519_scalar_add(nonce, product)))


class OneTimeKey(ExchangeKey):
    """A dealer's key for one sharing. An Ed25519 signature with the same scalar proves possession."""

    def __init__(self, random_seed: bytes) -> None:
        self._signing_key = SigningKey(random_seed)
        super().__init__(
            sodium.crypto_sign_ed25519_sk_to_curve25519(random_seed + self._signing_key.public_key)
        )

    def prove_possession(self, digest: bytes) -> bytes:
        return self._signing_key.public_key + self._signing_key.sign(digest)


def verify_possession_proof(public_key: bytes, proof: bytes, digest: bytes) -> bytes:
    """Return the Edwards form of `public_key`, or raise unless its owner has signed `digest`."""
    point, signature = proof[:KEY_SIZE], proof[KEY_SIZE:]
    if not verify_signature(point, digest, signature) or _convert_point(point) != public_key:
        raise ProtocolViolationError("the one-time key has an invalid possession_proof")
    return point


def verify_shared_secret(
    prover_key: bytes, peer_key: bytes, possession_proof: bytes, digest: bytes, proof: bytes
) -> bytes:
    """Return the secret that `proof`, a result of `prove_shared_secret`, discloses."""
    if len(proof) != EXCHANGE_PROOF_SIZE:
        raise ProtocolViolationError(f"exchange proof has {len(proof)} bytes, expected {EXCHANGE_PROOF_SIZE}")
    peer_point = verify_possession_proof(peer_key, possession_proof, digest)
    *points, challenge, response = (
        proof[start : start + KEY_SIZE] for start in range(0, len(proof), KEY_SIZE)
    )
    try:
        nonce_points = [
            sodium.crypto_core_ed25519_sub(
                product, sodium.crypto_scalarmult_ed25519_noclamp(challenge, point)
            )
            for product, point in zip(_multiply_bases(response, peer_point), points, strict=True)
        ]
    except CryptoError as error:
        raise ProtocolViolationError("exchange proof has an invalid point or scalar") from error
    if (
        response != sodium.crypto_core_ed25519_scalar_reduce(response + bytes(KEY_SIZE))
        or challenge != _derive_challenge(digest, peer_point, *points, *nonce_points)
        or _convert_point(points[0]) != prover_key
    ):
        raise ProtocolViolationError("exchange proof is invalid")
    return _convert_point(points[1])


def _convert_point(point: bytes) -> bytes:
    try:
        return sodium.crypto_sign_ed25519_pk_to_curve25519(point)
    except CryptoError as error:
        raise ProtocolViolationError("a point is outside the prime-order subgroup") from error


def _multiply_bases(scalar: bytes, point: bytes) -> tuple[bytes, bytes]:
    """Return `scalar` times the generator, and `scalar` times `point`."""
    return sodium.crypto_scalarmult_ed25519_base_noclamp(scalar), sodium.crypto_scalarmult_ed25519_noclamp(
        scalar, point
    )


def _derive_challenge(digest: bytes, *points: bytes) -> bytes:
    return _derive_scalar("sharing/exchange challenge", digest, *points)


def _derive_scalar(domain: str, *parts: bytes) -> bytes:
    return sodium.crypto_core_ed25519_scalar_reduce(blake3(compute_digest(domain, *parts)).digest(64))


def check_subgroup_validation() -> None:
    """PyNaCl can link the system's libsodium, so its own version does not show that the check is complete."""
    try:
        _convert_point(_MIXED_ORDER_POINT)
    except ProtocolViolationError:
        return
    raise InvalidInputError(
        "the installed libsodium accepts points outside the prime-order subgroup, so a cheater could obtain "
        "other members' shares; install PyNaCl 1.6.2 or later with its bundled libsodium"
    )


check_subgroup_validation()
