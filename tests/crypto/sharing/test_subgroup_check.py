"""The key exchange refuses to load with a libsodium whose subgroup check is incomplete."""

import runpy

import pytest
from nacl import bindings as sodium

from peermean.crypto.sharing import key_exchange
from peermean.errors import InvalidInputError


def test_probe_is_the_generator_plus_the_point_of_order_2():
    generator = sodium.crypto_scalarmult_ed25519_base_noclamp((1).to_bytes(32, "little"))
    point = sodium.crypto_core_ed25519_add(generator, (2**255 - 20).to_bytes(32, "little"))
    assert point == key_exchange._MIXED_ORDER_POINT


def test_import_fails_if_the_library_accepts_the_probe(monkeypatch):
    monkeypatch.setattr(sodium, "crypto_sign_ed25519_pk_to_curve25519", lambda point: point)
    with pytest.raises(InvalidInputError, match="prime-order subgroup"):
        runpy.run_path(key_exchange.__file__)
