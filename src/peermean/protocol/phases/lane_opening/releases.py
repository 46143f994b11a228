"""Verifies, forwards and adds up the releases of one stage.

A release is forwarded as soon as its certificates hold, and each stripe as soon as it matches a digest in a
forwarded release. Whether the stripes match the certified fingerprints is known only once all have arrived.
A holder signs at most two tables per stage, which bounds the false releases that a cheater can flood.
"""

from collections.abc import Sequence
from itertools import combinations

import numpy as np

from peermean.crypto.field import FieldVector, sum_vectors
from peermean.protocol.core.certificates import Receipt, verify_receipts
from peermean.protocol.core.step import Callback, ProtocolViolationError
from peermean.protocol.dealing.items import decode_peer_vector
from peermean.protocol.phases.lane_opening.messages import LaneRelease, LaneStripe, TableCertificate
from peermean.protocol.phases.lane_opening.stage import Stage, hash_stripes

Issuers = tuple[int, ...]


class ReleaseCollector:
    """Calls `on_change` after it has accepted a release's certificates or a sum."""

    def __init__(self, stage: Stage, on_change: Callback) -> None:
        self.missing_issuers = set(stage.issuers)
        self.replaced_issuers: set[int] = set()
        """The issuers whose holders opened the mask."""
        self._stage = stage
        self._on_change = on_change
        self._challenge_seeds: set[bytes] = set()
        self._incomplete_releases: dict[bytes, LaneRelease] = {}
        self._stripes: dict[bytes, bytes | None] = {}
        self._sums: dict[Issuers, FieldVector] = {}
        self._disjoint_sets: tuple[Issuers, ...] = ()

    def publish_release(
        self,
        issuers: Issuers,
        stripes: Sequence[bytes],
        certificates: tuple[TableCertificate, ...] = (),
        receipts: tuple[Receipt, ...] = (),
    ) -> None:
        """Flood a release, or those of its stripes that have not arrived from another origin."""
        stage, origin = self._stage.index, self._stage.context.own_index
        self.add_release(
            LaneRelease(stage, origin, issuers, hash_stripes(stripes), certificates, receipts, stripes[0])
        )
        for stripe in stripes[1:]:
            self.add_stripe(LaneStripe(stage, origin, stripe))

    def add_release(self, release: LaneRelease) -> None:
        challenge_seed = self._stage.compute_challenge_seed(release.issuers, release.stripe_digests)
        if challenge_seed in self._challenge_seeds:
            return
        self._verify_release(release, challenge_seed)
        self._stage.context.broadcast(release, release.origin)
        self._challenge_seeds.add(challenge_seed)
        self._incomplete_releases[challenge_seed] = release
        self._stripes = dict.fromkeys(release.stripe_digests) | self._stripes
        self._stripes[release.stripe_digests[0]] = release.first_stripe
        self._complete_releases()
        self._on_change()

    def add_stripe(self, stripe: LaneStripe) -> bool:
        """Return False if no release names `stripe` yet."""
        if len(stripe.values) > self._stage.stripe_size:
            raise ProtocolViolationError(f"a stripe has more than {self._stage.stripe_size} bytes")
        (digest,) = hash_stripes([stripe.values])
        if digest not in self._stripes:
            return False
        if self._stripes[digest] is None:
            self._stage.context.broadcast(stripe, stripe.origin)
            self._stripes[digest] = stripe.values
            self._complete_releases()
        return True

    def add_sum(self, issuers: Issuers, values: FieldVector) -> None:
        """Accept the verified sum of the masks of `issuers`, whose evidence this member has forwarded."""
        self._sums[issuers] = values
        known_sets = sorted(self._sums)
        choices = (
            choice
            for count in range(1, len(self._stage.issuers) + 1)
            for choice in combinations(known_sets, count)
            if len(set().union(*choice)) == sum(map(len, choice))
        )
        self._disjoint_sets = max(choices, key=lambda choice: sum(map(len, choice)))
        self.missing_issuers = set(self._stage.issuers).difference(*self._disjoint_sets)
        self._on_change()

    def compute_total(self) -> FieldVector:
        """Return the sum of all masks, once `missing_issuers` is empty."""
        return sum_vectors(self._sums[issuers] for issuers in self._disjoint_sets)

    def _verify_release(self, release: LaneRelease, challenge_seed: bytes) -> None:
        stage, issuers, digests = self._stage, release.issuers, release.stripe_digests
        if not issuers or issuers != tuple(issuer for issuer in stage.issuers if issuer in issuers):
            raise ProtocolViolationError("the issuers of a release are not a subsequence of the manifest's")
        if len(digests) != stage.stripe_count or len(release.first_stripe) > stage.stripe_size:
            raise ProtocolViolationError(f"a release does not fit {stage.length} values")
        if hash_stripes([release.first_stripe]) != digests[:1]:
            raise ProtocolViolationError("the first stripe of a release does not match its digest")
        if release.certificates:
            if len(release.certificates) != len(issuers) or release.receipts:
                raise ProtocolViolationError("a release must have one certificate per issuer and no receipt")
            for issuer, certificate in zip(issuers, release.certificates, strict=True):
                stage.verify_certificate(issuer, challenge_seed, certificate)
        else:
            statement = stage.compute_values_statement(issuers[0], digests)
            if len(issuers) > 1:
                raise ProtocolViolationError("holders can release the mask of their own issuer only")
            if not verify_receipts(stage.context.roster, issuers[0], statement, release.receipts):
                raise ProtocolViolationError(f"the holders of issuer {issuers[0]} did not sign the release")

    def _complete_releases(self) -> None:
        for challenge_seed, release in list(self._incomplete_releases.items()):
            stripes = [self._stripes[digest] for digest in release.stripe_digests]
            if None in stripes:
                continue
            del self._incomplete_releases[challenge_seed]
            values = self._decode_values(release, challenge_seed, b"".join(filter(None, stripes)))
            if values is not None:
                if release.receipts:
                    self.replaced_issuers.update(release.issuers)
                self.add_sum(release.issuers, values)

    def _decode_values(self, release: LaneRelease, challenge_seed: bytes, data: bytes) -> FieldVector | None:
        """Return None for false values. The fault is an issuer's, and not that of the stripes' sender."""
        stage = self._stage
        try:
            values = decode_peer_vector(data, stage.length)
        except ProtocolViolationError:
            return None
        if release.certificates:
            rows = (row for item in release.certificates for row in stage.decode_table(item.table))
            fingerprint = stage.create_challenge(challenge_seed).compute_fingerprint(values)
            if not np.array_equal(fingerprint, sum_vectors(rows)):
                return None
        return values
