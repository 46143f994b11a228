"""The audit, which certifies that a candidate is the exact sum of the opened values.

An auditor fixes a candidate, normally its mixing result, and everyone derives a challenge from it. The table
has one fingerprint per vertex, as F + 1 neighbors report it. A member signs if the rows of its neighbors are
right, and accepts a certified sum if all rows add up to its fingerprint. If they do not, the auditor adds the
values without mixing, and audits that sum instead: by itself if they are small, or else in `group_sums`.

Members report to the first auditor on their own mixing result, and again only if its candidate differs. A
member that is likely to stay uncovered sends the evidence of its value unasked.

Only the true sum can be certified, so auditors need no agreement: the next one starts when the earlier ones
are down or slow, and members answer all of them.
"""
