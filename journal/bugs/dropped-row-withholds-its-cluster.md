# One dropped constraint withheld every price of a large budget

**Found by** a model-made review of [the check of linked prices](linked-prices-steered.md), on 12 node processes.

**Symptom.** A budget covered 100 lanes. A second constraint covered two closed ones, whose default prices violated it. One member raised one of those from 2 to 3 carriers, and the other 98 prices were withheld.

**Cause.** A row that two members can have dropped withheld its whole cluster.

**Fix.** It withholds its own lanes. The opened ones count as able to jump within their bounds, and the other rows pass that on like any jump.

**Test.** `test_dropped_constraint_keeps_most_prices_of_a_budget_that_it_touches`.

**Cost.** Beyond the dropped row, the check is now an estimate.
