# `margin` missed costs far beyond a band

**Found by** a model that ran `benchmarks.price_panels`, and for low costs by a model that tested the clients.

**Symptom.** On freight charges with a spread of 156%, the mean was 78% off and the margin covered 40% of the cases. If a fifth of the carriers had a cost of 0, it covered 82%.

**Cause.** A band showed only how many costs reach an outermost knot. The margin guessed their distance.

**Fix.** The margin takes those costs to be as far away as they can be. On a wide range, a band also counts the costs beyond three further distances, which narrows that bound. The comparison has its own fresh noise.

**Failed attempt.** The history kept the highest cost of the lane's last grid. That missed an outlier that grew afterwards, and the low side.

**Impossible.** The mean itself stays near the median. Seven carriers at 100 and two at 20,000 send the vectors that seven carriers and two liars send. Two liars may shift a mean by a few percent, but the plain mean of the nine is 4,522.

**Cost.** Where the range reaches about 6 times the center, a folded band takes a second element: 4,869 instead of 2,842 for 2,000 lanes. A liar at an end of the range widens the margin. After a move by 60%, it is 12% instead of 9%.

**Tests.** `tests/statistics/test_margin_tails.py`, and the mean in `tests/limits/test_liars.py`.
