"""Sends valid requests without end: it corrects its input until its budget is used, and fetches entries.

It proves no floor, so that the holders must keep every version.

Defense: holders, verifiers and issuers have a budget per member and session, and replies have one per round.
"""

from collections.abc import Callable
from functools import partial

from peermean.crypto.circuit import Witness
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.floor_rounds import FloorRounds
from peermean.protocol.entry.submitter import Submitter
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank
from peermean.protocol.repair.exchange import MAX_KEYS_PER_FRAME, FetchKey, FetchRequest, Kind
from peermean.testing.cheaters._engine import BaseCheater, OptimisticOwnerApi, record_attack


class _SkippedFloorRounds(FloorRounds):
    def request_attempt(self, session_id: bytes) -> bool:
        return True


class _Submitter(Submitter):
    floor_rounds_class = _SkippedFloorRounds


class _Entry(EntryComponent):
    submitter_class = _Submitter

    def submit_input(
        self,
        session_id: bytes,
        build_witness: Callable[[], Witness],
        rank: Rank,
        on_result: Callable[[WriteResult], None],
        allows_repeat: bool = False,
        input_digest: bytes | None = None,
    ) -> Callable[[], None]:
        submit = partial(super().submit_input, session_id, build_witness, rank)
        end_functions: list[Callable[[], None]] = []

        def repeat_call(result: WriteResult) -> None:
            if result is WriteResult.COMMITTED and end_functions:
                record_attack(self.services)
                self._fetch_versions(session_id)
                end_functions[0] = submit(repeat_call, allows_repeat)
            else:
                on_result(result)

        end_functions.append(submit(repeat_call, allows_repeat))
        return lambda: end_functions.pop()() if end_functions else None

    def _fetch_versions(self, session_id: bytes) -> None:
        services, digest = self.services, self.get_input(session_id).certified.digest
        assignment = services.roster.shard_assignment
        shard_index = assignment.placements[services.own_index].home_shard_index
        key = FetchKey(Kind.ENTRY, session_id, shard_index, digest, services.own_index)
        request = FetchRequest(((key, b""),) * MAX_KEYS_PER_FRAME)
        services.multicast_frame(assignment.shards[shard_index].groups[0], request)


class CheatingEngine(BaseCheater):
    entry_class = _Entry
    owner_class = OptimisticOwnerApi
