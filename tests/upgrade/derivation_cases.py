"""A stored session without signatures, and stand-ins for its roster. Each release can import this module."""

import hashlib
import lzma
from pathlib import Path
from types import SimpleNamespace

import msgspec

IDENTITY = SimpleNamespace(name="0", signing_seed=b"signing seed", noise_secret=bytes(range(32)))


class DerivationCase(msgspec.Struct, array_like=True):
    """`digests` are those of the result, the history summary and the report of member 0 in the release."""

    seed: int
    period: int
    member_count: int
    contributor_threshold: int
    byzantine_bound: int
    persistent_noise: float
    outcome: bytes = b""
    submission: bytes = b""
    digests: dict[str, bytes] = {}
    parent_histories: list[tuple[bytes, int]] = []
    """The summaries, with their generations, that the release merged into the outcome's history."""
    light_member_count: int = 0
    """`member_count` includes these."""
    light_liar_bound: int = 0

    def create_roster(self):
        members = [SimpleNamespace(name=str(index)) for index in range(self.member_count)]
        full_count = self.member_count - self.light_member_count
        session_policy = SimpleNamespace(persistent_noise=self.persistent_noise, min_history_share=0.5)
        return SimpleNamespace(
            member_count=full_count,
            total_member_count=self.member_count,
            members=members[:full_count],
            light_members=members[full_count:],
            all_members=members,
            get_index=int,
            get_any_index=int,
            find_index=lambda name: int(name) if int(name) < full_count else None,
            light_liar_bound=self.light_liar_bound,
            version5_light_liar_bound=self.light_liar_bound,
            byzantine_bound=self.byzantine_bound,
            protocol=SimpleNamespace(has_light_passes=False),
            policy=SimpleNamespace(
                contributor_threshold=self.contributor_threshold,
                minimum_inputs=5,
                session_policy=session_policy,
            ),
        )


def compute_digests(documents):
    return {name: hashlib.sha256(data).digest()[:8] for name, data in documents.items()}


def get_fixture_path(format_version):
    return Path(__file__).parent / "fixtures" / f"version{format_version}-derivations.xz"


def read_cases(path):
    return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()), type=list[DerivationCase])


def write_cases(path, cases):
    path.write_bytes(lzma.compress(msgspec.msgpack.encode(cases)))
