"""The dimensions of a range proof, its soundness and its size, as functions of the circuit's shape.

docs/range-proof.md derives the formulas.
"""

import math
from functools import cache, lru_cache
from typing import NamedTuple

from peermean.crypto.batch_hashing import DIGEST_WORD_COUNT
from peermean.crypto.extension import EXTENSION_DEGREE, EXTENSION_ORDER
from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.simd import PACK_SIZE

SECURITY_BITS = 100
MAX_OUTPUT_LENGTH = 2**22

# The uniform elements of an unopened column have at least 154 bits of entropy, so its hash needs no salt.
MIN_ROW_COUNT = 5
# The elements of a temporary matrix. A larger one misses the cache, and causes page faults each time.
_MAX_SLICE_LENGTH = 2**17

_ROW_LENGTHS = (128, 256, 512, 1024, 2048, 4096, 8192)
_TREE_DEPTHS = range(3, 8)
_QUERY_COUNTS = range(6 * PACK_SIZE, 13 * PACK_SIZE, PACK_SIZE)
_MIN_GRINDING_BITS, _MAX_GRINDING_BITS = 10, 20

# The cost model of `estimate_cost`, in nanoseconds; journal/range-proof.md compares it with measurements.
_VERIFIER_COUNT = 5
_BYTE_COST = 20
_CODEWORD_ELEMENT_COST = 3
_LEAF_COST = 50
_GRINDING_TRIAL_COST = 20


class ProofParameters(NamedTuple):
    """`row_count` witness rows of `row_length` slots, opened at one leaf of each of `query_count` trees."""

    row_count: int
    row_length: int
    query_count: int
    tree_depth: int
    grinding_bits: int

    @property
    def cofactor_length(self) -> int:
        """The number of random coefficients of a row: one per query, and one to hide the unopened columns."""
        return self.query_count + 1

    @property
    def dimension(self) -> int:
        """The number of coefficients of the response: a product of two rows, divided by X^row_length - 1."""
        return self.row_length + 2 * self.cofactor_length - 1

    @property
    def column_count(self) -> int:
        return self.query_count << self.tree_depth

    @property
    def interpolation_size(self) -> int:
        """The number of leading columns from which the prover interpolates the response."""
        return 1 << (self.dimension - 1).bit_length()

    @property
    def batch_size(self) -> int:
        """The number of columns of `PACK_SIZE` trees."""
        return PACK_SIZE << self.tree_depth

    @property
    def slice_width(self) -> int:
        """The number of columns that the prover evaluates at once. Each coset takes a pass over every row."""
        return max(self.row_length, self.batch_size)

    @property
    def slice_row_count(self) -> int:
        """The number of rows that the prover evaluates at once: a multiple of a hash block's 16 words."""
        return _MAX_SLICE_LENGTH // self.slice_width

    @property
    def domain_start(self) -> int:
        """The point index of column 0: past the slots, and the start of a coset of either size."""
        return max(self.interpolation_size, self.batch_size)

    @property
    def proof_size(self) -> int:
        """The bytes of the extension elements, the openings and the one-word nonce."""
        extension_count = 1 + self.dimension
        opening_word_count = self.row_count + DIGEST_WORD_COUNT * self.tree_depth
        return ELEMENT_SIZE * (EXTENSION_DEGREE * extension_count + self.query_count * opening_word_count + 1)

    @property
    def soundness_bits(self) -> float:
        """The negated base-2 logarithm of a forgery's success probability per hash evaluation."""
        column_count = self.column_count
        agreement_count = max((column_count + self.dimension) / 2, 2 * self.dimension - 2)
        query_bits = self.grinding_bits - self.query_count * math.log2(min(agreement_count / column_count, 1))
        combination_bits = math.log2(EXTENSION_ORDER / (column_count + 1))
        fingerprint_bits = math.log2(EXTENSION_ORDER / (2 * MAX_OUTPUT_LENGTH))
        return min(query_bits, combination_bits, fingerprint_bits)

    def estimate_cost(self) -> float:
        """Estimate the nanoseconds to prove once, and to send the proof 5 times."""
        column_cost = _CODEWORD_ELEMENT_COST * (self.row_count + EXTENSION_DEGREE) + _LEAF_COST
        prover_cost = self.column_count * column_cost + _GRINDING_TRIAL_COST * 2**self.grinding_bits
        return float(prover_cost + _VERIFIER_COUNT * _BYTE_COST * self.proof_size)


def find_parameters(
    block_shapes: tuple[tuple[int, int], ...], row_length: int, tree_depth: int, query_count: int
) -> ProofParameters | None:
    """Return the secure parameters with the least grinding, if the other arguments allow any.

    `block_shapes` holds the lane count and the variable count of each block.
    """
    row_count = _count_rows(block_shapes, row_length)
    parameters = ProofParameters(row_count, row_length, query_count, tree_depth, 0)
    grinding_bits = max(math.ceil(SECURITY_BITS - parameters.soundness_bits), _MIN_GRINDING_BITS)
    parameters = parameters._replace(grinding_bits=min(grinding_bits, _MAX_GRINDING_BITS))
    return parameters if parameters.soundness_bits >= SECURITY_BITS else None


@lru_cache(maxsize=256)
def select_parameters(block_shapes: tuple[tuple[int, int], ...]) -> ProofParameters:
    """Return the secure parameters of the lowest estimated cost."""
    candidates = []
    for row_length in _ROW_LENGTHS:
        row_count, models = _count_rows(block_shapes, row_length), _list_cost_models(row_length)
        costs = [base_cost + (row_count - MIN_ROW_COUNT) * row_cost for _, base_cost, row_cost in models]
        if costs:
            candidates.append(models[costs.index(min(costs))][0]._replace(row_count=row_count))
    return min(candidates, key=ProofParameters.estimate_cost)


def _count_rows(block_shapes: tuple[tuple[int, int], ...], row_length: int) -> int:
    row_count = sum(
        -(-lane_count // row_length) * variable_count for lane_count, variable_count in block_shapes
    )
    return max(row_count, MIN_ROW_COUNT)


@cache
def _list_cost_models(row_length: int) -> list[tuple[ProofParameters, float, float]]:
    """Return all secure parameters for MIN_ROW_COUNT rows, each with its cost and that of a further row.

    Soundness is independent of the row count, and the cost is linear in it.
    """
    candidates = (
        find_parameters((), row_length, tree_depth, query_count)
        for tree_depth in _TREE_DEPTHS
        for query_count in _QUERY_COUNTS
    )
    return [
        (
            item,
            cost := item.estimate_cost(),
            item._replace(row_count=MIN_ROW_COUNT + 1).estimate_cost() - cost,
        )
        for item in filter(None, candidates)
    ]
