"""The protocol versions that this release runs (journal/protocol-versions.md).

The policy setting `protocol_version` selects a row, and `Roster.protocol` is that row. A change of the
setting seals the chain, so a chain and each of its sessions have one protocol version for their lifetime.

Whatever the previous release would refuse or misread is a field of `Protocol`. Code reads that field, and
never compares `version`. A released row never changes. Deleting a row deletes each field that has one value
in the remaining rows, with the code for its other value.
"""

from dataclasses import dataclass

from peermean.errors import UnsupportedProtocolError

IMPLIED_PROTOCOL_VERSION = 6
"""That of a roster without `protocol_version`, which releases up to 0.6.0 wrote."""


@dataclass(frozen=True, kw_only=True)
class Protocol:
    version: int
    max_lane_dealer_group_count: int
    """The groups of a shard over which the dealings of lane masks are spread."""
    has_abridged_offers: bool
    """Whether a snapshot offer may omit its lane masks, which the signers normally have."""
    preferred_bundle_count: int
    """Of a manifest. Each bundle has its own replicas, which costs frames but shortens the uploads."""
    has_organizer_limits: bool
    """Whether a policy may set `min_open_hours` and `approve_changed_terms`."""
    has_encrypted_store: bool
    """Whether a member encrypts its private records from then on, also those of earlier chains."""
    has_light_passes: bool
    """Whether light members answer and count in the later passes of a profit session."""
    has_earlier_list_query: bool
    """Whether a gateway lists the results from before a light member joined."""


PROTOCOLS = {
    protocol.version: protocol
    for protocol in (
        Protocol(
            version=6,
            max_lane_dealer_group_count=1,
            has_abridged_offers=False,
            preferred_bundle_count=4,
            has_organizer_limits=False,
            has_encrypted_store=False,
            has_light_passes=False,
            has_earlier_list_query=False,
        ),
        Protocol(
            version=7,
            max_lane_dealer_group_count=8,
            has_abridged_offers=True,
            preferred_bundle_count=8,
            has_organizer_limits=True,
            has_encrypted_store=True,
            has_light_passes=True,
            has_earlier_list_query=True,
        ),
    )
}
OLDEST_PROTOCOL_VERSION = min(PROTOCOLS)
NEWEST_PROTOCOL_VERSION = max(PROTOCOLS)


def get_protocol(version: int) -> Protocol:
    """Raise UnsupportedProtocolError unless this release runs protocol `version`."""
    if version not in PROTOCOLS:
        advice = "; install a newer one" if version > NEWEST_PROTOCOL_VERSION else ""
        raise UnsupportedProtocolError(
            f"protocol_version is {version}, but this release of peermean runs only "
            f"{' and '.join(map(str, PROTOCOLS))}{advice}"
        )
    return PROTOCOLS[version]
