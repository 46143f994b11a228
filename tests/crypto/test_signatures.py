import random

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from peermean.crypto.signatures import SigningKey, verify_signature
from peermean.crypto.tls_certificates import compute_subject_name, extract_public_key
from peermean.membership.identity import Identity


def test_rfc_8032_vector():
    key = SigningKey(bytes.fromhex("4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb"))
    assert key.public_key.hex() == "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c"
    assert key.sign(b"\x72").hex().startswith("92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8f")


def test_a_signature_from_another_process_is_verified():
    key = Ed25519PrivateKey.from_private_bytes(bytes(range(32)))
    assert verify_signature(key.public_key().public_bytes_raw(), b"digest", key.sign(b"digest"))


@pytest.mark.parametrize("seed", range(20))
def test_any_changed_bit_or_length_is_rejected(seed):
    generator = random.Random(seed)
    key, digest = SigningKey(generator.randbytes(32)), generator.randbytes(32)
    arguments = [key.public_key, digest, key.sign(digest)]
    assert verify_signature(*arguments)
    for index, value in enumerate(arguments):
        flipped = (int.from_bytes(value) ^ 1 << generator.randrange(8 * len(value))).to_bytes(len(value))
        for changed in (flipped, value[:-1], value + b"\0", b""):
            assert not verify_signature(*arguments[:index], changed, *arguments[index + 1 :])


def test_bytes_cannot_move_between_signature_and_digest():
    key = SigningKey(bytes(32))
    signature = key.sign(b"digest")
    assert not verify_signature(key.public_key, b"igest", signature + b"d")


def test_an_independent_parser_accepts_the_certificate():
    identity = Identity.from_seed("alice", bytes(32))
    certificate = x509.load_der_x509_certificate(identity.certificate)
    certificate.verify_directly_issued_by(certificate)
    assert certificate.subject.rfc4514_string() == f"CN={compute_subject_name(identity.signing_key)}"
    assert (certificate.not_valid_before_utc.year, certificate.not_valid_after_utc.year) == (1970, 9999)
    assert certificate.public_key().public_bytes_raw() == identity.signing_key
    assert extract_public_key(identity.certificate) == identity.signing_key
