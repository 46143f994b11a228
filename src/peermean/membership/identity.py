"""A member's private keys. All of them derive from one 32-byte seed.

After a key rotation, the key file also keeps the earlier seeds, for sessions of earlier roster versions.
"""

import secrets
import stat
import tempfile
from functools import cached_property
from pathlib import Path
from typing import Self

import msgspec
from nacl.bindings import crypto_scalarmult, crypto_scalarmult_base

from peermean.addresses import parse_address
from peermean.crypto.hashing import compute_digest
from peermean.crypto.multisignatures import VoteSecretKey
from peermean.crypto.signatures import SigningKey
from peermean.crypto.tls_certificates import encode_certificate, encode_certificate_body
from peermean.documents import load_document, save_document
from peermean.errors import InvalidInputError
from peermean.membership.member import LightMember, Member, validate_name

SEED_SIZE = 32


class _KeyFile(msgspec.Struct, forbid_unknown_fields=True, tag_field="format", tag="peermean-key/1"):
    name: str
    seed: bytes
    retired_seeds: tuple[bytes, ...] = ()


class Identity:
    def __init__(self, name: str, seed: bytes, retired_seeds: tuple[bytes, ...] = ()) -> None:
        validate_name(name)
        if len(seed) != SEED_SIZE:
            raise InvalidInputError(f"the key seed has {len(seed)} bytes, expected {SEED_SIZE}")
        self.name = name
        self._seed = seed
        self._retired_seeds = retired_seeds
        self.signing_seed = compute_digest("signing key", seed)
        self._signing_key = SigningKey(self.signing_seed)
        self.exchange_secret = compute_digest("exchange key", seed)
        self._vote_key = VoteSecretKey(compute_digest("vote key", seed))
        self._shared_keys: dict[bytes, bytes] = {}

    @classmethod
    def from_seed(cls, name: str, seed: bytes) -> Self:
        return cls(name, seed)

    @classmethod
    def generate(cls, name: str) -> Self:
        return cls(name, secrets.token_bytes(SEED_SIZE))

    @classmethod
    def load(cls, path: Path) -> Self:
        """Read a key file. Refuse one that other users can access."""
        key_file = load_document(path, _KeyFile, "key file")
        mode = stat.S_IMODE(path.stat().st_mode)
        if mode & 0o077 and _has_file_modes():
            raise InvalidInputError(f"key file {path} has mode {mode:04o}; run: chmod 600 {path}")
        return cls(key_file.name, key_file.seed, key_file.retired_seeds)

    def save(self, path: Path) -> None:
        save_document(_KeyFile(self.name, self._seed, self._retired_seeds), path, mode=0o600)

    def generate_successor(self) -> "Identity":
        """Return an identity with fresh keys that keeps the current ones as retired keys."""
        return Identity(self.name, secrets.token_bytes(SEED_SIZE), (self._seed, *self._retired_seeds))

    def add_retired_keys(self, previous: "Identity") -> "Identity":
        """Return this identity, with the keys of `previous` as its oldest ones."""
        seeds = dict.fromkeys((*self._retired_seeds, previous._seed, *previous._retired_seeds))
        return Identity(self.name, self._seed, tuple(seed for seed in seeds if seed != self._seed))

    def find_identity(self, signing_key: bytes) -> "Identity | None":
        """Return this identity or the retired one that has `signing_key`."""
        if signing_key == self.signing_key:
            return self
        seeds = self._retired_seeds
        retired = (Identity(self.name, seed, seeds[index + 1 :]) for index, seed in enumerate(seeds))
        return next((identity for identity in retired if identity.signing_key == signing_key), None)

    @property
    def signing_key(self) -> bytes:
        """The public Ed25519 key."""
        return self._signing_key.public_key

    @cached_property
    def noise_secret(self) -> bytes:
        """Derives from the oldest seed, because factors that changed with each key could be averaged."""
        return compute_digest("noise secret", (self._seed, *self._retired_seeds)[-1])

    @property
    def store_secrets(self) -> list[bytes]:
        """One per seed. The oldest is first and encrypts, so any backup of the key file opens the store."""
        return [compute_digest("store secret", seed) for seed in (self._seed, *self._retired_seeds)[::-1]]

    @cached_property
    def exchange_key(self) -> bytes:
        """The public X25519 key."""
        return crypto_scalarmult_base(self.exchange_secret)

    @cached_property
    def certificate(self) -> bytes:
        """The TLS certificate, in DER."""
        return encode_certificate(self.signing_key, self._sign_certificate())

    def sign(self, digest: bytes) -> bytes:
        return self._signing_key.sign(digest)

    def sign_vote(self, digest: bytes) -> bytes:
        return self._vote_key.sign(digest)

    def get_shared_key(self, exchange_key: bytes) -> bytes:
        """Return the 32-byte key shared with the roster member that owns `exchange_key`."""
        shared_key = self._shared_keys.get(exchange_key)
        if shared_key is None:
            point = crypto_scalarmult(self.exchange_secret, exchange_key)
            shared_key = compute_digest("shared key", point, sorted((self.exchange_key, exchange_key)))
            self._shared_keys[exchange_key] = shared_key
        return shared_key

    def describe_member(self, address: str | None) -> Member:
        """Return this member's signed public record. `address` is None for an outbound-only member."""
        if address is not None:
            parse_address(address)
        member = Member(
            name=self.name,
            address=address,
            signing_key=self.signing_key,
            exchange_key=self.exchange_key,
            vote_key=self._vote_key.public_key,
            possession_proof=self._vote_key.prove_possession(),
            certificate_signature=self._sign_certificate(),
        )
        return msgspec.structs.replace(member, signature=self.sign(member.compute_statement()))

    def describe_light_member(self) -> LightMember:
        member = LightMember(self.name, self.signing_key, self.exchange_key)
        return msgspec.structs.replace(member, signature=self.sign(member.compute_statement()))

    def _sign_certificate(self) -> bytes:
        return self.sign(encode_certificate_body(self.signing_key))


def _has_file_modes() -> bool:
    """Whether a private file's mode shows that. Windows reports 0666 regardless of the ACL."""
    try:
        with tempfile.NamedTemporaryFile() as file:
            return not Path(file.name).stat().st_mode & 0o077
    except OSError:
        return True
