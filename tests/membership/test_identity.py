import pytest
from msgspec.structs import replace

from peermean.addresses import parse_address
from peermean.errors import InvalidInputError
from peermean.membership.identity import Identity
from peermean.membership.member import verify_member

ALICE, BOB, CAROL = (Identity.from_seed(name, name.encode().ljust(32)) for name in ("alice", "bob", "carol"))


def test_key_file_is_private_and_keeps_retired_keys(tmp_path):
    path, successor = tmp_path / "member.key", ALICE.generate_successor()
    successor.save(path)
    loaded = Identity.load(path)
    assert path.stat().st_mode & 0o777 == 0o600
    assert loaded.describe_member(None) == successor.describe_member(None)
    assert loaded.signing_key != ALICE.signing_key
    assert loaded.find_identity(ALICE.signing_key).describe_member(None) == ALICE.describe_member(None)
    assert loaded.find_identity(BOB.signing_key) is None
    path.chmod(0o640)
    with pytest.raises(InvalidInputError, match="chmod 600"):
        Identity.load(path)


def test_shared_keys_are_symmetric_and_distinct():
    assert ALICE.get_shared_key(BOB.exchange_key) == BOB.get_shared_key(ALICE.exchange_key)
    assert ALICE.get_shared_key(BOB.exchange_key) != ALICE.get_shared_key(CAROL.exchange_key)


@pytest.mark.parametrize("name", ["", "two words", "../parent", "-flag", "line\n", "x" * 65, "=formula"])
def test_invalid_names(name):
    with pytest.raises(InvalidInputError, match="name"):
        Identity.generate(name)


def test_addresses():
    assert parse_address("node.example:7400") == ("node.example", 7400)
    assert parse_address("[2001:db8::1]:1") == ("2001:db8::1", 1)
    for address in ("node.example", ":1", "host:65536", "host:-1", "2001:db8::1:1", "https://host:1"):
        with pytest.raises(InvalidInputError, match="host:port"):
            parse_address(address)


def test_only_the_owner_can_change_a_record():
    member = ALICE.describe_member("alice.example:7400")
    verify_member(member)
    with pytest.raises(InvalidInputError, match="invalid signature"):
        verify_member(replace(member, address="other.example:7400"))


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("exchange_key", bytes(32)),
        ("exchange_key", b"short"),
        ("vote_key", BOB.describe_member(None).vote_key),
        ("certificate_signature", bytes(64)),
    ],
)
def test_a_signed_record_with_an_unusable_key_is_rejected(field, value):
    member = replace(ALICE.describe_member(None), **{field: value})
    with pytest.raises(InvalidInputError, match=field):
        verify_member(replace(member, signature=ALICE.sign(member.compute_statement())))


def test_noise_secret_survives_key_rotations(tmp_path):
    first = Identity.generate("alpha")
    second = first.generate_successor()
    second.generate_successor().save(tmp_path / "key")
    third = Identity.load(tmp_path / "key")
    assert third.noise_secret == third.find_identity(second.signing_key).noise_secret == first.noise_secret
    assert Identity.generate("alpha").noise_secret != first.noise_secret
