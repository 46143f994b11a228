"""The models of a slot and of the chain are safe, and each of their rules is necessary."""

import pytest

from tests.model.chain_model import (
    FORK,
    OTHER_SESSION,
    SECOND_FORK,
    SESSION,
    ChainModel,
    ChainRule,
    Outcome,
    Result,
)
from tests.model.search import search_model
from tests.model.slot_model import SlotModel, SlotRule, Vote


@pytest.mark.parametrize(("member_count", "quorum", "view_count"), [(4, 3, 3), (5, 4, 2)])
def test_slot_has_one_decision(member_count, quorum, view_count):
    result = search_model(SlotModel(view_count), member_count, quorum)
    assert result.counterexample is None
    changed_value = {Vote("prepare", 0, "a"), Vote("commit", view_count - 1, "b")}
    assert any(changed_value <= certificates for certificates in result.certificate_sets)


@pytest.mark.parametrize("rule", [rule for rule in SlotRule if rule is not SlotRule.ONE_PREPARE_PER_VIEW])
def test_slot_can_have_two_decisions_without_a_rule(rule):
    assert search_model(SlotModel(3 if rule is SlotRule.LOCK_ONLY_ADVANCES else 2, rule)).counterexample


def test_second_prepare_vote_gives_conflicting_locks_but_no_second_decision():
    """A lock needs a higher view to change, so a member still commits only one value per view."""
    conflict = {Vote("prepare", 0, "a"), Vote("prepare", 0, "b")}
    for rule in (None, SlotRule.ONE_PREPARE_PER_VIEW):
        result = search_model(SlotModel(2, rule))
        assert result.counterexample is None
        assert any(conflict <= certificates for certificates in result.certificate_sets) == bool(rule)


@pytest.mark.parametrize(
    ("member_count", "quorum", "sessions", "slot_count"),
    [
        (4, 3, (SESSION, FORK), 4),
        (4, 3, (SESSION, FORK, OTHER_SESSION), 3),
        (4, 3, (SESSION, FORK, SECOND_FORK), 3),
        (5, 4, (SESSION, FORK), 3),
    ],
)
def test_session_has_one_opening_and_one_result(member_count, quorum, sessions, slot_count):
    result = search_model(ChainModel(sessions, slot_count), member_count, quorum)
    assert result.counterexample is None
    results = {Result((Outcome(0, FORK),)), Result((Outcome(slot_count - 1, SESSION),))}
    assert any(results <= certificates for certificates in result.certificate_sets)


@pytest.mark.parametrize("rule", ChainRule)
def test_chain_is_unsafe_without_a_rule(rule):
    assert search_model(ChainModel((SESSION, FORK), 3, rule)).counterexample


@pytest.mark.parametrize("model", [SlotModel(1), ChainModel((SESSION,), 1)])
@pytest.mark.parametrize(("member_count", "cheater_count"), [(5, 1), (4, 2)])
def test_quorums_must_share_an_honest_member(model, member_count, cheater_count):
    assert search_model(model, member_count, 3, cheater_count).counterexample
