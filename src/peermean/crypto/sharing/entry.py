"""An input's two sharings, of x + m and of the mask m, and the joint range proof about their difference."""

from collections.abc import Collection, Sequence

from peermean.crypto.circuit import Witness
from peermean.crypto.field import FieldVector, add_vectors, expand_seed, subtract_vectors
from peermean.crypto.hashing import compute_digest
from peermean.crypto.range_proof import Prover, verify_proof
from peermean.crypto.sharing.commitment import Role, SharingContext
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.fingerprints import Statement
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.verifier import VerifiedSharing, check_pair
from peermean.decoding import ProtocolViolationError


def deal_mask(
    context: SharingContext, batch: BatchCircuit, stream_indexes: Collection[int], random_seed: bytes
) -> tuple[bytes, Dealer]:
    """Return the mask's seed, which the issuer encrypts for the member, and the mask's sharing."""
    mask_seed = compute_digest("sharing/mask seed", random_seed, context.digest)
    return mask_seed, Dealer(context, batch, expand_mask(mask_seed, batch), stream_indexes, random_seed)


def expand_mask(mask_seed: bytes, batch: BatchCircuit) -> FieldVector:
    """Return a joint vector that is uniform at the shared positions, and zero at the others."""
    vector = expand_seed(compute_digest("sharing/mask", mask_seed), batch.output_length)
    return batch.clear_gaps(vector)


class InputDealer(Dealer):
    """A member's sharing of its masked inputs, given a witness for each session of `batch`."""

    def __init__(
        self,
        context: SharingContext,
        batch: BatchCircuit,
        witnesses: Sequence[Witness],
        mask_seed: bytes,
        stream_indexes: Collection[int],
        random_seed: bytes,
    ) -> None:
        witness = batch.merged_circuit.merge_witnesses(witnesses)
        prover = Prover(batch.circuit, witness, compute_digest("sharing/prover", random_seed, context.digest))
        self._prover: Prover | None = prover
        """It has megabytes of polynomials, which are freed after the proof."""
        self._proof_commitment = prover.commitment
        self._proofs: dict[bytes, bytes] = {}
        """The one proof, by its challenge seed."""
        self._mask = expand_mask(mask_seed, batch)
        super().__init__(context, batch, add_vectors(prover.output, self._mask), stream_indexes, random_seed)

    def create_statement(self, header_digest: bytes, mask_digest: bytes) -> Statement:
        return Statement(header_digest, (self.digest, mask_digest), self._proof_commitment)

    def prove_ranges(self, statement: Statement) -> bytes:
        """Return the range proof. Only verifiers need it, so it can be computed while receipts arrive."""
        if self._prover is not None:
            self._proofs[statement.challenge_seed] = self._prover.prove(statement.challenge_seed)
            self._prover = None
        if statement.challenge_seed not in self._proofs:
            raise ValueError("a proof for a second statement would reveal the witness")
        return self._proofs[statement.challenge_seed]


def verify_input(
    batch: BatchCircuit, masked_input: VerifiedSharing, mask: VerifiedSharing, proof: bytes
) -> None:
    """Raise unless the difference of the sharings satisfies each session's circuit.

    Either dealer can cause a failure, so it accuses neither.
    """
    check_pair(masked_input, mask, (Role.INPUT, Role.MASK))
    statement, fingerprint = mask.statement, subtract_vectors(masked_input.fingerprint, mask.fingerprint)
    if not verify_proof(
        batch.circuit, statement.proof_commitment, statement.challenge_seed, fingerprint, proof
    ):
        raise ProtocolViolationError("the range proof is invalid for the shared vectors")
