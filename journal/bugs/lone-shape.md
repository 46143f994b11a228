# The sums show the lanes of the only member with an unusual shape

- **Found by** a model that removed the [corner fields](corner-reveals-member.md).
- **Symptom.** With one floor among V-shaped curves, one outcome identifies 99% of that member's lanes. The summed slopes of 0.3.0 identify 98%.
- **Cause.** All others send the same levels, so nothing hides the floor in the histogram of the shapes.
- **Failed attempt.** On a share of its lanes, each member sent a random level for each side instead of its own. The attack counts the flat sides. The price is that of 20 curves with slopes of 10 to 1.

  | Random share | Lanes identified among 10 members | After 12 sessions | Price error |
  |---|---|---|---|
  | 0% | 98% | 100% | 6.9% |
  | 20% | 81% | 99% | 7.1% |
  | 40% | 71% | 94% | 8.2% |
  | 60% | 60% | 79% | 10.2% |
  | 80% | 56% | 66% | 13.2% |

  The promised 63% needs most shapes to be random. The trimmed mean removes only 20% on each side, which the limit on liars also needs.
- **Second attempt,** only simulated. Each member sends its shape on a quarter of its lanes, so the attack is right on 63% of them. That quarter is still identified with certainty. A liar always sends its shape, and among 12 members gains 3.1% to 3.9% instead of 2.3% to 2.7% on symmetric curves. The lane also needs a count of the senders, which is a further opened field.
- **Open.** One sum of the levels would still differ from the others' common level times `count`.
- **Cost.** None, because the product is unchanged.
- **Test.** `tests/open_bugs/test_statistics.py`.
