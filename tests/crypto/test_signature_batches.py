import random

import pytest

from peermean.crypto.signature_batches import MAX_BATCH_SIZE, SignatureBatch, verify_batched_signature
from peermean.crypto.signatures import SIGNATURE_SIZE, SigningKey, verify_signature

KEY = SigningKey(bytes(32))


def sign_digests(digest_count):
    generator = random.Random(digest_count)
    batch = SignatureBatch(KEY.sign)
    digests = [generator.randbytes(32) for _ in range(digest_count)]
    getters = [batch.add_digest(digest, generator.randbytes(32)) for digest in digests]
    assert batch.is_open == (digest_count < MAX_BATCH_SIZE)
    return batch, digests, [get_signature() for get_signature in getters]


@pytest.mark.parametrize("digest_count", range(1, MAX_BATCH_SIZE + 1))
def test_each_batched_signature_signs_only_its_own_digest(digest_count):
    _, digests, signatures = sign_digests(digest_count)
    assert len({signature[:SIGNATURE_SIZE] for signature in signatures}) == 1
    for digest, signature in zip(digests, signatures, strict=True):
        signed = [other for other in digests if verify_batched_signature(KEY.public_key, other, signature)]
        assert signed == [digest]
        assert not verify_batched_signature(SigningKey(b"x" * 32).public_key, digest, signature)
        assert not verify_signature(KEY.public_key, digest, signature)


def test_altered_or_resized_signature_is_rejected():
    _, (digest, *_), (signature, *_) = sign_digests(MAX_BATCH_SIZE)
    for index, byte in enumerate(signature):
        altered = signature[:index] + bytes([byte ^ 1]) + signature[index + 1 :]
        for forgery in (altered, signature[:index], signature + bytes(index + 1)):
            assert not verify_batched_signature(KEY.public_key, digest, forgery)


def test_released_signatures_lack_the_salt_of_a_withheld_one():
    _, _, (withheld, *released) = sign_digests(MAX_BATCH_SIZE)
    assert withheld[SIGNATURE_SIZE : SIGNATURE_SIZE + 32] not in b"".join(released)


def test_signed_batch_accepts_no_digest():
    batch, _, _ = sign_digests(2)
    with pytest.raises(ValueError, match="closed"):
        batch.add_digest(bytes(32), bytes(32))
