# Why the period of an interrupted session stays locked

A model-made analysis of K85. Nothing here is built.

The upgrade from 0.4.0 refuses a session that was between its manifest and its result. On 12 node processes, a stop during a burst did that to 6 of 12 sessions.
Let M be the members that its manifest counted. The denials show only that no honest member has a certified result. A cheater may have the sums of M, which are opened before the certificate.

## Second runs that reveal an input

| Second run | What that cheater learns |
|---|---|
| A new session, with whoever submits again | If one member of M is missing, the difference of the exact sums is its input. The same holds for one additional member |
| A new session for members that consent with `allow_repeat` | The same. The exposed member is the one that has not submitted, so the others' consent does not protect it |
| Exactly M, with new files | If one member has corrected its file, the difference is its correction, and its whole cost on a lane that it has added |
| Exactly M with the stored inputs, protected | The current format lets about two members omit themselves from each lane, at random. The counted set is then equal, but the set on each lane is not, so the difference on a lane depends on one or two costs. The noise limits how well they can be read; that was not measured |

So no change of the lock alone is safe.

## Second runs that are safe

| Second run | Needs | Limit |
|---|---|---|
| The members outside M | M in the refusal's certificate | They are usually too few for a result |
| An exact session, with exactly M and the stored inputs | A second admission of a consumed session, and a manifest rule that refuses every other set | Every member of M must have kept its disk. It does nothing for protected sessions |
| The old release's own opening, from the stored shares | The dealings, which the first start now erases, and frozen copies of the opening, mixing and audit | It gives the old result in every mode, and needs only a quorum |

The fault is therefore not impossible to fix. Only the last option covers protected sessions, and it is the one that [the upgrade to shards](upgrade.md#interrupted-slots) rejected for its size.
Sessions of 0.5.0 are not affected, and neither is an alliance that lets its closed sessions finish before it stops.
