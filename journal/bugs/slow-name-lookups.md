# Unanswered name lookups blocked the dials to running members

- **Found by** a model that tested 0.5.0 (X2).
- **Symptom.** With silent name servers for 3 absent members of 16, restarted nodes reported running neighbors as down a minute later. A stop took over 10 s.
- **Cause.** libuv runs two lookups at a time in one queue. An abandoned dial left its lookup there, and the retry added another. Guest requests and webhooks used the same queue.
- **Fix.** `network/name_lookup.py` gives each host name at most one lookup, on a daemon thread of its own. A retry waits for the running one, so a slow answer is still used.
- **Rejected.** A larger pool only raises the number of names that block it. A cache of addresses needs an expiry that `getaddrinfo` does not report. An asynchronous resolver ignores the host's name service configuration.
- **Cost.** One thread per name whose lookup is running, so at most one per member.
- **Test.** `tests/network/test_name_lookup.py`.
