"""Group certificates with real signatures of either scheme. It is also the register's Validator."""

import msgspec
import numpy as np

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.crypto.signatures import verify_signature


class Certifier:
    def __init__(self, scheme, identity, roster):
        self._scheme, self._roster = scheme, roster
        self.sign_statement = identity.sign_vote if scheme == "bls" else identity.sign
        self._vote_keys = roster.vote_keys

    def build_certificate(self, signatures):
        values = list(signatures.values())
        parts = [aggregate_signatures(values)] if self._scheme == "bls" else values
        return msgspec.msgpack.encode((list(signatures), parts))

    def verify_member_signature(self, member, key_generation, statement, signature):
        return self.verify_holder_signature(member, statement, signature)

    def verify_holder_signature(self, holder, statement, signature):
        return verify_signature(self._roster.members[holder].signing_key, statement, signature)

    def verify_certificate(self, member, version_digest, certificate):
        signers, parts = msgspec.msgpack.decode(certificate)
        if self._scheme == "bls":
            mask = np.zeros(self._roster.member_count, np.bool_)
            mask[signers] = True
            return self._vote_keys.verify(version_digest, mask, parts[0])
        return self._scheme == "unchecked" or all(
            self.verify_holder_signature(signer, version_digest, signature)
            for signer, signature in zip(signers, parts, strict=True)
        )
