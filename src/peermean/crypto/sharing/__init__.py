"""Verifiable secret sharing of vectors to the 64 share indexes of a shard, as pure functions.

    role        entry points
    everybody   `layout.BatchCircuit`, `commitment.SharingContext`, `fingerprints.Statement`
    issuer      `entry.deal_mask`, `encryption.encrypt_message`
    member      `entry.InputDealer`, `lane_masks.deal_lane_mask`
    holder      `holder.accept_share`, `holder.repair_share`, `receipts.create_receipt`, `fraud`,
                `blinding`, `opening.sum_shares`, `prekeys.PrekeyBundle`
    verifier    `verifier.verify_sharing`, `entry.verify_input`, `lane_masks.verify_lane_mask`
    replica     `opening.ShareDecoder`

Every `random_seed` is 32 secret, uniform bytes that serve one call. A peer's invalid data raises
`ProtocolViolationError`, and local misuse `ValueError`. journal/sharing.md has the security arguments, and
tests/crypto/sharing/harness.py runs all roles in order.

This file imports nothing, so that `parameters` can be imported without numba.
"""
