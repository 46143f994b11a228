"""Verification of the outcomes of protocol version 1, and their results. The formats here never change."""

from peermean.frozen.version1.outcome import VerifiedOutcome, compute_result, is_version1, verify_outcome

__all__ = ["VerifiedOutcome", "compute_result", "is_version1", "verify_outcome"]
