# Vetoed, ended and withdrawn proposals took effect

- **Found by** a model that tested 0.5.0 (DU2, RO6, RO8, DU6, DU5).

| Symptom | Cause | Fix |
|---|---|---|
| Nodes that returned after a weekend approved a vetoed proposal of the board | The first round signed before any neighbor was asked | `veto_check`: 5 neighbors' inventories from after the period's end, and then 5 s |
| A board had a change applied without a veto period | The start was cleared only while the proposal had the board's approvals | It is cleared without them too, and while the proposal lacks a valid signature |
| A proposal returned with its reinstated proposer | It was skipped, but stayed stored | A removal after `base_version` voids it |
| A withdrawn invitation worked again after 30 days | A missing proposal was made again | An invitation makes one proposal |
| A rotation without a quorum for 2 days was never approved | The limit against backdating | It applies only to a member's second rotation within 30 days, and a repeated request then makes a new proposal |

- **Options for the vetoes.** 6 of 8 neighbors would give an honest witness with more certainty, but with a quarter absent only 51% of the members would approve, and a quorum is 62%. With 5 it is 66%.
  A signed statement of no objection by a quorum would be exact, but is a third verdict in every frame and store. Counting only a node's running time would double the period for nodes that are off at night.
- **Limit.** A node approves if 5 of its neighbors have missed the vetoes too, and no other is reachable. A veto that no running node holds cannot be known.
- **Cost.** A board's change applies about 7 s later, and needs a quorum of nodes with 5 running neighbors each. A member that has not rotated for 37 days can backdate one rotation, and so make two in one week.
- **Tests.** `tests/protocol/proposals/test_delegation.py`, `tests/node/test_invitations.py`, `test_proposal_stays_ended_after_the_reinstatement_of_its_proposer`.
