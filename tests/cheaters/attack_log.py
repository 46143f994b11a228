"""Evidence that a cheater carried out its attack, from its frames and the honest members' observations."""

import math
from collections import defaultdict
from contextlib import suppress

from peermean.protocol.consensus.messages import Certificate, Phase, Proposal
from peermean.protocol.core.frames import Direct, Gossip, Relayed, decode_frame
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.protocol.phases.audit.messages import ClaimNotice
from peermean.protocol.phases.contribution.messages import Dealing
from peermean.protocol.phases.opening.messages import ShareRequest, ValueShares
from peermean.testing.engine_adapter import describe_frame

OBSERVATIONS = {
    "out-of-range": "the range proof is invalid",
    "value-without-presence": "the range proof is invalid",
    "bad-shares": "invalid dealing: seed",
    "false-hash": "of item 0 does not match its hash",
    "uncancelled-masks": "a bound mask does not match",
    "equivocating-auditor": "the cluster sum does not match its fingerprint",
    "different-tables": "an attestation for a cluster sum is invalid",
    "false-reports": "a vote with an invalid signature",
    "replay": "cannot decrypt",
    "corrupt-frames": "malformed",
    "equivocating-coordinator": "two proposals in one view",
    "isolating-coordinator": "breaks the privacy rule",
    "false-prices": "the proposed prices are not optimal",
}
"""The strategies that honest members detect, with the text that they note."""
BIAS_OBSERVATIONS = (
    "an attestation for a cluster sum is invalid",
    "does not match its fingerprint",
    "the filter discarded",
)


class AttackLog:
    def __init__(self, simulation, cheaters):
        self._simulation = simulation
        self._cheaters = set(cheaters)
        self._offer_receivers = defaultdict(set)
        self._frames = defaultdict(list)
        self._challenge_times, self._attestation_times = {}, {}
        simulation.frame_listeners.append(self._record_frame)

    def list_attackers(self, strategies):
        """Return the members of `strategies` that are known to have carried out their strategy."""
        return sorted(
            member for member, strategy in strategies.items() if self._has_attacked(member, strategy)
        )

    def _record_frame(self, source, destination, data):
        if (type_name := describe_frame(data).type_name) == "ValueChallenge":
            self._challenge_times[destination] = self._simulation.now_seconds
        elif type_name == "Attestation":
            self._attestation_times[source] = self._simulation.now_seconds
        if source in self._cheaters:
            if describe_frame(data).type_name == "MaskOffer":
                self._offer_receivers[source].add(destination)
            self._frames[source].append(data)

    def _list_sent(self, member, item_type):
        """Return the frames and the session messages of `item_type` that `member` sent or forwarded."""
        items = []
        for data in self._frames[member]:
            with suppress(ProtocolViolationError):
                frame = decode_frame(data)
                if isinstance(frame, Direct | Gossip | Relayed):
                    is_own = getattr(frame, "source", getattr(frame, "origin", member)) == member
                    items += [decode_message(frame.body)] * is_own
                else:
                    items.append(frame)
        return [item for item in items if isinstance(item, item_type)]

    def _list_honest_engines(self):
        simulation = self._simulation
        members = set(simulation.list_live_members()) - self._cheaters
        return [simulation.nodes[member].engine for member in members]

    def _is_observed(self, member, text):
        name = self._simulation.roster.members[member].name
        return any(
            observation.member == name and text in observation.description
            for engine in self._list_honest_engines()
            for session in engine.owner.list_sessions()
            for observation in engine.owner.get_status(session.id).observations
        )

    def _has_attacked(self, member, strategy):
        if strategy in OBSERVATIONS:
            return self._is_observed(member, OBSERVATIONS[strategy])
        match strategy:
            case "silent":
                return not self._frames[member]
            case "drift" | "equivocate" | "single-lie" | "staggered-lies" | "lying-recomputation":
                return any(self._is_observed(member, text) for text in BIAS_OBSERVATIONS)
            case "withhold":
                return bool(self._list_sent(member, Dealing)) and not self._list_sent(
                    member, ValueShares | ClaimNotice
                )
            case "false-accusations":
                requested_dealers = {request.dealer for request in self._list_sent(member, ShareRequest)}
                return len(requested_dealers) >= 6
            case "two-dealings":
                return len({dealing.header for dealing in self._list_sent(member, Dealing)}) > 1
            case "slow":
                return (
                    self._attestation_times.get(member, 0) - self._challenge_times.get(member, math.inf) > 0.1
                )
            case "false-load":
                victim, *others = self._simulation.roster.neighbors[member]
                receivers = self._offer_receivers[member]
                return victim not in receivers and not receivers.isdisjoint(others)
            case "refusing-coordinator":
                values = (proposal.value for proposal in self._list_sent(member, Proposal))
                return any(decode_manifest(self._simulation.roster, value).is_retry for value in values)
            case "stalling-leader":
                views = {proposal.view for proposal in self._list_sent(member, Proposal)}
                certificates = self._list_sent(member, Certificate)
                return {item.phase for item in certificates if item.view in views} == {Phase.PREPARE}
        raise ValueError(f"no evidence is defined for the strategy {strategy!r}")
