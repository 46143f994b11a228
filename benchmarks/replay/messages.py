"""The replayed frames. A field of type bytes has the size of the real one, and arbitrary content."""

from typing import Union

import msgspec

from peermean.protocol.register.replies import Reply
from peermean.protocol.register.reports import TaggedReport
from peermean.protocol.register.snapshots import SnapshotProposal
from peermean.protocol.register.versions import Entry, SignedVersion


class Message(msgspec.Struct, array_like=True, tag=True):
    pass


class Hello(Message):
    """Opens a standing link."""


class MaskRequest(Message):
    header: bytes


class MaskOffer(Message):
    commitment: bytes


class Challenge(Message):
    signed: SignedVersion
    header: bytes


class Share(Message):
    signed: SignedVersion
    header: bytes
    path: bytes
    fingerprints: bytes
    offset: bytes


class Receipt(Message):
    reply: Reply
    authenticator: bytes


class Certify(Message):
    signed: SignedVersion
    header: bytes
    proof: bytes
    fingerprints: bytes
    receipts: dict[int, bytes]
    offsets: dict[int, bytes]


class PushedOffset(Message):
    offset: bytes


class Signature(Message):
    statement: bytes
    signature: bytes


class Register(Message):
    entry: Entry
    header: bytes


class Registered(Message):
    reply: Reply


class Close(Message):
    pass


class FrozenTables(Message):
    report: TaggedReport


class Snapshot(Message):
    proposal: SnapshotProposal


class Manifest(Message):
    certificate: bytes


class Opening(Message):
    share_sum: bytes


decoder = msgspec.msgpack.Decoder(Union[*Message.__subclasses__()])
