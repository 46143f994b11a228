import random
import subprocess
import sys

import pytest

from peermean.crypto.bls_backends import GROUP_ORDER, ArkworksBackend, BlstBackend
from peermean.crypto.multisignatures import VoteSecretKey

SCRIPT_WITHOUT_ADX = """
import llvmlite.binding, pyblst
llvmlite.binding.get_host_cpu_features = lambda: {"adx": False}
pyblst.BlstP1Element = pyblst.BlstP2Element = pyblst.miller_loop = None
from peermean.crypto.multisignatures import VoteSecretKey, verify_possession
key = VoteSecretKey(bytes(32))
print(verify_possession(key.public_key, key.prove_possession()), key.sign(b"digest").hex())
"""


@pytest.mark.parametrize("seed", range(5))
def test_backends_agree(seed):
    generator, backends = random.Random(seed), (BlstBackend(), ArkworksBackend())
    scalar, message = generator.randrange(1, GROUP_ORDER), generator.randbytes(32)
    (key,) = {backend.derive_public_key(scalar) for backend in backends}
    (signature,) = {backend.sign_message(scalar, message, b"domain") for backend in backends}
    for backend in backends:
        assert backend.check_pairing(message, b"domain", key, signature)
        assert not backend.check_pairing(message, b"other domain", key, signature)
        assert not backend.check_pairing(message, b"domain", key, -signature)


def test_processor_without_adx_never_calls_blst():
    output = subprocess.check_output([sys.executable, "-c", SCRIPT_WITHOUT_ADX], text=True)
    assert output.split() == ["True", VoteSecretKey(bytes(32)).sign(b"digest").hex()]
