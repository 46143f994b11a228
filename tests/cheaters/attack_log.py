"""Evidence that a cheater carried out its attack, from its frames and the honest members' observations."""

from collections import defaultdict
from contextlib import suppress

from peermean.protocol.consensus.messages import Certificate, Phase, Proposal
from peermean.protocol.core.frames import Direct, Gossip, ProbeFrame, Relayed, decode_frame
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.liveness.failure_detector import MAX_LOAD_LEVEL
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.protocol.phases.audit.messages import Candidate, Table
from peermean.protocol.phases.blame.messages import Accusation
from peermean.protocol.phases.contribution.messages import Dealing
from peermean.protocol.phases.mixing.messages import MixingState, StallReply

OBSERVATIONS = {
    "out-of-range": "the range proof is invalid",
    "value-without-presence": "the range proof is invalid",
    "bad-shares": "invalid dealing: seed",
    "false-hash": "of item 0 does not match its hash",
    "uncancelled-masks": "a bound mask does not match",
    "lying-recomputation": "outside the trim band",
    "false-reports": "a vote with an invalid signature",
    "replay": "cannot decrypt",
    "corrupt-frames": "malformed",
    "equivocating-coordinator": "two proposals in one view",
    "isolating-coordinator": "breaks the privacy rule",
    "false-prices": "the proposed prices are not optimal",
}
"""The strategies that honest members detect, with the text that they note."""


class AttackLog:
    def __init__(self, simulation, cheaters):
        self._simulation = simulation
        self._cheaters = set(cheaters)
        self._frames = defaultdict(list)
        simulation.frame_listeners.append(self._record_frame)

    def list_attackers(self, strategies):
        """Return the members of `strategies` that are known to have carried out their strategy."""
        return sorted(
            member for member, strategy in strategies.items() if self._has_attacked(member, strategy)
        )

    def _record_frame(self, source, _, data):
        if source in self._cheaters:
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

    def _is_distrusted(self, member):
        return any(
            engine.owner.get_neighbor_health().get(member) == "distrusted"
            for engine in self._list_honest_engines()
        )

    def _has_attacked(self, member, strategy):
        if strategy in OBSERVATIONS:
            return self._is_observed(member, OBSERVATIONS[strategy])
        match strategy:
            case "silent":
                return not self._frames[member]
            case "drift" | "staggered-lies":
                return self._is_distrusted(member) and bool(self._list_sent(member, MixingState))
            case "withhold":
                return bool(self._list_sent(member, Dealing)) and not self._list_sent(member, MixingState)
            case "equivocate" | "single-lie":
                states = [state for state in self._list_sent(member, MixingState) if state.vertex == member]
                versions = {(state.round_index, state.payload) for state in states}
                return len(versions) > len({state.round_index for state in states})
            case "false-accusations":
                accusations = self._list_sent(member, Accusation)
                return any(origin.round_index == 0 for item in accusations for origin in item.wrong_states)
            case "two-dealings":
                return len({dealing.header for dealing in self._list_sent(member, Dealing)}) > 1
            case "slow":
                return bool(self._list_sent(member, StallReply))
            case "false-load":
                return any(
                    frame.load_level == MAX_LOAD_LEVEL for frame in self._list_sent(member, ProbeFrame)
                )
            case "refusing-coordinator":
                values = (proposal.value for proposal in self._list_sent(member, Proposal))
                return any(decode_manifest(self._simulation.roster, value).is_retry for value in values)
            case "stalling-leader":
                views = {proposal.view for proposal in self._list_sent(member, Proposal)}
                certificates = self._list_sent(member, Certificate)
                return {item.phase for item in certificates if item.view in views} == {Phase.PREPARE}
            case "equivocating-auditor":
                candidates = set(self._list_sent(member, Candidate))
                return len(candidates) > len({(item.view, item.attempt) for item in candidates})
            case "different-tables":
                return len({table.rows for table in self._list_sent(member, Table)}) > 1
        raise ValueError(f"no evidence is defined for the strategy {strategy!r}")
