"""Networks whose manifest is final."""

from functools import cache

import msgspec

from tests.protocol.contribution_harness import Network


@cache
def _run_contribution(member_count, omitted):
    network = Network(member_count)
    network.run_contribution()
    network.finalize_manifest(omitted)
    return network


def create_network(member_count=16, omitted=(), seed=0):
    """Return restarted members with the stores of one shared contribution. `seed` draws the delays."""
    finalized, network = _run_contribution(member_count, omitted), Network(member_count)
    network.manifest, network.graph = finalized.manifest, finalized.graph
    network.random.seed(seed)
    for member, original in zip(network.members, finalized.members, strict=True):
        member.storage.update(original.storage)
    return network


def mix_exactly(network, **options):
    network.run_mixing(**options)
    network.check_totals()


def list_blamed(network, text=""):
    """Return the members about which an honest member has noted `text`."""
    notes = [(sender, note) for sender, peer, note in network.violations if peer not in network.liars]
    notes += [note for member in network.get_honest_members() for note in member.observations]
    return sorted({member for member, note in notes if text in note})


def deliver_message(network, sender, peer, message):
    """Return the text of the violation that `message` is, or ""."""
    violation_count = len(network.violations)
    network.deliver_frame(sender, peer, msgspec.msgpack.encode(message))
    return "".join(text for _, _, text in network.violations[violation_count:])


def drop_messages(network, message_types, *members):
    network.rewrite = lambda sender, peer, message: (
        None if sender in members and isinstance(message, message_types) else message
    )


def get_holding(network, member, dealer):
    digest = network.manifest.get_dealing_digests(dealer)[0]
    return network.members[member].contribution.records.load_holding(dealer, digest)


def hide_holding(network, member, dealer):
    """Return the records of `member`, which lack `dealer` until their `load_holding` is deleted."""
    records = network.members[member].contribution.records
    load_holding = records.load_holding
    records.load_holding = lambda other, digest: None if other == dealer else load_holding(other, digest)
    return records


def get_lane_seeds(network, dealer):
    holding = get_holding(network, dealer, dealer)
    return holding.get_seeds(holding.dealing.lane_item)
