# Fresh noise was below its minimum between two steps

**Found by** a model that integrated the variance of each cost, in search of excess noise.

**Symptom.** On folded bands with 7 to 30 carriers, 23 to 33% of the costs had a standard deviation below the promised minimum, by up to 6.5%.

**Cause.** The [first fix](fresh-noise-floor.md) computed the amplitude for a cost on a knot. That is the worst case only below half a step. There it gave other costs too much noise, and above it too little.

**Fix.** An amplitude of up to one step follows from the cost's distance to the nearest step boundary.

**Failed attempts.** A bisection over the actual segments also removed the excess near a band's edges, about 10% of the mean variance. It lowered the error by under 0.01 points, and the subtraction attacker's by about 0.003. A constant for the worst position added more noise than needed. Each also failed one or two cases of the [seed-dependent](single-seed-accuracy-tests.md) limit for a liar among asymmetric curves.

**Cost.** The median error of a second period is 1.164% instead of 1.161%, over 61 seeds.

**Test.** `test_fresh_noise_completes_the_rounding_to_the_minimum`, which integrates instead of sampling.
