"""A member withholds its vote from a manifest that needlessly omits an entry that it has attested.

Each omitted entry, a guest's too, then costs the votes of up to `degree` neighbors in every view. An
entry is *proven* if the member holds the certificate of each dealing that it uses. Only proven entries count.

Cheaters must not be able to provoke objections to honest coordinators for good:

- For the first manifest that a member sees, it requests the proofs only if the entry is omitted. A cheater
  can supply them to its neighbors and hide them from the coordinator, which fails that one view.
- For later views it requests all proofs before its report, and attests only the proven entries. The
  coordinator can then fetch them from this member.
- A cheater can certify two entries, and the coordinator chooses one. Both together end the objection.

An objection is also an observation against the coordinator, unless this member knows of a possible excuse:
the entry came late, the own entry is not counted either, or a used dealing is missing from the manifest.
"""

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import Entry
from peermean.protocol.core.dealers import get_mask_issuers, get_member, is_guest
from peermean.protocol.core.step import Callback, Context
from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS
from peermean.protocol.manifest.guest_rule import find_guest_violation
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.evidence import CertificateStore
from peermean.protocol.phases.agreement.messages import CertificateRequest


def is_omitted_needlessly(manifest: Manifest, entry: Entry) -> bool:
    """Return whether `manifest` lacks `entry` although `plan_manifest` would keep it."""
    roster = manifest.roster
    if manifest.input_mask[get_member(roster, entry.member)]:
        return False
    if is_guest(roster, entry.member):
        return find_guest_violation(manifest, entry) is None
    return manifest.count_holder_masks(entry) > FAULT_BOUND


class Objections:
    def __init__(self, context: Context, store: CertificateStore) -> None:
        self._context = context
        self._store = store
        self._requested_entries: set[Entry] = set()
        self._pending_entries: set[Entry] = set()
        """The requested entries for which `ANSWER_ROUND_TRIPS` have not passed yet."""
        self.has_seen_manifest = False
        self.timely_entries: set[Entry] = set()
        """Those that arrived before this member's own certificate, or long before the earliest deadline."""

    def select_attested_entries(self, entries: list[Entry], on_timeout: Callback) -> list[Entry] | None:
        """Return those of `entries` that the next coordinator must count, or None until `on_timeout`."""
        if not self.has_seen_manifest:
            return entries
        unproven_entries = {entry for entry in entries if self._list_unproven_dealings(entry)}
        if new_entries := [entry for entry in entries if entry in unproven_entries - self._requested_entries]:
            self._request_proofs(new_entries)
            self._requested_entries.update(new_entries)
            self._pending_entries.update(new_entries)

            def handle_timeout() -> None:
                self._pending_entries.difference_update(new_entries)
                on_timeout()

            self._context.call_after_round_trips(ANSWER_ROUND_TRIPS, handle_timeout)
        if unproven_entries & self._pending_entries:
            return None
        return [entry for entry in entries if entry not in unproven_entries]

    def vote_unless_omitted(self, manifest: Manifest, attested_entries: list[Entry], vote: Callback) -> None:
        """Call `vote` unless `manifest` needlessly omits a proven entry of a member that has no other."""
        entries = [entry for entry in attested_entries if is_omitted_needlessly(manifest, entry)]
        if not entries:
            vote()
            return
        self._request_proofs(entries, manifest)
        for entry in entries:
            self._context.send(manifest.coordinator, CertificateRequest(entry.member, ()))

        def is_binding(entry: Entry) -> bool:
            certificates = self._store.list_entry_certificates(entry.member)
            is_unique = all(certificate.entry == entry for certificate in certificates)
            return is_unique and not self._list_unproven_dealings(entry, manifest)

        def vote_unless_binding() -> None:
            binding_entries = list(filter(is_binding, entries))
            for entry in binding_entries:
                self._record_omission(manifest, entry)
            if not binding_entries:
                vote()

        self._context.call_after_round_trips(ANSWER_ROUND_TRIPS, vote_unless_binding)

    def _record_omission(self, manifest: Manifest, entry: Entry) -> None:
        context, roster = self._context, self._context.roster
        if (
            entry in self.timely_entries
            and manifest.entry_mask[context.own_index]
            and not self._list_unlisted_dealings(entry, manifest)
        ):
            name = roster.members[get_member(roster, entry.member)].name
            description = f"omitted the certified entry of {name}, which this node had reported"
            context.record_observation(manifest.coordinator, description)

    def _request_proofs(self, entries: list[Entry], manifest: Manifest | None = None) -> None:
        for entry in entries:
            for issuer, digest in self._list_unproven_dealings(entry, manifest):
                member = get_member(self._context.roster, entry.member)
                self._context.send(member, CertificateRequest(issuer, (digest,)))

    def _list_unproven_dealings(
        self, entry: Entry, manifest: Manifest | None = None
    ) -> list[tuple[int, bytes]]:
        """Return each (issuer, digest) that `entry` uses and that the store and `manifest` lack."""
        dealings = self._list_unlisted_dealings(entry, manifest)
        return [dealing for dealing in dealings if not self._store.is_dealing_certified(*dealing)]

    def _list_unlisted_dealings(self, entry: Entry, manifest: Manifest | None) -> list[tuple[int, bytes]]:
        issuers = get_mask_issuers(self._context.roster, entry.member)
        return [
            (issuer, digest)
            for issuer, digest in zip(issuers, entry.used_dealings, strict=True)
            if digest and not (manifest is not None and digest in manifest.get_dealing_digests(issuer))
        ]
