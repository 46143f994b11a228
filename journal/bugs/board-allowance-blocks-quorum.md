# A quorum could not approve a proposal beyond the board's allowance

- **Found by** two models that tested 0.5.0 (RO12, U8). With two simultaneous additions, every approval of the second got 409.
- **Cause.** A proposal's authority is fixed, and the board's limit applied whoever approved.
- **Fix.** The proposer's node repeats the proposal with the authority of the members. An operator's verdict on either applies to both, also if it was given earlier.
- **Rejected.** Dropping the limit when a quorum has signed: nodes sign for the board by themselves, so a board could collect many certificates within one allowance. The quorum must sign another ID.
- **Cost.** The proposer's node must run once, and the version names the second ID.
- **Tests.** `test_quorum_passes_an_addition_beyond_the_allowance_of_the_board`, `test_board_alone_passes_no_addition_beyond_its_allowance`.
