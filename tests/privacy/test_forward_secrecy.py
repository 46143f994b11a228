"""What leaks after a session reveals no input, even to cheaters that have kept their whole view."""

import pytest

from peermean.crypto.sharing.key_exchange import ExchangeKey
from peermean.protocol.entry.channel import EncryptedChannel
from peermean.protocol.entry.prekey_directory import PrekeyDirectory
from tests.privacy.recording import Observer, Recording, observe_calls
from tests.privacy.support import is_input_revealed, list_excess_functions, place_coalition

DELETION_SECONDS = 90


def remove_prekeys(monkeypatch):
    monkeypatch.setattr(PrekeyDirectory, "select_prekeys", lambda *_: {})


def remove_channel_keys(monkeypatch):
    def use_roster_key(_, channel, services):
        channel._key = ExchangeKey(services.identity.exchange_secret)

    observe_calls(monkeypatch, EncryptedChannel, "__init__", use_roster_key)


@pytest.mark.parametrize("member_count", [9, 20])
@pytest.mark.parametrize("remove_defense", [None, remove_prekeys, remove_channel_keys])
def test_later_key_files_reveal_nothing_to_cheaters(monkeypatch, member_count, remove_defense):
    """One holder is absent throughout. The channel protects the mask's seed and the fraud disclosures."""
    if remove_defense:
        remove_defense(monkeypatch)
    recording = Recording(monkeypatch, member_count)
    recording.simulation.run_for(1)
    recording.simulation.crash(7)
    session = recording.open_session(dense=True)
    recording.finish_session(session)
    secrets = recording.list_key_file_secrets()
    if remove_defense is not remove_channel_keys:
        observer = Observer(recording, place_coalition(recording), stolen_values=secrets)
        assert is_input_revealed(observer, session) == bool(remove_defense)
        assert bool(list_excess_functions(observer, session)) == bool(remove_defense)
    if remove_defense is not remove_prekeys:
        observer = Observer(recording, stolen_values=secrets)
        masks = [observer.knows_mask(item, item.dealer._mask) for item in recording.list_input_dealings(1)]
        assert masks == [bool(remove_defense)]


@pytest.mark.parametrize("is_after_outcome", [True, False])
@pytest.mark.parametrize("stolen_data", ["prekeys", "disks"])
def test_disks_reveal_inputs_only_until_the_outcome(monkeypatch, stolen_data, is_after_outcome):
    """The owners' stored submissions are not counted: the observer recognizes only shares and keys."""
    recording = Recording(monkeypatch, 9)
    session = recording.open_session(dense=True)

    def steal_values():
        if stolen_data == "disks":
            return recording.read_disks()
        return [secret for secrets in recording.read_prekey_secrets() for secret in secrets]

    values = steal_values()
    recording.finish_session(session)
    recording.simulation.run_for(DELETION_SECONDS)
    values = [*(steal_values() if is_after_outcome else values), *recording.list_key_file_secrets()]
    observer = Observer(recording, place_coalition(recording), stolen_values=values)
    assert is_input_revealed(observer, session) != is_after_outcome
    assert bool(list_excess_functions(observer, session)) != is_after_outcome


def test_holder_that_returns_after_the_outcome_deletes_its_prekey(monkeypatch):
    recording, holder = Recording(monkeypatch, 9), 7
    recording.simulation.run_for(1)
    recording.simulation.crash(holder)
    recording.finish_session(recording.open_session(dense=True))
    used_keys = {key for dealing in recording.dealings for key in dealing.stream_keys}

    def count_used_secrets():
        return sum(
            ExchangeKey(item).public_key in used_keys for item in recording.read_prekey_secrets()[holder]
        )

    assert count_used_secrets() == 1
    recording.simulation.restart(holder)
    recording.simulation.run_for(DELETION_SECONDS)
    assert count_used_secrets() == 0
