"""CPU of single operations with warm caches: `python -m benchmarks.replay.units`."""

import os
import struct
import time
from functools import partial

import msgspec
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from nacl.signing import SigningKey

from benchmarks.replay import messages
from benchmarks.replay.certificates import Certifier
from benchmarks.replay.settings import MERKLE_PATH_BYTES, SHARE_BYTES, Settings
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster
from peermean.protocol.register.versions import Rank, SignedVersion

CALL_COUNT = 300
RAW_PREFIX = struct.Struct("<BHBIIB32s64s")


def print_cost(label, function):
    started_at_seconds = time.process_time()
    for _ in range(CALL_COUNT):
        function()
    print(f"{label}: {(time.process_time() - started_at_seconds) / CALL_COUNT * 1e6:.1f} us")


def transmit_with_msgspec(share):
    frame = msgspec.msgpack.encode(share)
    return frame, messages.decoder.decode(frame)


def transmit_raw_sections(share):
    """The receiver knows each length from the parameters, and copies no section."""
    signed = share.signed
    prefix = RAW_PREFIX.pack(
        0, signed.member, signed.rank, 0, signed.number, 0, signed.header_digest, signed.signature
    )
    sections = [
        prefix,
        b"".join(signed.session_ids),
        share.header,
        share.path,
        share.fingerprints,
        share.offset,
    ]
    frame = memoryview(b"".join(sections))
    views, start = [RAW_PREFIX.unpack_from(frame)], 0
    for section in sections:
        views.append(frame[start : start + len(section)])
        start += len(section)
    return frame, views


def measure_encodings(session_count):
    settings = Settings(session_count=session_count)
    signed = SignedVersion(
        500, (bytes(32),) * session_count, Rank.MANUAL, 0, 1, False, bytes(32), signature=bytes(64)
    )
    sizes = settings.header_bytes, MERKLE_PATH_BYTES, settings.fingerprint_bytes, SHARE_BYTES * session_count
    share = messages.Share(signed, *map(bytes, sizes))
    for transmit in (transmit_with_msgspec, transmit_raw_sections):
        print_cost(f"{transmit.__name__}, {len(transmit(share)[0])} bytes", partial(transmit, share))


def measure_authenticators():
    key, digest, exchange_key = SigningKey.generate(), os.urandom(32), X25519PrivateKey.generate()
    print_cost("MAC", lambda: blake3(digest, key=digest).digest(16))
    print_cost("X25519", partial(exchange_key.exchange, exchange_key.public_key()))
    print_cost("Ed25519 signing", partial(key.sign, digest))
    print_cost("Ed25519 verification", partial(key.verify_key.verify, key.sign(digest)))
    identities = [Identity.generate(f"member-{index}") for index in range(9)]
    roster = create_local_roster(identities, [f"{identity.name}.example:1" for identity in identities])
    certifier = Certifier("bls", identities[0], roster)
    print_cost("BLS signing", lambda: certifier.sign_statement(os.urandom(32)))
    certificates = []
    for statement in map(os.urandom, [32] * CALL_COUNT):
        signatures = {index: identities[index].sign_vote(statement) for index in range(6)}
        certificates.append((statement, certifier.build_certificate(signatures)))
    print_cost("BLS certificate verification", lambda: certifier.verify_certificate(0, *certificates.pop(0)))


if __name__ == "__main__":
    measure_encodings(1)
    measure_encodings(40)
    measure_authenticators()
