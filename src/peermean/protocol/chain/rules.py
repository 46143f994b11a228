"""The transition from one checkpoint to the next, which the coordinator computes and every voter repeats.

| Session                             | Opened | Consumed                                                   |
|-------------------------------------|--------|------------------------------------------------------------|
| Cancelled in the manifest           | No     | As refused. It need not be in the composition              |
| Deferred within its grace period    | No     | No                                                         |
| With too few inputs                 | No     | As refused, if the absent members cannot make up for them, |
|                                     |        | or from `MAX_SHORTFALL_COUNT` on, once its wait has ended  |
| Any other, if those are consumed    | Yes    | Yes                                                        |
| Otherwise it is *postponed*         | No     | No                                                         |

An opening releases the masks of the members without an entry, and a mask covers the whole batch. So a
manifest opens nothing if a later slot can count such a member in one of its sessions.
"""

from collections.abc import Callable, Collection, Sequence

import msgspec
from msgspec.structs import replace

from peermean.decoding import decode_peer_data
from peermean.protocol.chain.checkpoint import ChainRecord
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.grace import (
    MAX_SHORTFALL_SECONDS,
    MIN_SHORTFALL_SECONDS,
    GracePeriod,
    find_missed_members,
)
from peermean.protocol.chain.refusals import compute_min_input_count, describe_cancellation
from peermean.protocol.core.batch_layout import encode_sessions
from peermean.protocol.core.frames import Close, encode
from peermean.protocol.core.host import Host
from peermean.protocol.core.quorum import MemberMask, decode_bitmap, encode_bitmap
from peermean.protocol.core.step import Context
from peermean.protocol.core.timeouts import MAX_IN_SLOT_GRACE_SECONDS
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.manifest.planning import RETRY_ABSENT_SHARE, TOLERATED_LOSS_SHARE, create_retry
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.sessions.migration import is_released_session
from peermean.protocol.sessions.registry import Registry
from peermean.statistics.protected.low_turnout import has_bands

MAX_SHORTFALL_COUNT = 5

_record_decoder = msgspec.msgpack.Decoder(ChainRecord)


def decode_chain_record(manifest: Manifest) -> ChainRecord:
    return decode_peer_data(manifest.columns.chain_record, _record_decoder, "chain record")


