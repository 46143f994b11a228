# A price that was withheld as unstable dropped a later budget

**Found by** a model-made review of [the check of linked prices](linked-prices-steered.md), on 12 node processes.

**Symptom.** January withheld the price of a light lane as `unstable_price`. In February the lane had one carrier, the budget did not apply, and the other 19 prices alone exceeded it by 9%.

**Cause.** The history recorded only published prices, so the lane had no substitute. A budget withholds its light lanes, and those are the ones that close.

**Fix.** The history records the solver's price of a linked lane that is only unstable. `substitute_prices` already shows it. The fault checker replays the same rule.

**Test.** `test_unstable_price_is_the_substitute_once_its_lane_closes`.

**Cost.** That substitute has no bound on one member's shift, as in 0.5.0. The lane's last mean has one, but lacks the budget's cut, which the other lanes would then take.
