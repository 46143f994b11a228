"""The workload, the design choices that a run can vary, and the sizes and CPU times that it replays."""

from dataclasses import dataclass

SHARE_BYTES = 2_744
"""One session's share or offset: a quarter of 2,688 elements, the blinding columns and the encoding."""
FINGERPRINT_BYTES = 20 * 16
"""The fingerprints of 20 shares at one point."""
MERKLE_PATH_BYTES = 6 * 32
HEADER_BYTES = 400
HEADER_BYTES_PER_SESSION = 32
EXCHANGE_KEYS_BYTES = 64 * 32
MAC_BYTES = 16

# Each pair is the value for 1 session and for 40 sessions together. Times are in milliseconds,
# without the key exchanges and MACs, which the replay computes.
PROOF_BYTES = (59_000, 201_000)
PROVE_MS = (4.2, 40.0)
VERIFY_PROOF_MS = (1.15, 3.5)
"""With the checks of both sharings."""
DEAL_MS = (1.9, 32.0)
CHECK_SHARE_MS = (0.2, 2.35)


@dataclass(frozen=True)
class Settings:
    member_count: int = 160
    """The first 128 members are the holders of two shards."""
    entry_count: int = 60
    entries_per_second: float = 16.7
    """Each holder then has the load of 50 entries per second on 6 shards."""
    session_count: int = 1
    paused_share: float = 0.05
    round_trip_ms: float = 0.0
    """It delays frames, but not handshakes."""
    idle_seconds: float = 0.0

    header: str = "digest"
    """`full`: each Share and Register has the header with its exchange keys."""
    fingerprints_per_session: int = 2
    """How many of the three points need fingerprints of each session. The others cover all together."""
    proofs: str = "joint"
    receipts: str = "mac"
    """Or `signature`."""
    mac_count: int = 16
    """The possible verifiers for which a receipt has a MAC."""
    receipt_wait_share: float = 1.0
    """After 36 receipts, a dealer waits for the others for this share of the time that those took."""
    verifier_count: int = 6
    certificates: str = "ed25519"
    """Or `bls`, or `unchecked`, which is unsafe and bounds what deferred verification could save."""
    coalescing_ms: float = 0.0
    """How long frames wait for a common write. At 0 they wait for one loop iteration, below 0 not at all."""
    commit_delay_ms: float = 0.0
    links: str = "standing"
    """Or `on-demand`."""
    sums: str = "running"
    """Or `stored`: at the opening, a holder reads and adds all of its shares."""
    log: str = "store"
    """A key of `logs.LOG_OPENERS`."""

    def interpolate_cost(self, costs):
        return costs[0] + (costs[1] - costs[0]) * (self.session_count - 1) / 39

    def get_proof_cost(self, costs):
        return self.interpolate_cost(costs) if self.proofs == "joint" else costs[0] * self.session_count

    @property
    def header_bytes(self):
        key_bytes = EXCHANGE_KEYS_BYTES if self.header == "full" else 0
        return HEADER_BYTES + HEADER_BYTES_PER_SESSION * self.session_count + key_bytes

    @property
    def fingerprint_bytes(self):
        count = 3 + self.fingerprints_per_session * (self.session_count - 1)
        return count * FINGERPRINT_BYTES
