"""From a member's submission, correction or withdrawal to its acknowledgement by 45 share indexes.

    hop  frame          from, to
    1    MaskRequest    owner, issuer
    2    MaskOffer      issuer, owner
    3    Challenge      owner, issuer         The signed header. At hop 5 it is repeated with the verifiers.
    3-4  Share          each dealer, its shard
    4-5  Receipt        holders, dealer       For the input, this is also the register's first phase.
    5-6  Certify        each dealer, 6 verifiers of one group of the home shard
    7    Signature      verifiers, owner      The version can count once the owner has stored all 6.
    8    Register       owner, home shard
    9    RegisterReply  home shard, owner

A withdrawal has only `PrepareWithdrawal` and `Register`. A lane mask has one dealer for both sharings, no
range proof and no register. The owner has all timers: each repeated frame makes its receiver repeat its own.
After a start, it reads its registers with `RegisterQuery`. After many versions, it first frees their budget
(`floor_rounds`).

`component.EntryComponent` is the entry point. journal/entry.md has the reasons and the limits.
"""
