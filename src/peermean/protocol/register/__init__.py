"""One register per member and session, replicated on the member's home shard. It names the input that counts.

The classes do no I/O. A call returns the records to persist, and the messages to send once those records and
all earlier ones are durable. With N = 64 share indexes, of which at most F = 16 cheat, the read quorum R = 36
and the write quorum W = 45 have an honest index in common.

**Writing** (`writer`, `holder`).

1. *Prepare.* The member signs a version. A holder *promises* it, unless it has promised a higher one, which
   it then shows. R promises lead to a certificate: a group's for an input, the member's for a withdrawal.
2. *Register.* A holder registers the certified *entry*, unless it has promised a higher version. W such
   answers commit it.

**Closing** (`holder`, `snapshots`). A holder freezes its table, acknowledges nothing outside it, and signs
its digest. A snapshot has, for each member, a certified version at least as high as those in R reports.

**Why the latest committed write counts.** Its W acknowledgements meet the R reports in an honest holder, so
the snapshot has it or a higher version. They also meet the R promises of each version that was certified
before the write began, so all of those are lower. Neither argument uses the writer's disk. A holder that may
have lost records abstains, and so is absent instead of faulty.

**Why no standing submission replaces a committed manual request.** It has a lower rank, or else
`is_automatic`. A holder that has registered a manual request promises no such version, so one of the W
holders denies it the R promises, or has refused the manual request because of it.

**What the caller must ensure.**

- A group certifies `Version.digest` only after R promises.
- A reply is attributed to the holder that sent it, and `Holder.freeze_sessions` follows only a valid close.
- Shares stay until the outcome or a higher floor (`floors`): the snapshot can name any certified version
  from the committed one upward.
"""
