# One gateway could give a light member the result of a refused session

- **Found by** a model that worked on [forgotten results](../forgotten-results.md), by reading the code.
- **Cause.** The member took the first valid outcome. After a joint restore, a cheater can have one that all others have forgotten.
- **Fix.** A session is `done` or `refused` only if 3 gateways say the same, and the outcome must agree with that, or with the stored record.
- **Tests.** `test_two_gateways_cannot_present_a_forgotten_result`, `test_result_is_rejected_if_the_gateways_have_refused_its_session`.
- **Cost.** A light member sees a session's end only once 3 gateways have it.
