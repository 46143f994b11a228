# A board could repeat a vetoed proposal

- **Found by** a model that reviewed the roster code (K82).
- **Cause.** A veto applied to one proposal ID.
- **Fix.** Each node keeps every member's vetoes by subject for 30 days, and counts them for each proposal of the board with one of those subjects. The vetoer's approval ends that for one proposal.
- **Rejected.** Comparing with pending proposals fails if the board backdates the first. Repeating the veto from the vetoer's node fails over a weekend. Comparing whole changes fails if the board adds another.
- **Cost.** After a veto of several changes, each of them needs a quorum or the vetoers' approval for 30 days. Up to 4,096 stored subjects per vetoer.
- **Tests.** `test_board_cannot_repeat_a_vetoed_change` and the two after it.
