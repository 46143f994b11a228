"""A holder's recovery of the entries and shares that it missed. One missing share keeps it from opening.

    module        job
    exchange      One keyed request and reply for all kinds of data. The consumer validates.
    inventory     After a start or an absence, a holder compares its entries and masks with its shard.
    forwarding    Holders pass on the entries of light members, which cannot repeat a pending one.
    shares        From a sharing's digest to its certificate, and from that one's signers to the offsets.
    fraud         If an offset is false, the holder proves that, and interpolates from the others' shares.
    fraud_reports The flood of one such proof per dealer, whose new sharings are then refused.
    lost_shares   If a share cannot be derived any more, 36 other indexes supply it under a blinding.
    blinded_shares  Those other holders' part.

Repair before the close is best effort, and ends after a few attempts. `ShareRepair.require_shares` continues
until the session ends. Safety depends on neither. journal/snapshots.md has the reasons and the limits.
"""