class SlotRules:
    """Implements `ChainRules`."""

    def __init__(
        self,
        context: Context,
        host: Host,
        registry: Registry,
        eligibility: Eligibility,
        get_grace_period: Callable[[bytes], GracePeriod],
        is_resumed: bool,
    ) -> None:
        self.is_resumed = is_resumed
        """Whether this member has restarted during the slot."""
        self._context = context
        self._host = host
        self._registry = registry
        self._eligibility = eligibility
        self._get_grace_period = get_grace_period
        self._composition = Composition()
        self._parts: dict[bytes, SessionPart] = {}
        self._are_histories_current = False
        self.grace_periods: dict[bytes, GracePeriod] = {}
        self._cancelled_ids: set[bytes] = set()

    def set_composition(self, composition: Composition, parts: Sequence[SessionPart]) -> None:
        """Note on which closed sessions this member deals. It prepares no manifest for others."""
        self._composition = composition
        self._parts = dict(zip(composition.session_ids, parts, strict=True))
        self._are_histories_current = all(
            self._eligibility.is_history_current(
                self._registry.read_required_record(item.session_id), item.history_id
            )
            for item in composition.participants
        )
        for session_id, part in self._parts.items():
            self.grace_periods[session_id] = self._get_grace_period(session_id)
            self.grace_periods[session_id].start_attempt(part.plan.spec.grace_seconds)

    def complete_manifest(
        self, manifest: Manifest, downtimes: Collection[int], is_first_view: bool
    ) -> Manifest:
        if not manifest.is_retry and not self._is_composition_allowed():
            manifest = create_retry(manifest.roster, manifest.coordinator, entry_count=None)
        # After a restart of many, those that had no entry yet can deal only in another slot.
        missed_members = find_missed_members(manifest) if self.is_resumed and not manifest.is_retry else ()
        if missed_members and len(missed_members) > TOLERATED_LOSS_SHARE * manifest.entry_count:
            manifest = create_retry(manifest.roster, manifest.coordinator, manifest.entry_count)
        deferred_ids = [
            session_id
            for session_id, period in self.grace_periods.items()
            if not manifest.is_retry and period.should_defer(manifest, downtimes)
        ]
        cancellations = self._eligibility.list_cancellations(self._parts)
        if not is_first_view:  # A session that the voters lack may have failed that view.
            cancellations = [
                item for item in cancellations if item.session_id in self._parts and not manifest.is_retry
            ]
        awaited_ids = [  # Voters that have restarted may have rejected a refusal in the first view.
            session_id
            for session_id, wait_seconds in self._compute_shortfall_waits(manifest).items()
            if not is_first_view or self.grace_periods[session_id].should_await_inputs(wait_seconds)
        ]
        return self._add_chain_record(manifest, cancellations, deferred_ids, awaited_ids)

    def record_cancellations(self) -> None:
        cancellations = self._eligibility.list_cancellations(self._parts)
        self._cancelled_ids = {item.session_id for item in cancellations} & self._parts.keys()

    def is_allowed(self, manifest: Manifest) -> bool:
        record = decode_chain_record(manifest)
        awaited_ids = [session_id for session_id, _ in record.shortfalls]
        awaited_ids += [
            session_id
            for session_id, wait_seconds in self._compute_shortfall_waits(manifest).items()
            if not self.grace_periods[session_id].allows_refusal(wait_seconds)
        ]
        # Members can disagree on whether a session preceded the upgrade. That must not block the chain.
        reasons = {*record.shortfalls, *record.refusals}
        parts = self._parts if reasons and not manifest.is_retry else {}
        stricter_ids = [
            key
            for index, (key, part) in enumerate(parts.items())
            if self.grace_periods[key].allows_refusal(MIN_SHORTFALL_SECONDS)
            and (key, manifest.describe_shortfall(index, self._get_strict_input_count(part))) in reasons
        ]
        return (
            (manifest.is_retry or self._is_composition_allowed())
            and (
                manifest.is_retry or self._cancelled_ids <= {item.session_id for item in record.cancellations}
            )
            and self._eligibility.are_cancellations_allowed(self._context.roster, record.cancellations)
            and self._add_chain_record(
                manifest, record.cancellations, record.deferred_ids, awaited_ids, stricter_ids
            ).columns
            == manifest.columns
        )

    def _merge_submitters(self, manifest: Manifest) -> dict[bytes, MemberMask]:
        """Return per session of `manifest` the members with an input in it or in an earlier one."""
        bitmaps, masks = dict(self._eligibility.checkpoint.submitters), {}
        for index, session_id in enumerate(() if manifest.is_retry else self._parts):
            mask = manifest.get_counted_mask(index)
            bitmap = bitmaps.get(session_id)
            masks[session_id] = mask if bitmap is None else mask | decode_bitmap(bitmap, len(mask))
        return masks

    def _compute_shortfall_waits(self, manifest: Manifest) -> dict[bytes, float]:
        return {
            session_id: max(MAX_SHORTFALL_SECONDS, self._parts[session_id].plan.spec.grace_seconds)
            if mask.sum() >= self.get_min_input_count(self._parts[session_id])
            else MIN_SHORTFALL_SECONDS
            for session_id, mask in self._merge_submitters(manifest).items()
        }

    def _is_composition_allowed(self) -> bool:
        eligibility, session_ids = self._eligibility, self._composition.session_ids
        return (
            0 < len(session_ids) == len(set(session_ids))
            and self._are_histories_current
            and self._composition.is_retry == eligibility.needs_retry(session_ids)
            and all(map(eligibility.find_pending_record, session_ids))
        )

    def _add_chain_record(
        self,
        manifest: Manifest,
        cancellations: Sequence[Close],
        deferred_ids: Collection[bytes],
        awaited_ids: Collection[bytes] = (),
        stricter_ids: Collection[bytes] = (),
    ) -> Manifest:
        checkpoint, parts = self._eligibility.checkpoint, {} if manifest.is_retry else self._parts
        refusals = {item.session_id: describe_cancellation(item) for item in cancellations}
        shortfall_counts = dict(checkpoint.shortfall_counts)
        opened_ids, waiting_ids, shortfalls = [], [], []
        for index, (session_id, part) in enumerate(parts.items()):
            if session_id in refusals:
                continue
            is_strict = session_id in stricter_ids
            minimum = self._get_strict_input_count(part) if is_strict else self.get_min_input_count(part)
            if session_id in deferred_ids and part.plan.spec.grace_seconds > MAX_IN_SLOT_GRACE_SECONDS:
                waiting_ids.append(session_id)
            elif (input_count := manifest.count_inputs(index)) >= minimum:
                opened_ids.append(session_id)
            else:
                shortfall_counts[session_id] = shortfall_counts.get(session_id, 0) + 1
                absent_count = manifest.roster.member_count - manifest.contributor_count
                if input_count + absent_count < minimum or (
                    shortfall_counts[session_id] >= MAX_SHORTFALL_COUNT and session_id not in awaited_ids
                ):
                    refusals[session_id] = manifest.describe_shortfall(index, minimum)
                else:
                    shortfalls.append((session_id, manifest.describe_shortfall(index, minimum)))
        if waiting_ids or shortfalls:
            opened_ids = []
        submitters = {key: encode_bitmap(mask) for key, mask in self._merge_submitters(manifest).items()}
        retry = manifest.columns.retry
        has_failed = retry is not None and (retry.entry_count is not None or not refusals)
        checkpoint = replace(
            checkpoint,
            shortfall_counts=tuple(shortfall_counts.items()),
            submitters=tuple((dict(checkpoint.submitters) | submitters).items()),
            retry_count=checkpoint.retry_count + 1 if has_failed else 0,
            has_many_absences=not manifest.is_retry
            and manifest.entry_count < (1 - RETRY_ABSENT_SHARE) * manifest.roster.member_count,
        ).consume_sessions(map(self._registry.read_required_record, [*opened_ids, *refusals]))
        composition = Composition() if manifest.is_retry else self._composition
        record = ChainRecord(
            checkpoint,
            composition,
            tuple(cancellations),
            tuple(waiting_ids),
            tuple(shortfalls),
            tuple(refusals.items()),
        )
        columns = replace(
            manifest.columns,
            instance_id=b""
            if manifest.is_retry
            else composition.compute_instance_id(self._context.consensus_id),
            unopened_sessions=encode_sessions(session_id not in opened_ids for session_id in parts),
            chain_record=encode(record),
        )
        return Manifest(manifest.roster, columns)

    def get_min_input_count(self, part: SessionPart) -> int:
        """A session without bands that this member had before its upgrade keeps the minimum of 0.3.0."""
        if is_released_session(self._host, part.progress.session_id) and not has_bands(part.progress.history):
            return self._context.roster.policy.minimum_inputs
        return self._get_strict_input_count(part)

    def _get_strict_input_count(self, part: SessionPart) -> int:
        return compute_min_input_count(self._context.roster, part.plan.spec)
