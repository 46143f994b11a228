"""Builds other inputs and sharings that produce every share and fingerprint that an observer has seen.

The expansion of an unknown seed is treated as a uniform vector. The rest of a view is hashes of unknown
seeds, salted hashes, ciphertexts under unknown keys, and zero-knowledge proofs. Those hide computationally,
so no alternative can reproduce their bytes.
"""

import numpy as np
import pytest

from peermean.crypto.field import MODULUS, add_vectors, combine_vectors, subtract_vectors, sum_vectors
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.protocol.core.dealers import get_spare_user
from peermean.protocol.dealing.headers import decode_block_fingerprints
from peermean.protocol.dealing.items import BLOCK_COUNT, PAD_ITEM, split_seeds
from peermean.statistics.submission import Submission
from tests.privacy.linear_algebra import reduce_rows

pytestmark = pytest.mark.dealing_only


def encode_submission(recording, present, costs):
    """Return the vector of a submission that the range proof would accept."""
    circuit = recording.layout.circuit
    witness = recording.layout.build_witness(Submission(present, costs * present, None), b"")
    assert circuit.is_satisfied(witness)
    return circuit.compute_output(witness)


def add_blinding(recording, difference, dealers):
    """Return `difference` with the blinding that makes its fingerprints zero for each of `dealers`."""
    positions = recording.layout.circuit.blinding_positions[: FINGERPRINT_LENGTH * len(dealers)]
    vectors = np.vstack([np.eye(len(difference), dtype=np.uint32)[positions], difference])
    challenges = [
        recording.scheme.create_challenge(recording.dealings[dealer].challenge_seed) for dealer in dealers
    ]
    rows, _ = reduce_rows(np.hstack([challenge.compute_fingerprints(vectors) for challenge in challenges]).T)
    blinded = difference.copy()
    blinded[positions] = -rows[:, -1] % MODULUS
    return blinded


def shift_secret(recording, view, dealer, item, difference):
    """Return the sharings with `difference` added to one block of an item, if possible one not in `view`."""
    sharing = recording.sharings[dealer, item]
    block = min(sharing, key=view.shares[dealer, item].__contains__)
    return recording.sharings | {(dealer, item): sharing | {block: add_vectors(sharing[block], difference)}}


def compute_input(recording, sharings, member):
    terms = recording.list_input_terms(member)
    secrets = [sum_vectors(sharings[key].values()) for key in terms]
    vector = combine_vectors([1, *terms.values()], [recording.differences[member], *secrets])
    vector[recording.layout.circuit.blinding_positions] = 0
    return vector


def list_contradictions(recording, view, sharings):
    """Return the kinds of the observations in `view` that `sharings` would not have produced."""
    scheme, kinds = recording.scheme, set()
    for key, shares in view.shares.items():
        if any(not np.array_equal(share, sharings[key][block]) for block, share in shares.items()):
            kinds.add("share")
    for dealer, dealing in recording.dealings.items():
        table = decode_block_fingerprints(dealing.header)
        expansions = np.array(
            [
                [sharings[dealer, item][block] for block in range(BLOCK_COUNT)]
                for item in range(dealing.item_count)
            ]
        )
        challenge = scheme.create_challenge(dealing.challenge_seed)
        if not np.array_equal(table[:, 0], challenge.compute_fingerprints(sum_vectors(expansions))):
            kinds.add("fingerprint")
        for item, seed in enumerate(split_seeds(dealing.header.binding_seeds), start=1):
            bindings = scheme.create_challenge(seed).compute_fingerprints(expansions[item])
            if not np.array_equal(table[:, item], bindings):
                kinds.add("binding")
    return kinds


def list_hidden_links(recording):
    """Return (victim, issuer) for a few links between counted members."""
    counted = recording.manifest.list_counted()
    return [
        (victim, next(issuer for issuer in recording.roster.neighbors[victim][offset:] if issuer in counted))
        for offset, victim in enumerate(counted[::11])
    ]


def create_link_view(recording, victim, issuer):
    """Return the view of an observer of all links but one, who has the keys of all other neighbors."""
    key_owners = set(recording.roster.neighbors[victim]) - {issuer}
    return recording.create_view(key_owners, [link for link in recording.frames if link != (issuer, victim)])


def test_victim_with_one_hidden_link_may_have_the_input_of_the_issuer(recording):
    """The two members' inputs are exchanged, which keeps them in range and the result the same."""
    distances = []
    for victim, issuer in list_hidden_links(recording):
        view = create_link_view(recording, victim, issuer)
        victim_input, issuer_input = map(recording.get_input_vector, (victim, issuer))
        difference = add_blinding(recording, subtract_vectors(victim_input, issuer_input), (victim, issuer))
        sharings = shift_secret(recording, view, issuer, recording.get_mask_item(issuer, victim), difference)
        assert list_contradictions(recording, view, sharings) == set()
        assert np.array_equal(compute_input(recording, sharings, victim), issuer_input)
        assert np.array_equal(compute_input(recording, sharings, issuer), victim_input)
        victim_costs, issuer_costs = (
            recording.session.market.get_submission(m).costs for m in (victim, issuer)
        )
        distances.append(np.abs(victim_costs - issuer_costs).max())
    assert max(distances) > 100_000


@pytest.mark.parametrize("bound", ["minimums", "maximums"])
def test_victim_with_one_hidden_link_may_have_either_end_of_every_range(recording, bound):
    """The observer sees the victim's links only, so the issuer's input absorbs the difference."""
    victim, issuer = list_hidden_links(recording)[0]
    key_owners = set(recording.roster.neighbors[victim]) - {issuer}
    links = [link for link in recording.list_links(victim) if link != (issuer, victim)]
    view, spec = recording.create_view(key_owners, links), recording.session.spec
    alternative = encode_submission(recording, np.ones(spec.lane_count, np.bool_), getattr(spec, bound))
    difference = subtract_vectors(recording.get_input_vector(victim), alternative)
    item = recording.get_mask_item(issuer, victim)
    sharings = shift_secret(
        recording, view, issuer, item, add_blinding(recording, difference, (victim, issuer))
    )
    assert list_contradictions(recording, view, sharings) == set()
    assert np.array_equal(compute_input(recording, sharings, victim), alternative)


def test_control_the_hidden_link_or_missing_blinding_would_contradict_the_alternative(recording):
    victim, issuer = list_hidden_links(recording)[0]
    spec, item = recording.session.spec, recording.get_mask_item(issuer, victim)
    alternative = encode_submission(recording, np.ones(spec.lane_count, np.bool_), spec.maximums)
    difference = subtract_vectors(recording.get_input_vector(victim), alternative)

    view = create_link_view(recording, victim, issuer)
    sharings = shift_secret(recording, view, issuer, item, difference)
    assert list_contradictions(recording, view, sharings) == {"fingerprint", "binding"}

    view = recording.create_view(recording.roster.neighbors[victim])
    sharings = shift_secret(
        recording, view, issuer, item, add_blinding(recording, difference, (victim, issuer))
    )
    assert list_contradictions(recording, view, sharings) == {"share"}


def test_excluded_member_may_have_any_input_although_its_masks_are_opened(recording):
    member, spec = recording.excluded_member, recording.session.spec
    view = recording.create_view(recording.coalition)
    unknown = [key for key in recording.list_input_terms(member) if view.find_secret(*key) is None]
    expected = {(member, PAD_ITEM), (member, recording.get_mask_item(member, get_spare_user(0)))}
    assert set(unknown) - {(member, recording.dealings[member].lane_item)} == expected
    alternative = encode_submission(recording, np.ones(spec.lane_count, np.bool_), spec.maximums)
    difference = subtract_vectors(alternative, recording.get_input_vector(member))
    sharings = shift_secret(recording, view, member, PAD_ITEM, add_blinding(recording, difference, [member]))
    assert list_contradictions(recording, view, sharings) == set()
    assert np.array_equal(compute_input(recording, sharings, member), alternative)
